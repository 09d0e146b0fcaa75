#pragma once

#include <memory>

#include "daemon/request_statistics.h"
#include "proto/shard.pb.h"
#include "rebalance/rebalance_limits.h"
#include "replication/leadership.h"
#include "routing/router.h"
#include "rpc/rpc.h"
#include "shard/lease_table.h"
#include "shard/options.h"

namespace hlfs {

// The file system on the leader of one shard, for one term. It resumes the shard's transactions and work queues,
// follows the router's map (new tables, rebalance settings), and on shard 0 creates the root. The map must have a
// table. All constructor arguments must outlive the service.
class ShardService : public LeaderService {
 public:
  ShardService(Leadership& leadership, RpcEndpoint& rpc, ClientChannels& channels, Router& router,
               const ShardOptions& options, RequestStatistics& statistics, ServerLimits& server_limits);
  ~ShardService() override;

  // Handles one call of kShardMethod for this shard.
  void handle_request(proto::ShardRequest request, IncomingCall call);
  proto::ShardReport get_report();
  LeaseTable& get_leases();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Whether the request is a client's change that waits for the log and for no blob.
inline bool is_metadata_mutation(const proto::ShardRequest& request, const IncomingCall& call,
                                 const ShardOptions& options) {
  return request.has_request_id() && call.get_payload().size() <= options.inline_write_bytes;
}

}  // namespace hlfs
