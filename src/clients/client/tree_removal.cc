#include "client/tree_removal.h"

#include <deque>

#include "client/path_walker.h"
#include "client/session.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

// Beyond this many names, the servers admit the removals as background work.
constexpr uint64_t kForegroundRemovalCount = 1024;
// The concurrency falls while removals take longer than this, so that they do not expire in a server's queue.
constexpr Duration kTargetRemovalDuration = 250ms;
constexpr size_t kMinimumTaskLimit = 64;
constexpr size_t kMaximumTaskLimit = 1024;

// A directory that the removal has entered.
struct TreeDirectory {
  TreeDirectory* parent;  // Null for the root of the removal.
  EntryName name;
  FileId id;
  bool is_detached = false;  // `name` has stopped referring to `id`.
};

// Fails with kNotFound if the name of `directory` has stopped referring to it.
Task<Status> renew_name(Client& client, TreeDirectory& directory, bool shares_lookup) {
  LeaseUse use;  // verify_ancestors() uses the lease again.
  const Result<Attributes> found =
      co_await client.lookup(directory.name, {.expects_directory = true}, shares_lookup ? &use : nullptr);
  if (!has_error(found, ErrorCode::kNotFound) && !has_error(found, ErrorCode::kFileDeleted)) HLFS_CO_TRY(found);
  directory.is_detached |= !found || get_file_id(*found) != directory.id;
  co_return directory.is_detached ? make_error(ErrorCode::kNotFound) : Status();
}

// Fails with kNotFound unless `parent` is still in the tree. Without `use`, it asks the servers for every name. The
// lookups are concurrent, so that a deep tree's first lease is still valid after the last reply.
Task<Status> verify_ancestors(Client& client, TreeDirectory* parent, LeaseUse* use) {
  const auto try_use_lease = [&](const TreeDirectory& directory) {
    const DirectoryLease* lease = use != nullptr ? client.use_lease(directory.name, *use) : nullptr;
    return lease != nullptr && get_file_id(lease->attributes) == directory.id;
  };
  std::vector<Task<Status>> lookups;
  for (TreeDirectory* directory = parent; directory != nullptr; directory = directory->parent) {
    if (directory->is_detached) co_return make_error(ErrorCode::kNotFound);
    if (!try_use_lease(*directory)) lookups.push_back(renew_name(client, *directory, use != nullptr));
  }
  if (lookups.empty()) co_return Status();
  for (const Status& status : co_await wait_for_all(std::move(lookups))) HLFS_CO_TRY(status);
  for (; parent != nullptr; parent = parent->parent) std::ignore = try_use_lease(*parent);
  co_return Status();
}

// Removes `name` while `parent` is in the tree: the rename of an ancestor waits for the pin of its lease, and the
// request expires with the leases. Fails with kRequestExpired or kLeaseUnconfirmed if it can be repeated.
Task<Status> try_remove_name(Client& client, TreeDirectory* parent, const EntryName& name, const DirectoryEntry& entry,
                             LeaseUse* use, bool is_bulk) {
  HLFS_CO_TRY(co_await verify_ancestors(client, parent, use));
  std::vector<ScopeGuard> pins;
  std::optional<Instant> expiry_limit;
  for (; parent != nullptr && client.get_options().uses_leases; parent = parent->parent) {
    const std::optional<Instant> expiry = client.pin_lease(parent->name, parent->id, pins);
    if (!expiry) co_return make_error(ErrorCode::kRequestExpired, "directory {:?} has no lease", parent->name.name);
    expiry_limit = std::min(*expiry, expiry_limit.value_or(*expiry));
  }
  const bool is_directory = entry.type == proto::FILE_TYPE_DIRECTORY;
  HLFS_CO_TRY(co_await client.remove_entry(name, is_directory, entry.file_id, use, expiry_limit, is_bulk));
  co_return Status();
}

class TreeRemover {
 public:
  TreeRemover(Client& client, std::atomic<uint64_t>& removed_count) : client_(client), removed_count_(removed_count) {}

  // `parent` is null for the root of the removal.
  Task<> remove_entry(TreeDirectory* parent, FileId parent_id, DirectoryEntry entry) {
    const EntryName name{parent_id, std::move(entry.name)};
    Status status;
    if (entry.type == proto::FILE_TYPE_DIRECTORY) {
      TreeDirectory directory{parent, name, entry.file_id};
      do {
        status = co_await remove_children(directory);
      } while (has_error(status, ErrorCode::kSnapshotExpired));
    }
    if (status && status_) status = co_await remove_name(parent, name, entry);
    if (status && status_) removed_count_.fetch_add(1, std::memory_order_relaxed);
    const bool is_gone = has_error(status, ErrorCode::kNotFound) || has_error(status, ErrorCode::kUnexpectedFile);
    if (!is_gone && status_) status_ = std::move(status);
  }

  const Status& get_status() const { return status_; }

  Task<Status> remove_name(TreeDirectory* parent, const EntryName& name, const DirectoryEntry& entry) {
    Runtime& runtime = client_.get_runtime();
    const Instant start_time = runtime.get_time();
    Backoff backoff(runtime, 1ms, 250ms);
    const bool is_bulk = ++started_count_ > kForegroundRemovalCount;
    const ScopeGuard on_finish([&] {
      if (is_bulk) adjust_task_limit(runtime.get_time() - start_time);
    });
    for (int unconfirmed_count = 0;;) {
      LeaseUse use;
      const bool uses_leases = unconfirmed_count < PathWalker::kLeasedAttemptCount;
      const Status status =
          co_await try_remove_name(client_, parent, name, entry, uses_leases ? &use : nullptr, is_bulk);
      if (status) progress_time_ = runtime.get_time();
      if (has_error(status, ErrorCode::kLeaseUnconfirmed)) {
        ++unconfirmed_count;
        continue;
      }
      if (!has_error(status, ErrorCode::kRequestExpired) || !status_) co_return status;
      if (runtime.get_time() >= std::max(start_time, progress_time_) + client_.get_options().operation_timeout) {
        co_return make_error(ErrorCode::kUnreachable, "no removal completes within the leases of its directories: {}",
                             describe_error(status.error()));
      }
      co_await backoff.wait();
    }
  }

 private:
  Task<Status> remove_children(TreeDirectory& directory) {
    HLFS_CO_TRY_ASSIGN(const std::unique_ptr<DirectoryListing> listing, co_await client_.open_listing(directory.id));
    TaskScope children;
    Result<std::vector<DirectoryEntry>> page;
    while (status_ && (page = co_await listing->read_interleaved_page()) && !page->empty()) {
      for (DirectoryEntry& entry : *page) {
        if (!status_) break;
        // Without a free task the caller does the work, so that nested directories cannot deadlock.
        if (task_count_ < task_limit_) {
          children.spawn(run_counted_task(remove_entry(&directory, directory.id, std::move(entry))));
        } else {
          co_await remove_entry(&directory, directory.id, std::move(entry));
        }
      }
    }
    co_await children.wait_until_empty();
    co_return page.map([](const auto& /*entries*/) {});
  }

  void adjust_task_limit(Duration removal_duration) {
    task_limit_ = std::clamp(removal_duration > kTargetRemovalDuration ? task_limit_ - 1 : task_limit_ + 1,
                             kMinimumTaskLimit, kMaximumTaskLimit);
  }

  Task<> run_counted_task(Task<> task) {
    ++task_count_;
    co_await task;
    --task_count_;
  }

  Client& client_;
  std::atomic<uint64_t>& removed_count_;
  uint64_t started_count_ = 0;
  size_t task_count_ = 0;
  size_t task_limit_ = kMaximumTaskLimit;
  Instant progress_time_ = Instant::min();  // Of the latest removal.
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

Task<Status> remove_entry_in_place(PathClient& paths, std::string directory_path, FileId directory_id,
                                   DirectoryEntry entry) {
  Client& client = paths.get_client();
  std::deque<TreeDirectory> ancestors;  // remove_name() verifies their names.
  std::string actual_path;
  for (FileId id = directory_id; id != kRootId; id = ancestors.back().name.directory_id) {
    const std::optional<DirectoryLease> lease = client.find_lease(id, client.get_runtime().get_time());
    Result<EntryName> name = lease ? lease->name : EntryName();
    if (!lease) name = co_await client.get_directory_name(id);
    HLFS_CO_TRY(name);
    // Names from different times can form a cycle.
    if (std::ranges::count(ancestors, id, &TreeDirectory::id) > 0) co_return make_error(ErrorCode::kNotFound);
    actual_path.insert(0, "/" + name->name);
    ancestors.push_back({nullptr, std::move(*name), id});
    if (ancestors.size() > 1) ancestors[ancestors.size() - 2].parent = &ancestors.back();
  }
  if (actual_path != directory_path) {
    HLFS_CO_TRY_ASSIGN(const FileId resolved_id, co_await paths.resolve_directory(directory_path));
    if (resolved_id != directory_id) co_return make_error(ErrorCode::kNotFound);
  }
  std::atomic<uint64_t> removed_count = 0;
  TreeRemover remover(client, removed_count);
  const EntryName name{directory_id, entry.name};
  co_return co_await remover.remove_name(ancestors.empty() ? nullptr : &ancestors.front(), name, entry);
}

}  // namespace hlfs
