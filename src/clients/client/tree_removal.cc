#include "client/tree_removal.h"

#include "client/path_walker.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

constexpr size_t kTaskLimit = 1024;

class TreeRemover {
 public:
  TreeRemover(Client& client, std::atomic<uint64_t>& removed_count) : client_(client), removed_count_(removed_count) {}

  Task<> remove_entry(FileId directory_id, DirectoryEntry entry) {
    EntryName name{directory_id, std::move(entry.name)};
    Status status;
    if (entry.type == proto::FILE_TYPE_DIRECTORY) {
      do {
        status = co_await remove_children(entry.file_id);
      } while (has_error(status, ErrorCode::kSnapshotExpired));
      if (status && status_) status = co_await client_.remove_directory(std::move(name));
    } else {
      status = co_await client_.unlink(std::move(name));
    }
    if (status && status_) removed_count_.fetch_add(1, std::memory_order_relaxed);
    if (!has_error(status, ErrorCode::kNotFound) && status_) status_ = std::move(status);
  }

  const Status& get_status() const { return status_; }

 private:
  Task<Status> remove_children(FileId directory_id) {
    HLFS_CO_TRY_ASSIGN(const std::unique_ptr<DirectoryListing> listing, co_await client_.open_listing(directory_id));
    TaskScope children;
    Result<std::vector<DirectoryEntry>> page;
    while (status_ && (page = co_await listing->read_interleaved_page()) && !page->empty()) {
      for (DirectoryEntry& entry : *page) {
        if (!status_) break;
        // Without a free task the caller does the work, so that nested directories cannot deadlock.
        if (task_count_ < kTaskLimit) {
          children.spawn(run_counted_task(remove_entry(directory_id, std::move(entry))));
        } else {
          co_await remove_entry(directory_id, std::move(entry));
        }
      }
    }
    co_await children.wait_until_empty();
    co_return page.map([](const auto& /*entries*/) {});
  }

  Task<> run_counted_task(Task<> task) {
    ++task_count_;
    co_await task;
    --task_count_;
  }

  Client& client_;
  std::atomic<uint64_t>& removed_count_;
  size_t task_count_ = 0;
  Status status_;
};

Task<Result<ResolvedPath>> resolve_tree(Client& client, PathWalker& walker, std::string_view path) {
  HLFS_CO_TRY_ASSIGN(const PathLeaf leaf, co_await walker.walk_to_leaf(path));
  if (!leaf.has_ordinary_name()) {
    co_return make_error(ErrorCode::kInvalidArgument, R"(refusing to remove the root, "." or "..")");
  }
  HLFS_CO_TRY_ASSIGN(const Attributes attributes, co_await client.lookup(leaf.entry, {}, walker.get_lease_use()));
  if (leaf.has_trailing_slash && !is_directory(attributes)) co_return make_error(ErrorCode::kNotDirectory);
  co_return ResolvedPath{leaf, attributes};
}

}  // namespace

Task<Status> remove_tree(PathClient& paths, std::string path, std::atomic<uint64_t>& removed_count) {
  Client& client = paths.get_client();
  const auto resolve = [&](PathWalker& walker) { return resolve_tree(client, walker, path); };
  HLFS_CO_TRY_ASSIGN(const ResolvedPath tree, co_await PathWalker::run_operation(client, resolve));
  const EntryName& name = tree.leaf.entry;
  TreeRemover remover(client, removed_count);
  co_await remover.remove_entry(name.directory_id, {name.name, get_file_id(*tree.attributes), tree.attributes->type()});
  co_return remover.get_status();
}

}  // namespace hlfs
