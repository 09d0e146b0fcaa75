#include "transfer/tree_walk.h"

namespace hlfs {
namespace {

struct DirectoryWalker {
  FileTree& tree;
  const TreeVisitor& visitor;
  JobPool& pool;
  const std::atomic<bool>& is_stopped;

  Status visit_directory(const std::string& path, const Result<OpenEntry>& entry) {
    if (!entry) return Failure(entry.error());
    if (!is_directory(entry->attributes)) return make_error(ErrorCode::kNotDirectory);
    const auto directory = std::make_shared<const TreeDirectory>(make_directory_handle(path, *entry));
    HLFS_TRY_ASSIGN(std::vector<DirectoryEntry> children, tree.list_entries(*directory));
    visitor.visit_directory(*directory, *entry, children);
    for (DirectoryEntry& child : children) {
      if (child.type != proto::FILE_TYPE_DIRECTORY) continue;
      pool.add_job([this, directory, name = std::move(child.name)] { visit_child(*directory, name); });
    }
    return {};
  }

  void visit_child(const TreeDirectory& parent, const std::string& name) {
    if (is_stopped) return;
    const std::string path = join_path(parent.path, name);
    const Status status = visit_directory(path, tree.open_child(parent, name, FinalSymlink::kNoFollow));
    if (!status && !is_missing(status) && !has_error(status, ErrorCode::kNotDirectory)) {
      visitor.on_error(path, status.error());
    }
  }
};

}  // namespace

void walk_directories(FileTree& tree, const std::string& path, const TreeVisitor& visitor, JobPool& pool,
                      const std::atomic<bool>& is_stopped) {
  DirectoryWalker walker{tree, visitor, pool, is_stopped};
  const Status status = walker.visit_directory(path, tree.open_entry(path, FinalSymlink::kFollow));
  if (!status) visitor.on_error(path, status.error());
  pool.finish_jobs();
}

}  // namespace hlfs
