#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <utility>

#include "common/time.h"

namespace hlfs {

using Callback = std::function<void()>;

inline constexpr Duration kTimerGridInterval = 50ms;

// The clock, the timers and the randomness of one process: an event loop in production, a seeded model in the
// simulator. Protocol code uses no other source of time or randomness. Not thread-safe.
class Runtime {
 public:
  using TimerId = uint64_t;

  virtual ~Runtime() = default;

  // Monotonic, and read from the clock at the time of the call, so that a lease check sees a pause of the process.
  virtual Instant get_time() = 0;
  // May step in either direction.
  virtual Timestamp get_wall_time() = 0;
  virtual uint64_t generate_random() = 0;
  // Equal for the processes of one machine, whose clocks stop together when that machine is paused.
  virtual uint64_t get_machine_id() = 0;

  // Calls `callback` from the event loop after `delay`. The id is never 0. With a delay of zero, the callback runs
  // after the events that are ready now, which makes it the point to flush a batch.
  virtual TimerId start_timer(Duration delay, Callback callback) = 0;
  // Does nothing if the timer has expired.
  virtual void cancel_timer(TimerId timer_id) = 0;

  // Returns a duration in [duration / 2, duration].
  Duration add_jitter(Duration duration) { return duration - generate_delay(duration / 2 + Duration(1)); }
  // Returns a random duration below `limit`, which must be positive.
  Duration generate_delay(Duration limit) { return Duration(generate_random() % limit.count()); }

  // For periodic work. Returns the nearest delay that ends on a grid of kTimerGridInterval, so that the timers of one
  // process share wakeups. Returns a shorter `delay` unchanged. The grid's phase differs between processes.
  virtual Duration align_delay(Duration delay) {
    if (delay < kTimerGridInterval) return delay;
    if (!grid_phase_) grid_phase_ = generate_delay(kTimerGridInterval);
    const Duration latest_delay = delay + kTimerGridInterval / 2;
    return latest_delay - (get_time().time_since_epoch() + *grid_phase_ + latest_delay) % kTimerGridInterval;
  }

 private:
  std::optional<Duration> grid_phase_;
};

// A restartable timer that its destructor cancels.
class Timer {
 public:
  explicit Timer(Runtime& runtime) : runtime_(runtime) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  void start(Duration delay, Callback callback) {
    cancel();
    callback_ = std::move(callback);
    timer_id_ = runtime_.start_timer(delay, [this] {
      timer_id_ = 0;
      std::exchange(callback_, {})();
    });
  }
  void cancel() {
    if (is_running()) runtime_.cancel_timer(std::exchange(timer_id_, 0));
  }
  bool is_running() const { return timer_id_ != 0; }

 private:
  Runtime& runtime_;
  Runtime::TimerId timer_id_ = 0;
  Callback callback_;
};

}  // namespace hlfs
