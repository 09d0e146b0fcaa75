// A holder's part of a snapshot listing; proto/shard.proto has the protocol.
#pragma once

#include <boost/unordered_map.hpp>
#include <memory>
#include <set>

#include "namespace/entry_snapshots.h"
#include "namespace/namespace_shard.h"
#include "shard/request.h"

namespace hlfs {

inline constexpr Duration kMaximumBarrierDuration = 2s;

class ListingService {
 public:
  explicit ListingService(NamespaceShard& shard) : shard_(shard) {}

  Task<Status> handle_begin(Request& request);
  Status handle_confirm(Request& request);
  Status handle_continue(Request& request);

 private:
  // Delays the writers of one directory for the listers that share it, for a bounded time. It is then followed by a
  // gap of the same length, so that writers get at least half of the time.
  struct Barrier {
    int lister_count = 0;
    bool is_in_gap = false;
    Future<bool> became_ready;
    Notifier unused;
    Notifier ended;
  };
  struct Listing {
    Listing(NamespaceShard& shard, FileId id)
        : directory_id(id), watch(shard.entry_watchers, id), expiry_timer(shard.runtime) {}

    // Returns true if no reader is left.
    bool finish_reader(const proto::ContinueListing& message) {
      if (message.has_reader_index()) finished_readers.insert(message.reader_index());
      return !message.has_reader_index() || finished_readers.size() >= reader_count;
    }

    FileId directory_id;
    ChangeWatch watch;
    std::shared_ptr<const EntrySnapshots::Snapshot> snapshot;  // Only if there is more than one page.
    uint32_t reader_count = 0;
    std::set<uint32_t> finished_readers;
    ScopeGuard barrier_share;
    Timer expiry_timer;
  };

  Task<ScopeGuard> join_barrier(FileId directory_id, Duration timeout);
  Task<> run_barrier(FileId directory_id, std::shared_ptr<Barrier> barrier, Duration timeout);
  RowVisitor make_page_builder(proto::ListingPage& page) const;
  // Adds the listing, with a snapshot if `has_more_pages`. Fails with kOverloaded.
  Result<Listing*> add_listing(Batch& rows, uint64_t listing_id, FileId directory_id, bool has_more_pages);
  Status restore_snapshot(Request& request);
  void restart_expiry(uint64_t listing_id, Duration timeout);

  NamespaceShard& shard_;
  boost::unordered_map<FileId, std::shared_ptr<Barrier>> barriers_;
  EntrySnapshots snapshots_{
      shard_.store, shard_.options.listing_memory_bytes / get_shards_per_server(*shard_.router.get_maps().get_map())};
  boost::unordered_map<uint64_t, Listing> listings_;
  TaskScope tasks_;
};

}  // namespace hlfs
