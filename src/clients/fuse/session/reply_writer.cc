#include "fuse/session/reply_writer.h"

#include <unistd.h>

#include <algorithm>
#include <iterator>
#include <tuple>

#include "event_loop/busy_poll_policy.h"
#include "event_loop/processor_budget.h"

namespace hlfs {
namespace {

// Copying a larger reply costs about as much as writing it.
constexpr size_t kMaximumQueuedBytes = 32 << 10;
constexpr size_t kContentThreadCount = 3;
// This many replies in one loop iteration wake the thread.
constexpr size_t kBusyReplyCount = 2;

}  // namespace

std::vector<iovec> to_io_vectors(const BufferList& buffers) {
  std::vector<iovec> parts;
  parts.reserve(buffers.size() + 1);
  for (const Buffer& buffer : buffers) parts.push_back({const_cast<char*>(buffer.data()), buffer.size()});
  return parts;
}

ReplyWriter::ReplyWriter(EventLoop& loop, int descriptor, bool may_poll) : loop_(loop), descriptor_(descriptor) {
  flush_hook_.callback = [this] { write_replies(batch_); };
  if (may_poll && has_spare_processors()) thread_ = std::jthread([this] { run_thread(); });
}

ReplyWriter::~ReplyWriter() {
  write_replies(batch_);
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  has_work_.notify_one();
}

void ReplyWriter::write_reply(std::span<const iovec> parts, const BufferList& content) {
  if (count_bytes(content) > kMaximumQueuedBytes && thread_.joinable() && ensure_content_thread()) {
    return submit_content(parts.front(), content);
  }
  size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  if (size > kMaximumQueuedBytes || !thread_.joinable() || !loop_.is_busy_polling()) {
    std::ignore = writev(descriptor_, parts.data(), parts.size());
    return;
  }
  std::string& reply = batch_.emplace_back();
  reply.reserve(size);
  for (const iovec& part : parts) reply.append(static_cast<const char*>(part.iov_base), part.iov_len);
  if (is_thread_awake_ || batch_.size() >= kBusyReplyCount) {
    submit_batch();
  } else {
    loop_.schedule_flush(flush_hook_);
  }
}

void ReplyWriter::write_replies(std::vector<std::string>& replies) const {
  for (const std::string& reply : replies) std::ignore = write(descriptor_, reply.data(), reply.size());
  replies.clear();
}

bool ReplyWriter::ensure_content_thread() try {
  if (content_threads_.size() < kContentThreadCount) content_threads_.emplace_back();
  return true;
} catch (const std::system_error&) {  // The process is at its limit of descriptors or threads.
  return !content_threads_.empty();
}

void ReplyWriter::submit_content(const iovec& header, const BufferList& content) {
  std::string header_bytes(static_cast<const char*>(header.iov_base), header.iov_len);
  content_threads_[content_reply_count_++ % content_threads_.size()].get_loop().post(
      [descriptor = descriptor_, header_bytes = std::move(header_bytes), content]() mutable {
        std::vector<iovec> parts = to_io_vectors(content);
        parts.insert(parts.begin(), {header_bytes.data(), header_bytes.size()});
        std::ignore = writev(descriptor, parts.data(), parts.size());
      });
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
    const Instant deadline = std::chrono::steady_clock::now() + kBusyPollLimit;
    while (!has_queued_replies_ && std::chrono::steady_clock::now() < deadline) std::this_thread::yield();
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
