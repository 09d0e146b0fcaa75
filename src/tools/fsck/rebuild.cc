#include "fsck/rebuild.h"

#include <algorithm>

#include "fsck/facts.h"
#include "fsck/file_import.h"
#include "fsck/rebuild_plans.h"

namespace hlfs {
namespace {

using fsck::FileRebuild;
using fsck::ViewTransaction;

constexpr size_t kConcurrentFileCount = 64;
constexpr size_t kNamesPerTransaction = 32;
constexpr int kMaximumStaleAttemptCount = 20;
constexpr int kMaximumScanCount = 20;

// Rebuilds the suspects of one scan.
class RebuildPass {
 public:
  RebuildPass(Router& router, std::map<uint64_t, SuspectFile> suspects,
              const std::function<void(const std::string&)>& report_change)
      : router_(router), report_change_(report_change) {
    for (auto& [file_id, suspect] : suspects) get_file(FileId{file_id}).suspect = std::move(suspect);
  }

  // The first rounds do without /lost+found: its own rows may be inconsistent, and a taken name may become free.
  Task<Status> run_rounds() {
    HLFS_CO_TRY(co_await run_round());
    for (uint64_t previous_count = 0; !files_.empty() && change_count_ > previous_count;) {
      previous_count = change_count_;
      HLFS_CO_TRY(co_await run_round());
    }
    fsck::LostFound lost_found(router_);
    lost_found_ = &lost_found;
    const ScopeGuard on_finish([this] { lost_found_ = nullptr; });
    co_return co_await run_round();
  }

  uint64_t get_change_count() const { return change_count_; }
  bool needs_next_scan() const { return change_count_ > 0 || has_contention_; }
  // The error of a file that was skipped, because its copy or name could not be stored in /lost+found.
  const Status& get_skipped_status() const { return skipped_status_; }

 private:
  FileRebuild& get_file(FileId file_id) { return files_.try_emplace(file_id, FileRebuild{file_id}).first->second; }

  Task<Status> run_round() {
    for (const auto stage : {&RebuildPass::rebuild_home, &RebuildPass::rebuild_ranges, &RebuildPass::rebuild_entries})
      HLFS_CO_TRY(co_await run_stage(stage));
    std::erase_if(files_, [](const auto& item) { return !item.second.needs_lost_found; });
    for (auto& [file_id, file] : files_) file.needs_lost_found = false;
    co_return Status{};
  }

  Task<Status> run_stage(Task<Status> (RebuildPass::*stage)(FileRebuild&)) {
    auto next_file = files_.begin();
    const auto run_worker = [&]() -> Task<Status> {
      while (next_file != files_.end()) HLFS_CO_TRY(co_await (this->*stage)((next_file++)->second));
      co_return Status{};
    };
    std::vector<Task<Status>> workers;
    while (workers.size() < std::min(kConcurrentFileCount, files_.size())) workers.push_back(run_worker());
    for (const Status& status : co_await wait_for_all(std::move(workers))) HLFS_CO_TRY(status);
    co_return Status{};
  }

  // Commits the edits of `plan` until it makes none.
  Task<Status> apply_plan(std::function<Task<Status>(ViewTransaction&)> plan) {
    Backoff backoff(router_.get_runtime(), 1ms, 200ms);
    for (int stale_count = 0;;) {
      ViewTransaction transaction(router_);
      Status status = co_await plan(transaction);
      if (status && !transaction.has_changes()) co_return status;
      if (status) status = co_await transaction.commit_changes();
      if (status) {
        stale_count = 0;
        change_count_ += transaction.get_descriptions().size();
        for (const std::string& description : transaction.get_descriptions()) report_change_(description + ": done");
        continue;
      }
      if (has_error(status, ErrorCode::kCorruption) || has_error(status, ErrorCode::kNoSpace)) {
        skipped_status_ =
            make_error(status.error().code, "cannot save a file in /lost+found: {}", describe_error(status.error()));
        co_return Status{};
      }
      if (!has_error(status, ErrorCode::kStaleEntry)) co_return status;
      if (++stale_count == kMaximumStaleAttemptCount) {
        has_contention_ = true;
        co_return Status{};
      }
      co_await backoff.wait();
    }
  }

  Task<Status> rebuild_home(FileRebuild& file) {
    return apply_plan(
        [this, &file](ViewTransaction& transaction) { return plan_home(transaction, file, lost_found_); });
  }

  Task<Status> rebuild_ranges(FileRebuild& directory) {
    if (directory.suspect.range_shards.empty() || directory.needs_lost_found) co_return Status{};
    std::vector<proto::NamedEntry> erased_entries;
    HLFS_CO_TRY(co_await apply_plan(
        [&](ViewTransaction& transaction) { return plan_ranges(transaction, directory, erased_entries); }));
    for (const proto::NamedEntry& entry : erased_entries)
      get_file(FileId{entry.entry().file_id()}).suspect.names.insert({directory.file_id, entry.name()});
    co_return Status{};
  }

  Task<Status> rebuild_entries(FileRebuild& file) {
    if (file.needs_lost_found) co_return Status{};
    const std::vector names(file.suspect.names.begin(), file.suspect.names.end());
    for (size_t offset = 0; offset < names.size(); offset += kNamesPerTransaction) {
      const auto batch = std::span(names).subspan(offset, std::min(kNamesPerTransaction, names.size() - offset));
      HLFS_CO_TRY(co_await apply_plan(
          [&](ViewTransaction& transaction) { return plan_entries(transaction, file, batch, lost_found_); }));
    }
    co_return Status{};
  }

  Router& router_;
  const std::function<void(const std::string&)>& report_change_;
  std::map<FileId, FileRebuild> files_;  // Those with remaining work.
  fsck::LostFound* lost_found_ = nullptr;
  uint64_t change_count_ = 0;
  bool has_contention_ = false;
  Status skipped_status_;
};

// A shard that lacks a snapshot from before the backup has lost a log, which has needed consent already.
void report_incomplete_snapshots(const FsckReport& report, const std::function<void(const std::string&)>& report_line) {
  for (const auto& [name, shards] : report.incomplete_snapshots) {
    report_line(
        fmt::format("incomplete snapshot={}: shards {} continue from before it; copy what you need and delete it",
                    fsck::quote_bytes(name), fmt::join(shards, ", ")));
  }
}

// A server whose log was reset marks its shards in the map before it starts their services. After `timeout`, the scan
// reports what is missing.
Task<Result<ClusterSnapshot>> wait_for_services(AdminClient& admin, Duration timeout) {
  Runtime& runtime = admin.get_router().get_runtime();
  const Instant deadline = runtime.get_time() + timeout;
  for (Backoff backoff(runtime, 20ms, 500ms);; co_await backoff.wait()) {
    HLFS_CO_TRY_ASSIGN(ClusterSnapshot snapshot, co_await admin.collect_snapshot());
    if (summarize_cluster(snapshot).has_leaders || runtime.get_time() >= deadline) co_return snapshot;
  }
}

}  // namespace

Task<Result<uint64_t>> rebuild_derived_rows(AdminClient& admin, FsckOptions options,
                                            std::function<void(const std::string&)> report_change) {
  Router& router = admin.get_router();
  options.verify_content = options.compare_replicas = false;
  options.finds_suspects = options.finds_lost_blobs = true;
  fsck::ReportedFiles reported_files;
  uint64_t change_count = 0;
  for (int scan_count = 0; scan_count < kMaximumScanCount; ++scan_count) {
    HLFS_CO_TRY_ASSIGN(const ClusterSnapshot snapshot, co_await wait_for_services(admin, options.quiet_timeout));
    HLFS_CO_TRY_ASSIGN(FsckReport report,
                       co_await check_file_system(router.get_runtime(), admin.get_rpc(), *snapshot.map, options));
    options.blobs_to_verify.emplace();
    for (const LostBlob& lost : report.lost_blobs)
      options.blobs_to_verify->emplace(lost.shard, lost.blob.id().term(), lost.blob.id().sequence());
    if (scan_count == 0) report_incomplete_snapshots(report, report_change);
    HLFS_CO_TRY(co_await fsck::import_missing_files(admin, report, options.accepts_missing_files, reported_files,
                                                    report_change));
    RebuildPass pass(router, std::move(report.suspects), report_change);
    HLFS_CO_TRY(co_await pass.run_rounds());
    change_count += pass.get_change_count();
    // The former inconsistencies may have misdirected a repair that is still running.
    options.distrusts_repairs = change_count > 0;
    if (pass.needs_next_scan()) continue;
    proto::ChangeClusterRequest request;
    for (const proto::ShardRecord& shard : snapshot.map->shards()) {
      if (shard.awaits_rebuild()) request.add_rebuilt_shards(shard.id());
    }
    if (!request.rebuilt_shards().empty()) HLFS_CO_TRY(co_await admin.change_cluster(std::move(request)));
    HLFS_CO_TRY(pass.get_skipped_status());
    co_return change_count;
  }
  co_return make_error(ErrorCode::kBusy, "inconsistent files remain after {} scans; repeat `hlfs fsck --repair-names`",
                       kMaximumScanCount);
}

}  // namespace hlfs
