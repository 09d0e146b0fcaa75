#pragma once

#include <functional>

#include "transfer/file_tree.h"

namespace hlfs {

// Directories and small regular files, for one thread. File ids start at 1, which is the root.
class MemoryTree final : public FileTree {
 public:
  struct Inode {
    Attributes attributes;
    std::string content;
    std::map<std::string, FileId> entries;
  };

  MemoryTree() { add_inode(proto::FILE_TYPE_DIRECTORY, ""); }

  // Called before each read of a directory or of a name.
  std::function<void()> before_read = [] {};

  Inode& get_inode(FileId id) { return inodes_.at(id); }

  FileId add_inode(proto::FileType type, std::string content) {
    const FileId id(inodes_.size() + 1);
    Attributes& attributes = inodes_[id].attributes;
    attributes.set_file_id(id);
    attributes.set_type(type);
    attributes.set_size(content.size());
    attributes.set_allocated_bytes(content.size());
    inodes_[id].content = std::move(content);
    return id;
  }

  // Without `id`, removes the name.
  void set_entry(const EntryName& name, std::optional<FileId> id) {
    Inode& directory = get_inode(name.directory_id);
    if (const auto previous = directory.entries.extract(name.name)) add_links(previous.mapped(), -1);
    if (id) add_links(directory.entries[name.name] = *id, 1);
    directory.attributes.set_change_time(++time_);
  }

  // Returns the regular files below `directory_id`, once for each name.
  std::vector<FileId> find_files(FileId directory_id = FileId(1)) {
    std::vector<FileId> ids;
    for (const auto& [name, id] : get_inode(directory_id).entries) {
      std::ranges::copy(is_directory(get_inode(id).attributes) ? find_files(id) : std::vector{id},
                        std::back_inserter(ids));
    }
    return ids;
  }

  Result<TreeEntry> get_entry(const std::string& path, FinalSymlink symlink) override {
    HLFS_TRY_ASSIGN(const OpenEntry entry, open_entry(path, symlink));
    return TreeEntry{entry.attributes};
  }
  Result<OpenEntry> open_entry(const std::string& path, FinalSymlink /*symlink*/) override {
    before_read();
    if (path.empty()) return open_inode(FileId(1));
    return resolve_parent(path).and_then([&](const EntryName& name) { return open_name(name); });
  }
  Result<TreeEntry> get_directory_entry(const TreeDirectory& directory) override {
    before_read();
    return TreeEntry{get_inode(get_id(directory)).attributes};
  }
  Result<std::vector<DirectoryEntry>> list_entries(const TreeDirectory& directory) override {
    before_read();
    std::vector<DirectoryEntry> entries;
    for (const auto& [name, id] : get_inode(get_id(directory)).entries) {
      entries.push_back({name, id, get_inode(id).attributes.type()});
    }
    return entries;
  }
  Result<OpenEntry> open_child(const TreeDirectory& directory, const std::string& name,
                               FinalSymlink /*symlink*/) override {
    before_read();
    return open_name({get_id(directory), name});
  }
  Duration get_time_granularity(Timestamp /*change_time*/) const override { return {}; }
  uint64_t get_inode_number(const TreeEntry& entry) const override {
    return reinterpret_cast<uintptr_t>(&inodes_.at(get_file_id(entry.attributes)));
  }
  bool has_atomic_create() const override { return true; }

  bool is_local() const override { return false; }
  std::string get_cluster_identity(const std::string& /*path*/, const TreeEntry& /*entry*/) override { return {}; }

  Result<OpenEntry> create_directory(const TargetPath& target, uint32_t /*mode*/) override {
    HLFS_TRY(add_name(target.path, add_inode(proto::FILE_TYPE_DIRECTORY, "")));
    return open_entry(target.path, FinalSymlink::kNoFollow);
  }
  Status create_file(const TargetPath& target, const Attributes& source, const FileMetadata& /*metadata*/,
                     Buffer content) override {
    return add_name(target.path, add_inode(source.type(), std::string(content.get_view())));
  }
  Status link(const TargetPath& /*source*/, const FileIdentity& identity, const TargetPath& target) override {
    return add_name(target.path, FileId(std::get<1>(identity)));
  }
  Status rename(const std::string& source_path, const TargetPath& target, const Replacement& /*replacement*/) override {
    HLFS_TRY_ASSIGN(const TreeEntry entry, get_entry(source_path, FinalSymlink::kNoFollow));
    HLFS_TRY_ASSIGN(const EntryName name, resolve_parent(target.path));
    set_entry(name, get_file_id(entry.attributes));
    return unlink({source_path});
  }
  Status unlink(const TargetPath& target) override {
    return resolve_parent(target.path).map([&](const EntryName& name) { set_entry(name, std::nullopt); });
  }
  Status set_directory_metadata(const TreeDirectory& /*directory*/, const FileMetadata& /*metadata*/) override {
    return {};
  }
  Status flush_directory(const std::string& /*path*/) override { return {}; }

  std::vector<Result<TreeEntry>> get_child_entries(const TreeDirectory& /*directory*/,
                                                   std::span<const std::string> names) override {
    return {names.size(), refuse_call()};
  }
  bool may_have_xattrs(const TreeEntry& /*entry*/) const override { return false; }
  Status remove_entry(const TargetPath& /*target*/, const FileIdentity& /*identity*/, bool /*is_directory*/) override {
    return refuse_call();
  }
  Status flush_file_system(const TreeDirectory& /*directory*/) override { return refuse_call(); }
  Result<FileDescriptor> open_stream(const std::string& /*path*/) override { return refuse_call(); }
  Result<Xattrs> read_xattrs(const std::string& /*path*/) override { return refuse_call(); }
  Status check_write_access(const std::string& /*path*/) override { return refuse_call(); }
  Result<std::unique_ptr<TreeFile>> create_open_file(const TargetPath& /*target*/, uint32_t /*mode*/) override {
    return refuse_call();
  }
  Status set_file_metadata(const TargetPath& /*target*/, const FileIdentity& /*regular_file*/,
                           const FileMetadata& /*metadata*/) override {
    return refuse_call();
  }

 private:
  class File final : public TreeFile {
   public:
    explicit File(std::string content) : content_(std::move(content)) {}

    Result<Buffer> read(uint64_t offset, size_t length) override { return Buffer(content_.substr(offset, length)); }
    Status write(uint64_t /*offset*/, Buffer /*data*/) override { return refuse_call(); }
    Result<uint64_t> seek(uint64_t /*offset*/, SeekTarget /*target*/) override { return refuse_call(); }
    Status truncate(uint64_t /*size*/) override { return refuse_call(); }
    Result<Status> finish(const FileMetadata& /*metadata*/) override { return refuse_call(); }

   private:
    std::string content_;
  };

  static Failure refuse_call() { return make_error(ErrorCode::kNotSupported); }
  static FileId get_id(const TreeDirectory& directory) { return FileId(std::get<1>(directory.identity)); }

  void add_links(FileId id, int count) {
    Attributes& attributes = get_inode(id).attributes;
    attributes.set_link_count(attributes.link_count() + count);
  }

  Result<EntryName> resolve_parent(const std::string& path) {
    const size_t offset = path.rfind('/');
    if (offset == 0) return EntryName{FileId(1), path.substr(1)};
    HLFS_TRY_ASSIGN(const EntryName name, resolve_parent(path.substr(0, offset)));
    HLFS_TRY_ASSIGN(const OpenEntry parent, open_name(name));
    return EntryName{get_file_id(parent.attributes), path.substr(offset + 1)};
  }

  OpenEntry open_inode(FileId id) {
    const Inode& inode = get_inode(id);
    return {{inode.attributes}, is_directory(inode.attributes) ? nullptr : std::make_unique<File>(inode.content)};
  }

  Result<OpenEntry> open_name(const EntryName& name) {
    const auto& entries = get_inode(name.directory_id).entries;
    if (!entries.contains(name.name)) return make_error(ErrorCode::kNotFound);
    return open_inode(entries.at(name.name));
  }

  Status add_name(const std::string& path, FileId id) {
    HLFS_TRY_ASSIGN(const EntryName name, resolve_parent(path));
    if (open_name(name)) return make_error(ErrorCode::kExists);
    set_entry(name, id);
    return {};
  }

  std::map<FileId, Inode> inodes_;
  Timestamp time_ = 0;
};

}  // namespace hlfs
