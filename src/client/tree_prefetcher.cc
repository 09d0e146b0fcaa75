#include "client/tree_prefetcher.h"

#include "common/event_counter.h"
#include "layout/name_hash.h"

namespace hlfs {
namespace {

// A traversal has ended if it lists none of a directory's subdirectories for this long.
constexpr Duration kTraversalTimeout = 10s;
constexpr size_t kPrefetchedDirectoryCount = 16;
constexpr int kPrefetchedLevelCount = 2;
constexpr size_t kMaximumFetchCount = 32;  // Beyond this, only the next level is prefetched.
constexpr size_t kMaximumSiblingCount = 4096;
// After a failure the ordinary listing protocol takes over, which retries.
constexpr Duration kLeaseTimeout = 1s;

std::vector<DirectoryEntry> sort_by_hash(FileId directory_id, std::vector<DirectoryEntry> entries) {
  std::vector<std::pair<NameHash, DirectoryEntry*>> order;
  order.reserve(entries.size());
  for (DirectoryEntry& entry : entries) order.emplace_back(hash_name(directory_id, entry.name), &entry);
  std::ranges::sort(order, {}, [](const auto& item) { return std::tie(item.first, item.second->name); });
  std::vector<DirectoryEntry> sorted_entries;
  sorted_entries.reserve(entries.size());
  for (const auto& [hash, entry] : order) sorted_entries.push_back(std::move(*entry));
  return sorted_entries;
}

Task<ShardResult> call_shard(Router& router, ShardId shard, ShardCall call) {
  co_return co_await router.call_shard(shard, call);
}

}  // namespace

Task<Result<std::unique_ptr<DirectoryListing>>> TreePrefetcher::open_listing(FileId directory_id) {
  if (!session_.get_options().uses_read_leases)
    co_return co_await DirectoryListing::open(session_, names_, directory_id);
  names_.record_listing(directory_id);
  const std::optional<Position> position = find_position(directory_id);
  if (position && session_.get_read_cache().find_listing(directory_id) == nullptr) {
    start_fetch(directory_id, 1);
    prefetch_siblings(*position->siblings, position->index + 1);
  }
  if (const auto fetch = fetches_.find(directory_id); fetch != fetches_.end()) co_await fetch->second->wait();

  auto subdirectories = std::make_shared<Siblings>(Siblings{.last_use = session_.get_runtime().get_time()});
  const LeasedListing* leased = session_.get_read_cache().find_listing(directory_id);
  if (leased == nullptr) {
    co_return co_await DirectoryListing::open(session_, names_, directory_id,
                                              [this, subdirectories](FileId id) { add_sibling(subdirectories, id); });
  }
  count_event<"client.listing_from_read_lease">();
  auto listing = DirectoryListing::create_from_entries(session_, names_, leased->attributes, leased->entries);
  for (const DirectoryEntry& entry : leased->entries) {
    if (entry.type == proto::FILE_TYPE_DIRECTORY) add_sibling(subdirectories, entry.file_id);
  }
  prefetch_siblings(*subdirectories, 0);
  co_return listing;
}

// Only the first listing of a subdirectory counts, so that polling it takes no leases.
std::optional<TreePrefetcher::Position> TreePrefetcher::find_position(FileId directory_id) {
  const Position* found = positions_.find(directory_id);
  if (found == nullptr) return std::nullopt;
  Position position = *found;
  positions_.erase(directory_id);
  const Instant now = session_.get_runtime().get_time();
  if (now > position.siblings->last_use + kTraversalTimeout) return std::nullopt;
  position.siblings->last_use = now;
  return position;
}

void TreePrefetcher::add_sibling(const std::shared_ptr<Siblings>& siblings, FileId directory_id) {
  if (siblings->directory_ids.size() == kMaximumSiblingCount) return;
  positions_.insert(directory_id, {siblings, siblings->directory_ids.size()});
  siblings->directory_ids.push_back(directory_id);
}

// Prefetches each directory at most once, which bounds the waste if the traversal has another order.
void TreePrefetcher::prefetch_siblings(Siblings& siblings, size_t first_index) {
  const size_t end_index = std::min(first_index + kPrefetchedDirectoryCount, siblings.directory_ids.size());
  for (size_t index = std::max(first_index, siblings.prefetched_count); index < end_index; ++index) {
    if (positions_.find(siblings.directory_ids[index]) != nullptr)
      start_fetch(siblings.directory_ids[index], kPrefetchedLevelCount);
  }
  siblings.prefetched_count = std::max(siblings.prefetched_count, end_index);
}

void TreePrefetcher::start_fetch(FileId directory_id, int level_count) {
  if (fetches_.contains(directory_id)) return;
  if (session_.get_read_cache().find_listing(directory_id) != nullptr)
    return prefetch_subdirectories(directory_id, level_count - 1);
  const auto finished = fetches_[directory_id] = std::make_shared<Notifier>();
  tasks_.spawn(fetch_listing(directory_id, level_count, finished));
}

void TreePrefetcher::prefetch_subdirectories(FileId directory_id, int level_count) {
  const LeasedListing* listing = session_.get_read_cache().find_listing(directory_id);
  if (level_count == 0 || listing == nullptr) return;
  std::vector<FileId> subdirectory_ids;
  for (const DirectoryEntry& entry : listing->entries) {
    if (entry.type == proto::FILE_TYPE_DIRECTORY && subdirectory_ids.size() < kPrefetchedDirectoryCount)
      subdirectory_ids.push_back(entry.file_id);
  }
  for (const FileId subdirectory_id : subdirectory_ids) {
    if (fetches_.size() < kMaximumFetchCount) start_fetch(subdirectory_id, level_count);
  }
}

Task<> TreePrefetcher::fetch_listing(FileId directory_id, int level_count, std::shared_ptr<Notifier> finished) {
  co_await lease_listing(directory_id);
  fetches_.erase(directory_id);
  finished->notify_all();
  prefetch_subdirectories(directory_id, level_count - 1);
}

// The listing is a snapshot for as long as all leases hold, so it needs no confirmation.
Task<> TreePrefetcher::lease_listing(FileId directory_id) {
  ReadCache& cache = session_.get_read_cache();
  Router& router = session_.get_router();
  ShardCall call{.deadline = session_.get_runtime().get_time() + kLeaseTimeout};
  call.request.mutable_get_layout()->set_directory_id(directory_id);
  const ReadLeaseTicket ticket = cache.request_lease(call.request, ReadCache::kLongestDuration);
  const ShardResult layout = co_await router.call_home(directory_id, call);
  if (!layout || layout->read_lease_ms() == 0) co_return;
  cache.accept_file(ticket, layout->read_lease_ms(), {}, layout->attributes());

  call.request.mutable_lease_entries()->set_directory_id(directory_id);
  call.request.mutable_lease_entries()->set_wants_leases(names_.make_read_options({}).wants_lease());
  std::vector<Task<ShardResult>> requests;
  for (const proto::Grant& grant : layout->grants())
    requests.push_back(call_shard(router, ShardId{grant.shard()}, call));
  std::vector<DirectoryEntry> entries;
  uint32_t lease_ms = layout->read_lease_ms();
  for (ShardResult& reply : co_await wait_for_all(std::move(requests))) {
    lease_ms = std::min(lease_ms, reply ? reply->read_lease_ms() : 0);
    if (!reply) continue;
    names_.accept_leased_files(directory_id, *reply, ticket);
    names_.record_change_time(directory_id, reply->modified_time());
    for (proto::NamedEntry& entry : *reply->mutable_entries()) {
      entries.push_back(names_.accept_listed_entry(directory_id, std::move(entry)));
    }
  }
  if (lease_ms == 0) co_return;
  cache.accept_listing(
      ticket, {layout->attributes(), sort_by_hash(directory_id, std::move(entries)), ticket.compute_expiry(lease_ms)});
}

}  // namespace hlfs
