#include "transfer/tree_copy.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "memory_tree.h"

namespace hlfs {
namespace {

// A tree whose few names are reused by random changes between the reads of a copy.
class ChangingSource {
 public:
  explicit ChangingSource(int seed) : generator_(seed), has_only_renames_(seed % 2 == 1) {
    for (int index = 0; index < (has_only_renames_ ? 2 : 4); ++index) create_entry(proto::FILE_TYPE_DIRECTORY);
    for (int index = 0; index < 8; ++index) create_entry(proto::FILE_TYPE_REGULAR);
    const std::vector<FileId> ids = tree_.find_files();
    permanent_ids_.insert(ids.begin(), ids.end());
    tree_.before_read = [this, interval = 1 + select_index(6), remaining_count = select_index(120)]() mutable {
      while (remaining_count > 0 && select_index(interval + 1) == 0) {
        change_tree();
        --remaining_count;
      }
    };
  }

  MemoryTree& get_tree() { return tree_; }
  // The regular files that have had a name throughout.
  const std::set<FileId>& get_permanent_ids() const { return permanent_ids_; }

 private:
  size_t select_index(size_t count) { return generator_() % count; }

  // Adds the names below `directory_id`, and the directories among them. Omits the subtree of `excluded_id`.
  void collect_entries(FileId directory_id, FileId excluded_id, std::vector<FileId>& directory_ids,
                       std::vector<EntryName>& names) {
    directory_ids.push_back(directory_id);
    for (const auto& [name, id] : tree_.get_inode(directory_id).entries) {
      names.push_back({directory_id, name});
      if (is_directory(tree_.get_inode(id).attributes) && id != excluded_id) {
        collect_entries(id, excluded_id, directory_ids, names);
      }
    }
  }

  // Gives `id` a further name. Directories and files have different names. Only a file is replaced, and rarely.
  bool add_name(FileId id) {
    std::vector<FileId> directory_ids;
    std::vector<EntryName> names;
    collect_entries(FileId(1), id, directory_ids, names);
    const bool is_file = !is_directory(tree_.get_inode(id).attributes);
    const EntryName name{directory_ids[select_index(directory_ids.size())],
                         fmt::format("{}{}", select_index(4), is_file ? "f" : "d")};
    const auto& entries = tree_.get_inode(name.directory_id).entries;
    if (entries.contains(name.name)) {
      const FileId replaced_id = entries.at(name.name);
      if (has_only_renames_ || !is_file || replaced_id == id || select_index(4) != 0) return false;
      if (tree_.get_inode(replaced_id).attributes.link_count() == 1) permanent_ids_.erase(replaced_id);
    }
    tree_.set_entry(name, id);
    return true;
  }

  void create_entry(proto::FileType type) { add_name(tree_.add_inode(type, std::to_string(++file_count_))); }

  void change_tree() {
    const size_t kind = has_only_renames_ ? 10 + select_index(20) : select_index(40);
    if (kind < 4) return create_entry(kind == 0 ? proto::FILE_TYPE_DIRECTORY : proto::FILE_TYPE_REGULAR);
    std::vector<FileId> directory_ids;
    std::vector<EntryName> names;
    collect_entries(FileId(1), FileId(0), directory_ids, names);
    const EntryName& name = names[select_index(names.size())];
    const FileId id = tree_.get_inode(name.directory_id).entries.at(name.name);
    const bool is_file = !is_directory(tree_.get_inode(id).attributes);
    if (!is_file && kind >= 12) return;
    const bool keeps_name = is_file && kind < 6;
    if (add_name(id) && !keeps_name) tree_.set_entry(name, std::nullopt);
  }

  std::mt19937 generator_;
  bool has_only_renames_;
  MemoryTree tree_;
  int file_count_ = 0;
  std::set<FileId> permanent_ids_;
};

TEST(TreeCopyTest, SuccessfulCopyOfAChangingSourceHasEachPermanentFile) {
  constexpr int kSeedCount = 10000;
  int success_count = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    ChangingSource source(seed);
    MemoryTree target;
    TransferProgress progress;
    const CopyOptions options{.is_recursive = true, .ignores_removed_entries = true, .thread_count = 1};
    const Status status = copy_trees(source.get_tree(), target, {{"", "/copy"}}, options, progress);
    if (!status) {
      ASSERT_EQ(status.error().code, ErrorCode::kBusy) << "seed=" << seed << ": " << describe_error(status.error());
      continue;
    }
    ++success_count;
    std::set<std::string> contents;
    for (const FileId id : target.find_files()) contents.insert(target.get_inode(id).content);
    for (const FileId id : source.get_permanent_ids()) {
      EXPECT_TRUE(contents.contains(source.get_tree().get_inode(id).content)) << "seed=" << seed << " file_id=" << id;
    }
  }
  RecordProperty("success_count", success_count);
  EXPECT_GT(success_count, kSeedCount / 2);
}

}  // namespace
}  // namespace hlfs
