// A seeded, deterministic model of many processes and their network, on one thread and in virtual time.
//
//   Simulator simulator(seed);  // Declared first: it outlives everything that uses it.
//   SimulatedProcess& process = simulator.add_process("server0");
//   RpcEndpoint endpoint(process, process.get_network());
//   endpoint.listen(process.get_address());
//   auto response = simulator.run_task(endpoint.call(...));
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "common/check.h"
#include "runtime/network.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"
#include "runtime/task.h"
#include "runtime/timer_queue.h"
#include "simulator/simulated_network.h"

namespace hlfs {

class Simulator;

// Two clocks that each drift by at most this much are within kClockRateTolerance of each other.
inline constexpr int64_t kMaximumClockDriftPpm = 1'000'000 / (2 * kClockRateTolerance + 1);

struct ProcessOptions {
  Role role = Role::kServer;
  Duration clock_offset{};      // Added to the monotonic clock.
  int64_t clock_drift_ppm = 0;  // At most kMaximumClockDriftPpm in either direction.
};

enum class CrashMode : uint8_t {
  kProcessExit,  // Peers see their connections reset, and new connections are refused.
  kPowerLoss,    // Peers see nothing until the restart.
};

enum class PauseMode : uint8_t {
  kRunningClocks,  // As after SIGSTOP.
  kStoppedClocks,  // As in a paused virtual machine: both clocks and all timers continue where they stopped.
};

// One process on its own machine. The object survives crashes: call crash(), destroy the objects that ran in the
// process, call restart(), and construct new ones.
class SimulatedProcess final : public Runtime {
 public:
  SimulatedProcess(Simulator& simulator, uint32_t index, std::string name, ProcessOptions options);

  Instant get_time() override;
  Timestamp get_wall_time() override;
  uint64_t generate_random() override;
  uint64_t get_machine_id() override { return machine_id_; }
  TimerId start_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId timer_id) override;

  Network& get_network() { return *network_; }
  Simulator& get_simulator() { return simulator_; }
  uint32_t get_index() const { return index_; }
  const std::string& get_name() const { return name_; }
  // A conventional address for listen(). Any other unused address works too.
  Address get_address() const { return name_ + ":7000"; }
  Role get_role() const { return options_.role; }

  // No timer that was started before restart() expires, and no connection opened before it sends or receives.
  void crash(CrashMode mode = CrashMode::kProcessExit);
  void restart();
  // Defers timers and received messages until resume(). Processes that are paused together model a shared machine.
  void pause(PauseMode mode = PauseMode::kRunningClocks);
  void resume();
  void share_machine_with(SimulatedProcess& other) { machine_id_ = other.machine_id_; }
  void step_wall_clock(Duration step) { wall_clock_offset_ += step; }

  bool is_crashed() const { return crash_mode_.has_value(); }
  bool is_powered_off() const { return crash_mode_ == CrashMode::kPowerLoss; }
  bool is_paused() const { return is_paused_; }
  // Changes at every crash and at every restart.
  uint32_t get_incarnation() const { return incarnation_; }

 private:
  friend class Simulator;

  // The total time for which the clocks have been stopped.
  Duration get_lost_time() const;

  Simulator& simulator_;
  uint32_t index_;
  uint64_t machine_id_ = index_ + 1;
  std::string name_;
  ProcessOptions options_;
  std::unique_ptr<Network> network_;
  Duration wall_clock_offset_{};
  std::optional<CrashMode> crash_mode_;
  bool is_paused_ = false;
  std::optional<Instant> clock_stop_time_;
  Duration lost_time_{};  // In the pauses that have ended.
  uint32_t incarnation_ = 0;
  std::vector<TimerId> deferred_timers_;
};

// As a Runtime, it has the true time and is never crashed or paused: workloads and fault injectors run on it.
class Simulator final : public Runtime {
 public:
  explicit Simulator(uint64_t seed, NetworkOptions network_options = {});
  ~Simulator() override;

  Instant get_time() override { return time_; }
  Timestamp get_wall_time() override;
  uint64_t generate_random() override;
  uint64_t get_machine_id() override { return 0; }
  TimerId start_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId timer_id) override;

  // Both bounds are inclusive.
  int64_t generate_integer(int64_t minimum, int64_t maximum);
  Duration generate_duration(Duration minimum, Duration maximum);
  // Returns true with `probability`.
  bool generate_boolean(double probability);
  // Returns options with a random clock offset and drift.
  ProcessOptions generate_process_options(Role role);

  // The process is running, and lives as long as the simulator.
  SimulatedProcess& add_process(std::string name, ProcessOptions options = {});
  SimulatedNetwork& get_network() { return network_; }

  // The run functions must not be called from an event or a coroutine.
  void run_for(Duration duration);
  // Evaluates `predicate` after every event. Returns false if `timeout` elapses first.
  bool run_until(const std::function<bool()>& predicate, Duration timeout);
  // Returns the result of `task`. Aborts if it does not finish within `timeout`.
  template <class T>
  T run_task(Task<T> task, Duration timeout = 10min) {
    std::optional<std::conditional_t<std::is_void_v<T>, bool, T>> result;
    TaskScope scope;
    if constexpr (std::is_void_v<T>) {
      scope.spawn(std::move(task));
    } else {
      scope.spawn(store_result(std::move(task), result));
    }
    const bool has_finished = run_until([&scope] { return scope.empty(); }, timeout);
    HLFS_CHECK(has_finished, "seed={}: the task did not finish within {} s", seed_, to_seconds(timeout));
    if constexpr (!std::is_void_v<T>) return std::move(*result);
  }

  uint64_t get_event_count() const { return event_count_; }
  // A hash of the time and process of every event, of every delivered message, and of the values added.
  uint64_t get_trace_hash() const { return trace_hash_; }
  void add_to_trace(uint64_t value);
  // Reports the real CPU time of each timer and each received message of a process. It delays nothing.
  void set_cpu_observer(std::function<void(const SimulatedProcess&, Duration)> observer) {
    cpu_observer_ = std::move(observer);
  }
  void attribute_event(const SimulatedProcess& process) { event_process_ = &process; }

 private:
  friend class SimulatedProcess;

  struct Event {
    Callback callback;
    SimulatedProcess* process = nullptr;
    uint32_t incarnation = 0;
    Instant process_deadline;  // Without the lost time of `process`.
  };

  // Returns false, with the time at `deadline`, if no event is due by then.
  bool run_next_event(Instant deadline);

  std::function<void(const SimulatedProcess&, Duration)> cpu_observer_;
  const SimulatedProcess* event_process_ = nullptr;
  uint64_t seed_;
  uint64_t random_state_;
  uint64_t trace_hash_ = 0;
  uint64_t event_count_ = 0;
  Instant time_;
  TimerQueue<Event> events_;
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
  SimulatedNetwork network_;
};

}  // namespace hlfs
