#include "fuse/session/conversions.h"

#include <sys/file.h>

#include <algorithm>
#include <climits>
#include <limits>

#include "client/file_mode.h"
#include "common/sparse_files.h"

namespace hlfs {
namespace {

constexpr uint64_t kSpaceBlockBytes = 4096;
// st_blksize. stdio and cp size their buffers by it, and every write(2) is one FUSE request.
constexpr blksize_t kPreferredTransferBytes = 128 << 10;

}  // namespace

NewFile to_new_file(mode_t mode, dev_t device) {
  return {.type = get_file_type(mode), .mode = mode & ALLPERMS, .device = device};
}

struct stat to_stat(const Attributes& attributes) {
  struct stat status{};
  status.st_ino = to_inode_number(get_file_id(attributes));
  status.st_mode = get_full_mode(attributes);
  status.st_nlink = attributes.link_count();
  status.st_uid = attributes.user_id();
  status.st_gid = attributes.group_id();
  status.st_rdev = attributes.device();
  status.st_size = is_symlink(attributes) ? attributes.symlink_target().size() : attributes.size();
  status.st_blksize = kPreferredTransferBytes;
  status.st_blocks = count_stat_blocks(attributes.allocated_bytes());
  status.st_atim = to_timespec(attributes.access_time());
  status.st_mtim = to_timespec(attributes.modify_time());
  status.st_ctim = to_timespec(attributes.change_time());
  return status;
}

struct statvfs to_statvfs(const SpaceUsage& usage) {
  struct statvfs status{};
  status.f_bsize = status.f_frsize = kSpaceBlockBytes;
  status.f_blocks = usage.total_bytes / kSpaceBlockBytes;
  status.f_bfree = status.f_bavail = usage.available_bytes / kSpaceBlockBytes;
  // Only space limits the number of files.
  status.f_ffree = status.f_favail = status.f_bavail;
  status.f_files = usage.file_count + status.f_ffree;
  status.f_namemax = NAME_MAX;
  return status;
}

FileLock to_file_lock(const struct flock& lock, uint64_t owner) {
  FileLock result{.owner = owner};
  if (lock.l_type == F_RDLCK) result.mode = proto::LOCK_MODE_SHARED;
  if (lock.l_type == F_UNLCK) result.mode = proto::LOCK_MODE_UNLOCKED;
  result.first_offset = lock.l_start;
  if (lock.l_len != 0) result.last_offset = result.first_offset + lock.l_len - 1;
  result.process_id = lock.l_pid;
  return result;
}

FileLock to_file_lock(int operation, uint64_t owner) {
  FileLock result{.owner = owner, .is_flock = true};
  if ((operation & LOCK_SH) != 0) result.mode = proto::LOCK_MODE_SHARED;
  if ((operation & LOCK_UN) != 0) result.mode = proto::LOCK_MODE_UNLOCKED;
  return result;
}

struct flock to_flock(const FileLock& lock) {
  struct flock result{};
  result.l_type = F_WRLCK;
  if (lock.mode == proto::LOCK_MODE_SHARED) result.l_type = F_RDLCK;
  if (lock.mode == proto::LOCK_MODE_UNLOCKED) result.l_type = F_UNLCK;
  result.l_start = lock.first_offset;
  if (lock.last_offset < std::numeric_limits<off_t>::max()) result.l_len = lock.last_offset - lock.first_offset + 1;
  result.l_pid = lock.process_id;
  return result;
}

}  // namespace hlfs
