// The calls on one connection. Internal to src/rpc.
#pragma once

#include <boost/intrusive/list.hpp>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "rpc/rpc.h"
#include "rpc/rpc_message.h"
#include "runtime/timer_queue.h"

namespace hlfs {

// An outgoing call. It lives in the caller's coroutine frame, and its destructor cancels it.
struct PendingCall : boost::intrusive::list_base_hook<> {
  PendingCall(Channel& owner, google::protobuf::MessageLite& response_message, Buffer* reply_payload_buffer)
      : channel(owner), response(response_message), reply_payload(reply_payload_buffer) {}
  PendingCall(const PendingCall&) = delete;
  ~PendingCall();

  Channel& channel;
  google::protobuf::MessageLite& response;
  Buffer* reply_payload;
  uint64_t id = 0;
  uint64_t received_count_at_start = 0;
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
    RawHandler function;
  };

  Runtime& runtime;
  Network& network;
  RpcOptions options;
  CallTable calls{runtime};
  std::map<uint16_t, Handler> handlers;
};

class Channel : public std::enable_shared_from_this<Channel> {
 public:
  // An outgoing channel, which connects after `connect_delay`.
  Channel(ChannelContext& context, Address address, Lane lane, Duration connect_delay);
  // An accepted channel. `on_closed` may release the last handle.
  Channel(ChannelContext& context, std::unique_ptr<Connection> connection, Callback on_closed);

  // After success, call.finished is notified once call.status is set.
  Status start_call(PendingCall& call, uint16_t method_id, const google::protobuf::MessageLite& request,
                    const CallOptions& options);
  void finish_call(PendingCall& call, Status status);
  void expire_call(PendingCall& call);
  void send_one_way(uint16_t method_id, const google::protobuf::MessageLite& request);

  void send_reply(uint64_t call_id, const google::protobuf::MessageLite& response, Buffer payload);
  void send_error(uint64_t call_id, const Error& error);
  void release_request(size_t request_bytes);

  // Fails the pending calls. The caller holds a handle.
  void close(const Error& cause);
  bool is_closed() const { return close_cause_.has_value(); }
  size_t get_call_count() const { return pending_calls_.size(); }
  // Returns true if no call is in progress and no message was exchanged since the previous call of this function.
  bool check_idle();
  // Returns the connect_delay for the channel that replaces this closed one.
  Duration get_reconnect_delay() const;
  Role get_peer_role() const { return peer_role_; }

 private:
  struct UnsentMessage {
    uint64_t call_id;
    Message message;
  };

  void attach_connection(std::unique_ptr<Connection> connection);
  void handle_established();
  void handle_message(Message message);
  void handle_request(const RpcHeader& header, Message message);
  void handle_reply(const RpcHeader& header, Message message);
  Status check_request(const RpcHeader& header, const ChannelContext::Handler* handler, size_t request_bytes) const;
  Status check_capacity(size_t message_bytes) const;
  size_t get_queued_bytes() const;
  void send_request(uint64_t call_id, Message message);
  void send_response(Message message);

  ChannelContext& context_;
  Address peer_name_;
  Role peer_role_ = Role::kServer;
  std::unique_ptr<Connection> connection_;
  Callback on_closed_;
  Timer timer_;  // The connect delay, then the ping timeout.
  Instant connect_time_;
  Instant close_time_;
  Duration connect_delay_{};
  bool is_established_ = false;
  bool has_recent_traffic_ = true;
  std::optional<Error> close_cause_;

  boost::intrusive::list<PendingCall> pending_calls_;
  // Requests stay here until the connection is established, so that a call that ends earlier was never sent.
  std::vector<UnsentMessage> unsent_messages_;
  size_t unsent_bytes_ = 0;
  uint64_t received_count_ = 0;
  size_t held_request_count_ = 0;
  size_t held_request_bytes_ = 0;
};

}  // namespace hlfs
