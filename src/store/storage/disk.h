// One directory of a server, on its own device: PosixDisk in production, SimulatedDrive::open_disk() in the simulator.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "runtime/runtime.h"
#include "runtime/synchronization.h"
#include "runtime/task.h"
#include "storage/file_system.h"

namespace hlfs {

// Each queue has its own threads, so that a job never waits behind the jobs of another queue. Every job
// that is paced, and so can block its thread for long, belongs to kBlobWrite, kBackground or kRemoval.
enum class DiskQueue : uint8_t { kLog, kMetadata, kBlobRead, kBlobWrite, kBackground, kRemoval };
inline constexpr size_t kDiskQueueCount = 6;

// A write of whole blocks, followed by a sync.
struct DurableWrite {
  std::shared_ptr<File> file;
  uint64_t offset = 0;
  std::string bytes;
  Status status;  // The result.
};

// Runs blocking jobs off the protocol thread. It must outlive every log and store that uses it. Not thread-safe,
// except that jobs may be submitted in a parallel phase (runtime/parallel_phase.h).
class Disk {
 public:
  // Runs on another thread and can outlive its submitter, so it owns everything that it uses.
  using Job = std::function<void(FileSystem&)>;

  virtual ~Disk() = default;

  virtual DiskSpace get_space() = 0;
  // Reports a client request that waits only for the log. A higher rate of these lowers the rate of large writes.
  virtual void count_metadata_mutation() {}
  // Reports a write of a blob, or a read of one for a copy. The removal of deleted blobs yields to these.
  void count_blob_transfer() { ++blob_transfer_count_; }
  uint64_t get_blob_transfer_count() const { return blob_transfer_count_; }

  // Runs `job`, then calls `on_finished` (if any) from the event loop. Jobs with the same `order_key`, usually a path,
  // run one at a time in the order of submission. Destroying the disk drops unfinished jobs and their callbacks.
  void submit_job(DiskQueue queue, std::string order_key, Job job, Callback on_finished = {});

  // Returns the result of `function(FileSystem&)`. The job is submitted by this call, before the task is awaited, and
  // runs to its end even if the task is destroyed.
  template <class Function, class Value = std::invoke_result_t<Function, FileSystem&>>
  Task<Value> run_job(DiskQueue queue, std::string order_key, Function function) {
    auto result = std::make_shared<std::optional<Value>>();
    const Future<Value> future;
    QueuedJob job{queue,
                  [result, function = std::move(function)](FileSystem& files) { result->emplace(function(files)); }};
    if constexpr (std::is_constructible_v<Value, Failure>) {
      job.on_abandoned = [future] { future.set_value(make_error(ErrorCode::kIoError, "the disk has failed")); };
    }
    job.on_finished = [result, future, &io_error_count = io_error_count_] {
      io_error_count += is_io_error(**result);
      future.set_value(std::move(**result));
    };
    enqueue_job(std::move(order_key), std::move(job));
    return future.take_value();
  }

  // Fails the tasks of all jobs that return a Result with kIoError. The jobs themselves still run.
  void abandon_jobs();
  bool has_jobs() const { return !jobs_by_key_.empty(); }
  // Identifies the oldest job that has been passed to the threads of `queue` and has not finished. They start jobs in
  // order, so that job is running.
  std::optional<uint64_t> find_oldest_job(DiskQueue queue) const;
  // The number of jobs that have returned kIoError.
  uint64_t get_io_error_count() const { return io_error_count_; }

  // A job of DiskQueue::kLog that overwrites allocated blocks and syncs them, with the lowest latency that the disk
  // has. All calls must have the same `order_key`.
  Task<Status> write_durably(std::string order_key, DurableWrite write);

  // The functions of file_system.h as jobs. Removal is durable; a crash during it may leave a part of the tree.
  Task<Status> write_state_file(const std::string& path, std::string content);
  Task<Result<std::string>> read_state_file(const std::string& path);
  Task<Result<std::vector<std::string>>> list_directory(const std::string& path);
  Task<Status> remove_path(const std::string& path);

 protected:
  // Runs and destroys `job`, in any order with other jobs, then calls `on_finished` from the event loop.
  virtual void start_job(DiskQueue queue, Job job, Callback on_finished) = 0;
  // Sets write->status, then calls `on_finished` from the event loop. By default this is a job like any other.
  virtual void start_durable_write(std::shared_ptr<DurableWrite> write, Callback on_finished);
  // For the destructor of an implementation, once no job runs.
  void drop_jobs() { jobs_by_key_.clear(); }

 private:
  struct QueuedJob {
    DiskQueue queue;
    Job job;
    Callback on_finished;
    std::shared_ptr<DurableWrite> write;  // If set, it replaces `job`.
    Callback on_abandoned;
  };
  using JobsByKey = std::map<std::string, std::list<QueuedJob>>;

  template <class Value>
  static bool is_io_error(const Value& value) {
    if constexpr (std::is_constructible_v<Value, Failure>) return has_error(value, ErrorCode::kIoError);
    return false;
  }

  void enqueue_job(std::string order_key, QueuedJob job);
  void start_first_job(JobsByKey::iterator jobs);

  JobsByKey jobs_by_key_;                                             // The first job of each list is running.
  std::array<std::list<uint64_t>, kDiskQueueCount> started_job_ids_;  // Oldest first.
  uint64_t last_job_id_ = 0;
  std::atomic<uint64_t> blob_transfer_count_ = 0;
  uint64_t io_error_count_ = 0;
};

}  // namespace hlfs
