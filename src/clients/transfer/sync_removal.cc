#include "transfer/sync_removal.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>

namespace hlfs {
namespace {

namespace fs = std::filesystem;

// Whether the symlink `text` at `relative_path` leaves its tree, for a path that has its own name as a component.
bool may_lead_to_namesake(const fs::path& relative_path, const fs::path& text) {
  const fs::path resolved = (relative_path.parent_path() / text).lexically_normal();
  return (resolved.is_absolute() || resolved.native().starts_with("../")) &&
         std::find(text.begin(), text.end(), relative_path.filename()) != text.end();
}

}  // namespace

Status SyncRemover::add_extra_entry(const SyncName& name) {
  const Result<TreeEntry> entry = get_child_entry(run_.target, name.parent->target, name.name);
  if (is_missing(entry)) return {};
  HLFS_TRY(entry);
  const std::lock_guard lock(mutex_);
  extra_entries_.push_back({name, entry->get_identity()});
  return {};
}

void SyncRemover::remove_extra_entries() {
  for (ExtraEntry& extra : std::exchange(extra_entries_, {})) {
    run_.pool.add_job([this, extra = std::move(extra)] {
      if (is_stopped()) return;
      // SyncRun::record_status would take a missing name for a change of the source.
      const Status status = remove_extra_entry(extra).map_error([](const Error& error) {
        return error.code == ErrorCode::kNotFound ? make_moved_directory_error().value() : error;
      });
      run_.record_status(extra.name.make_paths(), status);
    });
  }
  run_.pool.finish_jobs();
}

Status SyncRemover::remove_extra_entry(const ExtraEntry& extra) {
  const Result<TreeEntry> entry = get_child_entry(run_.target, extra.name.parent->target, extra.name.name);
  if (is_missing(entry)) return {};
  HLFS_TRY(entry);
  if (entry->get_identity() != extra.identity) return make_replaced_target_error();
  return remove_tree(extra.name, *entry);
}

Status SyncRemover::remove_temporary_file(const SyncName& name) {
  const Result<TreeEntry> entry = get_child_entry(run_.target, name.parent->target, name.name);
  if (is_missing(entry)) return {};
  HLFS_TRY(entry);
  return remove_entry(*name.parent, name.make_target_path(), *entry);
}

Status SyncRemover::check_replacement(const SyncName& name, const TreeEntry& source, const TreeEntry& target) {
  if (!run_.options.deletes_extra_entries) return make_deletion_error();
  const CopyPaths paths = name.make_paths();
  const std::string& text = source.attributes.symlink_target();
  if (is_symlink(source.attributes) && !symlinks_.is_resolvable(paths.source, text) &&
      may_lead_to_namesake(get_relative_path(run_.root_paths.source, paths.source), text)) {
    return make_error(ErrorCode::kBusy,
                      "the source is a symlink that does not resolve on this machine, and may lead to the target on "
                      "another one; remove the target to replace it");
  }
  return check_removal(*name.parent, name.parent->target_inode_number, paths.target, target);
}

Status SyncRemover::remove_tree(const SyncName& name, const TreeEntry& entry) {
  return remove_subtree(*name.parent, name.parent->target, name.parent->target_inode_number, name.name, entry);
}

Status SyncRemover::remove_subtree(SyncVisit& visit, const TreeDirectory& parent, uint64_t parent_inode_number,
                                   const std::string& name, const TreeEntry& entry) {
  const TargetPath path{join_path(parent.path, name), &parent};
  HLFS_TRY(check_removal(visit, parent_inode_number, path.path, entry));
  if (is_directory(entry.attributes)) {
    const Status status = remove_children(visit, path.path, entry);
    // Another part may have removed the directory.
    if (!is_missing(status)) HLFS_TRY(status);
  }
  if (is_stopped()) return make_error(ErrorCode::kCanceled);
  return remove_entry(visit, path, entry);
}

Status SyncRemover::remove_children(SyncVisit& visit, const std::string& path, const TreeEntry& entry) {
  TreeDirectory directory = make_target_handle(path, {entry});
  directory.may_add_owner_access = true;
  const uint32_t mode = entry.attributes.mode();
  if ((mode & S_IRWXU) != S_IRWXU && geteuid() != 0 && run_.target.is_local() && !run_.options.is_dry_run) {
    HLFS_TRY(run_.target.set_directory_metadata(directory, {.mode = mode | S_IRWXU}));
  }
  HLFS_TRY_ASSIGN(const std::vector<DirectoryEntry> children, run_.target.list_entries(directory));
  for (size_t begin = 0; begin < children.size(); begin += kLookupBatchSize) {
    std::vector<std::string> names;
    for (size_t index = begin; index < std::min(children.size(), begin + kLookupBatchSize); ++index) {
      names.push_back(children[index].name);
    }
    const auto entries = run_.target.get_child_entries(directory, names);
    for (size_t index = 0; index < names.size(); ++index) {
      if (is_missing(entries[index])) continue;
      HLFS_TRY(entries[index]);
      HLFS_TRY(remove_subtree(visit, directory, run_.target.get_inode_number(entry), names[index], *entries[index]));
    }
  }
  return {};
}

Status SyncRemover::remove_entry(SyncVisit& visit, const TargetPath& path, const TreeEntry& entry) {
  if (!run_.options.is_dry_run) {
    visit.is_modified = true;
    const Status status = run_.target.remove_entry(path, entry.get_identity(), is_directory(entry.attributes));
    if (!status) return is_missing(status) ? Status() : status;
  }
  run_.record_action(SyncAction::kDelete, path.path);
  return {};
}

Status SyncRemover::check_removal(const SyncVisit& visit, uint64_t parent_inode_number, const std::string& path,
                                  const TreeEntry& entry) {
  if (is_directory(entry.attributes)) {
    if (run_.is_on_other_mount(entry) && !visit.is_on_other_mount) {
      return make_error(ErrorCode::kBusy, "{} is a mount point, whose files are not deleted", path);
    }
    HLFS_TRY(run_.check_distinct({run_.root_paths.source, path}, run_.source_root.value(), entry));
  }
  if (visit.is_on_other_mount) {
    return make_error(ErrorCode::kBusy, "{} is below a mount point, whose files are not deleted", path);
  }
  return symlinks_.check_removal(visit, parent_inode_number, path, entry);
}

}  // namespace hlfs
