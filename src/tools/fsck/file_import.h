// A file that moved while the copies of a backup were taken can be in the newest copy of neither shard: that of its
// source is from after the move, and that of its destination from before. An older copy of the source may have it.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "admin/admin_client.h"
#include "fsck/fsck_report.h"

namespace hlfs::fsck {

// Finds the suspects that have a name or a forward row but no inode. Imports each from the latest readable older copy,
// as a retained copy, which plan_home() then restores. Calls `report_line` for each imported and each missing file.
//
// Unless `accepts_missing_files`, it fails with kNotFound if a file remains missing. The caller must then keep that
// file's names, so that a repetition fails too.
Task<Status> import_missing_files(AdminClient& admin, std::map<uint64_t, SuspectFile>& suspects,
                                  bool accepts_missing_files,
                                  const std::function<void(const std::string&)>& report_line);

}  // namespace hlfs::fsck
