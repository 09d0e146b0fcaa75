// The admission of metadata requests at one endpoint. Internal to src/protocol/rpc.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <deque>
#include <functional>

#include "rpc/flow_options.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace hlfs {

// Returns an estimate of the memory that a waiting request takes.
inline size_t get_waiting_bytes(const Message& request) { return request.get_size() + 256; }

// Bounds the requests that run at once, and those that start in one iteration of the event loop. The others wait
// unparsed, and start in round-robin order of their connections.
//
// A slot expires after one to two ticks. A request that takes so long waits for a lock or a peer, and possibly for a
// request that is still in a queue.
class RequestScheduler {
 public:
  // The waiting requests of one connection.
  struct Queue : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    std::function<void(Message)> start_request;  // Calls acquire_slot().
    std::deque<Message> requests;
  };
  // The number of the tick in which a slot was acquired. Never 0.
  using Slot = uint64_t;

  RequestScheduler(Runtime& runtime, const FlowOptions& options)
      : options_(options), batch_timer_(runtime), tick_timer_(runtime) {}

  // Whether a new request may start without waiting.
  bool can_start_request() const { return queues_.empty() && has_capacity(); }
  bool is_overloaded() const { return !queues_.empty() && !has_free_slot(); }
  void enqueue_request(Queue& queue, Message request);
  void clear_queue(Queue& queue);

  Slot acquire_slot();
  void release_slot(Slot slot);
  size_t get_waiting_bytes() const { return waiting_bytes_; }

 private:
  bool has_free_slot() const { return slot_counts_[0] + slot_counts_[1] < options_.metadata_slot_count; }
  bool has_capacity() const { return has_free_slot() && batch_request_count_ < options_.metadata_batch_count; }
  void schedule_batch();
  void start_batch();
  void expire_slots();

  const FlowOptions& options_;
  boost::intrusive::list<Queue, boost::intrusive::constant_time_size<false>> queues_;  // Those with requests.
  size_t waiting_bytes_ = 0;
  size_t batch_request_count_ = 0;
  Slot current_tick_ = 1;
  std::array<size_t, 2> slot_counts_{};  // By age in ticks.
  Timer batch_timer_;
  Timer tick_timer_;
};

}  // namespace hlfs
