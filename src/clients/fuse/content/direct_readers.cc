#include "fuse/content/direct_readers.h"

#include <algorithm>

namespace hlfs {
namespace {

constexpr Duration kRetention = 10min;
constexpr size_t kMaximumThreadCount = 16;

}  // namespace

void DirectReaders::record_use(uint32_t thread_id) {
  use_time_ = runtime_.get_time();
  if (thread_id == 0) return;
  std::erase(thread_ids_, thread_id);
  thread_ids_.insert(thread_ids_.begin(), thread_id);
  if (thread_ids_.size() > kMaximumThreadCount) thread_ids_.pop_back();
}

bool DirectReaders::has_recent_use() const { return use_time_ + kRetention > runtime_.get_time(); }

Task<bool> DirectReaders::has_mapping(ino_t inode_number) {
  if (!has_recent_use()) co_return false;
  const std::vector<uint32_t> thread_ids = thread_ids_;
  for (const uint32_t thread_id : thread_ids) {
    const std::optional<SchedulingState> state = processes_.read_scheduling_state(thread_id);
    if (!state) std::erase(thread_ids_, thread_id);
    if (!state || state->is_in_execve) continue;
    const std::vector<FileMapping> mappings = co_await processes_.list_writable_mappings(thread_id);
    if (std::ranges::count(mappings, inode_number, &FileMapping::inode_number) != 0) co_return true;
  }
  co_return false;
}

}  // namespace hlfs
