#pragma once

#include <functional>

namespace hlfs {

// Calls a function if the process calls exit() while this object exists. A forked child does not inherit the call.
class ExitHook {
 public:
  explicit ExitHook(std::function<void()> on_exit);
  ExitHook(const ExitHook&) = delete;
  ExitHook& operator=(const ExitHook&) = delete;
  // Waits for a running call.
  ~ExitHook();

 private:
  std::function<void()> on_exit_;
};

}  // namespace hlfs
