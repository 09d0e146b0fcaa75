#include "cluster_map/space_budget.h"

#include <algorithm>

#include "cluster_map/map_changes.h"
#include "cluster_map/map_queries.h"

namespace hlfs {
namespace {

constexpr int64_t kUnlimited = int64_t{1} << 62;
// Estimates of what a file occupies besides its content. Smaller content than kSmallestBlobBytes is in the rows.
constexpr int64_t kRowBytesPerFile = 256;
constexpr int64_t kBlobOverheadBytes = 6 << 10;
constexpr int64_t kSmallestBlobBytes = 16 << 10;
constexpr int64_t kLargestBlobBytes = 4 << 20;
// The log grows in segments of 4 MiB, which would take the whole margin of a small disk.
constexpr int64_t kLogGrowthBytes = 16 << 20;

bool is_host(const proto::ShardRecord& group, uint32_t server_id) {
  return has_voter(group, server_id) || contains_id(group.leaving_members(), server_id);
}

}  // namespace

SpaceBudget::SpaceBudget(const proto::ClusterMap& map, StatusIndex statuses)
    : shards_per_server_(get_shards_per_server(map)), servers_(map.servers_size()) {
  if (statuses.empty()) return;
  statuses.resize(servers_.size());
  const std::vector<std::vector<ShardId>> shards = list_shards_by_server(map);
  for (size_t id = 0; id < servers_.size(); ++id) {
    ServerSpace& server = servers_[id];
    const proto::ServerStatus* status = statuses[id];
    // A server that is being added has no status yet. It is empty, and its weight limits its replicas.
    if (status != nullptr || (!shards[id].empty() && map.shards(shards[id].front()).members().empty()))
      server.available = {kUnlimited, kUnlimited, kUnlimited};
    if (const proto::ServerRecord& record = map.servers(id); record.has_descriptor_limit())
      server.available_replica_count =
          static_cast<int64_t>(compute_replica_limit(std::min<uint64_t>(record.descriptor_limit(), INT32_MAX)));
    if (status == nullptr) continue;
    server.capacity = {static_cast<int64_t>(status->capacity_bytes()), static_cast<int64_t>(status->inode_count())};
    server.available.bytes = static_cast<int64_t>(status->available_bytes());
    if (status->inode_count() != 0)
      server.available.inode_count = static_cast<int64_t>(status->available_inode_count());
    if (status->disks_size() <= 1) continue;
    const proto::DiskStatus& data_disk = *status->disks().rbegin();
    server.capacity.row_bytes = static_cast<int64_t>(data_disk.capacity_bytes());
    server.available.row_bytes = static_cast<int64_t>(data_disk.available_bytes());
  }
  for (const proto::ShardRecord& shard : map.shards()) {
    for (const ServerId id : list_hosts(shard)) --servers_[id].available_replica_count;
    if (shard.needs_bootstrap() || shard.is_drained()) continue;
    const std::optional<Space> size = estimate_replica_size(shard, statuses);
    if (size && size->bytes == 0) continue;
    replica_sizes_[shard.id()] = size;
    if (!shard.is_moving()) continue;
    // A partial copy counts twice, which can only postpone another one.
    const proto::ReplicaStatus* leader = find_leader(shard, statuses).replica;
    for (const uint32_t id : shard.members()) {
      if (leader == nullptr || !contains_id(leader->voters(), id) || contains_id(leader->incomplete_blob_holders(), id))
        reserve_replica(shard, id);
    }
  }
}

std::optional<SpaceBudget::Space> SpaceBudget::estimate_replica_size(const proto::ShardRecord& group,
                                                                     const StatusIndex& statuses) {
  std::optional<int64_t> maximum_bytes;  // No replica is larger than the used space of its server.
  int64_t row_bytes = 0;
  for (const ServerId id : list_hosts(group)) {
    if (statuses[id] == nullptr) continue;
    if (const proto::ReplicaStatus* replica = find_replica(statuses[id], group.id())) {
      row_bytes = std::max(row_bytes, static_cast<int64_t>(replica->row_bytes()));
    }
    const auto used_bytes = static_cast<int64_t>(statuses[id]->capacity_bytes() - statuses[id]->available_bytes());
    maximum_bytes = std::max(maximum_bytes.value_or(0), used_bytes);
  }
  if (!maximum_bytes) return std::nullopt;
  const proto::ShardReport* report = find_leader(group, statuses).report;
  if (report == nullptr) return Space{*maximum_bytes, *maximum_bytes / kLargestBlobBytes, row_bytes};
  const int64_t file_count = report->state().file_count();
  const int64_t data_bytes = report->state().data_bytes() + report->state().precopied_bytes();
  const int64_t blob_count = std::min(file_count, data_bytes / kSmallestBlobBytes) + data_bytes / kLargestBlobBytes;
  return Space{std::min(data_bytes + file_count * kRowBytesPerFile + blob_count * kBlobOverheadBytes, *maximum_bytes),
               blob_count, row_bytes};
}

// A margin remains for the writes during the copy, and for the files that drain from a lost server.
bool SpaceBudget::fits_with_margin(int64_t size, int64_t available, int64_t maximum_margin) const {
  return size + std::min(size * shards_per_server_, maximum_margin) <= available;
}

bool SpaceBudget::can_open_replica(const proto::ShardRecord& group, uint32_t server_id) const {
  return servers_[server_id].available_replica_count > 0 || group.id() == kMapShard || is_host(group, server_id) ||
         get_shard_server(group) == server_id;
}

void SpaceBudget::add_open_replicas(const proto::ShardRecord& group, uint32_t server_id, int replica_count) {
  if (group.id() != kMapShard && !is_host(group, server_id))
    servers_[server_id].available_replica_count -= replica_count;
}

bool SpaceBudget::has_space_for(const proto::ShardRecord& group, uint32_t server_id) const {
  if (!can_open_replica(group, server_id)) return false;
  const auto entry = replica_sizes_.find(group.id());
  if (entry == replica_sizes_.end()) return true;
  const std::optional<Space>& size = entry->second;
  const Space& capacity = servers_[server_id].capacity;
  const Space& available = servers_[server_id].available;
  const auto compute_margin = [](int64_t bytes) { return std::clamp(kLogGrowthBytes, bytes / 20, bytes / 10); };
  return size && fits_with_margin(size->bytes, available.bytes, compute_margin(capacity.bytes)) &&
         fits_with_margin(size->row_bytes, available.row_bytes, compute_margin(capacity.row_bytes)) &&
         fits_with_margin(size->inode_count, available.inode_count, capacity.inode_count / 20);
}

void SpaceBudget::add_replicas(const proto::ShardRecord& group, uint32_t server_id, int replica_count) {
  add_open_replicas(group, server_id, replica_count);
  const auto entry = replica_sizes_.find(group.id());
  if (entry == replica_sizes_.end() || !entry->second) return;
  servers_[server_id].available.bytes -= replica_count * entry->second->bytes;
  servers_[server_id].available.inode_count -= replica_count * entry->second->inode_count;
  servers_[server_id].available.row_bytes -= replica_count * entry->second->row_bytes;
}

}  // namespace hlfs
