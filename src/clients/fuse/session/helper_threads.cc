#include "fuse/session/helper_threads.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <cstring>
#include <deque>
#include <optional>
#include <system_error>
#include <thread>

#include "event_loop/file_descriptor.h"

namespace hlfs {
namespace {

// A function can block until a later one has finished, so each running one has a thread, up to this number. As many
// are added whenever all of them are blocked.
constexpr size_t kThreadBatchSize = 64;
// These start with the mount. Jobs that wait for the mount may later hold all the threads that their user may have.
constexpr size_t kInitialThreadCount = 8;
constexpr Duration kBlockedCheckInterval = 20ms;

// Gives the calling thread its own descriptor table, with only `kept_descriptor`.
void unshare_descriptors(int kept_descriptor) {
  if (close_range(kept_descriptor + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return;
  for (int descriptor = 0; descriptor < kept_descriptor; ++descriptor) close(descriptor);
}

class HelperThread {
 public:
  // With `kept_descriptor`, the thread has a private descriptor table.
  HelperThread(boost::asio::io_context& queue, std::optional<int> kept_descriptor)
      : thread_([this, &queue, kept_descriptor] {
          stat_file_ = FileDescriptor(open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC));
          if (kept_descriptor) unshare_descriptors(*kept_descriptor);
          is_started_ = true;
          queue.run();
        }) {}

  bool is_runnable() const {
    std::array<char, 64> line{};
    return !is_started_ || (pread(stat_file_.get_value(), line.data(), line.size() - 1, 0) > 0 &&
                            std::strstr(line.data(), ") R ") != nullptr);
  }

 private:
  FileDescriptor stat_file_;
  std::atomic<bool> is_started_ = false;
  std::jthread thread_;
};

}  // namespace

struct HelperThreads::ThreadPool {
  boost::asio::io_context queue;
  std::deque<HelperThread> threads;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_guard{queue.get_executor()};
};

HelperThreads::HelperThreads(EventLoop& loop, DescriptorTable descriptor_table)
    : loop_(loop), descriptor_table_(descriptor_table), threads_(std::make_unique<ThreadPool>()) {
  while (threads_->threads.size() < kInitialThreadCount) add_thread();
}

HelperThreads::~HelperThreads() = default;

bool HelperThreads::has_runnable_thread() const {
  return std::ranges::any_of(threads_->threads, &HelperThread::is_runnable);
}

bool HelperThreads::lacks_threads() const { return is_at_thread_limit_ && running_count_ > threads_->threads.size(); }

Task<> HelperThreads::stop() {
  is_stopped_ = true;
  while (running_count_ != 0) co_await finished_.wait();
}

void HelperThreads::schedule_check() {
  if (running_count_ <= threads_->threads.size() || check_timer_.is_running()) return;
  check_timer_.start(kBlockedCheckInterval, [this] {
    if (!has_runnable_thread()) add_threads(threads_->threads.size() + kThreadBatchSize);
    schedule_check();
  });
}

void HelperThreads::add_thread() {
  std::optional<int> kept_descriptor;
  if (descriptor_table_ == DescriptorTable::kPrivate) kept_descriptor = loop_.get_wakeup_descriptor();
  threads_->threads.emplace_back(threads_->queue, kept_descriptor);
}

void HelperThreads::add_threads(size_t maximum_thread_count) {
  try {
    while (threads_->threads.size() < std::min(running_count_, maximum_thread_count)) {
      add_thread();
      is_at_thread_limit_ = false;
    }
  } catch (const std::system_error&) {
    is_at_thread_limit_ = true;  // The next check tries again.
  }
}

Task<> HelperThreads::run_function(std::function<void()> function) {
  if (is_stopped_) co_return;
  const Future<bool> is_done;
  ++running_count_;
  add_threads(kThreadBatchSize);
  schedule_check();
  // The future moves through the other thread without being destroyed there.
  boost::asio::post(threads_->queue, [this, function = std::move(function), future = is_done]() mutable {
    function();
    loop_.post([this, future = std::move(future)] {
      future.set_value(true);
      --running_count_;
      finished_.notify_all();
    });
  });
  co_await is_done.take_value();
}

}  // namespace hlfs
