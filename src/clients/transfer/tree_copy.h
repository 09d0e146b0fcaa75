// The copy implementation of `hlfs put`, `hlfs get` and fsspec.
#pragma once

#include "transfer/copy_options.h"

namespace hlfs {

// Copies files, and directories into new or existing ones, in parallel. Keeps special files and holes, but not owners.
// As with cp, a source symlink is followed unless the copy is recursive. file_copy.h has the rules for targets.
//
// Directories are read through handles, so a replaced one gives one version. Each file that stays in the sources is
// copied under one of its names, also if it is renamed meanwhile; otherwise the copy fails with kBusy.
//
// Continues after an error, unless the target is full or the cluster is unavailable. Returns the first error.
Status copy_trees(FileTree& source, FileTree& target, const std::vector<CopyPaths>& operands,
                  const CopyOptions& options, TransferProgress& progress);

}  // namespace hlfs
