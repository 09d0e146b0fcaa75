#include "transfer/sync_parts.h"

#include <sys/stat.h>

#include <algorithm>

namespace hlfs {
namespace {

// A record's name is this, then K-of-N, a dot, and kStartedState or the hash.
constexpr std::string_view kRecordPrefix = ".hlfs-sync-part-";
constexpr std::string_view kStartedState = "started";

}  // namespace

bool is_part_record(std::string_view name) { return name.starts_with(kRecordPrefix); }

Status PartRecords::record_start() {
  if (run_.options.part_count == 1 || run_.options.is_dry_run) return {};
  std::call_once(start_flag_, [this] { start_status_ = replace_own_record(kStartedState); });
  return start_status_;
}

Result<bool> PartRecords::record_success(uint64_t listings_hash) {
  HLFS_TRY_ASSIGN(std::vector<std::string> names, list_records());
  if (names.empty()) return false;
  const std::string state = fmt::format("{:016x}", listings_hash);
  HLFS_TRY(replace_own_record(state));
  HLFS_TRY_ASSIGN(names, list_records());
  if (names.size() < run_.options.part_count) return false;
  std::vector<std::string> differing_names;
  for (uint32_t index = 0; index < run_.options.part_count; ++index) {
    const std::string prefix = make_name_prefix(index);
    const auto name = std::ranges::lower_bound(names, prefix);
    if (name == names.end() || !name->starts_with(prefix) || name->ends_with(kStartedState)) return false;
    if (!name->ends_with(state)) differing_names.push_back(*name);
  }
  for (const std::string& name : differing_names.empty() ? names : differing_names) HLFS_TRY(remove_record(name));
  if (differing_names.empty()) return true;
  return make_error(ErrorCode::kBusy,
                    "the source has changed since {} of the other parts ran, so the target may lack files; repeat all "
                    "parts, or run the command without --part",
                    differing_names.size());
}

Status PartRecords::remove_records() {
  HLFS_TRY_ASSIGN(const std::vector<std::string> names, list_records());
  for (const std::string& name : names) HLFS_TRY(remove_record(name));
  return {};
}

// The result is sorted.
Result<std::vector<std::string>> PartRecords::list_records() {
  HLFS_TRY_ASSIGN(std::vector<DirectoryEntry> entries, run_.target.list_entries(root_->target));
  std::vector<std::string> names;
  for (DirectoryEntry& entry : entries) {
    if (is_part_record(entry.name) && entry.type == proto::FILE_TYPE_REGULAR) names.push_back(std::move(entry.name));
  }
  std::ranges::sort(names);
  return names;
}

std::string PartRecords::make_name_prefix(uint32_t part_index) const {
  return fmt::format("{}{}-of-{}.", kRecordPrefix, part_index + 1, run_.options.part_count);
}

// Creates before it removes, so that another part always finds a record.
Status PartRecords::replace_own_record(std::string_view state) {
  const std::string prefix = make_name_prefix(run_.options.part_index);
  const std::string own_name = prefix + std::string(state);
  HLFS_TRY_ASSIGN(const std::vector<std::string> names, list_records());
  root_->is_modified = true;
  const auto file = run_.target.create_open_file(SyncName{root_, own_name}.make_target_path(), S_IRUSR | S_IWUSR);
  if (!file && !has_error(file, ErrorCode::kExists)) return Failure(file.error());
  for (const std::string& name : names) {
    if (name.starts_with(prefix) && name != own_name) HLFS_TRY(remove_record(name));
  }
  return {};
}

Status PartRecords::remove_record(const std::string& name) {
  root_->is_modified = true;
  const Status status = run_.target.unlink(SyncName{root_, name}.make_target_path());
  return is_missing(status) ? Status() : status;
}

}  // namespace hlfs
