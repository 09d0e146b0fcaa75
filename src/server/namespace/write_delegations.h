// A delegation is part of the inode, so it survives a leader change and moves with the file. It expires with the
// client's handle. See journal/write-delegations.md.
#pragma once

#include "namespace/inode.h"
#include "namespace/namespace_shard.h"
#include "shard/request.h"

namespace hlfs {

// Bounds the inode row and the calls of one recall. A further client commits each write before it answers it.
inline constexpr int kMaximumDelegationCount = 64;

// Returns the delegation_change of `request`, with its client_id and grant_time.
proto::WriteDelegation get_delegation_change(const Request& request);
// Ignores a `change` that a later one has overtaken. Returns whether `inode` has changed.
bool apply_delegation_change(const proto::WriteDelegation& change, Inode& inode);

// Removes the delegations of other clients than `client_id` that have expired.
void remove_expired_delegations(NamespaceShard& shard, uint64_t client_id, Inode& inode);

// Returns whether the delegation of `client_id` has expired and is still listed, in a file with recorded changes.
bool has_unrecorded_expiry(NamespaceShard& shard, uint64_t client_id, const Inode& inode);
// Records such an expiry in `inode`, and starts the delegation again. Returns whether `inode` has changed. Call it
// before a renewal hides the expiry.
bool restart_expired_delegation(NamespaceShard& shard, uint64_t client_id, Inode& inode);

// Returns once each other holder has answered or expired. Fails with kConflict if that takes over a second.
Task<Status> recall_holders(NamespaceShard& shard, Request& request, FileId file_id, proto::RecallKind kind,
                            std::optional<proto::RemovedRange> removed_range = {});
// Recalls the buffered writes, and the stores in [begin, end).
Task<Status> recall_before_removal(NamespaceShard& shard, Request& request, FileId file_id, uint64_t begin,
                                   uint64_t end);
// Follows a committed truncation, once `request` blocks no read. Makes the other mounts drop the removed pages.
Task<> recall_truncated_pages(NamespaceShard& shard, Request& request);

Task<Status> handle_change_delegation(NamespaceShard& shard, Request& request);
Task<Status> handle_recall(NamespaceShard& shard, Request& request);

}  // namespace hlfs
