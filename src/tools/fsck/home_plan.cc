#include <algorithm>
#include <tuple>

#include "fsck/rebuild_plans.h"

namespace hlfs::fsck {
namespace {

constexpr size_t kMergedNameCount = 256;  // In one transaction.

using Copy = proto::FileView::Copy;

proto::ViewQuery make_content_query(FileId file_id) {
  proto::ViewQuery query = make_query(file_id);
  query.set_includes_content(true);
  return query;
}

// Whether `kept` has left `shard` with all names and attributes of `duplicate`. That says nothing about the content,
// because a buffered write can have an old change_time.
bool is_ancestor(ShardId shard, const proto::Inode& duplicate, const proto::Inode& kept) {
  return kept.generation() == duplicate.generation() + 1 && kept.departure_shard() == shard &&
         duplicate.attributes().change_time() <= kept.departure_change_time();
}

bool has_same_content(const Copy& first, const Copy& second) {
  const auto get_fields = [](const Copy& copy) {
    const proto::Attributes& attributes = copy.inode().attributes();
    return std::tuple(attributes.type(), attributes.size(), attributes.symlink_target(), copy.content_digest());
  };
  return get_fields(first) == get_fields(second);
}

bool has_same_metadata(const Copy& first, const Copy& second) {
  const auto get_fields = [](const Copy& copy) {
    const proto::Attributes& attributes = copy.inode().attributes();
    // The times of a directory follow its entries.
    const Timestamp modify_time = attributes.type() == proto::FILE_TYPE_DIRECTORY ? 0 : attributes.modify_time();
    return std::tuple(attributes.mode(), attributes.user_id(), attributes.group_id(), modify_time, copy.xattr_digest());
  };
  return get_fields(first) == get_fields(second);
}

class HomePlan {
 public:
  HomePlan(ViewTransaction& transaction, FileRebuild& file, LostFound* lost_found)
      : transaction_(transaction), file_(file), lost_found_(lost_found) {}

  Task<Status> edit_views() {
    HLFS_CO_TRY(co_await read_views());
    if (const LocatedView* deleted = find_deleted_inode()) {
      HLFS_CO_TRY_ASSIGN(const LocatedView located,
                         co_await transaction_.read_view(deleted->shard, make_content_query(file_id_)));
      if (!located.has_name()) co_return make_error(ErrorCode::kStaleEntry);
      add_suspect_names(located.view->copy());
      co_return co_await move_to_lost_found(located);
    }
    const LocatedView* kept = select_kept_copy();
    if (kept == nullptr) {
      if (!get_birth_view().has_forward() || has_tombstone()) co_return Status{};
      get_birth_view().clear_forward();
      transaction_.describe_change("erase file={:#x} forward", file_id_);
      co_return Status{};
    }
    add_suspect_names(kept->view->copy());
    set_forward(*kept);
    for (const LocatedView& located : views_) located.view->set_has_tombstone(false);
    if (kept->view->is_retained()) {
      HLFS_CO_TRY(co_await fetch_content(kept->shard));
      kept->view->set_is_retained(false);
      transaction_.describe_change("restore file={:#x} retained copy shard={}", file_id_, kept->shard);
      co_return Status{};
    }
    bool has_duplicate = false;
    for (const LocatedView& located : views_) {
      if (&located == kept || !located.has_inode()) continue;
      // One step in each transaction, since the steps edit further views of the same rows.
      if (transaction_.has_changes()) break;
      has_duplicate = true;
      HLFS_CO_TRY(co_await remove_duplicate(located.shard, kept->shard));
    }
    if (has_duplicate) co_return Status{};
    // The new generation updates the pointer entries, and releases the retained copies. is_ancestor() needs the old
    // one.
    const auto is_outdated = [&](const LocatedView& located) {
      return located.view->is_retained() && located.get_inode().generation() >= kept->get_inode().generation();
    };
    if (!transaction_.has_changes() && std::ranges::none_of(views_, is_outdated)) co_return Status{};
    if (std::ranges::count_if(views_, &LocatedView::has_inode) == 1) {
      kept->view->mutable_copy()->mutable_inode()->set_generation(maximum_generation_ + 1);
      set_forward(*kept);
    }
    transaction_.describe_change("renew file={:#x} forward home={}", file_id_, kept->shard);
    co_return Status{};
  }

 private:
  proto::FileView& get_birth_view() { return *views_.front().view; }
  bool has_tombstone() const {
    return std::ranges::any_of(views_, [](const LocatedView& located) { return located.view->has_tombstone(); });
  }

  Task<Status> read_views() {
    HLFS_CO_TRY_ASSIGN(const LocatedView birth, co_await transaction_.read_view(birth_shard_, make_query(file_id_)));
    views_.push_back(birth);
    // A restored map may lack the shard.
    const auto shard_count = static_cast<uint32_t>(router_.get_maps().get_map()->shards_size());
    if (birth.view->has_forward() && birth.view->forward().home() < shard_count)
      file_.suspect.copy_shards.insert(birth.view->forward().home());
    for (const uint32_t shard : file_.suspect.copy_shards) {
      if (shard == birth_shard_) continue;
      HLFS_CO_TRY_ASSIGN(const LocatedView located,
                         co_await transaction_.read_view(ShardId{shard}, make_query(file_id_)));
      views_.push_back(located);
    }
    maximum_generation_ = birth.view->forward().generation();
    for (const LocatedView& located : views_)
      maximum_generation_ = std::max(maximum_generation_, located.get_inode().generation());
    co_return Status{};
  }

  // Returns an inode whose departure a recovery has lost, if the file was deleted on a shard that has lost nothing.
  const LocatedView* find_deleted_inode() const {
    const ClusterMapHandle map = router_.get_maps().get_map();
    const auto awaits_rebuild = [&map](const LocatedView& located) {
      return map->shards(located.shard).awaits_rebuild();
    };
    for (const LocatedView& located : views_) {
      const auto proves_deletion = [&](const LocatedView& other) {
        if (awaits_rebuild(other) || other.has_name()) return false;
        return other.view->has_tombstone() ||
               (other.has_inode() && other.get_inode().generation() > located.get_inode().generation());
      };
      if (located.has_name() && awaits_rebuild(located) && std::ranges::any_of(views_, proves_deletion))
        return &located;
    }
    return nullptr;
  }

  // Returns the latest copy that has a name, or else the latest orphan. Returns null if the file is deleted or lost.
  const LocatedView* select_kept_copy() {
    std::optional<uint32_t> inode_generation;
    for (const LocatedView& located : views_) {
      if (located.has_inode())
        inode_generation = std::max(inode_generation.value_or(0), located.get_inode().generation());
    }
    if (!inode_generation && (!get_birth_view().has_forward() || has_tombstone())) return nullptr;
    const auto get_rank = [&](const LocatedView& located) {
      const proto::Inode& inode = located.get_inode();
      // A retained copy counts only if the move that has left it was lost.
      const bool is_candidate =
          located.has_inode() || (located.view->is_retained() && inode.generation() >= inode_generation.value_or(0));
      return std::tuple(is_candidate, inode.attributes().link_count(), inode.generation(), located.view->is_retained());
    };
    const LocatedView& best = *std::ranges::max_element(views_, {}, get_rank);
    return best.view->has_copy() ? &best : nullptr;
  }

  void set_forward(const LocatedView& home) {
    if (home.shard == birth_shard_) return get_birth_view().clear_forward();
    get_birth_view().mutable_forward()->set_home(home.shard);
    get_birth_view().mutable_forward()->set_generation(home.get_inode().generation());
  }

  void add_suspect_names(const Copy& copy) {
    for (const proto::NameReference& name : copy.first_names())
      file_.suspect.names.insert({name.directory_id(), name.name()});
  }

  // The result is no condition of the transaction. Its names become suspects.
  Task<Result<Copy>> fetch_content(ShardId shard) {
    HLFS_CO_TRY_ASSIGN(const proto::FileView view, co_await fetch_view(router_, shard, make_content_query(file_id_)));
    if (!view.has_copy()) co_return make_error(ErrorCode::kStaleEntry);
    add_suspect_names(view.copy());
    co_return view.copy();
  }

  // Gives the kept inode some of the names that only the duplicate has.
  Task<Status> merge_names(ShardId shard, ShardId kept_shard) {
    const std::vector names(file_.suspect.names.begin(), file_.suspect.names.end());
    for (size_t offset = 0; offset < names.size(); offset += kMergedNameCount) {
      const auto batch = std::span(names).subspan(offset, std::min(kMergedNameCount, names.size() - offset));
      const proto::ViewQuery query = make_query(file_id_, batch);
      HLFS_CO_TRY_ASSIGN(const proto::FileView duplicate, co_await fetch_view(router_, shard, query));
      HLFS_CO_TRY_ASSIGN(const proto::FileView kept, co_await fetch_view(router_, kept_shard, query));
      std::vector<ReportedName> added_names;
      for (int index = 0; index < query.names_size(); ++index) {
        if (!duplicate.names(index).is_in_name_set() || kept.names(index).is_in_name_set()) continue;
        added_names.push_back(batch[index]);
        transaction_.describe_change("link file={:#x} {}", file_id_, describe_name(batch[index]));
      }
      if (added_names.empty()) continue;
      HLFS_CO_TRY_ASSIGN(const LocatedView home,
                         co_await transaction_.read_view(kept_shard, make_query(file_id_, added_names)));
      for (proto::FileView::Name& name : *home.view->mutable_names()) name.set_is_in_name_set(true);
      break;
    }
    co_return Status{};
  }

  // Takes the next step: merges names, or erases the duplicate once nothing exists only in it.
  Task<Status> remove_duplicate(ShardId shard, ShardId kept_shard) {
    // As a condition, this view makes the transaction fail if the duplicate changes in any way.
    HLFS_CO_TRY_ASSIGN(const LocatedView located, co_await transaction_.read_view(shard, make_content_query(file_id_)));
    if (!located.has_inode()) co_return make_error(ErrorCode::kStaleEntry);
    const Copy& duplicate = located.view->copy();
    add_suspect_names(duplicate);
    HLFS_CO_TRY_ASSIGN(const Copy kept, co_await fetch_content(kept_shard));
    const bool has_diverged = !is_ancestor(shard, duplicate.inode(), kept.inode());
    if (has_diverged && kept.inode().attributes().type() != proto::FILE_TYPE_DIRECTORY) {
      HLFS_CO_TRY(co_await merge_names(shard, kept_shard));
      if (transaction_.has_changes()) co_return Status{};
    }
    const bool differs = !has_same_content(duplicate, kept) || (has_diverged && !has_same_metadata(duplicate, kept));
    if (differs && located.has_name()) co_return co_await move_to_lost_found(located);
    transaction_.describe_change("merge file={:#x} duplicate shard={}", file_id_, shard);
    located.view->clear_copy();
    co_return Status{};
  }

  // `located` must include the content.
  Task<Status> move_to_lost_found(LocatedView located) {
    file_.needs_lost_found |= lost_found_ == nullptr;
    if (lost_found_ == nullptr) co_return Status{};
    const Copy& duplicate = located.view->copy();
    const std::string key = duplicate.SerializeAsString();
    if (!file_.saved_copies.contains(key)) {
      const Result<ReportedName> name = co_await lost_found_->save_copy(file_id_, located.shard, duplicate);
      if (has_error(name, ErrorCode::kMoved)) co_return make_error(ErrorCode::kStaleEntry);
      if (!name) co_return Failure(name.error());
      file_.saved_copies.emplace(key, *name);
    }
    transaction_.describe_change("save file={:#x} duplicate shard={} as {}", file_id_, located.shard,
                                 describe_name(file_.saved_copies.at(key)));
    located.view->clear_copy();
    co_return Status{};
  }

  ViewTransaction& transaction_;
  FileRebuild& file_;
  LostFound* lost_found_;
  Router& router_ = transaction_.get_router();
  const FileId file_id_ = file_.file_id;
  const ShardId birth_shard_ = get_birth_shard(file_id_);
  std::vector<LocatedView> views_;  // That of the birth shard is the first.
  uint32_t maximum_generation_ = 0;
};

}  // namespace

Task<Status> plan_home(ViewTransaction& transaction, FileRebuild& file, LostFound* lost_found) {
  HomePlan plan(transaction, file, lost_found);
  co_return co_await plan.edit_views();
}

}  // namespace hlfs::fsck
