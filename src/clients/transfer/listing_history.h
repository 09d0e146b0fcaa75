// The listings of a tree are no snapshot: an entry that moves from an unlisted directory to a listed one is in neither.
// A copy therefore repeats passes over the directories, each of which lists the changed ones again, until the latest
// listings were all current at one instant (journal/one-copy-implementation.md).
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "transfer/copy_options.h"

namespace hlfs {

struct ListedDirectory {
  // These are constant.
  CopyPaths paths;
  FileIdentity identity;
  size_t operand_index = 0;
  const ListedDirectory* parent = nullptr;

  // Only ListingHistory uses the rest.
  int pass_index = 0;  // Of the latest visit.
  std::optional<Timestamp> change_time;
  bool needs_listing = true;        // Even if `change_time` is current.
  std::vector<size_t> name_hashes;  // Sorted. Of all listings.
  std::set<std::string> missing_names;
  std::vector<std::pair<std::string, ListedDirectory*>> subdirectories;
};

// Thread-safe, except where noted. Uses 16 bytes for each file.
class ListingHistory {
 public:
  // Returns a new record, or in a later pass the record of a directory that has been renamed.
  ListedDirectory& add_directory(const CopyPaths& paths, const FileIdentity& identity, size_t operand_index,
                                 ListedDirectory* parent, const std::string& name);
  // Returns nothing if this pass has visited `directory`, and otherwise the subdirectories of the earlier passes.
  std::optional<std::vector<std::pair<std::string, ListedDirectory*>>> begin_visit(ListedDirectory& directory);
  // Excludes `directory` from later passes, which would repeat its error.
  void end_visits(ListedDirectory& directory);
  // Returns false if the previous listing is current. Otherwise the caller lists the directory next.
  bool begin_listing(ListedDirectory& directory, Timestamp change_time);
  // Removes the entries that need no copy from `entries`. `change_time` was read before the listing.
  // Returns whether this is the first listing of `directory`.
  bool add_listing(ListedDirectory& directory, Timestamp change_time, std::vector<DirectoryEntry>& entries);

  // For a listed entry that was removed or renamed before its copy.
  void add_missing_entry(ListedDirectory& directory, const DirectoryEntry& entry, const CopyPaths& paths);
  // For a listed name that has been replaced. Its former file can have another name.
  void request_pass();
  void add_copied_entry(FileId listed_id, const TreeEntry& entry);
  // Whether an earlier pass has copied this file, which has one name.
  bool was_copied(FileId listed_id, const TreeEntry& entry) const;

  // These require that no job runs. Returns whether another pass is necessary, and starts it.
  bool finish_pass();
  // Returns a directory that has changed during the finished pass.
  const CopyPaths& get_changed_directory() const { return (*previous_changes_.begin())->paths; }
  // Returns the entries of the first pass that were copied under no name.
  std::vector<CopyPaths> get_removed_entries() const;

 private:
  struct MissingEntry {
    CopyPaths paths;
    int pass_index = 0;
  };

  std::mutex mutex_;
  int pass_index_ = 1;
  bool is_pass_requested_ = false;
  std::deque<ListedDirectory> directories_;
  std::map<FileIdentity, ListedDirectory*> earlier_directories_;
  std::set<const ListedDirectory*> changes_;  // The directories that are new or changed in this pass.
  std::set<const ListedDirectory*> previous_changes_;
  std::multimap<FileId, MissingEntry> missing_entries_;
  std::vector<size_t> earlier_file_hashes_;  // Sorted. Constant during a pass.
  std::vector<size_t> file_hashes_;
};

}  // namespace hlfs
