#include "fsck/name_repair.h"

#include <algorithm>
#include <array>
#include <set>
#include <string_view>

#include "fsck/facts.h"
#include "layout/name_hash.h"

namespace hlfs {
namespace {

constexpr Duration kReconcileTimeout = 1min;
constexpr std::string_view kLostFoundName = "lost+found";
// The files in it come from directories with unknown permissions.
constexpr uint32_t kLostFoundMode = 0700;
constexpr auto kRepairableViolations = std::to_array<std::string_view>(
    {"entry_without_inode", "entry_without_name_row", "name_row_without_entry", "pointer", "duplicate_inode",
     "missing_forward", "outdated_forward", "unexpected_forward", "directory_parent", "unreachable_directory",
     "range_without_directory"});

Status check_repairable(const FsckReport& report) {
  for (const auto& [kind, count] : report.violation_counts) {
    if (std::ranges::find(kRepairableViolations, kind) != kRepairableViolations.end()) continue;
    return make_error(ErrorCode::kCorruption, "cannot repair names: there are {} violations of kind {}", count, kind);
  }
  return {};
}

Failure refuse_diverged_inodes(const FsckReport& report,
                               const std::function<void(const std::string&)>& report_outcome) {
  for (const auto& [file_id, mismatch] : report.home_mismatches) {
    if (!mismatch.has_diverged) continue;
    report_outcome(fmt::format("keep file={:#x}: its inodes on shards {} and {} differ", file_id, mismatch.home->shard,
                               mismatch.duplicates.front().shard));
  }
  return make_error(ErrorCode::kCorruption, "cannot repair names: the homes of {} files are inconsistent",
                    report.diverged_file_count + report.diverged_directory_count);
}

proto::ReconcileName make_message(uint64_t file_id) {
  proto::ReconcileName message;
  message.set_file_id(file_id);
  return message;
}

std::string describe_name(const ReportedName& name) {
  return fmt::format("directory={:#x} name={}", name.directory_id, fsck::quote_bytes(name.name));
}

// The directories above a name, by the parents that their homes store.
struct Ancestry {
  std::set<uint64_t> directory_ids;  // Those that exist, without the root.
  bool reaches_root = false;

  bool is_directory_removed() const { return directory_ids.empty() && !reaches_root; }
  bool can_connect(uint64_t file_id) const { return reaches_root && !directory_ids.contains(file_id); }
};

// One pass over a report. A stage runs only if the earlier ones have changed nothing.
class RepairPass {
 public:
  RepairPass(Router& router, const FsckReport& report, std::function<void(const std::string&)> report_outcome)
      : router_(router), report_(report), report_outcome_(std::move(report_outcome)) {}

  Task<Result<uint64_t>> run_stages() {
    // A file whose duplicate is discarded may stay unreachable until the stages that need /lost+found.
    if (report_.violation_counts.contains("duplicate_inode")) {
      const Result<uint64_t> lost_found_id = co_await find_lost_found();
      if (has_error(lost_found_id, ErrorCode::kExists)) co_return Failure(lost_found_id.error());
    }
    // While a forward row is wrong, the birth shard may report an existing file as deleted.
    size_t wrong_home_count = 0;
    for (const auto& [file_id, mismatch] : report_.home_mismatches) {
      if (mismatch.has_only_wrong_entries || mismatch.has_diverged) continue;
      ++wrong_home_count;
      HLFS_CO_TRY(co_await repair_home(file_id, mismatch));
    }
    if (change_count_ > 0) co_return change_count_;
    if (wrong_home_count > 0) {
      co_return make_error(ErrorCode::kCorruption, "cannot repair names: the homes of {} files are inconsistent",
                           wrong_home_count);
    }
    HLFS_CO_TRY(co_await restore_entries());
    HLFS_CO_TRY(co_await remove_surplus_entries());
    HLFS_CO_TRY(co_await drop_empty_ranges());
    if (change_count_ == 0) HLFS_CO_TRY(co_await adopt_surplus_entries(/*of_directories=*/true));
    if (change_count_ == 0) HLFS_CO_TRY(co_await adopt_surplus_entries(/*of_directories=*/false));
    if (change_count_ == 0) HLFS_CO_TRY(co_await reconnect_blocked_names());
    if (change_count_ == 0) HLFS_CO_TRY(co_await reconnect_abandoned_entries());
    if (change_count_ == 0) HLFS_CO_TRY(co_await reconnect_cycles());
    // The update of pointers does not reach the entries of a removed directory.
    if (change_count_ == 0 && report_.abandoned_ranges.empty()) {
      for (const auto& [file_id, mismatch] : report_.home_mismatches) {
        if (!mismatch.has_diverged) HLFS_CO_TRY(co_await repair_home(file_id, mismatch));
      }
    }
    co_return change_count_;
  }

 private:
  // Returns false if the server has refused the change because of the rows that it found.
  Task<Result<bool>> attempt_change(std::string_view verb, std::string detail, proto::ReconcileName message,
                                    std::optional<ShardId> shard = {}) {
    const uint64_t file_id = message.file_id();
    const Status status = co_await send_reconciliation(router_, std::move(message), shard);
    report_outcome_(
        fmt::format("{} file={:#x} {}: {}", verb, file_id, detail, status ? "done" : describe_error(status.error())));
    for (const ErrorCode code :
         {ErrorCode::kExists, ErrorCode::kNotFound, ErrorCode::kStaleEntry, ErrorCode::kFileDeleted}) {
      if (has_error(status, code)) co_return false;
    }
    HLFS_CO_TRY(status);
    ++change_count_;
    co_return true;
  }

  proto::NameReference make_reference(const ReportedName& name) {
    proto::NameReference reference = router_.make_name_reference(FileId{name.directory_id}, name.name);
    if (name.holder) reference.set_holder_hint(*name.holder);
    return reference;
  }

  Task<Result<bool>> reconcile_entry(std::string_view verb, uint64_t file_id, const ReportedName& name) {
    proto::ReconcileName message = make_message(file_id);
    *message.mutable_name() = make_reference(name);
    return attempt_change(verb, describe_name(name), std::move(message));
  }

  Task<Result<bool>> replace_name(uint64_t file_id, const ReportedName& name, const ReportedName& new_name) {
    parent_ids_.erase(file_id);
    proto::ReconcileName message = make_message(file_id);
    *message.mutable_name() = make_reference(name);
    *message.mutable_new_name() = make_reference(new_name);
    return attempt_change("rename", describe_name(name) + " to " + describe_name(new_name), std::move(message));
  }

  Task<Status> repair_home(uint64_t file_id, const HomeMismatch& mismatch) {
    proto::ReconcileName message = make_message(file_id);
    if (!mismatch.home) {
      message.mutable_erase_forward();
      const ShardId birth_shard = get_birth_shard(FileId{file_id});
      HLFS_CO_TRY(co_await attempt_change("erase", fmt::format("forward shard={}", birth_shard), message, birth_shard));
      co_return Status{};
    }
    const InodeCopy& home = *mismatch.home;
    for (const InodeCopy& duplicate : mismatch.duplicates) {
      proto::ReconcileName::DiscardDuplicate& discard = *message.mutable_discard_duplicate();
      discard.set_generation(duplicate.generation);
      discard.set_change_time(duplicate.change_time);
      discard.mutable_home()->set_home(home.shard);
      discard.mutable_home()->set_generation(home.generation);
      HLFS_CO_TRY_ASSIGN(const bool is_discarded,
                         co_await attempt_change("discard", fmt::format("duplicate shard={}", duplicate.shard), message,
                                                 ShardId{duplicate.shard}));
      if (!is_discarded) co_return Status{};
    }
    message.mutable_renew_pointers()->set_generation(home.generation);
    message.mutable_renew_pointers()->set_new_generation(mismatch.maximum_generation + 1);
    HLFS_CO_TRY(
        co_await attempt_change("renew", fmt::format("pointers home={}", home.shard), message, ShardId{home.shard}));
    co_return Status{};
  }

  Task<ShardResult> fetch_directory(uint64_t directory_id, bool requests_name) {
    ShardCall call = router_.make_call(kReconcileTimeout);
    call.request.mutable_get_attributes()->set_file_id(directory_id);
    call.request.mutable_get_attributes()->mutable_options()->set_requests_name(requests_name);
    co_return co_await router_.call_home(FileId{directory_id}, call);
  }

  Task<Result<Ancestry>> fetch_ancestry(uint64_t directory_id) {
    Ancestry ancestry;
    while (directory_id != kRootId) {
      if (!parent_ids_.contains(directory_id)) {
        const ShardResult reply = co_await fetch_directory(directory_id, /*requests_name=*/false);
        if (!reply && !has_error(reply, ErrorCode::kFileDeleted)) co_return Failure(reply.error());
        parent_ids_[directory_id] = reply && reply->attributes().link_count() > 0 ? reply->attributes().parent_id() : 0;
      }
      const uint64_t parent_id = parent_ids_.at(directory_id);
      if (parent_id == 0 || !ancestry.directory_ids.insert(directory_id).second) co_return ancestry;
      directory_id = parent_id;
    }
    ancestry.reaches_root = true;
    co_return ancestry;
  }

  Task<Status> restore_entries() {
    for (const auto& [file_id, mismatch] : report_.name_mismatches) {
      for (const ReportedName& name : mismatch.missing_entries) {
        HLFS_CO_TRY_ASSIGN(const Ancestry ancestry, co_await fetch_ancestry(name.directory_id));
        bool is_restored = false;
        if (!ancestry.is_directory_removed() && !ancestry.directory_ids.contains(file_id)) {
          HLFS_CO_TRY_ASSIGN(is_restored, co_await reconcile_entry("restore", file_id, name));
        }
        if (!is_restored) blocked_names_[file_id].push_back(name);
      }
    }
    co_return Status{};
  }

  static std::vector<ReportedName> list_known_names(const NameMismatch& mismatch) {
    std::vector<ReportedName> names = mismatch.missing_entries;
    if (mismatch.consistent_name) names.push_back(*mismatch.consistent_name);
    return names;
  }

  // Surplus entries may be the only paths of a file, until all its names are restored and a path leads to one of them.
  Task<Result<bool>> needs_surplus_entries(uint64_t file_id, const NameMismatch& mismatch) {
    if (!mismatch.has_name) co_return mismatch.has_children;
    if (blocked_names_.contains(file_id)) co_return true;
    const auto is_blocked = [this](uint64_t directory_id) { return blocked_names_.contains(directory_id); };
    for (const ReportedName& name : list_known_names(mismatch)) {
      HLFS_CO_TRY_ASSIGN(const Ancestry ancestry, co_await fetch_ancestry(name.directory_id));
      if (ancestry.reaches_root && std::ranges::none_of(ancestry.directory_ids, is_blocked)) co_return false;
    }
    co_return true;
  }

  Task<Status> remove_surplus_entries() {
    for (const auto& [file_id, mismatch] : report_.name_mismatches) {
      if (mismatch.surplus_entries.empty()) continue;
      HLFS_CO_TRY_ASSIGN(const bool are_needed, co_await needs_surplus_entries(file_id, mismatch));
      if (are_needed) continue;
      for (const ReportedName& name : mismatch.surplus_entries)
        HLFS_CO_TRY(co_await reconcile_entry("remove", file_id, name));
    }
    co_return Status{};
  }

  Task<Status> drop_empty_ranges() {
    for (const AbandonedRange& range : report_.abandoned_ranges) {
      if (range.has_entries) continue;
      proto::ReconcileName message = make_message(range.directory_id);
      message.set_range_shard(range.shard);
      HLFS_CO_TRY(co_await attempt_change("drop", fmt::format("range shard={}", range.shard), std::move(message)));
    }
    co_return Status{};
  }

  // Replaces each name that has no entry, or no path from the root, by a surplus entry of its file.
  Task<Status> adopt_surplus_entries(bool of_directories) {
    for (const auto& [file_id, mismatch] : report_.name_mismatches) {
      if (mismatch.is_directory != of_directories) continue;
      std::vector<ReportedName> names = mismatch.missing_entries;
      if (names.empty() && mismatch.consistent_name) {
        HLFS_CO_TRY_ASSIGN(const Ancestry ancestry, co_await fetch_ancestry(mismatch.consistent_name->directory_id));
        if (!ancestry.reaches_root) names.push_back(*mismatch.consistent_name);
      }
      for (const ReportedName& surplus_entry : mismatch.surplus_entries) {
        if (names.empty()) break;
        HLFS_CO_TRY_ASSIGN(const Ancestry ancestry, co_await fetch_ancestry(surplus_entry.directory_id));
        if (!ancestry.can_connect(file_id)) continue;
        HLFS_CO_TRY_ASSIGN(const bool is_replaced, co_await replace_name(file_id, names.back(), surplus_entry));
        if (is_replaced) names.pop_back();
      }
    }
    co_return Status{};
  }

  Task<Result<uint64_t>> create_lost_found() {
    ShardCall call = router_.make_call(kReconcileTimeout, Delivery::kExactlyOnce);
    const proto::NameReference name = router_.make_name_reference(kRootId, kLostFoundName);
    *call.request.mutable_create()->mutable_name() = name;
    call.request.mutable_create()->mutable_attributes()->set_type(proto::FILE_TYPE_DIRECTORY);
    call.request.mutable_create()->mutable_attributes()->set_mode(kLostFoundMode);
    const ShardResult creation = co_await router_.call_holder(name, call);
    if (creation) co_return creation->attributes().file_id();
    if (!has_error(creation, ErrorCode::kExists)) co_return Failure(creation.error());
    co_return co_await find_lost_found();
  }

  // Fails with kExists if the name belongs to another kind of file.
  Task<Result<uint64_t>> find_lost_found() {
    const proto::NameReference name = router_.make_name_reference(kRootId, kLostFoundName);
    ShardCall lookup = router_.make_call(kReconcileTimeout);
    *lookup.request.mutable_lookup()->mutable_name() = name;
    HLFS_CO_TRY_ASSIGN(const proto::ShardReply entry, co_await router_.call_holder(name, lookup));
    HLFS_CO_TRY_ASSIGN(const proto::ShardReply directory,
                       co_await fetch_directory(entry.lookup().entry().file_id(), /*requests_name=*/false));
    const proto::Attributes& attributes = directory.attributes();
    if (attributes.type() == proto::FILE_TYPE_DIRECTORY && attributes.user_id() == 0 &&
        attributes.mode() == kLostFoundMode) {
      co_return attributes.file_id();
    }
    co_return make_error(ErrorCode::kExists, "/{} is not a directory with owner 0 and mode {:#o}; rename it",
                         kLostFoundName, kLostFoundMode);
  }

  Task<Result<bool>> has_entry(const ReportedName& name) {
    ShardCall call = router_.make_call(kReconcileTimeout);
    const proto::NameReference reference = make_reference(name);
    *call.request.mutable_lookup()->mutable_name() = reference;
    const ShardResult reply = co_await router_.call_holder(reference, call);
    if (!reply && !has_error(reply, ErrorCode::kNotFound)) co_return Failure(reply.error());
    co_return reply.has_value();
  }

  Task<Result<bool>> move_to_lost_found(uint64_t file_id, ReportedName name) {
    if (lost_found_id_ == 0) {
      HLFS_CO_TRY_ASSIGN(lost_found_id_, co_await create_lost_found());
    }
    // Truncation, or an earlier repair, can give two names of the file the same result.
    for (std::string suffix;; suffix = fmt::format(".{}", ++collision_count_)) {
      const std::string text = fmt::format("{:x}-{:x}{}-{}", name.directory_id, file_id, suffix, name.name);
      const ReportedName new_name{lost_found_id_, text.substr(0, kMaximumNameBytes)};
      HLFS_CO_TRY_ASSIGN(const bool is_taken, co_await has_entry(new_name));
      if (!is_taken) co_return co_await replace_name(file_id, name, new_name);
    }
  }

  Task<Status> reconnect_blocked_names() {
    for (const auto& [file_id, names] : blocked_names_) {
      for (const ReportedName& name : names) HLFS_CO_TRY(co_await move_to_lost_found(file_id, name));
    }
    co_return Status{};
  }

  Task<Status> reconnect_abandoned_entries() {
    for (const AbandonedRange& range : report_.abandoned_ranges) {
      // Each listing starts at the first entry that is left.
      for (bool has_more = range.has_entries; has_more;) {
        ShardCall call = router_.make_call(kReconcileTimeout);
        call.request.mutable_begin_listing()->set_directory_id(range.directory_id);
        const ShardResult listing = co_await router_.call_shard(ShardId{range.shard}, call);
        // The previous change is not resolved yet. The next pass continues.
        if (has_error(listing, ErrorCode::kSnapshotExpired)) break;
        if (!listing) co_return Failure(listing.error());
        has_more = listing->page().has_more();
        for (const proto::NamedEntry& entry : listing->page().entries()) {
          ReportedName name{range.directory_id, entry.name(), range.shard};
          HLFS_CO_TRY_ASSIGN(const bool is_moved,
                             co_await move_to_lost_found(entry.entry().file_id(), std::move(name)));
          has_more &= is_moved;
        }
      }
    }
    co_return Status{};
  }

  Task<Status> reconnect_cycles() {
    for (const uint64_t directory_id : report_.unreachable_directory_ids) {
      HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await fetch_directory(directory_id, /*requests_name=*/true));
      ReportedName name{reply.attributes().parent_id(), reply.lookup().name()};
      HLFS_CO_TRY_ASSIGN(const Ancestry ancestry, co_await fetch_ancestry(name.directory_id));
      if (ancestry.directory_ids.contains(directory_id))
        HLFS_CO_TRY(co_await move_to_lost_found(directory_id, std::move(name)));
    }
    co_return Status{};
  }

  Router& router_;
  const FsckReport& report_;
  std::function<void(const std::string&)> report_outcome_;
  uint64_t change_count_ = 0;
  std::map<uint64_t, uint64_t> parent_ids_;  // By directory id; 0 if the directory has been removed.
  // By file id: the names whose entries could not be restored.
  std::map<uint64_t, std::vector<ReportedName>> blocked_names_;
  uint64_t lost_found_id_ = 0;
  uint64_t collision_count_ = 0;  // Of names in /lost+found.
};

}  // namespace

Task<Status> send_reconciliation(Router& router, proto::ReconcileName message, std::optional<ShardId> shard) {
  const FileId file_id{message.file_id()};
  ShardCall call = router.make_call(kReconcileTimeout, Delivery::kExactlyOnce);
  *call.request.mutable_reconcile_name() = std::move(message);
  Task<ShardResult> task = shard ? router.call_shard(*shard, call) : router.call_home(file_id, call);
  HLFS_CO_TRY(co_await task);
  co_return Status{};
}

Task<Status> reconcile_name(Router& router, FileId file_id, FileId directory_id, std::string name) {
  proto::ReconcileName message = make_message(file_id);
  *message.mutable_name() = router.make_name_reference(directory_id, name);
  return send_reconciliation(router, std::move(message));
}

Task<Result<uint64_t>> repair_names(Router& router, const FsckReport& report, bool is_first_pass,
                                    std::function<void(const std::string&)> report_outcome) {
  HLFS_CO_TRY(check_repairable(report));
  // The stages need the one parent of each directory.
  if (report.diverged_directory_count > 0 || (is_first_pass && report.diverged_file_count > 0))
    co_return refuse_diverged_inodes(report, report_outcome);
  RepairPass pass(router, report, report_outcome);
  HLFS_CO_TRY_ASSIGN(const uint64_t change_count, co_await pass.run_stages());
  if (change_count == 0 && report.diverged_file_count > 0) co_return refuse_diverged_inodes(report, report_outcome);
  co_return change_count;
}

}  // namespace hlfs
