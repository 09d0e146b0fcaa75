#include "client/path_walker.h"

namespace hlfs {
namespace {

// The limits of Linux.
constexpr size_t kMaximumPathBytes = 4095;
constexpr int kMaximumSymlinkCount = 40;

void skip_slashes(std::string_view& path) { path.remove_prefix(std::min(path.find_first_not_of('/'), path.size())); }

}  // namespace

Task<Result<PathLeaf>> PathWalker::walk_to_leaf(std::string_view path) {
  symlink_count_ = 0;
  return walk_from(kRootId, path);
}

// A relative `path` starts in `directory_id`.
Task<Result<PathLeaf>> PathWalker::walk_from(FileId directory_id, std::string_view path) {
  if (path.empty()) co_return make_error(ErrorCode::kNotFound);
  if (path.size() > kMaximumPathBytes) co_return make_error(ErrorCode::kNameTooLong);
  PathLeaf leaf{.entry = {path.starts_with('/') ? kRootId : directory_id}};
  skip_slashes(path);
  while (true) {
    leaf.entry.name = path.substr(0, path.find('/'));
    path.remove_prefix(leaf.entry.name.size());
    leaf.has_trailing_slash = !path.empty();
    skip_slashes(path);
    if (path.empty()) co_return leaf;

    if (const DirectoryLease* lease = use_lease(leaf.entry)) {
      leaf.entry.directory_id = get_file_id(lease->attributes);
      continue;
    }
    HLFS_CO_TRY_ASSIGN(const ResolvedPath directory,
                       co_await resolve_leaf(leaf, FinalSymlink::kFollow, {.expects_directory = true}));
    if (!directory.attributes) co_return make_error(ErrorCode::kNotFound);
    leaf.entry.directory_id = get_file_id(*directory.attributes);
  }
}

Task<Result<Attributes>> PathWalker::lookup_leaf(const PathLeaf& leaf, LookupOptions options) {
  if (leaf.has_ordinary_name()) {
    const DirectoryLease* lease = options.needs_directory_times ? nullptr : use_lease(leaf.entry);
    if (lease != nullptr) co_return lease->attributes;
    co_return co_await client_.lookup(leaf.entry, options, get_lease_use());
  }
  FileId directory_id = leaf.entry.directory_id;
  if (leaf.entry.name == "..") {
    HLFS_CO_TRY_ASSIGN(const Attributes directory, co_await get_directory_attributes(directory_id));
    directory_id = FileId{directory.parent_id()};
  }
  if (options.needs_directory_times) co_return co_await client_.get_attributes(directory_id);
  co_return co_await get_directory_attributes(directory_id);
}

Task<Result<Attributes>> PathWalker::get_directory_attributes(FileId directory_id) {
  if (const DirectoryLease* lease = use_lease(directory_id)) co_return lease->attributes;
  co_return co_await client_.get_directory_attributes(directory_id, get_lease_use());
}

Task<Result<PathLeaf>> PathWalker::follow_symlink(const PathLeaf& leaf, const Attributes& symlink) {
  if (++symlink_count_ > kMaximumSymlinkCount) co_return make_error(ErrorCode::kSymlinkLoop);
  co_return co_await walk_from(leaf.entry.directory_id, symlink.symlink_target());
}

Task<Result<ResolvedPath>> PathWalker::resolve_leaf(PathLeaf leaf, FinalSymlink symlink, LookupOptions options) {
  while (true) {
    Result<Attributes> attributes = co_await lookup_leaf(leaf, options);
    if (has_error(attributes, ErrorCode::kNotFound) || has_error(attributes, ErrorCode::kFileDeleted)) {
      co_return ResolvedPath{std::move(leaf)};
    }
    if (!attributes) co_return Failure(std::move(attributes.error()));
    const bool requires_directory = leaf.has_trailing_slash;
    if (!is_symlink(*attributes) || (symlink == FinalSymlink::kNoFollow && !requires_directory)) {
      if (requires_directory && !is_directory(*attributes)) co_return make_error(ErrorCode::kNotDirectory);
      co_return ResolvedPath{std::move(leaf), std::move(*attributes)};
    }
    HLFS_CO_TRY_ASSIGN(leaf, co_await follow_symlink(leaf, *attributes));
    leaf.has_trailing_slash |= requires_directory;
  }
}

Task<Result<ResolvedPath>> PathWalker::resolve_existing(std::string_view path, FinalSymlink symlink,
                                                        LookupOptions options) {
  HLFS_CO_TRY_ASSIGN(PathLeaf leaf, co_await walk_to_leaf(path));
  Result<ResolvedPath> resolved = co_await resolve_leaf(std::move(leaf), symlink, options);
  if (resolved && !resolved->attributes) co_return make_error(ErrorCode::kNotFound);
  co_return resolved;
}

}  // namespace hlfs
