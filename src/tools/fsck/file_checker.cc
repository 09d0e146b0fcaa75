#include "fsck/file_checker.h"

#include <algorithm>

#include "common/ids.h"
#include "layout/narrow_layout.h"

namespace hlfs::fsck {
namespace {

// Both arguments must be well formed.
bool is_subset(const proto::BucketRuns& subset, const proto::BucketRuns& superset) {
  const auto& bounds = superset.bounds();
  for (int index = 0; index < subset.bounds_size(); index += 2) {
    const auto end = std::upper_bound(bounds.begin(), bounds.end(), subset.bounds(index));
    if ((end - bounds.begin()) % 2 == 0 || *end < subset.bounds(index + 1)) return false;
  }
  return true;
}

bool is_owned_in_table(const proto::BucketRuns& runs, uint32_t shard, const proto::LayoutTable& table) {
  const auto& starts = table.run_starts();
  for (int index = 0; index < runs.bounds_size(); index += 2) {
    auto start = std::upper_bound(starts.begin(), starts.end(), runs.bounds(index)) - 1;
    for (; start != starts.end() && *start < runs.bounds(index + 1); ++start) {
      if (table.run_owners(static_cast<int>(start - starts.begin())) != shard) return false;
    }
  }
  return true;
}

std::string describe_name(std::string_view name_detail) {
  return fmt::format("directory={:#x} name={}", decode_integer(name_detail, 0, 8), quote_bytes(name_detail.substr(8)));
}

// The first pass has parsed every value once.
template <class Message>
Message decode_message(std::string_view value) {
  Message message;
  parse_message(value, message);
  return message;
}

}  // namespace

bool FileChecker::ShardFacts::is_queued(uint8_t queue) const {
  return std::ranges::any_of(queue_items, [queue](const QueueItem& item) { return item.queue == queue; });
}

void FileChecker::add_fact(std::string_view key, std::string_view value) {
  const auto shard = static_cast<uint32_t>(decode_integer(key, key.size() - 4, 4));
  const std::string_view detail = key.substr(9, key.size() - 13);
  ShardFacts& facts = shards_[shard];
  switch (static_cast<FactKind>(key[8])) {
    case FactKind::kInode:
      facts.has_inode = true;
      return add_inode(shard, decode_message<proto::Inode>(value));
    case FactKind::kForward:
      facts.forward = decode_message<proto::Forward>(value);
      return;
    case FactKind::kPlacement:
      facts.placement = decode_message<proto::Placement>(value);
      return;
    case FactKind::kResidue:
      facts.residue = decode_message<proto::Residue>(value);
      return;
    case FactKind::kRowsNoInode:
      facts.has_rows_without_inode = true;
      return;
    case FactKind::kQueueItem:
      facts.queue_items.push_back({static_cast<uint8_t>(detail[0]), decode_integer(detail, 1, 8)});
      return;
    case FactKind::kGrant:
      if (decode_integer(detail, 0, 4) == home_) facts.grant = decode_message<proto::BucketRuns>(value);
      return;
    case FactKind::kRange:
      facts.range = decode_message<proto::Range>(value);
      return;
    case FactKind::kEntrySummary:
      facts.entry_summary = decode_message<proto::Range>(value);
      return;
    case FactKind::kName:
      return add_name(detail, shard, value);
  }
}

void FileChecker::add_inode(uint32_t shard, proto::Inode inode) {
  if (++inode_count_ > 1) add_violation("duplicate_inode", "on shards {} and {}", home_, shard);
  if (inode_ && inode.generation() <= inode_->generation()) return;
  inode_ = std::move(inode);
  home_ = shard;
}

void FileChecker::add_name(std::string_view detail, uint32_t shard, std::string_view value) {
  if (const std::string_view name_detail = detail.substr(0, detail.size() - 2); name_detail != name_.detail) {
    finish_name();
    name_ = {.detail = std::string(name_detail)};
  }
  if (static_cast<NameSource>(detail.back()) == NameSource::kNameSet) {
    ++name_.name_row_count;
    return;
  }
  ++name_.entry_count;
  if (inode_count_ > 1) return;
  ++shards_[shard].entry_count;
  if (name_.entry_count > name_.name_row_count) {
    add_violation(inode_ ? "entry_without_name_row" : "entry_without_inode", "shard={} {}", shard,
                  describe_name(name_.detail));
  }
  if (inode_) check_entry(shard, decode_message<proto::Entry>(value));
}

void FileChecker::finish_name() {
  if (name_.detail.empty()) return;
  if (inode_count_ == 1 && name_.entry_count == 0)
    add_violation("name_row_without_entry", "{}", describe_name(name_.detail));
  if (inode_count_ > 1 || name_.entry_count != name_.name_row_count || name_.has_wrong_entry)
    suspect_.names.insert({decode_integer(name_.detail, 0, 8), name_.detail.substr(8)});
}

void FileChecker::record_suspect() {
  suspect_.has_named_inode = has_name();
  for (const auto& [shard, facts] : shards_) {
    if (facts.has_inode || facts.has_retained_copy() || facts.is_queued(kTombstoneQueue))
      suspect_.copy_shards.insert(shard);
    if (facts.range) suspect_.range_shards.insert(shard);
  }
  if (report_.suspects.size() < FsckReport::kMaximumSuspectCount || is_directory() || !suspect_.range_shards.empty())
    report_.suspects.emplace(file_id_, std::move(suspect_));
}

void FileChecker::check_entry(uint32_t shard, const proto::Entry& entry) {
  const std::string_view name_detail = name_.detail;
  const proto::Attributes& attributes = inode_->attributes();
  if (entry.type() != attributes.type()) {
    add_violation("entry_type", "shard={} {}", shard, describe_name(name_detail));
    name_.has_wrong_entry = true;
  }
  if (entry.home() != home_ || entry.generation() != inode_->generation()) {
    if (entry.generation() < inode_->generation() && shards_[home_].is_queued(kRepairQueue)) {
      is_misplaced_ = true;
      // The running repair may have updated a surplus copy of the entry, which the rebuild has erased since.
      if (suspect_.distrusts_repair ||
          (std::cmp_less(home_, map_.shards_size()) && map_.shards(static_cast<int>(home_)).awaits_rebuild()))
        name_.has_wrong_entry = is_suspect_ = true;
    } else {
      add_violation("pointer", "shard={} {} has home={} generation={}, expected home={} generation={}", shard,
                    describe_name(name_detail), entry.home(), entry.generation(), home_, inode_->generation());
      name_.has_wrong_entry = true;
    }
  }
  if (!is_directory()) {
    ++report_.name_count;
    report_.pointer_count += shard != home_ ? 1 : 0;
    return;
  }
  const uint64_t parent_id = decode_integer(name_detail, 0, 8);
  if (attributes.parent_id() != parent_id || attributes.link_count() != 1) {
    add_violation("directory_parent", "parent_id={:#x} link_count={}, entry in {}", attributes.parent_id(),
                  attributes.link_count(), describe_name(name_detail));
  }
  reachability_.add_directory(file_id_, parent_id);
}

void FileChecker::finish() {
  if (file_id_ == kRootId && is_directory()) reachability_.add_root();
  finish_name();
  check_retained_copies();
  for (const auto& [shard, facts] : shards_) check_range(shard, facts);
  check_grants();
  // Those checks need one name set and one home.
  if (inode_count_ <= 1) check_file();
  if (is_suspect_) record_suspect();
}

void FileChecker::check_retained_copies() {
  for (const auto& [shard, facts] : shards_) {
    if (!facts.has_retained_copy()) continue;
    ++report_.retained_count;
    const uint32_t generation = facts.residue->retained_inode().generation();
    if (inode_ && generation >= inode_->generation()) {
      add_violation("outdated_inode", "shard={} retains generation={}, but home={} has generation={}", shard,
                    generation, home_, inode_->generation());
    }
  }
}

void FileChecker::check_file() {
  check_forward_rows();
  for (const auto& [shard, facts] : shards_) {
    check_placement(shard, facts);
    check_queues(shard, facts);
  }
  if (file_id_ == kRootId && is_directory()) {
    const uint64_t parent_id = inode_->attributes().parent_id();
    if (parent_id != kRootId) add_violation("directory_parent", "the root has parent_id={:#x}", parent_id);
  }
  report_.misplaced_count += is_misplaced_ ? 1 : 0;
}

void FileChecker::check_forward_rows() {
  const uint32_t birth_shard = get_birth_shard(FileId{file_id_});
  const bool has_tombstone =
      std::ranges::any_of(shards_, [](const auto& item) { return item.second.is_queued(kTombstoneQueue); });
  const bool is_away = inode_ && home_ != birth_shard;
  if (is_away && !shards_[birth_shard].forward) {
    add_violation("missing_forward", "home={}", home_);
  }
  for (const auto& [shard, facts] : shards_) {
    if (!facts.forward) continue;
    if (shard != birth_shard || (inode_ ? !is_away : !has_tombstone)) {
      add_violation("unexpected_forward", "shard={}", shard);
    } else if (inode_ && (facts.forward->home() != home_ || facts.forward->generation() != inode_->generation())) {
      add_violation("outdated_forward", "home={} generation={}, expected home={} generation={}", facts.forward->home(),
                    facts.forward->generation(), home_, inode_->generation());
    }
  }
}

void FileChecker::check_placement(uint32_t shard, const ShardFacts& facts) {
  const proto::Placement& placement = facts.placement;
  if (placement.entry_count() != facts.entry_count) {
    add_violation("placement_entry_count", "shard={} stored={} counted={}", shard, placement.entry_count(),
                  facts.entry_count);
  }
  bool is_queued = false;
  for (const QueueItem& item : facts.queue_items) {
    if (item.queue != kLayoutMisplacedQueue && item.queue != kRenameMisplacedQueue) continue;
    if (item.queue == placement.misplaced_queue() && item.order == placement.misplaced_index()) {
      is_queued = true;
    } else {
      add_violation("misplaced_queue", "shard={}: Placement does not name queue={} order={}", shard, item.queue,
                    item.order);
    }
  }
  // The root and orphans have no entries, and are queued only to leave a removed server.
  const bool has_no_local_entry = is_home(shard) && facts.entry_count == 0;
  const bool is_misplaced = has_no_local_entry && has_name() && file_id_ != kRootId;
  is_misplaced_ |= is_misplaced;
  const bool follows_name = !placement.followed_name().empty();
  if (is_queued ? !has_no_local_entry && !follows_name
                : is_misplaced || follows_name || placement.misplaced_queue() != 0) {
    add_violation("misplaced_queue", "shard={} is_misplaced={} is_queued={}", shard, is_misplaced, is_queued);
  }
}

void FileChecker::check_queues(uint32_t shard, const ShardFacts& facts) {
  const auto check_membership = [&](const char* kind, uint8_t queue, bool is_expected) {
    const auto count = std::ranges::count(facts.queue_items, queue, &QueueItem::queue);
    if (count != (is_expected ? 1 : 0)) add_violation(kind, "shard={} item_count={}", shard, count);
  };
  check_membership("orphan_queue", kOrphanQueue, is_home(shard) && !has_name());
  check_membership("residue_queue", kResidueQueue, facts.residue && !facts.has_retained_copy());
  check_membership("retention_queue", kRetainedQueue, facts.has_retained_copy());
  check_membership("time_queue", kUnpublishedTimeQueue, facts.range && facts.range->is_time_unpublished());
  check_membership("truncation_queue", kTruncatedQueue, is_home(shard) && inode_->has_truncated_blocks());
  check_membership("directory_queue", kDirectoryQueue, is_home(shard) && is_directory() && has_name());
  for (const QueueItem& item : facts.queue_items) {
    if (item.queue == kDirectoryQueue && inode_ && item.order != inode_->settled_epoch()) {
      add_violation("directory_queue", "order={} settled_epoch={}", item.order, inode_->settled_epoch());
    }
    if (item.queue == kRepairQueue) ++report_.pending_counts["repair"];
    if (item.queue == kOrphanQueue) ++report_.pending_counts["orphan"];
    if (item.queue == kResidueQueue) ++report_.pending_counts["residue"];
    if (item.queue == kTruncatedQueue) ++report_.pending_counts["truncation"];
    if (item.queue == kTombstoneQueue) ++report_.pending_counts["tombstone"];
  }
  if (facts.has_rows_without_inode && !facts.residue) add_violation("rows_without_inode", "shard={}", shard);
  if (facts.residue && is_home(shard)) add_violation("residue_of_live_inode", "shard={}", shard);
  if (inode_ && facts.is_queued(kTombstoneQueue)) add_violation("tombstone_of_live_inode", "shard={}", shard);
}

void FileChecker::check_range(uint32_t shard, const ShardFacts& facts) {
  const proto::Range& range = facts.range ? *facts.range : proto::Range::default_instance();
  if (facts.range && !(is_directory() && has_name())) {
    add_violation("range_without_directory", "shard={}", shard);
  } else if (facts.range && !is_subset(range.buckets(), facts.grant.value_or(proto::BucketRuns{}))) {
    add_violation("range_outside_grant", "shard={}", shard);
  } else if (facts.range && range.is_narrow() != is_narrow(inode_->attributes())) {
    add_violation("range_width", "shard={} is_narrow={}", shard, range.is_narrow());
  }
  if (!is_subset(facts.entry_summary.buckets(), range.buckets()))
    add_violation("entry_outside_range", "shard={}", shard);
  if (range.entry_count() != facts.entry_summary.entry_count()) {
    add_violation("range_entry_count", "shard={} stored={} counted={}", shard, range.entry_count(),
                  facts.entry_summary.entry_count());
  }
}

void FileChecker::check_grants() {
  if (!is_directory() || !has_name()) return;
  const uint32_t layout_epoch = inode_->attributes().layout_epoch();
  const uint32_t settled_epoch = inode_->settled_epoch();
  const auto newest_epoch = static_cast<uint32_t>(map_.tables_size());
  if (layout_epoch == 0 || layout_epoch > newest_epoch || settled_epoch > layout_epoch) {
    return add_violation("layout_epoch", "layout_epoch={} settled_epoch={} newest_epoch={}", layout_epoch,
                         settled_epoch, newest_epoch);
  }
  is_misplaced_ |= settled_epoch < newest_epoch;
  // A directory whose table was dropped receives the newest one like any other.
  proto::LayoutTable table;
  if (const proto::LayoutTable& cluster_table = map_.tables(layout_epoch - 1); !cluster_table.run_owners().empty()) {
    table = make_directory_table(cluster_table, inode_->attributes());
  }
  std::vector<std::pair<uint32_t, uint32_t>> runs;
  for (const auto& [shard, facts] : shards_) {
    if (!facts.grant) continue;
    const auto& bounds = facts.grant->bounds();
    for (int index = 0; index < bounds.size(); index += 2) runs.emplace_back(bounds[index], bounds[index + 1]);
    if (settled_epoch == layout_epoch && !table.run_owners().empty() &&
        !is_owned_in_table(*facts.grant, shard, table)) {
      add_violation("grant_outside_table", "shard={} epoch={}", shard, layout_epoch);
    }
  }
  std::ranges::sort(runs);
  const auto overlap =
      std::ranges::adjacent_find(runs, [](auto left, auto right) { return left.second > right.first; });
  if (overlap != runs.end()) add_violation("overlapping_grants", "bucket={}", std::next(overlap)->first);
}

}  // namespace hlfs::fsck
