// Typed requests and replies between processes. Single-threaded.
//
// A request is sent at most once and delivered at most once: this layer never retries. Messages to one address on
// one lane arrive in order.
#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "common/buffer.h"
#include "common/result.h"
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
  Role minimum_role;  // A caller with a lower role gets kUnauthenticated.
};

struct CallOptions {
  Duration timeout = 5s;
  Lane lane = Lane::kControl;
  Buffer payload;                   // Travels beside the request; the protocol thread does not copy it.
  Buffer* reply_payload = nullptr;  // Receives the reply's payload.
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
};

// One connection, in either direction. Calls on it fail with kUnreachable once it is closed.
class Channel;
using ChannelHandle = std::shared_ptr<Channel>;

bool is_channel_closed(const ChannelHandle& channel);

// A received request. Movable; may outlive its connection and its RpcEndpoint. If it is destroyed without a reply,
// the caller gets kInterrupted. Replies to a one-way message are dropped.
class IncomingCall {
 public:
  IncomingCall(ChannelHandle channel, uint64_t call_id, Buffer payload, size_t request_bytes);
  IncomingCall(IncomingCall&& other) noexcept;
  IncomingCall& operator=(IncomingCall&& other) noexcept;
  ~IncomingCall();

  const Buffer& get_payload() const { return payload_; }
  const ChannelHandle& get_channel() const { return channel_; }
  Role get_role() const;

  void send_reply(const google::protobuf::MessageLite& response, Buffer payload = {});
  // Transfers the code, the message and the redirect.
  void send_error(const Error& error);

 private:
  ChannelHandle channel_;
  uint64_t call_id_ = 0;  // 0 when no reply is due.
  size_t request_bytes_ = 0;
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

  // `handler` is called as handler(Request, IncomingCall). A request that does not parse gets kInvalidArgument.
  template <class M, class Handler>
  void register_handler(const M& method, Handler handler) {
    register_raw_handler(method.id, method.minimum_role,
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
    HLFS_CO_TRY(co_await call_raw(get_channel(target, options.lane), method.id, request, response, options));
    co_return response;
  }

  // Like call(), without the moves of the response. The arguments must outlive the task.
  template <class M>
  Task<Status> call_into(const Address& address, const M& method, const typename M::Request& request,
                         typename M::Response& response, const CallOptions& options) {
    return call_raw(get_channel(address, options.lane), method.id, request, response, options);
  }

  // Sends a message that has no reply. It is dropped if the connection fails or its queue is full.
  template <class Target, class M>
  void send(const Target& target, const M& method, const typename M::Request& request, Lane lane = Lane::kControl) {
    send_raw(get_channel(target, lane), method.id, request);
  }

 private:
  struct State;

  void register_raw_handler(uint16_t method_id, Role minimum_role, RawHandler handler);
  ChannelHandle get_channel(const Address& address, Lane lane);
  static ChannelHandle get_channel(const ChannelHandle& channel, Lane /*lane*/) { return channel; }
  static Task<Status> call_raw(ChannelHandle channel, uint16_t method_id, const google::protobuf::MessageLite& request,
                               google::protobuf::MessageLite& response, const CallOptions& options);
  static void send_raw(const ChannelHandle& channel, uint16_t method_id, const google::protobuf::MessageLite& request);

  std::unique_ptr<State> state_;
};

}  // namespace hlfs
