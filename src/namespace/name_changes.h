// link, unlink, rmdir and rename. The file's home coordinates and decides each of them, under locks that a move needs
// too. So a name change either commits before a move and travels in the name set, or finds the inode gone and is
// retried at the new home.
#pragma once

#include "transaction/coordinator.h"

namespace hlfs {

Task<Status> handle_link(Coordinator& coordinator, Request& request);
Task<Status> handle_remove(Coordinator& coordinator, Request& request);
Task<Status> handle_rename(Coordinator& coordinator, Request& request);

}  // namespace hlfs
