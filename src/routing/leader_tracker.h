#pragma once

#include <map>
#include <optional>
#include <set>

#include "proto/shard.pb.h"
#include "routing/map_cache.h"

namespace hlfs {

// Sends a request to the presumed leader of a shard. While requests stay unanswered, it asks the other members who
// leads, and interrupts those requests as soon as another server does. So a silent leader costs no request timeout.
class LeaderTracker {
 public:
  LeaderTracker(Runtime& runtime, RpcEndpoint& rpc, MapCache& maps) : runtime_(runtime), rpc_(rpc), maps_(maps) {}

  // Sends `request` once, to a member of request.shard(). After a failure, the next request goes to a better guess.
  Task<Status> send_request(const proto::ShardRequest& request, proto::ShardReply& reply, const CallOptions& options);

 private:
  struct Attempt : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    ServerId server;
    Instant start_time;
    Notifier finished;
  };
  struct ShardState {
    std::optional<ServerId> leader;
    size_t next_member_index = 0;
    Instant next_refresh_time;
    bool is_watched = false;
    std::set<ServerId> probed_members;  // Their probes wait for a slot or for an answer.
    boost::intrusive::list<Attempt, boost::intrusive::constant_time_size<false>> attempts;
  };

  void record_failure(ShardId shard, ServerId server, const Error& error);
  Task<> watch_attempts(ShardId shard);
  Task<> probe_member(ShardId shard, ServerId server);

  Runtime& runtime_;
  RpcEndpoint& rpc_;
  MapCache& maps_;
  std::map<ShardId, ShardState> shards_;
  // In an overloaded cluster every shard is slow, and unlimited probes would keep it overloaded.
  Semaphore probe_slots_{8};
  TaskScope tasks_;
};

}  // namespace hlfs
