#include "simulator/simulator.h"

#include <gmock/gmock.h>

#include "support/assertions.h"
#include "support/recorded_connection.h"

namespace hlfs {
namespace {

using testing::ElementsAre;

// A client with one connection to a server.
struct ConnectedPair {
  explicit ConnectedPair(uint64_t seed = 1, NetworkOptions options = {.reset_after_partition_probability = 0})
      : simulator(seed, options) {
    simulator.run_until([this] { return outgoing.is_established; }, 10s);
  }

  Simulator simulator;
  SimulatedNetwork& network = simulator.get_network();
  SimulatedProcess& server = simulator.add_process("server");
  SimulatedProcess& client = simulator.add_process("client", {.role = Role::kClient});
  RecordedListener listener{server.get_network(), server.get_address()};
  RecordedConnection outgoing{client.get_network().connect(server.get_address(), Lane::kControl)};
};

TEST(SimulatorTest, TimersExpireInOrderUnlessCanceled) {
  Simulator simulator(1);
  std::vector<int> order;
  simulator.start_timer(2s, [&] { order.push_back(3); });
  simulator.start_timer(1s, [&] { order.push_back(1); });
  simulator.start_timer(1s, [&] { order.push_back(2); });
  simulator.cancel_timer(simulator.start_timer(1s, [&] { order.push_back(0); }));
  const Instant start_time = simulator.get_time();
  EXPECT_FALSE(simulator.run_until([&] { return order.size() > 3; }, 5s));
  EXPECT_THAT(order, ElementsAre(1, 2, 3));
  EXPECT_EQ(simulator.get_time() - start_time, 5s);
}

TEST(SimulatorTest, CrashCancelsTimersAndPauseDefersThem) {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.add_process("process");
  std::vector<int> order;
  process.start_timer(1s, [&] { order.push_back(0); });
  process.crash();
  process.restart();
  process.start_timer(2s, [&] { order.push_back(2); });
  process.start_timer(1s, [&] { order.push_back(1); });
  const Runtime::TimerId canceled_timer = process.start_timer(1s, [&] { order.push_back(0); });
  const Instant start_time = process.get_time();
  process.pause();
  simulator.run_for(5s);
  EXPECT_TRUE(order.empty());
  EXPECT_EQ(process.get_time() - start_time, 5s);
  process.cancel_timer(canceled_timer);
  process.resume();
  simulator.run_for(0s);
  EXPECT_THAT(order, ElementsAre(1, 2));
}

TEST(SimulatorTest, StoppedClocksAndTimersContinueWhereTheyStopped) {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.add_process("process");
  const Instant start_time = process.get_time();
  const Timestamp wall_start_time = process.get_wall_time();
  std::vector<Duration> expiry_times;
  for (const Duration delay : {2s, 20s}) {
    process.start_timer(delay, [&] { expiry_times.push_back(process.get_time() - start_time); });
  }
  simulator.run_for(1s);
  process.pause(PauseMode::kStoppedClocks);
  simulator.run_for(5s);
  process.resume();
  EXPECT_EQ(process.get_time() - start_time, 1s);
  EXPECT_EQ(Duration(process.get_wall_time() - wall_start_time), 1s);
  simulator.run_for(19s);
  EXPECT_THAT(expiry_times, ElementsAre(2s, 20s));
}

TEST(SimulatorTest, LeaseOfSlowestClockEndsBeforeThatOfFastestClock) {
  Simulator simulator(1);
  SimulatedProcess& grantor = simulator.add_process("grantor", {.clock_drift_ppm = kMaximumClockDriftPpm});
  SimulatedProcess& holder = simulator.add_process("holder", {.clock_drift_ppm = -kMaximumClockDriftPpm});
  const Instant holder_start_time = holder.get_time();
  const Instant start_time = simulator.get_time();
  simulator.run_task(sleep_for(grantor, 10s));
  EXPECT_LT(simulator.get_time() - start_time, 9800ms);
  EXPECT_GE(holder.get_time() - holder_start_time, get_usable_lease_duration(10s));
}

TEST(SimulatorTest, TimerNeverExpiresEarlyOnDriftingClock) {
  Simulator simulator(1);
  for (int index = 0; index < 1000; ++index) {
    SimulatedProcess& process = simulator.add_process("process", simulator.generate_process_options(Role::kServer));
    const Duration delay = simulator.generate_duration(1ns, 1s);
    const Instant start_time = process.get_time();
    simulator.run_task(sleep_for(process, delay));
    ASSERT_GE(process.get_time() - start_time, delay);
  }
}

TEST(SimulatorTest, WallClockStepLeavesMonotonicClockUnchanged) {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.add_process("process");
  process.step_wall_clock(-1h);
  EXPECT_EQ(Duration(simulator.get_wall_time() - process.get_wall_time()), 1h);
  EXPECT_EQ(process.get_time(), simulator.get_time());
}

TEST(SimulatedNetworkTest, OrderAndTraceDependOnlyOnSeed) {
  const auto compute_trace_hash = [](uint64_t seed) {
    ConnectedPair pair(seed, {.long_delay_probability = 0.1});
    std::vector<std::string> bodies;
    for (int index = 0; index < 100; ++index) {
      pair.outgoing.connection->send({bodies.emplace_back(std::to_string(index))});
      pair.simulator.run_for(100us);
    }
    pair.simulator.run_for(10s);
    EXPECT_EQ(pair.listener.accepted.at(0).bodies, bodies);
    return pair.simulator.get_trace_hash();
  };
  EXPECT_EQ(compute_trace_hash(1), compute_trace_hash(1));
  EXPECT_NE(compute_trace_hash(1), compute_trace_hash(2));
}

TEST(SimulatedNetworkTest, OneWayPartitionHoldsOneDirectionUntilHealed) {
  ConnectedPair pair;
  RecordedConnection& incoming = pair.listener.accepted.at(0);
  EXPECT_EQ(incoming.connection->get_peer_role(), Role::kClient);
  pair.network.partition_one_way(pair.client, pair.server);
  pair.outgoing.connection->send({"held"});
  incoming.connection->send({"delivered"});
  pair.simulator.run_for(1s);
  EXPECT_THAT(pair.outgoing.bodies, ElementsAre("delivered"));
  EXPECT_TRUE(incoming.bodies.empty());
  EXPECT_EQ(pair.outgoing.connection->get_queued_bytes(), 4);
  pair.network.heal(pair.server, pair.client);
  pair.simulator.run_for(1s);
  EXPECT_THAT(incoming.bodies, ElementsAre("held"));
}

TEST(SimulatedNetworkTest, HealingMayBreakConnection) {
  ConnectedPair pair(1, {.reset_after_partition_probability = 1});
  pair.network.isolate(pair.server);
  pair.outgoing.connection->send({"lost"});
  pair.simulator.run_for(1s);
  pair.network.heal(pair.server);
  pair.simulator.run_for(1s);
  EXPECT_TRUE(pair.listener.accepted.at(0).bodies.empty());
  EXPECT_TRUE(pair.listener.accepted.at(0).close_cause && pair.outgoing.close_cause);
  EXPECT_EQ(pair.network.get_connection_count(), 0);
}

TEST(SimulatedNetworkTest, PausedProcessReceivesAfterResume) {
  ConnectedPair pair;
  pair.server.pause();
  pair.outgoing.connection->send({"body"});
  pair.outgoing.connection.reset();
  pair.simulator.run_for(1s);
  EXPECT_TRUE(pair.listener.accepted.at(0).bodies.empty());
  pair.server.resume();
  pair.simulator.run_for(1s);
  EXPECT_THAT(pair.listener.accepted.at(0).bodies, ElementsAre("body"));
  EXPECT_TRUE(pair.listener.accepted.at(0).close_cause);
}

TEST(SimulatedNetworkTest, PowerLossIsSilentUntilRestart) {
  ConnectedPair pair;
  pair.server.crash(CrashMode::kPowerLoss);
  pair.listener.accepted.at(0).connection->send({"from a crashed process"});
  pair.simulator.run_for(1min);
  EXPECT_FALSE(pair.outgoing.close_cause);
  pair.server.restart();
  pair.simulator.run_for(1s);
  EXPECT_TRUE(pair.outgoing.close_cause);
  EXPECT_TRUE(pair.outgoing.bodies.empty());
  EXPECT_FALSE(pair.listener.accepted.at(0).close_cause);
}

TEST(SimulatedNetworkTest, ResetClosesBothEnds) {
  ConnectedPair pair;
  pair.network.reset_connections(pair.server, &pair.client);
  pair.simulator.run_for(1s);
  EXPECT_TRUE(pair.listener.accepted.at(0).close_cause && pair.outgoing.close_cause);
}

TEST(SimulatedNetworkTest, RefusesUnboundAddressAndSecondListener) {
  ConnectedPair pair;
  EXPECT_ERROR(pair.client.get_network().listen(pair.server.get_address(), {}), ErrorCode::kBusy);
  const RecordedConnection refused(pair.client.get_network().connect("unbound:1", Lane::kControl));
  pair.simulator.run_for(2ms);
  EXPECT_EQ(refused.close_cause.value().code, ErrorCode::kUnreachable);
}

}  // namespace
}  // namespace hlfs
