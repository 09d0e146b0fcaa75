#include "transfer/file_tree.h"

namespace hlfs {
namespace {

template <class T>
Status discard_value(const Result<T>& result) {
  return result.map([](const T& /*value*/) {});
}

FileId get_directory_id(const TreeDirectory& directory) { return FileId(std::get<1>(directory.identity)); }

class ClusterFile final : public TreeFile {
 public:
  explicit ClusterFile(BlockingFile file) : file_(std::move(file)) {}

  Result<Buffer> read(uint64_t offset, size_t length) override { return file_.read(offset, length); }
  Status write(uint64_t offset, Buffer data) override { return file_.write(offset, std::move(data)); }
  Result<uint64_t> seek(uint64_t offset, SeekTarget target) override { return file_.seek(offset, target); }
  Status truncate(uint64_t size) override { return file_.truncate(size); }
  Status close() override { return file_.close(); }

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

  Result<std::vector<std::string>> list_names(const TreeDirectory& directory) override {
    ClientThread& thread = client_.get_thread();
    const auto list_entries = [&] { return thread.get_client().list_directory(get_directory_id(directory)); };
    HLFS_TRY_ASSIGN(std::vector<DirectoryEntry> entries, thread.run(list_entries));
    std::vector<std::string> names;
    names.reserve(entries.size());
    for (DirectoryEntry& entry : entries) names.push_back(std::move(entry.name));
    return names;
  }

  Result<OpenEntry> open_entry(const std::string& path, FinalSymlink symlink) override {
    HLFS_TRY_ASSIGN(TreeEntry entry, get_entry(path, symlink));
    return open_resolved_entry(std::move(entry));
  }

  Result<OpenEntry> open_child(const TreeDirectory& directory, const std::string& name) override {
    ClientThread& thread = client_.get_thread();
    const auto look_up_child = [&] {
      return thread.get_client().lookup({get_directory_id(directory), name}, {.needs_directory_times = true});
    };
    HLFS_TRY_ASSIGN(Attributes attributes, thread.run(look_up_child));
    return open_resolved_entry({std::move(attributes)});
  }

  Result<std::unique_ptr<TreeFile>> create_open_file(const std::string& path, uint32_t mode) override {
    HLFS_TRY_ASSIGN(BlockingFile file, client_.open_file(path, {.must_create = true, .mode = mode}));
    return std::make_unique<ClusterFile>(std::move(file));
  }

  bool has_atomic_create() const override { return true; }

  Status create_directory(const std::string& path, uint32_t mode) override {
    return discard_value(client_.create_directory(path, mode));
  }

  Status create_file(const std::string& path, const Attributes& attributes, Buffer content) override {
    const NewFile file{.type = attributes.type(),
                       .mode = attributes.mode(),
                       .device = attributes.device(),
                       .symlink_target = attributes.symlink_target(),
                       .times = FileTimes{attributes.access_time(), attributes.modify_time()}};
    ClientThread& thread = client_.get_thread();
    return discard_value(thread.run([&] { return thread.get_paths().create(path, file, std::move(content)); }));
  }

  Status set_metadata(const std::string& path, const Attributes& attributes) override {
    const AttributeChanges changes{
        .mode = attributes.mode(), .access_time = attributes.access_time(), .modify_time = attributes.modify_time()};
    return discard_value(client_.set_attributes(path, changes, FinalSymlink::kNoFollow));
  }

  Status set_owner(const std::string& path, const Attributes& attributes) override {
    const AttributeChanges changes{.user_id = attributes.user_id(), .group_id = attributes.group_id()};
    return discard_value(client_.set_attributes(path, changes, FinalSymlink::kNoFollow));
  }

  Status link(const std::string& source, const std::string& target) override {
    return discard_value(client_.link(source, target));
  }
  Status rename(const std::string& source, const std::string& target) override {
    return discard_value(client_.rename(source, target));
  }
  Status unlink(const std::string& path) override { return client_.unlink(path); }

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

}  // namespace hlfs
