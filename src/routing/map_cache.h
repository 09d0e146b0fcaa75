#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "proto/cluster_map.pb.h"
#include "rpc/rpc.h"
#include "runtime/synchronization.h"

namespace hlfs {

using ClusterMapHandle = std::shared_ptr<const proto::ClusterMap>;

// The newest cluster map that a process has seen. Any server hands it out.
class MapCache {
 public:
  // `seed_addresses` are asked besides the servers of the current map.
  MapCache(Runtime& runtime, RpcEndpoint& rpc, std::vector<Address> seed_addresses);

  // Never null; version 0 until the first map arrives. Keep the handle to use a map across a suspension.
  const ClusterMapHandle& get_map() const { return map_; }
  // Returns null if the map has no such table yet.
  const proto::LayoutTable* find_table(LayoutEpoch epoch) const;
  LayoutEpoch get_newest_epoch() const { return LayoutEpoch{static_cast<uint32_t>(map_->tables_size())}; }

  // Ignores a map that is not newer than the current one.
  void install_map(proto::ClusterMap map);
  Notifier::Awaiter wait_for_change() { return changed_.wait(); }
  Task<bool> wait_for_change(Duration timeout) { return wait_with_timeout(runtime_, changed_, timeout); }

  // Asks one server, `address` or else the next one in turn, for a newer map. Concurrent callers share one request.
  Task<Status> refresh_map(std::optional<Address> address = std::nullopt);
  // Starts refresh_map without waiting, unless a request is in progress.
  void start_refresh(std::optional<Address> address);
  // Refreshes until a map is known. Fails with kUnauthenticated, or with kUnreachable once `timeout` has elapsed.
  Task<Status> wait_for_map(Duration timeout);

 private:
  Task<> fetch_map(Address address);
  Address select_address();

  Runtime& runtime_;
  RpcEndpoint& rpc_;
  std::vector<Address> seed_addresses_;
  size_t next_address_index_;
  ClusterMapHandle map_ = std::make_shared<proto::ClusterMap>();
  Notifier changed_;
  Status last_status_;
  TaskScope fetch_task_;
};

}  // namespace hlfs
