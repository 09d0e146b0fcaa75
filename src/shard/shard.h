#pragma once

#include <boost/unordered_map.hpp>

#include "common/hint_cache.h"
#include "routing/router.h"
#include "shard/change_watch.h"
#include "shard/handle_table.h"
#include "shard/lease_table.h"
#include "shard/lock_table.h"
#include "shard/options.h"
#include "shard/read_lease_table.h"
#include "shard/shard_store.h"

namespace hlfs {

// How long a shard waits for another one before it refuses its own request or postpones its own work.
inline constexpr Duration kPeerTimeout = 3s;

struct ActiveMove {
  proto::MigrationState state = proto::MIGRATION_STATE_MISPLACED;
  std::optional<ShardId> destination;
};

// What the operations of one shard's leader share during one term.
struct Shard {
  Shard(Leadership& shard_leadership, RpcEndpoint& rpc, Router& shard_router, const ShardOptions& shard_options)
      : leadership(shard_leadership),
        router(shard_router),
        options(shard_options),
        read_leases(runtime, rpc, options.read_lease_duration, leadership.get_term() > 1),
        leases(runtime, rpc, leadership, options.directory_lease_duration, may_have_directories()) {}

  proto::ShardState read_state() { return Batch(store).get_or_default<proto::ShardState>(kShardStateKey); }

  // An earlier leader may have served a directory whose arrival is durable only as an intent.
  bool may_have_directories() {
    return read_state().directory_count() > 0 || Batch(store).contains_prefix(kIntentPrefix);
  }

  // Awaits ShardOptions::step_hook.
  Task<> reach_step(std::string_view step, FileId file_id) const {
    if (options.step_hook) co_await options.step_hook(step, id, file_id);
  }

  Leadership& leadership;
  Router& router;
  const ShardOptions& options;
  Runtime& runtime = router.get_runtime();
  const ShardId id = leadership.get_shard();
  ShardStore store{leadership, options.row_cache_bytes};
  ReadLeaseTable read_leases;
  LockTable locks{runtime, &read_leases};
  LeaseTable leases;
  HandleTable handles{runtime, options.handle_timeout};
  ChangeWatchers entry_watchers;  // Told when a directory's entries change or get an intent.
  ChangeWatchers range_watchers;  // Told when a transaction examines a directory's range in order to shrink it.
  boost::unordered_map<FileId, ActiveMove> active_moves;
  HintCache<FileId, bool> ungranted_lookups{4096};  // Directories whose home had to answer a lookup.
  std::set<FileId> requested_widenings;
  TaskScope widening_requests;
};

// Changes the ShardState row through `update(proto::ShardState&)`. Most entries change this row, and no reply reveals
// it, so `rows` gets no dependency on it.
template <class Update>
void update_shard_state(Batch& rows, Update update) {
  auto state = rows.peek<proto::ShardState>(kShardStateKey).value_or(proto::ShardState());
  update(state);
  rows.put(std::string(kShardStateKey), state);
}

}  // namespace hlfs
