#include "admin/cluster_restore.h"

#include "admin/restore_plan.h"
#include "cluster_map/map_queries.h"
#include "cluster_map/methods.h"
#include "routing/map_identity.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

// For a server that was started just before the command to listen.
constexpr Duration kAbsenceTimeout = 10s;
constexpr Duration kRequestTimeout = 10s;
constexpr Duration kBlobQueryTimeout = 30min;  // The queries of all concurrent shards may wait for one disk.
constexpr size_t kConcurrentShardCount = 16;

class RestoreCoordinator {
 public:
  RestoreCoordinator(Runtime& runtime, AdminClient& admin, RestoreOptions options)
      : runtime_(runtime), admin_(admin), options_(options), deadline_(runtime.get_time() + options.timeout) {
    summary_.history_id = std::max<uint64_t>(runtime.generate_random(), 1);
  }

  Task<Result<RestoreSummary>> run_restore() {
    HLFS_CO_TRY(co_await wait_for_servers());
    HLFS_CO_TRY(co_await suspend_servers());
    HLFS_CO_TRY(co_await select_logs());
    const ClusterRestorePlan plan = plan_restore(map_, replies_, selected_logs_, summary_.history_id);
    HLFS_CO_TRY(co_await commit_plan(plan));
    co_await distribute_map(plan.map);
    HLFS_CO_TRY(admin_.get_maps().replace_map(plan.map));
    if (!summary_.absent_servers.empty()) {
      HLFS_CO_TRY(co_await admin_.recover_without(summary_.absent_servers, deadline_ - runtime_.get_time()));
    }
    HLFS_CO_TRY(co_await admin_.change_cluster({}, deadline_ - runtime_.get_time()));
    HLFS_CO_TRY(co_await admin_.wait_until_serving(deadline_ - runtime_.get_time()));
    HLFS_CO_TRY(co_await supersede_lost_tables(plan.map.tables_size()));
    co_return summary_;
  }

  // A shard's log can be ahead of every stored map. Its directories then follow a table that no copy has.
  Task<Status> supersede_lost_tables(uint64_t restored_epoch) {
    for (Backoff backoff(runtime_, 10ms, 200ms);; co_await backoff.wait()) {
      HLFS_CO_TRY_ASSIGN(const ClusterSnapshot snapshot, co_await admin_.collect_snapshot());
      uint64_t epoch = 0;
      const auto add_report = [&epoch](const proto::ClusterMap& map, const LeaderView& leader) {
        if (leader.report != nullptr) epoch = std::max<uint64_t>(epoch, leader.report->state().adopted_epoch());
        return leader.report != nullptr || map.tables().empty();
      };
      if (!holds_for_all_shards(*snapshot.map, index_statuses(snapshot), add_report)) {
        if (runtime_.get_time() < deadline_) continue;
        co_return make_error(ErrorCode::kTimeout, "a shard has lost its leader; repeat the command");
      }
      if (epoch <= restored_epoch) co_return Status();
      proto::ChangeClusterRequest request;
      request.set_minimum_epoch(epoch + 1);
      co_return co_await admin_.change_cluster(std::move(request), deadline_ - runtime_.get_time());
    }
  }

 private:
  Status accept_absence(ServerId server, const Error& cause) {
    summary_.absent_servers.push_back(server);
    if (options_.accepts_data_loss) return {};
    return make_error(ErrorCode::kUnreachable,
                      "server {} may have the newest copy of a shard, but: {}. Start it, or add --accept-data-loss to "
                      "discard its copies",
                      server, describe_error(cause));
  }

  Status require_consent(const std::set<ServerId>& servers_without_log) const {
    std::vector<std::string> losses;
    if (!summary_.empty_shards.empty()) {
      losses.push_back(fmt::format("no server has a copy of shards {}", fmt::join(summary_.empty_shards, ", ")));
    }
    if (!summary_.shards_with_lost_logs.empty()) {
      losses.push_back(fmt::format(
          "shards {} may lack writes from before the backup, because their logs on servers {} are missing or damaged",
          fmt::join(summary_.shards_with_lost_logs, ", "), fmt::join(servers_without_log, ", ")));
    }
    if (!summary_.shards_with_outdated_logs.empty()) {
      losses.push_back(fmt::format(
          "shards {} may lack writes from before the backup, because only their older copies have all their content",
          fmt::join(summary_.shards_with_outdated_logs, ", ")));
    }
    if (losses.empty() || options_.accepts_data_loss) return {};
    return make_error(ErrorCode::kNotFound,
                      "{}. The servers are suspended: restore further data directories, each into an empty directory, "
                      "and repeat the command, or add --accept-data-loss to continue without those files",
                      fmt::join(losses, "; "));
  }

  // Changes no log, so that a refusal discards nothing.
  Task<Status> select_logs() {
    std::set<ServerId> servers_without_log;
    std::vector<Task<Status>> selections;
    for (const proto::ShardRecord* group : list_groups(map_)) {
      const ShardId shard{group->id()};
      GroupCopies copies = find_group_copies(replies_, shard);
      if (!copies.candidates.empty()) selected_logs_[shard] = copies.candidates.front();
      if (shard == kMapShard || group->needs_bootstrap()) continue;
      if (copies.candidates.empty()) summary_.empty_shards.push_back(shard);
      if (copies.may_lack_writes) {
        summary_.shards_with_lost_logs.push_back(shard);
        servers_without_log.insert(copies.voters_without_log.begin(), copies.voters_without_log.end());
      }
      if (copies.candidates.size() > 1) selections.push_back(select_log(*group, std::move(copies.candidates)));
    }
    const Instant start_time = runtime_.get_time();
    for (const Status& status : co_await wait_for_all(std::move(selections))) HLFS_CO_TRY(status);
    deadline_ += runtime_.get_time() - start_time;
    std::ranges::sort(summary_.shards_with_older_logs);
    std::ranges::sort(summary_.shards_with_outdated_logs);
    co_return require_consent(servers_without_log);
  }

  // Selects the longest of the logs with the fewest lost blobs; one that may be outdated must have none.
  // The rebuild reports the files of those that remain.
  Task<Status> select_log(const proto::ShardRecord& group, std::vector<LogCandidate> candidates) {
    const ScopeGuard permit = co_await scan_permits_.acquire();
    uint64_t minimum_count = UINT64_MAX;
    size_t selected_index = 0;
    for (size_t index = 0; index < candidates.size() && minimum_count > 0; ++index) {
      const uint64_t limit = candidates[index].may_be_outdated ? 1 : minimum_count;
      const Result<uint64_t> count = co_await count_lost_blobs(group, candidates[index].servers.front(), limit);
      if (has_error(count, ErrorCode::kCorruption)) continue;
      HLFS_CO_TRY(count);
      if (*count >= limit) continue;
      minimum_count = *count;
      selected_index = index;
    }
    if (candidates[selected_index].may_be_outdated) summary_.shards_with_outdated_logs.emplace_back(group.id());
    selected_logs_[ShardId{group.id()}] = std::move(candidates[selected_index]);
    if (selected_index > 0) summary_.shards_with_older_logs.emplace_back(group.id());
    co_return Status();
  }

  // Counts the blobs that the log of `server` references and that no server has, until the count reaches `limit`.
  Task<Result<uint64_t>> count_lost_blobs(const proto::ShardRecord& group, ServerId server, uint64_t limit) {
    std::vector<ServerId> peers;
    for (const auto& [id, reply] : replies_) {
      const bool has_replica = std::ranges::count(reply.logs(), group.id(), &proto::LogSummary::shard) > 0;
      if (id != server && has_replica) peers.push_back(id);
    }
    proto::RestoreRequest scan;
    scan.mutable_blob_query()->set_shard(group.id());
    proto::RestoreRequest search = scan;
    scan.mutable_blob_query()->set_begin("");
    uint64_t count = 0;
    do {
      HLFS_CO_TRY_ASSIGN(proto::RestoreReply reply, co_await call_server(server, scan));
      scan.mutable_blob_query()->set_begin(reply.blob_query().next_key());
      for (size_t index = 0; index < peers.size() && !reply.blob_query().missing_blobs().empty(); ++index) {
        *search.mutable_blob_query()->mutable_blobs() = reply.blob_query().missing_blobs();
        HLFS_CO_TRY_ASSIGN(reply, co_await call_server(peers[index], search));
      }
      count += reply.blob_query().missing_blobs_size();
    } while (!scan.blob_query().begin().empty() && count < limit);
    co_return count;
  }

  // Changes nothing, so that a refusal leaves a running cluster as it was.
  Task<Status> wait_for_servers() {
    const Instant absence_time = std::min(deadline_, runtime_.get_time() + kAbsenceTimeout);
    for (Backoff backoff(runtime_, 10ms, 200ms);; co_await backoff.wait()) {
      Result<ClusterSnapshot> result = co_await admin_.collect_snapshot();
      if (has_error(result, ErrorCode::kUnreachable) && runtime_.get_time() < absence_time) continue;
      HLFS_CO_TRY_ASSIGN(const ClusterSnapshot snapshot, std::move(result));
      map_ = *snapshot.map;
      std::vector<ServerId> absent_servers;
      for (const proto::ServerRecord& server : map_.servers()) {
        if (!is_removed(server) && !snapshot.servers[server.id()]) absent_servers.emplace_back(server.id());
      }
      if (!absent_servers.empty() && runtime_.get_time() < absence_time) continue;
      for (const ServerId id : absent_servers) HLFS_CO_TRY(accept_absence(id, snapshot.servers[id].error()));
      co_return Status();
    }
  }

  Task<Result<proto::RestoreReply>> call_server(ServerId server, proto::RestoreRequest request) {
    request.set_recipient(server);
    request.set_history_id(summary_.history_id);
    request.set_base_history_id(get_history_id(map_));
    request.set_creation_id(map_.creation_id());
    request.set_known_map_version(map_.version());
    const Address address = find_server(map_, server)->address();
    const Duration timeout = request.has_blob_query() ? kBlobQueryTimeout : kRequestTimeout;
    const Instant deadline = request.has_blob_query() ? runtime_.get_time() + options_.timeout : deadline_;
    for (Backoff backoff(runtime_, 10ms, 200ms);; co_await backoff.wait()) {
      auto reply = co_await admin_.get_rpc().call(address, kRestoreMethod, request, {.timeout = timeout});
      if (reply) co_return reply;
      if (has_error(reply, ErrorCode::kUnauthenticated)) co_return reply;
      if (!is_permanent(reply.error().code) && runtime_.get_time() < deadline) continue;
      co_return make_error(reply.error().code, "server {}: {}. The restore is unfinished; repeat the command", server,
                           describe_error(reply.error()));
    }
  }

  // A reply with a newer map may name further servers, which the next round suspends.
  Task<Status> suspend_servers() {
    for (ServerId next_id; std::cmp_less(next_id.value, map_.servers_size());) {
      std::vector<ServerId> ids;
      std::vector<Task<Result<proto::RestoreReply>>> calls;
      for (; std::cmp_less(next_id.value, map_.servers_size()); ++next_id.value) {
        if (is_removed(*find_server(map_, next_id)) || contains_id(summary_.absent_servers, next_id)) continue;
        calls.push_back(call_server(ids.emplace_back(next_id), {}));
      }
      auto replies = co_await wait_for_all(std::move(calls));
      for (size_t index = 0; index < ids.size(); ++index) {
        HLFS_CO_TRY(replies[index]);
        if (replies[index]->map().version() > map_.version()) map_ = replies[index]->map();
        replies_[ids[index]] = std::move(*replies[index]);
      }
    }
    if (std::ranges::any_of(replies_, [](const auto& item) { return item.second.has_server_id(); })) co_return Status();
    co_return make_error(ErrorCode::kNotFound, "the data directories of all members are empty");
  }

  // One server commits, and only if no later restore has suspended it. So of concurrent restores, one at most commits.
  Task<Status> commit_plan(const ClusterRestorePlan& plan) {
    proto::RestoreRequest request;
    std::vector<Task<Result<proto::RestoreReply>>> calls;
    for (const auto& [server, server_plan] : plan.server_plans) {
      *request.mutable_plan() = server_plan;
      calls.push_back(call_server(server, request));
    }
    for (const Result<proto::RestoreReply>& reply : co_await wait_for_all(std::move(calls))) HLFS_CO_TRY(reply);
    *request.mutable_map() = plan.map;
    HLFS_CO_TRY(co_await call_server(plan.server_plans.begin()->first, request));
    co_return Status();
  }

  // A member that misses this fetches the map. The other seed addresses may be servers that joined after the copies.
  Task<> distribute_map(const proto::ClusterMap& map) {
    std::set<Address> addresses(admin_.get_seed_addresses().begin(), admin_.get_seed_addresses().end());
    for (const proto::ServerRecord& server : map.servers()) {
      if (!is_removed(server)) addresses.insert(server.address());
    }
    std::vector<Task<Result<proto::EmptyReply>>> calls;
    calls.reserve(addresses.size());
    for (const Address& address : addresses) {
      calls.push_back(admin_.get_rpc().call(address, kAnnounceHistoryMethod, map, {.timeout = 2s}));
    }
    std::ignore = co_await wait_for_all(std::move(calls));
  }

  Runtime& runtime_;
  AdminClient& admin_;
  const RestoreOptions options_;
  Instant deadline_;
  proto::ClusterMap map_;  // The newest one of the restored history.
  RestoreReplies replies_;
  std::map<ShardId, LogCandidate> selected_logs_;
  Semaphore scan_permits_{kConcurrentShardCount};
  RestoreSummary summary_;
};

}  // namespace

bool has_only_restored_logs(const ClusterSnapshot& snapshot) {
  const auto is_restored = [](const Result<proto::ServerStatus>& status) { return status && status->is_restored(); };
  const auto may_be_current = [](const Result<proto::ServerStatus>& status) {
    return status && !status->is_restored() &&
           (status->is_starting() || std::ranges::any_of(status->replicas(), &proto::ReplicaStatus::last_index));
  };
  return std::ranges::any_of(snapshot.servers, is_restored) && std::ranges::none_of(snapshot.servers, may_be_current);
}

Status check_no_restore_required(const ClusterSnapshot& snapshot) {
  const auto is_down = [&snapshot](const proto::ServerRecord& server) {
    return !is_removed(server) && !snapshot.servers[server.id()];
  };
  if (!has_only_restored_logs(snapshot) || std::ranges::any_of(snapshot.map->servers(), is_down)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the servers are running, but their data directories are restored copies. To continue from them: "
                    "hlfs cluster restore");
}

Task<Result<RestoreSummary>> restore_cluster(Runtime& runtime, AdminClient& admin, RestoreOptions options) {
  RestoreCoordinator coordinator(runtime, admin, options);
  co_return co_await coordinator.run_restore();
}

}  // namespace hlfs
