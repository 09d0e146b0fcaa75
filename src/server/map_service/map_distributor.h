// Sends the cluster map to other servers, at a cost per server that does not depend on the size of the cluster.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "map_service/options.h"
#include "proto/management.pb.h"
#include "routing/map_cache.h"

namespace hlfs {

class MapDistributor {
 public:
  MapDistributor(RpcEndpoint& rpc, MapCache& maps, const ClusterOptions& options)
      : rpc_(rpc), maps_(maps), options_(options) {}

  // Sends the current map to a few of `recipients`, each of which passes it on to a part of the others. If one does
  // not answer, the next one of its part takes over. A recipient with at least `base_version` receives only the
  // changes.
  void broadcast_map(const std::vector<ServerId>& recipients, uint64_t base_version);

  // Returns the status of `server`, after whichever side has the older map has received the newer one. This is also
  // how a server with an empty disk learns its id, unless it gets one within `adoption_delay`, or that is absent.
  // Across a restore, the side with the abandoned history learns of it, but `server` only if `adoption_delay` is 0.
  Task<Result<proto::ServerStatus>> synchronize_server(ServerId server, bool includes_reports,
                                                       std::optional<Duration> adoption_delay = 0s);

 private:
  Task<> send_to_subtree(std::vector<ServerId> recipients, uint64_t base_version);
  Task<Result<proto::EmptyReply>> send_map(ServerId recipient, std::span<const ServerId> further_recipients,
                                           uint64_t base_version);

  RpcEndpoint& rpc_;
  MapCache& maps_;
  const ClusterOptions& options_;
  TaskScope tasks_;
};

}  // namespace hlfs
