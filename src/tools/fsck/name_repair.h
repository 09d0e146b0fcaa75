// Repairs the changes of names and the moves that an accepted data loss has left half applied. See
// docs/reference/fsck.md.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "fsck/fsck_report.h"
#include "routing/router.h"

namespace hlfs {

// Sends `message` to `shard`, or to the file's home if that is absent. See proto::ReconcileName.
Task<Status> send_reconciliation(Router& router, proto::ReconcileName message, std::optional<ShardId> shard = {});
// Makes one entry agree with the name set.
Task<Status> reconcile_name(Router& router, FileId file_id, FileId directory_id, std::string name);

// Runs the first stage of the repair that has work, and returns the number of its changes. Unless that is 0, the caller
// repeats the check and this call. Calls `report_outcome` with a line of ASCII text for each attempt. Fails without a
// change if `report` shows damage that no stage repairs, because its mismatches may then be misleading.
// A diverged duplicate has the same effect, except that of a file if `is_first_pass` is false: the discard of other
// duplicates may have made files unreachable, so their names are repaired before the call fails.
Task<Result<uint64_t>> repair_names(Router& router, const FsckReport& report, bool is_first_pass,
                                    std::function<void(const std::string&)> report_outcome);

}  // namespace hlfs
