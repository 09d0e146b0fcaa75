#include "routing/term_attestations.h"

#include <algorithm>
#include <utility>

#include "cluster_map/map_queries.h"
#include "routing/methods.h"

namespace hlfs {
namespace {

constexpr Duration kAttestationTimeout = 1s;
// A follower with a long delay stays avoided when the other one misses an attestation by a short delay.
constexpr int kPenaltyFactor = 100;
constexpr Duration kMaximumPenalty = 10s;
// Bounds what a slow follower adds to the grace period.
constexpr Duration kMaximumLatencySample = 5ms;

}  // namespace

TermAttestations::Attestations TermAttestations::request_attestations(const proto::ShardRecord& group, ServerId leader,
                                                                      uint64_t client_id) {
  if (group.members_size() < 2) return {};
  if (!send_timer_.is_running()) {
    send_timer_.start(0s, [this, client_id] {
      for (auto& [follower, terms] : std::exchange(unsent_requests_, {})) {
        tasks_.spawn(fetch_terms(follower, std::move(terms), client_id));
      }
    });
  }
  Attestations attestations;
  while (std::ssize(attestations) < (group.members_size() + group.metadata_members_size()) / 2) {
    const ServerId follower = select_follower(group, leader, attestations);
    attestations.push_back({follower, unsent_requests_[follower][ShardId{group.id()}]});
  }
  return attestations;
}

void TermAttestations::record_miss(ServerId follower, Duration elapsed) {
  Penalty& penalty = penalties_[follower];
  penalty.miss_time = runtime_.get_time();
  penalty.silence_start_time = std::min(penalty.silence_start_time, penalty.miss_time);
  const bool was_silent_before_request = penalty.silence_start_time <= penalty.miss_time - elapsed;
  extend_penalty(follower, was_silent_before_request ? kMaximumPenalty : kPenaltyFactor * elapsed);
}

void TermAttestations::extend_penalty(ServerId follower, Duration duration) {
  Instant& end_time = penalties_[follower].end_time;
  end_time = std::max(end_time, runtime_.get_time() + std::min(duration, kMaximumPenalty));
}

// Returns the member whose penalty ends first, or has. Among equals, it is the first one after `leader`. Slow servers
// come last.
ServerId TermAttestations::select_follower(const proto::ShardRecord& group, ServerId leader,
                                           const Attestations& selected) {
  boost::container::small_vector<uint32_t, kDefaultVoterCount> members(group.members().begin(), group.members().end());
  members.insert(members.end(), group.metadata_members().begin(), group.metadata_members().end());
  const size_t leader_index = std::ranges::find(members, leader) - members.begin();
  ServerId follower;
  std::pair best_rank(true, Instant::max());
  const Instant now = runtime_.get_time();
  for (size_t offset = 1; offset <= members.size(); ++offset) {
    const ServerId member{members[(leader_index + offset) % members.size()]};
    const std::pair rank(maps_.get_slow_servers().is_slow(member, now), penalties_[member].end_time);
    if (member == leader || rank >= best_rank) continue;
    if (std::ranges::count(selected, member, &Attestation::follower) > 0) continue;
    follower = member;
    best_rank = rank;
  }
  return follower;
}

Task<> TermAttestations::fetch_terms(ServerId follower, RequestedTerms terms, uint64_t client_id) {
  proto::AttestTermsRequest request;
  request.set_client_id(client_id);
  for (const auto& [shard, term] : terms) request.add_shards(shard);
  proto::AttestTermsReply reply;
  const Instant start_time = runtime_.get_time();
  const Status status = co_await rpc_.call_into(maps_.get_map()->servers(follower).address(), kAttestTermsMethod,
                                                request, reply, {.timeout = kAttestationTimeout});
  penalties_[follower].silence_start_time = Instant::max();
  if (penalties_[follower].miss_time > start_time) {
    extend_penalty(follower, kPenaltyFactor * (runtime_.get_time() - start_time));
  }
  for (const uint32_t server : reply.slow_servers())
    maps_.get_slow_servers().record_report(ServerId{server}, runtime_.get_time());
  const bool is_answered = status && reply.terms_size() == request.shards_size();
  if (is_answered)
    mean_latency_ += (std::min(runtime_.get_time() - start_time, kMaximumLatencySample) - mean_latency_) / 8;
  for (int index = 0; const auto& [shard, future] : terms) {
    const Term term = is_answered ? reply.terms(index++) : 0;
    if (term == 0) extend_penalty(follower, kMaximumPenalty);
    future.set_value(term);
  }
}

}  // namespace hlfs
