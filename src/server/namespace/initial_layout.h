// The layout with which a directory is created.
#pragma once

#include "namespace/entries.h"
#include "namespace/inode.h"

namespace hlfs {

proto::InheritableAnchor get_inheritable_anchor(const Inode& directory);

// Selects the anchor of a new directory whose entry is at `address`, and writes the grants that it will probably need.
// The anchor is the parent's if that is inheritable, and otherwise the bucket of the name. The caller saves
// `directory`.
void initialize_layout(Shard& shard, Batch& rows, const EntryAddress& address, bool expects_entries, Inode& directory);

}  // namespace hlfs
