#include <gmock/gmock.h>

#include "support/expected_events.h"
#include "unit/rpc/rpc_fixture.h"

namespace hlfs {
namespace {

using testing::ElementsAre;

constexpr uint32_t kPayloadBytes = 1 << 20;
constexpr TextMethod kUpload{4, Role::kClient};
constexpr TextMethod kDownload{5, Role::kClient};

class FlowControlTest : public RpcTest {
 protected:
  struct Peer {
    explicit Peer(SimulatedProcess& peer_process) : process(peer_process), endpoint(process, process.get_network()) {}

    SimulatedProcess& process;
    RpcEndpoint endpoint;
    TaskScope calls;
  };

  void start_server(FlowOptions options) {
    RpcTest::start_server({.flow = options});
    server_->register_handler(kUpload, [](const Text& request, IncomingCall call) {
      EXPECT_EQ(call.get_payload().size(), kPayloadBytes);
      call.send_reply(request);
    });
    server_->register_handler(kDownload,
                              [this](const Text& request, IncomingCall call) { call.send_reply(request, payload_); });
  }
  CallOptions make_options(TextMethod method, Duration timeout = 5s,
                           TrafficClass traffic_class = TrafficClass::kClientData) {
    if (method.id == kDownload.id) {
      return {.timeout = timeout, .traffic_class = traffic_class, .reply_payload_bytes = kPayloadBytes};
    }
    return {.timeout = timeout, .payload = payload_, .traffic_class = traffic_class};
  }
  // Adds a client with a link of `bytes_per_second`, which starts `call_count` transfers.
  Peer& add_peer(int64_t bytes_per_second, TextMethod method, int call_count) {
    Peer& peer = peers_.emplace_back(simulator_.add_process("peer", {.role = Role::kClient}));
    network_.limit_bandwidth(peer.process, bytes_per_second);
    for (int index = 0; index < call_count; ++index) {
      peer.calls.spawn(store_result(call_with_text(peer.endpoint, address_, method, "peer", make_options(method)),
                                    results_.emplace_back()));
    }
    return peer;
  }
  Duration measure_call(TextMethod method) {
    const Instant start_time = simulator_.get_time();
    EXPECT_OK(call(method, make_options(method, 10s)));
    return simulator_.get_time() - start_time;
  }
  void expect_all_calls_succeed() {
    ASSERT_TRUE(simulator_.run_until([&] { return std::ranges::all_of(results_, &CallResult::has_value); }, 10min));
    for (const CallResult& result : results_) EXPECT_OK(*result);
  }

  const Buffer payload_{std::string(kPayloadBytes, 'p')};
  const CallOptions metadata_options_{.traffic_class = TrafficClass::kMetadata};
  std::deque<Peer> peers_;
};

TEST_F(FlowControlTest, WaitingDownloadsLeaveTheBudgetAndQueueForItAgain) {
  start_server({.transfer_budget_bytes = size_t{2} * kPayloadBytes});
  const ExpectedEvents events{"flow.waiting_download_released_budget"};
  constexpr size_t kCallCount = 6;
  for (size_t index = 0; index < kCallCount; ++index) {
    start_call(kHold, "", make_options(kDownload, 1min));
    ASSERT_TRUE(simulator_.run_until([&] { return held_calls_.size() > index; }, 1s));
    held_calls_.back().release_budget();
  }
  EXPECT_LT(measure_call(kDownload), 100ms);

  std::array<TaskScope, kCallCount> admissions;
  for (size_t index = 0; index < kCallCount; ++index) admissions[index].spawn(held_calls_[index].reacquire_budget());
  for (size_t index = 0; index < 3; ++index) {
    simulator_.run_for(100ms);
    EXPECT_TRUE(admissions[index].empty());
    EXPECT_FALSE(admissions[index + 1].empty());  // One connection may fill half of the budget.
    held_calls_[index].send_reply(Text(), payload_);
  }
  scope_.cancel_all();
  client_.reset();
  EXPECT_TRUE(simulator_.run_until([&] { return admissions.back().empty(); }, 1s));
}

class TransferTest : public FlowControlTest, public testing::WithParamInterface<bool> {
 protected:
  const TextMethod method_ = GetParam() ? kUpload : kDownload;
};
INSTANTIATE_TEST_SUITE_P(Directions, TransferTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "upload" : "download"; });

TEST_P(TransferTest, TransferTakesOneRoundTripBeforeAndAfterAnOverload) {
  start_server({.transfer_budget_bytes = size_t{4} * kPayloadBytes});
  network_.get_options() = {.minimum_delay = 10ms, .maximum_delay = 10ms};
  EXPECT_OK(call(kEcho));
  EXPECT_LT(measure_call(method_), 25ms);
  const ExpectedEvents events{"flow.transfer_queued"};
  for (int index = 0; index < 40; ++index) start_call(kEcho, "", make_options(kUpload));
  expect_all_calls_succeed();
  EXPECT_LT(measure_call(method_), 25ms);
}

TEST_P(TransferTest, OverloadedLinkCarriesEachPayloadOnceAndNoCallTimesOut) {
  start_server({.transfer_budget_bytes = size_t{8} * kPayloadBytes});
  network_.limit_bandwidth(server_process_, int64_t{50} * kPayloadBytes);
  for (int index = 0; index < 1000; ++index) add_peer(125'000'000, method_, 3);
  size_t peak_bytes = 0;
  simulator_.run_until(
      [&] {
        peak_bytes = std::max(peak_bytes, server_->get_admission_bytes());
        return false;
      },
      66s);
  for (const CallResult& result : results_) ASSERT_OK(result.value());
  EXPECT_LT(network_.get_sent_bytes(), size_t{3150} * kPayloadBytes);
  EXPECT_LT(peak_bytes, size_t{24} * kPayloadBytes);
  EXPECT_EQ(server_->get_admission_bytes(), 0);
}

TEST_P(TransferTest, SlowPeersFinishWithoutHoldingTheBudget) {
  const ExpectedEvents events{"flow.transfer_overdue"};
  start_server({.transfer_budget_bytes = size_t{4} * kPayloadBytes});
  for (int index = 0; index < 4; ++index) add_peer(50'000, method_, 3);
  simulator_.run_for(10ms);
  EXPECT_LT(measure_call(method_), 3s);
  EXPECT_LT(measure_call(method_), 10ms);
  expect_all_calls_succeed();
}

TEST_P(TransferTest, OnePeerCannotTakeTheWholeBudget) {
  start_server({.transfer_budget_bytes = size_t{4} * kPayloadBytes});
  add_peer(kPayloadBytes, method_, 20);
  simulator_.run_for(100ms);
  EXPECT_LT(measure_call(method_), 10ms);
}

TEST_P(TransferTest, PausedAndDeadPeersLoseTheBudgetAndThenTheirMemory) {
  const ExpectedEvents events{"flow.stalled_connection_closed", "flow.silent_peer_suspended"};
  start_server(
      {.transfer_budget_bytes = size_t{4} * kPayloadBytes, .overdue_transfer_bytes = size_t{4} * kPayloadBytes});
  for (int index = 0; index < 100; ++index) add_peer(kPayloadBytes, method_, 1);
  simulator_.run_for(200ms);
  for (size_t index = 0; index < peers_.size(); ++index) {
    index % 2 == 0 ? peers_[index].process.pause() : peers_[index].process.crash(CrashMode::kPowerLoss);
  }
  EXPECT_LT(measure_call(method_), 5s);
  EXPECT_LT(measure_call(method_), 10ms);
  simulator_.run_for(40s);
  EXPECT_LT(server_->get_admission_bytes(), kPayloadBytes);
}

TEST_P(TransferTest, CallsTimeOutInAQueueThatDoesNotAdvanceAndLeaveIt) {
  start_server({.transfer_budget_bytes = kPayloadBytes});
  start_call(kHold, "running", make_options(method_, 1min));
  const CallResult& waiting = start_call(kHold, "waiting", make_options(method_));
  simulator_.run_for(30s);
  EXPECT_FALSE(waiting.has_value());
  simulator_.run_for(7s);
  EXPECT_ERROR(waiting.value(), ErrorCode::kTimeout);
  held_calls_.clear();
  simulator_.run_for(1s);
  EXPECT_THAT(received_values_, ElementsAre("running"));
  EXPECT_EQ(server_->get_admission_bytes(), 0);
}

TEST_P(TransferTest, ExhaustedBudgetDelaysNoOtherClass) {
  start_server({.transfer_budget_bytes = kPayloadBytes});
  SimulatedProcess& peer_server = simulator_.add_process("peer");
  client_.emplace(peer_server, peer_server.get_network());
  for (const TrafficClass traffic_class :
       {TrafficClass::kClientData, TrafficClass::kBackground, TrafficClass::kReplication}) {
    EXPECT_OK(call(method_, make_options(method_, 100ms, traffic_class)));
    for (int index = 0; index < 3; ++index) start_call(kHold, "", make_options(method_, 1min, traffic_class));
    simulator_.run_for(100ms);
  }
  EXPECT_LT(held_calls_.size(), 9);
  EXPECT_OK(call(kEcho, metadata_options_));
}

TEST_F(FlowControlTest, UploadBudgetShrinksWithSlowHandlersAndGrowsWithFastOnes) {
  start_server(
      {.transfer_budget_bytes = size_t{16} * kPayloadBytes, .minimum_upload_budget_bytes = size_t{4} * kPayloadBytes});
  const auto count_admitted_uploads = [&] {
    for (int index = 0; index < 16; ++index) start_call(kHold, "", make_options(kUpload));
    simulator_.run_for(1s);
    const size_t admitted_count = held_calls_.size();
    scope_.cancel_all();
    simulator_.run_for(10ms);
    held_calls_.clear();
    return admitted_count;
  };
  for (const size_t expected_count : {8, 4, 2, 2}) EXPECT_EQ(count_admitted_uploads(), expected_count);
  for (int index = 0; index < 20; ++index) EXPECT_OK(call(kUpload, make_options(kUpload)));
  EXPECT_EQ(count_admitted_uploads(), 8);
}

TEST_F(FlowControlTest, ReplyOnAnotherConnectionReportsContentionBeforeTheFirstUpload) {
  start_server({.transfer_budget_bytes = kPayloadBytes});
  add_peer(125'000'000, kHold, 1);
  simulator_.run_for(100ms);
  EXPECT_OK(call(kEcho));
  const uint64_t initial_bytes = network_.get_sent_bytes();
  CallOptions options = make_options(kUpload);
  options.lane = Lane::kBulk;
  const CallResult& result = start_call(kUpload, "", options);
  simulator_.run_for(1s);
  EXPECT_LT(network_.get_sent_bytes() - initial_bytes, 1000);
  held_calls_.clear();
  simulator_.run_for(1s);
  EXPECT_OK(result.value());
}

TEST_F(FlowControlTest, UploadsOfOneStreamStartInOrder) {
  start_server({.transfer_budget_bytes = size_t{4} * kPayloadBytes});
  network_.limit_bandwidth(server_process_, int64_t{100} * kPayloadBytes);
  std::vector<std::string> expected_values;
  for (int index = 0; index < 300; ++index) {
    start_call(kHold, expected_values.emplace_back(std::to_string(index)),
               {.lane = Lane::kBulk,
                .payload = payload_.get_slice(0, index % 3 == 0 ? 100 : kPayloadBytes),
                .traffic_class = TrafficClass::kClientData,
                .stream_id = 1});
    simulator_.run_for(index % 10 == 0 ? 20ms : 0ms);
    if (index % 20 == 0) add_peer(125'000'000, kUpload, 2);
    for (IncomingCall& held_call : std::exchange(held_calls_, {})) held_call.send_reply(Text());
  }
  for (int round = 0; round < 300; ++round) {
    simulator_.run_for(20ms);
    held_calls_.clear();
  }
  EXPECT_EQ(received_values_, expected_values);
}

TEST_F(FlowControlTest, UnsentRepliesOfAllConnectionsShareOneLimit) {
  const ExpectedEvents events{"flow.reply_backlog_full", "rpc.unread_connection_closed"};
  constexpr size_t kLimitBytes = 4 << 20;
  start_server({.maximum_reply_backlog_bytes = kLimitBytes});
  for (int index = 0; index < 50; ++index) add_peer(20'000, kHold, 0);
  const auto request_replies = [&](int call_count, CallOptions options) {
    for (Peer& peer : peers_) {
      for (int index = 0; index < call_count; ++index) {
        peer.calls.spawn(
            store_result(call_with_text(peer.endpoint, address_, kHold, "", options), results_.emplace_back()));
      }
    }
    simulator_.run_for(200ms);
    const size_t started_count = held_calls_.size();
    for (IncomingCall& held_call : std::exchange(held_calls_, {})) {
      held_call.send_reply(Text(), payload_.get_slice(0, kMetadataPayloadBytes));
    }
    return started_count;
  };
  EXPECT_EQ(request_replies(8, metadata_options_), 400);
  EXPECT_EQ(request_replies(50, metadata_options_), 0);
  EXPECT_OK(call(kEcho, metadata_options_));
  EXPECT_EQ(request_replies(50, {}), 2500);
  EXPECT_LE(server_->get_admission_bytes(), 2 * kLimitBytes);
  EXPECT_OK(call(kEcho, metadata_options_));
  simulator_.run_for(1min);
  EXPECT_EQ(server_->get_admission_bytes(), 0);
}

TEST_F(FlowControlTest, MetadataRequestsWaitForSlotsInTurnsAndControlRequestsDoNot) {
  const ExpectedEvents events{"flow.metadata_request_queued"};
  start_server({.metadata_slot_count = 1});
  for (const char* value : {"1", "2", "3", "4"}) start_call(kHold, value, metadata_options_);
  simulator_.run_for(10ms);
  Peer& peer = add_peer(kPayloadBytes, kHold, 0);
  peer.calls.spawn(
      store_result(call_with_text(peer.endpoint, address_, kHold, "peer", metadata_options_), results_.emplace_back()));
  EXPECT_OK(call(kEcho, {.timeout = 10ms}));
  EXPECT_TRUE(server_->is_overloaded());
  for (int index = 0; index < 5; ++index) {
    simulator_.run_for(10ms);
    ASSERT_EQ(held_calls_.size(), 1);
    held_calls_.clear();
  }
  EXPECT_THAT(received_values_, ElementsAre("1", "2", "peer", "3", "4"));
  EXPECT_FALSE(server_->is_overloaded());
}

TEST_F(FlowControlTest, BlockedMetadataRequestLosesItsSlot) {
  const ExpectedEvents events{"flow.metadata_slot_expired"};
  start_server({.metadata_slot_count = 1});
  start_call(kHold, "", metadata_options_);
  EXPECT_OK(call(kEcho, {.timeout = 3 * kFlowTickInterval, .traffic_class = TrafficClass::kMetadata}));
  held_calls_.clear();
}

TEST_F(FlowControlTest, MetadataRequestsOutlastTheirTimeoutInAQueueThatAdvances) {
  start_server({.metadata_slot_count = 2, .metadata_batch_count = 1});
  for (int index = 0; index < 1000; ++index) start_call(kHold, "", metadata_options_);
  for (int round = 0; round < 500; ++round) {
    simulator_.run_for(100ms);
    ASSERT_EQ(held_calls_.size(), 2);
    for (IncomingCall& held_call : std::exchange(held_calls_, {})) held_call.send_reply(Text());
  }
  expect_all_calls_succeed();
}

TEST_F(FlowControlTest, FullQueueRefusesRequests) {
  const ExpectedEvents events{"flow.queue_full"};
  start_server({.metadata_slot_count = 1, .maximum_waiting_bytes = 1000});
  for (int index = 0; index < 2; ++index) start_call(kHold, std::string(1000, 'v'), metadata_options_);
  EXPECT_ERROR(call(kEcho, metadata_options_), ErrorCode::kOverloaded);
  EXPECT_ERROR(call(kUpload, make_options(kUpload)), ErrorCode::kOverloaded);
  EXPECT_OK(call(kEcho));
  network_.reset_connections(client_process_);
  simulator_.run_for(10ms);
  EXPECT_EQ(server_->get_admission_bytes(), 0);
}

}  // namespace
}  // namespace hlfs
