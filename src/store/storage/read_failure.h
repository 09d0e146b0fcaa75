// How a synchronous read of rows ends if it meets a damaged or unreadable block.
#pragma once

#include <memory>
#include <optional>

#include "common/result.h"
#include "runtime/task.h"

namespace hlfs {

// Thrown by the readers of a Database. It does not leave the KeyValueStore.
struct RowReadError {
  Error error;
};

// The failed reads of one KeyValueStore. After one, whatever uses the store may have an incomplete state, so the owner
// destroys it.
class ReadFailure {
 public:
  // Returns the result of `read`. If that throws a RowReadError, records it and throws an Interruption.
  template <class Read>
  auto guard_read(const Read& read) {
    try {
      return read();
    } catch (const RowReadError& failure) {
      error_ = failure.error;
      detected_.notify_all_first();
      throw Interruption{token_};
    }
  }

  const std::optional<Error>& get_error() const { return error_; }
  // After a failed read, the caller resumes before every other coroutine.
  Notifier::Awaiter wait_for_error() { return detected_.wait(); }
  // Whether a task that a failed read has interrupted still exists.
  bool has_interrupted_tasks() const { return token_.use_count() > 1; }

 private:
  std::optional<Error> error_;
  Notifier detected_;
  const std::shared_ptr<const void> token_ = std::make_shared<bool>();
};

}  // namespace hlfs
