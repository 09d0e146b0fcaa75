#include "disk/posix_disk.h"

#include <pthread.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <future>
#include <mutex>
#include <vector>

#include "disk/async_writer.h"
#include "disk/descriptor_table.h"
#include "disk/posix_file_system.h"

namespace hlfs {
namespace {

constexpr Duration kIdleThreadTimeout = 3s;

// A null `table` is that of the process.
void run_in_table(DescriptorTable* table, Callback function) {
  table == nullptr ? function() : table->run_function(std::move(function));
}

// Starts a thread whenever work finds none idle, up to a limit. A thread that stays idle ends, which returns its
// allocator cache of up to several MiB. The destructor drops the work that has not started.
class WorkerPool {
 public:
  WorkerPool(const char* thread_name, size_t thread_limit) : thread_name_(thread_name), thread_limit_(thread_limit) {}
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool() {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    work_available_.notify_all();
    threads_.clear();
  }

  void submit_work(DescriptorTable* table, Callback work) {
    bool needs_thread = false;
    {
      const std::lock_guard lock(mutex_);
      queue_.push_back(std::move(work));
      needs_thread = queue_.size() + busy_count_ > thread_count_ && thread_count_ < thread_limit_;
      if (needs_thread) ++thread_count_;
    }
    if (needs_thread) {
      std::erase_if(threads_, [](const auto& thread) { return thread.wait_for(0s) == std::future_status::ready; });
      run_in_table(table, [this] { threads_.push_back(std::async(std::launch::async, [this] { run_worker(); })); });
    }
    work_available_.notify_one();
  }

 private:
  void run_worker() {
    pthread_setname_np(pthread_self(), thread_name_);
    std::unique_lock lock(mutex_);
    while (true) {
      work_available_.wait_for(lock, kIdleThreadTimeout, [this] { return is_stopping_ || !queue_.empty(); });
      if (is_stopping_ || queue_.empty()) {
        --thread_count_;
        return;
      }
      Callback work = std::move(queue_.front());
      queue_.pop_front();
      ++busy_count_;
      lock.unlock();
      std::exchange(work, {})();
      lock.lock();
      --busy_count_;
    }
  }

  const char* const thread_name_;
  const size_t thread_limit_;
  std::vector<std::future<void>> threads_;  // Used by the submitting thread only. Each destructor joins.
  std::mutex mutex_;
  std::condition_variable work_available_;
  std::deque<Callback> queue_;
  size_t thread_count_ = 0;
  size_t busy_count_ = 0;
  bool is_stopping_ = false;
};

class PosixDisk final : public Disk {
 public:
  PosixDisk(std::unique_ptr<FileSystem> files, std::shared_ptr<ChunkScheduler> scheduler, EventLoop& loop,
            std::unique_ptr<AsyncWriter> log_writer, std::unique_ptr<DescriptorTable> table)
      : files_(std::move(files)),
        scheduler_(std::move(scheduler)),
        loop_(loop),
        log_writer_(std::move(log_writer)),
        table_(std::move(table)) {}
  ~PosixDisk() override {
    // The waiting jobs own open databases, which must be closed before the directory is unlocked.
    log_writer_.reset();
    pools_.reset();
    drop_jobs();
    run_in_table(table_.get(), [this] { files_->close_root(); });
  }

  DiskSpace get_space() override {
    DiskSpace space;
    run_in_table(table_.get(), [&] { space = files_->get_space(); });
    return space;
  }
  void count_metadata_mutation() override { scheduler_->count_metadata_mutation(); }

 private:
  // In the order of DiskQueue.
  struct Pools {
    // Concurrent writers share the commits of the file system's journal, but beside a log they would delay its syncs.
    explicit Pools(bool has_log)
        : by_queue{{{"hlfs-log", 1},
                    {"hlfs-metadata", 6},
                    {"hlfs-blob-read", 8},
                    {"hlfs-blob-write", has_log ? 8U : 16U},
                    {"hlfs-background", has_log ? 6U : 16U},
                    {"hlfs-removal", 4}}} {}

    std::array<WorkerPool, kDiskQueueCount> by_queue;
  };

  void start_job(DiskQueue queue, Job job, Callback on_finished) override {
    pools_->by_queue[static_cast<size_t>(queue)].submit_work(
        table_.get(), [this, job = std::move(job), on_finished = std::move(on_finished),
                       lifetime = std::weak_ptr(lifetime_)]() mutable {
          std::exchange(job, {})(*files_);
          loop_.post([lifetime, on_finished = std::move(on_finished)] {
            if (!lifetime.expired()) on_finished();
          });
        });
  }

  void start_durable_write(std::shared_ptr<DurableWrite> write, Callback on_finished) override {
    const auto finish_write = [this, write, on_finished = std::move(on_finished)](std::optional<Status> status) {
      if (!status) return Disk::start_durable_write(write, on_finished);
      write->status = std::move(*status);
      on_finished();
    };
    log_writer_->start_write(get_descriptor(*write->file), write->offset, write->bytes, finish_write);
  }

  const std::unique_ptr<FileSystem> files_;
  const std::shared_ptr<ChunkScheduler> scheduler_;
  EventLoop& loop_;
  std::unique_ptr<AsyncWriter> log_writer_;
  const std::unique_ptr<DescriptorTable> table_;  // Of a blob disk, whose files must not outlive their job.
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Expires for completions that are still posted.
  std::unique_ptr<Pools> pools_ = std::make_unique<Pools>(scheduler_->has_log());
};

}  // namespace

Result<std::unique_ptr<Disk>> open_posix_disk(const std::filesystem::path& directory, EventLoop& loop) {
  const auto scheduler = std::make_shared<ChunkScheduler>(/*has_log=*/true);
  std::error_code code;
  auto files = create_posix_file_system(std::filesystem::absolute(directory, code), scheduler);
  if (code) return make_system_error(code.value(), "cannot resolve " + directory.string());
  HLFS_TRY(files->open_root());
  HLFS_TRY_ASSIGN(auto log_writer, AsyncWriter::create(loop));
  return std::make_unique<PosixDisk>(std::move(files), scheduler, loop, std::move(log_writer), nullptr);
}

std::unique_ptr<Disk> create_posix_blob_disk(const std::filesystem::path& directory, EventLoop& loop) {
  const auto scheduler = std::make_shared<ChunkScheduler>(/*has_log=*/false);
  return std::make_unique<PosixDisk>(create_posix_file_system(directory, scheduler), scheduler, loop, nullptr,
                                     std::make_unique<DescriptorTable>());
}

}  // namespace hlfs
