#include "admin/health_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <map>
#include <set>
#include <span>
#include <string_view>

#include "admin/cluster_restore.h"
#include "admin/longest_log.h"
#include "cluster_map/map_queries.h"

namespace hlfs {
namespace {

constexpr size_t kListedCauseCount = 3;
// Concurrent writes fail before the last inode is used, and release the ones that they took.
constexpr uint64_t kMinimumAvailableInodeCount = 64;

struct ProblemType {
  std::string_view code;
  std::string_view remedy;
  bool is_warning = false;
};

constexpr ProblemType kProblemTypes[] = {
    {"RESTORE_REQUIRED", "Start all servers. If no current data directory is left: hlfs cluster restore"},
    {"WITNESS_NEWER_THAN_MAP",
     "Start the cluster's other servers. Only if all servers were restored from a backup: hlfs cluster restore"},
    {"SHARD_BLOCKED",
     "Start the awaited servers. If one will never return: hlfs cluster recover ID --accept-data-loss"},
    {"SHARD_LOGS_LOST",
     "Start the cluster's other servers. If no current log returns, name the servers that have no log: hlfs cluster "
     "recover ID... --accept-data-loss. If all servers were restored from a backup: hlfs cluster restore"},
    {"SHARD_AWAITS_REBUILD",
     "Wait for the command that has accepted the loss. If it was interrupted, or after a log reset: hlfs fsck "
     "--repair-names"},
    {"SHARD_NO_LEADER", "Start the members that are down. With a majority up, an election takes about a second."},
    {"CONTENT_UNAVAILABLE",
     "Start one of these servers with its disks. Do not empty or remove them: they have the copies."},
    {"MAP_UNAVAILABLE", "Start the members of the map group. Files are served, but the cluster cannot change."},
    {"SHARD_NOT_CREATED", "Start its members, or remove one that is lost: hlfs server remove ID"},
    {"LAST_BLOB_COPY", "Start the other blob holders, or wait for their replacements. Stop no further server."},
    {"SERVER_DOWN", "Start the server, with an empty data directory if its disk is lost, or: hlfs server remove ID"},
    {"SERVER_STARTING", "Wait until it has read its log. If that does not end, check its disk."},
    {"REPLACEMENT_SUSPENDED", "Start the servers, add servers, or remove the lost ones: hlfs server remove ID"},
    {"SERVER_FAILED", "Its replicas are rebuilt elsewhere. Start it to use it again, or: hlfs server remove ID"},
    {"REBUILD_BLOCKED", "Let files move away (hlfs rebalance status), delete files, or add servers."},
    {"REPLICA_BLOCKED", "Correct the cause; the replica then continues by itself."},
    {"REPLICA_EXCLUDED", "Start the server; it votes again once it has caught up. See: hlfs server ok-to-stop ID"},
    {"REPLICA_LAGGING", "Wait until it has caught up, and stop no other member of its group before."},
    {"BLOBS_MISSING", "They are fetched from the peers if there is space. Stop no other server before."},
    {"REPLICA_MOVING", "Wait for the move: hlfs rebalance wait"},
    {"DISK_FAILED", "Mount the disk, or an empty replacement, at that path. The server needs no restart.", true},
    {"SERVER_SLOW", "Check its network, disk and processors. Other servers lead its shards until it recovers.", true},
    {"SERVER_IN_MAINTENANCE", "When the work is done: hlfs server maintenance end ID", true},
    {"BLOB_DAMAGED",
     "Free space if the disk is full. Otherwise run hlfs fsck --verify-content, and restore lost files from a backup.",
     true},
    {"DISK_FULL", "Delete files or snapshots, add servers, or lower its weight: hlfs server set ID --weight GIB", true},
    {"DISK_NEARLY_FULL", "Delete files or snapshots, or add servers.", true},
    {"INODES_EXHAUSTED", "Delete files or snapshots, add servers, or enlarge its file system.", true},
    {"DESCRIPTORS_EXHAUSTED", "Raise its limit of open files: LimitNOFILE, or prlimit --pid PID --nofile=COUNT", true},
    {"REBALANCE_BLOCKED", "Correct the cause; moves are repeated automatically.", true},
    {"REBALANCE_PAUSED", "hlfs rebalance resume", true},
    {"SNAPSHOT_FAILED", "Correct the cause; the snapshot is repeated automatically.", true},
    {"LOW_REDUNDANCY", "Add servers; every group grows to three replicas by itself.", true},
    {"SHARED_FAILURE_DOMAIN", "Add servers in a third failure domain, or: hlfs server set ID --domain NAME", true},
};

// The map group can only be the first of `groups`.
std::string name_groups(std::span<const uint32_t> groups) {
  if (groups.front() == kMapShard)
    return "the map group" + (groups.size() > 1 ? ", " + name_groups(groups.subspan(1)) : "");
  const size_t listed_count = std::min(groups.size(), kListedCauseCount);
  const std::string text =
      fmt::format("shard{} {}", groups.size() > 1 ? "s" : "", fmt::join(groups.first(listed_count), ", "));
  return groups.size() > listed_count ? fmt::format("{} and {} more", text, groups.size() - listed_count) : text;
}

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
      std::vector<std::string>& causes = causes_[type.code];
      for (const auto& [text, groups] : group_causes_[type.code]) causes.push_back(name_groups(groups) + ": " + text);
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

  // A server has dozens of replicas, so the groups with equal texts form one cause.
  template <class... Arguments>
  void add_group_cause(std::string_view code, const proto::ShardRecord& group, fmt::format_string<Arguments...> format,
                       Arguments&&... arguments) {
    group_causes_[code][fmt::format(format, std::forward<Arguments>(arguments)...)].push_back(group.id());
  }

  void check_server(const proto::ServerRecord& server) {
    const Result<proto::ServerStatus>& status = snapshot_.servers[server.id()];
    if (server.is_in_maintenance()) {
      add_cause("SERVER_IN_MAINTENANCE", "server {} ({}) is not replaced while it is down", server.id(),
                server.address());
    }
    if (status) check_disks(server, *status);
    if (status && server.membership() == proto::MEMBERSHIP_REMOVING) {
      const auto replica = std::ranges::find_if(status->replicas(), [](const proto::ReplicaStatus& candidate) {
        return candidate.is_closed() && candidate.is_removing_blobs();
      });
      if (replica != status->replicas().end())
        add_cause("REPLICA_MOVING", "server {} still has blobs: {}", server.id(), replica->blocked_reason());
    }
    if (status && status->is_starting()) {
      add_cause("SERVER_STARTING", "server {} ({}) is reading its data directory", server.id(), server.address());
    }
    if (status && status->is_suspended() && status->history_id() == 0) {
      add_cause("RESTORE_REQUIRED", "server {} waits for a restore, or for another server with its cluster map {}",
                server.id(), status->map_version());
    } else if (status && status->is_suspended()) {
      add_cause("RESTORE_REQUIRED", "an unfinished restore has suspended server {}", server.id());
    } else if (status && status->is_restored() && has_only_restored_logs_) {
      add_cause("RESTORE_REQUIRED", "server {} has a restored data directory", server.id());
    }
    if (status && status->awaited_map_version() != 0) {
      add_cause("WITNESS_NEWER_THAN_MAP", "server {} ({}) waits for cluster map {}, which its witness file records",
                server.id(), server.address(), status->awaited_map_version());
    }
    if (server.is_failed()) {
      add_cause("SERVER_FAILED", "server {} ({}) stayed down", server.id(), server.address());
    } else if (!status) {
      add_cause("SERVER_DOWN", "server {}: {}", server.id(), describe_error(status.error()));
    } else {
      check_resources(server.id(), *status);
      if (status->has_slowness()) report_slowness(server, status->slowness());
    }
  }

  void report_slowness(const proto::ServerRecord& server, const proto::SlownessReport& report) {
    const auto to_milliseconds = [](int64_t nanoseconds) { return 1000 * to_seconds(Duration(nanoseconds)); };
    add_cause("SERVER_SLOW",
              "server {} ({}) replies in {:.1f} ms and syncs in {:.1f} ms, its peers in {:.1f} and {:.1f}", server.id(),
              server.address(), to_milliseconds(report.own().reply_ns()), to_milliseconds(report.own().sync_ns()),
              to_milliseconds(report.peers().reply_ns()), to_milliseconds(report.peers().sync_ns()));
  }

  void check_disks(const proto::ServerRecord& server, const proto::ServerStatus& status) {
    for (const proto::DiskStatus& disk : status.disks()) {
      if (!disk.failure().empty()) {
        add_cause("DISK_FAILED", "{} of server {} ({}): {}", disk.path(), server.id(), server.address(),
                  disk.failure());
      } else if (status.disks_size() > 1 && disk.path().empty() &&
                 disk.available_bytes() < disk.capacity_bytes() / 10) {
        add_cause("DISK_NEARLY_FULL", "the data directory of server {} has less than 10% of its space left",
                  server.id());
      }
    }
    if (status.has_no_blob_disk())
      add_cause("REPLICA_BLOCKED", "server {} has no available blob directory", server.id());
    uint64_t missing_count = 0;
    for (const proto::ReplicaStatus& replica : status.replicas()) missing_count += replica.missing_blob_count();
    if (missing_count > 0) {
      add_cause("BLOBS_MISSING", "server {} lacks {} blobs", server.id(), missing_count);
    } else if (std::ranges::any_of(status.replicas(), may_lack_blobs)) {
      add_cause("BLOBS_MISSING", "server {} is checking its disks for missing blobs", server.id());
    }
  }

  void check_resources(uint32_t id, const proto::ServerStatus& status) {
    if (status.inode_count() != 0 && status.available_inode_count() < kMinimumAvailableInodeCount) {
      add_cause("INODES_EXHAUSTED", "server {} has {} inodes left beyond its reserve", id,
                status.available_inode_count());
    } else if (status.is_full()) {
      add_cause("DISK_FULL", "server {} has no space for a blob beyond its reserve", id);
    } else if (!status.has_no_blob_disk() && status.available_bytes() < status.capacity_bytes() / 10) {
      add_cause("DISK_NEARLY_FULL", "server {} has less than 10% of its space left", id);
    } else if (status.available_inode_count() < status.inode_count() / 10) {
      add_cause("DISK_NEARLY_FULL", "server {} has less than 10% of its inodes left", id);
    }
    if (status.is_descriptor_limit_reached()) {
      add_cause("DESCRIPTORS_EXHAUSTED", "server {} closes client connections for lack of file descriptors", id);
    }
  }

  void check_group(const proto::ShardRecord& group) {
    if (is_abandoned(group)) return;
    const LeaderView leader = find_leader(group, statuses_);
    if (group.needs_bootstrap()) {
      add_group_cause("SHARD_NOT_CREATED", group, "servers {} are needed", fmt::join(list_voters(group), ", "));
      return;
    }
    if (leader.replica == nullptr) return report_missing_leader(group);
    if (group.lacks_space())
      add_group_cause("REBUILD_BLOCKED", group, "no server that is up has space and descriptors for a replica");
    check_copies(group, leader);
    if (group.is_moving())
      add_group_cause("REPLICA_MOVING", group, "to servers {}", fmt::join(list_voters(group), ", "));
    if (!group.is_moving() && !leader.replica->is_configuration_committed()) {
      add_group_cause("REPLICA_LAGGING", group, "the voters are not committed");
    }
    for (const ServerId id : list_excluded_members(leader)) {
      add_group_cause("REPLICA_EXCLUDED", group, "continuing without server {}", id);
    }
    for (const uint32_t member : list_voters(group)) {
      if (statuses_[member] != nullptr) check_replica(group, leader, member);
    }
    if (leader.report != nullptr && !leader.report->blocked_reason().empty()) {
      add_group_cause("REBALANCE_BLOCKED", group, "{}", leader.report->blocked_reason());
    }
  }

  void check_copies(const proto::ShardRecord& group, const LeaderView& leader) {
    if (group.id() == kMapShard || group.is_drained()) return;
    const std::vector<ServerId> unavailable_ids = list_unavailable_holders(group, leader, statuses_);
    const CopyCount count = count_available_copies(group, leader, statuses_);
    if (is_content_unavailable(group, leader, statuses_)) {
      add_group_cause("CONTENT_UNAVAILABLE", group, "the blobs are on servers {}", fmt::join(unavailable_ids, ", "));
    } else if (count.possible_count == 1 && count.required_count == kBlobCopyCount) {
      add_group_cause("LAST_BLOB_COPY", group, "only 1 of {} blob holders is up with all blobs", count.required_count);
    }
    if (group.leaving_members().empty() || count.is_complete()) return;
    for (const uint32_t holder : group.members()) {
      const proto::ReplicaStatus* replica = find_replica(statuses_[holder], group.id());
      if (replica == nullptr || !statuses_[holder]->is_full() || replica->missing_blob_count() == 0) continue;
      add_group_cause("REBUILD_BLOCKED", group, "server {} has no space for its blobs, so servers {} keep their copies",
                      holder, fmt::join(group.leaving_members(), ", "));
    }
  }

  void report_missing_leader(const proto::ShardRecord& group) {
    const auto is_down = [this](uint32_t id) { return id >= statuses_.size() || statuses_[id] == nullptr; };
    const std::vector<ServerId> hosts = list_hosts(group);
    const bool has_two_survivors = std::ranges::count_if(hosts, std::not_fn(is_down)) >= 2;
    std::set<uint32_t> awaited_servers;
    const auto output = std::inserter(awaited_servers, awaited_servers.end());
    for (const ServerId host : hosts) {
      const proto::ReplicaStatus* replica = find_replica(statuses_[host], group.id());
      if (replica == nullptr) continue;
      if (replica->is_closed())
        add_group_cause("REPLICA_BLOCKED", group, "on server {}: {}", host, replica->blocked_reason());
      if (!replica->empty_voters().empty()) {
        return add_group_cause("SHARD_LOGS_LOST", group, "{}", replica->blocked_reason());
      }
      std::ranges::copy_if(replica->unanswered_voters(), output, is_down);
      // A learner replaces one of two voters only by the operator's override.
      if (replica->voters_size() == 2 && has_two_survivors) std::ranges::copy_if(replica->voters(), output, is_down);
    }
    if (awaited_servers.empty()) {
      const std::vector<ServerId> empty_voters =
          RemainingLogs(group, statuses_, {}).list_empty_voters_beside_passive_log();
      if (!empty_voters.empty())
        return add_group_cause("SHARD_LOGS_LOST", group, "servers {} have no log", fmt::join(empty_voters, ", "));
      add_group_cause(group.id() == kMapShard ? "MAP_UNAVAILABLE" : "SHARD_NO_LEADER", group,
                      "servers {} have no leader", fmt::join(list_voters(group), ", "));
    } else {
      add_group_cause("SHARD_BLOCKED", group, "waiting for server {}", fmt::join(awaited_servers, " and "));
    }
  }

  void check_replica(const proto::ShardRecord& group, const LeaderView& leader, uint32_t member) {
    const proto::ReplicaStatus* replica = find_replica(statuses_[member], group.id());
    if (replica != nullptr && !replica->blocked_reason().empty()) {
      add_group_cause("REPLICA_BLOCKED", group, "on server {}: {}", member, replica->blocked_reason());
    } else if ((!is_caught_up(leader, replica, member) || !contains_id(leader.replica->voters(), member)) &&
               !group.is_moving()) {
      add_group_cause("REPLICA_LAGGING", group, "server {} has not caught up", member);
    }
    // The leader refuses writes until a heartbeat reports the free space.
    const auto& followers = leader.replica->followers();
    const auto follower = std::ranges::find(followers, member, &proto::FollowerStatus::server);
    if (replica != nullptr && follower != followers.end() && follower->is_full() && !statuses_[member]->is_full()) {
      add_group_cause("DISK_FULL", group, "server {} was full at its last heartbeat", member);
    }
    if (replica != nullptr && replica->damaged_blob_count() > 0) {
      add_group_cause("BLOB_DAMAGED", group, "server {} has {} damaged blobs", member, replica->damaged_blob_count());
    }
  }

  void check_failure_domains(const proto::ShardRecord& group) {
    std::set<std::string> domains;
    for (const uint32_t member : group.members()) {
      const std::string& domain = map_.servers(member).failure_domain();
      if (domains.insert(domain).second) continue;
      return add_cause("SHARED_FAILURE_DOMAIN", "{} has several replicas in {}", get_group_name(group), domain);
    }
  }

  void check_cluster() {
    size_t down_count = 0;
    std::set<std::string> domains;
    for (const proto::ServerRecord& server : map_.servers()) {
      if (!is_usable(server)) continue;
      domains.insert(server.failure_domain());
      if (statuses_[server.id()] == nullptr || statuses_[server.id()]->has_no_blob_disk()) ++down_count;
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
    if (domains.size() >= kReplicaCount) {
      for (const proto::ShardRecord* group : list_groups(map_)) check_failure_domains(*group);
    }
    for (const proto::ShardRecord& shard : map_.shards()) {
      if (shard.awaits_rebuild())
        add_group_cause("SHARD_AWAITS_REBUILD", shard, "clients wait until fsck has repaired the lost transactions");
    }
    if (map_.rebalance().is_paused()) add_cause("REBALANCE_PAUSED", "an administrator has paused all moves");
    if (const std::string& error = map_.snapshot_catalog().schedule_error(); !error.empty())
      add_cause("SNAPSHOT_FAILED", "the scheduled snapshot is overdue: {}", error);
  }

  const ClusterSnapshot& snapshot_;
  const proto::ClusterMap& map_;
  StatusIndex statuses_;
  const bool has_only_restored_logs_ = has_only_restored_logs(snapshot_);
  std::map<std::string_view, std::vector<std::string>> causes_;
  std::map<std::string_view, std::map<std::string, std::vector<uint32_t>>> group_causes_;
};

}  // namespace

std::vector<Problem> find_problems(const ClusterSnapshot& snapshot) { return HealthCheck(snapshot).find_problems(); }

}  // namespace hlfs
