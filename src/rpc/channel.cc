#include "rpc/channel.h"

#include <algorithm>

#include "common/event_counter.h"

namespace hlfs {
namespace {

using google::protobuf::MessageLite;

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
  if (is_linked()) channel.finish_call(*this, {});
}

void CallTable::insert(PendingCall& call, Duration timeout) {
  const Instant now = runtime_.get_time();
  const Instant deadline = now + std::min<Duration>(timeout, 24h * 365);
  call.id = calls_.insert(deadline, &call);
  if (deadline < timer_deadline_) start_timer(now);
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

Channel::Channel(ChannelContext& context, Address address, Lane lane, Duration connect_delay)
    : context_(context),
      peer_name_(std::move(address)),
      timer_(context.runtime),
      connect_time_(context.runtime.get_time() + connect_delay),
      connect_delay_(connect_delay) {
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

Status Channel::start_call(PendingCall& call, uint16_t method_id, const MessageLite& request,
                           const CallOptions& options) {
  const size_t request_bytes = request.ByteSizeLong();
  HLFS_TRY(check_capacity(kRpcHeaderBytes + request_bytes + options.payload.size()));
  const RpcOptions& limits = context_.options;
  if (pending_calls_.size() >= limits.maximum_call_count) {
    count_event<"rpc.call_limit_reached">();
    return make_error(ErrorCode::kOverloaded, "{} calls to {} are in progress", pending_calls_.size(), peer_name_);
  }
  const bool is_overdue =
      !is_established_ && context_.runtime.get_time() - connect_time_ > limits.expected_connect_duration;
  context_.calls.insert(call, is_overdue ? std::min(options.timeout, limits.overdue_connect_timeout) : options.timeout);
  call.received_count_at_start = received_count_;
  pending_calls_.push_back(call);
  send_request(call.id,
               encode_message({RpcKind::kRequest, method_id, call.id}, request, request_bytes, options.payload));
  return {};
}

void Channel::finish_call(PendingCall& call, Status status) {
  pending_calls_.erase(pending_calls_.iterator_to(call));
  context_.calls.remove(call);
  call.status = std::move(status);
  call.finished.notify_all();
}

void Channel::expire_call(PendingCall& call) {
  if (!is_established_) {
    count_event<"rpc.call_expired_unsent">();
    return finish_call(call, make_error(ErrorCode::kUnreachable, "timeout while connecting to {}", peer_name_));
  }
  count_event<"rpc.call_timed_out">();
  finish_call(call, make_error(ErrorCode::kTimeout, "timeout while waiting for a reply from {}", peer_name_));
  if (received_count_ != call.received_count_at_start || timer_.is_running()) return;
  // The handler may be slow on a working connection, so closing at once would interrupt other calls needlessly.
  connection_->send({encode_rpc_header({RpcKind::kPing})});
  timer_.start(context_.options.ping_timeout, [this] {
    count_event<"rpc.silent_connection_closed">();
    shared_from_this()->close({ErrorCode::kInterrupted, peer_name_ + " does not answer"});
  });
}

void Channel::send_one_way(uint16_t method_id, const MessageLite& request) {
  const size_t request_bytes = request.ByteSizeLong();
  if (!check_capacity(kRpcHeaderBytes + request_bytes)) return count_event<"rpc.one_way_message_dropped">();
  send_request(0, encode_message({RpcKind::kRequest, method_id}, request, request_bytes, {}));
}

void Channel::send_reply(uint64_t call_id, const MessageLite& response, Buffer payload) {
  if (is_closed()) return;
  const size_t response_bytes = response.ByteSizeLong();
  if (const Status status = check_message_size(kRpcHeaderBytes + response_bytes + payload.size()); !status) {
    return send_error(call_id, status.error());
  }
  if (!payload.empty() && get_queued_bytes() >= context_.options.maximum_queued_bytes) {
    count_event<"rpc.reply_payload_dropped">();
    return send_error(call_id, {ErrorCode::kInterrupted, "the reply was dropped: the send queue is full"});
  }
  send_response(encode_message({RpcKind::kReply, 0, call_id}, response, response_bytes, std::move(payload)));
}

void Channel::send_error(uint64_t call_id, const Error& error) {
  if (!is_closed()) send_response({encode_rpc_error(call_id, error)});
}

void Channel::release_request(size_t request_bytes) {
  --held_request_count_;
  held_request_bytes_ -= request_bytes;
}

void Channel::close(const Error& cause) {
  if (is_closed()) return;
  close_cause_ = cause;
  close_time_ = context_.runtime.get_time();
  timer_.cancel();
  connection_.reset();
  unsent_messages_.clear();
  while (!pending_calls_.empty()) {
    finish_call(pending_calls_.front(),
                is_established_ ? Failure(Error{ErrorCode::kInterrupted, cause.message}) : make_unsent_error(cause));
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
  const Result<RpcHeader> header = decode_rpc_header(message.body);
  if (!header) {
    count_event<"rpc.malformed_header_received">();
    return close(header.error());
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
  }
}

void Channel::handle_request(const RpcHeader& header, Message message) {
  const auto entry = context_.handlers.find(header.method_id);
  const ChannelContext::Handler* handler = entry == context_.handlers.end() ? nullptr : &entry->second;
  const size_t request_bytes = message.get_size();
  if (const Status status = check_request(header, handler, request_bytes); !status) {
    if (header.call_id != 0) send_error(header.call_id, status.error());
    return;
  }
  if (peer_role_ == Role::kClient) count_event<"rpc.client_request_received">();
  ++held_request_count_;
  held_request_bytes_ += request_bytes;
  handler->function(std::string_view(message.body).substr(kRpcHeaderBytes),
                    IncomingCall(shared_from_this(), header.call_id, std::move(message.payload), request_bytes));
}

void Channel::handle_reply(const RpcHeader& header, Message message) {
  PendingCall* const call = context_.calls.find(header.call_id);
  if (call == nullptr || &call->channel != this) return count_event<"rpc.late_reply_dropped">();
  const std::string_view content = std::string_view(message.body).substr(kRpcHeaderBytes);
  if (header.kind == RpcKind::kError) return finish_call(*call, Failure(decode_rpc_error(content)));
  if (!call->response.ParseFromArray(content.data(), static_cast<int>(content.size()))) {
    return finish_call(*call, make_error(ErrorCode::kOutcomeUnknown, "malformed reply from {}", peer_name_));
  }
  if (call->reply_payload != nullptr) *call->reply_payload = std::move(message.payload);
  finish_call(*call, {});
}

Status Channel::check_request(const RpcHeader& header, const ChannelContext::Handler* handler,
                              size_t request_bytes) const {
  if (handler == nullptr) return make_error(ErrorCode::kNotSupported, "unknown RPC method {}", header.method_id);
  if (peer_role_ < handler->minimum_role) {
    count_event<"rpc.role_refused">();
    return make_error(ErrorCode::kUnauthenticated,
                      "RPC method {} requires {} credentials, but the caller has {} credentials", header.method_id,
                      get_role_name(handler->minimum_role), get_role_name(peer_role_));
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

size_t Channel::get_queued_bytes() const { return is_established_ ? connection_->get_queued_bytes() : unsent_bytes_; }

void Channel::send_request(uint64_t call_id, Message message) {
  has_recent_traffic_ = true;
  if (is_established_) return connection_->send(std::move(message));
  unsent_bytes_ += message.get_size();
  unsent_messages_.push_back({call_id, std::move(message)});
}

void Channel::send_response(Message message) {
  // Refusals take memory too, so a peer that sends requests and reads nothing must be disconnected.
  if (get_queued_bytes() >= 2 * context_.options.maximum_queued_bytes + kMaximumMessageBytes) {
    count_event<"rpc.unread_connection_closed">();
    return close({ErrorCode::kInterrupted, peer_name_ + " does not read its replies"});
  }
  has_recent_traffic_ = true;
  connection_->send(std::move(message));
}

}  // namespace hlfs
