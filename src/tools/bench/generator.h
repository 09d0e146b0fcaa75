// The state that workers share: that of the whole process, and that of one thread.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>
#include <vector>

#include "bench/bench_options.h"
#include "bench/bench_report.h"
#include "client/path_client.h"
#include "runtime/synchronization.h"

namespace hlfs::bench {

enum class Phase : uint8_t { kSetup, kMeasurement, kVerification };

// Bounds the link count that a stat may return while links and unlinks are in progress. A failed call stays started
// and never completes, because its effect may be unknown.
struct alignas(64) LinkCounters {
  std::atomic<int64_t> started_link_count = 1;
  std::atomic<int64_t> completed_link_count = 1;
  std::atomic<int64_t> started_unlink_count = 0;
  std::atomic<int64_t> completed_unlink_count = 0;
};

// What is expected of one name. The content is a slice of SharedState::content_pool.
struct ExpectedFile {
  std::string path;
  uint32_t content_offset = 0;
  uint32_t size = 0;
  FileId file_id;
  LinkCounters* link_counters = nullptr;  // Null for a file with one name.
};

struct Reference {
  ExpectedFile file;
  LinkCounters counters;
};

struct SharedState {
  static constexpr size_t kReferenceCount = 64;
  static constexpr size_t kProjectCount = 8;

  explicit SharedState(BenchOptions bench_options);

  const BenchOptions options;
  Buffer content_pool;  // Random bytes.
  std::array<Reference, kReferenceCount> references;
  // For each worker of a shared directory, the number of its creates that have succeeded, from the first on.
  std::vector<std::atomic<uint64_t>> completed_create_counts;
  std::atomic<Timestamp> start_time = 0;  // Wall-clock times of the measurement.
  std::atomic<Timestamp> end_time = 0;
};

// The clients, the clock and the results of the workers on one Runtime.
class Generator {
 public:
  // `clients` are connected, and run on one Runtime. All arguments must outlive the generator.
  Generator(SharedState& shared, BenchReport& report, std::mutex& report_mutex, const std::vector<Client*>& clients);

  SharedState& get_shared() { return shared_; }
  Runtime& get_runtime() { return runtime_; }
  PathClient& get_client(uint64_t selector) { return clients_[selector % clients_.size()]; }
  // Limits the unmeasured operations in progress; a unit is an operation or 64 KiB.
  Semaphore& get_setup_permits() { return setup_permits_; }

  // Called by a worker that has finished its setup, or that has nothing to do.
  Task<> wait_for_start();
  size_t get_ready_worker_count() const { return ready_worker_count_; }
  // Call at the shared start_time.
  void start_measurement();
  void start_verification() { phase_ = Phase::kVerification; }
  Phase get_phase() const { return phase_; }

  // Times are offsets from the start of the measurement.
  Duration get_elapsed_time() { return runtime_.get_time() - start_instant_; }
  Duration get_end_offset() const { return Duration(shared_.end_time - start_time_); }
  void record_operation(Operation operation, uint64_t byte_count, Duration scheduled_offset, bool has_succeeded);
  // Its type is not known, so it is a miss in every class.
  void record_unissued_operation(Duration scheduled_offset);
  void record_error(const std::string& kind, const std::string& detail);
  void record_wrong_answer(const std::string& kind, const std::string& detail);
  void add_to_counter(uint64_t BenchReport::* counter, uint64_t amount = 1);

 private:
  IntervalStatistics& get_interval(Duration offset);
  void record_problem(std::map<std::string, uint64_t>& counts, const std::string& kind, const std::string& detail);

  SharedState& shared_;
  BenchReport& report_;
  std::mutex& report_mutex_;
  Runtime& runtime_;
  std::vector<PathClient> clients_;
  Semaphore setup_permits_{256};
  Phase phase_ = Phase::kSetup;
  size_t ready_worker_count_ = 0;
  Notifier measurement_started_;
  Timestamp start_time_ = 0;
  Instant start_instant_;
};

}  // namespace hlfs::bench
