#include "fsck/name_repair.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "fsck/facts.h"

namespace hlfs {
namespace {

constexpr Duration kReconcileTimeout = 1min;
// An entry that is not in the name set keeps its pointer when the file moves.
constexpr std::array<std::string_view, 4> kNameViolations{"entry_without_inode", "entry_without_name_row",
                                                          "name_row_without_entry", "pointer"};

Status check_repairable(const FsckReport& report) {
  if (report.has_mismatched_directory) {
    return make_error(ErrorCode::kCorruption, "cannot repair names: the name of a directory is inconsistent");
  }
  for (const auto& [kind, count] : report.violation_counts) {
    if (std::ranges::find(kNameViolations, kind) != kNameViolations.end()) continue;
    return make_error(ErrorCode::kCorruption, "cannot repair names: there are {} violations of kind {}", count, kind);
  }
  return {};
}

}  // namespace

Task<Status> reconcile_name(Router& router, FileId file_id, FileId directory_id, std::string name) {
  ShardCall call = router.make_call(kReconcileTimeout, Delivery::kExactlyOnce);
  call.request.mutable_reconcile_name()->set_file_id(file_id);
  *call.request.mutable_reconcile_name()->mutable_name() = router.make_name_reference(directory_id, name);
  HLFS_CO_TRY(co_await router.call_home(file_id, call));
  co_return Status{};
}

Task<Result<uint64_t>> repair_names(Router& router, const FsckReport& report,
                                    std::function<void(const std::string&)> report_outcome) {
  HLFS_CO_TRY(check_repairable(report));
  uint64_t change_count = 0;
  for (const auto& [file_id, mismatches] : report.name_mismatches) {
    // A file keeps its surplus entries until all of its names are restored, because they may be its only paths.
    bool has_failed = false;
    for (const bool has_entry : {false, true}) {
      if (has_failed) break;
      for (const NameMismatch& mismatch : mismatches) {
        if (mismatch.has_entry != has_entry) continue;
        const Status status =
            co_await reconcile_name(router, FileId{file_id}, FileId{mismatch.directory_id}, mismatch.name);
        report_outcome(fmt::format("{} file={:#x} directory={:#x} name={}: {}", has_entry ? "remove" : "restore",
                                   file_id, mismatch.directory_id, fsck::quote_bytes(mismatch.name),
                                   status ? "done" : describe_error(status.error())));
        // Another file may have the name, or its directory may have been removed.
        if (!has_error(status, ErrorCode::kExists) && !has_error(status, ErrorCode::kNotFound)) HLFS_CO_TRY(status);
        has_failed |= !status;
        change_count += status ? 1 : 0;
      }
    }
  }
  co_return change_count;
}

}  // namespace hlfs
