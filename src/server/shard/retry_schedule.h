#pragma once

#include <algorithm>
#include <array>

#include "common/time.h"
#include "layout/name_hash.h"
#include "proto/shard.pb.h"

namespace hlfs {

// Spaces the retries of the transactions that compete for one target name. Each refused attempt costs log entries, so
// the retries of thousands would leave the one that holds the name no time to commit.
class RetrySchedule {
 public:
  // Returns the delay for the retry of `request`, which has failed with kConflict.
  Duration schedule_retry(const proto::ShardRequest& request, Instant now) {
    const proto::NameReference& name =
        request.has_rename() ? request.rename().target() : request.prepare().intent().action().put_entry().name();
    if (name.name().empty()) return 0s;
    Instant& retry_time = retry_times_[hash_name(FileId{name.directory_id()}, name.name()) % retry_times_.size()];
    retry_time = std::max(retry_time + kRetryInterval, now);
    return retry_time - now;
  }

 private:
  static constexpr Duration kRetryInterval = 3ms;

  std::array<Instant, 256> retry_times_{};  // The latest scheduled retry, by name hash.
};

}  // namespace hlfs
