#include "admin/restore_plan.h"

#include <set>
#include <tuple>

#include "cluster_map/map_queries.h"
#include "routing/map_identity.h"

namespace hlfs {
namespace {

// The log of a metadata member or of a new blob holder can reference blobs that no copy has.
enum class BlobCoverage : uint8_t { kNone, kPartial, kComplete };
using LogRank = std::tuple<BlobCoverage, Term, LogIndex>;

struct LongestLog {
  LogRank rank;
  std::vector<ServerId> servers;
};

BlobCoverage get_blob_coverage(const proto::LogSummary& log) {
  if (log.shard() == kMapShard) return BlobCoverage::kComplete;
  if (log.is_metadata_member()) return BlobCoverage::kNone;
  return log.is_new_blob_holder() ? BlobCoverage::kPartial : BlobCoverage::kComplete;
}

std::map<uint32_t, LongestLog> find_longest_logs(const std::map<ServerId, proto::RestoreReply>& replies) {
  std::map<uint32_t, LongestLog> logs;
  for (const auto& [server, reply] : replies) {
    for (const proto::LogSummary& log : reply.logs()) {
      if (log.last().index() == 0) continue;
      const LogRank rank{get_blob_coverage(log), log.last().term(), log.last().index()};
      LongestLog& longest = logs[log.shard()];
      if (rank > longest.rank) longest = {rank, {}};
      if (rank == longest.rank) longest.servers.push_back(server);
    }
  }
  return logs;
}

void start_history(proto::ClusterMap& map, const std::map<ServerId, proto::RestoreReply>& replies,
                   uint64_t history_id) {
  std::set<uint64_t> abandoned_ids(map.abandoned_history_ids().begin(), map.abandoned_history_ids().end());
  abandoned_ids.insert(get_history_id(map));
  for (const auto& [server, reply] : replies) {
    abandoned_ids.insert(reply.history_ids().begin(), reply.history_ids().end());
  }
  map.mutable_abandoned_history_ids()->Assign(abandoned_ids.begin(), abandoned_ids.end());
  map.set_history_id(history_id);
  map.set_version(map.version() + 1);
  if (map.creation_id() != 0) return;
  map.set_creation_id(history_id);
  map.set_creation_version(map.version());
}

// Makes `group` a move from `voters` to its members, so that no server deletes a copy before they have caught up.
// A blob holder keeps its role, which a later map may have changed, so that a repeated restore selects its log again.
proto::Configuration start_move(proto::ShardRecord& group, const std::vector<ServerId>& voters, BlobCoverage coverage,
                                uint64_t map_version) {
  proto::Configuration configuration;
  for (const uint32_t member : group.metadata_members()) {
    if (coverage == BlobCoverage::kNone || !contains_id(voters, member)) configuration.add_metadata_members(member);
  }
  for (const ServerId voter : voters) {
    configuration.add_voters(voter);
    if (coverage == BlobCoverage::kPartial) configuration.add_new_blob_holders(voter);
    if (has_voter(group, voter)) continue;
    configuration.set_has_leaving_member(true);
    if (!contains_id(group.leaving_members(), voter)) group.add_leaving_members(voter);
  }
  if (!group.needs_bootstrap()) {
    group.set_placement_version(map_version);
    group.set_is_moving(true);
    group.clear_settled_index();
    group.set_awaits_rebuild(group.id() != kMapShard);
    group.set_keeps_older_copies(group.awaits_rebuild());
  }
  configuration.set_placement_version(group.placement_version());
  return configuration;
}

}  // namespace

ClusterRestorePlan plan_restore(proto::ClusterMap newest_map, const std::map<ServerId, proto::RestoreReply>& replies,
                                uint64_t history_id) {
  ClusterRestorePlan plan{.map = std::move(newest_map)};
  start_history(plan.map, replies, history_id);
  Term term = 0;
  for (const auto& [server, reply] : replies) {
    if (reply.has_server_id()) plan.server_plans[server].set_history_id(history_id);
    for (const proto::LogSummary& log : reply.logs()) term = std::max<Term>(term, log.term() + 1);
  }
  for (auto& [server, server_plan] : plan.server_plans) server_plan.set_term(term);
  std::map<uint32_t, LongestLog> logs = find_longest_logs(replies);
  for (proto::ShardRecord* group : list_mutable_groups(plan.map)) {
    std::vector<ServerId>& voters = logs[group->id()].servers;
    if (is_abandoned(*group) || (voters.empty() && group->needs_bootstrap())) continue;
    if (voters.empty()) {
      const auto takes_part = [&plan](uint32_t server) { return plan.server_plans.contains(ServerId{server}); };
      const auto member = std::ranges::find_if(group->members(), takes_part);
      voters.push_back(member != group->members().end() ? ServerId{*member} : plan.server_plans.begin()->first);
    }
    const auto coverage = std::get<BlobCoverage>(logs[group->id()].rank);
    if (coverage == BlobCoverage::kNone && group->id() != kMapShard) plan.empty_shards.emplace_back(group->id());
    const proto::Configuration configuration = start_move(*group, voters, coverage, plan.map.version());
    for (const ServerId voter : voters) {
      proto::RestorePlan::Group& planned_group = *plan.server_plans.at(voter).add_groups();
      planned_group.set_shard(group->id());
      *planned_group.mutable_configuration() = configuration;
    }
  }
  return plan;
}

}  // namespace hlfs
