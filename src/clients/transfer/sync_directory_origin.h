// Tells since when a source directory has had its path. Its files' own times do not show a rename of the directory.
#pragma once

#include "transfer/sync_run.h"

namespace hlfs {

// Sets the times of `visit`. `target` is empty in a dry run that would create it.
//
// The cluster stores the time of a directory's rename, but a local file system has only a change time, which each new
// entry advances too. So an import records in each target directory the identity of its source.
Status resolve_directory_origin(SyncRun& run, SyncVisit& visit, const TreeEntry& source,
                                const Result<OpenEntry>& target, bool is_new_target);

// Advances the `checked_time` of the next visit. A local target stores none, so its directory's change time stands in,
// which this renews by setting the directory's expected `metadata` again.
Status record_finished_visit(SyncRun& run, const SyncVisit& visit, const FileMetadata& metadata);

}  // namespace hlfs
