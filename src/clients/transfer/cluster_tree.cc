#include <sys/stat.h>

#include "client/inode_number.h"
#include "client/mount_identity.h"
#include "client/path_walker.h"
#include "client/tree_removal.h"
#include "common/check.h"
#include "routing/hidden_xattr.h"
#include "runtime/synchronization.h"
#include "transfer/file_tree.h"

namespace hlfs {
namespace {

template <class T>
Status discard_value(const Result<T>& result) {
  return result.map([](const T& /*value*/) {});
}

FileId to_file_id(const FileIdentity& identity) { return FileId(std::get<1>(identity)); }
FileId get_directory_id(const TreeDirectory& directory) { return to_file_id(directory.identity); }

// Fails with kUnexpectedFile if a name changes meanwhile.
Task<Result<Attributes>> replace_checked_target(PathClient& paths, const std::string& source,
                                                const std::string& target) {
  Client& client = paths.get_client();
  co_return co_await PathWalker::run_operation(client, [&](PathWalker& walker) -> Task<Result<Attributes>> {
    HLFS_CO_TRY_ASSIGN(const PathLeaf source_leaf, co_await walker.walk_to_leaf(source));
    HLFS_CO_TRY_ASSIGN(const PathLeaf target_leaf, co_await walker.walk_to_leaf(target));
    // Only a directory can be renamed with such paths.
    if (source_leaf.has_trailing_slash || target_leaf.has_trailing_slash || !target_leaf.has_ordinary_name()) {
      HLFS_CO_TRY(co_await walker.confirm_leases());
      co_return co_await paths.rename(source, target, RenameMode::kReplace);
    }
    HLFS_CO_TRY_ASSIGN(const Attributes renamed, co_await client.lookup(source_leaf.entry));
    RenamePreconditions preconditions{.source_id = get_file_id(renamed)};
    if (is_symlink(renamed)) {
      const Result<Attributes> replaced = co_await client.lookup(target_leaf.entry);
      if (has_error(replaced, ErrorCode::kNotFound)) co_return make_error(ErrorCode::kUnexpectedFile);
      HLFS_CO_TRY(replaced);
      if (is_regular_file(*replaced)) co_return make_symlink_replacement_error();
      preconditions.target_id = get_file_id(*replaced);
    }
    co_return co_await client.rename(source_leaf.entry, target_leaf.entry, RenameMode::kReplace, preconditions,
                                     walker.get_lease_use());
  });
}

Task<Result<Attributes>> resolve_child(Client& client, const EntryName& name, LookupOptions options) {
  co_return co_await PathWalker::run_operation(client, [&](PathWalker& walker) -> Task<Result<Attributes>> {
    HLFS_CO_TRY_ASSIGN(ResolvedPath resolved, co_await walker.resolve_leaf({name}, FinalSymlink::kFollow, options));
    if (!resolved.attributes) co_return make_error(ErrorCode::kNotFound);
    co_return std::move(*resolved.attributes);
  });
}

// A mount may have buffered writes that `attributes` lacks.
Task<Result<Attributes>> recall_writes(Client& client, Result<Attributes> attributes) {
  if (!attributes || attributes->write_delegations().empty()) co_return attributes;
  const Result<std::unique_ptr<OpenFile>> file = co_await client.recall_and_open_file(std::move(*attributes));
  if (!file) co_return is_missing(file) ? make_error(ErrorCode::kNotFound) : Failure(file.error());
  co_return (*file)->get_cached_attributes();
}

Task<Result<Attributes>> look_up_child(Client& client, const EntryName& name, FinalSymlink symlink) {
  const LookupOptions options{.needs_directory_times = true};
  if (symlink == FinalSymlink::kNoFollow) co_return co_await client.lookup(name, options);
  co_return co_await resolve_child(client, name, options);
}

Task<> store_child_entry(Client& client, EntryName name, Result<TreeEntry>& entry) {
  Result<Attributes> attributes = co_await client.lookup(std::move(name));
  attributes = co_await recall_writes(client, std::move(attributes));
  entry = std::move(attributes).map([](Attributes&& value) { return TreeEntry{std::move(value)}; });
}

Task<std::vector<Result<TreeEntry>>> look_up_children(Client& client, FileId directory_id,
                                                      std::span<const std::string> names) {
  std::vector<Result<TreeEntry>> entries(names.size());
  TaskScope lookups;
  for (size_t index = 0; index < names.size(); ++index) {
    EntryName name{directory_id, names[index]};
    lookups.spawn(store_child_entry(client, std::move(name), entries[index]));
  }
  co_await lookups.wait_until_empty();
  co_return entries;
}

// Returns the result of `change(entry, walker)`, which must pass the walker's LeaseUse to its request.
template <class Change>
auto change_target(const BlockingClient& blocking_client, const TargetPath& target, Change change) {
  using ChangeTask = std::invoke_result_t<Change, const EntryName&, PathWalker&>;
  ClientThread& thread = blocking_client.get_thread();
  const auto operation = [&](PathWalker& walker) -> ChangeTask {
    HLFS_CO_TRY_ASSIGN(const PathLeaf leaf, co_await walker.walk_to_leaf(target.path));
    if (!leaf.has_ordinary_name() || leaf.has_trailing_slash) co_return make_error(ErrorCode::kIsDirectory);
    if (target.directory != nullptr && leaf.entry.directory_id != get_directory_id(*target.directory)) {
      co_return make_moved_directory_error();
    }
    co_return co_await change(leaf.entry, walker);
  };
  auto result = thread.run([&] { return PathWalker::run_operation(thread.get_client(), operation); });
  if (has_error(result, ErrorCode::kUnexpectedFile)) result = make_replaced_target_error();
  return result;
}

// If only an extended attribute fails, returns that error as the value.
Task<Result<Status>> set_cluster_metadata(Client& client, FileId file_id, const FileMetadata& metadata) {
  for (const std::string& name : metadata.removed_xattr_names) {
    const Status status = co_await client.remove_xattr(file_id, name);
    if (!has_error(status, ErrorCode::kNoAttribute)) HLFS_CO_TRY(status);
  }
  AttributeChanges changes{.mode = metadata.mode, .user_id = metadata.user_id, .group_id = metadata.group_id};
  if (metadata.times) {
    changes.access_time = metadata.times->access_time;
    changes.modify_time = metadata.times->modify_time;
  }
  HLFS_CO_TRY(co_await client.set_attributes(file_id, changes));
  Status xattr_status;
  for (const auto& [name, value] : metadata.xattrs) {
    const Status status = co_await client.set_xattr(file_id, name, value);
    if (!status && !is_permanent(status.error().code)) co_return Failure(status.error());
    if (xattr_status) xattr_status = status.map_error(convert_xattr_error);
  }
  co_return Result<Status>(tl::in_place, xattr_status);
}

class ClusterFile final : public TreeFile {
 public:
  ClusterFile(ClientThread& thread, FileId file_id, BlockingFile file)
      : thread_(thread), file_id_(file_id), file_(std::move(file)) {}

  Result<Buffer> read(uint64_t offset, size_t length) override { return file_.read(offset, length); }
  Status write(uint64_t offset, Buffer data) override { return file_.write(offset, std::move(data)); }
  Result<uint64_t> seek(uint64_t offset, SeekTarget target) override { return file_.seek(offset, target); }
  Status truncate(uint64_t size) override { return file_.truncate(size); }
  Result<Status> finish(const FileMetadata& metadata) override {
    HLFS_TRY(file_.close());
    return thread_.run([&] { return set_cluster_metadata(thread_.get_client(), file_id_, metadata); });
  }

 private:
  ClientThread& thread_;  // `file_` keeps it alive.
  FileId file_id_;
  BlockingFile file_;
};

class ClusterTree final : public FileTree {
 public:
  explicit ClusterTree(BlockingClient client) : client_(std::move(client)) {}

  bool is_local() const override { return false; }

  Result<TreeEntry> get_entry(const std::string& path, FinalSymlink symlink) override {
    HLFS_TRY_ASSIGN(Attributes attributes, client_.get_attributes(path, symlink));
    return TreeEntry{std::move(attributes)};
  }

  Result<TreeEntry> get_directory_entry(const TreeDirectory& directory) override {
    ClientThread& thread = client_.get_thread();
    const auto get_attributes = [&] { return thread.get_client().get_attributes(get_directory_id(directory)); };
    HLFS_TRY_ASSIGN(Attributes attributes, thread.run(get_attributes));
    return TreeEntry{std::move(attributes)};
  }

  Result<std::vector<DirectoryEntry>> list_entries(const TreeDirectory& directory) override {
    ClientThread& thread = client_.get_thread();
    return thread.run([&] { return thread.get_client().list_directory(get_directory_id(directory)); });
  }

  Result<OpenEntry> open_entry(const std::string& path, FinalSymlink symlink) override {
    HLFS_TRY_ASSIGN(TreeEntry entry, get_entry(path, symlink));
    return open_resolved_entry(std::move(entry));
  }

  Result<OpenEntry> open_child(const TreeDirectory& directory, const std::string& name, FinalSymlink symlink) override {
    ClientThread& thread = client_.get_thread();
    const EntryName entry{get_directory_id(directory), name};
    HLFS_TRY_ASSIGN(Attributes attributes,
                    thread.run([&] { return look_up_child(thread.get_client(), entry, symlink); }));
    return open_resolved_entry({std::move(attributes)});
  }

  std::vector<Result<TreeEntry>> get_child_entries(const TreeDirectory& directory,
                                                   std::span<const std::string> names) override {
    ClientThread& thread = client_.get_thread();
    return thread.run([&] { return look_up_children(thread.get_client(), get_directory_id(directory), names); });
  }

  Result<FileDescriptor> open_stream(const std::string& /*path*/) override { return FileDescriptor(); }

  Duration get_time_granularity(Timestamp /*change_time*/) const override { return {}; }

  uint64_t get_inode_number(const TreeEntry& entry) const override {
    return to_inode_number(get_file_id(entry.attributes));
  }

  std::string get_cluster_identity(const std::string& /*path*/, const TreeEntry& /*entry*/) override {
    ClientThread& thread = client_.get_thread();
    return thread.run([&]() -> Task<std::string> { co_return get_mount_identity(thread.get_client()).value_or(""); });
  }

  // A concurrent replacement or removal of the file is no error.
  Result<Xattrs> read_xattrs(const std::string& path) override {
    const auto is_removed = [](const auto& result) {
      return has_error(result, ErrorCode::kNotFound) || has_error(result, ErrorCode::kNoAttribute);
    };
    const auto repeat_after_replacement = [](const auto& read) {
      auto result = read();
      while (has_error(result, ErrorCode::kFileDeleted)) result = read();
      return result;
    };
    Xattrs xattrs;
    const auto names = repeat_after_replacement([&] { return client_.list_xattrs(path); });
    if (is_removed(names)) return xattrs;
    HLFS_TRY(names);
    for (const std::string& name : *names) {
      Result<std::string> value = repeat_after_replacement([&] { return client_.get_xattr(path, name); });
      if (is_removed(value)) continue;
      HLFS_TRY_ASSIGN(xattrs[name], std::move(value));
    }
    return xattrs;
  }

  bool may_have_xattrs(const TreeEntry& entry) const override { return entry.attributes.xattr_count() > 0; }

  Status check_write_access(const std::string& /*path*/) override { return {}; }

  Result<std::string> read_origin_record(const TreeEntry& directory) override {
    if (!may_have_xattrs(directory)) return std::string();
    const Result<std::string> value = client_.get_thread().run(
        [&] { return get_client().get_xattr(get_file_id(directory.attributes), kSyncOriginXattr); });
    return has_error(value, ErrorCode::kNoAttribute) ? std::string() : value;
  }

  Status write_origin_record(const TreeEntry& directory, const std::string& value) override {
    const FileId directory_id = get_file_id(directory.attributes);
    const Status status = client_.get_thread().run([&] {
      return value.empty() ? get_client().remove_xattr(directory_id, kSyncOriginXattr)
                           : get_client().set_xattr(directory_id, kSyncOriginXattr, value);
    });
    return has_error(status, ErrorCode::kNoAttribute) ? Status() : status;
  }

  Result<std::unique_ptr<TreeFile>> create_open_file(const TargetPath& target, uint32_t mode) override {
    HLFS_TRY_ASSIGN(Attributes attributes, create_entry(target, {}, {.mode = mode}, {}));
    HLFS_TRY_ASSIGN(OpenEntry entry, open_resolved_entry({std::move(attributes)}));
    return std::move(entry.file);
  }

  bool has_atomic_create() const override { return true; }

  Result<OpenEntry> create_directory(const TargetPath& target, uint32_t mode) override {
    HLFS_TRY_ASSIGN(Attributes attributes,
                    create_entry(target, {.type = proto::FILE_TYPE_DIRECTORY}, {.mode = mode}, {}));
    return OpenEntry{{std::move(attributes)}};
  }

  Status create_file(const TargetPath& target, const Attributes& source, const FileMetadata& metadata,
                     Buffer content) override {
    NewFile file{.type = source.type(), .device = source.device(), .symlink_target = source.symlink_target()};
    return discard_value(create_entry(target, std::move(file), metadata, content));
  }

  Status set_directory_metadata(const TreeDirectory& directory, const FileMetadata& metadata) override {
    return set_metadata(get_directory_id(directory), metadata);
  }

  Status set_file_metadata(const TargetPath& /*target*/, const FileIdentity& regular_file,
                           const FileMetadata& metadata) override {
    return set_metadata(to_file_id(regular_file), metadata);
  }

  Status link(const TargetPath& /*source*/, const FileIdentity& identity, const TargetPath& target) override {
    return discard_value(change_target(client_, target, [&](const EntryName& entry, PathWalker& walker) {
      return get_client().link(to_file_id(identity), entry, walker.get_lease_use());
    }));
  }

  Status rename(const std::string& source_path, const TargetPath& target, const Replacement& replacement) override {
    using enum Replacement::Kind;
    if (replacement.kind == kNoRegularFile)
      return discard_value(rename_keeping_content(client_, source_path, target.path));
    if (replacement.kind == kAnyFile && target.directory == nullptr) {
      return discard_value(client_.rename(source_path, target.path));
    }
    const RenameMode mode = replacement.kind == kNoFile ? RenameMode::kNoReplace : RenameMode::kReplace;
    RenamePreconditions preconditions;
    if (replacement.kind == kExaminedFile) preconditions.target_id = to_file_id(replacement.identity);
    return discard_value(change_target(client_, target, [&](const EntryName& entry, PathWalker& walker) {
      return get_client().rename({entry.directory_id, get_last_name(source_path)}, entry, mode, preconditions,
                                 walker.get_lease_use());
    }));
  }

  Status remove_entry(const TargetPath& target, const FileIdentity& identity, bool is_directory) override {
    HLFS_CHECK(target.directory != nullptr, "the removal of {} has no directory", target.path);
    const DirectoryEntry entry{get_last_name(target.path), to_file_id(identity),
                               is_directory ? proto::FILE_TYPE_DIRECTORY : proto::FILE_TYPE_REGULAR};
    const TreeDirectory& directory = *target.directory;
    ClientThread& thread = client_.get_thread();
    Status status = thread.run(
        [&] { return remove_entry_in_place(thread.get_paths(), directory.path, get_directory_id(directory), entry); });
    if (has_error(status, ErrorCode::kUnexpectedFile)) return make_replaced_target_error();
    if (!is_missing(status)) return status;
    // If the file still has its name, its directory has moved.
    const Result<TreeEntry> current = get_child_entries(directory, {&entry.name, 1}).front();
    return current && current->get_identity() == identity ? make_moved_directory_error() : status;
  }

  Status unlink(const TargetPath& target) override {
    if (target.directory == nullptr) return client_.unlink(target.path);
    const EntryName entry{get_directory_id(*target.directory), get_last_name(target.path)};
    return client_.get_thread().run([&] { return get_client().unlink(entry); });
  }

  // Each change is durable when it returns.
  Status flush_directory(const std::string& /*path*/) override { return {}; }
  Status flush_file_system(const TreeDirectory& /*directory*/) override { return {}; }

 private:
  Client& get_client() const { return client_.get_thread().get_client(); }

  // PathClient::create can neither check the directory nor set the owner.
  Result<Attributes> create_entry(const TargetPath& target, NewFile file, const FileMetadata& metadata,
                                  const Buffer& content) {
    file.mode = metadata.mode;
    file.times = metadata.times;
    PathClient& paths = client_.get_thread().get_paths();
    if (target.directory == nullptr && !metadata.group_id) {
      return client_.get_thread().run([&] { return paths.create(target.path, std::move(file), content); });
    }
    return change_target(client_, target, [&](const EntryName& entry, PathWalker& walker) -> Task<Result<Attributes>> {
      NewFile owned_file = file;
      owned_file.user_id = metadata.user_id.value_or(paths.get_owner().user_id);
      owned_file.group_id = metadata.group_id.value_or(paths.get_owner().group_id);
      if (!metadata.group_id) {
        const Result<Attributes> parent = co_await walker.get_directory_attributes(entry.directory_id);
        if (is_missing(parent)) co_return make_error(ErrorCode::kNotFound);
        HLFS_CO_TRY(parent);
        if ((parent->mode() & S_ISGID) != 0) {
          owned_file.group_id = parent->group_id();
          if (file.type == proto::FILE_TYPE_DIRECTORY) owned_file.mode |= S_ISGID;
        }
      }
      co_return co_await get_client().create(entry, std::move(owned_file), content, walker.get_lease_use());
    });
  }

  Status set_metadata(FileId file_id, const FileMetadata& metadata) {
    const Result<Status> result =
        client_.get_thread().run([&] { return set_cluster_metadata(get_client(), file_id, metadata); });
    // kFileDeleted would stand for a removed source.
    if (has_error(result, ErrorCode::kFileDeleted)) return make_error(ErrorCode::kNotFound);
    HLFS_TRY(result);
    return *result;
  }

  Result<OpenEntry> open_resolved_entry(TreeEntry entry) {
    if (!is_regular_file(entry.attributes)) return OpenEntry{std::move(entry)};
    HLFS_TRY_ASSIGN(BlockingFile file, client_.open_resolved_file(entry.attributes));
    if (!entry.attributes.write_delegations().empty()) {  // The open has recalled a mount's buffered writes.
      HLFS_TRY_ASSIGN(entry.attributes, file.get_attributes());
    }
    auto opened = std::make_unique<ClusterFile>(client_.get_thread(), get_file_id(entry.attributes), std::move(file));
    return OpenEntry{std::move(entry), std::move(opened)};
  }

  BlockingClient client_;
};

}  // namespace

std::unique_ptr<FileTree> make_cluster_tree(BlockingClient client) {
  return std::make_unique<ClusterTree>(std::move(client));
}

Result<Attributes> rename_keeping_content(const BlockingClient& client, const std::string& source,
                                          const std::string& target) {
  ClientThread& thread = client.get_thread();
  while (true) {
    Result<Attributes> renamed = client.rename(source, target, RenameMode::kNoReplace);
    if (!has_error(renamed, ErrorCode::kExists)) return renamed;
    renamed = thread.run([&] { return replace_checked_target(thread.get_paths(), source, target); });
    if (!has_error(renamed, ErrorCode::kUnexpectedFile)) return renamed;
  }
}

Result<BufferList> read_child(const BlockingClient& client, const EntryName& name, int64_t start, int64_t end) {
  ClientThread& thread = client.get_thread();
  return thread.run([&]() -> Task<Result<BufferList>> {
    HLFS_CO_TRY_ASSIGN(const Attributes attributes,
                       co_await resolve_child(thread.get_client(), name, {.expects_read = true}));
    HLFS_CO_TRY_ASSIGN(const std::unique_ptr<OpenFile> file,
                       co_await thread.get_client().recall_and_open_file(attributes));
    const auto size = static_cast<int64_t>(file->get_cached_attributes().size());
    for (int64_t* offset : {&start, &end})
      *offset = std::clamp<int64_t>(*offset < 0 ? size + *offset : *offset, 0, size);
    if (start >= end) co_return BufferList();
    co_return co_await file->read_buffers(start, end - start);
  });
}

}  // namespace hlfs
