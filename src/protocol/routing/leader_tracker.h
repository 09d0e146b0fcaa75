#pragma once

#include <map>
#include <optional>
#include <set>

#include "proto/shard.pb.h"
#include "routing/map_cache.h"
#include "routing/term_attestations.h"

namespace hlfs {

// Sends a request to the presumed leader of a shard. While requests stay unanswered, it asks the other members who
// leads, and interrupts those requests as soon as another server does. So a silent leader costs no request timeout.
// A slow server gives up all of its shards, so a guess that names one is first checked at another member.
class LeaderTracker {
 public:
  using ReplyObserver = std::function<void(ServerId, Instant request_time, const proto::ShardReply&)>;

  LeaderTracker(Runtime& runtime, RpcEndpoint& rpc, MapCache& maps) : runtime_(runtime), rpc_(rpc), maps_(maps) {}

  // Sends `request` once, to a member of request.shard(). After a failure, the next request goes to a better guess.
  // Fails with kInterrupted if a read's reply may be that of a deposed leader.
  Task<Status> send_request(proto::ShardRequest& request, proto::ShardReply& reply, const CallOptions& options);
  void set_reply_observer(ReplyObserver observer) { observe_reply_ = std::move(observer); }
  // send_request() awaits `hook` after the arrival of a reply.
  void set_reply_hook(std::function<Task<>()> hook) { reply_hook_ = std::move(hook); }

 private:
  using Attestations = TermAttestations::Attestations;
  struct Attempt : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    ServerId server;
    Instant start_time;
    const Instant* progress_time = nullptr;  // See CallOptions.
    bool awaits_transfer = false;
    Notifier finished;

    Instant get_progress_time() const { return progress_time != nullptr ? *progress_time : start_time; }
  };
  struct ShardState {
    std::optional<ServerId> leader;
    size_t next_member_index = 0;
    Instant guess_time = Instant::min();  // Of the latest evidence about the leader.
    Instant next_refresh_time;
    Instant transfer_probe_time = Instant::min();  // Of the last probes for an attempt that awaits a transfer.
    std::optional<ServerId> replying_server;       // It has answered as the leader since the last check for probes.
    bool is_watched = false;
    std::set<ServerId> probed_members;  // Their probes wait for a slot or for an answer.
    boost::intrusive::list<Attempt, boost::intrusive::constant_time_size<false>> attempts;
  };

  ServerId select_server(const proto::ShardRecord& group, ShardState& state);
  Task<Status> confirm_term(ShardId shard, Term term, Attestations attestations, Duration reply_latency,
                            Duration timeout);
  void record_failure(ShardId shard, ServerId server, const Error& error);
  // Returns the oldest attempt whose server may no longer lead, or null.
  const Attempt* find_unanswered_attempt(ShardState& state);
  Task<> watch_attempts(ShardId shard);
  Task<> probe_member(ShardId shard, ServerId server);

  Runtime& runtime_;
  RpcEndpoint& rpc_;
  MapCache& maps_;
  TermAttestations attestations_{runtime_, rpc_, maps_};
  ReplyObserver observe_reply_;
  std::function<Task<>()> reply_hook_;
  std::map<ShardId, ShardState> shards_;
  // In an overloaded cluster every shard is slow, and unlimited probes would keep it overloaded.
  Semaphore probe_slots_{8};
  TaskScope tasks_;
};

}  // namespace hlfs
