#include "rpc/link_scheduler.h"

#include <algorithm>

#include "common/check.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

// At the minimum window, a base delay approaches the measured delays within about this many segments. The path may have
// become longer.
constexpr int kBaseDelaySegmentCount = 8192;

}  // namespace

// The flow with the fewest bytes in flight is next, so a slow peer holds only its share of the window.
LinkScheduler::Flow* LinkScheduler::select_flow() const {
  Flow* selected = nullptr;
  for (Flow* flow : waiting_flows_) {
    if (flow->is_stalled_) continue;
    if (flow->in_flight_bytes_ == 0) return flow;
    if (flow->base_delay_ && (selected == nullptr || flow->in_flight_bytes_ < selected->in_flight_bytes_)) {
      selected = flow;
    }
  }
  return selected;
}

void LinkScheduler::start_segments() {
  while (Flow* const flow = select_flow()) {
    // A base delay that included the queue of other segments would let that queue grow.
    if (!flow->base_delay_ && in_flight_bytes_ > 0) return;
    const size_t segment_bytes = window_.get_segment_bytes();
    if (in_flight_bytes_ + segment_bytes > window_.get_bytes()) return window_.record_waiting_segment();
    flow->start_next_segment(segment_bytes);
    waiting_flows_.remove(flow);
    if (!flow->waiting_byte_counts_.empty()) waiting_flows_.push_back(flow);
  }
}

LinkScheduler::Flow::~Flow() {
  scheduler_.waiting_flows_.remove(this);
  if (!is_stalled_) scheduler_.in_flight_bytes_ -= in_flight_bytes_;
  scheduler_.start_segments();
}

void LinkScheduler::Flow::enqueue_bytes(size_t byte_count) {
  HLFS_CHECK(byte_count > 0);
  if (waiting_byte_counts_.empty()) scheduler_.waiting_flows_.push_back(this);
  waiting_byte_counts_.push_back(byte_count);
  scheduler_.start_segments();
}

void LinkScheduler::Flow::start_next_segment(size_t maximum_bytes) {
  size_t& waiting_bytes = waiting_byte_counts_.front();
  // The segments are equal, because a small last one would lower the base delay.
  const size_t byte_count = waiting_bytes / ((waiting_bytes + maximum_bytes - 1) / maximum_bytes);
  waiting_bytes -= byte_count;
  if (waiting_bytes == 0) waiting_byte_counts_.pop_front();
  segments_.push_back({scheduler_.runtime_.get_time(), byte_count});
  in_flight_bytes_ += byte_count;
  scheduler_.in_flight_bytes_ += byte_count;
  start_segment_(byte_count);
}

bool LinkScheduler::Flow::complete_bytes(size_t byte_count) {
  if (segments_.empty() || byte_count == 0 || byte_count > segments_.front().remaining_bytes) return false;
  in_flight_bytes_ -= byte_count;
  if (!is_stalled_) scheduler_.in_flight_bytes_ -= byte_count;
  segments_.front().remaining_bytes -= byte_count;
  if (segments_.front().remaining_bytes == 0) {
    record_delay(segments_.front().start_time);
    segments_.pop_front();
  }
  is_stalled_ &= !segments_.empty();
  silent_tick_count_ = 0;
  scheduler_.start_segments();
  return true;
}

void LinkScheduler::Flow::record_delay(Instant start_time) {
  const Instant now = scheduler_.runtime_.get_time();
  const Duration delay = now - start_time;
  base_delay_ = std::min(base_delay_.value_or(delay), delay);
  if (is_stalled_) return;
  if (scheduler_.window_.is_minimal()) *base_delay_ += (delay - *base_delay_) / kBaseDelaySegmentCount;
  scheduler_.window_.record_segment(now, delay, *base_delay_);
}

void LinkScheduler::Flow::run_tick() {
  if (segments_.empty() || is_stalled_ || ++silent_tick_count_ < 2) return;
  count_event<"flow.background_flow_stalled">();
  is_stalled_ = true;
  scheduler_.in_flight_bytes_ -= in_flight_bytes_;
  scheduler_.start_segments();
}

}  // namespace hlfs
