#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>

#include "routing/router.h"
#include "runtime/synchronization.h"

namespace hlfs {

// Keeps a client's changes of a file in order. A request that timed out or was canceled may still be in a network or
// run on a server, and must not take effect after a later write or unlock.
class RequestFence {
 public:
  explicit RequestFence(Router& router) : router_(router) {}

  // Like Router::call_home for an exactly-once request, once no abandoned request of the file can execute any more.
  Task<ShardResult> call_home(FileId file_id, ShardCall& call);

 private:
  struct AbandonedRequest {
    ShardId shard;
    proto::RequestId id;
  };
  struct AbandonedRequests {
    std::deque<AbandonedRequest> requests;
    Semaphore mutex{1};
  };

  Task<Status> revoke_requests(FileId file_id, Instant deadline);
  Task<Status> revoke_request(AbandonedRequest request, Instant deadline);

  Router& router_;
  boost::unordered_flat_map<FileId, std::shared_ptr<AbandonedRequests>> abandoned_;
};

}  // namespace hlfs
