#include "fsck/fsck.h"

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "cluster_map/inspection_methods.h"
#include "cluster_map/map_queries.h"
#include "cluster_map/methods.h"
#include "cluster_map/status_queries.h"
#include "common/copy_count.h"
#include "fsck/row_checker.h"
#include "replication/blob_rows.h"
#include "routing/methods.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

constexpr size_t kConcurrentShardCount = 32;
constexpr int kBlobsPerRequest = 128;
// The requests of all concurrent shards may share one disk, which then reads up to 512 MiB within one timeout.
constexpr int kVerifiedBlobsPerRequest = 4;
constexpr uint64_t kVerifiedBytesPerRequest = 16 << 20;
const CallOptions kPinCallOptions{.timeout = 3s};
const CallOptions kScanCallOptions{.timeout = 5min};
const CallOptions kVerifyCallOptions{.timeout = 2h};  // One call reads all rows of a replica.

struct Replica {
  uint32_t server = 0;
  Address address;
  std::optional<proto::PinRowsReply> snapshot;  // Absent if the replica did not answer.
  bool has_damaged_rows = false;
};

struct Shard {
  uint32_t id = 0;
  bool is_moving = false;
  std::vector<uint32_t> members;       // During a move: the voters, since the other replicas may be incomplete.
  std::vector<uint32_t> blob_holders;  // A subset of `members`.
  std::vector<Replica> replicas;
  const Replica* leader = nullptr;
};

Shard make_shard(const proto::ClusterMap& map, const proto::ShardRecord& record) {
  const std::vector<ServerId> voters = list_voters(record);
  Shard shard{record.id(),
              record.is_moving(),
              {voters.begin(), voters.end()},
              {record.members().begin(), record.members().end()}};
  for (const uint32_t server : list_hosts(record)) shard.replicas.push_back({server, map.servers(server).address()});
  return shard;
}

bool has_same_placement(const proto::ClusterMap& first, const proto::ClusterMap& second) {
  const auto serialize = [](const proto::ShardRecord& shard) { return shard.SerializeAsString(); };
  return first.tables_size() == second.tables_size() &&
         first.snapshot_catalog().deletion_count() == second.snapshot_catalog().deletion_count() &&
         std::ranges::equal(first.shards(), second.shards(), {}, serialize, serialize);
}

// One attempt: pins a snapshot of every replica, and checks those of the leaders.
class ClusterCheck {
 public:
  ClusterCheck(Runtime& runtime, RpcEndpoint& rpc, const proto::ClusterMap& map, const FsckOptions& options)
      : runtime_(runtime),
        rpc_(rpc),
        map_(map),
        options_(options),
        check_id_(runtime.generate_random()),
        row_checker_(map, {options.sort_memory_bytes, options.temporary_directory}, report_) {
    for (const proto::ShardRecord& record : map.shards()) {
      if (record.members().empty() || record.needs_bootstrap()) continue;
      shards_.push_back(make_shard(map, record));
    }
  }

  // Snapshots of a changing cluster need not agree with each other, so their violations prove nothing: kBusy.
  Task<Result<FsckReport>> run(bool is_last_attempt) {
    HLFS_CO_TRY(co_await run_on_all_shards(&ClusterCheck::pin_shard));
    if (options_.verify_content && report_.unanswered_replica_count > 0 && !is_last_attempt) {
      co_return make_error(ErrorCode::kUnreachable);
    }
    Status quiet_status = co_await run_on_all_shards(&ClusterCheck::confirm_unchanged);
    if (!has_same_placement(map_, co_await fetch_newest_map())) {
      quiet_status = make_error(ErrorCode::kBusy, "the cluster is not quiet: its map is changing");
      if (!is_last_attempt) HLFS_CO_TRY(quiet_status);
    }
    const auto busy_shard =
        std::ranges::find_if(shards_, [](const Shard& shard) { return shard.leader->snapshot->has_intents(); });
    if (busy_shard != shards_.end() && !(is_last_attempt && (quiet_status || options_.finds_suspects))) {
      co_return make_error(ErrorCode::kBusy, "the cluster is not quiet: shard {} has transactions in progress",
                           busy_shard->id);
    }
    TaskScope renewal;
    renewal.spawn(renew_snapshots());
    if (options_.verify_content && report_.unanswered_replica_count == 0) {
      HLFS_CO_TRY(co_await verify_map_group(is_last_attempt));
    }
    // This comes first, because the scan of a damaged block would end the server's process.
    if (options_.verify_content) HLFS_CO_TRY(co_await run_on_all_shards(&ClusterCheck::verify_row_copies));
    HLFS_CO_TRY(co_await run_on_all_shards(&ClusterCheck::scan_shard));
    renewal.cancel_all();
    HLFS_CO_TRY(row_checker_.finish(options_.distrusts_repairs));
    if (report_.get_violation_count() > 0 && !options_.finds_suspects) HLFS_CO_TRY(quiet_status);
    co_return report_;
  }

  // Asks the servers that have pinned a snapshot.
  Task<proto::ClusterMap> fetch_newest_map() {
    std::set<Address> addresses;
    for (const Shard& shard : shards_) {
      for (const Replica& replica : shard.replicas) {
        if (replica.snapshot) addresses.insert(replica.address);
      }
    }
    std::vector<Task<Result<proto::ServerStatus>>> tasks;
    const proto::GetServerStatusRequest request;  // The tasks refer to it.
    tasks.reserve(addresses.size());
    for (const Address& address : addresses) {
      tasks.push_back(rpc_.call(address, kGetServerStatusMethod, request, kPinCallOptions));
    }
    const auto statuses = co_await wait_for_all(std::move(tasks));
    proto::ClusterMap map = map_;
    auto status = statuses.begin();
    for (auto address = addresses.begin(); address != addresses.end(); ++address, ++status) {
      if (!*status || (*status)->map_version() <= map.version()) continue;
      const auto reply = co_await rpc_.call(*address, kGetMapMethod, {}, kPinCallOptions);
      if (reply && reply->update().map().version() > map.version()) map = reply->update().map();
    }
    co_return map;
  }

  Task<Status> release_snapshots() { return run_on_all_shards(&ClusterCheck::release_shard); }

 private:
  Task<Status> run_on_all_shards(Task<Status> (ClusterCheck::*function)(Shard&)) {
    std::vector<Task<Status>> tasks;
    tasks.reserve(shards_.size());
    for (Shard& shard : shards_) tasks.push_back((this->*function)(shard));
    for (const Status& status : co_await wait_for_all(std::move(tasks))) HLFS_CO_TRY(status);
    co_return Status{};
  }

  Task<Result<proto::PinRowsReply>> pin_replica(const Shard& shard, const Replica& replica, bool release) {
    proto::PinRowsRequest request;
    request.set_check_id(check_id_);
    request.set_shard(shard.id);
    request.set_release(release);
    co_return co_await rpc_.call(replica.address, kPinRowsMethod, request, kPinCallOptions);
  }

  // With `only_pinned`, the results are those of the replicas that have a snapshot.
  Task<std::vector<Result<proto::PinRowsReply>>> pin_replicas(const Shard& shard, bool only_pinned, bool release) {
    std::vector<Task<Result<proto::PinRowsReply>>> tasks;
    for (const Replica& replica : shard.replicas) {
      if (!only_pinned || replica.snapshot) tasks.push_back(pin_replica(shard, replica, release));
    }
    return wait_for_all(std::move(tasks));
  }

  Task<Status> pin_shard(Shard& shard) {
    const auto replies = co_await pin_replicas(shard, false, false);
    for (size_t index = 0; index < replies.size(); ++index) {
      if (has_error(replies[index], ErrorCode::kUnauthenticated)) co_return Failure(replies[index].error());
      if (!replies[index]) continue;
      Replica& replica = shard.replicas[index];
      replica.snapshot = *replies[index];
      const bool is_newest = shard.leader == nullptr || replica.snapshot->term() > shard.leader->snapshot->term();
      if (replica.snapshot->is_serving() && is_newest) shard.leader = &replica;
    }
    if (shard.leader == nullptr) co_return make_error(ErrorCode::kUnreachable, "shard {} has no leader", shard.id);
    if (shard.is_moving) {
      HLFS_CO_TRY_ASSIGN(const proto::ServerStatus status,
                         co_await rpc_.call(shard.leader->address, kGetServerStatusMethod, {}, kPinCallOptions));
      const proto::ReplicaStatus* leader = find_replica(&status, shard.id);
      if (leader == nullptr) co_return make_error(ErrorCode::kBusy, "the leader of shard {} has changed", shard.id);
      shard.members.assign(leader->voters().begin(), leader->voters().end());
      shard.blob_holders = shard.members;
      std::erase_if(shard.blob_holders, [&](uint32_t id) { return contains_id(leader->metadata_members(), id); });
    }
    count_unanswered_replicas(shard);
    co_return Status{};
  }

  void count_unanswered_replicas(const Shard& shard) {
    report_.unanswered_replica_count += std::ranges::count_if(shard.replicas, [&](const Replica& replica) {
      return !replica.snapshot && contains_id(shard.members, replica.server);
    });
  }

  // If no log has grown since all snapshots were taken, they show one instant.
  Task<Status> confirm_unchanged(Shard& shard) {
    HLFS_CO_TRY_ASSIGN(const proto::PinRowsReply reply, co_await pin_replica(shard, *shard.leader, false));
    if (reply.is_serving() && reply.last_index() == shard.leader->snapshot->snapshot_index()) co_return Status{};
    co_return make_error(ErrorCode::kBusy, "the cluster is not quiet: shard {} is changing", shard.id);
  }

  // A failed renewal shows as kSnapshotExpired in a later scan.
  Task<Status> renew_shard(Shard& shard) {
    co_await pin_replicas(shard, true, false);
    co_return Status{};
  }

  // A snapshot that is not released expires.
  Task<Status> release_shard(Shard& shard) {
    co_await pin_replicas(shard, true, true);
    co_return Status{};
  }

  Task<> renew_snapshots() {
    while (true) {
      co_await sleep_for(runtime_, kSnapshotPinLifetime / 4);
      co_await run_on_all_shards(&ClusterCheck::renew_shard);
    }
  }

  Task<Status> scan_shard(Shard& shard) {
    const ScopeGuard permit = co_await scan_permits_.acquire();
    std::vector<const Replica*> followers;
    for (const Replica& replica : shard.replicas) {
      if (!options_.compare_replicas || &replica == shard.leader) continue;
      if (replica.snapshot && !replica.has_damaged_rows &&
          replica.snapshot->snapshot_index() == shard.leader->snapshot->snapshot_index()) {
        followers.push_back(&replica);
      } else {
        ++report_.uncompared_replica_count;
      }
    }
    fsck::ShardChecker checker = row_checker_.create_shard_checker(shard.id);
    // The other keys below 0x20 belong to the replication layer.
    HLFS_CO_TRY(co_await scan_interval(shard, followers, kBlobRowsBegin, kBlobRowsEnd, checker));
    HLFS_CO_TRY(co_await scan_interval(shard, followers, "\x20", "\xff", checker));
    checker.finish();
    if (options_.finds_suspects) co_return Status{};
    std::vector<Task<Status>> tasks;
    for (const Replica& replica : shard.replicas) {
      if (replica.snapshot) tasks.push_back(count_unreferenced_blobs(shard, replica));
    }
    for (const Status& status : co_await wait_for_all(std::move(tasks))) HLFS_CO_TRY(status);
    co_return Status{};
  }

  Task<Status> scan_interval(const Shard& shard, const std::vector<const Replica*>& followers, std::string_view begin,
                             std::string_view end, fsck::ShardChecker& checker) {
    proto::ScanRowsRequest request;
    request.set_check_id(check_id_);
    request.set_shard(shard.id);
    request.set_snapshot_index(shard.leader->snapshot->snapshot_index());
    request.set_begin(std::string(begin));
    request.set_end(std::string(end));
    while (!request.begin().empty()) {
      HLFS_CO_TRY_ASSIGN(const proto::ScanRowsReply page,
                         co_await rpc_.call(shard.leader->address, kScanRowsMethod, request, kScanCallOptions));
      for (int index = 0; index < std::min(page.keys_size(), page.values_size()); ++index) {
        checker.add_row(page.keys(index), page.values(index));
      }
      for (const Replica* follower : followers) HLFS_CO_TRY(co_await compare_page(*follower, request, page));
      const bool checks_blobs = begin == kBlobRowsBegin && !options_.finds_suspects;
      for (int index = 0; checks_blobs && index < page.values_size(); index += blobs_per_request_) {
        HLFS_CO_TRY(co_await check_blob_copies(shard, page, index));
      }
      if (begin == kBlobRowsBegin && options_.finds_lost_blobs &&
          map_.shards(static_cast<int>(shard.id)).awaits_rebuild()) {
        HLFS_CO_TRY(co_await find_lost_blobs(shard, page, checker));
      }
      request.set_begin(page.next_key());
    }
    co_return Status{};
  }

  Task<Status> compare_page(const Replica& follower, proto::ScanRowsRequest request, const proto::ScanRowsReply& page) {
    request.set_is_digest_only(true);
    HLFS_CO_TRY_ASSIGN(const proto::ScanRowsReply reply,
                       co_await rpc_.call(follower.address, kScanRowsMethod, request, kScanCallOptions));
    if (reply.digest() != page.digest() || reply.next_key() != page.next_key()) {
      report_.add_violation("replica_mismatch", "shard={} server={} in the page from key={}", request.shard(),
                            follower.server, fsck::quote_bytes(request.begin()));
    }
    co_return Status{};
  }

  Task<Status> check_blob_copies(const Shard& shard, const proto::ScanRowsReply& page, int first_index) {
    proto::CheckBlobsRequest request;
    request.set_shard(shard.id);
    request.set_snapshot_index(shard.leader->snapshot->snapshot_index());
    request.set_verify_content(options_.verify_content);
    for (int index = first_index; index < std::min(first_index + blobs_per_request_, page.values_size()); ++index) {
      if (const auto blob = decode_blob_row(page.values(index))) *request.add_blobs() = *blob;
    }
    std::vector<Task<Result<proto::CheckBlobsReply>>> tasks;
    std::vector<uint32_t> servers;  // For each task.
    for (const Replica& replica : shard.replicas) {
      if (!replica.snapshot) continue;
      tasks.push_back(rpc_.call(replica.address, kCheckBlobsMethod, request, kScanCallOptions));
      servers.push_back(replica.server);
    }
    std::map<uint32_t, std::set<int>> missing_indexes;  // By server.
    for (size_t task_index = 0; const auto& reply : co_await wait_for_all(std::move(tasks))) {
      HLFS_CO_TRY(reply);
      missing_indexes[servers[task_index++]] = {reply->missing_indexes().begin(), reply->missing_indexes().end()};
    }
    for (int index = 0; index < request.blobs_size(); ++index) {
      const auto is_missing_on = [&](uint32_t server) {
        return missing_indexes.contains(server) && missing_indexes.at(server).contains(index);
      };
      const CopyCount count = count_copies(shard.replicas, std::ssize(shard.blob_holders), [&](const Replica& replica) {
        if (!replica.snapshot) return CopyState::kUnverified;  // Also a learner may have been a blob holder.
        return is_missing_on(replica.server) ? CopyState::kAbsent : CopyState::kVerified;
      });
      const proto::BlobId& id = request.blobs(index).id();
      if (!count.may_have_majority()) {
        report_.add_violation("blob_without_majority", "shard={} blob={}.{} is on {} of {} replicas ({} answered)",
                              shard.id, id.term(), id.sequence(), count.verified_count, shard.blob_holders.size(),
                              servers.size());
      } else if (count.verified_count == 0) {
        std::vector<uint32_t> silent_servers;
        for (const Replica& replica : shard.replicas) {
          if (!replica.snapshot) silent_servers.push_back(replica.server);
        }
        co_return make_error(ErrorCode::kUnreachable, "only servers {} may have blob {}.{} of shard {}; start them",
                             fmt::join(silent_servers, ", "), id.term(), id.sequence(), shard.id);
      } else if (std::ranges::any_of(shard.blob_holders, is_missing_on)) {
        ++report_.pending_counts["blob_copy"];
      }
    }
    co_return Status{};
  }

  // The older copies of a restore are discarded after the rebuild, so that is the last time to replace a damaged blob.
  Task<Status> find_lost_blobs(const Shard& shard, const proto::ScanRowsReply& page, fsck::ShardChecker& checker) {
    const bool is_restore = map_.shards(static_cast<int>(shard.id)).keeps_older_copies();
    const auto& selection = options_.blobs_to_verify;
    proto::CheckBlobsRequest lookup;
    proto::CheckBlobsRequest verification;
    verification.set_verify_content(true);
    uint64_t byte_count = 0;
    for (const std::string& value : page.values()) {
      const auto blob = decode_blob_row(value);
      if (!blob) continue;
      if (!is_restore || (selection && !selection->contains({shard.id, blob->id().term(), blob->id().sequence()}))) {
        *lookup.add_blobs() = *blob;
        continue;
      }
      *verification.add_blobs() = *blob;
      byte_count += blob->size();
      if (byte_count < kVerifiedBytesPerRequest && verification.blobs_size() < kBlobsPerRequest) continue;
      HLFS_CO_TRY(co_await record_lost_blobs(shard, verification, checker));
      verification.clear_blobs();
      byte_count = 0;
    }
    HLFS_CO_TRY(co_await record_lost_blobs(shard, std::move(verification), checker));
    co_return co_await record_lost_blobs(shard, std::move(lookup), checker);
  }

  // Asks the leader, and then those replicas from which it fetches blobs.
  Task<Status> record_lost_blobs(const Shard& shard, proto::CheckBlobsRequest request, fsck::ShardChecker& checker) {
    std::vector<const Replica*> replicas{shard.leader};
    for (const Replica& replica : shard.replicas) {
      const bool is_member = has_voter(map_.shards(static_cast<int>(shard.id)), replica.server) ||
                             contains_id(shard.members, replica.server);
      if (replica.snapshot && is_member && &replica != shard.leader) replicas.push_back(&replica);
    }
    request.set_shard(shard.id);
    request.set_snapshot_index(shard.leader->snapshot->snapshot_index());
    for (size_t index = 0; index < replicas.size() && !request.blobs().empty(); ++index) {
      HLFS_CO_TRY_ASSIGN(const proto::CheckBlobsReply reply,
                         co_await rpc_.call(replicas[index]->address, kCheckBlobsMethod, request, kScanCallOptions));
      const auto blobs = std::exchange(*request.mutable_blobs(), {});
      for (const uint32_t missing_index : reply.missing_indexes())
        *request.add_blobs() = blobs.at(static_cast<int>(missing_index));
      request.set_snapshot_index(UINT64_MAX);  // A log that a restore has abandoned proves no deletion.
    }
    for (const proto::BlobReference& blob : request.blobs()) checker.record_lost_blob(blob.id());
    co_return Status{};
  }

  Task<Status> verify_row_copies(Shard& shard) {
    const ScopeGuard permit = co_await scan_permits_.acquire();
    proto::VerifyRowsRequest request;
    request.set_shard(shard.id);
    std::vector<Task<Result<proto::VerifyRowsReply>>> tasks;
    std::vector<Replica*> replicas;
    for (Replica& replica : shard.replicas) {
      if (!replica.snapshot) continue;
      replicas.push_back(&replica);
      tasks.push_back(rpc_.call(replica.address, kVerifyRowsMethod, request, kVerifyCallOptions));
    }
    size_t damaged_count = 0;
    for (size_t index = 0; const auto& reply : co_await wait_for_all(std::move(tasks))) {
      HLFS_CO_TRY(reply);
      replicas[index++]->has_damaged_rows = reply->is_damaged();
      damaged_count += reply->is_damaged();
    }
    if (shard.leader != nullptr && shard.leader->has_damaged_rows) {
      co_return make_error(ErrorCode::kBusy, "server {} leads shard {} with damaged rows; see `hlfs status`",
                           shard.leader->server, shard.id);
    }
    if (2 * damaged_count >= shard.replicas.size()) {
      report_.add_violation("rows_without_majority", "shard={} has damaged rows on {} of {} replicas", shard.id,
                            damaged_count, shard.replicas.size());
    } else if (damaged_count > 0) {
      report_.pending_counts["row_copy"] += damaged_count;
    }
    co_return Status{};
  }

  // Its rows are not scanned, so the snapshots only identify the leader and the replicas that answer.
  Task<Status> verify_map_group(bool is_last_attempt) {
    Shard group = make_shard(map_, map_.map_group());
    const Status status = co_await pin_shard(group);
    HLFS_CO_TRY(co_await release_shard(group));
    // The files are served without a leader of the map group, so they are verified without one too.
    if (group.leader == nullptr && has_error(status, ErrorCode::kUnreachable)) {
      count_unanswered_replicas(group);
    } else {
      HLFS_CO_TRY(status);
    }
    if (report_.unanswered_replica_count > 0 && !is_last_attempt) co_return make_error(ErrorCode::kUnreachable);
    co_return co_await verify_row_copies(group);
  }

  Task<Status> count_unreferenced_blobs(const Shard& shard, const Replica& replica) {
    proto::CountUnreferencedBlobsRequest request;
    request.set_shard(shard.id);
    do {
      HLFS_CO_TRY_ASSIGN(const proto::CountUnreferencedBlobsReply reply,
                         co_await rpc_.call(replica.address, kCountUnreferencedBlobsMethod, request, kScanCallOptions));
      if (reply.blob_count() > 0) report_.pending_counts["unreferenced_blob_file"] += reply.blob_count();
      request.set_first_partition(reply.next_partition());
    } while (request.first_partition() != 0);
    co_return Status{};
  }

  Runtime& runtime_;
  RpcEndpoint& rpc_;
  const proto::ClusterMap& map_;
  const FsckOptions& options_;
  const int blobs_per_request_ = options_.verify_content ? kVerifiedBlobsPerRequest : kBlobsPerRequest;
  uint64_t check_id_;
  std::vector<Shard> shards_;
  Semaphore scan_permits_{kConcurrentShardCount};
  FsckReport report_;
  fsck::RowChecker row_checker_;
};

// A replica that closes, as before a rebuild, cancels its disk jobs.
bool is_retryable(ErrorCode code) {
  return !is_permanent(code) || code == ErrorCode::kBusy || code == ErrorCode::kSnapshotExpired ||
         code == ErrorCode::kCanceled;
}

}  // namespace

Task<Result<FsckReport>> check_file_system(Runtime& runtime, RpcEndpoint& rpc, proto::ClusterMap map,
                                           FsckOptions options) {
  const Instant deadline = runtime.get_time() + options.quiet_timeout;
  Backoff backoff(runtime, 20ms, 500ms);
  while (true) {
    const bool is_last_attempt = runtime.get_time() >= deadline;
    ClusterCheck check(runtime, rpc, map, options);
    Result<FsckReport> result = co_await check.run(is_last_attempt);
    co_await check.release_snapshots();
    if (result || is_last_attempt) co_return result;
    co_await backoff.wait();
    proto::ClusterMap newest_map = co_await check.fetch_newest_map();
    // A move deletes replicas, also pinned ones.
    if (!is_retryable(result.error().code) && has_same_placement(map, newest_map)) co_return result;
    map = std::move(newest_map);
  }
}

}  // namespace hlfs
