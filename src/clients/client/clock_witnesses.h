// Confirms directory leases against a second clock, because the client's own may have stopped.
//
// Unless two clocks stop together, the time between two instants is at most the sum of what both measured. A witness is
// a shard's leader during one term. The client has readings of its clock from its replies, and a request carries the
// reading at which that sum would reach a lease's duration. The leader refuses the request from then on. It also proves
// its term, so a witness that has stopped with the client counts only if its followers have not replaced it.
// journal/stopped-client-clocks.md has the argument.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "client/types.h"
#include "routing/router.h"

namespace hlfs {

class ClockWitnesses {
 public:
  explicit ClockWitnesses(Router& router) : router_(router), runtime_(router.get_runtime()) {}

  void record_reply(ServerId server, Instant request_time, const proto::ShardReply& reply);
  // Returns the time until which a use of a lease can probably be confirmed. It is `request_time` if no witness has
  // answered shortly before that.
  Instant compute_use_deadline(Instant request_time, Instant expiry);
  // Contacts further servers if the latest reply came from one that cannot be a witness.
  void start_discovery();

  // Resets `use` if its leases were valid when they were used. Otherwise, or if no witness answers, fails with
  // kLeaseUnconfirmed. Takes one round trip if `use` is pending.
  Task<Status> confirm_leases(LeaseUse& use);
  // Runs `send`, which sends `call` to `shard` first, and confirms `use` unless it is null. `call` carries the check if
  // `shard` is a witness and it is no upload. Otherwise the check runs beside a read, and before a change.
  // kLeaseUnconfirmed means that `call` had no effect.
  Task<ShardResult> call_and_confirm(LeaseUse* use, ShardId shard, ShardCall& call, Task<ShardResult> send);

 private:
  struct Reading {
    Instant receive_time;
    int64_t clock_ns = 0;
  };
  struct Witness {
    Term term = 0;
    ServerId server;
    Instant reply_time;  // Of the latest reply.
    // Of the latest reply that has proved the term.
    Instant request_time = Instant::min();
    int64_t clock_ns = 0;
    std::deque<Reading> readings;

    // Returns the latest reading that was received before `time`, or null.
    const Reading* find_reading(Instant time) const;
  };

  // Its check would be late, or be refused by its successor.
  bool is_slow(const Witness& witness) const;
  // Returns whether the server may be a witness.
  bool record_machine(ServerId server, const proto::ShardReply& reply);
  // Returns nothing unless a request that takes `delay` to reach the witness would pass the check.
  std::optional<int64_t> compute_clock_limit(const Witness& witness, const LeaseUse& use, Duration delay);
  // The same for a witness without a recent reading before `use`. Another one covers the time until its first reading.
  std::optional<int64_t> compute_chained_clock_limit(const Witness& witness, const LeaseUse& use, Duration delay);
  Task<ShardResult> call_with_pending_use(LeaseUse& use, ShardId shard, ShardCall& call, Task<ShardResult> send);
  Task<> request_reading(ShardId shard);

  Router& router_;
  Runtime& runtime_;
  std::map<ShardId, Witness> witnesses_;
  bool has_seen_other_machine_ = false;
  bool has_seen_local_majority_ = false;  // Of the members of some shard.
  std::set<ServerId> local_servers_;
  std::optional<ShardId> discovery_shard_;  // Of the latest reply, unless that came from a witness.
  TaskScope discovery_;
};

}  // namespace hlfs
