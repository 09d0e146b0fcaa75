// The three derivations of a rebuild. Each reads the current views of one file, and edits them into what the
// authoritative rows imply. The caller commits the edits, and repeats the call until it makes none. kStaleEntry means
// that the rows have changed between two reads.
#pragma once

#include <map>
#include <span>

#include "fsck/lost_found.h"

namespace hlfs::fsck {

// What a rebuild keeps about one file between its transactions.
struct FileRebuild {
  FileId file_id;
  SuspectFile suspect;
  bool needs_lost_found = false;                     // Set by a plan that got no LostFound, and has left work undone.
  std::map<std::string, ReportedName> saved_copies;  // By the serialized FileView::Copy.
};

// Leaves one inode, and derives the forward row from it. Adds names to `file.suspect`.
Task<Status> plan_home(ViewTransaction& transaction, FileRebuild& file, LostFound* lost_found);

// Derives the ranges of a directory from the grants of its inode, which is unique. Appends the entries that it erases
// to `erased_entries`: plan_entries() must follow for their files.
Task<Status> plan_ranges(ViewTransaction& transaction, const FileRebuild& directory,
                         std::vector<proto::NamedEntry>& erased_entries);

// Derives the entries of `names` from the name set. The inodes and ranges of their directories must be consistent.
Task<Status> plan_entries(ViewTransaction& transaction, FileRebuild& file, std::span<const ReportedName> names,
                          LostFound* lost_found);

}  // namespace hlfs::fsck
