#include "rpc/rpc.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "common/check.h"
#include "common/event_counter.h"
#include "rpc/channel.h"
#include "runtime/parallel_phase.h"

namespace hlfs {

bool is_channel_closed(const ChannelHandle& channel) { return channel->is_closed(); }

IncomingCall::IncomingCall(ChannelHandle channel, uint64_t call_id, Buffer payload, AdmissionTicket ticket)
    : channel_(std::move(channel)), call_id_(call_id), ticket_(ticket), payload_(std::move(payload)) {}

IncomingCall::IncomingCall(IncomingCall&& other) noexcept
    : channel_(std::move(other.channel_)),
      call_id_(std::exchange(other.call_id_, 0)),
      ticket_(other.ticket_),
      payload_(std::move(other.payload_)) {}

IncomingCall& IncomingCall::operator=(IncomingCall&& other) noexcept {
  IncomingCall previous(std::move(other));
  std::swap(channel_, previous.channel_);
  std::swap(call_id_, previous.call_id_);
  std::swap(ticket_, previous.ticket_);
  std::swap(payload_, previous.payload_);
  return *this;
}

IncomingCall::~IncomingCall() {
  if (!channel_) return;
  const SharedStateLock lock;
  if (call_id_ != 0) send_error({ErrorCode::kInterrupted, "the request was abandoned without a reply"});
  std::exchange(channel_, {})->finish_handler(ticket_);
}

Role IncomingCall::get_role() const { return channel_->get_peer_role(); }

bool IncomingCall::is_caller_disconnected() const {
  const SharedStateLock lock;
  return channel_->is_disconnected();
}

void IncomingCall::release_budget() {
  if (ticket_.transfer_id == 0) return;
  const SharedStateLock lock;
  channel_->get_incoming_requests().release_budget(ticket_.transfer_id);
}

Task<> IncomingCall::reacquire_budget() {
  if (ticket_.transfer_id == 0) co_return;
  co_await leave_parallel_phase();
  const Future<bool> is_admitted;
  // Another partition may close the connection, which ends the transfer.
  ScopeGuard admission([is_admitted] { run_serially([is_admitted] { is_admitted.set_value(true); }); });
  channel_->get_incoming_requests().reacquire_budget(ticket_.transfer_id, std::move(admission));
  co_await is_admitted.get_value();
}

void IncomingCall::send_reply(const google::protobuf::MessageLite& response, Buffer payload,
                              std::vector<Buffer> payload_tail) {
  const SharedStateLock lock;
  if (call_id_ == 0) return;
  channel_->send_reply(std::exchange(call_id_, 0), response, std::move(payload), std::move(payload_tail));
}

void IncomingCall::send_error(const Error& error) {
  const SharedStateLock lock;
  if (call_id_ != 0) channel_->send_error(std::exchange(call_id_, 0), error);
}

struct RpcEndpoint::State {
  void accept_connection(std::unique_ptr<Connection> connection) {
    const uint64_t id = next_channel_id++;
    accepted_channels[id] =
        std::make_shared<Channel>(context, std::move(connection), [this, id] { accepted_channels.erase(id); });
  }

  void start_idle_timer() {
    idle_timer.start(context.options.idle_period, [this] { close_idle_channels(); });
  }

  void close_idle_channels() {
    for (auto& channels : outgoing_channels) {
      for (const auto& [address, channel] : channels) {
        if (channel->is_closed() || !channel->check_idle()) continue;
        count_event<"rpc.idle_connection_closed">();
        channel->close({ErrorCode::kUnreachable, "the idle connection was closed"});
      }
      erase_if(channels, [](const auto& entry) { return entry.second->is_closed(); });
      if (!channels.empty()) start_idle_timer();
    }
  }

  ChannelHandle open_channel(const Address& address, Lane lane, size_t bulk_index = 0) {
    ChannelHandle& channel = outgoing_channels[lane == Lane::kControl ? 0 : 1 + bulk_index][address];
    if (!channel || channel->is_closed()) {
      const ChannelHandle previous = std::move(channel);
      channel = std::make_shared<Channel>(context, address, lane, previous ? previous->get_reconnect_delay() : 0s,
                                          contention_flags[address]);
      if (previous) channel->inherit_refusal(*previous);
      if (!idle_timer.is_running()) start_idle_timer();
    }
    return channel;
  }

  // Prefers the first connections, so that the others become idle and close.
  ChannelHandle select_bulk_channel(const Address& address, uint64_t stream_id) {
    for (size_t index = 1; stream_id != 0 && index < outgoing_channels.size(); ++index) {
      const auto entry = outgoing_channels[index].find(address);
      if (entry != outgoing_channels[index].end() && entry->second->find_last_call(stream_id)) return entry->second;
    }
    ChannelHandle least_used;
    for (size_t index = 0; index < context.options.maximum_bulk_connection_count; ++index) {
      ChannelHandle channel = open_channel(address, Lane::kBulk, index);
      if (channel->get_call_count() < context.options.bulk_calls_per_connection) return channel;
      if (!least_used || channel->get_call_count() < least_used->get_call_count()) least_used = std::move(channel);
    }
    return least_used;
  }

  ChannelContext context;
  std::map<Address, uint8_t> contention_flags;  // The latest from each peer, on any of its outgoing channels.
  // The control connections, then the bulk connections by index. A closed channel stays until it is replaced, because
  // it determines the reconnect delay.
  std::vector<boost::unordered_flat_map<Address, ChannelHandle>> outgoing_channels{
      1 + context.options.maximum_bulk_connection_count};
  std::map<uint64_t, ChannelHandle> accepted_channels;
  uint64_t next_channel_id = 0;
  std::vector<std::unique_ptr<Listener>> listeners;
  Timer idle_timer{context.runtime};
};

RpcEndpoint::RpcEndpoint(Runtime& runtime, Network& network, RpcOptions options)
    : state_(new State{.context = {runtime, network, options}}) {}

RpcEndpoint::~RpcEndpoint() {
  const Error cause{ErrorCode::kInterrupted, "the RPC endpoint was shut down"};
  for (const auto& channels : state_->outgoing_channels) {
    for (const auto& [address, channel] : channels) channel->close(cause);
  }
  for (const auto& [id, channel] : std::exchange(state_->accepted_channels, {})) channel->close(cause);
}

Result<Address> RpcEndpoint::listen(const Address& address) {
  const auto accept = [this](auto connection) { state_->accept_connection(std::move(connection)); };
  HLFS_TRY_ASSIGN(std::unique_ptr<Listener> listener, state_->context.network.listen(address, accept));
  return state_->listeners.emplace_back(std::move(listener))->get_address();
}

bool RpcEndpoint::is_refusing_connections(const Address& address) const {
  const SharedStateLock lock;
  const auto channel = state_->outgoing_channels[0].find(address);
  return channel != state_->outgoing_channels[0].end() && channel->second->is_refused();
}

Network& RpcEndpoint::get_network() const { return state_->context.network; }

void RpcEndpoint::set_history_id(uint64_t history_id) { state_->context.history_id = history_id; }

uint64_t RpcEndpoint::get_history_id() const { return state_->context.history_id; }

size_t RpcEndpoint::get_admission_bytes() const {
  const SharedStateLock lock;
  const Admission& admission = state_->context.admission;
  size_t byte_count = admission.get_waiting_bytes() + admission.reply_backlog_bytes;
  for (const TransferBudget& budget : admission.budgets) byte_count += budget.get_used_bytes();
  return byte_count;
}

uint64_t RpcEndpoint::get_closed_connection_count() const { return state_->context.closed_connection_count; }

bool RpcEndpoint::is_overloaded() const {
  const SharedStateLock lock;
  return state_->context.admission.scheduler.is_overloaded();
}

bool RpcEndpoint::has_read_backlog() const {
  const SharedStateLock lock;
  const Admission& admission = state_->context.admission;
  return admission.get_budget(TrafficClass::kClientData, /*is_upload=*/false).get_admitted_bytes() >
         admission.options.transfer_budget_bytes / 8;
}

void RpcEndpoint::set_link_role(LinkRole role) {
  state_->context.send_scheduler.set_role(role);
  state_->context.receive_scheduler.set_role(role == LinkRole::kPrecopySource ? LinkRole::kDefault : role);
}

void RpcEndpoint::register_raw_handler(uint16_t method_id, Role minimum_role, bool allows_other_history,
                                       RawHandler handler) {
  state_->context.handlers.insert_or_assign(
      method_id, ChannelContext::Handler{minimum_role, allows_other_history, std::move(handler)});
}

ChannelHandle RpcEndpoint::get_channel(const Address& address, Lane lane, uint64_t stream_id) {
  const SharedStateLock lock;
  return lane == Lane::kBulk ? state_->select_bulk_channel(address, stream_id) : state_->open_channel(address, lane);
}

Task<Status> RpcEndpoint::call_raw(ChannelHandle channel, uint16_t method_id,
                                   const google::protobuf::MessageLite& request,
                                   google::protobuf::MessageLite& response, const CallOptions& options) {
  PendingCall call(*channel, response, options);
  HLFS_CO_TRY(channel->start_call(call, method_id, request));
  co_await call.finished.wait();
  co_return std::move(call.status);
}

void RpcEndpoint::send_raw(const ChannelHandle& channel, uint16_t method_id,
                           const google::protobuf::MessageLite& request) {
  const SharedStateLock lock;
  channel->send_one_way(method_id, request);
}

}  // namespace hlfs
