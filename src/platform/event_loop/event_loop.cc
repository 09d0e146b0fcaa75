#include "event_loop/event_loop.h"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <ctime>
#include <fstream>
#include <mutex>
#include <random>
#include <string>
#include <vector>

#include "common/check.h"
#include "common/checksum.h"
#include "event_loop/busy_poll_policy.h"
#include "event_loop/event_descriptor.h"
#include "event_loop/poller.h"
#include "event_loop/processor_budget.h"
#include "runtime/parallel_phase.h"
#include "runtime/timer_queue.h"

namespace hlfs {
namespace {

constexpr Duration kMaximumDelay = 24h * 365;
constexpr Duration kSaturationWindow = 20ms;
constexpr Duration kLongIteration = 500us;
// Above this, a wakeup is cheap beside the iteration that follows it, and other threads need the processor.
constexpr double kMaximumPollingSaturation = 0.5;

Duration read_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

Instant read_time() { return Instant(read_clock(CLOCK_BOOTTIME)); }

std::mt19937_64 create_random_generator() {
  std::random_device device;
  std::seed_seq seeds{device(), device(), device(), device(), device(), device(), device(), device()};
  return std::mt19937_64(seeds);
}

uint64_t get_boot_id_hash() {
  static const uint64_t kMachineId = [] {
    std::string boot_id;
    std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), boot_id);
    return compute_crc32c(boot_id);  // A collision only makes a client take another machine for its own.
  }();
  return kMachineId;
}

// The child of a fork() during a later initialization would wait forever for the guard of the static variable.
[[gnu::constructor(102)]] void initialize_boot_id_hash() { get_boot_id_hash(); }

// Never closed, because a signal may arrive at any time.
const EventDescriptor& get_signal_descriptor() {
  static const EventDescriptor* const descriptor = new EventDescriptor;
  return *descriptor;
}

void record_signal(int /*signal_number*/) {
  const int saved_errno = errno;
  get_signal_descriptor().set_event();
  errno = saved_errno;
}

}  // namespace

struct EventLoop::State {
  void run_until(const std::function<bool()>& predicate) {
    while (true) {
      run_ready_coroutines();
      run_flush_hooks();
      if (predicate()) return;
      wait_for_events();
      poller.dispatch_events();
      run_posted_callbacks();
      run_expired_timers();
    }
  }

  void wait_for_events() {
    const Instant start_time = read_time();
    const Instant deadline = timers.get_first_deadline();
    const Duration work_duration = start_time - period_start_time;
    record_period(start_time, work_duration >= kLongIteration ? 1 : 0);
    if (saturation > kMaximumPollingSaturation ||
        !poll_for_events(start_time, std::min(deadline, start_time + poll_policy.get_poll_duration(start_time)))) {
      sleep_until_event(deadline);
    }
    const Instant end_time = read_time();
    record_period(end_time, 0);
    poll_policy.record_iteration(work_duration, end_time - start_time);
  }

  // Adds the time since the previous call to the moving average.
  void record_period(Instant end_time, double period_saturation) {
    const std::chrono::duration<double> duration = end_time - std::exchange(period_start_time, end_time);
    saturation += (period_saturation - saturation) * (duration / (duration + kSaturationWindow));
  }

  // Returns false if nothing has happened by `deadline`.
  bool poll_for_events(Instant now, Instant deadline) {
    while (now < deadline) {
      poller.wait_for_events(0s);
      if (poller.has_events() || has_posted_callbacks) return true;
      sched_yield();
      const Instant previous_time = std::exchange(now, read_time());
      poll_policy.record_yield(previous_time, now);
    }
    return false;
  }

  void sleep_until_event(Instant deadline) {
    // Sequentially consistent, like wake(): either this thread sees the work, or the other one sees is_waiting.
    is_waiting = true;
    poller.wait_for_events(has_posted_callbacks ? 0s : std::clamp(deadline - read_time(), 0ns, kMaximumDelay));
    is_waiting.store(false, std::memory_order_relaxed);
  }

  void wake() {
    if (is_waiting && is_waiting.exchange(false)) wakeup_descriptor.set_event();
  }

  void run_posted_callbacks() {
    if (!has_posted_callbacks) return;
    {
      const std::lock_guard lock(mutex);
      running_callbacks.swap(posted_callbacks);
      has_posted_callbacks = false;
    }
    for (Callback& callback : running_callbacks) {
      std::exchange(callback, {})();
      run_ready_coroutines();
    }
    running_callbacks.clear();
  }

  void run_expired_timers() {
    const Instant now = read_time();
    while (timers.get_first_deadline() <= now) {
      timers.remove(timers.get_first_id())();
      run_ready_coroutines();
    }
  }

  void run_flush_hooks() {
    while (!flush_hooks.empty()) {
      const Callback callback = flush_hooks.front().callback;
      flush_hooks.pop_front();
      callback();
      run_ready_coroutines();
    }
  }

  Poller poller;
  BusyPollPolicy poll_policy;
  Instant period_start_time = read_time();
  double saturation = 0;
  std::mt19937_64 random_generator = create_random_generator();
  TimerQueue<Callback> timers;
  boost::intrusive::list<FlushHook, boost::intrusive::constant_time_size<false>> flush_hooks;
  std::vector<Callback> running_callbacks;
  EventDescriptor wakeup_descriptor;
  std::unique_ptr<DescriptorWatch> wakeup_watch =
      poller.watch_descriptor(wakeup_descriptor.get_value(), [this] { wakeup_descriptor.clear_event(); }, {});
  std::unique_ptr<DescriptorWatch> signal_watch;
  bool is_stop_requested = false;

  // Shared with other threads.
  std::mutex mutex;
  std::vector<Callback> posted_callbacks;
  std::atomic<bool> has_posted_callbacks = false;
  std::atomic<bool> is_waiting = false;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}

EventLoop::~EventLoop() {
  // The destructor of a callback may use the loop.
  std::exchange(state_->posted_callbacks, {}).clear();
  while (!state_->timers.empty()) state_->timers.remove(state_->timers.get_first_id());
}

Instant EventLoop::get_time() { return read_time(); }

Timestamp EventLoop::get_wall_time() { return read_clock(CLOCK_REALTIME).count(); }

uint64_t EventLoop::generate_random() { return state_->random_generator(); }

uint64_t EventLoop::get_machine_id() { return get_boot_id_hash(); }

Runtime::TimerId EventLoop::start_timer(Duration delay, Callback callback) {
  HLFS_CHECK(may_access_shared_state());
  return state_->timers.insert(get_time() + std::clamp(delay, 0ns, kMaximumDelay), std::move(callback));
}

void EventLoop::cancel_timer(TimerId timer_id) {
  if (state_->timers.contains(timer_id)) state_->timers.remove(timer_id);
}

void EventLoop::run() {
  state_->run_until([this] { return std::exchange(state_->is_stop_requested, false); });
}

void EventLoop::stop() {
  post([this] { state_->is_stop_requested = true; });
}

void EventLoop::post(Callback callback) {
  {
    const std::lock_guard lock(state_->mutex);
    state_->posted_callbacks.push_back(std::move(callback));
    state_->has_posted_callbacks = true;
  }
  state_->wake();
}

int EventLoop::get_wakeup_descriptor() const { return state_->wakeup_descriptor.get_value(); }

void EventLoop::enable_busy_polling() {
  if (has_spare_processors()) state_->poll_policy = BusyPollPolicy(kBusyPollLimit);
}

bool EventLoop::is_busy_polling() const {
  return state_->poll_policy.get_poll_duration(state_->period_start_time) > 0s;
}

double EventLoop::get_saturation() const { return state_->saturation; }

void EventLoop::schedule_flush(FlushHook& hook) {
  HLFS_CHECK(may_access_shared_state());
  if (!hook.is_linked()) state_->flush_hooks.push_back(hook);
}

void EventLoop::handle_termination_signals(Callback callback) {
  const auto on_readable = [callback = std::move(callback)] {
    if (get_signal_descriptor().clear_event()) callback();
  };
  state_->signal_watch.reset();
  state_->signal_watch = watch_descriptor(get_signal_descriptor().get_value(), on_readable);
  struct sigaction action{};
  action.sa_handler = record_signal;
  action.sa_flags = SA_RESTART;
  for (const int signal_number : {SIGTERM, SIGINT}) HLFS_CHECK(sigaction(signal_number, &action, nullptr) == 0);
  if (signal(SIGHUP, SIG_IGN) != SIG_IGN) HLFS_CHECK(sigaction(SIGHUP, &action, nullptr) == 0);
  signal(SIGPIPE, SIG_IGN);  // The reader of the log may exit.
}

std::unique_ptr<DescriptorWatch> EventLoop::watch_descriptor(int descriptor, Callback on_readable,
                                                             Callback on_writable) {
  return state_->poller.watch_descriptor(descriptor, std::move(on_readable), std::move(on_writable));
}

void EventLoop::run_until_finished(Task<> task) {
  TaskScope scope;
  scope.spawn(std::move(task));
  state_->run_until([&scope] { return scope.empty(); });
}

}  // namespace hlfs
