#include "rpc/channel.h"

#include <algorithm>

#include "common/event_counter.h"
#include "runtime/parallel_phase.h"

namespace hlfs {
namespace {

using google::protobuf::MessageLite;

constexpr Duration kMaximumTimeout = 24h * 365;

// `content_bytes` is the result of content.ByteSizeLong(), which caches the sizes.
Message encode_message(const RpcHeader& header, const MessageLite& content, size_t content_bytes, Buffer payload) {
  Message message{encode_rpc_header(header, content_bytes), std::move(payload)};
  content.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(message.body.data() + kRpcHeaderBytes));
  return message;
}

Status check_message_size(size_t message_bytes) {
  if (message_bytes <= kMaximumMessageBytes) return {};
  return make_error(ErrorCode::kTooLarge, "message of {} bytes exceeds the limit of {}", message_bytes,
                    kMaximumMessageBytes);
}

// Returns the error of a request that never left this process.
Failure make_unsent_error(const Error& cause) {
  const bool is_rejected = cause.code == ErrorCode::kUnauthenticated || cause.code == ErrorCode::kUnknownVersion;
  return Failure(Error{is_rejected ? cause.code : ErrorCode::kUnreachable, cause.message});
}

}  // namespace

PendingCall::~PendingCall() {
  const SharedStateLock lock;
  if (is_linked()) channel.abandon_call(*this, {});
}

void CallTable::insert(PendingCall& call, Duration timeout) {
  const Instant now = runtime_.get_time();
  const Instant deadline = now + std::min(timeout, kMaximumTimeout);
  call.id = calls_.insert(deadline, &call);
  if (deadline < timer_deadline_) start_timer(now);
}

void CallTable::restart_timeout(const PendingCall& call, Instant now) {
  calls_.set_deadline(call.id, now + std::min(call.options.timeout, kMaximumTimeout));
  if (call.options.progress_time != nullptr) *call.options.progress_time = now;
}

void CallTable::start_timer(Instant now) {
  timer_deadline_ = calls_.get_first_deadline();
  if (!calls_.empty()) timer_.start(timer_deadline_ - now, [this] { expire_calls(); });
}

void CallTable::expire_calls() {
  const Instant now = runtime_.get_time();
  while (calls_.get_first_deadline() <= now) {
    PendingCall& call = *calls_.get_value(calls_.get_first_id());
    call.channel.expire_call(call);
  }
  start_timer(now);
}

void ChannelContext::schedule_tick(Channel& channel) {
  ticking_channels.push_back(channel.weak_from_this());
  if (tick_timer.is_running()) return;
  tick_timer.start(kFlowTickInterval, [this] {
    for (const std::weak_ptr<Channel>& entry : std::exchange(ticking_channels, {})) {
      if (const ChannelHandle handle = entry.lock()) handle->run_tick();
    }
  });
}

Channel::Channel(ChannelContext& context, Address address, Lane lane, Duration connect_delay, uint8_t& contention_flags)
    : context_(context),
      peer_name_(std::move(address)),
      timer_(context.runtime),
      connect_time_(context.runtime.get_time() + connect_delay),
      connect_delay_(connect_delay),
      contention_flags_(contention_flags) {
  const auto connect = [this, lane] { attach_connection(context_.network.connect(peer_name_, lane)); };
  if (connect_delay > 0s) {
    timer_.start(connect_delay, connect);
  } else {
    connect();
  }
}

Channel::Channel(ChannelContext& context, std::unique_ptr<Connection> connection, Callback on_closed)
    : context_(context),
      peer_name_("the connected peer"),
      peer_role_(connection->get_peer_role()),
      on_closed_(std::move(on_closed)),
      timer_(context.runtime),
      is_established_(true) {
  attach_connection(std::move(connection));
}

void Channel::attach_connection(std::unique_ptr<Connection> connection) {
  connection_ = std::move(connection);
  connection_->set_handlers({
      .on_established = [this] { handle_established(); },
      .on_message = [this](Message message) { shared_from_this()->handle_message(std::move(message)); },
      .on_closed = [this](const Error& cause) { shared_from_this()->close(cause); },
  });
}

Status Channel::start_call(PendingCall& call, uint16_t method_id, const MessageLite& request) {
  const SharedStateLock lock;
  const CallOptions& options = call.options;
  const size_t request_bytes = request.ByteSizeLong();
  HLFS_TRY(check_capacity(kRpcHeaderBytes + request_bytes + options.payload.size()));
  const RpcOptions& limits = context_.options;
  if (pending_calls_.size() >= limits.maximum_call_count) {
    count_event<"rpc.call_limit_reached">();
    return make_error(ErrorCode::kOverloaded, "{} calls to {} are in progress", pending_calls_.size(), peer_name_);
  }
  // A leader does not await every follower, so nothing else bounds its uploads to a slow one.
  const bool is_background = options.traffic_class == TrafficClass::kBackground;
  if ((options.traffic_class == TrafficClass::kReplication || is_background) &&
      upload_bytes_ >= limits.maximum_queued_bytes) {
    count_event<"rpc.send_queue_full">();
    return make_error(ErrorCode::kOverloaded, "uploads of {} bytes to {} are in progress", upload_bytes_, peer_name_);
  }
  const bool is_overdue =
      !is_established_ && context_.runtime.get_time() - connect_time_ > limits.expected_connect_duration;
  context_.calls.insert(call, is_overdue ? std::min(options.timeout, limits.overdue_connect_timeout) : options.timeout);
  call.received_count_at_start = received_count_;
  const PendingCall* const predecessor = options.stream_id == 0 ? nullptr : find_last_call(options.stream_id);
  pending_calls_.push_back(call);
  RpcHeader header{RpcKind::kRequest, method_id, call.id, options.traffic_class, 0, options.reply_payload_bytes};
  header.history_id = context_.history_id;
  if (is_transfer(options.traffic_class)) {
    ++transfer_call_count_;
    request_ticks();
  }
  if (call.is_upload()) {
    call.may_need_credit = is_background || (contention_flags_ & get_contention_flag(options.traffic_class)) != 0 ||
                           (predecessor != nullptr && predecessor->may_need_credit);
    header.flags = RpcHeader::kUpload | (call.may_need_credit ? 0 : RpcHeader::kUnsolicited);
    header.byte_count = options.payload.size();
    upload_bytes_ += options.payload.size();
    if (!is_background) context_.send_scheduler.record_foreground_bytes(options.payload.size());
  }
  send_request(call.id, encode_message(header, request, request_bytes, call.is_upload() ? Buffer() : options.payload));
  if (header.has_flag(RpcHeader::kUnsolicited)) {
    send_request(call.id, {.body = encode_rpc_header({.kind = RpcKind::kPayload, .call_id = call.id}),
                           .payload = options.payload,
                           .is_payload_droppable = true});
  }
  return {};
}

void Channel::abandon_call(PendingCall& call, Status status) {
  if (is_established_ && is_transfer(call.options.traffic_class)) {
    send_signal({.kind = RpcKind::kRelease, .call_id = call.id});
  }
  finish_call(call, std::move(status));
}

void Channel::finish_call(PendingCall& call, Status status) {
  pending_calls_.erase(pending_calls_.iterator_to(call));
  context_.calls.remove(call);
  if (is_transfer(call.options.traffic_class)) --transfer_call_count_;
  if (call.is_upload()) upload_bytes_ -= call.options.payload.size();
  call.status = std::move(status);
  call.finished.notify_all();
}

void Channel::expire_call(PendingCall& call) {
  if (!is_established_) {
    count_event<"rpc.call_expired_unsent">();
    return finish_call(call, make_error(ErrorCode::kUnreachable, "timeout while connecting to {}", peer_name_));
  }
  count_event<"rpc.call_timed_out">();
  abandon_call(call, make_error(ErrorCode::kTimeout, "timeout while waiting for a reply from {}", peer_name_));
  if (received_count_ != call.received_count_at_start || timer_.is_running()) return;
  // The handler may be slow on a working connection, so closing at once would interrupt other calls needlessly.
  send_signal({RpcKind::kPing});
  timer_.start(context_.options.ping_timeout, [this] {
    count_event<"rpc.silent_connection_closed">();
    shared_from_this()->close({ErrorCode::kInterrupted, peer_name_ + " does not answer"});
  });
}

void Channel::send_one_way(uint16_t method_id, const MessageLite& request) {
  const size_t request_bytes = request.ByteSizeLong();
  if (!check_capacity(kRpcHeaderBytes + request_bytes)) return count_event<"rpc.one_way_message_dropped">();
  send_request(0,
               encode_message({.method_id = method_id, .history_id = context_.history_id}, request, request_bytes, {}));
}

void Channel::send_reply(uint64_t call_id, const MessageLite& response, Buffer payload,
                         std::vector<Buffer> payload_tail) {
  if (is_closed()) return;
  const size_t response_bytes = response.ByteSizeLong();
  size_t payload_bytes = payload.size();
  for (const Buffer& part : payload_tail) payload_bytes += part.size();
  if (const Status status = check_message_size(kRpcHeaderBytes + response_bytes + payload_bytes); !status) {
    return send_error(call_id, status.error());
  }
  if (!payload.empty() && get_queued_bytes() >= context_.options.maximum_queued_bytes) {
    count_event<"rpc.reply_payload_dropped">();
    return send_error(call_id, {ErrorCode::kInterrupted, "the reply was dropped: the send queue is full"});
  }
  const std::optional<uint8_t> flags = incoming_.prepare_reply(call_id, !payload.empty());
  if (!flags) return;
  Message message = encode_message({.kind = RpcKind::kReply, .call_id = call_id, .flags = *flags}, response,
                                   response_bytes, std::move(payload));
  if (!message.payload.empty() && incoming_.is_background_transfer(call_id)) {
    HLFS_CHECK(payload_tail.empty());
    return get_background_stream().send_message(std::move(message));
  }
  message.payload_tail = std::move(payload_tail);
  context_.send_scheduler.record_foreground_bytes(payload_bytes);
  send_response(std::move(message), incoming_.is_transfer_call(call_id));
}

void Channel::send_error(uint64_t call_id, const Error& error) {
  if (!is_closed()) send_response({encode_rpc_error(call_id, error)});
}

void Channel::start_handler(const RpcHeader& header, Message request, AdmissionTicket ticket) {
  ticket.request_bytes = request.get_size();
  ++held_request_count_;
  held_request_bytes_ += ticket.request_bytes;
  // The call of an interrupted handler times out.
  run_interruptible([&] {
    context_.handlers.at(header.method_id)
        .function(std::string_view(request.body).substr(kRpcHeaderBytes),
                  IncomingCall(shared_from_this(), header.call_id, std::move(request.payload), ticket));
  });
}

void Channel::finish_handler(const AdmissionTicket& ticket) {
  --held_request_count_;
  held_request_bytes_ -= ticket.request_bytes;
  if (!is_closed()) incoming_.finish_handler(ticket);
}

void Channel::request_ticks() {
  if (!std::exchange(is_ticking_, true)) context_.schedule_tick(*this);
}

void Channel::run_tick() {
  is_ticking_ = false;
  if (is_closed()) return;
  const uint64_t total_bytes = is_established_ ? connection_->get_received_payload_bytes() : 0;
  const uint64_t new_bytes = total_bytes - std::exchange(reported_payload_bytes_, total_bytes);
  set_reply_backlog(std::min(reply_backlog_bytes_, get_queued_bytes()));
  if (background_stream_ && background_stream_->is_active()) {
    background_stream_->run_tick();
    request_ticks();
  }
  if (transfer_call_count_ == 0 && !incoming_.has_requests()) return;
  request_ticks();
  if (new_bytes > 0) {
    send_signal(
        {.kind = RpcKind::kProgress, .byte_count = static_cast<uint32_t>(std::min<uint64_t>(new_bytes, UINT32_MAX))});
    incoming_.record_transferred_bytes(new_bytes);
    restart_timeouts(/*includes_metadata=*/false);
  }
  if (const Status status = incoming_.run_tick(); !status) close(status.error());
}

void Channel::restart_timeouts(bool includes_metadata) {
  if (!includes_metadata && transfer_call_count_ == 0) return;
  const Instant now = context_.runtime.get_time();
  for (const PendingCall& call : pending_calls_) {
    const TrafficClass traffic_class = call.options.traffic_class;
    if (is_transfer(traffic_class) || (includes_metadata && traffic_class == TrafficClass::kMetadata)) {
      context_.calls.restart_timeout(call, now);
    }
  }
}

void Channel::close(const Error& cause) {
  if (is_closed()) return;
  close_cause_ = cause;
  context_.closed_connection_count += is_established_;
  // The cluster has accepted this process's key and version, so a peer that rejects them is not one of its servers.
  if (context_.history_id != 0) close_cause_->code = ErrorCode::kUnreachable;
  close_time_ = context_.runtime.get_time();
  is_refused_ = close_time_ - connect_time_ < context_.options.expected_connect_duration;
  timer_.cancel();
  background_stream_.reset();
  connection_.reset();
  unsent_messages_.clear();
  incoming_.clear();
  set_reply_backlog(0);
  while (!pending_calls_.empty()) {
    finish_call(pending_calls_.front(), is_established_ ? Failure(Error{ErrorCode::kInterrupted, cause.message})
                                                        : make_unsent_error(*close_cause_));
  }
  if (on_closed_) std::exchange(on_closed_, {})();
}

bool Channel::check_idle() {
  return !std::exchange(has_recent_traffic_, false) && pending_calls_.empty() && held_request_count_ == 0;
}

Duration Channel::get_reconnect_delay() const {
  const RpcOptions& options = context_.options;
  if (is_established_ || context_.runtime.get_time() - close_time_ > options.maximum_reconnect_delay) return 0s;
  return std::clamp(2 * connect_delay_, options.initial_reconnect_delay, options.maximum_reconnect_delay);
}

void Channel::handle_established() {
  is_established_ = true;
  unsent_bytes_ = 0;
  for (auto& [call_id, message] : std::exchange(unsent_messages_, {})) {
    if (call_id == 0 || context_.calls.find(call_id) != nullptr) connection_->send(std::move(message));
  }
}

void Channel::handle_message(Message message) {
  count_event<"rpc.message_received">();
  ++received_count_;
  has_recent_traffic_ = true;
  timer_.cancel();
  incoming_.record_contact();
  dispatch_message(std::move(message), /*is_announced=*/false);
}

void Channel::dispatch_message(Message message, bool is_announced) {
  const Result<RpcHeader> header = decode_rpc_header(message.body);
  if (!header) {
    count_event<"rpc.malformed_header_received">();
    return close(header.error());
  }
  if (!is_announced && header->kind != RpcKind::kSegment) {
    context_.receive_scheduler.record_foreground_bytes(message.payload.size());
  }
  switch (header->kind) {
    case RpcKind::kRequest:
      return handle_request(*header, std::move(message));
    case RpcKind::kReply:
    case RpcKind::kError:
      return handle_reply(*header, std::move(message));
    case RpcKind::kPing:
      return send_response({encode_rpc_header({RpcKind::kPong})});
    case RpcKind::kPong:
      return;
    case RpcKind::kPayload:
      return incoming_.handle_payload(header->call_id, std::move(message.payload));
    case RpcKind::kRelease:
      return incoming_.handle_release(header->call_id);
    case RpcKind::kCredit:
      return handle_credit(header->call_id);
    case RpcKind::kStop:
      contention_flags_ = header->flags;
      for (PendingCall& call : pending_calls_) call.may_need_credit = true;
      return connection_->drop_payloads();
    case RpcKind::kQueued:
      restart_timeouts(/*includes_metadata=*/true);
      return send_response({encode_rpc_header({RpcKind::kPong})});
    case RpcKind::kProgress:
      incoming_.record_transferred_bytes(header->byte_count);
      return restart_timeouts(/*includes_metadata=*/false);
    case RpcKind::kAnnouncement:
    case RpcKind::kSegmentRequest:
    case RpcKind::kSegment:
    case RpcKind::kSegmentAcknowledgment:
      if (const Status status = handle_background_message(*header, message); !status) close(status.error());
      return;
  }
}

Status Channel::handle_background_message(const RpcHeader& header, const Message& message) {
  // No budget limits the announced payloads of a peer that ignores the credit.
  if (header.kind == RpcKind::kAnnouncement && peer_role_ != Role::kServer) {
    return make_error(ErrorCode::kUnauthenticated, "a background payload requires server credentials");
  }
  request_ticks();
  HLFS_TRY_ASSIGN(auto completed_message, get_background_stream().handle_message(header, message));
  if (completed_message) dispatch_message(std::move(*completed_message), /*is_announced=*/true);
  return {};
}

BackgroundStream& Channel::get_background_stream() {
  if (!background_stream_) {
    background_stream_ =
        std::make_unique<BackgroundStream>(*connection_, context_.send_scheduler, context_.receive_scheduler);
  }
  return *background_stream_;
}

void Channel::handle_request(const RpcHeader& header, Message message) {
  Status status = check_request(header, message.get_size());
  if (status) {
    if (peer_role_ == Role::kClient) count_event<"rpc.client_request_received">();
    status = incoming_.admit_request(header, std::move(message));
  }
  if (!status && header.call_id != 0) send_error(header.call_id, status.error());
}

void Channel::handle_reply(const RpcHeader& header, Message message) {
  PendingCall* const call = find_call(header.call_id);
  if (call == nullptr) return count_event<"rpc.late_reply_dropped">();
  const std::string_view content = std::string_view(message.body).substr(kRpcHeaderBytes);
  if (header.kind == RpcKind::kError) return finish_call(*call, Failure(decode_rpc_error(content)));
  contention_flags_ = header.flags;
  if (is_transfer(call->options.traffic_class) && !message.payload.empty()) {
    send_signal({.kind = RpcKind::kRelease, .call_id = call->id});
  }
  if (!call->response.ParseFromArray(content.data(), static_cast<int>(content.size()))) {
    return finish_call(*call, make_error(ErrorCode::kOutcomeUnknown, "malformed reply from {}", peer_name_));
  }
  if (call->options.reply_payload != nullptr) *call->options.reply_payload = std::move(message.payload);
  finish_call(*call, {});
}

void Channel::handle_credit(uint64_t call_id) {
  const PendingCall* const call = find_call(call_id);
  if (call == nullptr) return;
  context_.calls.restart_timeout(*call, context_.runtime.get_time());
  Message message{encode_rpc_header({.kind = RpcKind::kPayload, .call_id = call_id}), call->options.payload};
  if (call->options.traffic_class != TrafficClass::kBackground) return connection_->send(std::move(message));
  get_background_stream().send_message(std::move(message));
}

PendingCall* Channel::find_call(uint64_t call_id) const {
  PendingCall* const call = context_.calls.find(call_id);
  return call != nullptr && &call->channel == this ? call : nullptr;
}

const PendingCall* Channel::find_last_call(uint64_t stream_id) const {
  const auto call = std::find_if(pending_calls_.rbegin(), pending_calls_.rend(),
                                 [&](const PendingCall& other) { return other.options.stream_id == stream_id; });
  return call == pending_calls_.rend() ? nullptr : &*call;
}

Status Channel::check_request(const RpcHeader& header, size_t request_bytes) const {
  const auto entry = context_.handlers.find(header.method_id);
  const ChannelContext::Handler* handler = entry == context_.handlers.end() ? nullptr : &entry->second;
  if (handler == nullptr) return make_error(ErrorCode::kNotSupported, "unknown RPC method {}", header.method_id);
  if (peer_role_ < handler->minimum_role) {
    count_event<"rpc.role_refused">();
    return make_error(ErrorCode::kUnauthenticated,
                      "RPC method {} requires {} credentials, but the caller has {} credentials", header.method_id,
                      get_role_name(handler->minimum_role), get_role_name(peer_role_));
  }
  if (header.history_id != context_.history_id && !handler->allows_other_history) {
    return make_error(
        ErrorCode::kUnreachable, "the receiver {}: its history id is {:016x}, not {:016x}",
        context_.history_id == 0 ? "has not joined this cluster" : "belongs to another cluster or history",
        context_.history_id, header.history_id);
  }
  const RpcOptions& limits = context_.options;
  const bool is_send_queue_full = header.call_id != 0 && get_queued_bytes() >= limits.maximum_queued_bytes;
  if (is_send_queue_full || held_request_count_ >= limits.maximum_call_count ||
      held_request_bytes_ + request_bytes > limits.maximum_request_bytes) {
    count_event<"rpc.request_refused_overloaded">();
    return make_error(ErrorCode::kOverloaded, "the receiver holds {} requests ({} bytes) and {} bytes of replies",
                      held_request_count_, held_request_bytes_, get_queued_bytes());
  }
  return {};
}

Status Channel::check_capacity(size_t message_bytes) const {
  if (is_closed()) return make_unsent_error(*close_cause_);
  HLFS_TRY(check_message_size(message_bytes));
  if (get_queued_bytes() < context_.options.maximum_queued_bytes) return {};
  count_event<"rpc.send_queue_full">();
  return make_error(ErrorCode::kOverloaded, "{} bytes are queued for {}", get_queued_bytes(), peer_name_);
}

size_t Channel::get_queued_bytes() const {
  if (!is_established_) return unsent_bytes_;
  return connection_->get_queued_bytes() + (background_stream_ ? background_stream_->get_unsent_bytes() : 0);
}

void Channel::send_request(uint64_t call_id, Message message) {
  has_recent_traffic_ = true;
  if (is_established_) return connection_->send(std::move(message));
  unsent_bytes_ += message.get_size();
  unsent_messages_.push_back({call_id, std::move(message)});
}

void Channel::set_reply_backlog(size_t byte_count) {
  size_t& total_bytes = context_.admission.reply_backlog_bytes;
  total_bytes = total_bytes - std::exchange(reply_backlog_bytes_, byte_count) + byte_count;
  if (byte_count > 0) request_ticks();
}

void Channel::send_response(Message message, bool has_budget) {
  const size_t queued_bytes = get_queued_bytes();
  if (!has_budget && queued_bytes + message.get_size() > kMetadataPayloadBytes) {
    set_reply_backlog(std::min(reply_backlog_bytes_, queued_bytes) + message.get_size());
  }
  const RpcOptions& limits = context_.options;
  const bool is_backlog_exhausted =
      context_.admission.reply_backlog_bytes >= 2 * limits.flow.maximum_reply_backlog_bytes;
  // Refusals take memory too, so a peer that sends requests and reads nothing must be disconnected.
  if (queued_bytes >= 2 * limits.maximum_queued_bytes + kMaximumMessageBytes ||
      (is_backlog_exhausted && !has_budget && peer_role_ != Role::kServer && has_backlog())) {
    count_event<"rpc.unread_connection_closed">();
    return run_serially([self = shared_from_this()] {
      self->close({ErrorCode::kInterrupted, self->peer_name_ + " does not read its replies"});
    });
  }
  has_recent_traffic_ = true;
  connection_->send(std::move(message));
}

}  // namespace hlfs
