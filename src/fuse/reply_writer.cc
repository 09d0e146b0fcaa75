#include "fuse/reply_writer.h"

#include <unistd.h>
#include <sched.h>
#include "common/experiment.h"

#include <algorithm>
#include <iterator>
#include <tuple>

namespace hlfs {
extern EventLoop* experiment_io_loop;
namespace {

// Copying a larger reply costs about as much as writing it.
constexpr size_t kMaximumQueuedBytes = 32 << 10;
// This many replies in one loop iteration wake the thread.
const size_t kBusyReplyCount = read_switch("BUSY", 2);
const Duration kPollDuration = read_switch("REPLY", 500) * 1us;
// With fewer processors, polling would take them from the callers.
constexpr unsigned kMinimumProcessorCount = 8;

}  // namespace

ReplyWriter::ReplyWriter(EventLoop& loop, int descriptor) : loop_(loop), descriptor_(descriptor) {
  flush_hook_.callback = [this] { write_replies(batch_); };
  if (std::thread::hardware_concurrency() >= kMinimumProcessorCount) thread_ = std::jthread([this] { run_thread(); });
}

ReplyWriter::~ReplyWriter() {
  write_replies(batch_);
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  has_work_.notify_one();
}

void ReplyWriter::write_reply(std::span<const iovec> parts) {
  size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  if (size > kMaximumQueuedBytes || !thread_.joinable()) {
    std::ignore = writev(descriptor_, parts.data(), parts.size());
    return;
  }
  std::string& reply = batch_.emplace_back();
  reply.reserve(size);
  for (const iovec& part : parts) reply.append(static_cast<const char*>(part.iov_base), part.iov_len);
  static const bool kShares = read_switch("SHARE", 0);
  if (kShares) {
    experiment_io_loop->post([descriptor = descriptor_, reply = std::move(reply)] { std::ignore = write(descriptor, reply.data(), reply.size()); });
    batch_.clear();
  } else if (is_thread_awake_ || batch_.size() >= kBusyReplyCount) {
    submit_batch();
  } else {
    loop_.schedule_flush(flush_hook_);
  }
}

void ReplyWriter::write_replies(std::vector<std::string>& replies) const {
  for (const std::string& reply : replies) std::ignore = write(descriptor_, reply.data(), reply.size());
  replies.clear();
}

void ReplyWriter::submit_batch() {
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(batch_, std::back_inserter(queue_));
    is_thread_awake_ = true;
    has_queued_replies_ = true;
  }
  has_work_.notify_one();
  batch_.clear();
}

void ReplyWriter::run_thread() {
  std::vector<std::string> replies;
  while (true) {
    const Instant deadline = std::chrono::steady_clock::now() + kPollDuration;
    while (!has_queued_replies_ && std::chrono::steady_clock::now() < deadline) sched_yield();
    {
      std::unique_lock lock(mutex_);
      if (queue_.empty()) is_thread_awake_ = false;
      has_work_.wait(lock, [this] { return !queue_.empty() || is_stopping_; });
      if (queue_.empty()) return;
      replies.swap(queue_);
      has_queued_replies_ = false;
    }
    write_replies(replies);
  }
}

}  // namespace hlfs
