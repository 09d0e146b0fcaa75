#include "rebalance/handoff.h"

#include <span>

#include "common/event_counter.h"
#include "layout/layout_table.h"
#include "layout/narrow_layout.h"
#include "namespace/directory_times.h"
#include "namespace/grants.h"
#include "namespace/inode.h"
#include "rebalance/action_group.h"
#include "rebalance/actions.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumSourceCount = 32;
// The cost of a transaction for one directory; as a member of a batch it costs 1.
constexpr size_t kUnbatchedCost = 4;

// One directory's part of a transaction.
struct Handoff {
  FileId directory_id;
  bool is_narrow;
  proto::LayoutTable table;  // From make_directory_table().
  Grants old_grants;
  Grants grants = old_grants;
  size_t release_count = 0;
  std::span<PrepareResult> releases;
  bool moves_files = false;
  BucketSet excluded_buckets;  // They stay with their holders for now.
};

std::vector<AddressedAction> plan_releases(FileId directory_id, const Grants& grants, const proto::LayoutTable& table,
                                           const BucketSet& excluded_buckets = {}) {
  std::vector<AddressedAction> releases;
  for (const auto& [holder, buckets] : grants) {
    const BucketSet lost_buckets = buckets - get_owned_buckets(table, holder) - excluded_buckets;
    if (lost_buckets.empty()) continue;
    proto::Action::ReleaseBuckets& release =
        *releases.emplace_back(holder, proto::Action()).second.mutable_release_buckets();
    release.set_directory_id(directory_id);
    *release.mutable_buckets() = lost_buckets.to_proto();
  }
  return releases;
}

// Fails if only buckets for `full_shards` remain.
Status exclude_full_shards(Handoff& handoff, const std::set<ShardId>& full_shards) {
  if (full_shards.empty()) return {};
  for (const ShardId shard : full_shards) {
    handoff.excluded_buckets = handoff.excluded_buckets | get_owned_buckets(handoff.table, shard);
  }
  if (!plan_releases(handoff.directory_id, handoff.old_grants, handoff.table, handoff.excluded_buckets).empty())
    return {};
  return make_error(ErrorCode::kNoSpace, "shard {} has no free space", *full_shards.begin());
}

// Moves the released buckets within handoff.grants. A shard that would receive no entry gets no grant.
std::vector<AddressedAction> plan_adoptions(ShardId home, Handoff& handoff) {
  const FileId directory_id = handoff.directory_id;
  const proto::LayoutTable& table = handoff.table;
  Grants& grants = handoff.grants;
  BucketSet released_buckets;
  std::map<ShardId, proto::Action> actions;
  for (PrepareResult& release : handoff.releases) {
    const BucketSet buckets(release.result.buckets());
    HLFS_CHECK((buckets - grants[release.shard]).empty(),
               "directory_id={}: shard {} released buckets outside its grant", directory_id, release.shard);
    HLFS_CHECK((buckets & released_buckets).empty(), "directory_id={} has a bucket with two holders", directory_id);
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
    action.mutable_adopt_buckets()->set_is_narrow(handoff.is_narrow);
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

// The first decision also switches the directory, so a small one is never between two tables.
void save_handoff(Batch& rows, const Handoff& handoff) {
  Inode directory = Inode::find(rows, handoff.directory_id).value();
  for (const auto& [holder, buckets] : handoff.grants) {
    const auto old_grant = handoff.old_grants.find(holder);
    if (old_grant != handoff.old_grants.end() && old_grant->second == buckets) continue;
    save_grant(rows, handoff.directory_id, holder, buckets);
  }
  google::protobuf::RepeatedPtrField<proto::EntryChange> changes;
  for (const PrepareResult& release : handoff.releases) *changes.Add() = release.result.entry_change();
  merge_entry_changes(directory, changes);
  directory.get_attributes().set_layout_epoch(handoff.table.epoch());
  if (plan_releases(handoff.directory_id, handoff.grants, handoff.table).empty()) {
    directory.row.set_settled_epoch(handoff.table.epoch());
  }
  directory.row.set_grant_version(directory.row.grant_version() + 1);
  directory.save(rows);
}

// The old holders lock a batch of buckets and return their entries, which therefore need no validation. The spans in
// `handoffs` refer to the result.
Task<Result<std::vector<PrepareResult>>> prepare_releases(Transaction& transaction, std::vector<Handoff>& handoffs,
                                                          size_t source_count, bool skips_locked) {
  std::vector<AddressedAction> actions;
  for (Handoff& handoff : handoffs) {
    std::vector<AddressedAction> releases =
        plan_releases(handoff.directory_id, handoff.old_grants, handoff.table, handoff.excluded_buckets);
    for (auto& [holder, action] : releases) action.mutable_release_buckets()->set_moves_files(handoff.moves_files);
    handoff.release_count = std::min(releases.size(), source_count);
    std::move(releases.begin(), releases.begin() + static_cast<ptrdiff_t>(handoff.release_count),
              std::back_inserter(actions));
  }
  for (auto& [holder, action] : actions) action.mutable_release_buckets()->set_is_optional(skips_locked);
  HLFS_CO_TRY_ASSIGN(std::vector<PrepareResult> results, co_await prepare_in_groups(transaction, std::move(actions)));
  if (!fits_log_entry(results)) co_return make_error(ErrorCode::kTooLarge);
  for (size_t offset = 0; Handoff & handoff : handoffs) {
    handoff.releases = std::span(results).subspan(offset, handoff.release_count);
    offset += handoff.release_count;
  }
  co_return std::move(results);
}

}  // namespace

Task<Status> hand_off_narrow_buckets(Coordinator& coordinator, Request& request) {
  Shard& shard = coordinator.get_shard();
  Batch& rows = request.rows;
  const FileId directory_id{request.message.widen_layout().directory_id()};
  Transaction transaction(coordinator, request);
  HLFS_CO_TRY(co_await transaction.acquire_locks({make_grants_lock(directory_id)}));
  HLFS_CO_TRY_ASSIGN(const Inode planned_directory, locate_named_inode(shard, rows, directory_id, nullptr));
  const proto::Attributes& attributes = planned_directory.row.attributes();
  if (is_narrow(attributes) || attributes.narrow_buckets().bounds().empty() ||
      planned_directory.row.settled_epoch() != attributes.layout_epoch()) {
    co_return Status{};
  }
  HLFS_CO_TRY_ASSIGN(const proto::LayoutTable* table, get_table(shard, LayoutEpoch{attributes.layout_epoch()}));
  proto::Attributes wide_attributes = attributes;
  wide_attributes.clear_narrow_buckets();
  std::vector<Handoff> handoffs;
  handoffs.push_back({directory_id, /*is_narrow=*/false, make_directory_table(*table, wide_attributes),
                      read_grants(rows, directory_id)});
  Handoff& handoff = handoffs.front();
  handoff.moves_files = true;
  HLFS_CO_TRY_ASSIGN(const auto releases, co_await prepare_releases(transaction, handoffs, kMaximumSourceCount, false));
  HLFS_CO_TRY(co_await prepare_in_groups(transaction, plan_adoptions(shard.id, handoff)));
  co_await shard.reach_step("widening.prepared", directory_id);

  HLFS_CO_TRY(co_await transaction.acquire_locks({make_inode_lock(directory_id)}));
  save_handoff(rows, handoff);
  // The buckets that the batch has left out stay narrow, so the directory stays settled.
  BucketSet narrow_buckets;
  for (const auto& [holder, buckets] : handoff.grants) {
    narrow_buckets = narrow_buckets | (buckets - get_owned_buckets(handoff.table, holder));
  }
  HLFS_CHECK((narrow_buckets - BucketSet(attributes.narrow_buckets())).empty(), "directory_id={}", directory_id);
  Inode directory = Inode::find(rows, directory_id).value();
  *directory.get_attributes().mutable_narrow_buckets() = narrow_buckets.to_proto();
  directory.save(rows);
  transaction.commit();
  count_event<"widening.narrow_buckets_handed_off">();
  co_await shard.reach_step("widening.committed", directory_id);
  co_return Status{};
}

LayoutUpdater::LayoutUpdater(Coordinator& coordinator, RebalanceLimits& limits)
    : coordinator_(coordinator),
      shard_(coordinator.get_shard()),
      limits_(limits),
      batcher_(shard_.runtime, kRebalanceBatchSize, 0s, [this](std::vector<Target> targets) {
        const Timestamp priority = shard_.router.get_clock().generate_timestamp();
        const bool skips_locked = targets.size() > 1;
        return hand_off_buckets(std::move(targets), kMaximumSourceCount, skips_locked, priority);
      }) {}

bool LayoutUpdater::is_outdated(const Target& target) {
  Batch rows(shard_.store);
  const std::optional<Inode> directory = Inode::find(rows, target.directory_id);
  return directory && directory->has_name() && directory->row.attributes().layout_epoch() <= target.table->epoch() &&
         directory->row.settled_epoch() < target.table->epoch();
}

Task<Status> LayoutUpdater::hand_off_buckets(std::vector<Target> targets, size_t source_count, bool skips_locked,
                                             Timestamp priority, std::set<ShardId>* full_shards) {
  const ScopeGuard slot = co_await transaction_slots_.acquire();
  Batch rows(shard_.store);
  Transaction transaction(coordinator_, rows, priority, 0);

  // 1. Lock the grants, which also keeps a directory from moving or being removed.
  std::vector<Handoff> handoffs;
  std::vector<FileId> directory_ids;
  LockSet inode_locks;
  for (const Target& target : targets) {
    if (skips_locked && !shard_.locks.is_writable(make_grants_lock(target.directory_id))) continue;
    HLFS_CO_TRY(co_await transaction.acquire_locks({make_grants_lock(target.directory_id)}));
    if (!is_outdated(target)) continue;
    const proto::Attributes attributes = Inode::find(rows, target.directory_id).value().row.attributes();
    directory_ids.push_back(target.directory_id);
    handoffs.push_back({target.directory_id, is_narrow(attributes), make_directory_table(*target.table, attributes),
                        read_grants(rows, target.directory_id)});
    if (full_shards != nullptr) HLFS_CO_TRY(exclude_full_shards(handoffs.back(), *full_shards));
    inode_locks.push_back(make_inode_lock(target.directory_id));
  }
  if (handoffs.empty()) co_return Status{};
  co_await reach_batch_step(shard_, "handoff.switched", directory_ids);

  // 2. Prepare the old holders.
  HLFS_CO_TRY_ASSIGN(const auto releases, co_await prepare_releases(transaction, handoffs, source_count, skips_locked));
  co_await reach_batch_step(shard_, "handoff.released", directory_ids);

  // 3. The new holders store the entries in their intents.
  std::vector<AddressedAction> adoptions;
  for (Handoff& handoff : handoffs) {
    std::ranges::move(plan_adoptions(shard_.id, handoff), std::back_inserter(adoptions));
  }
  HLFS_CO_TRY(co_await prepare_in_groups(transaction, std::move(adoptions), full_shards));
  co_await reach_batch_step(shard_, "handoff.prepared", directory_ids);

  // 4. Decide.
  HLFS_CO_TRY(co_await transaction.acquire_locks(std::move(inode_locks)));
  for (const Handoff& handoff : handoffs) {
    save_handoff(rows, handoff);
    // The moves of a narrow directory's files start here, and look up their names.
    if (handoff.release_count > 0)
      shard_.router.cache_layout(Inode::find(rows, handoff.directory_id)->row.attributes());
  }
  transaction.commit();
  count_event<"handoff.committed">();
  if (handoffs.size() > 1) count_event<"handoff.batch_committed">();
  co_await rows.wait_until_committed();
  co_await reach_batch_step(shard_, "handoff.committed", directory_ids);
  co_return Status{};
}

Task<Status> LayoutUpdater::update_layout(FileId directory_id, LayoutEpoch epoch) {
  HLFS_CO_TRY_ASSIGN(const proto::LayoutTable* table, get_table(shard_, epoch));
  const ClusterMapHandle map = shard_.router.get_maps().get_map();  // Owns the table.
  const Target target{directory_id, table};
  ScopeGuard admission = co_await limits_.admit_step(WorkKind::kHandoff);
  // That settles most directories. A large or busy one, and each member of a batch that failed, continues alone.
  if (!limits_.is_paused()) std::ignore = co_await batcher_.submit_item(target);
  admission = {};
  size_t source_count = kMaximumSourceCount;
  std::set<ShardId> full_shards;  // They may get space only through the handoffs to the other shards.
  while (is_outdated(target)) {
    admission = co_await limits_.admit_step(WorkKind::kHandoff, kUnbatchedCost, /*is_continuation=*/true);
    if (limits_.is_paused()) break;
    const Instant start_time = shard_.runtime.get_time();
    const size_t full_shard_count = full_shards.size();
    const Status status = co_await retry_conflicts(shard_, [&](Timestamp priority) {
      return hand_off_buckets({target}, source_count, false, priority, &full_shards);
    });
    admission = {};
    if (has_error(status, ErrorCode::kTooLarge) && std::exchange(source_count, 1) > 1) continue;
    if (full_shards.size() == full_shard_count) HLFS_CO_TRY(status);
    // Grants and listings of this directory get at least half of the time.
    if (is_outdated(target)) co_await sleep_for(shard_.runtime, shard_.runtime.get_time() - start_time);
  }
  co_return Status{};
}

}  // namespace hlfs
