#include "transfer/sync_directory_origin.h"

#include <sstream>

namespace hlfs {
namespace {

struct OriginRecord {
  // Other file systems have the same inode numbers. Some, and some clients of NFS, report no birth time.
  bool has_same_source(const OriginRecord& other) const {
    return inode_number == other.inode_number &&
           (birth_time == other.birth_time || birth_time == 0 || other.birth_time == 0);
  }

  uint64_t inode_number = 0;
  Timestamp birth_time = 0;
  Timestamp rename_time = 0;
  Timestamp first_copy_time = 0;
};

std::optional<OriginRecord> parse_record(const std::string& text) {
  OriginRecord record;
  std::istringstream stream(text);
  stream >> record.inode_number >> record.birth_time >> record.rename_time >> record.first_copy_time;
  return stream ? std::optional(record) : std::nullopt;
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
  const Timestamp now = Duration(std::chrono::system_clock::now().time_since_epoch()).count();
  if (stored) {  // A mount or a symlink can replace a directory without changing any time.
    record.rename_time = std::max(now, source.attributes.change_time());
    record.first_copy_time = stored->first_copy_time;
  } else if (is_new_target) {
    record.first_copy_time = now;
  } else {
    record.rename_time = std::max(visit.rename_time, estimate_rename_time(run.source, visit, source));
  }
  if (run.options.is_dry_run) return record;
  Status status = run.target.write_origin_record(
      target,
      fmt::format("{} {} {} {}", record.inode_number, record.birth_time, record.rename_time, record.first_copy_time));
  // A full target must still be walked for its deletions. A missing record costs only comparisons.
  if (has_error(status, ErrorCode::kNoSpace)) status = stored ? run.target.write_origin_record(target, "") : Status();
  HLFS_TRY(status);
  return record;
}

}  // namespace

Status resolve_directory_origin(SyncRun& run, SyncVisit& visit, const TreeEntry& source,
                                const Result<OpenEntry>& target, bool is_new_target) {
  visit.source_change_time = source.attributes.change_time();
  visit.rename_time = std::max(visit.parent != nullptr ? visit.parent->rename_time : run.ancestor_rename_time,
                               source.attributes.rename_time());
  if (run.target.is_local() || !target) return {};
  HLFS_TRY_ASSIGN(const OriginRecord record, update_record(run, visit, source, *target, is_new_target));
  // The record is exact, also below a directory that several sources share.
  visit.rename_time = record.rename_time;
  visit.first_copy_time = record.first_copy_time;
  return {};
}

}  // namespace hlfs
