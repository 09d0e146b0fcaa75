#include "snapshot/reserve_check.h"

#include "common/event_counter.h"

namespace hlfs {
namespace {

// Exceeds the backoff of a compaction that has filled the disk.
constexpr Duration kRecoveryTimeout = 20s;

}  // namespace

Status ReserveCheck::check_request(const proto::ShardRequest& request) {
  if (!request.has_request_id()) return {};
  if (!shard_.leadership.is_reserve_low()) {
    first_refusal_time_.reset();
    return {};
  }
  const FileId file_id = get_accessed_file_id(request);
  if (file_id == 0 || request.has_change_lock() || request.has_change_delegation() || !shard_.is_in_snapshot(file_id))
    return {};
  count_event<"snapshot.change_refused_for_reserve">();
  const Instant now = shard_.runtime.get_time();
  if (!first_refusal_time_) first_refusal_time_ = now;
  return make_error(now - *first_refusal_time_ < kRecoveryTimeout ? ErrorCode::kConflict : ErrorCode::kNoSpace,
                    "shard {} has no space to preserve file_id={} for a snapshot; delete a snapshot", shard_.id,
                    file_id);
}

}  // namespace hlfs
