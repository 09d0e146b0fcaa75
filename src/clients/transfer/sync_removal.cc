#include "transfer/sync_removal.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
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
  std::call_once(scan_flag_, [this] { scan_source(); });
  const std::lock_guard lock(mutex_);
  HLFS_TRY(scan_status_);
  std::vector<EntryKey> keys = {{parent_inode_number, get_last_name(path)}, {run_.target.get_inode_number(entry), ""}};
  // In an export or a revert, an absolute symlink into the target usually means the source's own directory.
  if (run_.source_cluster.empty()) {
    for (const SyncVisit* ancestor = &visit; ancestor != nullptr; ancestor = ancestor->parent) {
      keys.emplace_back(ancestor->target_inode_number, "");
    }
    for (const uint64_t inode_number : ancestor_inode_numbers_) keys.emplace_back(inode_number, "");
  }
  for (const EntryKey& key : keys) {
    const auto found = protected_entries_.find(key);
    if (found == protected_entries_.end()) continue;
    return make_error(ErrorCode::kBusy, "{} is not deleted, because a symlink of the source leads to it: {}", path,
                      found->second);
  }
  return {};
}

Status SyncRemover::list_target_ancestors() {
  uint64_t child_number = run_.target.get_inode_number(run_.target_root.value());
  for (std::string path = join_path(run_.root_paths.target, "..");; path = join_path(path, "..")) {
    HLFS_TRY_ASSIGN(const TreeEntry ancestor, run_.target.get_entry(path, FinalSymlink::kFollow));
    const uint64_t inode_number = run_.target.get_inode_number(ancestor);
    if (std::exchange(child_number, inode_number) == inode_number) return {};
    const std::lock_guard lock(mutex_);
    ancestor_inode_numbers_.push_back(inode_number);
  }
}

// A symlink or mount anywhere in the source can lead to any entry of the target.
void SyncRemover::scan_source() {
  std::atomic<bool> is_finished = false;
  JobPool pool(run_.options.thread_count);  // The jobs of the run's pool wait for this scan.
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
    for (auto child = children.begin(); child != children.end();) {
      std::vector<std::string> names;
      for (; child != children.end() && names.size() < kLookupBatchSize; ++child) {
        if (child->type == proto::FILE_TYPE_SYMLINK) names.push_back(child->name);
      }
      if (names.empty()) return;
      pool.add_job([&, directory, names = std::move(names)] {
        const Status status = is_stopped() ? make_error(ErrorCode::kCanceled) : scan_symlinks(directory, names);
        if (!status) record_failure(Failure(status.error()));
      });
    }
  };
  // The main walk reports a directory that cannot be read.
  const auto on_error = [&](const std::string& /*path*/, const Error& error) {
    if (!is_permanent(error.code)) record_failure(Failure(error));
  };
  if (const Status status = run_.target.is_local() ? Status() : list_target_ancestors(); !status) {
    return record_failure(Failure(status.error()));
  }
  walk_directories(run_.source, run_.root_paths.source, {visit_directory, on_error}, pool, is_finished);
}

Status SyncRemover::scan_symlinks(const TreeDirectory& directory, const std::vector<std::string>& names) {
  const auto symlinks = run_.source.get_child_entries(directory, names);
  for (size_t index = 0; index < names.size(); ++index) {
    if (symlinks[index]) {
      protect_symlink_target(join_path(directory.path, names[index]), symlinks[index]->attributes.symlink_target());
    } else if (!is_permanent(symlinks[index].error().code)) {
      return Failure(symlinks[index].error());
    }
  }
  return {};
}

bool SyncRemover::protect_symlink_target(const std::string& path, const std::string& text) {
  if (run_.source.is_local()) return protect_local_path(path, path);
  // The kernel resolves an absolute symlink of the cluster from the local root.
  if (text.starts_with('/')) return protect_local_path(text, path);
  const Result<TreeEntry> file = run_.source.get_entry(path, FinalSymlink::kFollow);
  const std::lock_guard lock(mutex_);
  if (!file && !is_permanent(file.error().code)) scan_status_ = Failure(file.error());
  if (file && run_.source_cluster == run_.target_cluster) {
    protected_entries_.emplace(EntryKey(run_.source.get_inode_number(*file), ""), path);
  }
  return file.has_value();
}

bool SyncRemover::protect_local_path(const fs::path& path, const std::string& symlink_path) {
  std::error_code error;
  const fs::path resolved = fs::canonical(path, error);
  if (error) {
    constexpr std::array kDanglingErrors = {ENOENT, ENOTDIR, ELOOP, ENAMETOOLONG, EACCES};
    const std::lock_guard lock(mutex_);
    if (std::ranges::count(kDanglingErrors, error.value()) == 0) {
      scan_status_ =
          make_error(ErrorCode::kBusy, "nothing is deleted, because the source's symlink {} cannot be resolved: {}",
                     symlink_path, error.message());
    }
    return false;
  }
  // The root of a bind mount has its parent on another file system, so a directory is protected by its own number.
  protect_canonical_path(fs::is_directory(resolved, error) ? resolved / "" : resolved, symlink_path);
  int count = 0;
  protect_traversed_symlinks(path, symlink_path, count);
  return true;
}

void SyncRemover::protect_traversed_symlinks(const fs::path& path, const std::string& symlink_path, int& count) {
  fs::path prefix = path.is_absolute() ? "/" : ".";
  for (const fs::path& name : path.relative_path()) {
    std::error_code error;
    const fs::path text = fs::read_symlink(prefix / name, error);
    const fs::path directory = error ? "" : fs::canonical(prefix, error);
    if (!error && ++count <= kMaximumFinalSymlinkCount) {
      protect_canonical_path(directory / name, symlink_path);
      protect_traversed_symlinks(directory / text, symlink_path, count);
    }
    prefix /= name;
  }
}

// Protects the last name of `path`, and its ancestors.
void SyncRemover::protect_canonical_path(fs::path path, const std::string& symlink_path) {
  FileTree& local = run_.source.is_local() ? run_.source : run_.target;
  const auto is_on_target_file_system = [&](const std::string& entry_path, const TreeEntry& entry) {
    if (run_.target_cluster.empty())
      return run_.target.is_local() && entry.device_id == run_.target_root.value().device_id;
    return local.get_cluster_identity(entry_path, entry) == run_.target_cluster;
  };
  for (; path.has_relative_path(); path = path.parent_path()) {
    const std::string parent_path = path.parent_path();
    std::unique_lock lock(mutex_);
    if (!inode_numbers_.contains(parent_path)) {  // The stat of a directory on a mount can ask every shard.
      lock.unlock();
      const Result<TreeEntry> parent = local.get_entry(parent_path, FinalSymlink::kNoFollow);
      const bool is_relevant = parent && is_on_target_file_system(parent_path, *parent);
      lock.lock();
      if (!parent && !is_missing(parent)) scan_status_ = Failure(parent.error());
      inode_numbers_.emplace(parent_path, is_relevant ? std::optional(local.get_inode_number(*parent)) : std::nullopt);
    }
    const std::optional<uint64_t> inode_number = inode_numbers_.at(parent_path);
    if (!inode_number) break;
    protected_entries_.emplace(EntryKey(*inode_number, path.filename()), symlink_path);
  }
}

}  // namespace hlfs
