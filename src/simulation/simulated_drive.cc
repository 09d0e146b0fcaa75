#include "simulation/simulated_drive.h"

#include <map>

#include "common/check.h"
#include "simulation/simulated_file_system.h"

namespace hlfs {
namespace {

constexpr uint64_t kJobsPerSlowJob = 100;
constexpr uint64_t kMaximumSlowdown = 20;

}  // namespace

// A job takes effect at one instant within its latency, or in part if the process crashes before that instant.
class SimulatedDrive::ProcessDisk final : public Disk {
 public:
  ProcessDisk(SimulatedDrive& drive, Runtime& runtime) : drive_(drive), files_(*drive.files_), runtime_(runtime) {
    drive_.require_closed();
    drive_.is_open_ = true;
  }

  ~ProcessDisk() override {
    for (auto& [job_id, running] : running_jobs_) {
      if (!running.job) continue;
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

  void start_job(DiskQueue queue, Job job, Callback on_finished) override {
    Duration latency = queue == DiskQueue::kLog ? drive_.options_.log_latency : drive_.options_.job_latency;
    if (files_.generate_random(kJobsPerSlowJob) == 0) latency *= 1 + files_.generate_random(kMaximumSlowdown);
    latency -= Duration(files_.generate_random(latency.count() / 2 + 1));
    const auto running = running_jobs_.try_emplace(++last_job_id_, runtime_).first;
    running->second.job = std::move(job);
    running->second.on_finished = std::move(on_finished);
    // The protocol thread can observe the effects of a database job before its completion, as in production.
    const Duration completion_delay = queue == DiskQueue::kMetadata ? latency / 4 : Duration::zero();
    running->second.timer.start(latency - completion_delay, [this, running, completion_delay] {
      std::exchange(running->second.job, {})(files_);
      if (completion_delay == Duration::zero()) return finish_job(running);
      running->second.timer.start(completion_delay, [this, running] { finish_job(running); });
    });
  }

  void finish_job(std::map<uint64_t, RunningJob>::iterator running) {
    const Callback on_finished = std::move(running->second.on_finished);
    running_jobs_.erase(running);
    on_finished();
  }

  SimulatedDrive& drive_;
  SimulatedFileSystem& files_;
  Runtime& runtime_;
  uint64_t last_job_id_ = 0;
  std::map<uint64_t, RunningJob> running_jobs_;
};

SimulatedDrive::SimulatedDrive(uint64_t seed, DriveOptions options)
    : options_(options), files_(std::make_unique<SimulatedFileSystem>(seed, options_)) {}

SimulatedDrive::~SimulatedDrive() { require_closed(); }

void SimulatedDrive::require_closed() const { HLFS_CHECK(!is_open_, "a Disk of this SimulatedDrive is still open"); }

std::unique_ptr<Disk> SimulatedDrive::open_disk(Runtime& runtime) {
  return std::make_unique<ProcessDisk>(*this, runtime);
}

uint64_t SimulatedDrive::get_used_bytes() const { return files_->get_used_bytes(); }

std::vector<std::string> SimulatedDrive::list_paths(std::string_view prefix) const {
  std::vector<std::string> paths;
  for (const auto& [path, inode] : files_->collect_inodes()) {
    if (path.starts_with(prefix)) paths.push_back(path);
  }
  return paths;
}

void SimulatedDrive::corrupt_file(const std::string& path, uint64_t offset) {
  SimulatedInode& inode = *files_->collect_inodes().at(path);
  SimulatedInode::Block& block = inode.blocks.at(offset / kDiskBlockBytes);
  std::string bytes(block.get_view());
  bytes.resize(kDiskBlockBytes);
  bytes[offset % kDiskBlockBytes] ^= 1 << files_->generate_random(8);
  block = Buffer(std::move(bytes));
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
