// The kernel resolves the source of a link and then its target. It returns EEXIST without a request, even if another
// mount has renamed the source to the target in between. See journal/bugs/mount-link-sees-both-names.md.
#pragma once

#include <cstdint>
#include <string>

#include "fuse/session/mount_state.h"

namespace hlfs {

// For each lookup, whose result is `file`. Records the source of a link. If this may be the target and the source has
// lost its name, returns the error for the reply: kNotFound, after which the servers decide, or kUnexpectedFile if the
// lookup may belong to a later call, which the kernel then repeats.
Task<Status> check_link_target(MountState& mount, uint32_t thread_id, const Node& parent, const std::string& name,
                               const Result<Attributes>& file);

}  // namespace hlfs
