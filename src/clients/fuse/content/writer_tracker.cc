#include "fuse/content/writer_tracker.h"

#include <algorithm>
#include <ranges>

#include "event_loop/process_status.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

constexpr Duration kStallRecordLifetime = 30s;

}  // namespace

Task<Status> WriterTracker::track_write(const OpenFile& file, uint32_t thread_id, Task<Status> write) {
  prune_writers(file);
  Writer& writer = writers_[file.get_file_id()][thread_id];
  // The id of a killed thread can be reused.
  if (std::exchange(writer.is_killed, false) || (writer.process_id == kUnknownId && thread_id != kUnknownId)) {
    writer.process_id = read_process_id(thread_id);
  }
  ++writer.request_count;
  const ScopeGuard on_end([&writer] { --writer.request_count; });
  co_return co_await write;
}

void WriterTracker::prune_writers(const OpenFile& file) {
  const auto entry = writers_.find(file.get_file_id());
  if (entry == writers_.end() || file.has_writes()) return;
  stall_expiries_.erase(file.get_file_id());
  std::erase_if(entry->second, [](const auto& writer) { return writer.second.request_count == 0; });
  if (entry->second.empty()) writers_.erase(entry);
}

std::vector<WriterTracker::WrittenFile> WriterTracker::list_written_files(uint32_t thread_id) const {
  const uint32_t process_id = read_process_id(thread_id);
  const auto may_be_caller = [process_id](const Writer& writer) { return writer.may_be_process(process_id); };
  std::vector<WrittenFile> files;
  for (const auto& [file_id, writers_by_thread] : writers_) {
    const auto writers = writers_by_thread | std::views::values;
    if (std::ranges::none_of(writers, may_be_caller)) continue;
    files.push_back(
        {file_id, process_id != kUnknownId && std::ranges::count(writers, process_id, &Writer::process_id) != 0});
  }
  return files;
}

void WriterTracker::record_stall(FileId file_id, Instant now) {
  std::erase_if(stall_expiries_, [now](const auto& stall) { return stall.second <= now; });
  stall_expiries_[file_id] = now + kStallRecordLifetime;
}

bool WriterTracker::has_stalled(FileId file_id, Instant now) const {
  const auto stall = stall_expiries_.find(file_id);
  return stall != stall_expiries_.end() && now < stall->second;
}

// Covers all files, because two killed processes can close the same files in opposite orders.
void WriterTracker::record_kill(uint32_t process_id) {
  for (Writer& writer : writers_ | std::views::values | std::views::join | std::views::values) {
    if (writer.process_id == process_id && process_id != kUnknownId) writer.is_killed = true;
  }
}

Task<> WriterTracker::settle_writes(OpenFile& file, uint32_t thread_id) {
  const uint32_t process_id = read_process_id(thread_id);
  const auto may_be_caller = [process_id](const Writer& writer) { return writer.may_be_process(process_id); };
  record_kill(process_id);
  while (!co_await file.wait_while_writes_advance(file.get_last_write_sequence(), kStallTimeout)) {
    const auto writers = writers_[file.get_file_id()] | std::views::values;
    if (!writers.empty() && std::ranges::all_of(writers, &Writer::is_killed)) co_return co_await file.discard_writes();
    if (std::ranges::none_of(writers, may_be_caller)) co_return;
  }
}

}  // namespace hlfs
