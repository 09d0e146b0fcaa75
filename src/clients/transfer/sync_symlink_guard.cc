#include "transfer/sync_symlink_guard.h"

#include <algorithm>
#include <filesystem>
#include <numeric>

namespace hlfs {
namespace {

Failure make_resolution_error(const std::string& symlink_path, const std::string& reason) {
  return make_error(ErrorCode::kBusy, "nothing is deleted, because the source's symlink {} cannot be resolved: {}",
                    symlink_path, reason);
}

ptrdiff_t count_names(const std::filesystem::path& path) {
  return std::ranges::count_if(path.relative_path(), [](const std::filesystem::path& name) { return !name.empty(); });
}

}  // namespace

Status SymlinkGuard::check_removal(const SyncVisit& visit, uint64_t parent_inode_number, const std::string& path,
                                   const TreeEntry& entry) {
  std::call_once(scan_flag_, [this] { scan_source(); });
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

Status SymlinkGuard::check_symlink_loop(const SyncName& name, const TreeEntry& symlink, const TreeEntry& target) {
  HLFS_TRY_ASSIGN(const bool is_loop, leads_through_target(name, symlink, target));
  if (!is_loop) return {};
  return make_error(ErrorCode::kBusy, "the target is not replaced, because a symlink of the source leads to it: {}",
                    name.make_paths().source);
}

Result<bool> SymlinkGuard::leads_through_target(const SyncName& name, const TreeEntry& symlink,
                                                const TreeEntry& target) {
  std::string path = name.make_paths().source;
  std::string text = symlink.attributes.symlink_target();
  // A relative symlink of the cluster can lead to a target on a mount, or to an absolute symlink.
  const bool is_same_cluster = run_.source_cluster == run_.target_cluster;
  for (int count = 0; !run_.source.is_local() && !text.starts_with('/'); ++count) {
    if (count == kMaximumFinalSymlinkCount) return false;
    path = get_parent_prefix(path).append(text);
    const Result<TreeEntry> entry = run_.source.get_entry(path, FinalSymlink::kNoFollow);
    if (!entry) return is_permanent(entry.error().code) ? Result<bool>(false) : Failure(entry.error());
    if (is_same_cluster && run_.source.get_inode_number(*entry) == run_.target.get_inode_number(target)) return true;
    if (!is_symlink(entry->attributes)) return false;
    text = entry->attributes.symlink_target();
  }
  LocalPathResolver resolver(local_tree_);  // `resolver_` must not cache a symlink that the sync may still replace.
  const PathResolution resolution = resolver.resolve_symlink(name.parent->source.path, text);
  if (resolution.is_dangling()) return false;
  if (resolution.error_number != 0 && resolution.error_number != EACCES) {
    return make_error(ErrorCode::kBusy,
                      "the target is not replaced, because the source's symlink cannot be resolved: {}",
                      std::generic_category().message(resolution.error_number));
  }
  std::vector<EntryKey> dependencies;
  for (const ResolvedEntry* entry : resolution.entries) {
    if (entry->parent == nullptr || !is_on_target_file_system(*entry->parent)) continue;
    if (entry->type == proto::FILE_TYPE_DIRECTORY || entry->type == proto::FILE_TYPE_REGULAR) continue;
    dependencies.emplace_back(entry->parent->inode_number, get_last_name(entry->path));
  }
  return !record_symlink_update({name.parent->target_inode_number, name.name}, std::move(dependencies));
}

// Returns false if `dependencies` lead back to `key`, now or after the recorded updates, which may still be pending.
bool SymlinkGuard::record_symlink_update(const EntryKey& key, std::vector<EntryKey> dependencies) {
  if (dependencies.empty()) return true;
  const std::lock_guard lock(update_mutex_);
  std::set<EntryKey> visited_keys;
  for (std::vector<EntryKey> pending_keys = dependencies; !pending_keys.empty();) {
    const EntryKey current = std::move(pending_keys.back());
    pending_keys.pop_back();
    if (current == key) return false;
    const auto update = update_dependencies_.find(current);
    if (update == update_dependencies_.end() || !visited_keys.insert(current).second) continue;
    pending_keys.insert(pending_keys.end(), update->second.begin(), update->second.end());
  }
  update_dependencies_[key] = std::move(dependencies);
  return true;
}

bool SymlinkGuard::is_resolvable(const std::string& path, const std::string& text) {
  if (!run_.source.is_local() && text.starts_with('/')) {
    return local_tree_.get_entry(text, FinalSymlink::kFollow).has_value();
  }
  return run_.source.get_entry(path, FinalSymlink::kFollow).has_value();
}

void SymlinkGuard::record_failure(const Failure& failure) {
  const std::lock_guard lock(mutex_);
  if (!has_failed_.exchange(true)) scan_status_ = failure;
}

// A symlink or mount anywhere in the source can lead to any entry of the target.
void SymlinkGuard::scan_source() {
  const auto visit_directory = [&](const TreeDirectory& directory, const TreeEntry& entry,
                                   const std::vector<DirectoryEntry>& children) {
    if (is_stopped()) return record_failure(make_error(ErrorCode::kCanceled));
    if (run_.is_shared_mount(run_.source, directory.path, entry)) {
      return record_failure(make_error(ErrorCode::kBusy,
                                       "nothing is deleted, because the source's {} is a mount of the target's cluster",
                                       directory.path));
    }
    add_symlink_jobs({run_.source}, directory, children);
  };
  // The main walk reports a directory that cannot be read.
  const auto on_error = [&](const std::string& /*path*/, const Error& error) {
    if (!is_permanent(error.code)) record_failure(Failure(error));
  };
  if (const Status status = list_target_ancestors(); !status) return record_failure(Failure(status.error()));
  if (!run_.source.is_local()) cluster_mounts_ = read_mount_info();
  std::erase_if(cluster_mounts_, [](const auto& entry) { return !entry.second.is_hlfs(); });
  if (!cluster_mounts_.empty()) {
    const Result<ptrdiff_t> depth = measure_depth(run_.root_paths.source);
    if (!depth) return record_failure(Failure(depth.error()));
    source_depth_ = *depth;
  }
  walk_directories(run_.source, run_.root_paths.source, {visit_directory, on_error}, pool_, has_failed_);
}

Status SymlinkGuard::list_target_ancestors() {
  const TreeEntry& root = run_.target_root.value();
  uint64_t child_number = run_.target.get_inode_number(root);
  for (std::string path = join_path(run_.root_paths.target, "..");; path = join_path(path, "..")) {
    const Result<TreeEntry> ancestor = run_.target.get_entry(path, FinalSymlink::kFollow);
    if (has_error(ancestor, ErrorCode::kAccessDenied)) return {};
    HLFS_TRY(ancestor);
    const uint64_t inode_number = run_.target.get_inode_number(*ancestor);
    if (ancestor->device_id != root.device_id || std::exchange(child_number, inode_number) == inode_number) return {};
    ancestor_inode_numbers_.insert(inode_number);
  }
}

void SymlinkGuard::add_symlink_jobs(const ScanScope& scope, const TreeDirectory& directory,
                                    const std::vector<DirectoryEntry>& children) {
  for (auto child = children.begin(); child != children.end();) {
    std::vector<std::string> names;
    for (; child != children.end() && names.size() < kLookupBatchSize; ++child) {
      if (child->type == proto::FILE_TYPE_SYMLINK) names.push_back(child->name);
    }
    if (names.empty()) return;
    pool_.add_job([this, scope, directory, names = std::move(names)] {
      const Status status = is_stopped() ? make_error(ErrorCode::kCanceled) : scan_symlinks(scope, directory, names);
      if (!status) record_failure(Failure(status.error()));
    });
  }
}

Status SymlinkGuard::scan_symlinks(const ScanScope& scope, const TreeDirectory& directory,
                                   const std::vector<std::string>& names) {
  const auto symlinks = scope.tree.get_child_entries(directory, names);
  for (size_t index = 0; index < names.size(); ++index) {
    const std::string path = join_path(directory.path, names[index]);
    const std::string& origin = scope.origin.empty() ? path : scope.origin;
    if (!symlinks[index]) {
      const Error& error = symlinks[index].error();
      if (is_missing(symlinks[index]) || (scope.origin.empty() && is_permanent(error.code))) continue;
      return make_resolution_error(origin, describe_error(error));
    }
    const std::string& text = symlinks[index]->attributes.symlink_target();
    // The kernel resolves an absolute symlink of the cluster from the local root.
    if (scope.tree.is_local() || text.starts_with('/')) {
      HLFS_TRY(protect_local_referent(resolver_.resolve_symlink(directory.path, text), origin));
      continue;
    }
    HLFS_TRY(protect_cluster_referent(path, origin));
    if (cluster_mounts_.empty()) continue;
    const Result<ptrdiff_t> depth =
        scope.origin.empty() ? source_depth_ + count_names(get_relative_path(run_.root_paths.source, directory.path))
                             : measure_depth(directory.path);
    HLFS_TRY(depth);
    HLFS_TRY(protect_referents_outside_mounts(*depth, text, origin));
  }
  return {};
}

void SymlinkGuard::add_directory_job(const ScanScope& scope, const std::string& path) {
  pool_.add_job([this, scope, path] {
    if (is_stopped()) return record_failure(make_error(ErrorCode::kCanceled));
    const Status status = scan_directory(scope, path);
    if (status || is_missing(status)) return;
    record_failure(make_resolution_error(scope.origin, fmt::format("{}: {}", path, describe_error(status.error()))));
  });
}

Status SymlinkGuard::scan_directory(const ScanScope& scope, const std::string& path) {
  HLFS_TRY_ASSIGN(const OpenEntry entry, scope.tree.open_entry(path, FinalSymlink::kFollow));
  if (!is_directory(entry.attributes)) return {};
  const TreeDirectory directory = make_directory_handle(path, entry);
  HLFS_TRY_ASSIGN(const std::vector<DirectoryEntry> children, scope.tree.list_entries(directory));
  add_symlink_jobs(scope, directory, children);
  for (const DirectoryEntry& child : children) {
    if (child.type != proto::FILE_TYPE_DIRECTORY) continue;
    const std::lock_guard lock(mutex_);
    if (scanned_directories_.emplace(entry.device_id, child.file_id).second) {
      add_directory_job(scope, join_path(path, child.name));
    }
  }
  return {};
}

// For a relative symlink of the cluster, which can lead to the target only if that is on a mount.
Status SymlinkGuard::protect_cluster_referent(const std::string& path, const std::string& origin) {
  if (run_.source_cluster != run_.target_cluster) return {};
  const Result<TreeEntry> referent = run_.source.get_entry(path, FinalSymlink::kFollow);
  if (!referent) return is_permanent(referent.error().code) ? Status() : Failure(referent.error());
  uint64_t inode_number = run_.source.get_inode_number(*referent);
  {
    const std::lock_guard lock(mutex_);
    const bool is_first = protected_entries_.emplace(EntryKey(inode_number, ""), origin).second;
    if (!is_directory(referent->attributes) || !is_first) return {};
  }
  const uint64_t root_number = run_.target.get_inode_number(run_.target_root.value());
  for (std::string ancestor_path = path; inode_number != root_number;) {
    if (ancestor_inode_numbers_.contains(inode_number)) return {};
    ancestor_path += "/..";
    HLFS_TRY_ASSIGN(const TreeEntry ancestor, run_.source.get_entry(ancestor_path, FinalSymlink::kFollow));
    const uint64_t child_number = std::exchange(inode_number, run_.source.get_inode_number(ancestor));
    if (child_number == inode_number) return {};
  }
  add_directory_job({run_.source, origin}, path);
  return {};
}

// Returns the number of a directory's ancestors. Its path can contain symlinks.
Result<ptrdiff_t> SymlinkGuard::measure_depth(std::string source_path) {
  uint64_t child_number = 0;
  for (ptrdiff_t depth = -1;; ++depth, source_path = join_path(source_path, "..")) {
    HLFS_TRY_ASSIGN(const TreeEntry entry, run_.source.get_entry(source_path, FinalSymlink::kFollow));
    const uint64_t inode_number = run_.source.get_inode_number(entry);
    if (std::exchange(child_number, inode_number) == inode_number) return depth;
  }
}

// In the cluster, the root is its own parent. On a mount, the relative symlink `text` in a directory with `depth`
// ancestors continues above the mount point. No mount is accessed unless the symlink returns to it.
Status SymlinkGuard::protect_referents_outside_mounts(ptrdiff_t depth, const std::string& text,
                                                      const std::string& origin) {
  const std::filesystem::path path = text;
  for (const auto& [mount_id, mount] : cluster_mounts_) {
    ptrdiff_t mount_depth = depth - count_names(mount.root);
    if (mount_depth < 0) continue;
    auto name = path.begin();
    for (; name != path.end() && mount_depth >= 0; ++name) mount_depth += *name == ".." ? -1 : *name == "." ? 0 : 1;
    if (mount_depth >= 0) continue;
    const std::filesystem::path remainder =
        std::accumulate(name, path.end(), std::filesystem::path("."), std::divides<>());
    const std::string parent = std::filesystem::path(mount.mount_point).parent_path();
    HLFS_TRY(protect_local_referent(resolver_.resolve_symlink(parent, remainder), origin));
  }
  return {};
}

Status SymlinkGuard::protect_local_referent(const PathResolution& resolution, const std::string& origin) {
  if (const int error_number = resolution.error_number) {
    // This sync may have closed a loop in the target, which hides the former referent.
    const auto is_in_target = [this](const ResolvedEntry* entry) {
      return entry->type == proto::FILE_TYPE_SYMLINK && entry->parent != nullptr && find_path_in_target(*entry->parent);
    };
    const bool loops_in_target = error_number == ELOOP && std::ranges::any_of(resolution.entries, is_in_target);
    if (resolution.is_dangling() && !loops_in_target) return {};
    // Any directory that the caller may not search can contain a mount of the target's cluster.
    if (error_number == EACCES && run_.target_cluster.empty() && !resolution.entries.empty() &&
        !find_path_in_target(*resolution.entries.back())) {
      return {};
    }
    return make_resolution_error(origin, std::generic_category().message(error_number));
  }
  const ResolvedEntry& referent = *resolution.entries.back();
  {
    const std::lock_guard lock(mutex_);
    for (const ResolvedEntry* entry : resolution.entries) {
      if (entry->parent == nullptr || !is_on_target_file_system(*entry->parent)) continue;
      protected_entries_.try_emplace({entry->parent->inode_number, get_last_name(entry->path)}, origin);
    }
    if (referent.type != proto::FILE_TYPE_DIRECTORY || !is_on_target_file_system(referent)) return {};
    // The root of a bind mount has its parent on another file system, so a directory is protected by its own number.
    if (!protected_entries_.try_emplace({referent.inode_number, ""}, origin).second) return {};
  }
  HLFS_TRY_ASSIGN(const bool is_kept, keeps_contents(referent));
  const std::lock_guard lock(mutex_);
  if (is_kept && scanned_directories_.emplace(referent.device_id, referent.inode_number).second) {
    add_directory_job({local_tree_, origin}, referent.path);
  }
  return {};
}

bool SymlinkGuard::is_on_target_file_system(const ResolvedEntry& entry) const {
  return run_.target_cluster.empty() ? run_.target.is_local() && entry.device_id == run_.target_root.value().device_id
                                     : entry.cluster_identity == run_.target_cluster;
}

// Returns the path relative to the target's root, or nothing outside the target. Below a bind mount of a subdirectory,
// whose position is unknown, returns the absolute path.
std::optional<std::string> SymlinkGuard::find_path_in_target(const ResolvedEntry& directory) const {
  if (!is_on_target_file_system(directory)) return std::nullopt;
  const uint64_t root_number = run_.target.get_inode_number(run_.target_root.value());
  for (const ResolvedEntry* entry = &directory; entry != nullptr && entry->mount_id == directory.mount_id;
       entry = entry->parent) {
    if (entry->inode_number == root_number) return get_relative_path(entry->path, directory.path);
    if (ancestor_inode_numbers_.contains(entry->inode_number)) return std::nullopt;
  }
  return directory.path;
}

// Whether a protected `directory` is in the target, and keeps entries that the source lacks.
Result<bool> SymlinkGuard::keeps_contents(const ResolvedEntry& directory) {
  const std::optional<std::string> path = find_path_in_target(directory);
  if (!path || path->starts_with('/') || run_.source_cluster.empty()) return path.has_value();
  if (path->empty()) return false;
  // The path in the source must have no symlink, because that would replace a directory of the target.
  for (size_t end = path->find('/');; end = path->find('/', end + 1)) {
    const Result<TreeEntry> source =
        run_.source.get_entry(join_path(run_.root_paths.source, path->substr(0, end)), FinalSymlink::kNoFollow);
    if (is_missing(source)) return true;
    HLFS_TRY(source);
    if (!is_directory(source->attributes)) return true;
    if (end == std::string::npos) return false;
  }
}

}  // namespace hlfs
