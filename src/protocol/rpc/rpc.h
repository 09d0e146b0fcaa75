// Typed requests and replies between processes. Single-threaded, except that calls, replies and queries are safe in a
// parallel phase (runtime/parallel_phase.h). Handlers start, calls finish and channels close only outside of one.
//
// A request is sent at most once and delivered at most once: this layer never retries. On the control lane, the
// kControl requests to one address start in order, and so do the kMetadata requests.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"
#include "rpc/flow_options.h"
#include "rpc/link_role.h"
#include "rpc/traffic_class.h"
#include "runtime/network.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace hlfs {

// Ids: 1-19 replication, 20-39 shards and clients, 40-79 cluster management, 80-99 inspection.
template <class RequestType, class ResponseType>
struct Method {
  using Request = RequestType;
  using Response = ResponseType;
  uint16_t id;
  Role minimum_role;                  // A caller with a lower role gets kUnauthenticated.
  bool allows_other_history = false;  // The caller's history id may differ from the receiver's, and either may be 0.
};

struct CallOptions {
  // Except with kControl, it starts again whenever the call's connection makes progress: payload bytes move, or the
  // receiver reports that its queue advances.
  Duration timeout = 5s;
  Lane lane = Lane::kControl;
  Buffer payload;                   // Travels beside the request; the protocol thread does not copy it.
  Buffer* reply_payload = nullptr;  // Receives the reply's payload.
  TrafficClass traffic_class = TrafficClass::kControl;
  uint32_t reply_payload_bytes = 0;  // For a transfer without `payload`: the most that the reply carries.
  Instant* progress_time = nullptr;  // Receives the time whenever the timeout starts again.
  // Concurrent uploads on the bulk lane with the same id, other than 0, share a connection. Their handlers start in
  // order, unless the receiver had no memory for a payload, and none waits for budget that a later one holds.
  uint64_t stream_id = 0;
};

struct RpcOptions {
  // Limits per connection and direction. A call that would exceed one fails with kOverloaded.
  size_t maximum_call_count = 65536;
  size_t maximum_queued_bytes = 128 << 20;   // Not yet sent.
  size_t maximum_request_bytes = 256 << 20;  // Received, and still held by an IncomingCall.

  // One thread encrypts a connection, which limits its bandwidth. The bulk lane to one address therefore opens another
  // connection, up to the maximum, when each has bulk_calls_per_connection calls in progress.
  size_t maximum_bulk_connection_count = 4;
  size_t bulk_calls_per_connection = 3;

  // After a failed connection attempt the next one waits; the delay doubles up to the maximum.
  Duration initial_reconnect_delay = 2ms;
  Duration maximum_reconnect_delay = 50ms;
  // Once a connection attempt is overdue, new calls wait for it for at most overdue_connect_timeout.
  Duration expected_connect_duration = 1s;
  Duration overdue_connect_timeout = 100ms;
  // A call that times out on a silent connection causes a ping. If the silence lasts this long, the connection closes.
  Duration ping_timeout = 2s;
  // An outgoing connection closes after one to two of these periods without traffic.
  Duration idle_period = 3min;

  FlowOptions flow;
};

// One connection, in either direction. Calls on it fail with kUnreachable once it is closed.
class Channel;
using ChannelHandle = std::shared_ptr<Channel>;

bool is_channel_closed(const ChannelHandle& channel);

// What a running request holds until its IncomingCall is destroyed.
struct AdmissionTicket {
  size_t request_bytes = 0;
  uint64_t metadata_slot = 0;
  uint64_t transfer_id = 0;
};

// A received request. Movable; may outlive its connection and its RpcEndpoint. If it is destroyed without a reply,
// the caller gets kInterrupted. Replies to a one-way message are dropped.
class IncomingCall {
 public:
  IncomingCall(ChannelHandle channel, uint64_t call_id, Buffer payload, AdmissionTicket ticket);
  IncomingCall(IncomingCall&& other) noexcept;
  IncomingCall& operator=(IncomingCall&& other) noexcept;
  ~IncomingCall();

  const Buffer& get_payload() const { return payload_; }
  const ChannelHandle& get_channel() const { return channel_; }
  Role get_role() const;
  // See Connection::is_disconnected(). Takes a system call.
  bool is_caller_disconnected() const;

  // A handler whose reply has a large payload calls these around a long wait, so that other transfers can use its share
  // of the budget. They have no effect on other requests. A reply with a payload must follow the second.
  void release_budget();
  Task<> reacquire_budget();

  // For `payload_tail`, see Message. A background transfer has none.
  void send_reply(const google::protobuf::MessageLite& response, Buffer payload = {},
                  std::vector<Buffer> payload_tail = {});
  // Transfers the code, the message and the redirect.
  void send_error(const Error& error);

 private:
  ChannelHandle channel_;
  uint64_t call_id_ = 0;  // 0 when no reply is due.
  AdmissionTicket ticket_;
  Buffer payload_;
};

using RawHandler = std::function<void(std::string_view body, IncomingCall call)>;

// Opens connections on demand, reuses them, and dispatches the requests that arrive on any of them.
class RpcEndpoint {
 public:
  RpcEndpoint(Runtime& runtime, Network& network, RpcOptions options = {});
  ~RpcEndpoint();

  // Accepts connections and returns the bound address; port 0 selects a free port.
  Result<Address> listen(const Address& address);
  Network& get_network() const;

  // Each request carries the sender's `history_id`. A receiver with another one refuses it with kUnreachable.
  void set_history_id(uint64_t history_id);
  uint64_t get_history_id() const;

  // `handler` is called as handler(Request, IncomingCall). A request that does not parse gets kInvalidArgument.
  template <class M, class Handler>
  void register_handler(const M& method, Handler handler) {
    register_raw_handler(method.id, method.minimum_role, method.allows_other_history,
                         [handler = std::move(handler)](std::string_view body, IncomingCall call) mutable {
                           typename M::Request request;
                           if (request.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
                             handler(std::move(request), std::move(call));
                           } else {
                             call.send_error({ErrorCode::kInvalidArgument, "malformed request body"});
                           }
                         });
  }

  // `target` is an Address, or a ChannelHandle to call the peer of an existing connection. Besides the handler's
  // errors, fails with kUnreachable, kOverloaded or kUnauthenticated (not executed), or with kTimeout or kInterrupted.
  template <class Target, class M>
  Task<Result<typename M::Response>> call(Target target, M method, const typename M::Request& request,
                                          CallOptions options = {}) {
    typename M::Response response;
    HLFS_CO_TRY(
        co_await call_raw(get_channel(target, options.lane, options.stream_id), method.id, request, response, options));
    co_return response;
  }

  // Like call(), without the moves of the response. The arguments must outlive the task.
  template <class M>
  Task<Status> call_into(const Address& address, const M& method, const typename M::Request& request,
                         typename M::Response& response, const CallOptions& options) {
    return call_raw(get_channel(address, options.lane, options.stream_id), method.id, request, response, options);
  }

  // Sends a message that has no reply. It is dropped if the connection fails or its queue is full.
  template <class Target, class M>
  void send(const Target& target, const M& method, const typename M::Request& request, Lane lane = Lane::kControl) {
    send_raw(get_channel(target, lane, /*stream_id=*/0), method.id, request);
  }

  // Whether the last attempt to open the control connection to `address` failed without a timeout, as it does when the
  // machine is up and its process has exited.
  bool is_refusing_connections(const Address& address) const;

  // Counts those that had been established.
  uint64_t get_closed_connection_count() const;

  // Returns the memory of the waiting requests, the admitted transfers and the backlog of other replies.
  size_t get_admission_bytes() const;
  // Whether metadata requests wait because every slot is taken.
  bool is_overloaded() const;
  // Whether the replies to clients' admitted reads have over an eighth of their budget.
  bool has_read_backlog() const;
  void set_link_role(LinkRole role);

 private:
  struct State;

  void register_raw_handler(uint16_t method_id, Role minimum_role, bool allows_other_history, RawHandler handler);
  ChannelHandle get_channel(const Address& address, Lane lane, uint64_t stream_id);
  static ChannelHandle get_channel(const ChannelHandle& channel, Lane /*lane*/, uint64_t /*stream_id*/) {
    return channel;
  }
  static Task<Status> call_raw(ChannelHandle channel, uint16_t method_id, const google::protobuf::MessageLite& request,
                               google::protobuf::MessageLite& response, const CallOptions& options);
  static void send_raw(const ChannelHandle& channel, uint16_t method_id, const google::protobuf::MessageLite& request);

  std::unique_ptr<State> state_;
};

}  // namespace hlfs
