#pragma once

#include <cstddef>
#include <optional>

#include "common/time.h"
#include "production/processor_budget.h"

namespace hlfs {

// The values of EventLoop::get_saturation() from which a second thread runs TLS and the socket calls of the control
// lane. Reads cost more processor time there, so they move later.
struct SocketThreadThresholds {
  double write = 0.5;
  double read = 0.9;
};

struct TlsNetworkOptions {
  Duration handshake_timeout = 5s;  // Includes the TCP connection.
  // Accepted connections that have not authenticated yet. At this count new ones wait, and the oldest one is closed
  // once it reaches handshake_eviction_age.
  size_t maximum_handshake_count = 512;
  Duration handshake_eviction_age = 1s;
  // Raises a server's peak by a tenth (journal/socket-thread.md). Absent by default, because a client is rarely
  // saturated.
  std::optional<SocketThreadThresholds> socket_thread;
  // Threads for the bulk lane. They start with its first connections.
  size_t bulk_thread_count = get_default_bulk_thread_count();
  // Runs the control lane on a thread that polls, which gives a busy mount a tenth more throughput for one more
  // processor (journal/mount-throughput.md). Off by default, because servers and the library gain nothing from it.
  bool uses_control_thread = false;
};

}  // namespace hlfs
