#include "transfer/sync_files.h"

#include <sys/stat.h>

#include <algorithm>
#include <numeric>

#include "transfer/sync_comparison.h"
#include "transfer/sync_parts.h"

namespace hlfs {
namespace {

using State = LinkCandidate::State;

Result<FileMetadata> read_copied_metadata(FileTree& tree, const std::string& path, const TreeEntry& source) {
  HLFS_TRY_ASSIGN(const Xattrs xattrs, read_archived_xattrs(tree, path, source));
  return make_expected_metadata(source.attributes, xattrs);
}

// Returns the latest time at which `file` can have got its name, or 0 if it has been written since.
Timestamp get_name_time(const Attributes& file) {
  return file.change_time() == file.modify_time() ? 0 : file.change_time();
}

}  // namespace

Result<FileMetadata> read_expected_metadata(SyncRun& run, const std::string& path, const TreeEntry& source) {
  HLFS_TRY_ASSIGN(Xattrs xattrs, read_archived_xattrs(run.source, path, source));
  FileMetadata metadata = make_expected_metadata(source.attributes, xattrs);
  if (remove_unsupported_xattrs(xattrs) && run.options.on_unsupported_xattr) run.options.on_unsupported_xattr(path);
  return metadata;
}

// ---- The walk ----

void FileSynchronizer::add_new_file(SyncName name) {
  run_.add_job(std::move(name), std::bind_front(&FileSynchronizer::copy_new_file, this));
}

void FileSynchronizer::add_common_files(const SyncVisitPointer& parent, std::vector<std::string> names) {
  for (auto begin = names.begin(); begin != names.end();) {
    const auto end = begin + std::min<ptrdiff_t>(kLookupBatchSize, names.end() - begin);
    run_.pool.add_job([this, parent, batch = std::vector(std::move_iterator(begin), std::move_iterator(end))] {
      compare_files(parent, batch);
    });
    begin = end;
  }
}

Status FileSynchronizer::copy_new_file(const SyncName& name) {
  HLFS_TRY_ASSIGN(const OpenEntry source, open_source_file(name));
  HLFS_TRY(read_expected_metadata(run_, name.make_paths().source, source));  // Reports an ACL.
  if (source.attributes.link_count() <= 1) return copy_file(name, source, std::nullopt, false);
  add_name(name, source, nullptr, false);
  return {};
}

void FileSynchronizer::compare_files(const SyncVisitPointer& parent, const std::vector<std::string>& names) {
  if (run_.is_stopped()) return;
  const auto sources = run_.source.get_child_entries(parent->source, names);
  const auto targets = run_.target.get_child_entries(parent->target, names);
  for (size_t index = 0; index < names.size() && !run_.is_stopped(); ++index) {
    const SyncName name{parent, names[index]};
    if (const Status status = compare_file(name, sources[index], targets[index]); !status) {
      run_.record_status(name.make_paths(), status);
    }
  }
}

Status FileSynchronizer::compare_file(const SyncName& name, const Result<TreeEntry>& source,
                                      const Result<TreeEntry>& target) {
  HLFS_TRY(source);
  if (is_directory(source->attributes)) return make_error(ErrorCode::kBusy, "the source changed its type");
  if (is_missing(target)) {
    add_new_file(name);
    return {};
  }
  HLFS_TRY(target);
  // A symlink may lead to the file that it would replace.
  if (is_directory(target->attributes) || (is_symlink(source->attributes) && is_regular_file(target->attributes))) {
    run_.add_job(name, [this, source = *source, target = *target](const SyncName& job_name) {
      return replace_other_type(job_name, source, target);
    });
    return {};
  }
  if (is_symlink(source->attributes) && source->attributes.symlink_target() != target->attributes.symlink_target()) {
    const Status status = remover_.check_symlink_update(name, *source, *target);
    run_.record_metadata_status(name.make_paths(), status);
    if (!status) return {};
  }
  if (is_replacement_unchecked(*name.parent, *source, *target)) name.parent->has_unchecked_file = true;
  HLFS_TRY_ASSIGN(const bool is_current, is_known_current(name, *source, *target));
  if (is_current && source->attributes.link_count() <= 1 && target->attributes.link_count() <= 1) {
    run_.record_action(SyncAction::kKeep, name.make_target_path().path);
  } else {
    add_name(name, *source, &*target, is_current);
  }
  return {};
}

Status FileSynchronizer::replace_other_type(const SyncName& name, const TreeEntry& source, const TreeEntry& target) {
  const Status status = remover_.check_replacement(name, source, target);
  if (!is_symlink(source.attributes)) HLFS_TRY(status);
  run_.record_metadata_status(name.make_paths(), status);
  if (!status || run_.defer_replacement(name)) return {};
  HLFS_TRY(read_expected_metadata(run_, name.make_paths().source, source));  // Reports an ACL.
  if (is_directory(target.attributes)) HLFS_TRY(remover_.remove_tree(name, target));
  add_name(name, source, is_directory(target.attributes) ? nullptr : &target, false);
  return {};
}

// Decides the usual case of an unchanged file without opening it.
Result<bool> FileSynchronizer::is_known_current(const SyncName& name, const TreeEntry& source,
                                                const TreeEntry& target) {
  const CopyPaths paths = name.make_paths();
  HLFS_TRY_ASSIGN(FileMetadata metadata, read_expected_metadata(run_, paths.source, source));
  if (!seems_unchanged(source.attributes, target.attributes)) return false;
  if (is_regular_file(source.attributes)) {
    if (run_.options.compares_content || may_differ_in_content(*name.parent, source, target)) return false;
  } else if (!is_symlink(source.attributes)) {
    return false;  // Only OpenEntry has the effect of its ACL.
  }
  HLFS_TRY_ASSIGN(Xattrs target_xattrs, read_archived_xattrs(run_.target, paths.target, target));
  return !target_xattrs.contains(kComparisonXattr) &&
         !select_metadata_changes(metadata, target.attributes, std::move(target_xattrs));
}

// Whether one tree is a snapshot of the cluster that has the other.
bool FileSynchronizer::is_revert() const {
  const auto get_creation_id = [](std::string_view identity) { return identity.substr(0, identity.find('@')); };
  return run_.source_cluster != run_.target_cluster &&
         get_creation_id(run_.source_cluster) == get_creation_id(run_.target_cluster);
}

// For regular files of equal size and modification time. A write in the same tick of the clock, and a rename of another
// file to this name, leave only the source's change time later than the copy.
bool FileSynchronizer::may_differ_in_content(const SyncVisit& parent, const TreeEntry& source,
                                             const TreeEntry& target) const {
  if (source.attributes.size() == 0) return false;
  Timestamp change_time = source.attributes.change_time();
  if (is_revert()) {
    return run_.source.get_inode_number(source) != run_.target.get_inode_number(target) ||
           change_time != target.attributes.change_time();
  }
  if (is_replacement_unchecked(parent, source, target)) return true;
  change_time = std::max(change_time, parent.rename_time);
  return Duration(change_time) >=
         Duration(target.attributes.change_time()) - run_.source.get_time_granularity(change_time);
}

// Like may_differ_in_content, for a target whose change time another program has advanced. Only its creation then tells
// when it was current.
bool FileSynchronizer::may_be_replaced_since_copy(const SyncVisit& parent, const TreeEntry& source,
                                                  const TreeEntry& target) const {
  const Attributes& file = source.attributes;
  if (!is_regular_file(file) || file.size() == 0 || is_revert()) return false;
  const Timestamp name_time = std::max(get_name_time(file), parent.rename_time);
  const Timestamp copy_time = std::max(target.birth_time, parent.first_copy_time);
  return name_time != 0 && Duration(name_time) >= Duration(copy_time) - run_.source.get_time_granularity(name_time);
}

// Whether no sync has finished the directory since then. Another program's change of the target can leave no trace.
bool FileSynchronizer::is_replacement_unchecked(const SyncVisit& parent, const TreeEntry& source,
                                                const TreeEntry& target) const {
  const Timestamp name_time = get_name_time(source.attributes);
  return (parent.rename_time >= parent.checked_time ||
          Duration(name_time) >= Duration(parent.checked_time) - run_.source.get_time_granularity(name_time)) &&
         may_be_replaced_since_copy(parent, source, target);
}

// ---- Groups of names ----

void FileSynchronizer::add_name(const SyncName& name, const TreeEntry& source, const TreeEntry* target,
                                bool is_current) {
  LinkCandidate candidate{.state = State::kRejected, .names = {name}};
  if (target != nullptr) {
    candidate.identity = target->get_identity();
    candidate.link_count = target->attributes.link_count();
    candidate.is_source_inode =
        is_revert() && run_.source.get_inode_number(source) == run_.target.get_inode_number(*target);
    candidate.may_be_replaced = may_be_replaced_since_copy(*name.parent, source, *target);
    if (seems_unchanged(source.attributes, target->attributes)) {
      candidate.state = is_current ? State::kUsable : State::kUnknown;
    }
  }
  std::optional<LinkGroup> group = groups_.add_name(source, std::move(candidate));
  if (!group) return;
  run_.pool.add_job([this, group = std::make_shared<LinkGroup>(std::move(*group))] {
    select_candidate(*group);
    apply_group(std::move(*group));
  });
}

// No file changes until all groups are decided, because that would change the times and link counts of candidates.
void FileSynchronizer::finish_link_groups() {
  std::vector<LinkGroup> groups = groups_.take_groups();
  if (run_.options.part_count > 1 && !run_.is_stopped()) resolve_contests_with_other_parts(run_, groups);
  for (const LinkGroup& group : groups) {
    for (const LinkCandidate& candidate : group.candidates) {
      if (candidate.state == State::kUnknown) target_name_counts_.try_emplace(std::get<1>(candidate.identity.value()));
    }
  }
  std::vector<size_t> indexes(groups.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  while (!indexes.empty()) {
    for (const size_t index : indexes) run_.pool.add_job([this, &group = groups[index]] { select_candidate(group); });
    run_.pool.finish_jobs();
    if (run_.is_stopped()) return;
    indexes = reject_duplicate_candidates(groups);
  }
  for (LinkGroup& group : groups) run_.pool.add_job([this, &group] { apply_group(std::move(group)); });
  run_.pool.finish_jobs();
}

// Leaves a usable candidate first, or none. After an error, the group has no names.
void FileSynchronizer::select_candidate(LinkGroup& group) {
  for (LinkCandidate& candidate : group.candidates) {
    if (run_.is_stopped()) return;
    if (candidate.state == State::kUnknown) {
      const Result<bool> is_usable = examine_candidate(group, candidate);
      if (!is_usable) {
        run_.record_status(candidate.names.front().make_paths(), Failure(is_usable.error()));
        group.candidates.clear();
        return;
      }
      candidate.state = *is_usable ? State::kUsable : State::kRejected;
    }
    if (candidate.state == State::kUsable) return;
  }
}

Result<bool> FileSynchronizer::examine_candidate(const LinkGroup& group, LinkCandidate& candidate) {
  const SyncName& name = candidate.names.front();
  const CopyPaths paths = name.make_paths();
  HLFS_TRY_ASSIGN(const OpenEntry source, open_source_file(name));
  const Result<TreeEntry> target = get_child_entry(run_.target, name.parent->target, name.name);
  if (is_missing(target)) return false;
  HLFS_TRY(target);
  if (source.get_identity() != group.source_identity || target->get_identity() != candidate.identity ||
      !seems_unchanged(source.attributes, target->attributes)) {
    return false;
  }
  HLFS_TRY_ASSIGN(FileMetadata metadata, read_copied_metadata(run_.source, paths.source, source));
  HLFS_TRY_ASSIGN(Xattrs xattrs, read_archived_xattrs(run_.target, paths.target, *target));
  if (xattrs.contains(kComparisonXattr)) candidate.needs_comparison = true;
  if (select_metadata_changes(metadata, target->attributes, std::move(xattrs))) {
    HLFS_TRY_ASSIGN(const bool is_kept,
                    select_update(group, candidate, source, target->attributes, std::move(metadata)));
    if (!is_kept) return false;
    if (candidate.may_be_replaced) candidate.needs_comparison = true;
  }
  if (!source.file) return true;
  const bool is_suspect = std::ranges::any_of(
      candidate.names, [&](const SyncName& other) { return may_differ_in_content(*other.parent, source, *target); });
  if (!is_suspect && !candidate.needs_comparison && !run_.options.compares_content) return true;
  wait_for_distinct_times(source);
  const Result<OpenEntry> opened = run_.target.open_child(name.parent->target, name.name, FinalSymlink::kNoFollow);
  if (has_error(opened, ErrorCode::kAccessDenied)) return false;
  if (!opened) return Failure(opened.error());
  if (opened->get_identity() != candidate.identity || !seems_unchanged(source.attributes, opened->attributes)) {
    return false;
  }
  if (is_suspect && !is_revert()) candidate.compared_change_time = source.attributes.change_time();
  return has_equal_content(source, *opened, run_.progress);
}

// Returns false if the source needs a copy instead, because an update would change the names of another file.
Result<bool> FileSynchronizer::select_update(const LinkGroup& group, LinkCandidate& candidate, const OpenEntry& source,
                                             const Attributes& target, FileMetadata metadata) {
  if (!source.file || candidate.is_contested) return false;
  if (target.link_count() > candidate.names.size()) {
    if (source.attributes.link_count() <= group.name_count || (is_revert() && !candidate.is_source_inode)) return false;
    HLFS_TRY_ASSIGN(const bool has_outside_names, has_names_outside_target(candidate));
    if (!has_outside_names) return false;
    // Both files have names outside their trees, like a reference whose runs are synced one by one. A copy could lose
    // those links. They could also be another file's, which must not become more accessible.
    candidate.needs_comparison = true;
    // The source's other names may instead be those that this pass has deferred, or has failed to read.
    candidate.is_deferred = run_.has_deferred_paths();
    const bool has_other_owner = metadata.user_id.value_or(target.user_id()) != target.user_id() ||
                                 metadata.group_id.value_or(target.group_id()) != target.group_id();
    candidate.has_other_metadata =
        is_revert() || run_.may_lack_files() || (metadata.mode & ~target.mode()) != 0 || has_other_owner;
    const uint32_t granted_mode = has_other_owner ? restrict_mode_for_any_group(metadata.mode) : metadata.mode;
    const bool has_other_reader = has_other_owner && (granted_mode & S_IROTH) == 0;
    candidate.is_more_accessible = candidate.has_other_metadata &&
                                   (has_other_reader || (target.mode() & ~granted_mode & (S_IRGRP | S_IROTH)) != 0);
  }
  if (!candidate.has_other_metadata) candidate.update = std::make_unique<FileMetadata>(std::move(metadata));
  return true;
}

Result<bool> FileSynchronizer::has_names_outside_target(const LinkCandidate& candidate) {
  const auto count = target_name_counts_.find(std::get<1>(candidate.identity.value()));
  if (count == target_name_counts_.end()) return true;  // It has got a link since the walk.
  std::call_once(count_flag_, [this] { count_target_names(); });
  const SyncName& name = candidate.names.front();  // Another part may have removed a name during the count.
  HLFS_TRY_ASSIGN(const TreeEntry target, get_child_entry(run_.target, name.parent->target, name.name));
  return target.attributes.link_count() > count->second;
}

// Unlike the walk, this includes the extra entries.
void FileSynchronizer::count_target_names() {
  const auto visit_directory = [this](const TreeDirectory& /*directory*/, const TreeEntry& /*entry*/,
                                      const std::vector<DirectoryEntry>& children) {
    for (const DirectoryEntry& child : children) {
      if (const auto count = target_name_counts_.find(child.file_id); count != target_name_counts_.end())
        ++count->second;
    }
  };
  const auto on_error = [this](const std::string& path, const Error& error) {
    if (!is_permanent(error.code)) run_.record_status({run_.root_paths.source, path}, Failure(error));
  };
  JobPool pool(run_.options.thread_count);  // The jobs of the run's pool wait for this count.
  walk_directories(run_.target, run_.root_paths.target, {visit_directory, on_error}, pool, run_.progress.is_canceled);
}

void FileSynchronizer::apply_group(LinkGroup group) {
  if (run_.is_stopped()) return;
  const LinkCandidate* kept = group.find_candidate();
  if (kept != nullptr && kept->is_deferred) return;
  std::vector<std::pair<SyncName, std::optional<FileIdentity>>> copies;
  for (LinkCandidate& candidate : group.candidates) {
    if (&candidate == kept) continue;
    for (SyncName& name : candidate.names) copies.emplace_back(std::move(name), candidate.identity);
  }
  std::optional<FileIdentity> linked_source = group.source_identity;
  if (kept != nullptr) {
    keep_candidate(*kept);
    const bool may_lose_name =
        kept->link_count > kept->names.size() && (run_.options.deletes_extra_entries || kept->is_contested);
    if (kept->update || kept->compared_change_time || !copies.empty() || may_lose_name) {  // Its change time advances.
      for (const SyncName& name : kept->names) run_.record_metadata_status(name.make_paths(), mark_copy(name, nullptr));
    }
    for (; kept->is_more_accessible && !copies.empty(); copies.pop_back()) {
      run_.record_status(copies.back().first.make_paths(),
                         make_error(ErrorCode::kBusy, "not linked, because {} is more accessible than the source",
                                    kept->names.front().make_target_path().path));
    }
    if (!copies.empty()) {
      run_.files.adopt_copy(group.source_identity, kept->names.front().make_target_path(), kept->identity.value(),
                            kept->names.size());
    }
  } else if (!copies.empty()) {  // The other names would occupy all threads while they wait for this copy.
    const auto& [name, replaced] = copies.back();
    const Status status = copy_name(name, replaced, std::nullopt);
    run_.record_status(name.make_paths(), status);
    if (!status) linked_source.reset();
    copies.pop_back();
  }
  for (auto& [name, replaced] : copies) {
    run_.add_job(std::move(name), [this, replaced, linked_source](const SyncName& job_name) {
      return copy_name(job_name, replaced, linked_source);
    });
  }
}

void FileSynchronizer::keep_candidate(const LinkCandidate& candidate) {
  const SyncName& first = candidate.names.front();
  Status status;
  if (candidate.has_other_metadata) {
    status = make_error(ErrorCode::kBusy,
                        "the target keeps other metadata than the source, because it has hard links outside the "
                        "target; change it yourself, sync a tree with all its names, or remove it to get a copy");
  } else if (candidate.update && !run_.options.is_dry_run) {
    status = run_.target.set_file_metadata(first.make_target_path(), candidate.identity.value(), *candidate.update);
  } else if (candidate.compared_change_time && !run_.options.is_dry_run) {
    status = record_comparison(candidate);
  }
  if (!status) return run_.record_metadata_status(first.make_paths(), status);
  for (const SyncName& name : candidate.names) {
    run_.record_action(candidate.update ? SyncAction::kUpdate : SyncAction::kKeep, name.make_target_path().path);
  }
}

// Renews the target's change time, so that later syncs need not compare the content again.
Status FileSynchronizer::record_comparison(const LinkCandidate& candidate) {
  const SyncName& name = candidate.names.front();
  HLFS_TRY_ASSIGN(const TreeEntry source, get_current_source(name));
  if (source.attributes.change_time() != candidate.compared_change_time) return {};
  HLFS_TRY_ASSIGN(const TreeEntry target, get_child_entry(run_.target, name.parent->target, name.name));
  const Status status = run_.target.set_file_metadata(name.make_target_path(), candidate.identity.value(),
                                                      {.mode = target.attributes.mode()});
  return !status && !is_permanent(status.error().code) ? status : Status();
}

// ---- Copies ----

Result<OpenEntry> FileSynchronizer::open_source_file(const SyncName& name) {
  HLFS_TRY_ASSIGN(OpenEntry source, run_.source.open_child(name.parent->source, name.name, FinalSymlink::kNoFollow));
  if (is_directory(source.attributes)) return make_error(ErrorCode::kBusy, "the source changed its type");
  return source;
}

// Returns the file that the next sync would find. A directory's handle follows its rename, whose time can then be
// earlier than the change time of a copy. An import does not depend on that time; see resolve_directory_origin.
Result<TreeEntry> FileSynchronizer::get_current_source(const SyncName& name) {
  if (!run_.source.is_local()) {
    Result<TreeEntry> entry = run_.source.get_entry(name.make_paths().source, FinalSymlink::kNoFollow);
    if (entry || !is_permanent(entry.error().code)) return entry;
  }
  return get_child_entry(run_.source, name.parent->source, name.name);
}

// Afterwards, each change of `source` gives it another change time.
void FileSynchronizer::wait_for_distinct_times(const TreeEntry& source) {
  const Timestamp change_time = source.attributes.change_time();
  if (!is_recent_change(change_time)) return;
  const Duration granularity = run_.source.get_time_granularity(change_time);
  const Duration age = std::chrono::system_clock::now().time_since_epoch() - Duration(change_time);
  std::this_thread::sleep_for(granularity - std::clamp(age, Duration(), granularity));
}

Status FileSynchronizer::copy_name(const SyncName& name, const std::optional<FileIdentity>& replaced,
                                   const std::optional<FileIdentity>& linked_source) {
  HLFS_TRY_ASSIGN(const OpenEntry source, open_source_file(name));
  return copy_file(name, source, replaced,
                   source.get_identity() == linked_source && source.attributes.link_count() > 1);
}

Status FileSynchronizer::copy_file(const SyncName& name, const OpenEntry& source,
                                   const std::optional<FileIdentity>& replaced, bool is_link) {
  const CopyPaths paths = name.make_paths();
  if (!run_.options.is_dry_run) {
    name.parent->is_modified = true;
    if (source.file && !is_link) wait_for_distinct_times(source);
    TargetContext context{.directory = &name.parent->target, .expects_new_file = !replaced};
    context.replacement =
        replaced ? Replacement{Replacement::Kind::kExaminedFile, *replaced} : Replacement{Replacement::Kind::kNoFile};
    HLFS_TRY(run_.files.copy_entry(source, paths, context));
    if (!is_link) HLFS_TRY(check_copied_source(name, source));
    run_.record_metadata_status(paths, mark_copy(name, &source));
  }
  run_.record_action(SyncAction::kCopy, paths.target);
  return {};
}

// Sets kComparisonXattr if the export of a later view could take the copy for current. `source` may be null.
Status FileSynchronizer::mark_copy(const SyncName& name, const TreeEntry* source) {
  if (!run_.options.later_views || run_.options.is_dry_run || is_revert()) return {};
  if (source == nullptr) {
    HLFS_TRY_ASSIGN(const TreeEntry entry, get_child_entry(run_.source, name.parent->source, name.name));
    return mark_copy(name, &entry);
  }
  if (!is_regular_file(source->attributes) || source->attributes.size() == 0) return {};
  HLFS_TRY_ASSIGN(const TreeEntry copy, get_child_entry(run_.target, name.parent->target, name.name));
  HLFS_TRY_ASSIGN(const bool has_similar_file,
                  run_.options.later_views->has_similar_file(run_.source, name.make_paths().source, *source,
                                                             copy.attributes, run_.progress));
  if (!has_similar_file) return {};
  const Status status =
      run_.target.set_file_metadata(name.make_target_path(), copy.get_identity(),
                                    {.mode = copy.attributes.mode(), .xattrs = {{kComparisonXattr, ""}}});
  if (status) return {};
  return make_error(status.error().code,
                    "the next export needs --verify, because the source has been replaced by a file of equal size and "
                    "modification time, and the copy cannot record that: {}",
                    describe_error(status.error()));
}

Status FileSynchronizer::check_copied_source(const SyncName& name, const TreeEntry& source) {
  HLFS_TRY_ASSIGN(const TreeEntry later, get_current_source(name));
  if (!seems_unchanged(source.attributes, later.attributes)) {
    run_.has_source_changed = true;
    return {};
  }
  if (!is_regular_file(source.attributes) || (later.get_identity() == source.get_identity() &&
                                              later.attributes.change_time() == source.attributes.change_time())) {
    return {};
  }
  // The copy's change time is later than this change, so no other sync would notice it. Usually it is a new hard link.
  HLFS_TRY_ASSIGN(const OpenEntry current,
                  run_.source.is_local() || later.get_identity() == source.get_identity()
                      ? open_source_file(name)
                      : run_.source.open_entry(name.make_paths().source, FinalSymlink::kNoFollow));
  HLFS_TRY_ASSIGN(const OpenEntry copy,
                  run_.target.open_child(name.parent->target, name.name, FinalSymlink::kNoFollow));
  if (current.file && copy.file && seems_unchanged(current.attributes, copy.attributes)) {
    HLFS_TRY_ASSIGN(const bool is_equal, has_equal_content(current, copy, run_.progress));
    if (is_equal) return {};
  }
  run_.has_source_changed = true;
  const FileTimes other_times{copy.attributes.access_time(),
                              source.attributes.modify_time() == 0 ? Duration(2s).count() : 0};
  return run_.target.set_file_metadata(name.make_target_path(), copy.get_identity(),
                                       {.mode = copy.attributes.mode(), .times = other_times});
}

}  // namespace hlfs
