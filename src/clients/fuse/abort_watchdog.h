// Aborts the kernel's connection if this process is killed while one of its threads waits in the kernel.
//
// An invalidation waits, uninterruptibly, for the pages of unanswered reads. That thread keeps /dev/fuse open, and only
// closing it would fail those reads. So the process would never end, and every user of the mount would hang.
#pragma once

#include <string>

#include "common/result.h"
#include "runtime/synchronization.h"

namespace hlfs {

// Starts a child process that lasts until the guard is destroyed, which the calling thread must outlive. The abort
// needs fusectl on /sys/fs/fuse/connections, or else the privilege to unmount `mount_point`. It leaves the mount in
// place, where calls then fail with ENOTCONN.
Result<ScopeGuard> start_abort_watchdog(const std::string& mount_point);

}  // namespace hlfs
