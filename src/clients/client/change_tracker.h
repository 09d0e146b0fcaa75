#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <span>

namespace hlfs {

// Tells a client's own changes of one file's content from those of other clients. Each change increases data_version
// by 1, so a version that no own change has produced is foreign. Performs no I/O.
class ChangeTracker {
 public:
  explicit ChangeTracker(uint64_t data_version) : latest_version_(data_version), classified_version_(data_version) {}

  // Before an own change is sent. Returns its sequence number.
  uint64_t begin_change();
  // `data_versions` are those that the change has certainly produced, in ascending order.
  void end_change(uint64_t sequence, std::span<const uint64_t> data_versions);
  void observe_version(uint64_t data_version);

  uint64_t get_last_sequence() const { return last_sequence_; }
  bool has_change_up_to(uint64_t sequence) const { return !running_.empty() && running_.begin()->first <= sequence; }
  // Increases with each foreign change, once the own changes that overlap it have ended.
  uint64_t get_foreign_count() const { return foreign_count_; }
  // That count includes all versions up to this one.
  uint64_t get_classified_version() const { return classified_version_; }
  // Whether an observed version may still turn out to be foreign.
  bool has_unclassified_version() const { return latest_version_ - classified_version_ > own_versions_.size(); }

 private:
  uint64_t latest_version_;
  uint64_t classified_version_;
  uint64_t foreign_count_ = 0;
  uint64_t last_sequence_ = 0;
  std::map<uint64_t, uint64_t> running_;  // By sequence: the latest version when the change began.
  std::set<uint64_t> own_versions_;       // Above classified_version_.
};

}  // namespace hlfs
