// Level-triggered epoll. Internal to EventLoop; journal/event-loop.md compares it with Boost.Asio.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <memory>
#include <vector>

#include "event_loop/event_loop.h"
#include "event_loop/file_descriptor.h"

namespace hlfs {

class Poller {
 public:
  Poller();
  ~Poller();

  std::unique_ptr<DescriptorWatch> watch_descriptor(int descriptor, Callback on_readable, Callback on_writable);
  // Waits for at most `timeout` until a descriptor is ready. dispatch_events() must follow at once.
  void wait_for_events(Duration timeout);
  bool has_events() const { return event_count_ > 0; }
  void dispatch_events();

 private:
  struct Registration;
  class Watch;

  FileDescriptor descriptor_;
  std::array<epoll_event, 256> events_{};
  int event_count_ = 0;
  bool is_dispatching_ = false;
  // Removed during dispatch_events(): one of their callbacks may be running, and events_ may point to them.
  std::vector<std::unique_ptr<Registration>> removed_registrations_;
};

}  // namespace hlfs
