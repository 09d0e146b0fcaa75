#include "transfer/sync_parts.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>

namespace hlfs {
namespace {

// A record's name is this, then K-of-N, a dot and the hash.
constexpr std::string_view kRecordPrefix = ".hlfs-sync-part-";
// Follows the hash of a part that has reported a different one. It will be repeated if the source changes again.
constexpr std::string_view kFailedSuffix = ".failed";

// By the inode number of a target, the number of names of each source file.
using NameCounts = std::map<uint64_t, std::map<uint64_t, uint64_t>>;

// Adds the names of other parts to the existing keys of `counts`.
Status count_foreign_names(SyncRun& run, const TreeDirectory& source, const std::vector<DirectoryEntry>& children,
                           NameCounts& counts, std::mutex& mutex) {
  const std::string path = join_path(run.root_paths.target, get_relative_path(run.root_paths.source, source.path));
  HLFS_TRY_ASSIGN(const OpenEntry target, run.target.open_entry(path, FinalSymlink::kFollow));
  HLFS_TRY_ASSIGN(const auto entries, run.target.list_entries(make_directory_handle(path, target)));
  std::map<std::string_view, uint64_t> shared_ids;
  for (const DirectoryEntry& entry : entries) {
    if (counts.contains(entry.file_id)) shared_ids.emplace(entry.name, entry.file_id);
  }
  const std::lock_guard lock(mutex);
  for (const DirectoryEntry& child : children) {
    const auto shared = shared_ids.find(child.name);
    if (shared == shared_ids.end() || child.type == proto::FILE_TYPE_DIRECTORY || run.is_own_file(child.file_id))
      continue;
    ++counts.at(shared->second)[child.file_id];
  }
  return {};
}

}  // namespace

void resolve_contests_with_other_parts(SyncRun& run, std::vector<LinkGroup>& groups) {
  const auto for_each_shared_candidate = [&](const auto& function) {
    for (LinkGroup& group : groups) {
      for (LinkCandidate& candidate : group.candidates) {
        if (candidate.state == LinkCandidate::State::kRejected || candidate.names.size() >= candidate.link_count)
          continue;
        function(std::get<1>(group.source_identity), std::get<1>(candidate.identity.value()), candidate);
      }
    }
  };
  NameCounts counts;
  for_each_shared_candidate([&](uint64_t, uint64_t target_id, const LinkCandidate&) { counts.try_emplace(target_id); });
  if (counts.empty()) return;
  std::mutex mutex;
  // The main walk has reported a directory that cannot be read.
  const auto on_error = [&](const std::string& path, const Error& error) {
    if (!is_permanent(error.code)) run.record_status({path, run.root_paths.target}, Failure(error));
  };
  const auto visit_directory = [&](const TreeDirectory& directory, const TreeEntry& /*entry*/,
                                   const std::vector<DirectoryEntry>& children) {
    const Status status = count_foreign_names(run, directory, children, counts, mutex);
    if (!status) on_error(directory.path, status.error());
  };
  walk_directories(run.source, run.root_paths.source, {visit_directory, on_error}, run.pool, run.is_aborted);
  // The part that loses only removes names, so a concurrent or later one decides the same.
  for_each_shared_candidate([&](uint64_t source_id, uint64_t target_id, LinkCandidate& candidate) {
    for (const auto& [foreign_id, name_count] : counts.at(target_id)) {
      candidate.is_contested = true;
      candidate.require_comparison();
      if (std::pair(name_count, foreign_id) > std::pair<uint64_t, uint64_t>(candidate.names.size(), source_id)) {
        candidate.state = LinkCandidate::State::kRejected;
      }
    }
  });
}

bool is_part_record(std::string_view name) { return name.starts_with(kRecordPrefix); }

Status PartRecords::remove_superseded_records() {
  const std::string prefix = run_.options.part_count == 1 ? "" : make_name_prefix(run_.options.part_index);
  HLFS_TRY_ASSIGN(const std::vector<std::string> names, list_records());
  for (const std::string& name : names) {
    if (name.starts_with(prefix)) HLFS_TRY(remove_record(name));
  }
  return {};
}

Result<bool> PartRecords::record_success(uint64_t listings_hash) {
  const std::string hash = fmt::format("{:016x}", listings_hash);
  const std::string own_name = make_name_prefix(run_.options.part_index) + hash;
  HLFS_TRY(create_record(own_name));
  HLFS_TRY_ASSIGN(const std::vector<std::string> names, list_records());
  if (names.size() < run_.options.part_count) return false;
  std::vector<std::string> differing_names;
  std::vector<uint32_t> differing_numbers;
  for (uint32_t index = 0; index < run_.options.part_count; ++index) {
    const std::string prefix = make_name_prefix(index);
    const auto name = std::ranges::lower_bound(names, prefix);
    if (name == names.end() || !name->starts_with(prefix)) return false;
    if (name->starts_with(prefix + hash)) continue;
    if (name->ends_with(kFailedSuffix)) return false;
    differing_names.push_back(*name);
    differing_numbers.push_back(index + 1);
  }
  for (const std::string& name : differing_names.empty() ? names : differing_names) HLFS_TRY(remove_record(name));
  if (differing_names.empty()) return true;
  HLFS_TRY(remove_record(own_name));
  HLFS_TRY(create_record(own_name + std::string(kFailedSuffix)));
  return make_error(ErrorCode::kBusy,
                    "the source has changed since other parts last ran, so the target may lack files; repeat part {}, "
                    "and this part, or run the command without --part",
                    fmt::join(differing_numbers, ", "));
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

Status PartRecords::create_record(const std::string& name) {
  root_->is_modified = true;
  const auto file = run_.target.create_open_file(SyncName{root_, name}.make_target_path(), S_IRUSR | S_IWUSR);
  return file || has_error(file, ErrorCode::kExists) ? Status() : Failure(file.error());
}

Status PartRecords::remove_record(const std::string& name) {
  root_->is_modified = true;
  const Status status = run_.target.unlink(SyncName{root_, name}.make_target_path());
  return is_missing(status) ? Status() : status;
}

}  // namespace hlfs
