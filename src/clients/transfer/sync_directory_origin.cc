#include "transfer/sync_directory_origin.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>

namespace hlfs {
namespace {

struct OriginRecord {
  // Other file systems have the same inode numbers. Some, and some clients of NFS, report no birth time.
  bool has_same_source(const OriginRecord& other) const {
    return inode_number == other.inode_number &&
           (birth_time == other.birth_time || birth_time == 0 || other.birth_time == 0);
  }

  Timestamp get_checked_time(const SyncOptions& options) const {
    return checked_times.size() == options.part_count ? checked_times[options.part_index]
                                                      : std::ranges::min(checked_times);
  }

  std::string format_text() const {
    return fmt::format("{} {} {} {} {}", inode_number, birth_time, rename_time, first_copy_time,
                       fmt::join(checked_times, " "));
  }

  uint64_t inode_number = 0;
  Timestamp birth_time = 0;
  Timestamp rename_time = 0;
  Timestamp first_copy_time = 0;
  std::vector<Timestamp> checked_times;  // For each part of the latest sync that has advanced one.
};

std::optional<OriginRecord> parse_record(const std::string& text) {
  OriginRecord record;
  std::istringstream stream(text);
  stream >> record.inode_number >> record.birth_time >> record.rename_time >> record.first_copy_time;
  if (!stream) return std::nullopt;
  for (Timestamp time = 0; stream >> time;) record.checked_times.push_back(time);
  if (record.checked_times.empty()) record.checked_times = {record.first_copy_time};
  return record;
}

// A rename advances the change times of both the directory and its new parent.
Timestamp estimate_rename_time(FileTree& tree, const SyncVisit& visit, const TreeEntry& directory) {
  const Timestamp change_time = directory.attributes.change_time();
  if (visit.parent != nullptr) return std::min(change_time, visit.parent->source_change_time);
  const Result<TreeEntry> parent = tree.get_entry(join_path(visit.source.path, ".."), FinalSymlink::kFollow);
  return parent ? std::min(change_time, parent->attributes.change_time()) : change_time;
}

Result<OriginRecord> update_record(SyncRun& run, const SyncVisit& visit, const TreeEntry& source,
                                   const TreeEntry& target, bool is_new_target) {
  OriginRecord record{run.source.get_inode_number(source), source.birth_time};
  HLFS_TRY_ASSIGN(const std::string text, run.target.read_origin_record(target));
  const std::optional<OriginRecord> stored = parse_record(text);
  if (stored && stored->has_same_source(record)) return *stored;
  const Timestamp now = visit.start_time;
  record.checked_times = stored ? stored->checked_times : std::vector{now};
  if (stored) {  // A mount or a symlink can replace a directory without changing any time.
    record.rename_time = std::max(now, source.attributes.change_time());
    record.first_copy_time = stored->first_copy_time;
  } else if (is_new_target) {
    record.first_copy_time = now;
  } else {
    record.rename_time = std::max(visit.rename_time, estimate_rename_time(run.source, visit, source));
  }
  if (run.options.is_dry_run) return record;
  Status status = run.target.write_origin_record(target, record.format_text());
  // A full target must still be walked for its deletions. A missing record costs only comparisons.
  if (has_error(status, ErrorCode::kNoSpace)) status = stored ? run.target.write_origin_record(target, "") : Status();
  HLFS_TRY(status);
  return record;
}

// If concurrent parts overwrite each other's times, an earlier time remains.
Status advance_checked_time(SyncRun& run, const SyncVisit& visit) {
  TreeEntry target;
  target.attributes.set_file_id(std::get<1>(visit.target.identity));
  target.attributes.set_xattr_count(1);
  HLFS_TRY_ASSIGN(const std::string text, run.target.read_origin_record(target));
  std::optional<OriginRecord> record = parse_record(text);
  if (!record || record->rename_time != visit.rename_time) return {};  // Another source has been imported since.
  if (record->checked_times.size() != run.options.part_count) {
    record->checked_times.assign(run.options.part_count, record->get_checked_time(run.options));
  }
  record->checked_times[run.options.part_index] = std::max(visit.start_time, visit.rename_time + 1);
  return run.target.write_origin_record(target, record->format_text());
}

}  // namespace

Status resolve_directory_origin(SyncRun& run, SyncVisit& visit, const TreeEntry& source,
                                const Result<OpenEntry>& target, bool is_new_target) {
  visit.start_time = Duration(std::chrono::system_clock::now().time_since_epoch()).count();
  visit.source_change_time = source.attributes.change_time();
  visit.rename_time = std::max(visit.parent != nullptr ? visit.parent->rename_time : run.ancestor_rename_time,
                               source.attributes.rename_time());
  if (!target) return {};
  visit.checked_time = target->attributes.change_time();
  if (run.target.is_local()) return {};
  HLFS_TRY_ASSIGN(const OriginRecord record, update_record(run, visit, source, *target, is_new_target));
  // The record is exact, also below a directory that several sources share.
  visit.rename_time = record.rename_time;
  visit.first_copy_time = record.first_copy_time;
  visit.checked_time = record.get_checked_time(run.options);
  return {};
}

// A permanent error costs only comparisons.
Status record_finished_visit(SyncRun& run, const SyncVisit& visit, const FileMetadata& metadata) {
  Status status;
  if (run.target.is_local()) {
    if (!visit.has_unchecked_file || visit.is_modified) return {};
    status = run.target.set_directory_metadata(visit.target, metadata);
  } else if (visit.has_unchecked_file || (visit.is_modified && visit.checked_time != visit.start_time)) {
    status = advance_checked_time(run, visit);
  }
  return !status && !is_permanent(status.error().code) ? status : Status();
}

}  // namespace hlfs
