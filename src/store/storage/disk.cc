#include "storage/disk.h"

#include <array>

#include "runtime/parallel_phase.h"

namespace hlfs {

void Disk::submit_job(DiskQueue queue, std::string order_key, Job job, Callback on_finished) {
  enqueue_job(std::move(order_key), {queue, std::move(job), std::move(on_finished)});
}

void Disk::abandon_jobs() {
  for (const auto& [order_key, jobs] : jobs_by_key_) {
    for (const QueuedJob& job : jobs) {
      if (job.on_abandoned) job.on_abandoned();
    }
  }
}

std::optional<uint64_t> Disk::find_oldest_job(DiskQueue queue) const {
  const std::list<uint64_t>& job_ids = started_job_ids_[static_cast<size_t>(queue)];
  return job_ids.empty() ? std::nullopt : std::optional(job_ids.front());
}

Task<Status> Disk::write_durably(std::string order_key, DurableWrite write) {
  const auto shared_write = std::make_shared<DurableWrite>(std::move(write));
  const Future<Status> future;
  const auto on_finished = [shared_write, future] { future.set_value(std::move(shared_write->status)); };
  enqueue_job(std::move(order_key), {.queue = DiskQueue::kLog, .on_finished = on_finished, .write = shared_write});
  return future.take_value();
}

void Disk::start_durable_write(std::shared_ptr<DurableWrite> write, Callback on_finished) {
  const auto write_and_sync = [write = std::move(write)](FileSystem&) {
    write->status = write->file->write(write->offset, std::array{std::string_view(write->bytes)});
    if (write->status) write->status = write->file->sync();
  };
  start_job(DiskQueue::kLog, write_and_sync, std::move(on_finished));
}

void Disk::enqueue_job(std::string order_key, QueuedJob job) {
  const SharedStateLock lock;
  const auto [jobs, is_first] = jobs_by_key_.try_emplace(std::move(order_key));
  jobs->second.push_back(std::move(job));
  if (is_first) start_first_job(jobs);
}

void Disk::start_first_job(JobsByKey::iterator jobs) {
  QueuedJob& first = jobs->second.front();
  std::list<uint64_t>& job_ids = started_job_ids_[static_cast<size_t>(first.queue)];
  const auto finish_job = [this, jobs, &job_ids, job_id = job_ids.insert(job_ids.end(), ++last_job_id_)] {
    job_ids.erase(job_id);
    const Callback on_finished = std::move(jobs->second.front().on_finished);
    jobs->second.pop_front();
    if (jobs->second.empty()) {
      jobs_by_key_.erase(jobs);
    } else {
      start_first_job(jobs);
    }
    if (on_finished) on_finished();
  };
  if (first.write) return start_durable_write(std::move(first.write), finish_job);
  start_job(first.queue, std::exchange(first.job, {}), finish_job);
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
