#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>
#include <optional>
#include <type_traits>

#include "runtime/runtime.h"
#include "runtime/synchronization.h"
#include "runtime/task.h"

namespace hlfs {

// Reports the readiness of a file descriptor until it is destroyed, which its own callbacks may do. Destroy it before
// the descriptor is closed and before the loop.
class DescriptorWatch {
 public:
  virtual ~DescriptorWatch() = default;

  // Level-triggered. Initially only readability is reported. An error or a hangup is reported as readiness.
  virtual void set_interest(bool is_readable_reported, bool is_writable_reported) = 0;
};

// Work that runs at the end of a loop iteration, after its events and timers. Destroying it cancels it.
struct FlushHook : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  Callback callback;
};

// The production Runtime. Only post() and stop() are thread-safe; before run() starts, another thread may use the rest.
class EventLoop final : public Runtime {
 public:
  EventLoop();
  // Discards the callbacks that have not run.
  ~EventLoop() override;

  Instant get_time() override;
  Timestamp get_wall_time() override;
  uint64_t generate_random() override;
  uint64_t get_machine_id() override;
  TimerId start_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId timer_id) override;

  // Handles events until stop(). May be called again afterwards.
  void run();
  // Ends the current call of run(), or else the next one, after the callbacks that were posted earlier.
  void stop();
  // Calls `callback` from the loop, in the order of the calls. A batch of calls costs one wakeup.
  void post(Callback callback);
  // The only descriptor that post() uses.
  int get_wakeup_descriptor() const;

  // With spare processors and under a high load, the loop polls before it sleeps (BusyPollPolicy).
  void enable_busy_polling();
  // Whether the current load is that high.
  bool is_busy_polling() const;
  // The share of the last few milliseconds, from 0 to 1, that the loop spent in long iterations. At half of its peak
  // throughput a loop is rarely idle either, but its batches of events are small.
  double get_saturation() const;
  // Calls hook.callback once before the loop waits again. Does nothing if `hook` is already scheduled.
  void schedule_flush(FlushHook& hook);
  // Calls `callback` from the loop on SIGTERM, SIGINT and an unignored SIGHUP. For one loop per process.
  void handle_termination_signals(Callback callback);
  [[nodiscard]] std::unique_ptr<DescriptorWatch> watch_descriptor(int descriptor, Callback on_readable,
                                                                  Callback on_writable = {});

  // Runs the loop until `task` finishes, whether or not stop() is called, and returns its result.
  template <class T>
  T run_task(Task<T> task) {
    if constexpr (std::is_void_v<T>) {
      run_until_finished(std::move(task));
    } else {
      std::optional<T> result;
      run_until_finished(store_result(std::move(task), result));
      return std::move(*result);
    }
  }

 private:
  struct State;

  void run_until_finished(Task<> task);

  std::unique_ptr<State> state_;
};

}  // namespace hlfs
