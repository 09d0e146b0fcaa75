// The kernel resolves the source of a link and then its target. It returns EEXIST without a request, even if another
// mount has renamed the source to the target in between. See journal/bugs/mount-link-sees-both-names.md.
#pragma once

#include <cstdint>
#include <string>

#include "fuse/session/mount_state.h"

namespace hlfs {

// For each lookup, whose result is `file`. Records the source of a link. Returns true if this is certain to be the
// target and the source has lost its name. The reply must then report a missing name, after which the servers decide.
Task<bool> should_hide_link_target(MountState& mount, uint32_t thread_id, const Node& parent, const std::string& name,
                                   const Result<Attributes>& file);

}  // namespace hlfs
