// A file that moved while the copies of a backup were taken can be in the newest copy of neither shard: that of its
// source is from after the move, and that of its destination from before. An older copy of the source may have it.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "admin/admin_client.h"
#include "fsck/fsck_report.h"

namespace hlfs::fsck {

// The shards and ids of the files whose lost content has been reported.
using ReportedFiles = std::set<std::pair<uint32_t, uint64_t>>;

// Imports each of `report.lost_blobs` from an equal blob. After a restore, it also finds the suspects that have a name
// or a forward row but no inode, and imports each from the latest readable older copy, as a retained copy, which
// plan_home() then restores. Calls `report_line` for each imported and each missing file, except `reported_files`. Sets
// SuspectFile::replaced_names. After a recovery, it reports those suspects that have no retained copy either.
//
// After a restore, it fails with kNotFound if a file or its content remains missing, unless `accepts_missing_files`.
// The caller must then keep that file's names, so that a repetition fails too.
Task<Status> import_missing_files(AdminClient& admin, FsckReport& report, bool accepts_missing_files,
                                  ReportedFiles& reported_files,
                                  const std::function<void(const std::string&)>& report_line);

}  // namespace hlfs::fsck
