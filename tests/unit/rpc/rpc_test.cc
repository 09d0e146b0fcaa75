#include "rpc/rpc.h"

#include <gmock/gmock.h>

#include "rpc/rpc_message.h"
#include "support/expected_events.h"
#include "unit/rpc/rpc_fixture.h"

namespace hlfs {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST_F(RpcTest, CallsShareOneConnectionPerLane) {
  EXPECT_EQ(call(kEcho), "value");
  EXPECT_EQ(call(kEcho), "value");
  EXPECT_EQ(network_.get_connection_count(), 1);
  const Buffer payload(std::string(4 << 20, 'p'));
  Buffer reply_payload;
  EXPECT_OK(call(kEcho, {.lane = Lane::kBulk, .payload = payload, .reply_payload = &reply_payload}));
  EXPECT_TRUE(reply_payload.get_view() == payload.get_view());
  EXPECT_EQ(network_.get_connection_count(), 2);
}

TEST_F(RpcTest, ClosedPortCountsAsRefusalAndPartitionDoesNot) {
  server_.reset();
  EXPECT_ERROR(call(kEcho), ErrorCode::kUnreachable);
  EXPECT_TRUE(client_->is_refusing_connections(address_));
  start_server();
  start_call(kEcho, "value");
  EXPECT_TRUE(client_->is_refusing_connections(address_));
  EXPECT_OK(call(kEcho));
  EXPECT_FALSE(client_->is_refusing_connections(address_));

  network_.isolate(server_process_);
  for (const Instant end = simulator_.get_time() + 1min; simulator_.get_time() < end;) {
    ASSERT_FALSE(call(kEcho));
    ASSERT_FALSE(client_->is_refusing_connections(address_));
  }
}

TEST_F(RpcTest, ConcurrentBulkCallsOpenMoreConnectionsUpToTheMaximum) {
  start_client({.maximum_bulk_connection_count = 3, .bulk_calls_per_connection = 2});
  for (const size_t expected_count : {1, 1, 2, 2, 3, 3, 3, 3, 3}) {
    start_call(kHold, "value", {.lane = Lane::kBulk});
    simulator_.run_for(10ms);
    EXPECT_EQ(network_.get_connection_count(), expected_count);
  }
  ASSERT_EQ(held_calls_.size(), 9);
  for (const IncomingCall& held_call : held_calls_) {
    EXPECT_EQ(std::ranges::count(held_calls_, held_call.get_channel(), &IncomingCall::get_channel), 3);
  }
}

TEST_F(RpcTest, AdditionalBulkConnectionsCloseUnderLightLoad) {
  start_client({.bulk_calls_per_connection = 1, .idle_period = 1s});
  for (int index = 0; index < 3; ++index) start_call(kEcho, "value", {.lane = Lane::kBulk});
  simulator_.run_for(10ms);
  EXPECT_EQ(network_.get_connection_count(), 3);
  for (int index = 0; index < 30; ++index) {
    EXPECT_OK(call(kEcho, {.lane = Lane::kBulk}));
    simulator_.run_for(100ms);
  }
  EXPECT_EQ(network_.get_connection_count(), 1);
}

TEST_F(RpcTest, ProcessCallsItsOwnAddress) {
  EXPECT_EQ(simulator_.run_task(call_with_text(*server_, address_, kAdministratorEcho, "self")), "self");
}

TEST_F(RpcTest, ServerCallsClientOnItsConnection) {
  client_->register_handler(kEcho, echo_request);
  start_call(kHold, "value");
  simulator_.run_for(10ms);
  const ChannelHandle channel = held_calls_.at(0).get_channel();
  EXPECT_EQ(simulator_.run_task(call_with_text(*server_, channel, kEcho, "recall")), "recall");
  client_.reset();
  simulator_.run_for(10ms);
  EXPECT_TRUE(is_channel_closed(channel));
  EXPECT_ERROR(simulator_.run_task(call_with_text(*server_, channel, kEcho, "")), ErrorCode::kUnreachable);
}

TEST_F(RpcTest, RequestsArriveInOrderAndRepliesMatchOutOfOrder) {
  const CallResult& first = start_call(kHold, "1");
  client_->send(address_, kHold, make_text("2"));
  const CallResult& third = start_call(kHold, "3");
  simulator_.run_for(10ms);
  ASSERT_THAT(received_values_, ElementsAre("1", "2", "3"));
  held_calls_[2].send_reply(make_text("third"));
  held_calls_[1].send_reply(make_text("dropped"));
  held_calls_[0].send_error({ErrorCode::kNotLeader, "cause", Redirect{7, 9}});
  simulator_.run_for(10ms);
  EXPECT_EQ(third.value(), "third");
  EXPECT_ERROR(first.value(), ErrorCode::kNotLeader);
  EXPECT_EQ(first->error().message, "cause");
  EXPECT_EQ(first->error().redirect.value().target, 7);
  EXPECT_EQ(first->error().redirect.value().epoch, 9);
}

TEST_F(RpcTest, RefusesInsufficientRoleUnknownMethodAndOversizedRequest) {
  const ExpectedEvents events{"rpc.role_refused"};
  const Result<std::string> result = call(kAdministratorEcho);
  EXPECT_ERROR(result, ErrorCode::kUnauthenticated);
  EXPECT_THAT(result.error().message, HasSubstr("requires administrator credentials"));
  EXPECT_ERROR(call({99, Role::kClient}), ErrorCode::kNotSupported);
  EXPECT_ERROR(call(kEcho, {.payload = Buffer(std::string(kMaximumMessageBytes, 'p'))}), ErrorCode::kTooLarge);
  EXPECT_OK(call(kEcho));
}

TEST_F(RpcTest, AbandonedRequestIsInterrupted) {
  const CallResult& result = start_call(kHold, "value");
  simulator_.run_for(10ms);
  held_calls_.clear();
  simulator_.run_for(10ms);
  EXPECT_ERROR(result.value(), ErrorCode::kInterrupted);
}

TEST_F(RpcTest, CrashInterruptsSentCallsAndRefusesLaterOnes) {
  const CallResult& result = start_call(kHold, "value");
  simulator_.run_for(10ms);
  server_process_.crash();
  server_.reset();
  simulator_.run_for(10ms);
  EXPECT_ERROR(result.value(), ErrorCode::kInterrupted);
  for (int attempt = 0; attempt < 20; ++attempt) {
    const Instant start_time = simulator_.get_time();
    EXPECT_ERROR(call(kEcho), ErrorCode::kUnreachable);
    EXPECT_LT(simulator_.get_time() - start_time, RpcOptions{}.maximum_reconnect_delay + 2ms);
  }
  server_process_.restart();
  start_server();
  EXPECT_OK(call(kEcho));
}

TEST_F(RpcTest, CallThatExpiresWhileConnectingIsNeverSent) {
  network_.partition(client_process_, server_process_);
  const CallResult& expired = start_call(kHold, "expired", {.timeout = 100ms});
  start_call(kHold, "sent");
  simulator_.run_for(1500ms);
  EXPECT_ERROR(expired.value(), ErrorCode::kUnreachable);
  const CallResult& overdue = start_call(kHold, "overdue");
  simulator_.run_for(RpcOptions{}.overdue_connect_timeout);
  EXPECT_ERROR(overdue.value(), ErrorCode::kUnreachable);
  network_.heal_all();
  simulator_.run_for(1s);
  EXPECT_THAT(received_values_, ElementsAre("sent"));
}

TEST_F(RpcTest, TimeoutOfSlowHandlerLeavesOtherCallsRunning) {
  const CallResult& other = start_call(kHold, "other", {.timeout = 1min});
  EXPECT_ERROR(call(kHold, {.timeout = 100ms}), ErrorCode::kTimeout);
  simulator_.run_for(10s);
  held_calls_.at(1).send_reply(make_text("late"));
  held_calls_.at(0).send_reply(make_text("reply"));
  simulator_.run_for(10ms);
  EXPECT_EQ(other.value(), "reply");
}

TEST_F(RpcTest, SilentConnectionIsReplaced) {
  EXPECT_OK(call(kEcho));
  server_process_.crash(CrashMode::kPowerLoss);
  EXPECT_ERROR(call(kEcho, {.timeout = 100ms}), ErrorCode::kTimeout);
  EXPECT_ERROR(call(kEcho), ErrorCode::kInterrupted);
  EXPECT_ERROR(call(kEcho), ErrorCode::kUnreachable);
  server_process_.restart();
  start_server();
  EXPECT_OK(call(kEcho));
}

TEST_F(RpcTest, IdleConnectionClosesUnlessCallIsInProgress) {
  const ExpectedEvents events{"rpc.idle_connection_closed"};
  start_call(kHold, "value", {.timeout = 1h});
  simulator_.run_for(20min);
  EXPECT_EQ(network_.get_connection_count(), 1);
  held_calls_.clear();
  simulator_.run_for(20min);
  EXPECT_EQ(network_.get_connection_count(), 0);
  EXPECT_OK(call(kEcho));
}

TEST_F(RpcTest, CanceledCallIgnoresItsReply) {
  const CallResult& result = start_call(kHold, "value");
  simulator_.run_for(10ms);
  scope_.cancel_all();
  held_calls_.at(0).send_reply(make_text("late"));
  EXPECT_EQ(call(kEcho), "value");
  EXPECT_FALSE(result.has_value());
}

TEST_F(RpcTest, CallerLimitsCallCountAndQueuedBytes) {
  const ExpectedEvents events{"rpc.call_limit_reached", "rpc.send_queue_full"};
  start_client({.maximum_call_count = 2, .maximum_queued_bytes = 1000});
  start_call(kHold, std::string(1000, 'v'));
  EXPECT_ERROR(call(kEcho), ErrorCode::kOverloaded);
  simulator_.run_for(10ms);
  start_call(kHold, "value");
  EXPECT_ERROR(call(kEcho), ErrorCode::kOverloaded);
  simulator_.run_for(10ms);
  held_calls_.clear();
  simulator_.run_for(10ms);
  EXPECT_OK(call(kEcho));
}

TEST_F(RpcTest, OneWayMessageIsDroppedWhileSendQueueIsFull) {
  const ExpectedEvents events{"rpc.one_way_message_dropped"};
  start_client({.maximum_queued_bytes = 1000});
  const std::string large_value(1000, 'v');
  client_->send(address_, kHold, make_text(large_value));
  client_->send(address_, kHold, make_text("dropped"));
  simulator_.run_for(10ms);
  client_->send(address_, kHold, make_text("sent"));
  simulator_.run_for(10ms);
  EXPECT_THAT(received_values_, ElementsAre(large_value, "sent"));
}

TEST_F(RpcTest, ReceiverLimitsHeldRequests) {
  const ExpectedEvents events{"rpc.request_refused_overloaded"};
  start_server({.maximum_call_count = 2, .maximum_request_bytes = 1000});
  EXPECT_ERROR(call(kEcho, {.payload = Buffer(std::string(1000, 'p'))}), ErrorCode::kOverloaded);
  start_call(kHold, "1");
  start_call(kHold, "2");
  EXPECT_ERROR(call(kHold), ErrorCode::kOverloaded);
  EXPECT_THAT(received_values_, ElementsAre("1", "2"));
  held_calls_.pop_back();
  EXPECT_OK(call(kEcho));
}

TEST_F(RpcTest, RepliesToPeerThatDoesNotReadAreBounded) {
  const ExpectedEvents events{"rpc.reply_payload_dropped", "rpc.unread_connection_closed"};
  start_server({.maximum_queued_bytes = 1000});
  for (int index = 0; index < 4; ++index) start_call(kHold, "value");
  simulator_.run_for(10ms);
  client_process_.pause();
  const Buffer payload(std::string(1000, 'p'));
  held_calls_.at(0).send_reply(Text(), payload);
  held_calls_.at(1).send_reply(Text(), payload);
  client_process_.resume();
  simulator_.run_for(10ms);
  EXPECT_OK(results_[0].value());
  EXPECT_ERROR(results_[1].value(), ErrorCode::kInterrupted);

  const CallResult& last_result = start_call(kHold, "value");
  simulator_.run_for(10ms);
  client_process_.pause();
  const Text large_response = make_text(std::string(kMaximumMessageBytes * 2 / 3, 'r'));
  for (size_t index = 2; index < 5; ++index) held_calls_.at(index).send_reply(large_response);
  EXPECT_TRUE(is_channel_closed(held_calls_[0].get_channel()));
  client_process_.resume();
  simulator_.run_for(1s);
  EXPECT_ERROR(last_result.value(), ErrorCode::kInterrupted);
}

TEST_F(RpcTest, UnknownVersionClosesConnection) {
  const ExpectedEvents events{"rpc.malformed_header_received"};
  std::string body = encode_rpc_header({RpcKind::kRequest, kHold.id, 1});
  ++body[0];
  EXPECT_ERROR(decode_rpc_header(body), ErrorCode::kUnknownVersion);
  bool is_closed = false;
  const auto connection = client_process_.get_network().connect(address_, Lane::kControl);
  connection->set_handlers({.on_closed = [&](const Error&) { is_closed = true; }});
  connection->send({body});
  EXPECT_TRUE(simulator_.run_until([&] { return is_closed; }, 1s));
  EXPECT_TRUE(received_values_.empty());
}

TEST_F(RpcTest, UnderRandomFaultsRequestsArriveAtMostOnceAndRefusedOnesNever) {
  network_.get_options() = {.long_delay_probability = 0.01, .maximum_long_delay = 300ms, .reset_probability = 0.01};
  for (int index = 0; index < 5000; ++index) {
    start_call(kHold, std::to_string(index), {.timeout = 50ms});
    if (simulator_.generate_boolean(0.01)) network_.partition_one_way(server_process_, client_process_);
    if (simulator_.generate_boolean(0.03)) network_.heal_all();
    simulator_.run_for(5ms);
    for (IncomingCall& held_call : std::exchange(held_calls_, {})) held_call.send_reply(Text());
  }
  network_.heal_all();
  simulator_.run_for(10s);
  std::map<std::string_view, int> outcome_counts;
  for (size_t index = 0; index < results_.size(); ++index) {
    const Result<std::string>& result = results_[index].value();
    const int64_t delivery_count = std::ranges::count(received_values_, std::to_string(index));
    EXPECT_GE(delivery_count, result ? 1 : 0);
    EXPECT_LE(delivery_count, !result && is_refusal(result.error().code) ? 0 : 1);
    ++outcome_counts[result ? "success" : get_error_name(result.error().code)];
  }
  EXPECT_EQ(outcome_counts.size(), 4) << "expected success, kUnreachable, kTimeout and kInterrupted";
}

}  // namespace
}  // namespace hlfs
