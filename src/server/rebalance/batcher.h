#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "runtime/synchronization.h"

namespace hlfs {

// Combines the items that concurrent coroutines submit into calls of one function. The first submitter of a batch
// makes the call, so the submitters must only be canceled together.
template <class Item>
class Batcher {
 public:
  using Process = std::function<Task<Status>(std::vector<Item>)>;

  // A batch takes up to `batch_size` items that are submitted within `delay` of its first.
  Batcher(Runtime& runtime, size_t batch_size, Duration delay, Process process)
      : runtime_(runtime), batch_size_(batch_size), delay_(delay), process_(std::move(process)) {}

  // Returns the result for the whole batch.
  Task<Status> submit_item(Item item) {
    if (!open_batch_) open_batch_ = std::make_shared<ItemBatch>();
    const std::shared_ptr<ItemBatch> batch = open_batch_;
    batch->items.push_back(std::move(item));
    if (batch->items.size() == batch_size_) {
      open_batch_.reset();
      batch->became_full.notify_all();
    }
    if (batch->items.size() == 1) {
      if (open_batch_ == batch) co_await wait_with_timeout(runtime_, batch->became_full, delay_);
      if (open_batch_ == batch) open_batch_.reset();
      batch->result.set_value(co_await process_(std::move(batch->items)));
    }
    co_return co_await batch->result.get_value();
  }

 private:
  struct ItemBatch {
    std::vector<Item> items;
    Notifier became_full;
    Future<Status> result;
  };

  Runtime& runtime_;
  size_t batch_size_;
  Duration delay_;
  Process process_;
  std::shared_ptr<ItemBatch> open_batch_;
};

}  // namespace hlfs
