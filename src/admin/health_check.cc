#include "admin/health_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>
#include <string_view>

#include "cluster/map_queries.h"

namespace hlfs {
namespace {

constexpr size_t kListedCauseCount = 3;

struct ProblemType {
  std::string_view code;
  std::string_view remedy;
  bool is_warning = false;
};

constexpr ProblemType kProblemTypes[] = {
    {"SHARD_BLOCKED",
     "Start the awaited servers. If one will never return: hlfs cluster recover ID --accept-data-loss"},
    {"SHARD_NO_LEADER", "Start the members that are down. With two of three up, an election takes about a second."},
    {"MAP_UNAVAILABLE", "Start the members of the map group. Files are served, but the cluster cannot change."},
    {"SHARD_NOT_CREATED", "Start its members, or remove one that is lost: hlfs server remove ID"},
    {"SERVER_DOWN", "Start the server, with an empty data directory if its disk is lost, or: hlfs server remove ID"},
    {"REPLACEMENT_SUSPENDED", "Start the servers, add servers, or remove the lost ones: hlfs server remove ID"},
    {"SERVER_FAILED", "Its replicas are rebuilt elsewhere. Start it to use it again, or: hlfs server remove ID"},
    {"REPLICA_BLOCKED", "Correct the cause; the replica then continues by itself."},
    {"REPLICA_LAGGING", "Wait until it has caught up, and stop no other member of its group before."},
    {"REPLICA_MOVING", "Wait for the move: hlfs rebalance wait"},
    {"BLOB_DAMAGED", "No replica has a good copy. Run hlfs fsck, and restore the affected files from a backup.", true},
    {"DISK_FULL", "Delete files, add servers, or lower its weight: hlfs server set ID --weight GIB", true},
    {"DISK_NEARLY_FULL", "Delete files or add servers.", true},
    {"REBALANCE_BLOCKED", "Correct the cause; moves are repeated automatically.", true},
    {"REBALANCE_PAUSED", "hlfs rebalance resume", true},
    {"LOW_REDUNDANCY", "Add servers; every group grows to three replicas by itself.", true},
    {"SHARED_FAILURE_DOMAIN", "Add servers in a third failure domain, or: hlfs server set ID --domain NAME", true},
};

class HealthCheck {
 public:
  explicit HealthCheck(const ClusterSnapshot& snapshot)
      : snapshot_(snapshot), map_(*snapshot.map), statuses_(index_statuses(snapshot)) {}

  std::vector<Problem> find_problems() {
    for (const proto::ServerRecord& server : map_.servers()) {
      if (!is_removed(server)) check_server(server);
    }
    for (const proto::ShardRecord* group : list_groups(map_)) check_group(*group);
    check_cluster();
    std::vector<Problem> problems;
    for (const ProblemType& type : kProblemTypes) {
      const std::vector<std::string>& causes = causes_[type.code];
      if (causes.empty()) continue;
      const size_t listed_count = std::min(causes.size(), kListedCauseCount);
      std::string cause = fmt::format("{}", fmt::join(std::span(causes).first(listed_count), "; "));
      if (causes.size() > listed_count) cause += fmt::format("; and {} more", causes.size() - listed_count);
      problems.push_back({std::string(type.code), cause, std::string(type.remedy), type.is_warning});
    }
    return problems;
  }

 private:
  template <class... Arguments>
  void add_cause(std::string_view code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    causes_[code].push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  static std::string get_group_name(const proto::ShardRecord& group) {
    return group.id() == kMapShard ? "the map group" : fmt::format("shard {}", group.id());
  }

  void check_server(const proto::ServerRecord& server) {
    const Result<proto::ServerStatus>& status = snapshot_.servers[server.id()];
    if (server.is_failed()) {
      add_cause("SERVER_FAILED", "server {} ({}) stayed down", server.id(), server.address());
    } else if (!status) {
      add_cause("SERVER_DOWN", "server {}: {}", server.id(), describe_error(status.error()));
    } else if (status->is_full()) {
      add_cause("DISK_FULL", "server {} has no space for a blob beyond its reserve", server.id());
    } else if (status->available_bytes() < status->capacity_bytes() / 10) {
      add_cause("DISK_NEARLY_FULL", "server {} has less than 10% of its space left", server.id());
    }
  }

  void check_group(const proto::ShardRecord& group) {
    const std::string name = get_group_name(group);
    const LeaderView leader = find_leader(group, statuses_);
    if (group.needs_bootstrap()) {
      add_cause("SHARD_NOT_CREATED", "{} needs servers {}", name, fmt::join(group.members(), ", "));
      return;
    }
    if (leader.replica == nullptr) return report_missing_leader(group, name);
    if (group.is_moving()) add_cause("REPLICA_MOVING", "{} to servers {}", name, fmt::join(group.members(), ", "));
    for (const uint32_t member : group.members()) {
      if (statuses_[member] != nullptr) check_replica(group, leader, member);
    }
    if (leader.report != nullptr && !leader.report->blocked_reason().empty()) {
      add_cause("REBALANCE_BLOCKED", "{}: {}", name, leader.report->blocked_reason());
    }
  }

  void report_missing_leader(const proto::ShardRecord& group, const std::string& name) {
    std::set<uint32_t> awaited_servers;
    for (const ServerId host : list_hosts(group)) {
      const proto::ReplicaStatus* replica = find_replica(statuses_[host], group.id());
      if (replica == nullptr) continue;
      for (const uint32_t voter : replica->unanswered_voters()) {
        if (voter >= statuses_.size() || statuses_[voter] == nullptr) awaited_servers.insert(voter);
      }
    }
    if (awaited_servers.empty()) {
      add_cause(group.id() == kMapShard ? "MAP_UNAVAILABLE" : "SHARD_NO_LEADER", "{} (servers {}) has no leader", name,
                fmt::join(group.members(), ", "));
    } else {
      add_cause("SHARD_BLOCKED", "{} waits for server {} after a restart", name, fmt::join(awaited_servers, " and "));
    }
  }

  void check_replica(const proto::ShardRecord& group, const LeaderView& leader, uint32_t member) {
    const proto::ReplicaStatus* replica = find_replica(statuses_[member], group.id());
    const auto& followers = leader.replica->followers();
    const auto follower = std::ranges::find(followers, member, &proto::FollowerStatus::server);
    const bool is_caught_up =
        replica == leader.replica ||
        (replica != nullptr && replica->role() != proto::REPLICA_RECOVERING && follower != followers.end() &&
         follower->is_responsive() && follower->is_caught_up() && replica->last_index() > 0);
    const std::string name = fmt::format("{} on server {}", get_group_name(group), member);
    if (replica != nullptr && !replica->blocked_reason().empty()) {
      add_cause("REPLICA_BLOCKED", "{}: {}", name, replica->blocked_reason());
    } else if (!is_caught_up && !group.is_moving()) {
      add_cause("REPLICA_LAGGING", "{}", name);
    }
    if (replica != nullptr && replica->damaged_blob_count() > 0) {
      add_cause("BLOB_DAMAGED", "{} has {} damaged blobs", name, replica->damaged_blob_count());
    }
  }

  void check_cluster() {
    size_t down_count = 0;
    std::set<std::string> domains;
    for (const proto::ServerRecord& server : map_.servers()) {
      if (!is_usable(server)) continue;
      domains.insert(server.failure_domain());
      if (statuses_[server.id()] == nullptr) ++down_count;
    }
    const size_t usable_count = count_usable_servers(map_);
    if (down_count > 0 && !allows_replacement(map_, down_count)) {
      add_cause("REPLACEMENT_SUSPENDED", "{} of {} servers are down, too many to replace", down_count, usable_count);
    }
    if (usable_count < kReplicaCount) add_cause("LOW_REDUNDANCY", "each group has {} of 3 replicas", usable_count);
    // One domain is a deliberate choice, as on a development machine.
    if (usable_count >= kReplicaCount && domains.size() == 2) {
      add_cause("SHARED_FAILURE_DOMAIN", "there are only 2 failure domains for 3 replicas");
    }
    if (map_.rebalance().is_paused()) add_cause("REBALANCE_PAUSED", "an administrator has paused all moves");
  }

  const ClusterSnapshot& snapshot_;
  const proto::ClusterMap& map_;
  StatusIndex statuses_;
  std::map<std::string_view, std::vector<std::string>> causes_;
};

}  // namespace

std::vector<Problem> find_problems(const ClusterSnapshot& snapshot) { return HealthCheck(snapshot).find_problems(); }

}  // namespace hlfs
