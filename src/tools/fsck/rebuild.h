// Makes shards agree again after some of them have returned to an earlier state. See docs/fsck.md.
//
// Inodes are authoritative, with their name sets, grants and content. Forward rows, ranges and entries are derived from
// them. No named inode is erased unless another file has all of its content and attributes.
#pragma once

#include <functional>
#include <string>

#include "admin/admin_client.h"
#include "fsck/fsck.h"

namespace hlfs {

// Scans all shards, rebuilds the derived rows of each inconsistent file, and repeats both until nothing changes. Then
// clears ShardRecord.awaits_rebuild. Calls `report_change` with a line of ASCII text for each change, and returns their
// number.
//
// It first imports the files and blobs that only older copies have. After a restore, it can fail like
// import_missing_files().
//
// Clients and moves may be active: each change is a transaction that locks only its file and names. It changes nothing
// in a consistent cluster, and an interrupted call can be repeated.
// If a duplicate is unreadable or a disk is full, the call fails only after all of the above: the remedy needs clients.
Task<Result<uint64_t>> rebuild_derived_rows(AdminClient& admin, FsckOptions options,
                                            std::function<void(const std::string&)> report_change);

}  // namespace hlfs
