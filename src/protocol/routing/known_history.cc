#include "routing/known_history.h"
#include "common/log.h"

namespace hlfs {

void KnownHistory::set_known_position(proto::ShardRequest& request) const {
  const auto found = positions_.find(ShardId{request.shard()});
  if (found == positions_.end()) return request.clear_known_position();
  *request.mutable_known_position() = found->second;
}

void KnownHistory::record_reply(const proto::ShardReply& reply) {
  if (reply.lacks_known_position() && status_) {
    status_ = make_error(ErrorCode::kIoError,
                         "shard {} has lost changes that this client has seen, in a restore or a recovery; restart "
                         "this mount or program",
                         reply.shard());
    get_logger().error("{}", status_.error().message);
  }
  proto::HistoryPosition& position = positions_[ShardId{reply.shard()}];
  if (reply.position().log_index() > position.log_index()) position = reply.position();
}

void KnownHistory::record_restore() {
  if (!status_) return;
  status_ = make_error(ErrorCode::kIoError, "the cluster was restored from a backup; restart this mount or program");
  get_logger().error("{}", status_.error().message);
}

std::optional<ShardId> KnownHistory::select_shard(Runtime& runtime) const {
  if (positions_.empty()) return std::nullopt;
  return positions_.nth(runtime.generate_random() % positions_.size())->first;
}

}  // namespace hlfs
