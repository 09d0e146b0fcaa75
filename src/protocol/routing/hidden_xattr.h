// The extended attribute that servers and clients keep apart from those of users.
#pragma once

namespace hlfs {

// The source of a directory that `hlfs sync` has imported. No listing has it, so no copy of the directory gets it, and
// it does not count toward the limit of a file's extended attributes.
inline constexpr const char* kSyncOriginXattr = "trusted.hlfs.sync_origin";

}  // namespace hlfs
