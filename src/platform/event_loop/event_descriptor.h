#pragma once

#include <sys/eventfd.h>

#include <cerrno>
#include <system_error>

#include "event_loop/file_descriptor.h"

namespace hlfs {

// A non-blocking eventfd, which is readable while it is set. Like std::thread, it throws without resources.
class EventDescriptor {
 public:
  EventDescriptor() {
    if (!descriptor_.is_open()) throw std::system_error(errno, std::generic_category(), "eventfd");
  }

  int get_value() const { return descriptor_.get_value(); }
  // Thread-safe and async-signal-safe.
  void set_event() const { eventfd_write(get_value(), 1); }
  // Returns false if the event was not set.
  bool clear_event() const {
    eventfd_t count = 0;
    return eventfd_read(get_value(), &count) == 0;
  }

 private:
  FileDescriptor descriptor_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
};

}  // namespace hlfs
