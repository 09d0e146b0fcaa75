#include "fuse/writer_tracker.h"

#include <algorithm>
#include <ranges>

#include "event_loop/process_status.h"

namespace hlfs {
namespace {

// Longer than a failover.
constexpr Duration kStallTimeout = 3s;

// Returns 0 if the thread does not exist.
uint32_t read_process_id(uint32_t thread_id) {
  const std::vector<uint32_t> ids = ProcessStatus(thread_id).get_numbers("Tgid");
  return ids.empty() ? 0 : ids.front();
}

bool is_running(uint32_t process_id) { return !is_being_killed(process_id) && read_process_id(process_id) != 0; }

}  // namespace

void WriterTracker::record_write(const OpenFile& file, uint32_t thread_id) {
  prune_writers(file);
  const auto [writer, is_new] = writers_[file.get_file_id()].try_emplace(thread_id);
  if (is_new) writer->second = read_process_id(thread_id);
}

void WriterTracker::prune_writers(const OpenFile& file) {
  if (!file.has_writes()) writers_.erase(file.get_file_id());
}

Task<> WriterTracker::settle_writes(OpenFile& file) {
  if (co_await file.wait_while_writes_advance(kStallTimeout)) co_return;
  if (std::ranges::any_of(writers_[file.get_file_id()] | std::views::values, is_running)) co_return;
  co_await file.discard_writes();
}

}  // namespace hlfs
