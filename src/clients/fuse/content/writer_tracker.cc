#include "fuse/content/writer_tracker.h"

#include <algorithm>
#include <ranges>

#include "event_loop/process_status.h"
#include "runtime/synchronization.h"

namespace hlfs {

Task<Status> WriterTracker::track_write(const OpenFile& file, uint32_t thread_id, Task<Status> write) {
  prune_writers(file);
  Writer& writer = writers_[file.get_file_id()][thread_id];
  if (writer.process_id == kUnknownId && thread_id != kUnknownId) writer.process_id = read_process_id(thread_id);
  ++writer.request_count;
  const ScopeGuard on_end([&writer] { --writer.request_count; });
  co_return co_await write;
}

void WriterTracker::prune_writers(const OpenFile& file) {
  const auto entry = writers_.find(file.get_file_id());
  if (entry == writers_.end() || file.has_writes()) return;
  std::erase_if(entry->second, [](const auto& writer) { return writer.second.request_count == 0; });
  if (entry->second.empty()) writers_.erase(entry);
}

bool WriterTracker::may_have_writes(FileId file_id, uint32_t process_id) const {
  if (process_id == kAnyId) return true;
  const auto entry = writers_.find(file_id);
  return entry != writers_.end() && std::ranges::any_of(entry->second | std::views::values, [&](const Writer& writer) {
           return writer.process_id == process_id || writer.process_id == kUnknownId;
         });
}

bool WriterTracker::has_other_writer(uint32_t process_id) const {
  return std::ranges::any_of(writers_ | std::views::keys,
                             [&](FileId file_id) { return !may_have_writes(file_id, process_id); });
}

}  // namespace hlfs
