#pragma once

#include <map>
#include <optional>

#include "shard/shard.h"

namespace hlfs {

// Refuses the moves to this shard that would fill the disks of its replicas, and so make other writes fail.
class StagingSpace {
 public:
  StagingSpace(Shard& shard, RpcEndpoint& rpc) : shard_(shard), rpc_(rpc) {}

  // Fails with kFileTooLarge unless the leader and a majority have space for request.remaining_bytes. The first request
  // of a move also leaves space for the shard's other moves. Each later one repeats the check, because other shards
  // share the disks. If only the leader lacks space, it passes the leadership on.
  Task<Status> reserve_space(const proto::StageRows& request);

 private:
  struct Reservation {
    uint64_t move_id;
    uint64_t byte_count;
    uint64_t total_bytes;  // Includes the copied part.
  };

  Task<> query_server(ServerId server_id);

  Shard& shard_;
  RpcEndpoint& rpc_;
  std::map<FileId, Reservation> reservations_;
  std::map<ServerId, uint64_t> usable_bytes_;  // Of the servers that have answered the latest query.
  std::optional<ServerId> leader_;             // This server, once it has answered a query.
  uint64_t leader_available_bytes_ = 0;
  Instant query_time_ = Instant::min();
  TaskScope queries_;
};

}  // namespace hlfs
