// Waits for file descriptors. Internal to EventLoop.
#pragma once

#include <memory>
#include <optional>

#include "production/event_loop.h"

namespace hlfs {

class Poller {
 public:
  Poller();
  ~Poller();

  std::unique_ptr<DescriptorWatch> watch_descriptor(int descriptor, Callback on_readable, Callback on_writable);
  // Waits for at most `timeout` until a descriptor is ready, then calls the callbacks of all that are.
  void dispatch_events(Duration timeout);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace hlfs
