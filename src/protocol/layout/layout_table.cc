#include "layout/layout_table.h"

#include <algorithm>
#include <limits>
#include <set>
#include <tuple>
#include <vector>

#include "common/check.h"

namespace hlfs {
namespace {

constexpr ServerId kNoOwner{std::numeric_limits<uint32_t>::max()};
// More rounds give a receiver more sources, and the table more runs.
constexpr int64_t kTransferRoundCount = 4;

// Returns each server's new bucket count minus its current one. Rounding favors the servers that have the most surplus,
// so that no bucket moves between two servers that both shrink.
std::map<ServerId, int64_t> compute_deficits(const std::vector<ServerId>& owners, const ServerWeights& weights) {
  unsigned __int128 total_weight = 0;
  for (const auto& [server, weight] : weights) total_weight += weight;
  HLFS_CHECK(total_weight > 0, "a layout table needs a server with a positive weight");
  std::map<ServerId, int64_t> deficits;
  for (const ServerId owner : owners) --deficits[owner];
  int64_t spare_count = kBucketCount;
  std::vector<std::tuple<int64_t, ServerId>> rounded_down;
  for (const auto& [server, weight] : weights) {
    const unsigned __int128 scaled_weight = static_cast<unsigned __int128>(weight) * kBucketCount;
    const auto share = static_cast<int64_t>(scaled_weight / total_weight);
    deficits[server] += share;
    spare_count -= share;
    if (scaled_weight % total_weight != 0) rounded_down.emplace_back(deficits[server], server);
  }
  std::ranges::sort(rounded_down);
  for (int64_t index = 0; index < spare_count; ++index) ++deficits[std::get<ServerId>(rounded_down[index])];
  return deficits;
}

// Returns how many buckets each source gives to each receiver. Every round transfers a part of each surplus and starts
// at another receiver, so that no receiver depends on the speed of a few sources.
std::map<ServerId, std::map<ServerId, int64_t>> plan_transfers(std::map<ServerId, int64_t> deficits) {
  std::vector<ServerId> receivers;
  for (const auto& [server, deficit] : deficits) {
    if (deficit > 0) receivers.push_back(server);
  }
  std::map<ServerId, std::map<ServerId, int64_t>> transfers;
  for (int64_t round = 0; round < kTransferRoundCount; ++round) {
    const int64_t part_count = kTransferRoundCount - round;
    size_t next_index = receivers.size() * round / kTransferRoundCount;
    ServerId receiver;
    int64_t quota = 0;
    for (auto& [source, deficit] : deficits) {
      // Supplies are rounded down and quotas up, so one pass over the receivers suffices.
      for (int64_t supply = -deficit / part_count; supply > 0;) {
        while (quota == 0) {
          receiver = receivers[next_index++ % receivers.size()];
          quota = (deficits.at(receiver) + part_count - 1) / part_count;
        }
        const int64_t bucket_count = std::min(supply, quota);
        transfers[source][receiver] += bucket_count;
        supply -= bucket_count;
        quota -= bucket_count;
        deficit += bucket_count;
        deficits.at(receiver) -= bucket_count;
      }
    }
  }
  return transfers;
}

}  // namespace

int64_t count_owners(const proto::LayoutTable& table) {
  return std::ssize(std::set(table.run_owners().begin(), table.run_owners().end()));
}

BucketRun get_run(const proto::LayoutTable& table, int run_index) {
  return {table.run_starts(run_index),
          run_index + 1 < table.run_starts_size() ? table.run_starts(run_index + 1) : kBucketCount};
}

ShardId get_run_owner(const proto::LayoutTable& table, int run_index, uint32_t selector) {
  const uint32_t owner = table.run_owners(run_index);
  const uint32_t shard_count = table.shards_per_server();
  return ShardId{shard_count == 0 ? owner
                                  : table.shards(static_cast<int>(owner * shard_count + selector % shard_count))};
}

ShardId find_owner(const proto::LayoutTable& table, Bucket bucket, uint32_t selector) {
  const auto next_run = std::upper_bound(table.run_starts().begin(), table.run_starts().end(), bucket);
  return get_run_owner(table, static_cast<int>(next_run - table.run_starts().begin()) - 1, selector);
}

BucketSet get_owned_buckets(const proto::LayoutTable& table, ShardId shard) {
  uint32_t owner = shard;
  if (table.shards_per_server() != 0) {
    owner = (std::ranges::find(table.shards(), shard.value) - table.shards().begin()) / table.shards_per_server();
  }
  BucketSet buckets;
  for (int index = 0; index < table.run_owners_size(); ++index) {
    if (table.run_owners(index) == owner) buckets.append_run(get_run(table, index));
  }
  return buckets;
}

double compute_lost_fraction(const proto::LayoutTable& old_table, const proto::LayoutTable& new_table, ShardId shard) {
  const BucketSet old_buckets = get_owned_buckets(old_table, shard);
  if (old_buckets.empty()) return 0;
  const size_t kept_count = (old_buckets & get_owned_buckets(new_table, shard)).get_bucket_count();
  return 1 - static_cast<double>(kept_count * get_shards_per_server(old_table)) /
                 static_cast<double>(old_buckets.get_bucket_count() * get_shards_per_server(new_table));
}

proto::LayoutTable create_next_table(const proto::LayoutTable& previous, const ServerWeights& weights) {
  std::vector<ServerId> owners(kBucketCount, kNoOwner);
  for (int index = 0; index < previous.run_owners_size(); ++index) {
    const BucketRun run = get_run(previous, index);
    std::fill(owners.begin() + run.begin, owners.begin() + run.end, ServerId{previous.run_owners(index)});
  }
  auto transfers = plan_transfers(compute_deficits(owners, weights));
  proto::LayoutTable table;
  table.set_epoch(previous.epoch() + 1);
  for (Bucket bucket = 0; bucket < kBucketCount; ++bucket) {
    ServerId owner = owners[bucket];
    if (std::map<ServerId, int64_t>& bucket_counts = transfers[owner]; !bucket_counts.empty()) {
      const auto transfer = bucket_counts.begin();
      owner = transfer->first;
      if (--transfer->second == 0) bucket_counts.erase(transfer);
    }
    if (bucket > 0 && owner == *table.run_owners().rbegin()) continue;
    table.add_run_starts(bucket);
    table.add_run_owners(owner);
  }
  return table;
}

}  // namespace hlfs
