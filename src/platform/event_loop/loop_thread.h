#pragma once

#include <thread>

#include "common/thread_start.h"
#include "event_loop/event_loop.h"

namespace hlfs {

// An event loop on its own thread. The destructor waits for the callbacks that were posted before it.
class LoopThread {
 public:
  ~LoopThread() { loop_.stop(); }

  EventLoop& get_loop() { return loop_; }

 private:
  EventLoop loop_;
  std::jthread thread_ = start_thread([this] { loop_.run(); });
};

}  // namespace hlfs
