#include "namespace/initial_layout.h"

#include "common/event_counter.h"
#include "layout/narrow_layout.h"
#include "namespace/grants.h"
#include "namespace/interim_holder.h"

namespace hlfs {
namespace {

// Over the parent's life, since a subdirectory keeps its anchor when it is renamed into another parent.
constexpr uint32_t kMaximumInheritanceCount = 2;
// With that count, at most 7 directories share an anchor.
constexpr uint32_t kInitialInheritanceBudget = 3;

bool is_anchor_inheritable(const proto::Range& range) {
  return range.is_narrow() &&
         range.inheritance_count() < std::min(range.inheritable_anchor().budget(), kMaximumInheritanceCount);
}

proto::InheritableAnchor select_anchor(Batch& rows, const EntryAddress& address) {
  proto::Range range = rows.get<proto::Range>(make_range_key(address.directory_id)).value();
  proto::InheritableAnchor anchor = range.inheritable_anchor();
  if (is_anchor_inheritable(range)) {
    count_event<"range.anchor_inherited">();
    range.set_inheritance_count(range.inheritance_count() + 1);
    save_range(rows, address.directory_id, range);
    anchor.set_budget(anchor.budget() - range.inheritance_count());
  } else {
    anchor.set_bucket(get_bucket(address.hash));
    anchor.set_budget(kInitialInheritanceBudget);
  }
  return anchor;
}

// Saves the first entry its request for the grant.
void save_local_range(const Shard& shard, Batch& rows, const Inode& directory) {
  proto::Range range;
  *range.mutable_buckets() = directory.row.attributes().narrow_buckets();
  range.set_directory_home(shard.id);
  range.set_is_narrow(true);
  *range.mutable_inheritable_anchor() = get_inheritable_anchor(directory);
  save_range(rows, directory.get_id(), range);
}

}  // namespace

proto::InheritableAnchor get_inheritable_anchor(const Inode& directory) {
  proto::InheritableAnchor anchor;
  anchor.set_bucket(directory.row.attributes().anchor_bucket());
  anchor.set_budget(directory.row.inheritance_budget());
  return anchor;
}

bool has_entries_on_shard_with_space(Shard& shard, Batch& rows, const EntryAddress& address) {
  if (shard.options.creates_wide_directories) return false;
  const proto::Range range = rows.get<proto::Range>(make_range_key(address.directory_id)).value();
  const Bucket anchor = is_anchor_inheritable(range) ? range.inheritable_anchor().bucket() : get_bucket(address.hash);
  return has_space_elsewhere(shard, anchor);
}

void initialize_layout(Shard& shard, Batch& rows, const EntryAddress& address, bool expects_entries, Inode& directory) {
  proto::Attributes& attributes = directory.get_attributes();
  // Without the table, the first entry acquires the grant.
  const Result<const proto::LayoutTable*> table = get_table(shard, LayoutEpoch{attributes.layout_epoch()});
  if (shard.options.creates_wide_directories) {
    if (table && expects_entries)
      grant_to_all_shards(shard, rows, directory, make_directory_table(**table, attributes));
    return;
  }
  const BucketSet all_buckets(0, kBucketCount);
  const proto::InheritableAnchor anchor = select_anchor(rows, address);
  directory.row.set_inheritance_budget(anchor.budget());
  attributes.set_anchor_bucket(anchor.bucket());
  *attributes.mutable_narrow_buckets() = all_buckets.to_proto();
  if (!table) return;
  const std::optional<ShardId> interim_holder = find_interim_holder(shard, anchor.bucket());
  if (interim_holder) {
    count_event<"range.interim_holder_selected">();
    directory.row.set_settled_epoch(attributes.layout_epoch() - 1);
  }
  const ShardId holder = interim_holder.value_or(find_narrow_owner(**table, directory.get_id(), anchor.bucket(), 0));
  save_grant(rows, directory.get_id(), holder, all_buckets);
  if (holder == shard.id) save_local_range(shard, rows, directory);
}

}  // namespace hlfs
