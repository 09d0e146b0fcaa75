#include "admin/restore_plan.h"

#include <functional>
#include <set>

#include "cluster_map/map_queries.h"
#include "routing/map_identity.h"

namespace hlfs {
namespace {

// The log of a metadata member or of a new blob holder can reference blobs that its server lacks.
int rank_role(const proto::LogSummary& log) {
  if (log.shard() == kMapShard) return 2;
  if (log.is_metadata_member()) return 0;
  return log.is_new_blob_holder() ? 1 : 2;
}

std::pair<Term, LogIndex> get_last(const proto::LogSummary& log) { return {log.last().term(), log.last().index()}; }

// Whether the members for which `is_included` holds can have committed an entry after that of `configuration`. A change
// of the voters takes effect before its commit, so half of them can suffice.
bool can_commit(const proto::Configuration& configuration, const std::function<bool(uint32_t)>& is_included) {
  const auto voter_count = std::ranges::count_if(configuration.voters(), is_included);
  if (2 * voter_count != configuration.voters_size()) return 2 * voter_count > configuration.voters_size();
  return voter_count > 1 || std::ranges::any_of(configuration.learners(), is_included);
}

bool lacks_intact_log(const GroupLogs& logs, uint32_t server) {
  const auto log = logs.find(ServerId{server});
  return log == logs.end() || log->second.has_lost_entries();
}

void start_history(proto::ClusterMap& map, const RestoreReplies& replies, uint64_t history_id) {
  std::set<uint64_t> abandoned_ids(map.abandoned_history_ids().begin(), map.abandoned_history_ids().end());
  abandoned_ids.insert(get_history_id(map));
  for (const auto& [server, reply] : replies) {
    abandoned_ids.insert(reply.history_ids().begin(), reply.history_ids().end());
  }
  map.mutable_abandoned_history_ids()->Assign(abandoned_ids.begin(), abandoned_ids.end());
  map.set_history_id(history_id);
  map.set_version(map.version() + 1);
  map.set_recovery_count(map.recovery_count() + 1);
  if (map.creation_id() != 0) return;
  map.set_creation_id(history_id);
  map.set_creation_version(map.version());
}

// Makes `group` a move from `voters` to its members, so that no server deletes a copy before they have caught up.
// Each voter keeps its role, which a later map may have changed.
proto::Configuration start_move(proto::ShardRecord& group, const std::vector<ServerId>& voters,
                                const proto::LogSummary& log, uint64_t map_version) {
  proto::Configuration configuration;
  for (const uint32_t member : group.metadata_members()) {
    if (!contains_id(voters, member)) configuration.add_metadata_members(member);
  }
  for (const ServerId voter : voters) {
    configuration.add_voters(voter);
    if (log.is_metadata_member()) configuration.add_metadata_members(voter);
    if (log.is_new_blob_holder() && !log.is_metadata_member()) configuration.add_new_blob_holders(voter);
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

bool may_predate_backup(const proto::LogSummary& log, const GroupLogs& logs) {
  return can_commit(log.configuration(), [&](uint32_t server) {
    return lacks_intact_log(logs, server) || get_last(logs.at(ServerId{server})) > get_last(log);
  });
}

GroupCopies find_group_copies(const RestoreReplies& replies, ShardId group) {
  std::map<std::pair<Term, LogIndex>, LogCandidate, std::greater<>> candidates;
  GroupLogs logs;
  for (const auto& [server, reply] : replies) {
    const auto log = std::ranges::find(reply.logs(), group.value, &proto::LogSummary::shard);
    if (log == reply.logs().end() || log->last().index() == 0) continue;
    logs[server] = *log;
    LogCandidate& candidate = candidates[get_last(*log)];
    if (candidate.servers.empty() || rank_role(*log) > rank_role(candidate.log)) candidate = {*log, {}};
    if (rank_role(*log) == rank_role(candidate.log)) candidate.servers.push_back(server);
  }
  GroupCopies copies;
  if (candidates.empty()) return copies;
  const proto::LogSummary& longest_log = candidates.begin()->second.log;
  for (const uint32_t voter : longest_log.configuration().voters()) {
    if (lacks_intact_log(logs, voter)) copies.voters_without_log.emplace_back(voter);
  }
  copies.may_lack_writes = may_predate_backup(longest_log, logs);
  // An entry that was acknowledged before the first copy is in the copies of a quorum.
  bool has_passed_quorum = false;
  for (auto item = candidates.begin(); item != candidates.end(); ++item) {
    const proto::LogSummary& log = item->second.log;
    copies.candidates.emplace_back(item->second).may_be_outdated = has_passed_quorum;
    has_passed_quorum |= can_commit(log.configuration(), [&](uint32_t server) {
      return lacks_intact_log(logs, server) || get_last(logs.at(ServerId{server})) >= item->first;
    });
    bool has_exclusion = !log.configuration().excluded_learners().empty();
    // The group may have had fewer voters between the ends of the two logs.
    if (const auto next = std::next(item);
        !has_passed_quorum && next != candidates.end() && may_predate_backup(next->second.log, logs)) {
      has_passed_quorum = true;
      has_exclusion |= !next->second.log.configuration().excluded_learners().empty();
    }
    // What a blob holder's log lacks is then due to damage, and an excluded member's log can be of any age.
    if (has_passed_quorum && (rank_role(log) == 2 || has_exclusion)) break;
  }
  return copies;
}

ClusterRestorePlan plan_restore(proto::ClusterMap newest_map, const RestoreReplies& replies,
                                const std::map<ShardId, LogCandidate>& selected_logs, uint64_t history_id) {
  ClusterRestorePlan plan{.map = std::move(newest_map)};
  start_history(plan.map, replies, history_id);
  Term term = 0;
  for (const auto& [server, reply] : replies) {
    if (reply.has_server_id()) plan.server_plans[server].set_history_id(history_id);
    for (const proto::LogSummary& log : reply.logs()) term = std::max<Term>(term, log.term() + 1);
  }
  for (auto& [server, server_plan] : plan.server_plans) server_plan.set_term(term);
  for (proto::ShardRecord* group : list_mutable_groups(plan.map)) {
    const auto selected_log = selected_logs.find(ShardId{group->id()});
    LogCandidate candidate = selected_log != selected_logs.end() ? selected_log->second : LogCandidate();
    std::vector<ServerId>& voters = candidate.servers;
    if (is_abandoned(*group) || (voters.empty() && group->needs_bootstrap())) continue;
    if (voters.empty()) {
      const auto takes_part = [&plan](uint32_t server) { return plan.server_plans.contains(ServerId{server}); };
      const auto member = std::ranges::find_if(group->members(), takes_part);
      voters.push_back(member != group->members().end() ? ServerId{*member} : plan.server_plans.begin()->first);
    }
    const proto::Configuration configuration = start_move(*group, voters, candidate.log, plan.map.version());
    for (const ServerId voter : voters) {
      proto::RestorePlan::Group& planned_group = *plan.server_plans.at(voter).add_groups();
      planned_group.set_shard(group->id());
      *planned_group.mutable_configuration() = configuration;
    }
  }
  return plan;
}

}  // namespace hlfs
