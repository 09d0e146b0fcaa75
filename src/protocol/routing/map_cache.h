#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "proto/cluster_map.pb.h"
#include "routing/map_change_index.h"
#include "routing/slow_servers.h"
#include "rpc/rpc.h"
#include "runtime/synchronization.h"

namespace hlfs {

using ClusterMapHandle = std::shared_ptr<const proto::ClusterMap>;

// The newest cluster map that a process has seen. Any server hands it out.
class MapCache {
 public:
  // `seed_addresses` are asked besides the servers of the current map.
  MapCache(Runtime& runtime, RpcEndpoint& rpc, std::vector<Address> seed_addresses);
  // A view of `parent` for the coroutines of one partition (runtime/partition_scheduler.h), which can read, await and
  // refresh the map.
  MapCache(Runtime& partition, MapCache& parent);
  MapCache(const MapCache&) = delete;
  ~MapCache();

  // While requests for the map fail, the result of `source` replaces the seed addresses. It must not block.
  void set_seed_source(std::function<std::vector<Address>()> source) { seed_source_ = std::move(source); }

  void set_older_map_observer(Callback observer) { observe_older_map_ = std::move(observer); }

  // Never null; version 0 until the first map arrives. Keep the handle to use a map across a suspension.
  const ClusterMapHandle& get_map() const { return map_; }
  // Returns null if the map has no such table yet, or no longer.
  const proto::LayoutTable* find_table(LayoutEpoch epoch) const;
  LayoutEpoch get_newest_epoch() const { return LayoutEpoch{static_cast<uint32_t>(map_->tables_size())}; }
  SlowServers& get_slow_servers() { return parent_ != nullptr ? parent_->slow_servers_ : slow_servers_; }

  // A newer map is installed only if `filter` succeeds.
  void set_map_filter(std::function<Status(const proto::ClusterMap&)> filter) { map_filter_ = std::move(filter); }
  // Fails with kInvalidArgument if `map` belongs to another cluster or history than this process.
  Status check_cluster(const proto::ClusterMap& map) const;
  // Ignores a map that is not newer than the current one, or that belongs to another history.
  void install_map(proto::ClusterMap map);
  // The same. Fails for a newer map that is refused, and with kConflict if the sender must send its whole map.
  Status install_update(proto::MapUpdate update);
  // Returns a map that has abandoned the current map's history, once one was offered for installation; otherwise null.
  const ClusterMapHandle& get_successor_map() const { return successor_map_; }
  // Leaves the current history. The caller must have dropped all state that depends on it.
  Status replace_map(proto::ClusterMap map);
  // Returns the current map for a process that has at least `base_version`, which may be 0.
  proto::MapUpdate make_update(uint64_t base_version) const { return changes_.make_update(*map_, base_version); }
  Notifier::Awaiter wait_for_change() { return changed_.wait(); }
  Task<bool> wait_for_change(Duration timeout) { return wait_with_timeout(runtime_, changed_, timeout); }

  // Asks one server, `address` or else the next one in turn, for a newer map. Concurrent callers share one request.
  Task<Status> refresh_map(std::optional<Address> address = std::nullopt);
  // Starts refresh_map without waiting, unless a request is in progress.
  void start_refresh(std::optional<Address> address);
  // Refreshes until a map is known. Fails with kUnauthenticated, or with kUnreachable once `timeout` has elapsed
  // after the resolution of the seed addresses, or with kInvalidArgument if those lead to two serving clusters.
  Task<Status> wait_for_map(Duration timeout);

 private:
  Task<> fetch_map(Address address, uint64_t known_version, bool requires_leader = false);
  Task<Status> check_other_seeds(Address first_address);
  Task<> refresh_parent(std::optional<Address> address);
  void publish_map(const ClusterMapHandle& map);
  Address select_address();
  void reload_seed_addresses();

  Runtime& runtime_;
  RpcEndpoint& rpc_;
  MapCache* const parent_ = nullptr;
  std::vector<MapCache*> views_;
  std::vector<Address> seed_addresses_;
  std::function<std::vector<Address>()> seed_source_;
  Callback observe_older_map_;
  Instant next_reload_time_;
  std::vector<Address> untried_addresses_;  // Seed addresses that a reload has added.
  size_t next_address_index_ = 0;
  ClusterMapHandle map_ = std::make_shared<proto::ClusterMap>();
  ClusterMapHandle successor_map_;
  MapChangeIndex changes_;
  SlowServers slow_servers_;  // Unused in a view.
  std::function<Status(const proto::ClusterMap&)> map_filter_;
  Notifier changed_;
  Status last_status_;
  TaskScope fetch_task_;
};

}  // namespace hlfs
