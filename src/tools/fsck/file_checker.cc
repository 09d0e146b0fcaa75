#include "fsck/file_checker.h"

#include <algorithm>
#include <tuple>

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

ReportedName decode_name(std::string_view name_detail, std::optional<uint32_t> holder) {
  return {decode_integer(name_detail, 0, 8), std::string(name_detail.substr(8)), holder};
}

InodeCopy make_inode_copy(uint32_t shard, const proto::Inode& inode) {
  return {shard, inode.generation(), inode.attributes().change_time()};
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
      facts.digest = decode_integer(value, 0, 8);
      return add_inode(shard, decode_message<proto::Inode>(value.substr(8)));
    case FactKind::kForward:
      facts.forward = decode_message<proto::Forward>(value);
      maximum_generation_ = std::max(maximum_generation_, facts.forward->generation());
      return;
    case FactKind::kPlacement:
      facts.placement = decode_message<proto::Placement>(value);
      return;
    case FactKind::kResidue:
      facts.has_residue = true;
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
  maximum_generation_ = std::max(maximum_generation_, inode.generation());
  if (inode_) {
    add_violation("duplicate_inode", "on shards {} and {}", home_, shard);
    if (inode.generation() <= inode_->generation()) {
      duplicates_.emplace(shard, std::move(inode));
      return;
    }
    duplicates_.emplace(home_, std::move(*inode_));
  }
  inode_ = std::move(inode);
  home_ = shard;
}

void FileChecker::add_name(std::string_view detail, uint32_t shard, std::string_view value) {
  const std::string_view name_detail = detail.substr(0, detail.size() - 2);
  if (static_cast<NameSource>(detail.back()) == NameSource::kNameSet) {
    if (!duplicates_.empty()) return;
    finish_name();
    unmatched_name_ = name_detail;
    return;
  }
  const auto entry = decode_message<proto::Entry>(value);
  maximum_generation_ = std::max(maximum_generation_, entry.generation());
  if (!duplicates_.empty()) {
    shards_[entry.home()].is_entry_home = true;
    return;
  }
  ++shards_[shard].entry_count;
  const bool is_in_name_set = name_detail == unmatched_name_;
  if (is_in_name_set) {
    unmatched_name_.clear();
    if (!name_mismatch_.consistent_name) name_mismatch_.consistent_name = decode_name(name_detail, shard);
  } else {
    add_violation(inode_ ? "entry_without_name_row" : "entry_without_inode", "shard={} {}", shard,
                  describe_name(name_detail));
    name_mismatch_.surplus_entries.push_back(decode_name(name_detail, shard));
  }
  if (inode_) check_entry(name_detail, shard, entry, is_in_name_set);
}

void FileChecker::finish_name() {
  if (unmatched_name_.empty()) return;
  add_violation("name_row_without_entry", "{}", describe_name(unmatched_name_));
  name_mismatch_.missing_entries.push_back(decode_name(unmatched_name_, std::nullopt));
}

void FileChecker::record_name_mismatch() {
  if (name_mismatch_.missing_entries.empty() && name_mismatch_.surplus_entries.empty()) return;
  if (report_.name_mismatches.size() >= FsckReport::kMaximumMismatchedFileCount && !is_directory()) return;
  name_mismatch_.is_directory = is_directory();
  name_mismatch_.has_name = has_name();
  name_mismatch_.has_children =
      std::ranges::any_of(shards_, [](const auto& item) { return item.second.entry_summary.entry_count() > 0; });
  report_.name_mismatches.emplace(file_id_, std::move(name_mismatch_));
}

// Users can change both inodes after the loss, so the order of their change times proves nothing.
bool FileChecker::may_discard_duplicate(uint32_t shard, const proto::Inode& duplicate) const {
  const proto::Attributes& kept = inode_->attributes();
  const proto::Attributes& discarded = duplicate.attributes();
  if (kept.link_count() == 0 || discarded.link_count() == 0) return false;
  // inode_ has left `shard` with every change that `duplicate` has. A buffered write can have an old change_time.
  const bool is_ancestor = inode_->generation() == duplicate.generation() + 1 && inode_->departure_shard() == shard &&
                           discarded.change_time() <= inode_->departure_change_time() &&
                           discarded.data_version() <= inode_->departure_data_version();
  const auto get_properties = [](const proto::Attributes& attributes) {
    return std::tuple(attributes.mode(), attributes.user_id(), attributes.group_id(), attributes.access_time());
  };
  const bool has_same_metadata =
      shards_.at(shard).digest == shards_.at(home_).digest && get_properties(discarded) == get_properties(kept);
  const bool has_same_time = discarded.modify_time() == kept.modify_time();
  if (is_directory()) {
    // A stat can advance modify_time of a directory, but only to times_set_at.
    const bool has_automatic_time = discarded.modify_time() == duplicate.times_set_at();
    return duplicate.grant_version() <= inode_->grant_version() &&
           (is_ancestor || (has_same_metadata && (has_same_time || has_automatic_time)));
  }
  // Users have removed every name through which they could change it. Name rows without entries keep both inodes.
  if (std::ranges::none_of(shards_, [](const auto& item) { return item.second.is_entry_home; })) return true;
  const bool has_same_content =
      discarded.data_version() == kept.data_version() && discarded.size() == kept.size() && has_same_time;
  if (is_ancestor) return has_same_content || !shards_.at(shard).is_entry_home;
  return has_same_metadata && has_same_content && duplicate.modify_time_set_at() == inode_->modify_time_set_at();
}

void FileChecker::record_home_mismatch() {
  const bool has_only_wrong_entries = duplicates_.empty() && !has_wrong_forward_;
  const bool has_diverged = std::ranges::any_of(
      duplicates_, [this](const auto& item) { return !may_discard_duplicate(item.first, item.second); });
  if (has_diverged) ++(is_directory() ? report_.diverged_directory_count : report_.diverged_file_count);
  // Leaves capacity for the other mismatches, which must be repaired before any name.
  if (report_.home_mismatches.size() >= FsckReport::kMaximumMismatchedFileCount / (has_only_wrong_entries ? 2 : 1))
    return;
  HomeMismatch& mismatch = report_.home_mismatches[file_id_];
  mismatch.has_only_wrong_entries = has_only_wrong_entries;
  mismatch.maximum_generation = maximum_generation_;
  if (inode_) mismatch.home = make_inode_copy(home_, *inode_);
  mismatch.has_diverged = has_diverged;
  for (const auto& [shard, duplicate] : duplicates_) mismatch.duplicates.push_back(make_inode_copy(shard, duplicate));
}

void FileChecker::check_entry(std::string_view name_detail, uint32_t shard, const proto::Entry& entry,
                              bool is_in_name_set) {
  const proto::Attributes& attributes = inode_->attributes();
  if (entry.type() != attributes.type()) add_violation("entry_type", "shard={} {}", shard, describe_name(name_detail));
  if (entry.home() != home_ || entry.generation() != inode_->generation()) {
    if (entry.generation() < inode_->generation() && shards_[home_].is_queued(kRepairQueue)) {
      is_misplaced_ = true;
    } else {
      add_violation("pointer", "shard={} {} has home={} generation={}, expected home={} generation={}", shard,
                    describe_name(name_detail), entry.home(), entry.generation(), home_, inode_->generation());
      has_wrong_pointer_ |= is_in_name_set;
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
  if (!duplicates_.empty()) {
    // These violations prevent the repair, so it has to know them before it discards an inode.
    for (const auto& [shard, facts] : shards_) check_range(shard, facts);
    check_grants();
    // The other checks need one name set and one home.
    return record_home_mismatch();
  }
  finish_name();
  check_forward_rows();
  record_name_mismatch();
  if (has_wrong_forward_ || has_wrong_pointer_) record_home_mismatch();
  for (const auto& [shard, facts] : shards_) {
    check_placement(shard, facts);
    check_queues(shard, facts);
    check_range(shard, facts);
  }
  check_grants();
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
    has_wrong_forward_ = true;
  }
  for (const auto& [shard, facts] : shards_) {
    if (!facts.forward) continue;
    if (shard != birth_shard || (inode_ ? !is_away : !has_tombstone)) {
      add_violation("unexpected_forward", "shard={}", shard);
      has_wrong_forward_ |= shard == birth_shard;
    } else if (inode_ && (facts.forward->home() != home_ || facts.forward->generation() != inode_->generation())) {
      add_violation("outdated_forward", "home={} generation={}, expected home={} generation={}", facts.forward->home(),
                    facts.forward->generation(), home_, inode_->generation());
      has_wrong_forward_ = true;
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
  check_membership("residue_queue", kResidueQueue, facts.has_residue);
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
  if (facts.has_rows_without_inode && !facts.has_residue) add_violation("rows_without_inode", "shard={}", shard);
  if (facts.has_residue && is_home(shard)) add_violation("residue_of_live_inode", "shard={}", shard);
  if (inode_ && facts.is_queued(kTombstoneQueue)) add_violation("tombstone_of_live_inode", "shard={}", shard);
}

void FileChecker::check_range(uint32_t shard, const ShardFacts& facts) {
  const proto::Range& range = facts.range ? *facts.range : proto::Range::default_instance();
  if (facts.range && !(is_directory() && has_name())) {
    add_violation("range_without_directory", "shard={}", shard);
    if (report_.abandoned_ranges.size() < FsckReport::kMaximumMismatchedFileCount)
      report_.abandoned_ranges.push_back({file_id_, shard, facts.entry_summary.entry_count() > 0});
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
