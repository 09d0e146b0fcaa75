#include "client/change_tracker.h"

#include <algorithm>

namespace hlfs {

uint64_t ChangeTracker::begin_change() {
  running_.emplace(++last_sequence_, latest_version_);
  return last_sequence_;
}

void ChangeTracker::end_change(uint64_t sequence, std::span<const uint64_t> data_versions) {
  running_.erase(sequence);
  own_versions_.insert(std::ranges::upper_bound(data_versions, classified_version_), data_versions.end());
  observe_version(data_versions.empty() ? 0 : data_versions.back());
}

void ChangeTracker::observe_version(uint64_t data_version) {
  latest_version_ = std::max(latest_version_, data_version);
  // No running change can produce a version up to this one.
  const uint64_t limit = running_.empty() ? latest_version_ : running_.begin()->second;
  const size_t own_count = std::erase_if(own_versions_, [limit](uint64_t version) { return version <= limit; });
  foreign_count_ += limit - classified_version_ - own_count;
  classified_version_ = limit;
}

}  // namespace hlfs
