#include "rebalance/handoff.h"

#include "common/event_counter.h"
#include "layout/layout_table.h"
#include "layout/narrow_layout.h"
#include "namespace/grants.h"
#include "namespace/inode.h"
#include "rebalance/actions.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumSourceCount = 16;
constexpr double kHandoffCost =
    3;  // Relative to a move: a handoff has intents on up to 16 holders and their successors.

std::vector<AddressedAction> plan_releases(FileId directory_id, const Grants& grants, const proto::LayoutTable& table) {
  std::vector<AddressedAction> releases;
  for (const auto& [holder, buckets] : grants) {
    const BucketSet lost_buckets = buckets - get_owned_buckets(table, holder);
    if (lost_buckets.empty()) continue;
    proto::Action::ReleaseBuckets& release =
        *releases.emplace_back(holder, proto::Action()).second.mutable_release_buckets();
    release.set_directory_id(directory_id);
    *release.mutable_buckets() = lost_buckets.to_proto();
  }
  return releases;
}

// Moves the released buckets within `grants`. A shard that would receive no entry gets no grant.
std::vector<AddressedAction> plan_adoptions(ShardId home, const proto::Attributes& directory,
                                            std::vector<PrepareResult>& releases, const proto::LayoutTable& table,
                                            Grants& grants) {
  const FileId directory_id{directory.file_id()};
  BucketSet released_buckets;
  std::map<ShardId, proto::Action> actions;
  for (PrepareResult& release : releases) {
    const BucketSet buckets(release.result.buckets());
    released_buckets = released_buckets | buckets;
    grants[release.shard] = grants[release.shard] - buckets;
    for (proto::NamedEntry& entry : *release.result.mutable_entries()) {
      const ShardId owner = find_owner(table, get_bucket(hash_name(directory_id, entry.name())));
      *actions[owner].mutable_adopt_buckets()->add_entries() = std::move(entry);
    }
  }
  std::vector<AddressedAction> adoptions;
  for (auto& [owner, action] : actions) {
    const BucketSet buckets = released_buckets & get_owned_buckets(table, owner);
    grants[owner] = grants[owner] | buckets;
    action.mutable_adopt_buckets()->set_directory_id(directory_id);
    action.mutable_adopt_buckets()->set_directory_home(home);
    action.mutable_adopt_buckets()->set_is_narrow(is_narrow(directory));
    *action.mutable_adopt_buckets()->mutable_buckets() = buckets.to_proto();
    adoptions.emplace_back(owner, std::move(action));
  }
  return adoptions;
}

bool fits_log_entry(const std::vector<PrepareResult>& releases) {
  size_t byte_count = 0;
  for (const PrepareResult& release : releases) {
    for (const proto::NamedEntry& entry : release.result.entries()) byte_count += estimate_handoff_bytes(entry);
  }
  return byte_count <= kMaximumHandoffBytes;
}

// Runs one transaction. Returns true if the directory then needs no other.
Task<Result<bool>> hand_off_batch(Coordinator& coordinator, FileId directory_id,
                                  const proto::LayoutTable& cluster_table, size_t source_count, Timestamp priority) {
  Shard& shard = coordinator.get_shard();
  Batch rows(shard.store);
  Transaction transaction(coordinator, rows, priority, 0);

  // 1. Lock the grants, which also keeps the directory from moving or being removed.
  HLFS_CO_TRY(co_await transaction.acquire_locks({make_grants_lock(directory_id)}));
  const std::optional<Inode> planned_directory = Inode::find(rows, directory_id);
  if (!planned_directory || !planned_directory->has_name() ||
      planned_directory->row.attributes().layout_epoch() > cluster_table.epoch()) {
    co_return true;
  }
  const proto::Attributes& attributes = planned_directory->row.attributes();
  const proto::LayoutTable table = make_directory_table(cluster_table, attributes);
  const Grants old_grants = read_grants(rows, directory_id);
  co_await shard.reach_step("handoff.switched", directory_id);

  // 2. The old holders lock a batch of buckets and return their entries, which therefore need no validation.
  std::vector<AddressedAction> releases = plan_releases(directory_id, old_grants, table);
  releases.resize(std::min(releases.size(), source_count));
  HLFS_CO_TRY_ASSIGN(std::vector<PrepareResult> released, co_await transaction.prepare_all(std::move(releases)));
  if (!fits_log_entry(released)) co_return make_error(ErrorCode::kTooLarge);
  co_await shard.reach_step("handoff.released", directory_id);

  // 3. The new holders store them in their intents.
  Grants grants = old_grants;
  HLFS_CO_TRY(co_await transaction.prepare_all(plan_adoptions(shard.id, attributes, released, table, grants)));
  co_await shard.reach_step("handoff.prepared", directory_id);

  // 4. Decide. The first decision also switches the directory, so a small one is never between two tables.
  HLFS_CO_TRY(co_await transaction.acquire_locks({make_inode_lock(directory_id)}));
  Inode directory = Inode::find(rows, directory_id).value();
  for (const auto& [holder, buckets] : grants) {
    const auto old_grant = old_grants.find(holder);
    if (old_grant == old_grants.end() || old_grant->second != buckets) save_grant(rows, directory_id, holder, buckets);
  }
  for (const PrepareResult& release : released) directory.record_entry_change(release.result.modified_time());
  const bool is_settled = plan_releases(directory_id, grants, table).empty();
  directory.get_attributes().set_layout_epoch(table.epoch());
  if (is_settled) directory.row.set_settled_epoch(table.epoch());
  directory.row.set_grant_version(directory.row.grant_version() + 1);
  directory.save(rows);
  transaction.commit();
  count_event<"handoff.committed">();
  co_await rows.wait_until_committed();
  co_await shard.reach_step("handoff.committed", directory_id);
  co_return is_settled;
}

}  // namespace

Task<Status> update_layout(Coordinator& coordinator, Throttle& throttle, FileId directory_id, LayoutEpoch epoch) {
  Shard& shard = coordinator.get_shard();
  HLFS_CO_TRY_ASSIGN(const proto::LayoutTable* table, get_table(shard, epoch));
  const ClusterMapHandle map = shard.router.get_maps().get_map();  // Owns the table.
  size_t source_count = kMaximumSourceCount;
  while (!throttle.is_paused()) {
    co_await throttle.wait_for_turn(kHandoffCost);
    const Instant start_time = shard.runtime.get_time();
    const auto run_attempt = [&](Timestamp priority) {
      return hand_off_batch(coordinator, directory_id, *table, source_count, priority);
    };
    const Result<bool> is_finished = co_await retry_conflicts(shard, run_attempt);
    if (has_error(is_finished, ErrorCode::kTooLarge) && std::exchange(source_count, 1) > 1) continue;
    HLFS_CO_TRY(is_finished);
    if (*is_finished) break;
    // Grants and listings of this directory get at least half of the time.
    co_await sleep_for(shard.runtime, shard.runtime.get_time() - start_time);
  }
  co_return Status{};
}

}  // namespace hlfs
