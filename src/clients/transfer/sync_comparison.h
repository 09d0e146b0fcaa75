// Decides whether an entry of a sync needs a copy or new metadata.
#pragma once

#include "transfer/copy_metadata.h"

namespace hlfs {

// Whether `target` has the time `modify_time`, as exactly as its file system can store it.
bool has_modify_time(const Attributes& target, Timestamp modify_time);

// Whether the type, and the size and modification time or the symlink's text, are equal. Not for directories.
bool seems_unchanged(const Attributes& source, const Attributes& target);

// Returns the metadata of a copy of `source`. `source_xattrs` includes its ACL.
FileMetadata make_expected_metadata(Attributes source, const Xattrs& source_xattrs);

// Reduces the extended attributes of `expected` to the necessary changes. Returns whether `target` needs any change.
// Access times do not count.
bool select_metadata_changes(FileMetadata& expected, const Attributes& target, Xattrs target_xattrs);

}  // namespace hlfs
