#include "transfer/sync_run.h"

namespace hlfs {

bool contains_ancestor(const PathSet& paths, std::string_view path) {
  while (!paths.contains(path)) {
    const size_t separator_index = path.rfind('/');
    if (separator_index == std::string_view::npos) return false;
    path = path.substr(0, separator_index);
  }
  return true;
}

bool SyncRun::defer_replacement(const SyncName& name) {
  const std::lock_guard lock(mutex_);
  if (defers_replacements) deferred_paths.insert(name.make_paths().source);
  return defers_replacements;
}

bool SyncRun::has_deferred_paths() {
  const std::lock_guard lock(mutex_);
  return !deferred_paths.empty();
}

void SyncRun::add_respelled_name(const SyncName& name) {
  const std::lock_guard lock(mutex_);
  respelled_paths_.insert(name.make_paths().source);
}

void SyncRun::add_job(SyncName name, std::function<Status(const SyncName&)> function) {
  pool.add_job([this, name = std::move(name), function = std::move(function)] {
    if (!is_stopped()) record_status(name.make_paths(), function(name));
  });
}

void SyncRun::record_status(const CopyPaths& paths, const Status& status) {
  if (!status && !has_error(status, ErrorCode::kNoSpace)) {
    const std::lock_guard lock(mutex_);
    if (!has_error(status, ErrorCode::kExists) || !respelled_paths_.contains(paths.source)) has_failed_copy_ = true;
  }
  record_metadata_status(paths, status);
}

void SyncRun::record_metadata_status(const CopyPaths& paths, const Status& status) {
  if (status || progress.is_canceled) return;
  if (is_missing(status) && is_missing(source.get_entry(paths.source, FinalSymlink::kNoFollow)) && source_root) {
    has_source_changed = true;
    return;
  }
  if (ends_copy(status.error())) (has_error(status, ErrorCode::kNoSpace) ? is_target_full : is_aborted) = true;
  if (options.on_error) options.on_error(paths, status.error());
  const std::lock_guard lock(mutex_);
  if (status_) status_ = status;
  failed_prefixes_.insert(get_parent_prefix(paths.source));
}

bool SyncRun::take_directory_failure(const std::string& path) {
  const std::lock_guard lock(mutex_);
  return failed_prefixes_.erase(get_parent_prefix(join_path(path, "."))) > 0;
}

void SyncRun::record_action(SyncAction action, const std::string& target_path) {
  ++progress.name_count;
  if (options.on_action) options.on_action(action, target_path);
}

Status SyncRun::get_status() {
  const std::lock_guard lock(mutex_);
  if (progress.is_canceled) return make_error(ErrorCode::kCanceled);
  if (!status_ || !has_source_changed) return status_;
  return make_error(ErrorCode::kBusy, "the source changed meanwhile, so the target may differ; repeat the command");
}

Status SyncRun::check_distinct(const CopyPaths& paths, const TreeEntry& source_directory,
                               const TreeEntry& target_directory) {
  HLFS_TRY_ASSIGN(const bool is_same,
                  files.is_same_file({paths.source, paths.target + "/."}, source_directory, target_directory));
  if (is_same) return make_error(ErrorCode::kInvalidArgument, "one of the source and the target contains the other");
  return {};
}

bool SyncRun::is_shared_mount(const FileTree& tree, const std::string& path, const TreeEntry& directory) {
  const bool is_source = &tree == &source;
  const std::string& other_cluster = is_source ? target_cluster : source_cluster;
  return directory.mount_id != (is_source ? source_root : target_root).value().mount_id && !other_cluster.empty() &&
         (is_source ? source : target).get_cluster_identity(path, directory) == other_cluster;
}

bool SyncRun::is_on_other_mount(const TreeEntry& directory) const {
  return directory.mount_id != target_root.value().mount_id || directory.device_id != target_root.value().device_id;
}

}  // namespace hlfs
