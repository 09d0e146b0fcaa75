// Compares, copies, links and updates the files of a sync that are no directories.
#pragma once

#include "transfer/sync_link_groups.h"
#include "transfer/sync_removal.h"

namespace hlfs {

// Each source file keeps at most one file of the target, and no two keep the same. Thread-safe.
class FileSynchronizer {
 public:
  FileSynchronizer(SyncRun& run, SyncRemover& remover) : run_(run), remover_(remover) {}

  // These two add jobs, or keep names for finish_link_groups.
  void add_new_file(SyncName name);
  void add_common_files(const SyncVisitPointer& parent, std::vector<std::string> names);
  // Requires that the walk has ended, and that no job runs.
  void finish_link_groups();

 private:
  Status copy_new_file(const SyncName& name);
  void compare_files(const SyncVisitPointer& parent, const std::vector<std::string>& names);
  Status compare_file(const SyncName& name, const Result<TreeEntry>& source, const Result<TreeEntry>& target);
  Status replace_other_type(const SyncName& name, const TreeEntry& source, const TreeEntry& target);
  Result<bool> is_known_current(const SyncName& name, const TreeEntry& source, const TreeEntry& target);
  bool is_revert() const;
  bool may_differ_in_content(const SyncVisit& parent, const TreeEntry& source, const TreeEntry& target) const;
  bool may_be_replaced_since_copy(const SyncVisit& parent, const TreeEntry& source, const TreeEntry& target) const;
  bool is_replacement_unchecked(const SyncVisit& parent, const TreeEntry& source, const TreeEntry& target) const;

  void add_name(const SyncName& name, const TreeEntry& source, const TreeEntry* target, bool is_current);
  void select_candidate(LinkGroup& group);
  Result<bool> examine_candidate(const LinkGroup& group, LinkCandidate& candidate);
  Result<bool> select_update(const LinkGroup& group, LinkCandidate& candidate, const OpenEntry& source,
                             const Attributes& target, FileMetadata metadata);
  Result<bool> has_names_outside_target(const LinkCandidate& candidate);
  void count_target_names();
  void apply_group(LinkGroup group);
  void keep_candidate(const LinkCandidate& candidate);
  Status record_comparison(const LinkCandidate& candidate);

  Result<OpenEntry> open_source_file(const SyncName& name);
  Result<TreeEntry> get_current_source(const SyncName& name);
  void wait_for_distinct_times(const TreeEntry& source);
  // `linked_source` is a source file that has a copy.
  Status copy_name(const SyncName& name, const std::optional<FileIdentity>& replaced,
                   const std::optional<FileIdentity>& linked_source);
  Status copy_file(const SyncName& name, const OpenEntry& source, const std::optional<FileIdentity>& replaced,
                   bool is_link);
  Status mark_copy(const SyncName& name, const TreeEntry* source);
  Status check_copied_source(const SyncName& name, const TreeEntry& source);

  SyncRun& run_;
  SyncRemover& remover_;
  LinkGroupTable groups_;
  // The names within the target, by the listed ids of the candidates that finish_link_groups examines.
  std::map<uint64_t, std::atomic<uint64_t>> target_name_counts_;
  std::once_flag count_flag_;
};

// Returns the metadata of the copy of the source's `path`, and reports an extended attribute that it will lack.
Result<FileMetadata> read_expected_metadata(SyncRun& run, const std::string& path, const TreeEntry& source);

}  // namespace hlfs
