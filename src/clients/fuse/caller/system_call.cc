#include "fuse/caller/system_call.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstring>
#include <initializer_list>

#include "client/types.h"

namespace hlfs {
namespace {

constexpr uint64_t kMinimumAddress = 1 << 20;  // Descriptors are below the default of fs.nr_open.
constexpr uint64_t kNoAppendFlag = 0x20;       // RWF_NOAPPEND of Linux 6.9.

struct PathArgument {
  int directory_descriptor = AT_FDCWD;
  uint64_t address = 0;
};

bool is_one_of(int number, std::initializer_list<int> numbers) { return std::ranges::count(numbers, number) != 0; }

// Other arguments may point to buffers and link targets.
std::vector<PathArgument> get_path_arguments(const SystemCall& call) {
  const auto& arguments = call.arguments;
  const auto get_pair = [&](size_t index) {
    return PathArgument{static_cast<int>(arguments[index]), arguments[index + 1]};
  };
  switch (call.number) {
#ifdef SYS_symlink
    case SYS_link:
    case SYS_rename:
      return {{.address = arguments[0]}, {.address = arguments[1]}};
    case SYS_symlink:
      return {{.address = arguments[1]}};
#endif
    case SYS_linkat:
    case SYS_renameat:
    case SYS_renameat2:
      return {get_pair(0), get_pair(2)};
    case SYS_symlinkat:
      return {get_pair(1)};
    default:
      const bool starts_with_descriptor = arguments[0] < kMinimumAddress || static_cast<int>(arguments[0]) == AT_FDCWD;
      return {starts_with_descriptor ? get_pair(0) : PathArgument{.address = arguments[0]}};
  }
}

bool read_memory(uint32_t thread_id, uint64_t address, void* buffer, size_t size) {
  const iovec local{buffer, size};
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the address belongs to another process.
  const iovec remote{reinterpret_cast<void*>(address), size};
  return process_vm_readv(thread_id, &local, 1, &remote, 1, 0) == static_cast<ssize_t>(size);
}

// Touches no page beyond the null byte. Returns at most about PATH_MAX bytes, or nothing with errno set.
std::optional<std::string> read_string(uint32_t thread_id, uint64_t address) {
  std::string text;
  std::array<char, 1024> buffer{};
  while (text.size() < PATH_MAX) {
    const uint64_t offset = address + text.size();
    const size_t size = buffer.size() - offset % buffer.size();
    if (!read_memory(thread_id, offset, buffer.data(), size)) return std::nullopt;
    const size_t length = strnlen(buffer.data(), size);
    text.append(buffer.data(), length);
    if (length < size) break;
  }
  return text;
}

// Returns nothing if `call` is unknown or the thread's memory is unreadable.
std::vector<iovec> read_write_buffers(uint32_t thread_id, const SystemCall& call) {
  if (is_one_of(call.number, {SYS_write, SYS_pwrite64})) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the address belongs to another process.
    return {iovec{reinterpret_cast<void*>(call.arguments[1]), call.arguments[2]}};
  }
  if (!is_one_of(call.number, {SYS_writev, SYS_pwritev, SYS_pwritev2})) return {};
  std::vector<iovec> parts(std::min<uint64_t>(call.arguments[2], IOV_MAX));
  if (!read_memory(thread_id, call.arguments[1], parts.data(), parts.size() * sizeof(iovec))) return {};
  return parts;
}

}  // namespace

// A kernel thread of io_uring shows the call that has created it.
bool SystemCall::is_unknown() const {
  return is_unreadable() || is_one_of(number, {SYS_io_uring_enter, SYS_io_uring_setup});
}

std::optional<int> SystemCall::get_open_flags() const {
#ifdef SYS_open
  if (number == SYS_open) return static_cast<int>(arguments[1]);
  if (number == SYS_creat) return O_CREAT | O_WRONLY | O_TRUNC;
#endif
  if (number == SYS_openat) return static_cast<int>(arguments[2]);
  return std::nullopt;
}

bool SystemCall::may_create_file() const { return (get_open_flags().value_or(0) & (O_CREAT | O_PATH)) == O_CREAT; }

bool SystemCall::opens_file() const { return (get_open_flags().value_or(O_PATH) & O_PATH) == 0; }

int SystemCall::apply_write_flags(int flags) const {
  if (number != SYS_pwritev2) return flags;
  if ((arguments[5] & RWF_APPEND) != 0) return flags | O_APPEND;
  return (arguments[5] & kNoAppendFlag) != 0 ? flags & ~O_APPEND : flags;
}

bool SystemCall::has_explicit_offset() const {
  return is_one_of(number, {SYS_pwrite64, SYS_pwritev, SYS_pwritev2}) && static_cast<int64_t>(arguments[3]) != -1;
}

bool SystemCall::is_read() const {
  return is_one_of(number, {SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_preadv2, SYS_sendfile, SYS_splice,
                            SYS_copy_file_range});
}

bool SystemCall::is_ftruncate() const { return number == SYS_ftruncate; }

bool SystemCall::changes_process_lock() const {
  const auto command = static_cast<int>(arguments[1]);
  return number == SYS_fcntl && (command == F_SETLK || command == F_SETLKW);
}

bool SystemCall::is_seek() const { return number == SYS_lseek; }

bool SystemCall::is_stat() const {
#ifdef SYS_stat
  if (is_one_of(number, {SYS_stat, SYS_lstat})) return true;
#endif
  return number == SYS_newfstatat ||
         (number == SYS_statx && (arguments[2] & AT_STATX_DONT_SYNC) == 0 && (arguments[3] & STATX_BASIC_STATS) != 0);
}

bool SystemCall::creates_name() const {
#ifdef SYS_mkdir
  if (is_one_of(number, {SYS_mkdir, SYS_mknod, SYS_link, SYS_symlink})) return true;
#endif
  return is_one_of(number, {SYS_mkdirat, SYS_mknodat, SYS_linkat, SYS_symlinkat});
}

bool SystemCall::changes_attributes() const {
#ifdef SYS_chown
  if (is_one_of(number, {SYS_chown, SYS_lchown})) return true;
#endif
  return is_one_of(number, {SYS_fchown, SYS_fchownat, SYS_utimensat, SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr,
                            SYS_removexattr, SYS_lremovexattr, SYS_fremovexattr});
}

bool SystemCall::changes_name() const {
#ifdef SYS_rmdir
  if (is_one_of(number, {SYS_rmdir, SYS_unlink, SYS_rename})) return true;
#endif
  return creates_name() || is_one_of(number, {SYS_unlinkat, SYS_renameat, SYS_renameat2});
}

bool SystemCall::sends_request_for_directory() const {
#ifdef SYS_access
  if (number == SYS_access) return true;
#endif
  return is_stat() || is_one_of(number, {SYS_faccessat, SYS_faccessat2, SYS_chdir}) ||
         (get_open_flags().value_or(O_PATH) & (O_ACCMODE | O_PATH | O_CREAT | O_TRUNC)) == O_RDONLY;
}

bool SystemCall::may_rename() const {
#ifdef __x86_64__
  // Also rename, renameat and renameat2 of i386. The native calls with these numbers resolve no path.
  if (is_one_of(number, {SYS_rename, 38, 302, 353})) return true;
#endif
  return is_unknown() || is_one_of(number, {SYS_renameat, SYS_renameat2});
}

bool SystemCall::is_exclusive_rename() const {
  return number == SYS_renameat2 && (arguments[4] & RENAME_NOREPLACE) != 0;
}

bool SystemCall::is_link() const {
#ifdef SYS_link
  if (number == SYS_link) return true;
#endif
  return number == SYS_linkat;
}

bool SystemCall::may_follow_link_source() const {
  return is_unknown() || (number == SYS_linkat && (arguments[4] & AT_SYMLINK_FOLLOW) != 0);
}

bool SystemCall::changes_directory() const { return is_one_of(number, {SYS_chdir, SYS_fchdir, SYS_chroot}); }

bool SystemCall::may_leave_hidden_reference() const {
  if (changes_directory() || number == SYS_openat2 || (get_open_flags().value_or(0) & O_PATH) != 0) return true;
  return !has_path_arguments() && !resolves_no_path() && !is_one_of(number, {SYS_listxattr, SYS_llistxattr});
}

bool SystemCall::may_read_times() const {
  return is_stat() || number == SYS_statx || (!has_path_arguments() && !changes_directory());
}

bool SystemCall::has_path_arguments() const {
#ifdef SYS_chmod
  if (is_one_of(number, {SYS_chmod, SYS_chown, SYS_lchown, SYS_readlink})) return true;
#endif
  return get_open_flags() || changes_name() || sends_request_for_directory() ||
         is_one_of(number, {SYS_statx, SYS_openat2, SYS_fchmodat, SYS_fchownat, SYS_utimensat, SYS_readlinkat,
                            SYS_truncate, SYS_execve, SYS_statfs}) ||
         // On i386, the numbers of listxattr and the following calls are those of stat64 and its variants.
         is_one_of(number, {SYS_setxattr, SYS_lsetxattr, SYS_getxattr, SYS_lgetxattr});
}

// The number of fstat is that of open on i386, whose first argument is an address.
bool SystemCall::resolves_no_path() const {
  return arguments[0] < kMinimumAddress &&
         is_one_of(number, {SYS_fstat, SYS_fchdir, SYS_fgetxattr, SYS_fsetxattr, SYS_fremovexattr});
}

std::vector<int> SystemCall::get_directory_descriptors() const {
  std::vector<int> descriptors;
  for (const PathArgument& path : get_path_arguments(*this)) descriptors.push_back(path.directory_descriptor);
  return descriptors;
}

uint64_t read_write_length(uint32_t thread_id, const SystemCall& call, uint64_t offset) {
  uint64_t length = 0;
  for (const iovec& part : read_write_buffers(thread_id, call)) length += part.iov_len;
  // For a later part of such a call, the distance to the limit could exceed what the kernel still sends.
  if (length > kTransferBlockBytes) return length;
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  prlimit(thread_id, RLIMIT_FSIZE, nullptr, &limit);
  return std::min(length, limit.rlim_cur - std::min(offset, limit.rlim_cur));
}

std::string read_write_data(uint32_t thread_id, const SystemCall& call, size_t length) {
  const std::vector<iovec> parts = read_write_buffers(thread_id, call);
  std::string data(length, '\0');
  const iovec local{data.data(), length};
  data.resize(std::max<ssize_t>(process_vm_readv(thread_id, &local, 1, parts.data(), parts.size(), 0), 0));
  return data;
}

std::optional<std::vector<std::string>> read_path_arguments(uint32_t thread_id, const SystemCall& call) {
  if (call.is_unknown()) return std::nullopt;
  std::vector<std::string> paths;
  for (const PathArgument& argument : get_path_arguments(call)) {
    if (std::optional<std::string> path = read_string(thread_id, argument.address)) {
      paths.push_back(std::move(*path));
    } else if (errno != EFAULT) {
      return std::nullopt;
    }
  }
  return paths;
}

}  // namespace hlfs
