#pragma once

#include <sys/uio.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <span>
#include <string>
#include <thread>
#include <vector>

#include "client/buffer_list.h"
#include "event_loop/event_loop.h"
#include "event_loop/loop_thread.h"

namespace hlfs {

std::vector<iovec> to_io_vectors(const BufferList& buffers);

// Writes replies to /dev/fuse. Each write wakes a caller, which is a third of a busy loop's work, so under load a
// second thread writes them. Waking that thread would cost as much as the write, so it polls for a moment before it
// sleeps. Without concurrent requests the loop writes. The kernel copies a large READ reply during its write, so those
// have threads of their own. See journal/fuse-threads.md.
class ReplyWriter {
 public:
  // Unless `may_poll`, the loop writes every reply.
  ReplyWriter(EventLoop& loop, int descriptor, bool may_poll);
  // Writes the remaining replies.
  ~ReplyWriter();

  // For the loop's thread. A write fails only if the connection has ended, which the next read reports.
  // `content` is empty, or owns the parts after the header.
  void write_reply(std::span<const iovec> parts, const BufferList& content);

 private:
  void write_replies(std::vector<std::string>& replies) const;
  // Returns whether there is at least one.
  bool ensure_content_thread();
  void submit_content(const iovec& header, const BufferList& content);
  void submit_batch();
  void run_thread();

  EventLoop& loop_;
  int descriptor_;
  std::vector<std::string> batch_;  // The replies of this loop iteration.
  FlushHook flush_hook_;
  std::deque<LoopThread> content_threads_;  // They start on first use.
  size_t content_reply_count_ = 0;

  std::mutex mutex_;
  std::condition_variable has_work_;
  std::vector<std::string> queue_;
  bool is_stopping_ = false;
  std::atomic<bool> has_queued_replies_ = false;
  std::atomic<bool> is_thread_awake_ = false;
  std::jthread thread_;
};

}  // namespace hlfs
