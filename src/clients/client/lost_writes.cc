#include "client/lost_writes.h"

#include <filesystem>

#include "client/session.h"
#include "common/log.h"

namespace hlfs {

void LostWrites::record_loss(FileId file_id, std::string_view path, const Error& error) {
  if (unreported_errors_.find(file_id) != nullptr) return;
  const std::string normal_path = std::filesystem::path(path).lexically_normal();
  const Error loss{mark_partial_effect(error).code, fmt::format("buffered writes of {:?} (file_id={}) were lost: {}",
                                                                normal_path, file_id, describe_error(error))};
  get_logger().error("{}", loss.message);
  unreported_errors_.insert(file_id, loss);
  if (status_) status_ = Failure(loss);
}

void LostWrites::observe_change(const proto::ShardRequest& request) {
  const proto::SetAttributes& changes = request.set_attributes();
  if (changes.has_size() && changes.size() == 0) unreported_errors_.erase(FileId{changes.file_id()});
}

Status LostWrites::take_unreported_error(FileId file_id) {
  const Error* const error = unreported_errors_.find(file_id);
  if (error == nullptr) return {};
  Status status = Failure(*error);
  unreported_errors_.erase(file_id);
  return status;
}

}  // namespace hlfs
