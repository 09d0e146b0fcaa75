// The kernel's permission rules, for a file whose current mode and owner it may not have seen. Each function
// names its counterpart in fs/namei.c or fs/attr.c.
#pragma once

#include <cstdint>

#include "client/types.h"
#include "common/result.h"
#include "fuse/caller/caller.h"

namespace hlfs {

// generic_permission. `access_mask` is a combination of R_OK, W_OK and X_OK. Fails with kAccessDenied.
Status check_access(const Caller& caller, const Attributes& file, int access_mask);

// The two halves of __check_sticky: whether a removal from `directory` depends on the file, and whether `file` passes.
bool is_restricted_by_sticky_bit(const Caller& caller, const Attributes& directory);
bool may_remove_from_sticky_directory(const Caller& caller, const Attributes& file);

// may_linkat under fs.protected_hardlinks.
bool may_link(const Caller& caller, const Attributes& file);

// may_create_in_sticky, for a file whose `owner_id` is not the caller's. `level` is the value of fs.protected_regular.
bool is_protected_by_directory(const Attributes& directory, uint32_t owner_id, int level);

// inode_init_owner and mode_strip_sgid, for a new file in `directory`.
void assign_ownership(const Caller& caller, const Attributes& directory, NewFile& file);

// setattr_should_drop_suidgid, for a change of the content. The mode of `file` may be outdated.
proto::PrivilegeRemoval get_removal_for_write(const Caller& caller, const Attributes& file);

// chown_common. Fails if that would change the mode of another user's file, which fuse_setattr leaves to the mount.
Result<proto::PrivilegeRemoval> get_removal_for_chown(const Caller& caller, const Attributes& file);

// setattr_prepare. Checks chmod, chown, truncate and utimensat, and adds their effect on the mode to `changes`.
Status authorize_changes(const Caller& caller, const Attributes& file, bool is_open_for_writing,
                         AttributeChanges& changes);

}  // namespace hlfs
