// A directory's times. An entry change only marks its holder's range. The client of a stat collects these marks and
// passes them to the home, which adds its own and counts each change once. No step compares the clocks of two machines.
#pragma once

#include "namespace/inode.h"
#include "shard/request.h"

namespace hlfs {

// Returns this shard's latest change of the directory's entries. Its log_index is 0 if there is none.
proto::EntryChange read_entry_change(const Shard& shard, Batch& rows, FileId directory_id);

// Advances the directory's times if one of `changes` is new to it. Returns whether its row has changed.
bool merge_entry_changes(Inode& directory, const google::protobuf::RepeatedPtrField<proto::EntryChange>& changes);

// For a stat at the directory's home. Adds this shard's change to the request's `entry_changes`, if it has a range.
Task<Status> add_own_entry_change(Shard& shard, Request& request);

Task<Status> handle_get_entry_change(Shard& shard, Request& request);

}  // namespace hlfs
