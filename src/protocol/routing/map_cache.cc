#include "routing/map_cache.h"

#include <algorithm>
#include <map>
#include <random>
#include <set>
#include <utility>

#include "cluster_map/map_queries.h"
#include "common/check.h"
#include "common/event_counter.h"
#include "routing/map_identity.h"
#include "routing/methods.h"
#include "runtime/parallel_phase.h"

namespace hlfs {
namespace {

constexpr Duration kFetchTimeout = 1s;
constexpr Duration kSeedReloadInterval = 500ms;
// Of the requests for the first map. A silent address occupies one for kFetchTimeout.
constexpr Duration kConcurrencyDoublingInterval = 250ms;
constexpr size_t kMaximumConcurrency = 32;

// The restore of a copy of disk format 1 draws a new creation id.
bool are_different_clusters(const proto::ClusterMap& first, const proto::ClusterMap& second) {
  return first.creation_id() != 0 && second.creation_id() != 0 && first.creation_id() != second.creation_id() &&
         !has_abandoned(first, get_history_id(second)) && !has_abandoned(second, get_history_id(first));
}

}  // namespace

MapCache::MapCache(Runtime& runtime, RpcEndpoint& rpc, std::vector<Address> seed_addresses)
    : runtime_(runtime),
      rpc_(rpc),
      seed_addresses_(std::move(seed_addresses)),
      next_address_index_(static_cast<uint32_t>(runtime.generate_random())) {}

MapCache::MapCache(Runtime& partition, MapCache& parent)
    : runtime_(partition), rpc_(parent.rpc_), parent_(&parent), map_(parent.map_) {
  parent.views_.push_back(this);
}

MapCache::~MapCache() {
  if (parent_ != nullptr) std::erase(parent_->views_, this);
}

const proto::LayoutTable* MapCache::find_table(LayoutEpoch epoch) const {
  if (epoch == 0 || epoch > get_newest_epoch()) return nullptr;
  const proto::LayoutTable& table = map_->tables(static_cast<int>(epoch) - 1);
  return table.run_owners().empty() ? nullptr : &table;
}

Status MapCache::check_cluster(const proto::ClusterMap& map) const {
  // A server whose stored map is damaged still has its history id.
  const uint64_t history_id = rpc_.get_history_id();
  const auto has_same_address = [&map](const proto::ServerRecord& server) {
    return std::cmp_greater_equal(server.id(), map.servers_size()) ||
           map.servers(static_cast<int>(server.id())).address() == server.address();
  };
  if (history_id != 0 ? get_history_id(map) == history_id
                      : may_be_same_history(get_map_identity(*map_), get_map_identity(map)) &&
                            std::ranges::all_of(map_->servers(), has_same_address)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the map belongs to another cluster: its history id is {:016x}, not {:016x}", get_history_id(map),
                    history_id);
}

void MapCache::install_map(proto::ClusterMap map) {
  proto::MapUpdate update;
  *update.mutable_map() = std::move(map);
  std::ignore = install_update(std::move(update));
}

Status MapCache::replace_map(proto::ClusterMap map) {
  if (map_filter_) HLFS_TRY(map_filter_(map));
  map_ = std::make_shared<proto::ClusterMap>();
  changes_ = {};
  successor_map_.reset();
  rpc_.set_history_id(get_history_id(map));
  proto::MapUpdate update;
  *update.mutable_map() = std::move(map);
  return install_update(std::move(update));
}

Status MapCache::install_update(proto::MapUpdate update) {
  HLFS_CHECK(parent_ == nullptr && may_access_shared_state());
  const uint64_t history_id = rpc_.get_history_id();
  if ((history_id != 0 || map_->version() > 0) && has_abandoned(update.map(), history_id)) {
    if (update.base_version() == 0) successor_map_ = std::make_shared<proto::ClusterMap>(update.map());
    return make_error(ErrorCode::kInvalidArgument, "a restore has abandoned history {:016x}", history_id);
  }
  if (update.map().version() <= map_->version()) return {};
  MapChangeIndex changes = changes_;
  Result<proto::ClusterMap> map = changes.apply_update(*map_, std::move(update));
  if (!map) {
    count_event<"cluster.map_changes_refused">();
    return Failure(map.error());
  }
  HLFS_TRY(check_cluster(*map));
  if (map_filter_) HLFS_TRY(map_filter_(*map));
  rpc_.set_history_id(get_history_id(*map));
  changes_ = std::move(changes);
  publish_map(std::make_shared<const proto::ClusterMap>(std::move(*map)));
  return {};
}

void MapCache::publish_map(const ClusterMapHandle& map) {
  map_ = map;
  changed_.notify_all();
  for (MapCache* view : views_) view->publish_map(map);
}

Task<> MapCache::refresh_parent(std::optional<Address> address) {
  co_await leave_parallel_phase();
  last_status_ = co_await parent_->refresh_map(std::move(address));
}

Address MapCache::select_address() {
  if (!untried_addresses_.empty()) {
    Address address = std::move(untried_addresses_.back());
    untried_addresses_.pop_back();
    return address;
  }
  const size_t seed_count = seed_addresses_.size();
  const size_t server_count = map_->servers_size();
  if (seed_count + server_count == 0) return {};
  // The two lists alternate, so that one seed name is tried soon although all servers of a large map are gone.
  const size_t turn = next_address_index_++;
  const size_t index = seed_count == 0 || server_count == 0 ? turn : turn / 2;
  if (server_count == 0 || (seed_count != 0 && turn % 2 == 0)) return seed_addresses_[index % seed_count];
  // The offset keeps equal lists from yielding each address twice in a row.
  for (size_t step = 0; step < server_count; ++step) {
    const auto& server = map_->servers(static_cast<int>((index + step + (server_count + 1) / 2) % server_count));
    // A removed server may have missed a restore, and hold the map of an abandoned history.
    if (!is_removed(server)) return server.address();
  }
  return {};
}

void MapCache::reload_seed_addresses() {
  if (!seed_source_ || runtime_.get_time() < next_reload_time_) return;
  next_reload_time_ = runtime_.get_time() + kSeedReloadInterval;
  const std::set<Address> previous_addresses(seed_addresses_.begin(), seed_addresses_.end());
  seed_addresses_ = seed_source_();
  for (const Address& address : seed_addresses_) {
    if (!previous_addresses.contains(address)) untried_addresses_.push_back(address);
  }
}

Task<> MapCache::fetch_map(Address address, uint64_t known_version, bool requires_leader) {
  if (address.empty()) {
    last_status_ = make_error(ErrorCode::kUnreachable, "no server address is known");
    co_return;
  }
  proto::GetMapRequest request;
  request.set_known_version(known_version);
  request.set_history_id(rpc_.get_history_id());
  request.set_requires_leader(requires_leader);
  auto reply = co_await rpc_.call(address, kGetMapMethod, request, {.timeout = kFetchTimeout});
  if (!reply) {
    last_status_ = make_error(reply.error().code, "server {}: {}", address, describe_error(reply.error()));
    reload_seed_addresses();
    co_return;
  }
  last_status_ = {};
  if (reply->is_older() && observe_older_map_) observe_older_map_();
  const Status status = install_update(std::move(*reply->mutable_update()));
  if (has_error(status, ErrorCode::kConflict) && known_version != 0) co_await fetch_map(address, 0);
}

void MapCache::start_refresh(std::optional<Address> address) {
  if (!fetch_task_.empty()) return;
  if (parent_ != nullptr) return fetch_task_.spawn(refresh_parent(std::move(address)));
  fetch_task_.spawn(fetch_map(address ? std::move(*address) : select_address(), map_->version()));
}

Task<Status> MapCache::refresh_map(std::optional<Address> address) {
  start_refresh(std::move(address));
  co_await fetch_task_.wait_until_empty();
  co_return last_status_;
}

Task<Status> MapCache::wait_for_map(Duration timeout) {
  if (!map_->tables().empty()) co_return Status{};
  HLFS_CHECK(parent_ == nullptr);
  size_t attempt_count = 0;
  std::map<Address, Error> rejections;
  Status status = make_error(ErrorCode::kUnreachable, "no server has answered");
  Notifier finished;
  // The first map selects the cluster, and a listed server may have the disk of an earlier one with the same keys.
  std::set<Address> tried_addresses;
  Address first_address;
  const Instant leader_deadline = runtime_.get_time() + std::min(timeout / 2, 3 * kFetchTimeout);
  const auto request_maps = [&]() -> Task<> {
    for (Backoff backoff(runtime_, 1ms, 100ms); map_->tables().empty();) {
      const Address address = select_address();
      const bool requires_leader =
          tried_addresses.size() < seed_addresses_.size() && runtime_.get_time() < leader_deadline;
      co_await fetch_map(address, map_->version(), requires_leader);
      if (first_address.empty() && !map_->tables().empty()) first_address = address;
      tried_addresses.insert(address);
      status = last_status_;
      if (has_error(status, ErrorCode::kUnauthenticated)) rejections.emplace(address, status.error());
      finished.notify_all();
      if (++attempt_count >= seed_addresses_.size()) co_await backoff.wait();
    }
  };
  Instant deadline = runtime_.get_time() + timeout;
  Instant doubling_time = runtime_.get_time() + kConcurrencyDoublingInterval;
  size_t concurrency = 1;
  TaskScope resolutions;
  TaskScope requests;
  requests.spawn(request_maps());
  for (bool is_first_wait = true;; is_first_wait = false) {
    co_await wait_with_timeout(runtime_, finished, doubling_time - runtime_.get_time());
    if (!map_->tables().empty()) break;
    if (is_first_wait) {
      for (const Address& address : seed_addresses_) resolutions.spawn(rpc_.get_network().wait_for_resolution(address));
      // Consecutive addresses tend to share a failure domain.
      std::ranges::shuffle(seed_addresses_, std::minstd_rand(next_address_index_));
    }
    const Instant now = runtime_.get_time();
    if (!resolutions.empty()) deadline = now + timeout;
    const bool has_expired = now >= deadline && attempt_count > 0;
    if (!rejections.empty() && (has_expired || 2 * rejections.size() > seed_addresses_.size())) {
      co_return Failure(rejections.begin()->second);
    }
    if (has_expired) {
      co_return make_error(ErrorCode::kUnreachable, "cluster is unreachable: {}",
                           status ? "the servers have not formed a cluster yet" : describe_error(status.error()));
    }
    if (now < doubling_time) continue;
    doubling_time = now + kConcurrencyDoublingInterval;
    const size_t limit = std::min({2 * concurrency, seed_addresses_.size(), kMaximumConcurrency});
    for (; concurrency < limit; ++concurrency) requests.spawn(request_maps());
  }
  requests.cancel_all();
  co_return co_await check_other_seeds(first_address);
}

// They may have a newer map, if the first server was restored to the time before a growth, or serve another cluster.
Task<Status> MapCache::check_other_seeds(Address first_address) {
  const ClusterMapHandle first_map = map_;
  Status status;
  const auto check_seed = [&](Address address) -> Task<> {
    const Instant deadline = runtime_.get_time() + kFetchTimeout;
    co_await fetch_map(address, first_map->version());
    if (last_status_ || runtime_.get_time() >= deadline) co_return;
    // A server of another cluster sends its map only to a process without a history id.
    proto::GetMapRequest request;
    request.set_requires_leader(true);
    const auto reply = co_await rpc_.call(address, kGetMapMethod, request, {.timeout = deadline - runtime_.get_time()});
    if (!reply || !are_different_clusters(*first_map, reply->update().map())) co_return;
    status = make_error(ErrorCode::kInvalidArgument,
                        "the configured addresses {} and {} belong to different clusters ({:016x} and {:016x}); remove "
                        "the addresses of one of them",
                        first_address, address, first_map->creation_id(), reply->update().map().creation_id());
  };
  TaskScope requests;
  // A failed request replaces seed_addresses_.
  for (const Address& address : std::set(seed_addresses_.begin(), seed_addresses_.end())) {
    const bool is_listed = std::ranges::count(first_map->servers(), address, &proto::ServerRecord::address) > 0;
    if (!is_listed && address != first_address) requests.spawn(check_seed(address));
  }
  co_await requests.wait_until_empty();
  if (!status) HLFS_CO_TRY(replace_map({}));  // Otherwise the next wait_for_map() would succeed.
  co_return status;
}

}  // namespace hlfs
