#pragma once

#include "routing/router.h"

namespace hlfs {

// Makes the clock of a server's `router` follow the wall clock of the leader of shard 0. Never ends.
Task<> synchronize_clock(Router& router);
// Adds the cluster's wall time to a reply to a client.
void report_wall_time(Router& router, proto::ShardReply& reply);
// Answers a poll of synchronize_clock().
void report_reference_clock(Router& router, proto::ShardReply& reply);

}  // namespace hlfs
