// Internal to TlsNetwork. journal/socket-thread.md has the measurements and the argument for its correctness.
#pragma once

#include <pthread.h>

#include <utility>

#include "event_loop/event_loop.h"
#include "event_loop/loop_thread.h"
#include "network/tls_network.h"

namespace hlfs {

// Takes TLS and the socket calls from an event loop while that is saturated. Used from the thread of `loop` only. The
// destructor waits for all jobs.
class SocketThread {
 public:
  SocketThread(EventLoop& loop, SocketThreadThresholds thresholds) : loop_(loop), thresholds_(thresholds) {
    thread_.get_loop().post([] { pthread_setname_np(pthread_self(), "hlfs-socket"); });
  }

  // Whether the loop is so busy that a job is worth its latency.
  bool should_write() const { return loop_.get_saturation() >= thresholds_.write; }
  bool should_read() const { return loop_.get_saturation() >= thresholds_.read; }

  // Runs `job` on the thread, then `on_finished(result of job)` on the loop, which also destroys it. Both happen in
  // the order of the calls.
  template <class Job, class Completion>
  void run_job(Job job, Completion on_finished) {
    thread_.get_loop().post([&loop = loop_, job = std::move(job), on_finished = std::move(on_finished)]() mutable {
      loop.post([result = job(), on_finished = std::move(on_finished)]() mutable { on_finished(std::move(result)); });
    });
  }

 private:
  EventLoop& loop_;
  SocketThreadThresholds thresholds_;
  LoopThread thread_;
};

}  // namespace hlfs
