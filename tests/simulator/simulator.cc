#include "simulator/simulator.h"

#include <algorithm>
#include <cstdlib>
#include <ctime>

#include "runtime/parallel_phase.h"

namespace hlfs {
namespace {

constexpr Timestamp kInitialWallTime = Duration(1'800'000'000s).count();
constexpr int64_t kMillion = 1'000'000;
// Keeps deadlines below Instant::max(), which marks a deferred event.
constexpr Duration kMaximumDelay = 24h * 365 * 100;

// The output function of SplitMix64.
uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// Returns floor(duration * numerator / denominator) without overflow, for nonnegative arguments.
Duration scale_duration(Duration duration, int64_t numerator, int64_t denominator) {
  return duration / denominator * numerator + duration % denominator * numerator / denominator;
}

Duration read_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

SimulatedProcess::SimulatedProcess(Simulator& simulator, uint32_t index, std::string name, ProcessOptions options)
    : simulator_(simulator),
      index_(index),
      name_(std::move(name)),
      options_(options),
      network_(simulator.get_network().make_process_network(*this)) {
  HLFS_CHECK(std::abs(options.clock_drift_ppm) <= kMaximumClockDriftPpm, "clock_drift_ppm={}", options.clock_drift_ppm);
}

Duration SimulatedProcess::get_lost_time() const {
  return lost_time_ + (clock_stop_time_ ? simulator_.get_time() - *clock_stop_time_ : 0ns);
}

Instant SimulatedProcess::get_time() {
  const Duration elapsed = simulator_.get_time().time_since_epoch() - get_lost_time();
  return Instant(options_.clock_offset + scale_duration(elapsed, kMillion + options_.clock_drift_ppm, kMillion));
}

Timestamp SimulatedProcess::get_wall_time() {
  return simulator_.get_wall_time() + (wall_clock_offset_ - get_lost_time()).count();
}

uint64_t SimulatedProcess::generate_random() { return simulator_.generate_random(); }

Runtime::TimerId SimulatedProcess::start_timer(Duration delay, Callback callback) {
  HLFS_CHECK(may_access_shared_state());
  delay = std::clamp(delay, 0ns, kMaximumDelay);
  if (delay > 0ns && options_.clock_drift_ppm != 0) {
    // Rounded up, so that the process's clock has advanced by `delay` when the timer expires.
    delay = scale_duration(delay, kMillion, kMillion + options_.clock_drift_ppm) + 1ns;
  }
  const Instant deadline = simulator_.get_time() + delay;
  return simulator_.events_.insert(deadline, {std::move(callback), this, incarnation_, deadline - get_lost_time()});
}

void SimulatedProcess::cancel_timer(TimerId timer_id) { simulator_.cancel_timer(timer_id); }

void SimulatedProcess::crash(CrashMode mode) {
  crash_mode_ = mode;
  ++incarnation_;
  simulator_.get_network().handle_crash(*this);
  resume();
}

void SimulatedProcess::restart() {
  HLFS_CHECK(is_crashed(), "process {} is running", name_);
  crash_mode_.reset();
  ++incarnation_;
  resume();
}

void SimulatedProcess::pause(PauseMode mode) {
  is_paused_ = !is_crashed();
  if (is_paused_ && mode == PauseMode::kStoppedClocks && !clock_stop_time_) clock_stop_time_ = simulator_.get_time();
}

void SimulatedProcess::resume() {
  is_paused_ = false;
  lost_time_ = get_lost_time();
  clock_stop_time_.reset();
  // A resumed process finds its timers and its sockets ready together, and must be correct in either order.
  const bool are_packets_first = simulator_.generate_boolean(0.5);
  if (are_packets_first) simulator_.get_network().release_held_packets();
  for (const TimerId timer_id : std::exchange(deferred_timers_, {})) {
    if (simulator_.events_.contains(timer_id)) simulator_.events_.set_deadline(timer_id, simulator_.get_time());
  }
  if (!are_packets_first) simulator_.get_network().release_held_packets();
}

Simulator::Simulator(uint64_t seed, NetworkOptions network_options)
    : seed_(seed), random_state_(mix_bits(seed)), time_(1h), network_(*this, network_options) {}

Simulator::~Simulator() {
  // The destructor of a callback may cancel a timer or close a connection.
  while (!events_.empty()) events_.remove(events_.get_first_id());
}

Timestamp Simulator::get_wall_time() { return kInitialWallTime + time_.time_since_epoch().count(); }

uint64_t Simulator::generate_random() {
  HLFS_CHECK(may_access_shared_state());
  return mix_bits(random_state_ += 0x9e3779b97f4a7c15);
}

Runtime::TimerId Simulator::start_timer(Duration delay, Callback callback) {
  HLFS_CHECK(may_access_shared_state());
  return events_.insert(time_ + std::clamp(delay, 0ns, kMaximumDelay), {std::move(callback)});
}

void Simulator::cancel_timer(TimerId timer_id) {
  HLFS_CHECK(may_access_shared_state());
  if (events_.contains(timer_id)) events_.remove(timer_id);
}

int64_t Simulator::generate_integer(int64_t minimum, int64_t maximum) {
  HLFS_CHECK(minimum <= maximum, "minimum={}, maximum={}", minimum, maximum);
  return minimum + static_cast<int64_t>(generate_random() % (static_cast<uint64_t>(maximum - minimum) + 1));
}

Duration Simulator::generate_duration(Duration minimum, Duration maximum) {
  return Duration(generate_integer(minimum.count(), maximum.count()));
}

bool Simulator::generate_boolean(double probability) {
  return probability > 0 && static_cast<double>(generate_random() >> 11) * 0x1p-53 < probability;
}

ProcessOptions Simulator::generate_process_options(Role role) {
  return {.role = role,
          .clock_offset = generate_duration(0s, 1000h),
          .clock_drift_ppm = generate_integer(-kMaximumClockDriftPpm, kMaximumClockDriftPpm)};
}

SimulatedProcess& Simulator::add_process(std::string name, ProcessOptions options) {
  processes_.push_back(std::make_unique<SimulatedProcess>(*this, processes_.size(), std::move(name), options));
  return *processes_.back();
}

void Simulator::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Simulator::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const Instant deadline = time_ + std::clamp(timeout, 0ns, kMaximumDelay);
  do {
    run_ready_coroutines();
    if (predicate()) return true;
  } while (run_next_event(deadline));
  return predicate();
}

void Simulator::add_to_trace(uint64_t value) { trace_hash_ = mix_bits(trace_hash_ + value + 1); }

bool Simulator::run_next_event(Instant deadline) {
  time_ = std::min(events_.get_first_deadline(), deadline);
  if (events_.get_first_deadline() > deadline) return false;
  const TimerId id = events_.get_first_id();
  SimulatedProcess* const process = events_.get_value(id).process;
  if (process != nullptr && process->is_paused()) {
    events_.set_deadline(id, Instant::max());
    process->deferred_timers_.push_back(id);
    return true;
  }
  if (process != nullptr) {
    const Instant postponed_deadline = events_.get_value(id).process_deadline + process->get_lost_time();
    if (postponed_deadline > time_) {
      events_.set_deadline(id, postponed_deadline);
      return true;
    }
  }
  const Event event = events_.remove(id);
  if (process != nullptr && (process->is_crashed() || process->get_incarnation() != event.incarnation)) return true;
  ++event_count_;
  add_to_trace(time_.time_since_epoch().count() ^ (process == nullptr ? 0 : uint64_t{process->get_index() + 1} << 48));
  event_process_ = process;
  const Duration start_cpu_time = cpu_observer_ ? read_cpu_time() : 0s;
  event.callback();
  if (cpu_observer_ && event_process_ != nullptr) cpu_observer_(*event_process_, read_cpu_time() - start_cpu_time);
  return true;
}

}  // namespace hlfs
