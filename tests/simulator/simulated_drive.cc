#include "simulator/simulated_drive.h"

#include <array>
#include <deque>
#include <map>

#include "common/check.h"
#include "simulator/simulated_file_system.h"

namespace hlfs {
namespace {

constexpr uint64_t kJobsPerSlowJob = 100;
constexpr uint64_t kMaximumSlowdown = 20;
constexpr Duration kHangPollInterval = 100ms;

}  // namespace

// A job takes effect at one instant within its latency, or in part if the process crashes before that instant.
class SimulatedDrive::ProcessDisk final : public Disk {
 public:
  ProcessDisk(SimulatedDrive& drive, Runtime& runtime) : drive_(drive), files_(*drive.files_), runtime_(runtime) {
    drive_.require_closed();
    drive_.is_open_ = true;
    files_.reset_root();
  }

  ~ProcessDisk() override {
    for (auto& [job_id, running] : running_jobs_) {
      if (!running.job || drive_.options_.is_hung) continue;
      files_.limit_operations(files_.generate_random(files_.generate_random(2) == 0 ? 4 : 24));
      running.job(files_);
    }
    files_.limit_operations(std::nullopt);
    drive_.is_open_ = false;
  }

  DiskSpace get_space() override { return files_.get_space(); }

 private:
  struct RunningJob {
    explicit RunningJob(Runtime& runtime) : timer(runtime) {}

    Job job;
    Callback on_finished;
    Timer timer;
  };

  using JobIterator = std::map<uint64_t, RunningJob>::iterator;

  void start_job(DiskQueue queue, Job job, Callback on_finished) override {
    Duration latency = queue == DiskQueue::kLog ? drive_.options_.log_latency : drive_.options_.job_latency;
    if (queue == DiskQueue::kBackground) latency += drive_.options_.background_latency;
    if (files_.generate_random(kJobsPerSlowJob) == 0) latency *= 1 + files_.generate_random(kMaximumSlowdown);
    latency -= Duration(files_.generate_random(latency.count() / 2 + 1));
    drive_.last_job_end_time_ = std::max(drive_.last_job_end_time_, runtime_.get_time() + latency);
    const auto running = running_jobs_.try_emplace(++last_job_id_, runtime_).first;
    running->second.job = std::move(job);
    running->second.on_finished = std::move(on_finished);
    if (drive_.options_.operations_per_second != 0) {
      waiting_jobs_[static_cast<size_t>(queue)].push_back(running);
      if (!is_device_busy_) run_next_waiting_job();
      return;
    }
    // The protocol thread can observe the effects of a database job before its completion, as in production.
    const Duration completion_delay = queue == DiskQueue::kMetadata ? latency / 4 : Duration::zero();
    run_job_after(running, latency - completion_delay, [this, running, completion_delay] {
      if (completion_delay == Duration::zero()) return finish_job(running);
      running->second.timer.start(completion_delay, [this, running] { finish_job(running); });
    });
  }

  void run_job_after(JobIterator running, Duration delay, Callback on_executed) {
    running->second.timer.start(delay, [this, running, on_executed = std::move(on_executed)] {
      if (drive_.options_.is_hung) return run_job_after(running, kHangPollInterval, on_executed);
      std::exchange(running->second.job, {})(files_);
      on_executed();
    });
  }

  void run_next_waiting_job() {
    is_device_busy_ = !std::ranges::all_of(waiting_jobs_, [](const auto& jobs) { return jobs.empty(); });
    if (!is_device_busy_) return;
    do {
      queue_index_ = (queue_index_ + 1) % kDiskQueueCount;
    } while (waiting_jobs_[queue_index_].empty());
    const auto running = waiting_jobs_[queue_index_].front();
    waiting_jobs_[queue_index_].pop_front();
    run_job_after(running, 0s, [this, running, first_count = files_.get_device_operation_count()] {
      const auto operation_count = static_cast<int64_t>(files_.get_device_operation_count() - first_count);
      const int rate = drive_.options_.operations_per_second;
      running->second.timer.start(rate == 0 ? 0s : Duration(1s) * operation_count / rate, [this, running] {
        run_next_waiting_job();
        finish_job(running);
      });
    });
  }

  void finish_job(JobIterator running) {
    const Callback on_finished = std::move(running->second.on_finished);
    running_jobs_.erase(running);
    on_finished();
  }

  SimulatedDrive& drive_;
  SimulatedFileSystem& files_;
  Runtime& runtime_;
  uint64_t last_job_id_ = 0;
  std::map<uint64_t, RunningJob> running_jobs_;
  // Of a hard disk:
  std::array<std::deque<JobIterator>, kDiskQueueCount> waiting_jobs_;
  size_t queue_index_ = 0;
  bool is_device_busy_ = false;
};

SimulatedDrive::SimulatedDrive(uint64_t seed, DriveOptions options)
    : options_(options), files_(std::make_unique<SimulatedFileSystem>(seed, options_)) {}

SimulatedDrive::~SimulatedDrive() { require_closed(); }

void SimulatedDrive::require_closed() const { HLFS_CHECK(!is_open_, "a Disk of this SimulatedDrive is still open"); }

std::unique_ptr<Disk> SimulatedDrive::open_disk(Runtime& runtime) {
  return std::make_unique<ProcessDisk>(*this, runtime);
}

uint64_t SimulatedDrive::get_used_bytes() const { return files_->get_used_bytes(); }

uint64_t SimulatedDrive::get_device_operation_count() const { return files_->get_device_operation_count(); }

std::vector<std::string> SimulatedDrive::list_paths(std::string_view prefix) const {
  std::vector<std::string> paths;
  for (const auto& [path, inode] : files_->collect_inodes()) {
    if (path.starts_with(prefix)) paths.push_back(path);
  }
  return paths;
}

std::optional<std::string> SimulatedDrive::read_durable_file(std::string_view path) const {
  return files_->read_durable_file(path);
}

void SimulatedDrive::set_removal_hook(RemovalHook hook) { files_->set_removal_hook(std::move(hook)); }

void SimulatedDrive::corrupt_file(const std::string& path, uint64_t offset) {
  SimulatedInode& inode = *files_->collect_inodes().at(path);
  SimulatedInode::Block& block = inode.blocks.at(offset / kDiskBlockBytes);
  std::string bytes(block.get_view());
  bytes.resize(kDiskBlockBytes);
  bytes[offset % kDiskBlockBytes] ^= 1 << files_->generate_random(8);
  block = Buffer(std::move(bytes));
  corrupted_paths_.insert(path);
}

void SimulatedDrive::set_unreadable(const std::string& path, bool is_unreadable) {
  files_->collect_inodes().at(path)->is_unreadable = is_unreadable;
}

bool SimulatedDrive::corrupt_random_file(std::string_view substring) {
  auto candidates = files_->collect_inodes();
  std::erase_if(candidates, [&](const auto& candidate) {
    const auto& [path, inode] = candidate;
    return path.find(substring) == std::string::npos ||
           (inode->type == SimulatedInode::Type::kFile && inode->blocks.empty());
  });
  if (candidates.empty()) return false;
  const auto& [path, inode] = *std::next(candidates.begin(), files_->generate_random(candidates.size()));
  if (inode->type == SimulatedInode::Type::kDatabase) {
    inode->is_corrupt = true;
    return true;
  }
  // Prefers written bytes to padding, which no checksum covers.
  size_t index = files_->generate_random(inode->blocks.size());
  while (index > 0 && inode->blocks[index].empty()) index = files_->generate_random(index);
  corrupt_file(path,
               index * kDiskBlockBytes + files_->generate_random(std::max<size_t>(inode->blocks[index].size(), 1)));
  return true;
}

std::shared_ptr<const DriveImage> SimulatedDrive::save_image() const {
  return std::make_shared<DriveImage>(files_->save_image());
}

void SimulatedDrive::replace_device(const DriveImage* image) {
  files_->invalidate_root();
  files_->load_image(image != nullptr ? *image : DriveImage{std::make_shared<SimulatedInode>()});
}

void SimulatedDrive::lose_power() {
  require_closed();
  files_->lose_power();
}

void SimulatedDrive::wipe() { restore_image({std::make_shared<SimulatedInode>()}); }

void SimulatedDrive::restore_image(const DriveImage& image) {
  require_closed();
  files_->load_image(image);
}

}  // namespace hlfs
