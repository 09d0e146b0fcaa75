#pragma once

#include "namespace/active_moves.h"
#include "namespace/allocation_counter.h"
#include "namespace/link_count_order.h"
#include "namespace/range_acquirer.h"
#include "namespace/running_writes.h"
#include "namespace/stable_directories.h"
#include "namespace/widening_triggers.h"
#include "shard/change_watch.h"
#include "shard/handle_table.h"
#include "shard/lease_table.h"
#include "shard/shard.h"

namespace hlfs {

// The entry counts of a directory's large buckets, so that no new name needs a long scan.
struct BucketSizes {
  uint64_t entries_version = 0;  // They are outdated unless the directory's range has this one.
  std::map<Bucket, size_t> entry_counts;
};

// Adds what the file system's operations keep in memory for one term. Code that needs only rows and locks takes a
// Shard.
struct NamespaceShard : Shard {
  NamespaceShard(Leadership& shard_leadership, RpcEndpoint& endpoint, ClientChannels& channels, Router& shard_router,
                 const ShardOptions& shard_options)
      : Shard(shard_leadership, shard_router, shard_options),
        rpc(endpoint),
        client_channels(channels),
        leases(runtime, rpc, leadership, stable_directories, options.directory_lease_duration,
               may_have_directories() || Batch(store).contains(kRenewalMarkerKey)),
        handles(runtime, rpc, leadership, options.handle_timeout) {
    store.set_asserts_scan_limits(options.asserts_scan_limits);
    if (may_have_directories())
      accesses.record_inherited_leases(leadership.get_predecessor_contact_time() + options.directory_lease_duration);
  }

  RpcEndpoint& rpc;
  ClientChannels& client_channels;
  StableDirectories stable_directories{*this};
  LeaseTable leases;
  HandleTable handles;
  ChangeWatchers entry_watchers;  // Notified when a directory's entries change or get an intent.
  RangeAcquirer ranges{*this};
  ActiveMoves active_moves;
  LinkCountOrder link_count_order{runtime};
  RunningWrites running_writes;
  AllocationCounter allocations{runtime, store};
  HintCache<FileId, BucketSizes> bucket_sizes{1024};
  WideningTriggers widening{*this};

 private:
  // An earlier leader may have served a directory whose arrival is durable only as an intent.
  bool may_have_directories() {
    return read_state().directory_count() > 0 || Batch(store).contains_prefix(kIntentPrefix);
  }
};

}  // namespace hlfs
