// A server and a client endpoint on the simulator.
#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "rpc/rpc.h"
#include "simulator/simulator.h"
#include "support/assertions.h"
#include "support/echo_method.h"

namespace hlfs {

using CallResult = std::optional<Result<std::string>>;

// The server keeps these calls in held_calls_.
inline constexpr TextMethod kHold{2, Role::kClient};
inline constexpr TextMethod kAdministratorEcho{3, Role::kAdministrator};

class RpcTest : public testing::Test {
 protected:
  RpcTest() { start_server(); }

  void start_server(RpcOptions options = {}) {
    server_.emplace(server_process_, server_process_.get_network(), options);
    ASSERT_OK(server_->listen(address_));
    server_->register_handler(kEcho, echo_request);
    server_->register_handler(kAdministratorEcho, echo_request);
    server_->register_handler(kHold, [this](const Text& request, IncomingCall call) {
      received_values_.push_back(request.value());
      held_calls_.push_back(std::move(call));
    });
  }
  void start_client(RpcOptions options) { client_.emplace(client_process_, client_process_.get_network(), options); }

  Result<std::string> call(TextMethod method, CallOptions options = {}) {
    return simulator_.run_task(call_with_text(*client_, address_, method, "value", options));
  }
  CallResult& start_call(TextMethod method, std::string value, CallOptions options = {}) {
    scope_.spawn(store_result(call_with_text(*client_, address_, method, value, options), results_.emplace_back()));
    return results_.back();
  }

  Simulator simulator_{1, {.reset_after_partition_probability = 0}};
  SimulatedNetwork& network_ = simulator_.get_network();
  SimulatedProcess& server_process_ = simulator_.add_process("server");
  SimulatedProcess& client_process_ = simulator_.add_process("client", {.role = Role::kClient});
  const Address address_ = server_process_.get_address();
  std::vector<std::string> received_values_;
  std::vector<IncomingCall> held_calls_;
  std::optional<RpcEndpoint> server_;
  std::optional<RpcEndpoint> client_{std::in_place, client_process_, client_process_.get_network()};
  std::deque<CallResult> results_;
  TaskScope scope_;
};

}  // namespace hlfs
