// Collects the names of each source file that has hard links in either tree, so that a sync decides them together.
#pragma once

#include "transfer/sync_run.h"

namespace hlfs {

// The names of a source file that lead to one file in the target.
struct LinkCandidate {
  enum class State : uint8_t { kUnknown, kUsable, kRejected };

  std::optional<FileIdentity> identity;  // Empty for the names that the target lacks.
  uint64_t link_count = 0;
  bool is_source_inode = false;  // The two files are versions of one file, in a snapshot and in the live tree.
  bool is_contested = false;     // Names of another source file lead to it too.
  // It has a rival, so an interrupted sync may have found it outdated, and renewed its change time by replacing a name.
  bool needs_comparison = false;
  bool may_be_replaced = false;  // Only its change time shows that no other source file has taken a name since.
  State state = State::kUnknown;
  std::vector<SyncName> names;

  // Set with kUsable.
  std::unique_ptr<FileMetadata> update;
  bool has_other_metadata = false;                // It needs an update that its names outside the target do not allow.
  bool is_deferred = false;                       // Only the second pass can decide about that update.
  bool is_more_accessible = false;                // That metadata lets somebody read it who cannot read the source.
  std::optional<Timestamp> compared_change_time;  // Of the source, if a change time has caused a content comparison.

  void require_comparison();
};

struct LinkGroup {
  FileIdentity source_identity;
  uint64_t name_count = 0;
  std::vector<LinkCandidate> candidates;  // The one whose replacement would separate most names is first.

  // Returns the first one that is not rejected, or null.
  LinkCandidate* find_candidate();
};

// Thread-safe.
class LinkGroupTable {
 public:
  // `candidate` has one name. Returns the group if that was the last name of the source file and of all its targets.
  std::optional<LinkGroup> add_name(const TreeEntry& source, LinkCandidate candidate);
  // Returns the groups with a name that the walk has not met, or with a target that they may share.
  std::vector<LinkGroup> take_groups();

 private:
  struct PendingGroup {
    uint64_t name_count = 0;
    std::map<std::optional<FileIdentity>, LinkCandidate> candidates;
  };

  static LinkGroup make_group(const FileIdentity& source_identity, PendingGroup pending);

  std::mutex mutex_;
  std::map<FileIdentity, PendingGroup> groups_;
};

// Of the usable candidates that `groups` prefer, rejects all but one for each target file. Returns the indexes of the
// groups that have lost theirs.
std::vector<size_t> reject_duplicate_candidates(std::vector<LinkGroup>& groups);

}  // namespace hlfs
