#include "fuse/content/page_readers.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace hlfs {
namespace {

constexpr Duration kMinimumPollInterval = 50us;
constexpr Duration kMaximumPollInterval = 2ms;
constexpr Duration kSampleTimeout = 100ms;
constexpr Duration kProcessorTimeTimeout = 100ms;
// /proc counts in units of 10 ms, and divides a thread's time between the two modes by samples.
constexpr Duration kSufficientUserTime = 20ms;
// This also counts while a hypervisor has suspended the processor.
constexpr Duration kSufficientSystemTime = 200ms;

}  // namespace

void PageReaders::add_thread(uint32_t thread_id, const FileHandle& handle) {
  has_anonymous_reader_ |= thread_id == 0;
  if (thread_id == 0) return;  // It is outside the mount's PID namespace.
  readers_[thread_id] = {&handle, ++sequence_};
  if (readers_.size() < cleanup_threshold_) return;
  erase_if(readers_, [this](const auto& entry) { return !processes_.read_scheduling_state(entry.first); });
  cleanup_threshold_ = std::max(cleanup_threshold_, 2 * readers_.size());
}

void PageReaders::remove_handle(const FileHandle& handle) {
  erase_if(readers_, [&handle](const auto& entry) { return entry.second.handle == &handle; });
}

std::vector<uint32_t> PageReaders::list_thread_ids() const {
  std::vector<uint32_t> thread_ids;
  for (const auto& [thread_id, reader] : readers_) thread_ids.push_back(thread_id);
  if (has_anonymous_reader_) thread_ids.push_back(0);
  return thread_ids;
}

bool PageReaders::is_latest_request(uint32_t thread_id, uint64_t sequence) const {
  const auto found = readers_.find(thread_id);
  return found != readers_.end() && found->second.sequence == sequence;
}

Task<> PageReaders::wait_for_threads(uint32_t caller_thread_id) {
  std::vector<Task<>> tasks;
  for (const auto& [thread_id, reader] : readers_) {
    if (thread_id != caller_thread_id) tasks.push_back(wait_for_thread(thread_id, reader.sequence));
  }
  TaskScope scope;
  for (Task<>& task : tasks) scope.spawn(std::move(task));
  co_await scope.wait_until_empty();
}

void PageReaders::record_new_call(uint32_t thread_id) {
  if (awaited_thread_id_ == thread_id) awaited_thread_id_.reset();
}

// /proc shows the call only of a blocked thread.
Task<bool> PageReaders::wait_for_end_of_call(uint32_t thread_id, SystemCall call) {
  awaited_thread_id_ = thread_id;
  std::optional<ProcessorTime> initial_time;
  for (Duration interval = kMinimumPollInterval;; interval = std::min(2 * interval, kMaximumPollInterval)) {
    co_await sleep_for(runtime_, interval);
    const auto sample = co_await run_with_timeout(runtime_, kSampleTimeout, processes_.sample_call(thread_id));
    if (!sample && processes_.read_scheduling_state(thread_id).value_or(SchedulingState()).is_in_execve) co_return true;
    const std::optional<SystemCall> current = sample.value_or(std::nullopt);
    if (!awaited_thread_id_ || current.value_or(call) != call) co_return true;
    if (current || interval < kMaximumPollInterval) continue;
    const ProcessorTime time = co_await processes_.read_processor_time(thread_id);
    if (!initial_time) initial_time = time;
    if (time.user >= initial_time->user + kSufficientUserTime) co_return true;
    if (time.system >= initial_time->system + kSufficientSystemTime) co_return true;
  }
}

// Between the page and the size, a thread blocks only on the lock of that page, which its removal has released. So it
// has read the size once it blocks, sends another request, or has run for long enough.
Task<> PageReaders::wait_for_thread(uint32_t thread_id, uint64_t sequence) {
  const std::optional<SchedulingState> initial_state = processes_.read_scheduling_state(thread_id);
  if (!initial_state) readers_.erase(thread_id);
  if (!initial_state || !initial_state->is_runnable) co_return;
  std::optional<Duration> initial_system_time;
  for (Duration interval = kMinimumPollInterval;; interval = std::min(2 * interval, kMaximumPollInterval)) {
    co_await sleep_for(runtime_, interval);
    if (!is_latest_request(thread_id, sequence) || processes_.read_scheduling_state(thread_id) != initial_state) break;
    if (interval < kMaximumPollInterval) continue;
    const std::optional<ProcessorTime> time =
        co_await run_with_timeout(runtime_, kProcessorTimeTimeout, processes_.read_processor_time(thread_id));
    if (!time || !is_latest_request(thread_id, sequence)) continue;
    std::optional<Duration>& initial_user_time = readers_.at(thread_id).initial_user_time;
    if (!initial_user_time) initial_user_time = time->user;
    if (!initial_system_time) initial_system_time = time->system;
    if (time->user >= *initial_user_time + kSufficientUserTime) {
      // Its read has ended. Otherwise a thread that computes would delay each extension of the file.
      readers_.erase(thread_id);
      break;
    }
    if (time->system >= *initial_system_time + kSufficientSystemTime) break;
  }
}

}  // namespace hlfs
