#pragma once

#include <functional>

#include "proto/shard.pb.h"
#include "rpc/rpc.h"
#include "shard/options.h"
#include "shard/shard_store.h"

namespace hlfs {

// Bounds the work of the requests that one shard starts in one iteration of the event loop. The admission bounds only
// their number, and hundreds that each take milliseconds would keep the leader from sending its heartbeats.
class RequestPacer {
 public:
  using Handler = std::function<void(proto::ShardRequest&&, IncomingCall&&)>;

  RequestPacer(Runtime& runtime, const ShardStore& store, const ShardOptions& options, Handler handler);

  // Calls the handler now or in a later iteration, in the order of the requests.
  void start_request(proto::ShardRequest&& message, IncomingCall&& call);

 private:
  bool has_budget() const { return work_bytes_ < budget_bytes_; }
  void run_handler(proto::ShardRequest&& message, IncomingCall&& call);
  Task<> start_later(proto::ShardRequest message, IncomingCall call);

  Runtime& runtime_;
  const ShardStore& store_;
  const uint64_t budget_bytes_;
  Handler handler_;
  uint64_t work_bytes_ = 0;  // Of the requests that have started since the last wait for the event loop.
  Semaphore queue_{1};
  TaskScope waiting_requests_;
};

}  // namespace hlfs
