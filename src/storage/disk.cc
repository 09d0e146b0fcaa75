#include "storage/disk.h"

namespace hlfs {

void Disk::submit_job(DiskQueue queue, std::string order_key, Job job, Callback on_finished) {
  const auto [jobs, is_first] = jobs_by_key_.try_emplace(std::move(order_key));
  jobs->second.push_back({queue, std::move(job), std::move(on_finished)});
  if (is_first) start_first_job(jobs);
}

void Disk::start_first_job(JobsByKey::iterator jobs) {
  QueuedJob& first = jobs->second.front();
  start_job(first.queue, std::exchange(first.job, {}), [this, jobs] {
    const Callback on_finished = std::move(jobs->second.front().on_finished);
    jobs->second.pop_front();
    if (jobs->second.empty()) {
      jobs_by_key_.erase(jobs);
    } else {
      start_first_job(jobs);
    }
    if (on_finished) on_finished();
  });
}

Task<Status> Disk::write_state_file(const std::string& path, std::string content) {
  return run_job(DiskQueue::kMetadata, path, [path, content = std::move(content)](FileSystem& files) {
    return hlfs::write_state_file(files, path, content);
  });
}

Task<Result<std::string>> Disk::read_state_file(const std::string& path) {
  return run_job(DiskQueue::kMetadata, path, [path](FileSystem& files) { return hlfs::read_state_file(files, path); });
}

Task<Result<std::vector<std::string>>> Disk::list_directory(const std::string& path) {
  return run_job(DiskQueue::kMetadata, path, [path](FileSystem& files) { return files.list_directory(path); });
}

Task<Status> Disk::remove_path(const std::string& path) {
  return run_job(DiskQueue::kMetadata, path, [path](FileSystem& files) { return remove_durably(files, path); });
}

}  // namespace hlfs
