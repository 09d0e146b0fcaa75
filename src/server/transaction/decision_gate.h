#pragma once

#include <cstddef>

#include "runtime/synchronization.h"

namespace hlfs {

// Lets the cut of a snapshot wait until no transaction of one coordinator is committed on only some of its shards.
//
// A transaction with intents holds a permit from the end of its prepares until all participants have resolved it. It
// waits for no prepare while it has one, because the lock's holder may be waiting at a closed gate.
class DecisionGate {
 public:
  bool is_closed() const { return is_closed_; }
  bool has_permits() const { return permit_count_ > 0; }
  void close_gate() { is_closed_ = true; }
  void open_gate() {
    is_closed_ = false;
    changed_.notify_all();
  }
  // Resumes after the gate has opened, or after the last permit of a closed gate has been returned.
  Notifier::Awaiter wait_for_change() { return changed_.wait(); }

  // Ignores a closed gate. For a transaction that has a permit already, or that an earlier leader may have decided.
  ScopeGuard take_permit() {
    ++permit_count_;
    return ScopeGuard([this] {
      if (--permit_count_ == 0 && is_closed_) changed_.notify_all();
    });
  }

 private:
  bool is_closed_ = false;
  size_t permit_count_ = 0;
  Notifier changed_;
};

}  // namespace hlfs
