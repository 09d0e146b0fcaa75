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
  if (parent != nullptr) parent->subdirectories.emplace_back(name, &directory);
  return directory;
}

std::optional<std::vector<std::pair<std::string, ListedDirectory*>>> ListingHistory::begin_visit(
    ListedDirectory& directory) {
  const std::lock_guard lock(mutex_);
  if (directory.pass_index >= pass_index_) return std::nullopt;
  directory.pass_index = pass_index_;
  return directory.subdirectories;
}

void ListingHistory::end_visits(ListedDirectory& directory) {
  const std::lock_guard lock(mutex_);
  directory.pass_index = std::numeric_limits<int>::max();
}

bool ListingHistory::begin_listing(ListedDirectory& directory, Timestamp change_time) {
  const std::lock_guard lock(mutex_);
  return std::exchange(directory.needs_listing, is_recent_change(change_time)) || directory.change_time != change_time;
}

bool ListingHistory::add_listing(ListedDirectory& directory, Timestamp change_time,
                                 std::vector<DirectoryEntry>& entries) {
  const std::hash<std::string> hash_name;
  const std::lock_guard lock(mutex_);
  std::erase_if(entries, [&](const DirectoryEntry& entry) {
    return std::ranges::binary_search(directory.name_hashes, hash_name(entry.name)) &&
           directory.missing_names.erase(entry.name) == 0 && !missing_entries_.contains(entry.file_id);
  });
  for (const DirectoryEntry& entry : entries) directory.name_hashes.push_back(hash_name(entry.name));
  std::ranges::sort(directory.name_hashes);
  if (directory.change_time != change_time || !entries.empty()) changes_.insert(&directory);
  return !std::exchange(directory.change_time, change_time).has_value();
}

void ListingHistory::add_missing_entry(ListedDirectory& directory, const DirectoryEntry& entry,
                                       const CopyPaths& paths) {
  const std::lock_guard lock(mutex_);
  directory.missing_names.insert(entry.name);
  directory.needs_listing = true;
  missing_entries_.emplace(entry.file_id, MissingEntry{paths, pass_index_});
  is_pass_requested_ = true;
}

void ListingHistory::request_pass() {
  const std::lock_guard lock(mutex_);
  is_pass_requested_ = true;
}

void ListingHistory::add_copied_entry(FileId listed_id, const TreeEntry& entry) {
  const std::lock_guard lock(mutex_);
  if (pass_index_ > 1) missing_entries_.erase(listed_id);
  if (is_only_name(listed_id, entry)) file_hashes_.push_back(boost::hash_value(entry.get_identity()));
}

bool ListingHistory::was_copied(FileId listed_id, const TreeEntry& entry) const {
  return is_only_name(listed_id, entry) &&
         std::ranges::binary_search(earlier_file_hashes_, boost::hash_value(entry.get_identity()));
}

bool ListingHistory::finish_pass() {
  // One listing is a snapshot. If no other directory has changed around it, all listings were current at its instant.
  const bool is_consistent =
      changes_.empty() || (changes_.size() == 1 && (pass_index_ == 1 || changes_ == previous_changes_));
  if (!std::exchange(is_pass_requested_, false) && is_consistent) return false;
  previous_changes_ = std::exchange(changes_, {});
  std::ranges::copy(std::exchange(file_hashes_, {}), std::back_inserter(earlier_file_hashes_));
  std::ranges::sort(earlier_file_hashes_);
  for (ListedDirectory& directory : directories_) earlier_directories_.emplace(directory.identity, &directory);
  ++pass_index_;
  return true;
}

std::vector<CopyPaths> ListingHistory::get_removed_entries() const {
  std::vector<CopyPaths> removed_entries;
  for (const auto& [file_id, entry] : missing_entries_) {
    if (entry.pass_index == 1) removed_entries.push_back(entry.paths);
  }
  return removed_entries;
}

}  // namespace hlfs
