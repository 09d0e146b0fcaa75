#include "transfer/listing_history.h"

#include <algorithm>
#include <boost/container_hash/hash.hpp>

namespace hlfs {
namespace {

// False for a followed symlink, whose file also has its own name.
bool is_only_name(FileId listed_id, const TreeEntry& entry) {
  return !is_directory(entry.attributes) && entry.attributes.link_count() == 1 &&
         get_file_id(entry.attributes) == listed_id;
}

}  // namespace

ListedDirectory& ListingHistory::add_directory(const CopyPaths& paths, const FileIdentity& identity,
                                               size_t operand_index, ListedDirectory* parent, const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto earlier = earlier_directories_.find(identity);
  const bool is_renamed =
      earlier != earlier_directories_.end() && earlier->second->paths.is_only_traversed == paths.is_only_traversed;
  ListedDirectory& directory =
      is_renamed ? *earlier->second : directories_.emplace_back(paths, identity, operand_index, parent);
  if (parent != nullptr) {
    parent->subdirectories[name] = &directory;
    if (ListedDirectory* owner = is_renamed ? nullptr : std::exchange(parent->target_owners[name], &directory)) {
      owner->has_successor = true;
      directory.predecessor = owner;
    }
  }
  if (!is_renamed && directories_.size() > 1) mark_inconsistent(directory);  // One listing is a snapshot.
  return directory;
}

void ListingHistory::detach_directory(const TreeDirectory& parent_handle, ListedDirectory& parent,
                                      const std::string& name, const ListedDirectory& directory) {
  const std::lock_guard lock(mutex_);
  if (parent.subdirectories[name] == &directory) {  // Otherwise this pass has listed its successor.
    parent.subdirectories.erase(name);
    parent.pending_names.insert(name);
  }
  busy_directories_.insert_or_assign(&parent, parent_handle);
  mark_inconsistent(parent);
}

std::optional<ListedDirectory::Subdirectories> ListingHistory::begin_visit(ListedDirectory& directory) {
  const std::lock_guard lock(mutex_);
  if (directory.pass_index >= pass_index_) return std::nullopt;
  directory.pass_index = pass_index_;
  return directory.subdirectories;
}

void ListingHistory::end_visits(ListedDirectory& directory) {
  const std::lock_guard lock(mutex_);
  directory.pass_index = std::numeric_limits<int>::max();
}

Result<ListingHistory::Listing> ListingHistory::list_new_entries(FileTree& source, const TreeDirectory& handle,
                                                                 ListedDirectory& directory, Timestamp change_time) {
  std::unique_lock lock(mutex_);
  const bool is_recent = is_recent_change(change_time);
  if (is_recent) time_granularity_ = std::max(time_granularity_, source.get_time_granularity(change_time));
  if (auto snapshot = snapshots_.extract(&directory)) {
    directory.needs_listing = true;
    return add_listing(handle, directory, std::move(snapshot.mapped()), true);
  }
  const bool is_unchanged = directory.change_time == change_time;
  if (!std::exchange(directory.needs_listing, is_recent) && is_unchanged && directory.pending_names.empty()) {
    return Listing();
  }
  lock.unlock();
  DirectorySnapshot snapshot{change_time};
  HLFS_TRY_ASSIGN(snapshot.entries, source.list_entries(handle));
  bool has_changed_since = false;
  if (is_unchanged) {
    HLFS_TRY_ASSIGN(const TreeEntry later, source.get_directory_entry(handle));
    has_changed_since = later.attributes.change_time() != change_time;
  }
  lock.lock();
  if (has_changed_since) mark_inconsistent(directory);
  return add_listing(handle, directory, std::move(snapshot), false);
}

Result<ListingHistory::Listing> ListingHistory::add_listing(const TreeDirectory& handle, ListedDirectory& directory,
                                                            DirectorySnapshot snapshot, bool is_common_snapshot) {
  Listing listing{.change_time = snapshot.change_time, .is_first = !directory.change_time};
  auto& files = directory.files;
  const auto earlier_count = std::ssize(files);
  for (DirectoryEntry& entry : snapshot.entries) {
    const size_t name_hash = std::hash<std::string>()(entry.name);
    const auto earlier_end = files.begin() + earlier_count;
    const auto earlier = std::lower_bound(files.begin(), earlier_end, std::pair(name_hash, FileId(0)));
    const bool is_replacement = earlier != earlier_end && earlier->first == name_hash;
    const bool is_pending = directory.pending_names.erase(entry.name) > 0;
    if (!is_replacement) {
      files.emplace_back(name_hash, entry.file_id);
    } else if (earlier->second != entry.file_id) {
      add_replaced_file(std::exchange(earlier->second, entry.file_id));
    } else if (!is_pending) {
      continue;
    }
    listing.entries.push_back({std::move(entry), is_replacement});
  }
  std::ranges::sort(files);
  if (directory.has_successor && !listing.entries.empty()) {
    return make_error(ErrorCode::kBusy, "the directory was renamed during the copy, and another one has its target");
  }
  // A directory with all entries of its predecessor is often the same one: overlayfs can change an identity.
  if (listing.is_first && directory.predecessor != nullptr) {
    if (!std::ranges::includes(files, directory.predecessor->files)) {
      return make_error(ErrorCode::kBusy, "the directory was replaced during the copy, which has its old version");
    }
    directory.target_owners = directory.predecessor->target_owners;
  }
  const bool has_changed = directory.change_time != snapshot.change_time || !listing.entries.empty();
  if (pass_index_ > 1 && (has_changed || is_common_snapshot)) {
    busy_directories_.insert_or_assign(&directory, handle);
    if (!is_common_snapshot) mark_inconsistent(directory);
  }
  directory.change_time = snapshot.change_time;
  return listing;
}

bool ListingHistory::has_copy(FileId file_id) const {
  return std::ranges::binary_search(earlier_files_, file_id, {}, &std::pair<FileId, size_t>::first);
}

void ListingHistory::add_replaced_file(FileId file_id) {
  replaced_ids_.insert(file_id);
  if (uncopied_ids_) uncopied_ids_->insert(file_id);
  while (const auto skipped = skipped_entries_.extract(file_id)) {
    const auto& [directory, name] = skipped.mapped();
    directory->pending_names.insert(name);
    mark_inconsistent(*directory);
  }
}

void ListingHistory::add_missing_entry(const TreeDirectory& handle, ListedDirectory& directory,
                                       const DirectoryEntry& entry, const CopyPaths& paths, bool is_replaced) {
  const std::lock_guard lock(mutex_);
  directory.pending_names.insert(entry.name);
  busy_directories_.insert_or_assign(&directory, handle);
  missing_ids_.insert(entry.file_id);
  last_changed_directory_ = &directory;
  if (is_replaced && has_copy(entry.file_id)) add_replaced_file(entry.file_id);
  if (pass_index_ == 1 && !is_replaced) removed_entries_.emplace(entry.file_id, paths);
  if (entry.type == proto::FILE_TYPE_DIRECTORY) mark_inconsistent(directory);
}

void ListingHistory::request_pass(const ListedDirectory& directory) {
  const std::lock_guard lock(mutex_);
  mark_inconsistent(directory);
}

void ListingHistory::mark_inconsistent(const ListedDirectory& directory) {
  is_consistent_ = false;
  last_changed_directory_ = &directory;
}

void ListingHistory::add_copied_entry(FileId listed_id, const TreeEntry& entry) {
  const std::lock_guard lock(mutex_);
  copied_files_.emplace_back(listed_id, is_only_name(listed_id, entry) ? boost::hash_value(entry.get_identity()) : 0);
}

bool ListingHistory::skip_copied_entry(ListedDirectory& directory, const DirectoryEntry& listed,
                                       const TreeEntry& entry) {
  const std::pair file(listed.file_id, boost::hash_value(entry.get_identity()));
  if (!is_only_name(listed.file_id, entry) || !std::ranges::binary_search(earlier_files_, file)) return false;
  const std::lock_guard lock(mutex_);
  if (replaced_ids_.contains(listed.file_id)) return false;
  skipped_entries_.emplace(listed.file_id, std::pair(&directory, listed.name));
  return true;
}

bool ListingHistory::finish_pass() {
  std::ranges::copy(std::exchange(copied_files_, {}), std::back_inserter(earlier_files_));
  std::ranges::sort(earlier_files_);
  std::set<FileId> missing_ids = std::exchange(missing_ids_, {});
  if (!std::exchange(is_consistent_, true)) return true;
  if (uncopied_ids_) std::erase_if(missing_ids, [&](FileId id) { return !uncopied_ids_->contains(id); });
  uncopied_ids_ = std::move(missing_ids);
  return !uncopied_ids_->empty();
}

void ListingHistory::begin_pass(FileTree& source, JobPool& pool) {
  ++pass_index_;
  for (ListedDirectory& directory : directories_) earlier_directories_.emplace(directory.identity, &directory);
  // From now on, each change of a listed directory gives it another ctime than the previous pass has read.
  std::this_thread::sleep_for(std::exchange(time_granularity_, {}));
  std::vector<TreeDirectory> handles;
  handles.reserve(busy_directories_.size());
  for (const auto& [directory, handle] : busy_directories_) handles.push_back(handle);
  auto snapshots = take_common_snapshot(source, handles, pool);
  snapshots_.clear();
  auto snapshot = snapshots.begin();
  for (const auto& [directory, handle] : std::exchange(busy_directories_, {})) {
    if (*snapshot) snapshots_.emplace(directory, std::move(**snapshot));
    ++snapshot;
  }
}

std::vector<CopyPaths> ListingHistory::get_removed_entries() const {
  std::vector<CopyPaths> removed_entries;
  for (const auto& [file_id, paths] : removed_entries_) {
    if (!has_copy(file_id)) removed_entries.push_back(paths);
  }
  return removed_entries;
}

}  // namespace hlfs
