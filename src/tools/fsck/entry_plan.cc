#include <algorithm>
#include <optional>

#include "fsck/rebuild_plans.h"
#include "layout/name_hash.h"

namespace hlfs::fsck {
namespace {

class EntryPlan {
 public:
  EntryPlan(ViewTransaction& transaction, FileRebuild& file, LostFound* lost_found)
      : transaction_(transaction), file_(file), lost_found_(lost_found) {}

  Task<Status> edit_views(std::span<const ReportedName> names) {
    HLFS_CO_TRY_ASSIGN(home_, co_await transaction_.read_home_view(make_query(file_id_, names)));
    HLFS_CO_TRY(co_await link_replaced_names(names));
    if (transaction_.has_changes()) co_return Status{};
    // Names that cannot have an entry: their directory is gone, another file has taken them, or they close a cycle.
    std::vector<ReportedName> unusable_names;
    std::vector<EntrySlot> surplus_entries;
    for (int index = 0; const ReportedName& name : names) {
      const bool is_in_name_set = home_.view->names(index++).is_in_name_set() && home_.has_name();
      HLFS_CO_TRY_ASSIGN(const EntrySlot slot, co_await read_slot(name, /*acquires_bucket=*/is_in_name_set));
      const bool is_own_entry = slot.view != nullptr && slot.view->entry().file_id() == file_id_;
      if (!is_in_name_set && !is_own_entry) continue;
      HLFS_CO_TRY_ASSIGN(const bool closes_cycle, co_await is_below_file(FileId{name.directory_id}));
      if (!is_in_name_set) {
        closes_cycle ? erase_entry(slot) : surplus_entries.push_back(slot);
      } else if (slot.view == nullptr || closes_cycle || (slot.view->has_entry() && !is_own_entry)) {
        unusable_names.push_back(name);
      } else if (!is_entry_current(slot.view->entry())) {
        put_entry(slot);
        transaction_.describe_change("restore file={:#x} {}", file_id_, describe_name(name));
      } else if (file_.suspect.distrusts_repair) {
        // An undescribed change causes no further scan. Otherwise a rebuild would never end during a rebalance.
        put_entry(slot);
      }
    }
    HLFS_CO_TRY(co_await replace_names(unusable_names, surplus_entries));
    for (const EntrySlot& slot : surplus_entries) erase_entry(slot);
    co_return Status{};
  }

 private:
  struct EntrySlot {
    ReportedName name;
    proto::FileView::Name* view = nullptr;  // Null if no shard holds the bucket.
  };

  // Without this, such a name would have neither of its two files.
  Task<Status> link_replaced_names(std::span<const ReportedName> names) {
    if (!home_.has_name() || home_.is_directory()) co_return Status{};
    for (int index = 0; const ReportedName& name : names) {
      proto::FileView::Name& name_row = *home_.view->mutable_names(index++);
      if (name_row.is_in_name_set() || !file_.suspect.replaced_names.contains(name)) continue;
      HLFS_CO_TRY_ASSIGN(const EntrySlot slot, co_await read_slot(name, /*acquires_bucket=*/false));
      if (slot.view == nullptr || slot.view->entry().file_id() != file_id_) continue;
      name_row.set_is_in_name_set(true);
      put_entry(slot);
      transaction_.describe_change("link file={:#x} {}", file_id_, describe_name(name));
    }
    co_return Status{};
  }

  // Returns nullopt if the directory is gone.
  Task<Result<std::optional<proto::ShardReply>>> fetch_layout(FileId directory_id) {
    ShardCall call = make_fsck_call(router_);
    call.request.mutable_get_layout()->set_directory_id(directory_id);
    ShardResult reply = co_await router_.call_home(directory_id, call);
    if (has_error(reply, ErrorCode::kFileDeleted) || has_error(reply, ErrorCode::kNotDirectory)) co_return std::nullopt;
    if (!reply) co_return Failure(reply.error());
    if (reply->attributes().link_count() == 0) co_return std::nullopt;
    co_return std::move(*reply);
  }

  Task<Result<EntrySlot>> read_slot(ReportedName name, bool acquires_bucket) {
    const FileId directory_id{name.directory_id};
    if (acquires_bucket) {
      ShardCall call = make_fsck_call(router_);
      proto::Lookup& lookup = *call.request.mutable_lookup();
      *lookup.mutable_name() = router_.make_name_reference(directory_id, name.name);
      lookup.set_expects_create(true);
      const ShardResult reply = co_await router_.call_holder(lookup.name(), call);
      if (!reply && !has_error(reply, ErrorCode::kNotFound) && !has_error(reply, ErrorCode::kNotDirectory))
        co_return Failure(reply.error());
    }
    HLFS_CO_TRY_ASSIGN(const std::optional<proto::ShardReply> layout, co_await fetch_layout(directory_id));
    if (!layout) co_return EntrySlot{name};
    for (const proto::Grant& grant : layout->get_layout().grants()) {
      if (!contains_bucket(grant.buckets(), get_bucket(hash_name(directory_id, name.name)))) continue;
      HLFS_CO_TRY_ASSIGN(const LocatedView holder,
                         co_await transaction_.read_view(ShardId{grant.shard()}, make_query(FileId{}, {&name, 1})));
      if (holder.view->names(0).holds_bucket()) co_return EntrySlot{name, holder.view->mutable_names(0)};
    }
    if (acquires_bucket) co_return make_error(ErrorCode::kStaleEntry, "{} has no holder", describe_name(name));
    co_return EntrySlot{name};
  }

  // Whether the parents above `directory_id` lead to the file. If so, they become conditions of the transaction.
  Task<Result<bool>> is_below_file(FileId directory_id) {
    if (!home_.has_name() || !home_.is_directory()) co_return false;
    std::map<FileId, FileId> parent_ids;
    while (directory_id != file_id_) {
      if (directory_id == kRootId || parent_ids.contains(directory_id)) co_return false;
      HLFS_CO_TRY_ASSIGN(const std::optional<proto::ShardReply> layout, co_await fetch_layout(directory_id));
      if (!layout) co_return false;
      directory_id = parent_ids[directory_id] = FileId{layout->attributes().parent_id()};
    }
    for (const auto& [child_id, parent_id] : parent_ids) {
      HLFS_CO_TRY_ASSIGN(const LocatedView child, co_await transaction_.read_home_view(make_query(child_id)));
      if (child.get_inode().attributes().parent_id() != parent_id) co_return make_error(ErrorCode::kStaleEntry);
    }
    co_return true;
  }

  bool is_entry_current(const proto::Entry& entry) const {
    const proto::Inode& inode = home_.get_inode();
    if (entry.file_id() != file_id_ || entry.type() != inode.attributes().type()) return false;
    if (entry.generation() < inode.generation())
      return home_.view->is_repairing() && !router_.get_maps().get_map()->shards(home_.shard).awaits_rebuild();
    return entry.generation() == inode.generation() && entry.home() == home_.shard;
  }

  void put_entry(const EntrySlot& slot) {
    proto::Entry& entry = *slot.view->mutable_entry();
    entry.set_file_id(file_id_);
    entry.set_type(home_.get_inode().attributes().type());
    entry.set_home(home_.shard);
    entry.set_generation(home_.get_inode().generation());
  }

  void erase_entry(const EntrySlot& slot) {
    slot.view->clear_entry();
    transaction_.describe_change("remove file={:#x} {}", file_id_, describe_name(slot.name));
  }

  // Replaces each of `names` by one of `surplus_entries`, which it takes from that list, or by a name in /lost+found.
  Task<Status> replace_names(const std::vector<ReportedName>& names, std::vector<EntrySlot>& surplus_entries) {
    std::vector<ReportedName> name_pairs;  // Each removed name precedes its replacement.
    for (const ReportedName& name : names) {
      EntrySlot slot;
      if (!surplus_entries.empty()) {
        slot = std::move(surplus_entries.back());
        surplus_entries.pop_back();
      } else if (lost_found_ != nullptr) {
        HLFS_CO_TRY_ASSIGN(const ReportedName new_name, co_await lost_found_->allocate_name(file_id_, name));
        HLFS_CO_TRY_ASSIGN(slot, co_await read_slot(new_name, /*acquires_bucket=*/true));
        if (slot.view == nullptr || slot.view->has_entry()) co_return make_error(ErrorCode::kStaleEntry);
      } else {
        file_.needs_lost_found = true;
        break;
      }
      put_entry(slot);
      name_pairs.insert(name_pairs.end(), {name, slot.name});
      transaction_.describe_change("rename file={:#x} {} to {}", file_id_, describe_name(name),
                                   describe_name(slot.name));
    }
    if (name_pairs.empty()) co_return Status{};
    HLFS_CO_TRY_ASSIGN(const LocatedView home,
                       co_await transaction_.read_view(home_.shard, make_query(file_id_, name_pairs)));
    for (int index = 0; index < home.view->names_size(); ++index)
      home.view->mutable_names(index)->set_is_in_name_set(index % 2 == 1);
    co_return Status{};
  }

  ViewTransaction& transaction_;
  FileRebuild& file_;
  LostFound* lost_found_;
  Router& router_ = transaction_.get_router();
  const FileId file_id_ = file_.file_id;
  LocatedView home_;
};

}  // namespace

Task<Status> plan_entries(ViewTransaction& transaction, FileRebuild& file, std::span<const ReportedName> names,
                          LostFound* lost_found) {
  EntryPlan plan(transaction, file, lost_found);
  co_return co_await plan.edit_views(names);
}

}  // namespace hlfs::fsck
