#include "production/posix_disk.h"

#include <pthread.h>
#include <liburing.h>
#include <cstring>
#include "common/experiment.h"
#include "common/check.h"
#include "production/event_loop.h"

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "production/posix_file_system.h"

namespace hlfs {
EventLoop* experiment_loop = nullptr;
namespace {

// Starts a thread whenever work finds none idle, up to a limit. The destructor drops the work that has not started.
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
    for (std::thread& thread : threads_) thread.join();
  }

  void submit_work(Callback work) {
    bool needs_thread = false;
    {
      const std::lock_guard lock(mutex_);
      queue_.push_back(std::move(work));
      needs_thread = queue_.size() + busy_count_ > threads_.size() && threads_.size() < thread_limit_;
    }
    if (needs_thread) threads_.emplace_back([this] { run_worker(); });
    work_available_.notify_one();
  }

 private:
  void run_worker() {
    pthread_setname_np(pthread_self(), thread_name_);
    std::unique_lock lock(mutex_);
    while (true) {
      work_available_.wait(lock, [this] { return is_stopping_ || !queue_.empty(); });
      if (is_stopping_) return;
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
  std::vector<std::thread> threads_;  // Used by the submitting thread only.
  std::mutex mutex_;
  std::condition_variable work_available_;
  std::deque<Callback> queue_;
  size_t busy_count_ = 0;
  bool is_stopping_ = false;
};

class PosixDisk final : public Disk {
 public:
  PosixDisk(std::unique_ptr<FileSystem> files, std::shared_ptr<ChunkScheduler> scheduler, PostFunction post)
      : files_(std::move(files)), scheduler_(std::move(scheduler)), post_(std::move(post)) {}
  ~PosixDisk() override {
    // The waiting jobs own open databases, which must be closed before the directory is unlocked.
    pools_.reset();
    drop_jobs();
  }

  struct Write {
    std::shared_ptr<File> file;
    std::unique_ptr<char, decltype(&free)> bytes;
    size_t size;
    Future<Status> done;
  };
  io_uring ring_;
  std::unique_ptr<DescriptorWatch> watch_;
  size_t write_count_ = 0;
  std::optional<Task<Status>> write_durably(std::shared_ptr<File> file, uint64_t offset, std::span<const std::string_view> parts) override {
    static const long kMode = read_switch("LOG", 0);  // 1: a thread with RWF_DSYNC. 2: io_uring with RWF_DSYNC.
    if (kMode == 0) return std::nullopt;
    const size_t size = round_up_to_block(parts[0].size() + parts[1].size());
    auto* write = new Write{file, {static_cast<char*>(aligned_alloc(4096, size)), &free}, size, {}};
    std::memset(write->bytes.get() + size - 4096, 0, 4096);
    parts[1].copy(write->bytes.get() + parts[0].copy(write->bytes.get(), size), size);
    if (kMode == 1) {
      return run_job(DiskQueue::kLog, std::to_string(++write_count_), [write, offset](FileSystem&) -> Status {
        iovec part{write->bytes.get(), write->size};
        HLFS_CHECK(pwritev2(write->file->get_descriptor(), &part, 1, offset, RWF_DSYNC) == ssize_t(write->size));
        delete write;
        return {};
      });
    }
    if (!watch_) {
      HLFS_CHECK(io_uring_queue_init(16, &ring_, 0) == 0);
      watch_ = experiment_loop->watch_descriptor(ring_.ring_fd, [this] {
        io_uring_cqe* completion;
        while (io_uring_peek_cqe(&ring_, &completion) == 0) {
          std::unique_ptr<Write> write(static_cast<Write*>(io_uring_cqe_get_data(completion)));
          HLFS_CHECK(completion->res == int(write->size));
          io_uring_cqe_seen(&ring_, completion);
          write->done.set_value({});
        }
      });
    }
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_write(entry, file->get_descriptor(), write->bytes.get(), size, offset);
    entry->rw_flags = RWF_DSYNC;
    io_uring_sqe_set_data(entry, write);
    io_uring_submit(&ring_);
    return write->done.take_value();
  }

  DiskSpace get_space() override { return files_->get_space(); }
  void count_metadata_mutation() override { scheduler_->count_metadata_mutation(); }

 private:
  // In the order of DiskQueue.
  struct Pools {
    std::array<WorkerPool, kDiskQueueCount> by_queue{
        {{"hlfs-log", size_t(read_switch("DEPTH", 1))}, {"hlfs-metadata", 6}, {"hlfs-blob-read", 8}, {"hlfs-blob-write", 8}}};
  };

  void start_job(DiskQueue queue, Job job, Callback on_finished) override {
    pools_->by_queue[static_cast<size_t>(queue)].submit_work([this, job = std::move(job),
                                                              on_finished = std::move(on_finished),
                                                              lifetime = std::weak_ptr(lifetime_)]() mutable {
      std::exchange(job, {})(*files_);
      post_([lifetime, on_finished = std::move(on_finished)] {
        if (!lifetime.expired()) on_finished();
      });
    });
  }

  const std::unique_ptr<FileSystem> files_;
  const std::shared_ptr<ChunkScheduler> scheduler_;
  const PostFunction post_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Expires for completions that are still posted.
  std::unique_ptr<Pools> pools_ = std::make_unique<Pools>();
};

}  // namespace

Result<std::unique_ptr<Disk>> open_posix_disk(const std::filesystem::path& directory, PostFunction post) {
  const auto scheduler = std::make_shared<ChunkScheduler>();
  HLFS_TRY_ASSIGN(auto files, open_posix_file_system(directory, scheduler));
  return std::make_unique<PosixDisk>(std::move(files), scheduler, std::move(post));
}

}  // namespace hlfs
