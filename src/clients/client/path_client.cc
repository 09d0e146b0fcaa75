#include "client/path_client.h"

#include <limits>
#include <unordered_map>

#include "client/path_walker.h"
#include "client/session.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

constexpr uint32_t kSetGroupId = 02000;
constexpr size_t kLookupConcurrency = 512;
constexpr int kListingAttemptCount = 100;
constexpr int kOperandLookupCount = 100;

Task<Result<Attributes>> resolve_attributes(Client& client, std::string_view path, FinalSymlink symlink,
                                            LookupOptions options = {}) {
  co_return co_await PathWalker::run_operation(client, [&](PathWalker& walker) -> Task<Result<Attributes>> {
    HLFS_CO_TRY_ASSIGN(ResolvedPath resolved, co_await walker.resolve_existing(path, symlink, options));
    co_return std::move(*resolved.attributes);
  });
}

bool is_plain_leaf(const PathLeaf& leaf) { return leaf.has_ordinary_name() && !leaf.has_trailing_slash; }

// Whether `name` refers to the directory `directory_id` or to one of its ancestors.
Task<Result<bool>> is_ancestor(Client& client, PathWalker& walker, const EntryName& name, FileId directory_id) {
  HLFS_CO_TRY_ASSIGN(const Attributes candidate, co_await client.lookup(name));
  while (directory_id != get_file_id(candidate) && directory_id != kRootId) {
    HLFS_CO_TRY_ASSIGN(const Attributes directory, co_await walker.get_directory_attributes(directory_id));
    directory_id = FileId{directory.parent_id()};
  }
  co_return directory_id != kRootId;
}

// Checks the leaf that a link or a symlink is to create.
Task<Status> check_new_leaf(Client& client, const PathLeaf& leaf) {
  if (!leaf.has_ordinary_name()) co_return make_error(ErrorCode::kExists);
  if (!leaf.has_trailing_slash) co_return Status();
  HLFS_CO_TRY(co_await client.lookup(leaf.entry));
  co_return make_error(ErrorCode::kExists);
}

Task<Result<Attributes>> create_leaf(PathClient& paths, PathWalker& walker, PathLeaf leaf, NewFile file,
                                     Buffer content) {
  Client& client = paths.get_client();
  const bool creates_directory = file.type == proto::FILE_TYPE_DIRECTORY;
  if (!leaf.has_ordinary_name()) co_return make_error(ErrorCode::kExists);
  if (leaf.has_trailing_slash && !creates_directory) {
    if (file.type == proto::FILE_TYPE_REGULAR) co_return make_error(ErrorCode::kIsDirectory);
    HLFS_CO_TRY(co_await check_new_leaf(client, leaf));
  }
  const Result<Attributes> parent = co_await walker.get_directory_attributes(leaf.entry.directory_id);
  if (has_error(parent, ErrorCode::kFileDeleted)) co_return make_error(ErrorCode::kNotFound);
  if (!parent) co_return parent;
  const bool inherits_group = (parent->mode() & kSetGroupId) != 0;
  file.user_id = paths.get_owner().user_id;
  file.group_id = inherits_group ? parent->group_id() : paths.get_owner().group_id;
  if (inherits_group && creates_directory) file.mode |= kSetGroupId;
  co_return co_await client.create(std::move(leaf.entry), std::move(file), std::move(content), walker.get_lease_use());
}

// A trailing slash requires a directory, and the precondition ties that check to the renamed file.
Task<Result<Attributes>> rename_leaf(Client& client, PathWalker& walker, const PathLeaf& source, const PathLeaf& target,
                                     RenameMode mode) {
  while (true) {
    RenamePreconditions preconditions;
    if (source.has_trailing_slash || target.has_trailing_slash) {
      HLFS_CO_TRY_ASSIGN(const Attributes attributes, co_await client.lookup(source.entry));
      if (!is_directory(attributes)) co_return make_error(ErrorCode::kNotDirectory);
      preconditions.source_id = get_file_id(attributes);
    }
    Result<Attributes> renamed =
        co_await client.rename(source.entry, target.entry, mode, preconditions, walker.get_lease_use());
    if (!has_error(renamed, ErrorCode::kUnexpectedFile)) co_return renamed;
  }
}

// For a link that cannot succeed. Linux checks the source, the target and the source's type in this order. Both names
// have existed at one time if the file of one is unchanged across a lookup of the other: a rename changes change_time.
Task<Status> find_link_error(Client& client, PathWalker& walker, const std::string& source,
                             const Result<PathLeaf>& target) {
  std::optional<Attributes> previous_source;
  std::optional<Attributes> previous_target;
  const auto is_unchanged = [](const std::optional<Attributes>& previous, const Attributes& current) {
    return previous && previous->file_id() == current.file_id() && previous->change_time() == current.change_time();
  };
  for (int lookup_count = 0; lookup_count < kOperandLookupCount; ++lookup_count) {
    HLFS_CO_TRY_ASSIGN(ResolvedPath resolved, co_await walker.resolve_existing(source, FinalSymlink::kNoFollow, {}));
    HLFS_CO_TRY(target);
    if (!target->has_ordinary_name() || is_unchanged(previous_source, *resolved.attributes)) {
      co_return make_error(ErrorCode::kExists);
    }
    Result<Attributes> existing = co_await client.lookup(target->entry);
    if (has_error(existing, ErrorCode::kNotFound) && !target->has_trailing_slash)
      co_return make_error(ErrorCode::kNotPermitted);
    HLFS_CO_TRY(existing);
    if (is_unchanged(previous_target, *existing)) co_return make_error(ErrorCode::kExists);
    previous_source = std::move(resolved.attributes);
    previous_target = std::move(*existing);
  }
  co_return make_error(ErrorCode::kBusy, "the source and the target changed during each of {} lookups",
                       kOperandLookupCount);
}

struct CreatedOrFound {
  Attributes attributes;
  bool is_created;
};

// O_CREAT: creates the file, through a dangling symlink too, or finds the existing one.
Task<Result<CreatedOrFound>> create_or_find_file(PathClient& paths, std::string_view path, uint32_t mode,
                                                 Buffer content) {
  co_return co_await PathWalker::run_operation(
      paths.get_client(), [&](PathWalker& walker) -> Task<Result<CreatedOrFound>> {
        HLFS_CO_TRY_ASSIGN(PathLeaf leaf, co_await walker.walk_to_leaf(path));
        while (true) {
          if (!leaf.has_ordinary_name()) co_return make_error(ErrorCode::kIsDirectory);
          Result<Attributes> created = co_await create_leaf(paths, walker, leaf, {.mode = mode}, content);
          if (created) co_return CreatedOrFound{std::move(*created), true};
          if (created.error().code != ErrorCode::kExists) co_return Failure(std::move(created.error()));
          HLFS_CO_TRY_ASSIGN(ResolvedPath resolved, co_await walker.resolve_leaf(leaf, FinalSymlink::kNoFollow, {}));
          if (!resolved.attributes) continue;
          if (!is_symlink(*resolved.attributes)) co_return CreatedOrFound{std::move(*resolved.attributes), false};
          HLFS_CO_TRY_ASSIGN(leaf, co_await walker.follow_symlink(resolved.leaf, *resolved.attributes));
        }
      });
}

// Writes what `file` lacks of `content`: the part after the first block if it was created with that block.
Task<Result<Attributes>> complete_content(Client& client, CreatedOrFound file, Buffer content) {
  const size_t offset = file.is_created ? kTransferBlockBytes : 0;
  if (file.is_created && content.size() <= offset) co_return std::move(file.attributes);
  HLFS_CO_TRY_ASSIGN(const std::unique_ptr<OpenFile> handle, co_await client.recall_and_open_file(file.attributes));
  if (!file.is_created) HLFS_CO_TRY(co_await handle->truncate(0));
  HLFS_CO_TRY(co_await handle->write(offset, content.get_slice(offset)));
  HLFS_CO_TRY(co_await handle->close());
  co_return handle->get_cached_attributes();
}

using AttributesById = std::unordered_map<uint64_t, Attributes>;

// Adds the attributes that `attributes_by_id` lacks, except those of deleted files.
Task<Status> fetch_attributes(Client& client, const std::vector<DirectoryEntry>& entries,
                              AttributesById& attributes_by_id) {
  size_t next_index = 0;
  const auto fetch_entries = [&]() -> Task<Status> {
    while (next_index < entries.size()) {
      const FileId file_id = entries[next_index++].file_id;
      if (attributes_by_id.contains(file_id)) continue;
      Result<Attributes> attributes = co_await client.get_attributes(file_id);
      if (attributes) attributes = co_await client.recall_buffered_writes(std::move(*attributes));
      if (has_error(attributes, ErrorCode::kFileDeleted)) continue;
      HLFS_CO_TRY(attributes);
      attributes_by_id.emplace(file_id, std::move(*attributes));
    }
    co_return Status();
  };
  std::vector<Task<Status>> workers;
  while (workers.size() < std::min(entries.size(), kLookupConcurrency)) workers.push_back(fetch_entries());
  for (const Status& status : co_await wait_for_all(std::move(workers))) HLFS_CO_TRY(status);
  co_return Status();
}

}  // namespace

Task<Result<Attributes>> PathClient::get_attributes(std::string path, FinalSymlink symlink) {
  while (true) {
    HLFS_CO_TRY_ASSIGN(Attributes file,
                       co_await resolve_attributes(client_, path, symlink, {.needs_directory_times = true}));
    if (!client_.has_foreign_writer(file)) co_return file;
    Result<Attributes> current = co_await client_.recall_buffered_writes(std::move(file));
    const bool has_lost_name = current ? current->link_count() == 0 : has_error(current, ErrorCode::kFileDeleted);
    if (!has_lost_name) co_return current;
  }
}

Task<Result<Attributes>> PathClient::set_attributes(std::string path, AttributeChanges changes, FinalSymlink symlink) {
  while (true) {
    HLFS_CO_TRY_ASSIGN(const Attributes file, co_await resolve_attributes(client_, path, symlink));
    Result<Attributes> attributes = co_await client_.set_attributes(get_file_id(file), changes);
    if (attributes && changes.size) HLFS_CO_TRY(co_await client_.recall_outdated_pages(*attributes));
    if (!has_error(attributes, ErrorCode::kFileDeleted)) co_return attributes;
  }
}

Task<Result<EntryName>> PathClient::resolve_name(std::string path, FinalSymlink symlink) {
  co_return co_await PathWalker::run_operation(client_, [&](PathWalker& walker) -> Task<Result<EntryName>> {
    HLFS_CO_TRY_ASSIGN(PathLeaf leaf, co_await walker.walk_to_leaf(path));
    if (leaf.has_ordinary_name() && !leaf.has_trailing_slash && symlink == FinalSymlink::kNoFollow)
      co_return leaf.entry;
    HLFS_CO_TRY_ASSIGN(const ResolvedPath resolved, co_await walker.resolve_leaf(leaf, symlink, {}));
    if (resolved.leaf.has_ordinary_name()) co_return resolved.leaf.entry;
    if (!resolved.attributes) co_return make_error(ErrorCode::kNotFound);
    if (get_file_id(*resolved.attributes) == kRootId) co_return EntryName{kRootId};
    co_return make_error(ErrorCode::kInvalidArgument, "the path ends in \"{}\", expected a name",
                         resolved.leaf.entry.name);
  });
}

Task<Result<FileId>> PathClient::resolve_directory(std::string path) {
  HLFS_CO_TRY_ASSIGN(const Attributes attributes,
                     co_await resolve_attributes(client_, path, FinalSymlink::kFollow, {.expects_directory = true}));
  if (!is_directory(attributes)) co_return make_error(ErrorCode::kNotDirectory);
  co_return get_file_id(attributes);
}

Task<Result<Attributes>> PathClient::create(std::string path, NewFile file, Buffer content) {
  co_return co_await PathWalker::run_operation(client_, [&](PathWalker& walker) -> Task<Result<Attributes>> {
    HLFS_CO_TRY_ASSIGN(PathLeaf leaf, co_await walker.walk_to_leaf(path));
    co_return co_await create_leaf(*this, walker, std::move(leaf), file, content);
  });
}

Task<Result<Attributes>> PathClient::create_file(std::string path, Buffer content, uint32_t mode) {
  HLFS_CO_TRY_ASSIGN(Attributes attributes,
                     co_await create(std::move(path), {.mode = mode}, content.get_slice(0, kTransferBlockBytes)));
  co_return co_await complete_content(client_, {std::move(attributes), true}, std::move(content));
}

Task<Result<Attributes>> PathClient::write_file(std::string path, Buffer content, uint32_t mode) {
  HLFS_CO_TRY_ASSIGN(CreatedOrFound file,
                     co_await create_or_find_file(*this, path, mode, content.get_slice(0, kTransferBlockBytes)));
  co_return co_await complete_content(client_, std::move(file), std::move(content));
}

Task<Result<Buffer>> PathClient::read_file(std::string path) {
  co_return (co_await read_file_buffers(std::move(path))).map(concatenate_buffers);
}

Task<Result<BufferList>> PathClient::read_file_buffers(std::string path) {
  HLFS_CO_TRY_ASSIGN(const Attributes attributes,
                     co_await resolve_attributes(client_, path, FinalSymlink::kFollow,
                                                 {.expects_read = true, .shows_link_count = false}));
  HLFS_CO_TRY_ASSIGN(const std::unique_ptr<OpenFile> file, co_await client_.recall_and_open_file(attributes));
  if (file->get_cached_attributes().size() == 0) co_return BufferList();
  co_return co_await file->read_buffers(0, std::numeric_limits<int64_t>::max());
}

Task<Result<std::unique_ptr<OpenFile>>> PathClient::open_file(std::string path, OpenOptions options) {
  CreatedOrFound file{.is_created = options.must_create};
  if (options.must_create) {
    HLFS_CO_TRY_ASSIGN(file.attributes, co_await create_file(path, {}, options.mode));
  } else if (options.may_create) {
    HLFS_CO_TRY_ASSIGN(file, co_await create_or_find_file(*this, path, options.mode, {}));
  } else {
    const LookupOptions lookup_options{.expects_read = !options.truncates, .shows_link_count = false};
    HLFS_CO_TRY_ASSIGN(file.attributes,
                       co_await resolve_attributes(client_, path, FinalSymlink::kFollow, lookup_options));
  }
  HLFS_CO_TRY_ASSIGN(std::unique_ptr<OpenFile> handle, co_await client_.recall_and_open_file(file.attributes));
  if (options.truncates && !file.is_created) HLFS_CO_TRY(co_await handle->truncate(0));
  co_return handle;
}

Task<Result<Attributes>> PathClient::create_directory(std::string path, uint32_t mode) {
  return create(std::move(path), {.type = proto::FILE_TYPE_DIRECTORY, .mode = mode});
}

Task<Result<FileId>> PathClient::create_directories(std::string path, uint32_t mode) {
  Result<FileId> directory_id = co_await resolve_directory(path);
  if (!has_error(directory_id, ErrorCode::kNotFound)) co_return directory_id;
  const size_t last_slash = path.rfind('/', path.find_last_not_of('/'));
  if (last_slash != std::string::npos && last_slash > 0) {
    HLFS_CO_TRY(co_await create_directories(path.substr(0, last_slash)));
  }
  const Result<Attributes> created = co_await create_directory(path, mode);
  if (!has_error(created, ErrorCode::kExists)) co_return created.map(get_file_id).map_error(mark_partial_effect);
  co_return co_await resolve_directory(path);
}

Task<Result<std::vector<DirectoryEntry>>> PathClient::list_directory(std::string path) {
  HLFS_CO_TRY_ASSIGN(const FileId directory_id, co_await resolve_directory(std::move(path)));
  co_return co_await client_.list_directory(directory_id);
}

Task<Result<std::vector<NamedAttributes>>> PathClient::list_with_attributes(std::string path) {
  HLFS_CO_TRY_ASSIGN(const FileId directory_id, co_await resolve_directory(std::move(path)));
  AttributesById attributes_by_id;
  const auto has_attributes = [&](const DirectoryEntry& entry) { return attributes_by_id.contains(entry.file_id); };
  for (int attempt_count = 0; attempt_count < kListingAttemptCount; ++attempt_count) {
    HLFS_CO_TRY_ASSIGN(std::vector<DirectoryEntry> entries, co_await client_.list_directory(directory_id));
    HLFS_CO_TRY(co_await fetch_attributes(client_, entries, attributes_by_id));
    if (!std::ranges::all_of(entries, has_attributes)) continue;
    // A file that has lost names since the snapshot had this link count in between.
    std::unordered_map<uint64_t, uint32_t> name_counts;
    for (const DirectoryEntry& entry : entries) {
      Attributes& attributes = attributes_by_id.at(entry.file_id);
      attributes.set_link_count(std::max<uint64_t>(attributes.link_count(), ++name_counts[entry.file_id]));
    }
    std::vector<NamedAttributes> files;
    files.reserve(entries.size());
    for (DirectoryEntry& entry : entries) files.push_back({std::move(entry.name), attributes_by_id.at(entry.file_id)});
    co_return files;
  }
  co_return make_error(ErrorCode::kSnapshotExpired, "listed files were deleted during each of {} attempts",
                       kListingAttemptCount);
}

Task<Status> PathClient::remove_directory(std::string path) {
  co_return co_await PathWalker::run_operation(client_, [&](PathWalker& walker) -> Task<Status> {
    HLFS_CO_TRY_ASSIGN(PathLeaf leaf, co_await walker.walk_to_leaf(path));
    if (leaf.entry.name.empty()) co_return make_error(ErrorCode::kBusy);
    if (leaf.entry.name == "..") co_return make_error(ErrorCode::kNotEmpty);
    co_return co_await client_.remove_directory(std::move(leaf.entry), {}, walker.get_lease_use());
  });
}

Task<Result<Attributes>> PathClient::create_symlink(std::string target, std::string path) {
  return create(std::move(path), {.type = proto::FILE_TYPE_SYMLINK, .mode = 0777, .symlink_target = std::move(target)});
}

Task<Result<std::string>> PathClient::read_symlink(std::string path) {
  HLFS_CO_TRY_ASSIGN(const Attributes attributes, co_await resolve_attributes(client_, path, FinalSymlink::kNoFollow));
  if (!is_symlink(attributes)) co_return make_error(ErrorCode::kInvalidArgument, "not a symlink");
  co_return attributes.symlink_target();
}

Task<Result<Attributes>> PathClient::link(std::string source, std::string target) {
  co_return co_await PathWalker::run_operation(client_, [&](PathWalker& walker) -> Task<Result<Attributes>> {
    HLFS_CO_TRY_ASSIGN(PathLeaf source_leaf, co_await walker.walk_to_leaf(source));
    const Result<PathLeaf> target_leaf = co_await walker.walk_to_leaf(target);
    if (is_plain_leaf(source_leaf) && target_leaf && is_plain_leaf(*target_leaf)) {
      Result<Attributes> linked =
          co_await client_.link(source_leaf.entry, target_leaf->entry, {}, walker.get_lease_use());
      if (!has_error(linked, ErrorCode::kNotPermitted)) co_return linked;
    }
    if (!target_leaf && !is_permanent(target_leaf.error().code)) co_return Failure(target_leaf.error());
    co_return Failure((co_await find_link_error(client_, walker, source, target_leaf)).error());
  });
}

Task<Status> PathClient::unlink(std::string path) {
  co_return co_await PathWalker::run_operation(client_, [&](PathWalker& walker) -> Task<Status> {
    HLFS_CO_TRY_ASSIGN(PathLeaf leaf, co_await walker.walk_to_leaf(path));
    if (!leaf.has_ordinary_name()) co_return make_error(ErrorCode::kIsDirectory);
    if (leaf.has_trailing_slash) {
      HLFS_CO_TRY_ASSIGN(const Attributes attributes, co_await client_.lookup(leaf.entry));
      co_return make_error(is_directory(attributes) ? ErrorCode::kIsDirectory : ErrorCode::kNotDirectory);
    }
    co_return co_await client_.unlink(std::move(leaf.entry), {}, walker.get_lease_use());
  });
}

Task<Result<Attributes>> PathClient::rename(std::string source, std::string target, RenameMode mode) {
  co_return co_await PathWalker::run_operation(client_, [&](PathWalker& walker) -> Task<Result<Attributes>> {
    HLFS_CO_TRY_ASSIGN(PathLeaf source_leaf, co_await walker.walk_to_leaf(source));
    HLFS_CO_TRY_ASSIGN(PathLeaf target_leaf, co_await walker.walk_to_leaf(target));
    if (!source_leaf.has_ordinary_name()) co_return make_error(ErrorCode::kBusy);
    if (!target_leaf.has_ordinary_name()) {
      co_return make_error(mode == RenameMode::kNoReplace ? ErrorCode::kExists : ErrorCode::kBusy);
    }
    Result<Attributes> renamed = co_await rename_leaf(client_, walker, source_leaf, target_leaf, mode);
    if (has_error(renamed, ErrorCode::kIsDirectory) &&
        (co_await is_ancestor(client_, walker, target_leaf.entry, source_leaf.entry.directory_id)).value_or(false)) {
      co_return make_error(ErrorCode::kNotEmpty);
    }
    co_return renamed;
  });
}

}  // namespace hlfs
