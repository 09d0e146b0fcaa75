// Schedules the background payloads in one direction of a server's link. Internal to src/protocol/rpc.
#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <list>
#include <optional>

#include "rpc/background_window.h"
#include "runtime/runtime.h"

namespace hlfs {

// Divides the bytes of all connections into segments, and starts them within one BackgroundWindow. The messages of
// other classes never wait for it.
class LinkScheduler {
 public:
  // The bytes of one connection. They start and complete in order.
  class Flow {
   public:
    // `start_segment` receives the size of a segment, and must not call the scheduler or its flows.
    Flow(LinkScheduler& scheduler, std::function<void(size_t)> start_segment)
        : scheduler_(scheduler), start_segment_(std::move(start_segment)) {}
    Flow(const Flow&) = delete;
    ~Flow();

    // No segment combines the bytes of two calls. `byte_count` is positive.
    void enqueue_bytes(size_t byte_count);
    // Returns false unless `byte_count` is positive and at most the rest of the first started segment.
    bool complete_bytes(size_t byte_count);
    bool is_active() const { return !waiting_byte_counts_.empty() || !segments_.empty(); }
    // Call at kFlowTickInterval while is_active(). After a whole tick without progress the flow is stalled: until its
    // segments have completed, they do not count against the window, and it starts no others.
    void run_tick();

   private:
    friend class LinkScheduler;

    struct Segment {
      Instant start_time;
      size_t remaining_bytes;
    };

    void start_next_segment(size_t maximum_bytes);
    void record_delay(Instant start_time);

    LinkScheduler& scheduler_;
    std::function<void(size_t)> start_segment_;
    std::deque<size_t> waiting_byte_counts_;
    std::deque<Segment> segments_;
    size_t in_flight_bytes_ = 0;
    std::optional<Duration> base_delay_;
    int silent_tick_count_ = 0;
    bool is_stalled_ = false;
  };

  explicit LinkScheduler(Runtime& runtime) : runtime_(runtime) {}

  void set_role(LinkRole role) { window_.set_role(role); }
  void record_foreground_bytes(size_t byte_count) { window_.record_foreground_bytes(byte_count); }

 private:
  Flow* select_flow() const;
  void start_segments();

  Runtime& runtime_;
  BackgroundWindow window_;
  size_t in_flight_bytes_ = 0;      // Of the flows that are not stalled.
  std::list<Flow*> waiting_flows_;  // The least recently served one is first.
};

}  // namespace hlfs
