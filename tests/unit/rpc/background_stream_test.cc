#include "support/expected_events.h"
#include "unit/rpc/rpc_fixture.h"

namespace hlfs {
namespace {

constexpr uint32_t kPayloadBytes = 3'000'001;
constexpr TextMethod kTransfer{4, Role::kClient};

Buffer generate_payload() {
  std::string bytes;
  while (bytes.size() < kPayloadBytes) bytes += std::to_string(bytes.size());
  return Buffer(std::move(bytes)).get_slice(0, kPayloadBytes);
}

// The parameter selects uploads or downloads.
class BackgroundStreamTest : public RpcTest, public testing::WithParamInterface<bool> {
 protected:
  struct Peer {
    explicit Peer(SimulatedProcess& peer_process) : process(peer_process), endpoint(process, process.get_network()) {}

    SimulatedProcess& process;
    RpcEndpoint endpoint;
    int completed_count = 0;
    TaskScope calls;
  };

  BackgroundStreamTest() {
    network_.limit_bandwidth(server_process_, 10 * int64_t{kPayloadBytes});
    server_->register_handler(kTransfer, [this](const Text& request, IncomingCall call) {
      EXPECT_TRUE(!GetParam() || call.get_payload().get_view() == payload_.get_view());
      call.send_reply(request, GetParam() ? Buffer() : payload_);
    });
  }
  Task<> run_transfer(Peer& peer) {
    Buffer reply_payload;
    const CallOptions options{.payload = GetParam() ? payload_ : Buffer(),
                              .reply_payload = &reply_payload,
                              .traffic_class = TrafficClass::kBackground,
                              .reply_payload_bytes = kPayloadBytes};
    EXPECT_OK(co_await call_with_text(peer.endpoint, address_, kTransfer, "value", options));
    EXPECT_TRUE(GetParam() || reply_payload.get_view() == payload_.get_view());
    ++peer.completed_count;
  }
  Peer& add_peer(int call_count) {
    Peer& peer = peers_.emplace_back(simulator_.add_process("peer"));
    for (int index = 0; index < call_count; ++index) peer.calls.spawn(run_transfer(peer));
    return peer;
  }

  const Buffer payload_ = generate_payload();
  std::deque<Peer> peers_;
};
INSTANTIATE_TEST_SUITE_P(Directions, BackgroundStreamTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "upload" : "download"; });

TEST_P(BackgroundStreamTest, PayloadsUseTheLinkButYieldToClientData) {
  for (int index = 0; index < 20; ++index) add_peer(1);
  simulator_.run_for(500ms);
  const Instant start_time = simulator_.get_time();
  EXPECT_OK(call(kTransfer, {.payload = GetParam() ? payload_ : Buffer(),
                             .traffic_class = TrafficClass::kClientData,
                             .reply_payload_bytes = kPayloadBytes}));
  // An equal share of the link would take 1.6 s.
  EXPECT_LT(simulator_.get_time() - start_time, 400ms);
  simulator_.run_for(start_time + 1900ms - simulator_.get_time());
  for (const Peer& peer : peers_) EXPECT_EQ(peer.completed_count, 1);
}

TEST_P(BackgroundStreamTest, PausedPeersBlockNoOtherAndContinueLater) {
  const ExpectedEvents events{"flow.background_flow_stalled"};
  for (int index = 0; index < 4; ++index) add_peer(2);
  simulator_.run_for(100ms);
  for (Peer& peer : peers_) peer.process.pause();
  const Peer& running_peer = add_peer(1);
  simulator_.run_for(1500ms);
  EXPECT_EQ(running_peer.completed_count, 1);
  for (int index = 0; index < 4; ++index) peers_[index].process.resume();
  simulator_.run_for(2s);
  for (int index = 0; index < 4; ++index) EXPECT_EQ(peers_[index].completed_count, 2);
}

TEST_P(BackgroundStreamTest, CanceledTransferLeavesTheNextPayloadIntact) {
  Peer& peer = add_peer(2);
  simulator_.run_for(50ms);
  peer.calls.cancel_all();
  simulator_.run_task(run_transfer(peer));
  simulator_.run_for(1s);
  EXPECT_EQ(server_->get_admission_bytes(), 0);
}

TEST_F(RpcTest, ClientCannotUploadABackgroundPayload) {
  EXPECT_ERROR(call(kHold, {.payload = Buffer("payload"), .traffic_class = TrafficClass::kBackground}),
               ErrorCode::kInterrupted);
  EXPECT_TRUE(held_calls_.empty());
}

}  // namespace
}  // namespace hlfs
