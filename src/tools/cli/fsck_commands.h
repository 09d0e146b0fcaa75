#pragma once

#include "cli/admin_session.h"
#include "fsck/fsck.h"

namespace hlfs {

// Runs rebuild_derived_rows(), and prints each change.
Status rebuild_and_print(AdminSession& session, const FsckOptions& options = {});

}  // namespace hlfs
