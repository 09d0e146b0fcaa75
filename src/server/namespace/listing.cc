#include "namespace/listing.h"

#include "common/event_counter.h"
#include "namespace/entries.h"

namespace hlfs {
namespace {

constexpr Duration kConfirmationTimeout = 10s;
constexpr size_t kMaximumListingCount = 1 << 16;

Failure make_expired_error(uint64_t listing_id) {
  return make_error(ErrorCode::kSnapshotExpired, "the snapshot of listing_id={} is gone", listing_id);
}

}  // namespace

Task<> ListingService::run_barrier(FileId directory_id, std::shared_ptr<Barrier> barrier, Duration timeout) {
  count_event<"listing.writers_delayed">();
  const Instant start_time = shard_.runtime.get_time();
  {
    // As the oldest owner, the barrier waits for the transactions that hold locks, and later ones fail and retry.
    const auto guard = co_await run_with_timeout(
        shard_.runtime, timeout, shard_.locks.acquire({make_directory_lock(directory_id)}, {kOldestPriority, 1}));
    barrier->became_ready.set_value(true);
    if (guard && *guard) co_await wait_with_timeout(shard_.runtime, barrier->unused, timeout);
  }
  barrier->is_in_gap = true;
  co_await sleep_for(shard_.runtime, shard_.runtime.get_time() - start_time);
  barrier->ended.notify_all();
  barriers_.erase(directory_id);
}

Task<ScopeGuard> ListingService::join_barrier(FileId directory_id, Duration timeout) {
  while (barriers_.contains(directory_id) && barriers_[directory_id]->is_in_gap)
    co_await barriers_[directory_id]->ended.wait();
  std::shared_ptr<Barrier> barrier = barriers_[directory_id];
  if (!barrier) {
    barrier = barriers_[directory_id] = std::make_shared<Barrier>();
    tasks_.spawn(run_barrier(directory_id, barrier, timeout));
  }
  ++barrier->lister_count;
  ScopeGuard share([barrier] {
    if (--barrier->lister_count == 0) barrier->unused.notify_all();
  });
  co_await barrier->became_ready.get_value();
  co_return share;
}

RowVisitor ListingService::make_page_builder(proto::ListingPage& page) const {
  return [&page, page_size = shard_.options.listing_page_size](std::string_view key, std::string_view value) {
    page.set_has_more(static_cast<size_t>(page.entries_size()) == page_size);
    if (page.has_more()) return false;
    *page.add_entries() = parse_entry_row(key, value);
    return true;
  };
}

void ListingService::restart_expiry(uint64_t listing_id, Duration timeout) {
  listings_.at(listing_id).expiry_timer.start(timeout, [this, listing_id] { listings_.erase(listing_id); });
}

Result<ListingService::Listing*> ListingService::add_listing(Batch& rows, uint64_t listing_id, FileId directory_id,
                                                             bool has_more_pages) {
  if (listings_.size() >= kMaximumListingCount)
    return make_error(ErrorCode::kOverloaded, "shard {} has {} open listings", shard_.id, listings_.size());
  std::shared_ptr<const EntrySnapshots::Snapshot> snapshot;
  if (has_more_pages) {
    HLFS_TRY_ASSIGN(snapshot, snapshots_.take_snapshot(rows, directory_id));
  }
  Listing& listing = listings_.try_emplace(listing_id, shard_, directory_id).first->second;
  listing.snapshot = std::move(snapshot);
  return &listing;
}

Task<Status> ListingService::handle_begin(Request& request) {
  const FileId directory_id{request.message.begin_listing().directory_id()};
  ScopeGuard barrier_share;
  const Duration barrier_duration = request.message.begin_listing().barrier_ms() * 1ms;
  if (barrier_duration > 0s) {
    barrier_share = co_await join_barrier(directory_id, std::min(barrier_duration, kMaximumBarrierDuration));
  } else {
    // Intents may overlap without end in a busy directory, which only a barrier stops.
    const Lock lock = make_directory_lock(directory_id);
    if (!shard_.locks.is_readable(lock) &&
        !co_await run_with_timeout(shard_.runtime, 10ms, shard_.locks.wait_until_readable(lock))) {
      co_return make_error(ErrorCode::kSnapshotExpired, "directory_id={} is changing", directory_id);
    }
  }
  HLFS_CO_TRY(co_await shard_.locks.wait_until_readable(make_directory_lock(directory_id)));

  const auto range = request.rows.get_or_default<proto::Range>(make_range_key(directory_id));
  const bool needs_confirmation = !request.message.begin_listing().requires_all_buckets();
  if (!needs_confirmation) {
    if (BucketSet(range.buckets()).get_bucket_count() != kBucketCount) co_return Status{};
    count_event<"listing.served_by_one_request">();
  }

  if (barrier_duration > 0s) {
    request.reply.mutable_page()->set_has_more(range.entry_count() > 0);
  } else if (range.entry_count() > 0) {
    request.rows.scan(make_bucket_key(directory_id, 0), make_bucket_key(directory_id, kBucketCount),
                      make_page_builder(*request.reply.mutable_page()));
  }
  const uint64_t listing_id = shard_.runtime.generate_random();
  HLFS_CO_TRY_ASSIGN(Listing* const listing,
                     add_listing(request.rows, listing_id, directory_id, request.reply.page().has_more()));
  listing->barrier_share = std::move(barrier_share);
  listing->reader_count = request.message.begin_listing().reader_count();
  restart_expiry(listing_id, needs_confirmation ? kConfirmationTimeout : shard_.options.listing_timeout);
  request.reply.mutable_page()->set_listing_id(listing_id);
  request.reply.mutable_page()->set_entries_version(range.entries_version());
  request.reply.mutable_page()->set_timeout_ms(shard_.options.listing_timeout / 1ms);
  if (!needs_confirmation && !listing->snapshot) listings_.erase(listing_id);
  co_return Status{};
}

Status ListingService::handle_confirm(Request& request) {
  const uint64_t listing_id = request.message.confirm_listing().listing_id();
  const auto found = listings_.find(listing_id);
  if (found == listings_.end()) return make_expired_error(listing_id);
  Listing& listing = found->second;
  const bool has_changed = listing.watch.has_changed();
  if (has_changed || !listing.snapshot) {
    listings_.erase(found);
  } else {
    listing.barrier_share = {};
    restart_expiry(listing_id, shard_.options.listing_timeout);
  }
  if (!has_changed) return {};
  count_event<"listing.changed_before_confirmation">();
  return make_expired_error(listing_id);
}

Status ListingService::restore_snapshot(Request& request) {
  const proto::ContinueListing& message = request.message.continue_listing();
  const FileId directory_id{message.directory_id()};
  const auto range = request.rows.get<proto::Range>(make_range_key(directory_id));
  if (!range || range->entries_version() != message.entries_version()) return {};
  HLFS_TRY(add_listing(request.rows, message.listing_id(), directory_id, /*has_more_pages=*/true));
  count_event<"listing.snapshot_restored">();
  return {};
}

Status ListingService::handle_continue(Request& request) {
  const proto::ContinueListing& message = request.message.continue_listing();
  if (message.is_closing()) {
    const auto found = listings_.find(message.listing_id());
    if (found != listings_.end() && found->second.finish_reader(message)) listings_.erase(found);
    return {};
  }
  if (!listings_.contains(message.listing_id())) HLFS_TRY(restore_snapshot(request));
  const auto found = listings_.find(message.listing_id());
  if (found == listings_.end() || !found->second.snapshot) return make_expired_error(message.listing_id());
  Listing& listing = found->second;
  bool is_finished = false;
  if (!message.is_renewal()) {
    const std::string begin = message.after_name().empty()
                                  ? make_bucket_key(listing.directory_id, 0)
                                  : make_next_key(make_entry_key(listing.directory_id, message.after_name()));
    listing.snapshot->scan_from(begin, make_page_builder(*request.reply.mutable_page()));
    is_finished = !request.reply.page().has_more() && listing.finish_reader(message);
  }
  // After the last page, the snapshot stays only for a repeated request.
  restart_expiry(message.listing_id(), is_finished ? kConfirmationTimeout : shard_.options.listing_timeout);
  return {};
}

}  // namespace hlfs
