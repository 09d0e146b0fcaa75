#include <gtest/gtest.h>

#include "namespace/actions.h"
#include "simulator/simulator.h"
#include "support/assertions.h"
#include "support/memory_leadership.h"
#include "transaction/participant.h"

namespace hlfs {
namespace {

TEST(StoredIntentTest, AncestryLockOfFormat1Resolves) {
  for (const bool is_committed : {false, true}) {
    proto::Intent intent;
    intent.mutable_transaction_id()->set_coordinator(1);
    ASSERT_TRUE(intent.mutable_action()->ParseFromString(std::string{0x4a, 0}));  // Field 9, an empty message.
    const std::string key = make_intent_key(intent.transaction_id(), 0);
    MemoryLeadership leadership;
    leadership.rows.values[key] = intent.SerializeAsString();

    Simulator simulator(1);
    SimulatedProcess& process = simulator.add_process("server0");
    RpcEndpoint rpc(process, process.get_network());
    MapCache maps(process, rpc, {});
    Router router(process, rpc, maps);
    const ShardOptions options;
    ClientChannels channels(1);
    NamespaceShard shard(leadership, rpc, channels, router, options);
    NamespaceActions actions(shard);
    Participant participant(shard, actions, shard.entry_watchers);

    proto::ShardRequest message;
    *message.mutable_resolve()->mutable_transaction_id() = intent.transaction_id();
    message.mutable_resolve()->set_is_committed(is_committed);
    Request request(shard, message, IncomingCall(nullptr, 0, {}, {}));
    EXPECT_OK(participant.handle_resolve(request));
    leadership.apply_all_entries();
    EXPECT_FALSE(leadership.rows.values.contains(key));
  }
}

// The intent may install a directory, for which the previous leader has issued leases.
TEST(StoredIntentTest, LeaderWithoutDirectoriesWaitsOutInheritedLeasesOnlyWithAnIntent) {
  for (const bool has_intent : {false, true}) {
    MemoryLeadership leadership;
    if (has_intent) leadership.rows.values[make_intent_key({}, 0)] = "";
    Simulator simulator(1);
    SimulatedProcess& process = simulator.add_process("server0");
    RpcEndpoint rpc(process, process.get_network());
    MapCache maps(process, rpc, {});
    Router router(process, rpc, maps);
    const ShardOptions options;
    leadership.predecessor_contact_time = process.get_time();
    ClientChannels channels(1);
    NamespaceShard shard(leadership, rpc, channels, router, options);

    std::ignore = simulator.run_task(shard.leases.revoke(kRootId));
    EXPECT_EQ(process.get_time() >= leadership.predecessor_contact_time + options.directory_lease_duration, has_intent);
  }
}

}  // namespace
}  // namespace hlfs
