#include "fsck/reachability_checker.h"

#include <optional>

#include "common/ids.h"
#include "fsck/facts.h"

namespace hlfs::fsck {
namespace {

// A directory has two records: (directory, kAncestor) -> ancestor, and (ancestor, kDescendant) -> directory.
constexpr char kAncestor = 0;
constexpr char kDescendant = 1;

}  // namespace

ReachabilityChecker::ReachabilityChecker(SortOptions options)
    : options_(std::move(options)), records_(std::make_unique<ExternalSorter>(options_)) {}

void ReachabilityChecker::add_directory(uint64_t directory_id, uint64_t ancestor_id) {
  if (ancestor_id == kRootId) return;
  ++directory_count_;
  records_->add_record(encode_integer(directory_id, 8) + kAncestor, encode_integer(ancestor_id, 8));
  records_->add_record(encode_integer(ancestor_id, 8) + kDescendant, encode_integer(directory_id, 8));
}

// A directory whose ancestor has no record any more is reachable, and is dropped.
Status ReachabilityChecker::jump_to_next_ancestors() {
  const auto records = std::exchange(records_, std::make_unique<ExternalSorter>(options_));
  directory_count_ = 0;
  std::optional<uint64_t> current_id;
  uint64_t next_ancestor_id = 0;
  return records->drain([&](std::string_view key, std::string_view value) {
    if (key.back() == kAncestor) {
      current_id = decode_integer(key, 0, 8);
      next_ancestor_id = decode_integer(value, 0, 8);
    } else if (current_id == decode_integer(key, 0, 8)) {
      add_directory(decode_integer(value, 0, 8), next_ancestor_id);
    }
  });
}

Status ReachabilityChecker::finish(FsckReport& report) {
  if (!has_root_) report.add_violation("missing_root", "no shard has the root directory");
  for (uint64_t previous_count = UINT64_MAX; directory_count_ < previous_count;) {
    previous_count = directory_count_;
    HLFS_TRY(jump_to_next_ancestors());
  }
  return records_->drain([&](std::string_view key, std::string_view /*value*/) {
    if (key.back() != kAncestor) return;
    const uint64_t directory_id = decode_integer(key, 0, 8);
    report.add_violation("unreachable_directory", "file={:#x}", directory_id);
    report.suspects.try_emplace(directory_id);
  });
}

}  // namespace hlfs::fsck
