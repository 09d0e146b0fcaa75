#include "rpc/incoming_requests.h"

#include <algorithm>

#include "common/event_counter.h"
#include "rpc/channel.h"

namespace hlfs {
namespace {

// The transfers of a peer that moves fewer bytes in this many ticks are overdue.
constexpr uint64_t kMinimumTransferBytes = 256 << 10;
constexpr int kSlowTickCount = 1s / kFlowTickInterval;
// A connection that moves no byte of an admitted transfer closes; sooner if the transfer cannot become overdue.
constexpr int kSilentTickCount = 30s / kFlowTickInterval;
constexpr int kBlockingSilentTickCount = 3s / kFlowTickInterval;
// A handler may await transfers on other links, so it counts as progress for this long. Sending its request again would
// not help. A handler of kReplication awaits only the local disk, and its caller has other replicas.
constexpr int kHandlerTickCount = 30s / kFlowTickInterval;
// The handler of a client's upload is slow if it runs during this many ticks.
constexpr int kSlowHandlerTickCount = 2;
constexpr int kNoticeTickCount = kQueueNoticeInterval / kFlowTickInterval;

size_t get_budget_index(TrafficClass traffic_class, bool is_upload) {
  const size_t class_index = static_cast<size_t>(traffic_class) - static_cast<size_t>(TrafficClass::kReplication);
  return 2 * class_index + (is_upload ? 1 : 0);
}

}  // namespace

Admission::Admission(Runtime& runtime, const FlowOptions& flow_options)
    : options(flow_options), scheduler(runtime, flow_options) {
  while (budgets.size() < kTransferBudgetCount) budgets.emplace_back(runtime, options);
}

const TransferBudget& Admission::get_budget(TrafficClass traffic_class, bool is_upload) const {
  return budgets[get_budget_index(traffic_class, is_upload)];
}

uint8_t Admission::get_contention_flags() const {
  const auto is_contended = [this](TrafficClass traffic_class) {
    return get_budget(traffic_class, /*is_upload=*/true).is_contended();
  };
  return (is_contended(TrafficClass::kClientData) ? RpcHeader::kClientDataContended : 0) |
         (is_contended(TrafficClass::kReplication) ? RpcHeader::kReplicationContended : 0);
}

IncomingRequests::IncomingRequests(Channel& channel, Admission& admission) : channel_(channel), admission_(admission) {
  metadata_queue_.start_request = [this](Message request) {
    const ChannelHandle handle = channel_.shared_from_this();
    const RpcHeader header = decode_rpc_header(request.body).value();
    if (metadata_queue_.requests.empty()) has_metadata_waited_ = false;
    start_metadata_request(header, std::move(request));
  };
}

Status IncomingRequests::admit_request(const RpcHeader& header, Message request) {
  if (header.traffic_class == TrafficClass::kControl || header.call_id == 0) {
    channel_.start_handler(header, std::move(request), {});
  } else if (header.traffic_class == TrafficClass::kMetadata && admission_.scheduler.can_start_request()) {
    start_metadata_request(header, std::move(request));
  } else if (admission_.get_waiting_bytes() >= admission_.options.maximum_waiting_bytes) {
    count_event<"flow.queue_full">();
    return make_error(ErrorCode::kOverloaded, "{} bytes of requests wait at the receiver",
                      admission_.get_waiting_bytes());
  } else {
    channel_.request_ticks();
    if (is_transfer(header.traffic_class)) return add_transfer(header, std::move(request));
    admission_.scheduler.enqueue_request(metadata_queue_, std::move(request));
  }
  return {};
}

void IncomingRequests::start_metadata_request(const RpcHeader& header, Message request) {
  if (admission_.reply_backlog_bytes >= admission_.options.maximum_reply_backlog_bytes && channel_.has_backlog()) {
    count_event<"flow.reply_backlog_full">();
    return channel_.send_error(header.call_id, {ErrorCode::kOverloaded, "too many replies are unsent"});
  }
  channel_.start_handler(header, std::move(request), {.metadata_slot = admission_.scheduler.acquire_slot()});
}

Status IncomingRequests::add_transfer(const RpcHeader& header, Message request) {
  if (header.byte_count > kMaximumMessageBytes || transfers_.contains(header.call_id)) {
    return make_error(ErrorCode::kInvalidArgument, "call_id={} is in use, or byte_count={} exceeds {}", header.call_id,
                      header.byte_count, kMaximumMessageBytes);
  }
  Transfer& transfer = transfers_[header.call_id];
  transfer.header = header;
  transfer.request = std::move(request);
  admission_.waiting_transfer_bytes += get_waiting_bytes(transfer.request);
  const size_t index = get_budget_index(header.traffic_class, header.has_flag(RpcHeader::kUpload));
  transfer.claim.emplace(admission_.budgets[index], accounts_[index], header.byte_count, [this, &transfer] {
    const ChannelHandle handle = channel_.shared_from_this();
    if (transfer.stage == Stage::kAwaitingCredit) handle_credit(transfer);
  });
  if (header.has_flag(RpcHeader::kUnsolicited)) {
    transfer.stage = Stage::kAwaitingPayload;
    if (!transfer.claim->is_waiting()) return {};
    // A claim of a slow peer also waits if the budget is not contended.
    const uint8_t flags = admission_.get_contention_flags() | get_contention_flag(header.traffic_class);
    channel_.send_signal({.kind = RpcKind::kStop, .flags = flags});
  } else if (!transfer.claim->is_waiting()) {
    handle_credit(transfer);
  }
  return {};
}

void IncomingRequests::handle_credit(Transfer& transfer) {
  if (!transfer.header.has_flag(RpcHeader::kUpload)) return start_transfer(transfer, transfer.request.payload);
  transfer.stage = Stage::kAwaitingPayload;
  channel_.send_signal({.kind = RpcKind::kCredit, .call_id = transfer.header.call_id});
}

void IncomingRequests::handle_payload(uint64_t call_id, Buffer payload) {
  const auto entry = transfers_.find(call_id);
  if (entry == transfers_.end() || entry->second.stage != Stage::kAwaitingPayload) return;
  Transfer& transfer = entry->second;
  if (payload.size() == transfer.header.byte_count &&
      (!transfer.claim->is_waiting() || transfer.claim->admit_out_of_order())) {
    slow_tick_count_ = silent_tick_count_ = 0;
    return start_transfer(transfer, std::move(payload));
  }
  count_event<"flow.unsolicited_payload_dropped">();
  transfer.stage = Stage::kAwaitingCredit;
  if (!transfer.claim->is_waiting()) handle_credit(transfer);
}

void IncomingRequests::start_transfer(Transfer& transfer, Buffer payload) {
  admission_.waiting_transfer_bytes -= get_waiting_bytes(transfer.request);
  transfer.stage = Stage::kRunning;
  transfer.tick_count = 0;
  const RpcHeader header = transfer.header;
  channel_.start_handler(header, {std::exchange(transfer.request, {}).body, std::move(payload)},
                         {.transfer_id = header.call_id});
}

std::optional<uint8_t> IncomingRequests::prepare_reply(uint64_t call_id, bool has_payload) {
  const auto entry = transfers_.find(call_id);
  if (entry != transfers_.end() && entry->second.stage == Stage::kRunning) {
    if (entry->second.is_released) return std::nullopt;
    if (has_payload) entry->second.stage = Stage::kAwaitingRelease;
  }
  return admission_.get_contention_flags();
}

bool IncomingRequests::is_background_transfer(uint64_t call_id) const {
  const auto entry = transfers_.find(call_id);
  return entry != transfers_.end() && entry->second.header.traffic_class == TrafficClass::kBackground;
}

void IncomingRequests::finish_handler(const AdmissionTicket& ticket) {
  if (ticket.metadata_slot != 0) admission_.scheduler.release_slot(ticket.metadata_slot);
  const auto entry = transfers_.find(ticket.transfer_id);
  if (entry == transfers_.end() || entry->second.stage != Stage::kRunning) return;
  Transfer& transfer = entry->second;
  if (transfer.header.traffic_class == TrafficClass::kClientData && transfer.header.has_flag(RpcHeader::kUpload)) {
    transfer.claim->adapt_budget(transfer.tick_count >= kSlowHandlerTickCount);
  }
  remove_transfer(ticket.transfer_id);
}

IncomingRequests::Transfer* IncomingRequests::find_running_download(uint64_t transfer_id) {
  const auto entry = transfers_.find(transfer_id);
  if (entry == transfers_.end() || entry->second.header.has_flag(RpcHeader::kUpload)) return nullptr;
  return entry->second.stage == Stage::kRunning ? &entry->second : nullptr;
}

void IncomingRequests::release_budget(uint64_t transfer_id) {
  Transfer* const transfer = find_running_download(transfer_id);
  if (transfer == nullptr) return;
  count_event<"flow.waiting_download_released_budget">();
  transfer->claim->release_bytes();
}

void IncomingRequests::reacquire_budget(uint64_t transfer_id, ScopeGuard admission) {
  Transfer* const transfer = find_running_download(transfer_id);
  if (transfer == nullptr) return;
  const size_t index = get_budget_index(transfer->header.traffic_class, /*is_upload=*/false);
  transfer->claim.emplace(admission_.budgets[index], accounts_[index], transfer->header.byte_count,
                          [transfer] { transfer->readmission = {}; });
  if (transfer->claim->is_waiting()) transfer->readmission = std::move(admission);
}

void IncomingRequests::handle_release(uint64_t call_id) {
  const auto entry = transfers_.find(call_id);
  if (entry == transfers_.end()) return;
  Transfer& transfer = entry->second;
  if (transfer.stage == Stage::kAwaitingRelease) slow_tick_count_ = silent_tick_count_ = 0;
  // A handler keeps its memory until it finishes.
  transfer.is_released = true;
  if (transfer.stage != Stage::kRunning) remove_transfer(call_id);
}

void IncomingRequests::remove_transfer(uint64_t call_id) {
  const Transfer& transfer = transfers_.at(call_id);
  if (transfer.stage < Stage::kRunning) admission_.waiting_transfer_bytes -= get_waiting_bytes(transfer.request);
  transfers_.erase(call_id);
}

void IncomingRequests::clear() {
  admission_.scheduler.clear_queue(metadata_queue_);
  while (!transfers_.empty()) remove_transfer(transfers_.begin()->first);
}

void IncomingRequests::record_contact() {
  if (std::exchange(unanswered_tick_count_, 0) >= kNoticeTickCount) set_suspended(false);
}

void IncomingRequests::record_transferred_bytes(uint64_t byte_count) {
  for (const auto& [call_id, transfer] : transfers_) {
    if (transfer.is_waiting_for_peer()) transfer.claim->get_budget().record_progress();
  }
  silent_tick_count_ = 0;
  record_contact();
  transferred_bytes_ += byte_count;
  if (transferred_bytes_ < kMinimumTransferBytes) return;
  transferred_bytes_ = 0;
  slow_tick_count_ = 0;
}

Status IncomingRequests::run_tick() {
  HLFS_TRY(check_peer_speed());
  // Each credit to a paused peer would keep a part of the budget idle until it is overdue.
  if (unanswered_tick_count_ > 0) ++unanswered_tick_count_;
  if (unanswered_tick_count_ == kNoticeTickCount) {
    count_event<"flow.silent_peer_suspended">();
    set_suspended(true);
  }
  if (unanswered_tick_count_ < kNoticeTickCount) send_queue_notice();
  return {};
}

Status IncomingRequests::check_peer_speed() {
  if (std::ranges::none_of(transfers_, [](const auto& entry) { return entry.second.is_waiting_for_peer(); })) {
    slow_tick_count_ = silent_tick_count_ = 0;
    return {};
  }
  ++silent_tick_count_;
  if (++slow_tick_count_ <= kSlowTickCount) return {};
  bool holds_budget = false;
  for (auto& [call_id, transfer] : transfers_) {
    if (transfer.is_waiting_for_peer() && !transfer.claim->mark_overdue()) holds_budget = true;
  }
  if (silent_tick_count_ <= (holds_budget ? kBlockingSilentTickCount : kSilentTickCount)) return {};
  count_event<"flow.stalled_connection_closed">();
  return make_error(ErrorCode::kInterrupted, "the peer has transferred no payload byte for {} s",
                    to_seconds(silent_tick_count_ * kFlowTickInterval));
}

// A queue that does not advance causes no notice, so its requests time out.
void IncomingRequests::send_queue_notice() {
  bool is_advancing = std::exchange(has_metadata_waited_, !metadata_queue_.requests.empty());
  int tick_count = kNoticeTickCount;
  for (auto& [call_id, transfer] : transfers_) {
    if (++transfer.tick_count == 1) continue;
    TransferBudget& budget = transfer.claim->get_budget();
    const RpcHeader& header = transfer.header;
    const bool is_replication =
        header.traffic_class == TrafficClass::kReplication ||
        (header.traffic_class == TrafficClass::kBackground && header.has_flag(RpcHeader::kUpload));
    if (transfer.stage == Stage::kRunning && !is_replication && transfer.tick_count <= kHandlerTickCount) {
      budget.record_progress();
    } else if (!transfer.claim->is_waiting()) {
      continue;
    }
    is_advancing |= budget.has_progress();
    // A leader soon stops waiting for a silent follower.
    if (is_replication) tick_count = 1;
  }
  if (!is_advancing) {
    ticks_until_notice_ = 0;
  } else if (--ticks_until_notice_ <= 0) {
    ticks_until_notice_ = tick_count;
    unanswered_tick_count_ = std::max(unanswered_tick_count_, 1);
    channel_.send_signal({.kind = RpcKind::kQueued});
  }
}

void IncomingRequests::set_suspended(bool is_suspended) {
  for (size_t index = 0; index < accounts_.size(); ++index) {
    admission_.budgets[index].set_suspended(accounts_[index], is_suspended);
  }
}

}  // namespace hlfs
