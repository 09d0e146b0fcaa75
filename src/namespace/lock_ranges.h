// The byte ranges of flock and fcntl locks. Pure functions.
#pragma once

#include "proto/rows.pb.h"

namespace hlfs {

bool has_conflict(const proto::FileLock& held, const proto::FileLock& requested);

// Returns `locks` with the owner's range set to the requested mode. Splits and merges the owner's locks like fcntl.
proto::FileLocks apply_lock(const proto::FileLocks& locks, const proto::FileLock& requested);

}  // namespace hlfs
