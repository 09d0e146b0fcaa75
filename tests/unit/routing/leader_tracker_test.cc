#include "routing/leader_tracker.h"

#include <deque>

#include "routing/methods.h"
#include "simulator/simulator.h"
#include "support/assertions.h"

namespace hlfs {
namespace {

// Every shard has the same three members. They hold all requests, as overloaded servers do.
class LeaderTrackerTest : public testing::Test {
 protected:
  static constexpr uint32_t kShardCount = 200;

  void SetUp() override {
    proto::ClusterMap map;
    map.set_version(1);
    for (uint32_t id = 0; id < 3; ++id) {
      SimulatedProcess& process = simulator_.add_process(fmt::format("server{}", id));
      RpcEndpoint& server = servers_.emplace_back(process, process.get_network());
      ASSERT_OK(server.listen(process.get_address()));
      server.register_handler(kShardMethod, [this, id](const proto::ShardRequest& request, IncomingCall call) {
        probe_count_ += request.has_ping() ? 1 : 0;
        if (id == answering_server_) return call.send_reply(proto::ShardReply());
        held_calls_.push_back(std::move(call));
      });
      map.add_servers()->set_address(process.get_address());
    }
    for (uint32_t shard = 0; shard < kShardCount; ++shard) {
      proto::ShardRecord& record = *map.add_shards();
      for (uint32_t id = 0; id < 3; ++id) record.add_members(id);
    }
    maps_.install_map(map);
    for (uint32_t shard = 0; shard < kShardCount; ++shard) tasks_.spawn(send_request(shard));
  }

  Task<> send_request(uint32_t shard) {
    proto::ShardRequest request;
    request.set_shard(shard);
    request.mutable_get_report();
    proto::ShardReply reply;
    const Status status = co_await tracker_.send_request(request, reply, {.timeout = 1min});
    interrupted_count_ += has_error(status, ErrorCode::kInterrupted) ? 1 : 0;
  }

  Simulator simulator_{1};
  std::deque<RpcEndpoint> servers_;
  std::vector<IncomingCall> held_calls_;
  std::optional<uint32_t> answering_server_;
  size_t probe_count_ = 0;
  size_t interrupted_count_ = 0;
  SimulatedProcess& process_ = simulator_.add_process("client", {.role = Role::kClient});
  RpcEndpoint rpc_{process_, process_.get_network()};
  MapCache maps_{process_, rpc_, {}};
  LeaderTracker tracker_{process_, rpc_, maps_};
  TaskScope tasks_;
};

TEST_F(LeaderTrackerTest, ProbeRateDoesNotGrowWithTheNumberOfSlowShards) {
  simulator_.run_for(10s);
  EXPECT_GT(probe_count_, 0);
  EXPECT_LT(probe_count_, 100);
}

TEST_F(LeaderTrackerTest, LimitedProbesStillFindEveryNewLeader) {
  answering_server_ = 1;
  EXPECT_TRUE(simulator_.run_until([&] { return interrupted_count_ == kShardCount; }, 30s));
}

}  // namespace
}  // namespace hlfs
