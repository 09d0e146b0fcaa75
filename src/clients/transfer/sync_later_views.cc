#include "transfer/sync_later_views.h"

#include "routing/router.h"
#include "transfer/file_copy.h"
#include "transfer/sync_comparison.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumPrefixCount = 10'000;

// Returns nothing if `tree` lacks `path`, or is a snapshot that has been deleted.
Result<std::optional<Attributes>> find_attributes(FileTree& tree, const std::string& path) {
  Result<TreeEntry> entry = tree.get_entry(path, FinalSymlink::kNoFollow);
  if (!entry && is_permanent(entry.error().code)) return std::optional<Attributes>();
  HLFS_TRY(entry);
  return std::optional(std::move(entry->attributes));
}

// Recalls no buffered writes, because their mount may be paused. They give the file a later modification time.
Result<std::optional<Attributes>> find_live_attributes(const BlockingClient& client, const std::string& path) {
  ClientThread& thread = client.get_thread();
  Result<Attributes> file = thread.run([&]() -> Task<Result<Attributes>> {
    HLFS_CO_TRY_ASSIGN(const FileId directory_id,
                       co_await thread.get_paths().resolve_directory(get_parent_prefix(path)));
    co_return co_await thread.get_client().lookup({directory_id, get_last_name(path)});
  });
  if (!file && is_permanent(file.error().code)) return std::optional<Attributes>();
  HLFS_TRY(file);
  return std::optional(std::move(*file));
}

bool has_same_version(const Attributes& left, const Attributes& right) {
  return left.file_id() == right.file_id() && left.data_version() == right.data_version();
}

Result<bool> has_other_content(FileTree& snapshot, FileTree& view, const std::string& path,
                               const TransferProgress& progress) {
  HLFS_TRY_ASSIGN(const OpenEntry source, snapshot.open_entry(path, FinalSymlink::kNoFollow));
  const Result<OpenEntry> later = view.open_entry(path, FinalSymlink::kNoFollow);
  if (!later && !is_permanent(later.error().code)) return Failure(later.error());
  if (!later || !later->file) return false;
  const Result<bool> is_equal = has_equal_content(source, *later, progress);
  if (is_missing(is_equal) || has_error(is_equal, ErrorCode::kSnapshotDeleted)) return false;
  return is_equal.map(std::logical_not());
}

}  // namespace

Result<bool> LaterViews::has_similar_file(FileTree& snapshot, const std::string& path, const TreeEntry& source,
                                          const Attributes& copy, const TransferProgress& progress) {
  const auto is_similar = [&](FileTree& view, const std::optional<Attributes>& file) -> Result<bool> {
    if (!file || has_same_version(*file, source.attributes) || !seems_unchanged(*file, copy)) return false;
    return has_other_content(snapshot, view, path, progress);
  };
  HLFS_TRY_ASSIGN(FileTree* const live_tree, get_tree(0));
  HLFS_TRY_ASSIGN(const std::optional<Attributes> live_file, find_live_attributes(live_client_.value(), path));
  if (Result<bool> result = is_similar(*live_tree, live_file); !result || *result) return result;
  const std::vector<uint64_t> snapshot_ids = list_later_snapshots();
  if (snapshot_ids.empty()) return false;
  if (live_file && has_same_version(*live_file, source.attributes) &&
      live_file->change_time() == source.attributes.change_time()) {
    HLFS_TRY_ASSIGN(const bool is_unmoved,
                    is_directory_unmoved(snapshot, *live_tree, get_parent_prefix(path), snapshot_ids.back()));
    if (is_unmoved) return false;
  }
  for (const uint64_t snapshot_id : snapshot_ids) {
    const Result<FileTree*> view = get_tree(snapshot_id);
    if (has_error(view, ErrorCode::kSnapshotDeleted)) continue;
    HLFS_TRY(view);
    HLFS_TRY_ASSIGN(const std::optional<Attributes> file, find_attributes(**view, path));
    if (Result<bool> result = is_similar(**view, file); !result || *result) return result;
  }
  return false;
}

Result<FileTree*> LaterViews::get_tree(uint64_t snapshot_id) {
  const std::lock_guard lock(mutex_);
  std::unique_ptr<FileTree>& tree = trees_[snapshot_id];
  if (tree) return tree.get();
  ClientOptions options;
  if (snapshot_id != 0) options.snapshot_name = fmt::format("@{}", snapshot_id);
  HLFS_TRY_ASSIGN(const BlockingClient client, BlockingClient::connect(config_path_, std::move(options)));
  if (snapshot_id == 0) live_client_ = client;
  tree = make_cluster_tree(client);
  return tree.get();
}

// Requires a call of get_tree(0).
std::vector<uint64_t> LaterViews::list_later_snapshots() {
  ClientThread& thread = live_client_.value().get_thread();
  return thread.run([&]() -> Task<std::vector<uint64_t>> {
    std::vector<uint64_t> snapshot_ids;
    const ClusterMapHandle map = thread.get_client().get_router().get_maps().get_map();
    for (const proto::SnapshotRecord& snapshot : map->snapshot_catalog().snapshots()) {
      if (snapshot.is_complete() && snapshot.id() > snapshot_id_) snapshot_ids.push_back(snapshot.id());
    }
    co_return snapshot_ids;
  });
}

Result<bool> LaterViews::is_directory_unmoved(FileTree& snapshot, FileTree& live_tree, const std::string& prefix,
                                              uint64_t latest_snapshot_id) {
  if (prefix.size() <= 1) return true;
  {
    const std::lock_guard lock(mutex_);
    const auto found = unmoved_prefixes_.find(prefix);
    if (found != unmoved_prefixes_.end() && found->second >= latest_snapshot_id) return true;
  }
  const std::string path = prefix.substr(0, prefix.size() - 1);
  HLFS_TRY_ASSIGN(const std::optional<Attributes> former, find_attributes(snapshot, path));
  HLFS_TRY_ASSIGN(const std::optional<Attributes> current, find_attributes(live_tree, path));
  if (!former || !current || !is_directory(*former) || former->file_id() != current->file_id() ||
      former->rename_time() != current->rename_time()) {
    return false;
  }
  HLFS_TRY_ASSIGN(const bool is_unmoved,
                  is_directory_unmoved(snapshot, live_tree, get_parent_prefix(path), latest_snapshot_id));
  const std::lock_guard lock(mutex_);
  if (unmoved_prefixes_.size() == kMaximumPrefixCount) unmoved_prefixes_.clear();
  if (is_unmoved) unmoved_prefixes_[prefix] = latest_snapshot_id;
  return is_unmoved;
}

}  // namespace hlfs
