#include "shard/queue_worker.h"

namespace hlfs {
namespace {

// The items of a page can all run in one loop iteration, and the deletion of an orphan takes 40 us.
constexpr size_t kPageSize = 16;
constexpr int kSamplesPerDelay = 64;
constexpr Duration kBlockedPassInterval = 200ms;
constexpr Duration kUrgentPassInterval = 200ms;
// Between two passes, so that the checks of postponed items take a few percent of the thread.
constexpr Duration kDelayPerPostponedItem = 500us;
constexpr Duration kBlockedReasonLifetime = 10s;

bool is_in_log_order(Queue queue) {
  return queue == Queue::kLayoutMisplaced || queue == Queue::kRenameMisplaced || queue == Queue::kRepair ||
         queue == Queue::kOrphan;
}

}  // namespace

QueueWorker::QueueWorker(Shard& shard, Settings settings)
    : shard_(shard), settings_(std::move(settings)), first_key_(make_queue_prefix(settings_.queue)) {
  tasks_.spawn(run_passes());
}

void QueueWorker::expedite_items() { delay_limit_ = shard_.leadership.get_next_index(); }

std::string QueueWorker::get_blocked_reason() {
  return shard_.runtime.get_time() - blocked_time_ < kBlockedReasonLifetime ? blocked_reason_ : std::string();
}

uint64_t QueueWorker::update_delay_limit() {
  if (settings_.item_delay == 0s) return std::numeric_limits<uint64_t>::max();
  if (settings_.is_urgent && settings_.is_urgent()) expedite_items();
  const Instant now = shard_.runtime.get_time();
  index_samples_.emplace_back(now, shard_.leadership.get_next_index());
  for (; now - index_samples_.front().first >= settings_.item_delay; index_samples_.pop_front()) {
    delay_limit_ = std::max(delay_limit_, index_samples_.front().second);
  }
  return delay_limit_;
}

Task<> QueueWorker::run_passes() {
  const Duration interval = std::max(settings_.pass_interval, settings_.item_delay / kSamplesPerDelay);
  while (true) {
    const bool is_blocked =
        !blocked_reason_.empty() && shard_.runtime.get_time() - blocked_time_ < kBlockedPassInterval;
    Duration delay = is_blocked ? std::max(interval, kBlockedPassInterval) : interval;
    delay = std::max<Duration>(delay, kDelayPerPostponedItem * postponed_count_);
    while (settings_.is_urgent && delay > kUrgentPassInterval) {
      co_await sleep_for(shard_.runtime, shard_.runtime.align_delay(kUrgentPassInterval));
      delay = settings_.is_urgent() ? 0s : delay - kUrgentPassInterval;
    }
    co_await sleep_for(shard_.runtime, shard_.runtime.align_delay(delay));
    if (co_await run_pass()) continue;
    if (settings_.polls_order_limit && Batch(shard_.store).find_first_item(settings_.queue)) continue;
    blocked_reason_.clear();
    co_await shard_.store.get_queue_notifier(settings_.queue).wait();
  }
}

Task<bool> QueueWorker::run_pass() {
  const uint64_t delay_limit = update_delay_limit();
  bool has_items = false;
  bool has_processed_item = false;
  postponed_count_ = 0;
  std::string cursor = first_key_;
  while (true) {
    std::vector<QueueItem> items;
    const std::string end = make_queue_key(settings_.queue, {settings_.get_order_limit(), FileId{}});
    Batch(shard_.store).scan(cursor, end, [&](std::string_view key, std::string_view /*value*/) {
      // Later items of such a queue have later keys, so the next pass need not cross the deleted rows before this one.
      if (!std::exchange(has_items, true) && is_in_log_order(settings_.queue)) first_key_ = key;
      const QueueItem item = parse_queue_key(key);
      if (item.order >= delay_limit) return false;
      items.push_back(item);
      return items.size() < kPageSize;
    });
    for (const QueueItem& item : items) {
      if (settings_.is_postponed && settings_.is_postponed(item)) {
        ++postponed_count_;
        continue;
      }
      has_processed_item = true;
      has_only_postponed_items_ = false;
      if (active_files_.contains(item.file_id)) continue;
      ScopeGuard permit = co_await settings_.concurrency.acquire();
      if (item.order >= settings_.get_order_limit()) co_return true;
      if (Batch(shard_.store).contains(make_queue_key(settings_.queue, item))) {
        tasks_.spawn(process_item(item, std::move(permit)));
      }
    }
    if (items.size() < kPageSize) {
      has_only_postponed_items_ = postponed_count_ > 0 && !has_processed_item;
      co_return has_items;
    }
    cursor = make_next_key(make_queue_key(settings_.queue, items.back()));
    co_await sleep_for(shard_.runtime, 0s);
  }
}

Task<> QueueWorker::process_item(QueueItem item, [[maybe_unused]] ScopeGuard permit) {
  active_files_.insert(item.file_id);
  const Status status = co_await settings_.process(item);
  active_files_.erase(item.file_id);
  if (status || status.error().code == ErrorCode::kConflict) co_return;
  blocked_reason_ = fmt::format("file_id={}: {}", item.file_id, describe_error(status.error()));
  blocked_time_ = shard_.runtime.get_time();
}

}  // namespace hlfs
