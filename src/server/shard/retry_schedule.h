#pragma once

#include <algorithm>
#include <array>

#include "common/time.h"
#include "layout/name_hash.h"
#include "shard/request.h"

namespace hlfs {

// Spaces the retries of the transactions that compete for one target name. Each refused attempt costs log entries, so
// the retries of thousands would leave the one that holds the name no time to commit.
class RetrySchedule {
 public:
  // Sets the retry_delay of `request`, which has failed with kConflict. Returns whether other transactions keep
  // replacing its target, so that the delay is a wait in an advancing queue.
  bool schedule_retry(Request& request, Instant now) {
    const proto::ShardRequest& message = request.message;
    const proto::NameReference& name =
        message.has_rename() ? message.rename().target() : message.prepare().intent().action().put_entry().name();
    if (!validate_name(name.name())) return false;
    const FileId directory_id{name.directory_id()};
    const NameHash hash = hash_name(directory_id, name.name());
    Target& target = targets_[hash % targets_.size()];
    target.retry_time = std::max(target.retry_time + kRetryInterval, now);
    request.retry_delay = target.retry_time - now;

    const auto entry = request.rows.peek<proto::Entry>(make_entry_key(directory_id, name.name()));
    const uint64_t file_id = entry ? entry->file_id() : 0;
    if (std::exchange(target.file_id, file_id) != file_id) target.progress_expiry = now + kPeerTimeout;
    if (std::exchange(target.hash, hash) != hash) target.progress_expiry = now;
    return now < target.progress_expiry;
  }

 private:
  static constexpr Duration kRetryInterval = 3ms;

  struct Target {
    Instant retry_time;  // The latest scheduled one.
    NameHash hash = 0;
    uint64_t file_id = 0;  // At the latest refusal.
    Instant progress_expiry;
  };

  std::array<Target, 256> targets_{};  // By name hash.
};

}  // namespace hlfs
