// The storage of one simulated machine. It outlives the processes that use it.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/time.h"
#include "runtime/runtime.h"
#include "storage/disk.h"

namespace hlfs {

class SimulatedFileSystem;
// The files and databases of a drive at one time, with their unsynced changes.
struct DriveImage;
using RemovalHook = std::function<void(const std::string& path)>;

struct DriveOptions {
  uint64_t capacity_bytes = uint64_t{1} << 40;
  // A job takes between half of this time and all of it; one job in 100 takes up to 20 times as long.
  Duration log_latency = 300us;
  Duration job_latency = 2ms;        // For the queues other than DiskQueue::kLog.
  Duration background_latency = 0s;  // Added for DiskQueue::kBackground.
  // The probability that a file or database operation fails with kIoError.
  double error_probability = 0;
  // The probability that a read of an open database meets a damaged block. The database then fails its next open.
  double row_damage_probability = 0;
  // If not 0, the drive is a hard disk: its jobs run one at a time, from the queues in turn, and each read, write, sync
  // and removal takes the inverse of this rate.
  int operations_per_second = 0;
  bool is_hung = false;  // No job takes effect or ends.
  bool is_mounted = true;
};

class SimulatedDrive {
 public:
  explicit SimulatedDrive(uint64_t seed, DriveOptions options = {});
  SimulatedDrive(const SimulatedDrive&) = delete;
  SimulatedDrive& operator=(const SimulatedDrive&) = delete;
  ~SimulatedDrive();

  // Returns the disk of one process; one at a time. Destroying it is a process crash: the running jobs stop after a
  // random number of operations, databases lose unflushed writes, and unsynced file changes stay visible but volatile.
  // `runtime` and this drive must outlive it.
  std::unique_ptr<Disk> open_disk(Runtime& runtime);

  // May be changed at any time.
  DriveOptions& get_options() { return options_; }
  uint64_t get_used_bytes() const;
  // The number of reads, writes, syncs and removals.
  uint64_t get_device_operation_count() const;
  // When all jobs that have started will have ended, on the clock of their process.
  Instant get_last_job_end_time() const { return last_job_end_time_; }
  // Returns the paths of the files and databases that start with `prefix`, such as "log/".
  std::vector<std::string> list_paths(std::string_view prefix = {}) const;
  // See SimulatedFileSystem.
  std::optional<std::string> read_durable_file(std::string_view path) const;
  void set_removal_hook(RemovalHook hook);

  // Flips one bit of the file `path`, durably.
  void corrupt_file(const std::string& path, uint64_t offset);
  // Reads of an unreadable file fail with kIoError.
  void set_unreadable(const std::string& path, bool is_unreadable);
  // Damages a random file or database whose path contains `substring`. Returns false if there is none. A damaged
  // database fails its next open.
  bool corrupt_random_file(std::string_view substring = {});
  // Whether corrupt_file() has ever damaged `path`, even if the file has been rewritten since.
  bool was_corrupted(const std::string& path) const { return corrupted_paths_.contains(path); }
  // Copies no file content.
  std::shared_ptr<const DriveImage> save_image() const;

  // Replaces the device with one that has `image`, or with an empty one, also under an open disk.
  void replace_device(const DriveImage* image = nullptr);

  // The following require that no disk is open.

  // Keeps, drops or tears each unsynced block, and keeps or drops each unsynced directory change, independently.
  void lose_power();
  void wipe();
  // Returns the drive to `image`, as if the power had failed when it was saved.
  void restore_image(const DriveImage& image);

 private:
  class ProcessDisk;

  void require_closed() const;

  DriveOptions options_;
  Instant last_job_end_time_;
  std::unique_ptr<SimulatedFileSystem> files_;
  std::set<std::string> corrupted_paths_;
  bool is_open_ = false;
};

}  // namespace hlfs
