#include "client/inode_number.h"
#include "client/path_walker.h"
#include "runtime/synchronization.h"
#include "transfer/file_tree.h"

namespace hlfs {
namespace {

template <class T>
Status discard_value(const Result<T>& result) {
  return result.map([](const T& /*value*/) {});
}

FileId get_directory_id(const TreeDirectory& directory) { return FileId(std::get<1>(directory.identity)); }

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

Task<Result<Attributes>> look_up_child(Client& client, const EntryName& name, FinalSymlink symlink) {
  const LookupOptions options{.needs_directory_times = true};
  if (symlink == FinalSymlink::kNoFollow) co_return co_await client.lookup(name, options);
  co_return co_await resolve_child(client, name, options);
}

Task<> store_child_entry(Client& client, EntryName name, Result<TreeEntry>& entry) {
  Result<Attributes> attributes = co_await client.lookup(std::move(name));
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

// PathClient::create would replace the owner of `file`.
Task<Result<Attributes>> create_with_owner(Client& client, const std::string& path, const NewFile& file,
                                           const Buffer& content) {
  co_return co_await PathWalker::run_operation(client, [&](PathWalker& walker) -> Task<Result<Attributes>> {
    HLFS_CO_TRY_ASSIGN(const PathLeaf leaf, co_await walker.walk_to_leaf(path));
    if (!leaf.has_ordinary_name() || leaf.has_trailing_slash) co_return make_error(ErrorCode::kIsDirectory);
    co_return co_await client.create(leaf.entry, file, content, walker.get_lease_use());
  });
}

class ClusterFile final : public TreeFile {
 public:
  explicit ClusterFile(BlockingFile file) : file_(std::move(file)) {}

  Result<Buffer> read(uint64_t offset, size_t length) override { return file_.read(offset, length); }
  Status write(uint64_t offset, Buffer data) override { return file_.write(offset, std::move(data)); }
  Result<uint64_t> seek(uint64_t offset, SeekTarget target) override { return file_.seek(offset, target); }
  Status truncate(uint64_t size) override { return file_.truncate(size); }
  Status close(const std::string& /*final_path*/) override { return file_.close(); }

 private:
  BlockingFile file_;
};

class ClusterTree final : public FileTree {
 public:
  explicit ClusterTree(BlockingClient client) : client_(std::move(client)) {}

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

  Result<std::unique_ptr<TreeFile>> create_open_file(const std::string& path, uint32_t mode) override {
    HLFS_TRY_ASSIGN(BlockingFile file, client_.open_file(path, {.must_create = true, .mode = mode}));
    return std::make_unique<ClusterFile>(std::move(file));
  }

  bool has_atomic_create() const override { return true; }

  Result<TreeEntry> create_directory(const std::string& path, uint32_t mode) override {
    HLFS_TRY_ASSIGN(Attributes attributes, client_.create_directory(path, mode));
    return TreeEntry{std::move(attributes)};
  }

  Status create_file(const std::string& path, const Attributes& source, const FileMetadata& metadata,
                     Buffer content) override {
    NewFile file{.type = source.type(),
                 .mode = metadata.mode,
                 .device = source.device(),
                 .symlink_target = source.symlink_target(),
                 .times = metadata.times};
    ClientThread& thread = client_.get_thread();
    return discard_value(thread.run([&]() -> Task<Result<Attributes>> {
      PathClient& paths = thread.get_paths();
      if (!metadata.group_id) co_return co_await paths.create(path, std::move(file), std::move(content));
      file.user_id = metadata.user_id.value_or(paths.get_owner().user_id);
      file.group_id = *metadata.group_id;
      co_return co_await create_with_owner(thread.get_client(), path, file, content);
    }));
  }

  Status set_metadata(const std::string& path, const FileMetadata& metadata) override {
    for (const std::string& name : metadata.removed_xattr_names) {
      if (const Status status = client_.remove_xattr(path, name); !has_error(status, ErrorCode::kNoAttribute))
        HLFS_TRY(status);
    }
    for (const auto& [name, value] : metadata.xattrs) HLFS_TRY(client_.set_xattr(path, name, value));
    AttributeChanges changes{.mode = metadata.mode, .user_id = metadata.user_id, .group_id = metadata.group_id};
    if (metadata.times) {
      changes.access_time = metadata.times->access_time;
      changes.modify_time = metadata.times->modify_time;
    }
    return discard_value(client_.set_attributes(path, changes, FinalSymlink::kNoFollow));
  }

  Status link(const std::string& source, const std::string& target) override {
    return discard_value(client_.link(source, target));
  }
  Status rename(const std::string& source, const std::string& target) override {
    return discard_value(client_.rename(source, target));
  }
  Status rename_symlink(const std::string& source, const std::string& target) override {
    return discard_value(rename_keeping_content(client_, source, target));
  }
  Status unlink(const std::string& path) override { return client_.unlink(path); }
  Status remove_directory(const std::string& path) override { return client_.remove_directory(path); }

 private:
  Result<OpenEntry> open_resolved_entry(TreeEntry entry) {
    if (!is_regular_file(entry.attributes)) return OpenEntry{std::move(entry)};
    HLFS_TRY_ASSIGN(BlockingFile file, client_.open_resolved_file(entry.attributes));
    return OpenEntry{std::move(entry), std::make_unique<ClusterFile>(std::move(file))};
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
    HLFS_CO_TRY_ASSIGN(const std::unique_ptr<OpenFile> file, thread.get_client().open_file(attributes));
    const auto size = static_cast<int64_t>(attributes.size());
    for (int64_t* offset : {&start, &end})
      *offset = std::clamp<int64_t>(*offset < 0 ? size + *offset : *offset, 0, size);
    if (start >= end) co_return BufferList();
    co_return co_await file->read_buffers(start, end - start);
  });
}

}  // namespace hlfs
