// The layout with which a directory is created.
#pragma once

#include "namespace/entries.h"
#include "namespace/inode.h"

namespace hlfs {

proto::InheritableAnchor get_inheritable_anchor(const Inode& directory);

// Whether a new directory at `address` would store its entries on another shard with space, in a growth.
bool has_entries_on_shard_with_space(Shard& shard, Batch& rows, const EntryAddress& address);

// Selects the anchor of a new directory whose entry is at `address`, and writes the grants that it will probably need.
// The anchor is the parent's if that is inheritable, and otherwise the bucket of the name. The caller saves
// `directory`.
void initialize_layout(Shard& shard, Batch& rows, const EntryAddress& address, bool expects_entries, Inode& directory);

}  // namespace hlfs
