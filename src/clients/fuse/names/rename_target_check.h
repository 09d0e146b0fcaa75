// The kernel looks up the source of a rename and then its target. It returns EEXIST, EISDIR or ENOTDIR without a
// request, even if another mount has changed the source in between. See journal/bugs/rename-sees-both-names.md.
#pragma once

#include <cstdint>
#include <string>

#include "fuse/session/mount_state.h"

namespace hlfs {

// For each lookup, whose result is `file`. Returns true if it is the target of such a rename. The reply must then be
// ENOENT, so that the kernel sends RENAME and the servers decide.
Task<bool> should_hide_rename_target(MountState& mount, uint32_t thread_id, const Node& parent, const std::string& name,
                                     const Result<Attributes>& file);

}  // namespace hlfs
