#include "client/tree_removal.h"

#include "client/path_walker.h"
#include "client/session.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

constexpr size_t kTaskLimit = 1024;

// A directory that the removal has entered.
struct TreeDirectory {
  TreeDirectory* parent;  // Null for the root of the removal.
  EntryName name;
  FileId id;
  bool is_detached = false;  // `name` has stopped referring to `id`.
};

// Fails with kNotFound unless `directory` is still in the tree.
Task<Status> check_ancestors(PathWalker& walker, TreeDirectory* directory) {
  for (; directory != nullptr; directory = directory->parent) {
    if (!directory->is_detached) {
      HLFS_CO_TRY_ASSIGN(
          const ResolvedPath resolved,
          co_await walker.resolve_leaf({directory->name}, FinalSymlink::kNoFollow, {.expects_directory = true}));
      directory->is_detached |= !resolved.attributes || get_file_id(*resolved.attributes) != directory->id;
    }
    if (directory->is_detached) co_return make_error(ErrorCode::kNotFound);
  }
  co_return Status();
}

class TreeRemover {
 public:
  TreeRemover(Client& client, std::atomic<uint64_t>& removed_count) : client_(client), removed_count_(removed_count) {}

  // `parent` is null for the root of the removal.
  Task<> remove_entry(TreeDirectory* parent, FileId parent_id, DirectoryEntry entry) {
    const EntryName name{parent_id, std::move(entry.name)};
    const bool is_directory = entry.type == proto::FILE_TYPE_DIRECTORY;
    Status status;
    if (is_directory) {
      TreeDirectory directory{parent, name, entry.file_id};
      do {
        status = co_await remove_children(directory);
      } while (has_error(status, ErrorCode::kSnapshotExpired));
    }
    if (status && status_) {
      status = co_await PathWalker::run_operation(client_, [&](PathWalker& walker) -> Task<Status> {
        HLFS_CO_TRY(co_await check_ancestors(walker, parent));
        HLFS_CO_TRY(co_await client_.remove_entry(name, is_directory, {}, walker.get_lease_use()));
        co_return Status();
      });
    }
    if (status && status_) removed_count_.fetch_add(1, std::memory_order_relaxed);
    if (!has_error(status, ErrorCode::kNotFound) && status_) status_ = std::move(status);
  }

  const Status& get_status() const { return status_; }

 private:
  Task<Status> remove_children(TreeDirectory& directory) {
    HLFS_CO_TRY_ASSIGN(const std::unique_ptr<DirectoryListing> listing, co_await client_.open_listing(directory.id));
    TaskScope children;
    Result<std::vector<DirectoryEntry>> page;
    while (status_ && (page = co_await listing->read_interleaved_page()) && !page->empty()) {
      for (DirectoryEntry& entry : *page) {
        if (!status_) break;
        // Without a free task the caller does the work, so that nested directories cannot deadlock.
        if (task_count_ < kTaskLimit) {
          children.spawn(run_counted_task(remove_entry(&directory, directory.id, std::move(entry))));
        } else {
          co_await remove_entry(&directory, directory.id, std::move(entry));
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
  co_await remover.remove_entry(nullptr, name.directory_id,
                                {name.name, get_file_id(*tree.attributes), tree.attributes->type()});
  co_return remover.get_status().map_error(mark_partial_effect);
}

}  // namespace hlfs
