// The calls on one connection. Internal to src/protocol/rpc.
#pragma once

#include <boost/intrusive/list.hpp>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "rpc/background_stream.h"
#include "rpc/incoming_requests.h"
#include "rpc/rpc.h"
#include "rpc/rpc_message.h"
#include "runtime/timer_queue.h"

namespace hlfs {

// An outgoing call. It lives in the caller's coroutine frame, and its destructor cancels it.
struct PendingCall : boost::intrusive::list_base_hook<> {
  PendingCall(Channel& owner, google::protobuf::MessageLite& response_message, const CallOptions& call_options)
      : channel(owner), response(response_message), options(call_options) {}
  PendingCall(const PendingCall&) = delete;
  ~PendingCall();

  bool is_upload() const { return is_transfer(options.traffic_class) && !options.payload.empty(); }

  Channel& channel;
  google::protobuf::MessageLite& response;
  const CallOptions& options;
  uint64_t id = 0;
  uint64_t received_count_at_start = 0;
  bool may_need_credit = false;  // Its payload was not unsolicited, or the receiver has stopped the payloads since.
  Status status;
  Notifier finished;
};

// The pending calls of an endpoint by id and by deadline. One timer serves them all, and is restarted only when it
// expires or a call has an earlier deadline.
class CallTable {
 public:
  explicit CallTable(Runtime& runtime) : runtime_(runtime), timer_(runtime) {}

  // Assigns call.id.
  void insert(PendingCall& call, Duration timeout);
  void restart_timeout(const PendingCall& call, Instant now);
  void remove(const PendingCall& call) { calls_.remove(call.id); }
  PendingCall* find(uint64_t call_id) const { return calls_.contains(call_id) ? calls_.get_value(call_id) : nullptr; }

 private:
  void start_timer(Instant now);
  void expire_calls();

  Runtime& runtime_;
  TimerQueue<PendingCall*> calls_;
  Timer timer_;
  Instant timer_deadline_ = Instant::max();
};

// What the channels of one endpoint share. A closed channel no longer uses it.
struct ChannelContext {
  struct Handler {
    Role minimum_role;
    bool allows_other_history;
    RawHandler function;
  };

  // Calls Channel::run_tick() once, at the next tick.
  void schedule_tick(Channel& channel);

  Runtime& runtime;
  Network& network;
  RpcOptions options;
  uint64_t history_id = 0;
  uint64_t closed_connection_count = 0;
  CallTable calls{runtime};
  std::map<uint16_t, Handler> handlers;
  Admission admission{runtime, options.flow};
  LinkScheduler send_scheduler{runtime};
  LinkScheduler receive_scheduler{runtime};
  std::vector<std::weak_ptr<Channel>> ticking_channels;
  Timer tick_timer{runtime};
};

class Channel : public std::enable_shared_from_this<Channel> {
 public:
  // An outgoing channel, which connects after `connect_delay`. All channels to `address` share `contention_flags`.
  Channel(ChannelContext& context, Address address, Lane lane, Duration connect_delay, uint8_t& contention_flags);
  // An accepted channel. `on_closed` may release the last handle.
  Channel(ChannelContext& context, std::unique_ptr<Connection> connection, Callback on_closed);

  // After success, call.finished is notified once call.status is set.
  Status start_call(PendingCall& call, uint16_t method_id, const google::protobuf::MessageLite& request);
  // Ends a call that has no reply.
  void abandon_call(PendingCall& call, Status status);
  void expire_call(PendingCall& call);
  void send_one_way(uint16_t method_id, const google::protobuf::MessageLite& request);

  void send_reply(uint64_t call_id, const google::protobuf::MessageLite& response, Buffer payload,
                  std::vector<Buffer> payload_tail);
  void send_error(uint64_t call_id, const Error& error);
  void start_handler(const RpcHeader& header, Message request, AdmissionTicket ticket);
  void finish_handler(const AdmissionTicket& ticket);
  IncomingRequests& get_incoming_requests() { return incoming_; }

  // Sends a message that has only a header. The connection must be established and open.
  void send_signal(const RpcHeader& header) { connection_->send({encode_rpc_header(header)}); }
  // Makes run_tick() run for as long as transfers or waiting requests exist.
  void request_ticks();
  void run_tick();

  // Fails the pending calls. The caller holds a handle.
  void close(const Error& cause);
  bool is_closed() const { return close_cause_.has_value(); }
  bool is_disconnected() const { return is_closed() || (is_established_ && connection_->is_disconnected()); }
  size_t get_call_count() const { return pending_calls_.size(); }
  // Returns the latest pending call with `stream_id`, or null.
  const PendingCall* find_last_call(uint64_t stream_id) const;
  // Whether more bytes are unsent than every connection may hold.
  bool has_backlog() const { return get_queued_bytes() > kMetadataPayloadBytes; }
  // Returns true if no call is in progress and no message was exchanged since the previous call of this function.
  bool check_idle();
  // Returns the connect_delay for the channel that replaces this closed one.
  Duration get_reconnect_delay() const;
  // Whether the last finished connection attempt failed within expected_connect_duration, rather than by a timeout.
  bool is_refused() const { return !is_established_ && is_refused_; }
  // Adopts is_refused() from the closed channel that this one replaces.
  void inherit_refusal(const Channel& predecessor) { is_refused_ = predecessor.is_refused(); }
  Role get_peer_role() const { return peer_role_; }

 private:
  struct UnsentMessage {
    uint64_t call_id;
    Message message;
  };

  void attach_connection(std::unique_ptr<Connection> connection);
  void handle_established();
  void handle_message(Message message);
  void dispatch_message(Message message, bool is_announced);
  Status handle_background_message(const RpcHeader& header, const Message& message);
  BackgroundStream& get_background_stream();
  void handle_request(const RpcHeader& header, Message message);
  void handle_reply(const RpcHeader& header, Message message);
  void handle_credit(uint64_t call_id);
  PendingCall* find_call(uint64_t call_id) const;
  void finish_call(PendingCall& call, Status status);
  void restart_timeouts(bool includes_metadata);
  Status check_request(const RpcHeader& header, size_t request_bytes) const;
  Status check_capacity(size_t message_bytes) const;
  size_t get_queued_bytes() const;
  void send_request(uint64_t call_id, Message message);
  void send_response(Message message, bool has_budget = false);
  void set_reply_backlog(size_t byte_count);

  ChannelContext& context_;
  Address peer_name_;
  Role peer_role_ = Role::kServer;
  std::unique_ptr<Connection> connection_;
  std::unique_ptr<BackgroundStream> background_stream_;  // Created on first use.
  Callback on_closed_;
  Timer timer_;  // The connect delay, then the ping timeout.
  Instant connect_time_;
  Instant close_time_;
  Duration connect_delay_{};
  bool is_established_ = false;
  bool is_refused_ = false;
  bool has_recent_traffic_ = true;
  std::optional<Error> close_cause_;

  boost::intrusive::list<PendingCall> pending_calls_;
  // Requests stay here until the connection is established, so that a call that ends earlier was never sent.
  std::vector<UnsentMessage> unsent_messages_;
  size_t unsent_bytes_ = 0;
  uint64_t received_count_ = 0;
  size_t held_request_count_ = 0;
  size_t held_request_bytes_ = 0;

  IncomingRequests incoming_{*this, context_.admission};
  size_t transfer_call_count_ = 0;
  size_t upload_bytes_ = 0;  // The payloads of the pending calls.
  uint64_t reported_payload_bytes_ = 0;
  size_t reply_backlog_bytes_ = 0;  // This connection's part of Admission::reply_backlog_bytes.
  uint8_t accepted_peer_flags_ = 0;
  uint8_t& contention_flags_ = accepted_peer_flags_;  // The peer's latest.
  bool is_ticking_ = false;
};

}  // namespace hlfs
