#include "fuse/helper_threads.h"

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
#include <system_error>
#include <thread>

#include "event_loop/file_descriptor.h"

namespace hlfs {
namespace {

// A function can block until a later one has finished, so each running one has a thread, up to this number. As many
// are added whenever all of them are blocked.
constexpr size_t kThreadBatchSize = 64;
constexpr Duration kBlockedCheckInterval = 20ms;

class HelperThread {
 public:
  explicit HelperThread(boost::asio::io_context& queue)
      : thread_([this, &queue] {
          stat_file_ = FileDescriptor(open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC));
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

HelperThreads::HelperThreads(EventLoop& loop) : loop_(loop), threads_(std::make_unique<ThreadPool>()) {}

HelperThreads::~HelperThreads() = default;

bool HelperThreads::has_runnable_thread() const {
  return std::ranges::any_of(threads_->threads, &HelperThread::is_runnable);
}

Task<> HelperThreads::stop() {
  is_stopped_ = true;
  while (running_count_ != 0) co_await finished_.wait();
}

void HelperThreads::schedule_check() {
  if (running_count_ <= threads_->threads.size() || check_timer_.is_running()) return;
  check_timer_.start(kBlockedCheckInterval, [this] {
    add_threads_if_blocked();
    schedule_check();
  });
}

void HelperThreads::add_threads_if_blocked() {
  if (has_runnable_thread()) return;
  const size_t thread_count = std::min(running_count_, threads_->threads.size() + kThreadBatchSize);
  try {
    while (threads_->threads.size() < thread_count) threads_->threads.emplace_back(threads_->queue);
  } catch (const std::system_error&) {
    return;  // The process is at its limit of threads. The next check tries again.
  }
}

Task<> HelperThreads::run_function(std::function<void()> function) {
  if (is_stopped_) co_return;
  const Future<bool> is_done;
  if (threads_->threads.size() < std::min(++running_count_, kThreadBatchSize)) {
    threads_->threads.emplace_back(threads_->queue);
  }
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
