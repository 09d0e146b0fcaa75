#include "rebalance/precopied_blobs.h"

#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr Duration kSpaceCheckInterval = 1s;
constexpr Duration kDeletionInterval = 100ms;

void count_precopied_bytes(Batch& rows, int64_t delta) {
  update_shard_state(rows, [&](proto::ShardState& state) {
    state.set_precopied_bytes(state.precopied_bytes() + delta);
    HLFS_CHECK(state.precopied_bytes() >= 0, "precopied_bytes={}", state.precopied_bytes());
  });
}

void delete_blob_batch(Shard& shard, Batch& rows) {
  size_t row_count = 0;
  rows.scan_prefix(kPrecopiedBlobPrefix, [&](std::string_view key, std::string_view value) {
    count_event<"precopy.unclaimed_blob_deleted">();
    const auto copy = parse_row<proto::BlobReference>(value);
    rows.erase(std::string(key));
    rows.delete_blob(copy.id());
    count_precopied_bytes(rows, -int64_t{copy.size()});
    return ++row_count < shard.options.batch_row_count;
  });
  rows.propose_writes();
}

bool may_claim_copies(const proto::ClusterMap& map, ShardId shard, const proto::ShardState& state) {
  // A new leader's map can predate the copies.
  return map.version() < state.precopy_version() || accepts_precopied_blobs(map, shard);
}

}  // namespace

bool accepts_precopied_blobs(const proto::ClusterMap& map, ShardId shard) {
  return map.precopy_version() != 0 && map.shards(shard).table_weight() != 0;
}

std::optional<proto::BlobReference> find_precopied_blob(Batch& rows, ShardId source_shard,
                                                        const proto::BlobReference& original) {
  auto copy = rows.get<proto::BlobReference>(make_precopied_blob_key(source_shard, original.id()));
  if (copy && (copy->size() != original.size() || copy->checksum() != original.checksum())) return std::nullopt;
  return copy;
}

void add_precopied_blob(Shard& shard, Batch& rows, ShardId source_shard, const proto::BlobReference& original,
                        const proto::BlobReference& copy) {
  const ClusterMapHandle map = shard.router.get_maps().get_map();
  HLFS_CHECK(accepts_precopied_blobs(*map, shard.id), "map version {}", map->version());
  std::string key = make_precopied_blob_key(source_shard, original.id());
  if (rows.contains(key)) return;
  count_event<"precopy.blob_added">();
  rows.add_blob(copy);
  rows.put(std::move(key), copy);
  count_precopied_bytes(rows, copy.size());
  update_shard_state(rows, [&](proto::ShardState& state) { state.set_precopy_version(map->precopy_version()); });
}

void claim_precopied_blob(Batch& rows, ShardId source_shard, const proto::BlobReference& original) {
  HLFS_CHECK(find_precopied_blob(rows, source_shard, original).has_value(), "source_shard={}", source_shard);
  count_event<"precopy.blob_claimed">();
  rows.erase(make_precopied_blob_key(source_shard, original.id()));
  count_precopied_bytes(rows, -int64_t{original.size()});
}

Task<> delete_unclaimed_blobs(Shard& shard) {
  MapCache& maps = shard.router.get_maps();
  while (true) {
    const proto::ShardState state = shard.read_state();
    const bool has_ended = !may_claim_copies(*maps.get_map(), shard.id, state);
    if (state.precopied_bytes() > 0 && (has_ended || shard.leadership.is_full())) {
      Batch rows(shard.store);
      delete_blob_batch(shard, rows);
      co_await rows.wait_until_committed();
      co_await sleep_for(shard.runtime, has_ended ? kDeletionInterval : kSpaceCheckInterval);
    } else if (has_ended) {
      co_await maps.wait_for_change();
    } else {
      co_await maps.wait_for_change(kSpaceCheckInterval);
    }
  }
}

}  // namespace hlfs
