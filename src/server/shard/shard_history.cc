#include "shard/shard_history.h"

namespace hlfs {

ShardHistory::ShardHistory(Shard& shard)
    : shard_(shard),
      term_id_(shard.runtime.get_wall_time()),
      applied_(Batch(shard.store).get_or_default<proto::HistoryPosition>(kHistoryKey)) {
  shard.store.set_proposal_hook([this](Batch& rows) { record_proposal(rows); });
}

void ShardHistory::record_proposal(Batch& rows) {
  if (get_applied_position().term_id() != term_id_ && pending_indexes_.empty())
    rows.put(make_history_key(applied_.term_id()), applied_);
  proto::HistoryPosition position;
  position.set_term_id(term_id_);
  position.set_log_index(pending_indexes_.emplace_back(rows.get_next_index()));
  rows.put(std::string(kHistoryKey), position);
}

const proto::HistoryPosition& ShardHistory::get_applied_position() {
  while (!pending_indexes_.empty() && pending_indexes_.front() <= shard_.leadership.get_applied_index()) {
    applied_.set_term_id(term_id_);
    applied_.set_log_index(pending_indexes_.front());
    pending_indexes_.pop_front();
  }
  return applied_;
}

bool ShardHistory::contains_position(const proto::HistoryPosition& position) {
  if (position.log_index() == 0) return true;
  if (position.term_id() == get_applied_position().term_id()) return position.log_index() <= applied_.log_index();
  const auto end = Batch(shard_.store).get_or_default<proto::HistoryPosition>(make_history_key(position.term_id()));
  return position.log_index() <= end.log_index();
}

}  // namespace hlfs
