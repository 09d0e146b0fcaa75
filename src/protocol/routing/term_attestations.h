#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "routing/map_cache.h"

namespace hlfs {

// Asks followers for their terms, in parallel with the reads that go to their leaders. If they and their leader
// are a majority and name the same term, no later leader existed when the read was sent (journal/stopped-clocks.md).
// The requests of one iteration of the event loop share one message per server.
class TermAttestations {
 public:
  struct Attestation {
    ServerId follower;
    Future<Term> term;  // 0 if the follower has refused or failed.
  };
  using Attestations = boost::container::small_vector<Attestation, 2>;

  TermAttestations(Runtime& runtime, RpcEndpoint& rpc, MapCache& maps)
      : runtime_(runtime), rpc_(rpc), maps_(maps), send_timer_(runtime) {}

  // Asks as many members of `group` as form a majority with `leader`, after this call.
  Attestations request_attestations(const proto::ShardRecord& group, ServerId leader, uint64_t client_id);
  // The caller has stopped waiting for `follower` after `elapsed`. Later requests prefer the other members, for a time
  // that is proportional to the delay of its answer.
  void record_miss(ServerId follower, Duration elapsed);
  // After a leader's reply, its follower's attestation is awaited for that reply's latency plus this.
  Duration get_grace_period() const { return 2ms + 3 * mean_latency_; }

 private:
  using RequestedTerms = std::map<ShardId, Future<Term>>;
  struct Penalty {
    Instant miss_time = Instant::min();
    Instant silence_start_time = Instant::max();  // The first miss after the latest answer.
    Instant end_time = Instant::min();
  };

  void extend_penalty(ServerId follower, Duration duration);
  ServerId select_follower(const proto::ShardRecord& group, ServerId leader, const Attestations& selected);
  Task<> fetch_terms(ServerId follower, RequestedTerms terms, uint64_t client_id);

  Runtime& runtime_;
  RpcEndpoint& rpc_;
  MapCache& maps_;
  boost::unordered_flat_map<ServerId, Penalty> penalties_;
  std::map<ServerId, RequestedTerms> unsent_requests_;
  Duration mean_latency_{};  // A moving average of the answered requests.
  Timer send_timer_;
  TaskScope tasks_;
};

}  // namespace hlfs
