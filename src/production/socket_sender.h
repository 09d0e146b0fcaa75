// Moves the send() calls of a saturated event loop to a second thread. Internal to TlsNetwork;
// journal/send-thread.md has the measurements and the argument for its correctness.
#pragma once

#include <sys/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "production/event_loop.h"
#include "production/loop_thread.h"

namespace hlfs {

struct SocketSend {
  class Owner {
   public:
    virtual ~Owner() = default;
    // Runs on the loop's thread. `unsent_bytes` did not fit in the socket; `error_number` is 0 unless send() failed.
    virtual void finish_send(std::string unsent_bytes, int error_number) = 0;
  };

  std::shared_ptr<Owner> owner;  // Keeps `descriptor` open, and does not write to it, until finish_send().
  int descriptor = -1;
  std::string bytes;
  int error_number = 0;
};

// Removes from `bytes` what the non-blocking socket accepts. Returns 0 or an errno value.
int send_available_bytes(int descriptor, std::string& bytes);

// Used from the thread of `loop` only. The thread starts with the first batch.
class SocketSender {
 public:
  SocketSender(EventLoop& loop, double minimum_utilization);

  // Whether the loop is so busy that a wakeup of the thread is worth its latency.
  bool is_recommended() const { return loop_.get_utilization() >= minimum_utilization_; }
  // The sends of one loop iteration form a batch.
  void start_send(SocketSend send);

 private:
  void submit_batch();

  EventLoop& loop_;
  double minimum_utilization_;
  std::vector<SocketSend> batch_;
  FlushHook flush_hook_;
  std::optional<LoopThread> thread_;
};

}  // namespace hlfs
