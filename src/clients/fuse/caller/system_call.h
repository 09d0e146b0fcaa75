// A request does not tell which system call has caused it. /proc does.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace hlfs {

// The registers of a blocked thread. The default is an unknown call: the mount may lack the permission to read them.
struct SystemCall {
  bool is_unreadable() const { return number < 0; }
  // Also true for io_uring, whose operations are not in registers.
  bool is_unknown() const;
  // Returns the flags of open(2) if the call is an open that has them in a register.
  std::optional<int> get_open_flags() const;
  // Whether it is an open with O_CREAT.
  bool may_create_file() const;
  // Whether it is an open that sends OPEN for an existing file, unless it fails.
  bool opens_file() const;
  // Returns the descriptor's `flags` with the O_APPEND of this call. fuse_write_flags ignores the flags of pwritev2.
  int apply_write_flags(int flags) const;
  // Whether this is a write that leaves the descriptor's position unchanged.
  bool has_explicit_offset() const;
  // Whether it reads the content of a file.
  bool is_read() const;
  bool is_ftruncate() const;
  // Whether it is an fcntl with F_SETLK or F_SETLKW, and not with their OFD variants.
  bool changes_process_lock() const;
  // lseek holds the inode's lock during its GETATTR.
  bool is_seek() const;
  // Whether it is a stat that sends GETATTR for the file at the end of its path.
  bool is_stat() const;
  // Whether its last path is a new name. filename_create returns an error of that lookup without a repetition.
  bool creates_name() const;
  // Whether it creates, removes or renames a name.
  bool changes_name() const;
  // Whether it changes the owner, the times or an extended attribute. It may send GETATTR with the inode locked.
  bool changes_attributes() const;
  // Whether a request follows the lookup of a directory at the end of its path. Other calls may succeed or fail
  // in the kernel: with O_PATH, EEXIST or EISDIR.
  bool sends_request_for_directory() const;
  bool may_rename() const;
  bool is_exclusive_rename() const;
  bool is_link() const;
  // For a link: whether it may follow a symbolic link at the end of its source path.
  bool may_follow_link_source() const;
  bool changes_directory() const;
  // Whether the thread may afterwards refer to a resolved node without an OPEN or OPENDIR: through O_PATH, its working
  // directory or a mount. True for all calls that are not known to leave none.
  bool may_leave_hidden_reference() const;
  bool may_read_times() const;
  // Whether read_path_arguments knows which arguments are the paths.
  bool has_path_arguments() const;
  // Whether it is known to use only a descriptor.
  bool resolves_no_path() const;
  // Returns the descriptors, or AT_FDCWD, at which relative paths start.
  std::vector<int> get_directory_descriptors() const;

  bool operator==(const SystemCall&) const = default;

  int number = -1;
  std::array<uint64_t, 6> arguments{};
};

// Returns the number of bytes that `call` writes if it starts at `offset`, or 0 if that is unknown. May block on a page
// of the mount.
uint64_t read_write_length(uint32_t thread_id, const SystemCall& call, uint64_t offset);
// Returns the first `length` bytes that `call` writes, up to an unreadable address. May block on a page of the mount.
std::string read_write_data(uint32_t thread_id, const SystemCall& call, size_t length);
// Reads the paths of `call` from the thread's memory. Returns nothing if the call is unknown or that is not permitted.
// May block on a page of the mount.
std::optional<std::vector<std::string>> read_path_arguments(uint32_t thread_id, const SystemCall& call);

}  // namespace hlfs
