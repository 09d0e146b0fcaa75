#include "client/space_usage.h"

#include <set>

#include "cluster_map/methods.h"
#include "layout/layout_table.h"

namespace hlfs {
namespace {

constexpr size_t kSampleServerCount = 32;
constexpr Duration kUsageLifetime = 1s;
// A sample with this many times the required space is trusted for longer.
constexpr uint64_t kAmpleSpaceFactor = 64;
constexpr Duration kAmpleSpaceLifetime = 5min;
constexpr Duration kStatusTimeout = 1s;

// Returns the members of the shards that own buckets, which leaves out drained servers.
std::vector<uint32_t> list_active_servers(const proto::ClusterMap& map) {
  std::set<uint32_t> servers;
  for (const proto::ShardRecord& shard : map.shards()) {
    if (shard.table_weight() != 0) servers.insert(shard.members().begin(), shard.members().end());
  }
  return {servers.begin(), servers.end()};
}

}  // namespace

Task<Result<SpaceUsage>> SpaceUsageCache::get_usage() {
  const bool is_fresh = refresh_time_ && session_.get_runtime().get_time() < *refresh_time_ + kUsageLifetime;
  if (!is_fresh && refresh_task_.empty()) refresh_task_.spawn(refresh_usage());
  co_await refresh_task_.wait_until_empty();
  co_return usage_;
}

Task<Status> SpaceUsageCache::check_available(uint64_t byte_count) {
  const bool is_recent = refresh_time_ && session_.get_runtime().get_time() < *refresh_time_ + kAmpleSpaceLifetime;
  if (is_recent && usage_ && byte_count <= usage_->available_bytes / kAmpleSpaceFactor) co_return Status();
  HLFS_CO_TRY_ASSIGN(const SpaceUsage usage, co_await get_usage());
  if (byte_count <= usage.available_bytes) co_return Status();
  co_return make_error(ErrorCode::kNoSpace, "byte_count={} exceeds available_bytes={}", byte_count,
                       usage.available_bytes);
}

Task<> SpaceUsageCache::refresh_usage() {
  RestartLimit restarts(session_);
  do {
    usage_ = co_await sample_servers();
  } while (!usage_ && co_await restarts.wait_for_restart(usage_.error()));
  refresh_time_ = session_.get_runtime().get_time();
}

Task<Result<SpaceUsage>> SpaceUsageCache::sample_servers() {
  MapCache& maps = session_.get_router().get_maps();
  HLFS_CO_TRY(co_await maps.wait_for_map(session_.get_options().connect_timeout));
  const ClusterMapHandle map = maps.get_map();
  const std::vector<uint32_t> servers = list_active_servers(*map);

  proto::GetServerStatusRequest request;
  request.set_includes_reports(true);
  std::vector<Task<Result<proto::ServerStatus>>> calls;
  const size_t sample_count = std::min(servers.size(), kSampleServerCount);
  for (size_t index = 0; index < sample_count; ++index) {
    const Address& address = map->servers(servers[index * servers.size() / sample_count]).address();
    calls.push_back(session_.get_rpc().call(address, kGetServerStatusMethod, request, {.timeout = kStatusTimeout}));
  }

  SpaceUsage sum;
  size_t reply_count = 0;
  for (const Result<proto::ServerStatus>& status : co_await wait_for_all(std::move(calls))) {
    if (!status) continue;
    ++reply_count;
    sum.total_bytes += status->capacity_bytes();
    sum.available_bytes += status->available_bytes();
    for (const proto::ShardReport& report : status->reports()) {
      sum.file_count += report.state().file_count() + report.state().directory_count();
    }
    if (status->map_version() > map->version()) maps.start_refresh(std::nullopt);
  }
  if (reply_count == 0) co_return make_error(ErrorCode::kUnreachable, "no server reported its capacity");
  const size_t replica_count = std::max(map->shards(find_owner(*map->tables().rbegin(), 0)).members_size(), 1);
  co_return SpaceUsage{.total_bytes = sum.total_bytes / reply_count * servers.size() / replica_count,
                       .available_bytes = sum.available_bytes / reply_count * servers.size() / replica_count,
                       .file_count = sum.file_count * servers.size() / reply_count};
}

}  // namespace hlfs
