#pragma once

#include "cluster_map/map_queries.h"
#include "routing/router.h"
#include "shard/access_table.h"
#include "shard/lock_table.h"
#include "shard/options.h"
#include "shard/request_renewals.h"
#include "shard/shard_store.h"

namespace hlfs {

// How long a shard waits for another one before it refuses its own request or postpones its own work.
inline constexpr Duration kPeerTimeout = 3s;

// The rows and locks of one shard's leader during one term. Transactions need nothing else; the file system's own
// volatile state is in namespace/namespace_shard.h.
struct Shard {
  Shard(Leadership& shard_leadership, Router& shard_router, const ShardOptions& shard_options)
      : leadership(shard_leadership), router(shard_router), options(shard_options) {}

  proto::ShardState read_state() { return Batch(store).get_or_default<proto::ShardState>(kShardStateKey); }

  // Returns an empty record while this server's map predates the shard.
  const proto::ShardRecord& get_record() const {
    const auto& records = router.get_maps().get_map()->shards();
    return id < static_cast<uint32_t>(records.size()) ? records[id] : proto::ShardRecord::default_instance();
  }
  bool awaits_rebuild() const { return get_record().awaits_rebuild(); }

  // Awaits ShardOptions::step_hook.
  Task<> reach_step(std::string_view step, FileId file_id) const {
    if (options.step_hook) co_await options.step_hook(step, id, file_id);
  }

  Leadership& leadership;
  Router& router;
  const ShardOptions& options;
  Runtime& runtime = router.get_runtime();
  const ShardId id = leadership.get_shard();
  ShardStore store{leadership,
                   options.row_cache_bytes / std::max(get_shards_per_server(*router.get_maps().get_map()) / 4, 1U)};
  LockTable locks{runtime};
  RequestRenewals renewals;
  // Whether a snapshot has the file, with a name, on this shard. The SnapshotService sets it.
  std::function<bool(FileId)> is_in_snapshot;
  AccessTable accesses{runtime, id, leadership.get_term(), options.directory_lease_duration};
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
