// Conversions between the client library's values and those of the system call interface.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include "client/file_time.h"
#include "client/inode_number.h"
#include "client/open_file.h"
#include "client/types.h"

namespace hlfs {

// `mode` has type and permission bits.
NewFile to_new_file(mode_t mode, dev_t device = 0);
struct stat to_stat(const Attributes& attributes);
struct statvfs to_statvfs(const SpaceUsage& usage);
FileLock to_file_lock(const struct flock& lock, uint64_t owner);
// `operation` is the argument of flock(2).
FileLock to_file_lock(int operation, uint64_t owner);
struct flock to_flock(const FileLock& lock);

}  // namespace hlfs
