// The receiver's side of flow control on one connection. Internal to src/protocol/rpc.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>

#include "rpc/request_scheduler.h"
#include "rpc/rpc.h"
#include "rpc/rpc_message.h"
#include "rpc/transfer_budget.h"
#include "runtime/synchronization.h"

namespace hlfs {

// One for each direction of each class of transfers.
inline constexpr size_t kTransferBudgetCount = 6;

// What decides, for all connections of an endpoint, when a request starts.
struct Admission {
  Admission(Runtime& runtime, const FlowOptions& flow_options);

  size_t get_waiting_bytes() const { return scheduler.get_waiting_bytes() + waiting_transfer_bytes; }
  const TransferBudget& get_budget(TrafficClass traffic_class, bool is_upload) const;
  uint8_t get_contention_flags() const;

  const FlowOptions& options;
  RequestScheduler scheduler;
  std::deque<TransferBudget> budgets;
  size_t waiting_transfer_bytes = 0;  // Of the requests alone: their payloads are still at the callers.
  size_t reply_backlog_bytes = 0;     // See FlowOptions::maximum_reply_backlog_bytes.
};

// Holds requests until they are admitted and their payloads have arrived, and takes the budget from a slow peer.
// rpc_message.h describes the messages. The caller of any function holds a handle of the channel.
class IncomingRequests {
 public:
  IncomingRequests(Channel& channel, Admission& admission);

  // Calls Channel::start_handler(), now or later. Fails with kOverloaded.
  Status admit_request(const RpcHeader& header, Message request);
  void handle_payload(uint64_t call_id, Buffer payload);
  void handle_release(uint64_t call_id);
  // Call for every message from the peer.
  void record_contact();
  // Records payload bytes that either end has received.
  void record_transferred_bytes(uint64_t byte_count);

  // Returns the contention flags for the reply to `call_id`, or nullopt if the caller has released that transfer.
  std::optional<uint8_t> prepare_reply(uint64_t call_id, bool has_payload);
  bool is_transfer_call(uint64_t call_id) const { return transfers_.contains(call_id); }
  bool is_background_transfer(uint64_t call_id) const;
  void finish_handler(const AdmissionTicket& ticket);
  // See IncomingCall. `admission` is destroyed once the transfer is admitted again or has ended.
  void release_budget(uint64_t transfer_id);
  void reacquire_budget(uint64_t transfer_id, ScopeGuard admission);

  // Call at kFlowTickInterval while has_requests(). Fails if the connection must be closed.
  Status run_tick();
  bool has_requests() const { return !transfers_.empty() || !metadata_queue_.requests.empty(); }
  void clear();

 private:
  enum class Stage : uint8_t {
    kAwaitingCredit,
    kAwaitingPayload,  // The claim may still wait if the payload is unsolicited.
    kRunning,
    kAwaitingRelease,  // The reply's payload is in transit.
  };
  struct Transfer {
    RpcHeader header;
    Message request;
    Stage stage = Stage::kAwaitingCredit;
    bool is_released = false;
    int tick_count = 0;  // Since its arrival, and again since its handler started.
    std::optional<TransferBudget::Claim> claim;
    ScopeGuard readmission;  // See reacquire_budget().

    bool is_waiting_for_peer() const {
      return !claim->is_waiting() && (stage == Stage::kAwaitingPayload || stage == Stage::kAwaitingRelease);
    }
  };

  Status add_transfer(const RpcHeader& header, Message request);
  Transfer* find_running_download(uint64_t transfer_id);
  void handle_credit(Transfer& transfer);
  void start_transfer(Transfer& transfer, Buffer payload);
  void start_metadata_request(const RpcHeader& header, Message request);
  void remove_transfer(uint64_t call_id);
  Status check_peer_speed();
  void send_queue_notice();
  void set_suspended(bool is_suspended);

  Channel& channel_;
  Admission& admission_;
  RequestScheduler::Queue metadata_queue_;
  std::array<TransferBudget::Account, kTransferBudgetCount> accounts_;
  std::map<uint64_t, Transfer> transfers_;  // By call id.

  // While an admitted transfer waits for the peer: the ticks since it last moved kMinimumTransferBytes, the bytes since
  // then, and the ticks since it moved any byte.
  int slow_tick_count_ = 0;
  uint64_t transferred_bytes_ = 0;
  int silent_tick_count_ = 0;

  int ticks_until_notice_ = 0;
  bool has_metadata_waited_ = false;
  int unanswered_tick_count_ = 0;  // Since the first queue notice after the peer's last message; 0 without one.
};

}  // namespace hlfs
