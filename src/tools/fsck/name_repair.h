// Makes the entries that a check has reported agree with the name sets of their files.
#pragma once

#include <functional>
#include <string>

#include "fsck/fsck_report.h"
#include "routing/router.h"

namespace hlfs {

// See proto::ReconcileName.
Task<Status> reconcile_name(Router& router, FileId file_id, FileId directory_id, std::string name);

// Calls `report_outcome` with a line of ASCII text for each attempted name, and returns the number of changed entries.
// A removal may free a name that the next call can restore. Fails without a change if `report` shows other damage of
// the tree, because a name set may then be outdated, or a restored name unreachable.
Task<Result<uint64_t>> repair_names(Router& router, const FsckReport& report,
                                    std::function<void(const std::string&)> report_outcome);

}  // namespace hlfs
