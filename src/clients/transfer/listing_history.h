// The listings of a tree are no snapshot: an entry that moves from an unlisted directory to a listed one is in neither.
// A copy therefore repeats passes over the directories. A pass is consistent if all listings were current at one
// instant: the busy directories have a common snapshot from the start of the pass, and no other one has changed.
// journal/one-copy-implementation.md has the argument.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "transfer/copy_options.h"
#include "transfer/directory_snapshot.h"

namespace hlfs {

struct ListedDirectory {
  using Subdirectories = std::map<std::string, ListedDirectory*>;

  // These are constant.
  CopyPaths paths;
  FileIdentity identity;
  size_t operand_index = 0;
  const ListedDirectory* parent = nullptr;

  // Only ListingHistory uses the rest.
  int pass_index = 0;  // Of the latest visit.
  std::optional<Timestamp> change_time;
  bool needs_listing = true;                     // Even if `change_time` is current.
  std::vector<std::pair<size_t, FileId>> files;  // The latest file of each listed name, sorted by the name's hash.
  std::set<std::string> pending_names;           // The next listing returns them again.
  Subdirectories subdirectories;                 // By their current names.
  Subdirectories target_owners;                  // By the names of their targets.
  const ListedDirectory* predecessor = nullptr;  // The earlier directory with this target.
  bool has_successor = false;
};

// Thread-safe, except where noted. Uses 32 bytes for each file.
class ListingHistory {
 public:
  struct NewEntry {
    DirectoryEntry listed;
    bool is_replacement = false;  // The name has been listed for another file.
  };

  struct Listing {
    std::vector<NewEntry> entries;
    Timestamp change_time = 0;
    bool is_first = false;
  };

  // Returns a new record, or in a later pass the record of a directory that has been renamed.
  ListedDirectory& add_directory(const CopyPaths& paths, const FileIdentity& identity, size_t operand_index,
                                 ListedDirectory* parent, const std::string& name);
  // For a subdirectory that no longer has `name`.
  void detach_directory(const TreeDirectory& parent_handle, ListedDirectory& parent, const std::string& name,
                        const ListedDirectory& directory);
  // Returns nothing if this pass has visited `directory`, and otherwise the subdirectories of the earlier passes.
  std::optional<ListedDirectory::Subdirectories> begin_visit(ListedDirectory& directory);
  // Excludes `directory` from later passes, which would repeat its error.
  void end_visits(ListedDirectory& directory);

  // Returns the entries that need a copy. `change_time` was read during this pass. Lists the directory unless this
  // pass has its snapshot or its previous listing is current. Fails with kBusy if its target has another's entries.
  Result<Listing> list_new_entries(FileTree& source, const TreeDirectory& handle, ListedDirectory& directory,
                                   Timestamp change_time);
  // For a listed entry that was removed, renamed or replaced before its copy.
  void add_missing_entry(const TreeDirectory& handle, ListedDirectory& directory, const DirectoryEntry& entry,
                         const CopyPaths& paths, bool is_replaced);
  // Makes this pass inconsistent.
  void request_pass(const ListedDirectory& directory);
  void add_copied_entry(FileId listed_id, const TreeEntry& entry);
  // Returns whether an earlier pass has copied this file, which has one name. If that copy is replaced later, a listing
  // returns `listed` again.
  bool skip_copied_entry(ListedDirectory& directory, const DirectoryEntry& listed, const TreeEntry& entry);

  // The rest requires that no job runs. Returns whether another pass is necessary.
  bool finish_pass();
  // Returns a directory that has made it necessary.
  const CopyPaths& get_changed_directory() const { return last_changed_directory_->paths; }
  void begin_pass(FileTree& source, JobPool& pool);
  // Returns the entries of the first pass that were copied under no name.
  std::vector<CopyPaths> get_removed_entries() const;

 private:
  Result<Listing> add_listing(const TreeDirectory& handle, ListedDirectory& directory, DirectorySnapshot snapshot,
                              bool is_common_snapshot);
  bool has_copy(FileId file_id) const;  // From an earlier pass.
  void add_replaced_file(FileId file_id);
  void mark_inconsistent(const ListedDirectory& directory);

  std::mutex mutex_;
  std::deque<ListedDirectory> directories_;
  std::map<FileIdentity, ListedDirectory*> earlier_directories_;
  std::vector<std::pair<FileId, size_t>> earlier_files_;  // With the hashes of their identities. Sorted.
  std::set<FileId> replaced_ids_;                         // Their copies may have been overwritten.
  std::multimap<FileId, std::pair<ListedDirectory*, std::string>> skipped_entries_;
  std::multimap<FileId, CopyPaths> removed_entries_;
  // The files that each consistent pass has listed but not copied. Only they can have been in the sources throughout.
  std::optional<std::set<FileId>> uncopied_ids_;
  const ListedDirectory* last_changed_directory_ = nullptr;

  // Of the current pass.
  int pass_index_ = 1;
  bool is_consistent_ = true;
  Duration time_granularity_{};  // Of the directories that have changed recently.
  std::set<FileId> missing_ids_;
  std::vector<std::pair<FileId, size_t>> copied_files_;
  std::map<const ListedDirectory*, DirectorySnapshot> snapshots_;
  std::map<const ListedDirectory*, TreeDirectory> busy_directories_;  // The next pass starts with their snapshot.
};

}  // namespace hlfs
