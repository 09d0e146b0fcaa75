#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <functional>
#include <limits>
#include <vector>

#include "shard/shard.h"

namespace hlfs {

// Works through one durable queue, in order and concurrently. `process` removes the item when its work is done; an
// item that is still there is processed again in a later pass. Never runs two items of one file at a time.
class QueueWorker {
 public:
  struct Settings {
    Queue queue;
    Semaphore& concurrency;
    std::function<Task<Status>(QueueItem)> process;
    // For a queue in log order: how long an item waits, counted from the start of the term at the earliest.
    Duration item_delay = 0s;
    Duration pass_interval = 5ms;
    // Only items with a lower order are due.
    std::function<uint64_t()> get_order_limit = [] { return std::numeric_limits<uint64_t>::max(); };
    // Whether the limit can rise without a call of start_pass().
    bool polls_order_limit = false;
    // Passes skip an item for which this returns true.
    std::function<bool(QueueItem)> is_postponed;
    // While this returns true, no item waits for `item_delay`, and passes are 200 ms apart.
    std::function<bool()> is_urgent;
  };

  QueueWorker(Shard& shard, Settings settings);

  // Ends the delay of the items that are queued now.
  void expedite_items();
  // Starts a pass soon. Call it when get_order_limit() has risen.
  void start_pass() { shard_.store.get_queue_notifier(settings_.queue).notify_all(); }
  // Whether the latest pass has found items that are due, and all of them were postponed.
  bool has_only_postponed_items() const { return has_only_postponed_items_; }
  // Returns the cause of the latest failure, unless that was a conflict or is several seconds old.
  std::string get_blocked_reason();

 private:
  Task<> run_passes();
  // Returns whether any item that is below the order limit remains.
  Task<bool> run_pass();
  Task<> process_item(QueueItem item, ScopeGuard permit);
  uint64_t update_delay_limit();

  Shard& shard_;
  Settings settings_;
  std::string first_key_;  // No item is before it.
  std::deque<std::pair<Instant, LogIndex>> index_samples_;
  uint64_t delay_limit_ = 0;
  size_t postponed_count_ = 0;  // In the latest pass.
  bool has_only_postponed_items_ = false;
  boost::unordered_flat_set<FileId> active_files_;
  std::string blocked_reason_;
  Instant blocked_time_;
  TaskScope tasks_;
};

}  // namespace hlfs
