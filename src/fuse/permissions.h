// POSIX permission rules. The kernel applies none of them to a FUSE mount without default_permissions.
#pragma once

#include <cstdint>
#include <functional>

#include "client/types.h"
#include "common/result.h"
#include "fuse/system_call.h"

namespace hlfs {

// The thread that made a system call. User 0 has every privilege, and no other user has any.
struct Caller {
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  uint32_t thread_id = 0;                                 // 0 if the thread is outside the mount's PID namespace.
  std::function<bool(uint32_t)> has_supplementary_group;  // Reads /proc, so it is called only if the result matters.
  bool is_checked_by_kernel = false;                      // The mount has default_permissions.
  SystemCallReader system_call_reader = read_system_call;

  bool is_root() const { return user_id == 0; }
  // The groups of thread id 0 are unknown to the mount.
  bool are_groups_checked_by_kernel() const { return thread_id == 0 && is_checked_by_kernel; }
  bool is_in_group(uint32_t group) const {
    return group == group_id || are_groups_checked_by_kernel() || has_supplementary_group(group);
  }
  bool is_owner_or_root(const Attributes& file) const { return is_root() || user_id == file.user_id(); }
};

// `access_mask` is a combination of R_OK, W_OK and X_OK. Fails with kAccessDenied.
Status check_access(const Caller& caller, const Attributes& file, int access_mask);

// Returns whether the caller may remove or replace only those entries of `directory` whose files it owns.
bool is_restricted_by_sticky_bit(const Caller& caller, const Attributes& directory);

// Sets the owner and the group of a new file in `directory`, and applies the rules of the setgid bit.
void assign_ownership(const Caller& caller, const Attributes& directory, NewFile& file);

// Returns the mode of `file` after the caller has changed its content, which clears the setuid and setgid bits.
uint32_t get_mode_after_write(const Caller& caller, const Attributes& file);

// Checks chmod, chown, truncate and utimensat, and adds their effect on the setuid and setgid bits to `changes`.
Status authorize_changes(const Caller& caller, const Attributes& file, bool is_open_for_writing,
                         AttributeChanges& changes);

}  // namespace hlfs
