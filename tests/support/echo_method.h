// An RPC method that returns its request and its payload, for tests of the transport.
#pragma once

#include <google/protobuf/wrappers.pb.h>

#include "rpc/rpc.h"

namespace hlfs {

using Text = google::protobuf::BytesValue;
using TextMethod = Method<Text, Text>;

inline constexpr TextMethod kEcho{1, Role::kClient};

inline Text make_text(std::string value) {
  Text text;
  text.set_value(std::move(value));
  return text;
}

inline void echo_request(const Text& request, IncomingCall call) { call.send_reply(request, call.get_payload()); }

// Owns its arguments, so that the task can be stored or spawned.
template <class Target>
Task<Result<std::string>> call_with_text(RpcEndpoint& endpoint, Target target, TextMethod method, std::string value,
                                         CallOptions options = {}) {
  const Text request = make_text(std::move(value));
  HLFS_CO_TRY_ASSIGN(const Text response, co_await endpoint.call(target, method, request, options));
  co_return response.value();
}

}  // namespace hlfs
