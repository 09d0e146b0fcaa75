#include "rpc/request_scheduler.h"

#include "common/check.h"
#include "common/event_counter.h"

namespace hlfs {

void RequestScheduler::enqueue_request(Queue& queue, Message request) {
  count_event<"flow.metadata_request_queued">();
  waiting_bytes_ += hlfs::get_waiting_bytes(request);
  queue.requests.push_back(std::move(request));
  if (!queue.is_linked()) queues_.push_back(queue);
}

void RequestScheduler::clear_queue(Queue& queue) {
  for (const Message& request : queue.requests) waiting_bytes_ -= hlfs::get_waiting_bytes(request);
  queue.requests.clear();
  queue.unlink();
}

RequestScheduler::Slot RequestScheduler::acquire_slot() {
  ++slot_counts_[0];
  if (++batch_request_count_ >= options_.metadata_batch_count) schedule_batch();
  if (!tick_timer_.is_running()) tick_timer_.start(kFlowTickInterval, [this] { expire_slots(); });
  return current_tick_;
}

void RequestScheduler::release_slot(Slot slot) {
  const uint64_t age = current_tick_ - slot;
  if (age >= slot_counts_.size()) return count_event<"flow.metadata_slot_expired">();
  HLFS_CHECK(slot_counts_[age] > 0, "slot={} current_tick={}", slot, current_tick_);
  --slot_counts_[age];
  if (!queues_.empty()) schedule_batch();
}

void RequestScheduler::schedule_batch() {
  if (!batch_timer_.is_running()) batch_timer_.start(0s, [this] { start_batch(); });
}

void RequestScheduler::start_batch() {
  batch_request_count_ = 0;
  while (!queues_.empty() && has_capacity()) {
    Queue& queue = queues_.front();
    queues_.pop_front();
    Message request = std::move(queue.requests.front());
    queue.requests.pop_front();
    waiting_bytes_ -= hlfs::get_waiting_bytes(request);
    if (!queue.requests.empty()) queues_.push_back(queue);
    queue.start_request(std::move(request));
  }
}

void RequestScheduler::expire_slots() {
  ++current_tick_;
  slot_counts_ = {0, slot_counts_[0]};
  if (slot_counts_[1] > 0) tick_timer_.start(kFlowTickInterval, [this] { expire_slots(); });
  if (!queues_.empty()) schedule_batch();
}

}  // namespace hlfs
