// Grants read leases; proto/shard.proto has the protocol.
#pragma once

#include "namespace/inode.h"
#include "shard/request.h"

namespace hlfs {

// Adds a read lease on `attributes`, which are as last proposed, to the reply. Call it after request.commit(), if at
// all, because a recorded reply must not carry a lease.
void offer_read_lease(Shard& shard, Request& request, const proto::Attributes& attributes);

// Adds to `leased_files` the local files of up to `count` entries that follow the entry `key` of a directory.
void lease_next_files(Shard& shard, Request& request, FileId directory_id, std::string_view key, size_t count);

Status handle_lease_entries(Shard& shard, Request& request);

}  // namespace hlfs
