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
  if (is_symlink(source.attributes) && !protect_symlink_target(paths.source, text) &&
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
  const TreeDirectory directory{path, entry.get_identity(), nullptr, true};
  const uint32_t mode = entry.attributes.mode();
  if ((mode & S_IRWXU) != S_IRWXU && geteuid() != 0 && run_.target.is_local() && !run_.options.is_dry_run) {
    HLFS_TRY(run_.target.set_directory_metadata(directory, {.mode = mode | S_IRWXU}));
  }
  HLFS_TRY_ASSIGN(const std::vector<DirectoryEntry> children, run_.target.list_entries(directory));
  // On overlayfs, the first removal changes the directory's identity, unless a descriptor pins it.
  HLFS_TRY_ASSIGN(const OpenEntry opened, run_.target.open_entry(path, FinalSymlink::kNoFollow));
  if (opened.get_identity() != directory.identity) return make_replaced_target_error();
  const TreeDirectory handle{path, directory.identity, opened.directory_descriptor, true};
  for (size_t begin = 0; begin < children.size(); begin += kLookupBatchSize) {
    std::vector<std::string> names;
    for (size_t index = begin; index < std::min(children.size(), begin + kLookupBatchSize); ++index) {
      names.push_back(children[index].name);
    }
    const auto entries = run_.target.get_child_entries(handle, names);
    for (size_t index = 0; index < names.size(); ++index) {
      if (is_missing(entries[index])) continue;
      HLFS_TRY(entries[index]);
      HLFS_TRY(remove_subtree(visit, handle, run_.target.get_inode_number(entry), names[index], *entries[index]));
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
  std::call_once(scan_flag_, [this] { scan_source(); });
  const std::lock_guard lock(mutex_);
  HLFS_TRY(scan_status_);
  if (protected_entries_.contains({parent_inode_number, get_last_name(path)}) ||
      protected_entries_.contains({run_.target.get_inode_number(entry), ""})) {
    return make_error(ErrorCode::kBusy, "{} is not deleted, because a symlink of the source leads to it or into it",
                      path);
  }
  return {};
}

// A symlink or mount anywhere in the source can lead to any entry of the target.
void SyncRemover::scan_source() {
  std::atomic<bool> is_finished = false;
  const auto record_failure = [&](const Failure& failure) {
    const std::lock_guard lock(mutex_);
    if (!is_finished.exchange(true)) scan_status_ = failure;
  };
  const auto visit_directory = [&](const TreeDirectory& directory, const TreeEntry& entry,
                                   const std::vector<DirectoryEntry>& children) {
    if (is_stopped()) return record_failure(make_error(ErrorCode::kCanceled));
    if (run_.is_shared_mount(run_.source, directory.path, entry)) {
      return record_failure(make_error(ErrorCode::kBusy,
                                       "nothing is deleted, because the source's {} is a mount of the target's cluster",
                                       directory.path));
    }
    std::vector<std::string> names;
    for (const DirectoryEntry& child : children) {
      if (child.type == proto::FILE_TYPE_SYMLINK) names.push_back(child.name);
    }
    for (size_t begin = 0; begin < names.size(); begin += kLookupBatchSize) {
      const auto batch = std::span(names).subspan(begin, std::min(kLookupBatchSize, names.size() - begin));
      const auto symlinks = run_.source.get_child_entries(directory, batch);
      for (size_t index = 0; index < batch.size(); ++index) {
        if (symlinks[index]) {
          protect_symlink_target(join_path(directory.path, batch[index]), symlinks[index]->attributes.symlink_target());
        } else if (!is_permanent(symlinks[index].error().code)) {
          return record_failure(Failure(symlinks[index].error()));
        }
      }
    }
  };
  // The main walk reports a directory that cannot be read.
  const auto on_error = [&](const std::string& /*path*/, const Error& error) {
    if (!is_permanent(error.code)) record_failure(Failure(error));
  };
  JobPool pool(run_.options.thread_count);  // The jobs of the run's pool wait for this scan.
  walk_directories(run_.source, run_.root_paths.source, {visit_directory, on_error}, pool, is_finished);
}

bool SyncRemover::protect_symlink_target(const std::string& path, const std::string& text) {
  if (run_.source.is_local()) return protect_local_path(path);
  // The kernel resolves an absolute symlink of the cluster from the local root.
  if (text.starts_with('/')) return protect_local_path(text);
  const Result<TreeEntry> file = run_.source.get_entry(path, FinalSymlink::kFollow);
  const std::lock_guard lock(mutex_);
  if (!file && !is_permanent(file.error().code)) scan_status_ = Failure(file.error());
  if (file && run_.source_cluster == run_.target_cluster) {
    protected_entries_.emplace(run_.source.get_inode_number(*file), "");
  }
  return file.has_value();
}

// Protects the file behind `path`, and its ancestors.
bool SyncRemover::protect_local_path(const std::string& path) {
  FileTree& local = run_.source.is_local() ? run_.source : run_.target;
  const auto is_on_target_file_system = [&](const std::string& entry_path, const TreeEntry& entry) {
    if (run_.target_cluster.empty())
      return run_.target.is_local() && entry.device_id == run_.target_root.value().device_id;
    return local.get_cluster_identity(entry_path, entry) == run_.target_cluster;
  };
  std::error_code error;
  fs::path resolved = fs::canonical(path, error);
  if (error) return false;
  // The root of a bind mount has its parent on another file system.
  const Result<TreeEntry> file = local.get_entry(resolved, FinalSymlink::kNoFollow);
  if (file && is_directory(file->attributes)) resolved /= "";
  for (; resolved.has_relative_path(); resolved = resolved.parent_path()) {
    const Result<TreeEntry> parent = local.get_entry(resolved.parent_path(), FinalSymlink::kNoFollow);
    if (!parent || !is_on_target_file_system(resolved.parent_path(), *parent)) break;
    const std::lock_guard lock(mutex_);
    protected_entries_.emplace(local.get_inode_number(*parent), resolved.filename());
  }
  return true;
}

}  // namespace hlfs
