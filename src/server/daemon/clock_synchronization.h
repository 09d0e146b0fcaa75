// Makes the clocks of a server follow the wall clock of the leader of shard 0. See journal/cluster-time.md.
#pragma once

#include <deque>

#include "routing/router.h"

namespace hlfs {

class ClockSynchronizer {
 public:
  // The clock of one partition (runtime/partition_scheduler.h).
  struct Follower {
    HybridClock& clock;
    Notifier query_finished;
  };

  ClockSynchronizer(Runtime& runtime, RpcEndpoint& rpc, MapCache& maps);

  // `clock` must exist for as long as the event loop runs this object's tasks.
  Follower& add_follower(HybridClock& clock);
  // Returns once follower.clock has the cluster's time, or no other server has provided it. Until then, its timestamps
  // come from the local wall clock, and would step a slewing time. Safe in a parallel phase.
  Task<> wait_for_initial_time(Follower& follower);
  // Polls the leader of shard 0 for all followers. `router` belongs to the partition of that shard. Never ends.
  Task<> poll_reference(Router& router);

 private:
  void handle_time_request(IncomingCall call) const;
  void observe_reference(const proto::ShardReply& reply, Instant send_time);
  Task<> query_servers();
  Task<> query_server(Address address);
  void notify_followers();

  Runtime& runtime_;
  RpcEndpoint& rpc_;
  MapCache& maps_;
  std::deque<Follower> followers_;
  TaskScope query_task_;
};

// Adds the cluster's wall time to a reply to a client.
void report_wall_time(Router& router, proto::ShardReply& reply);
// Answers a poll of ClockSynchronizer::poll_reference().
void report_reference_clock(Router& router, proto::ShardReply& reply);

}  // namespace hlfs
