#pragma once

#include <memory>
#include <vector>

#include "client/types.h"
#include "common/result.h"

namespace hlfs {

class NameResolver;
class Session;

// One snapshot of a directory's entries, in hash order. Holds at most two pages for each shard of the directory.
class DirectoryListing {
 public:
  static Task<Result<std::unique_ptr<DirectoryListing>>> open(Session& session, NameResolver& names,
                                                              FileId directory_id);
  ~DirectoryListing();

  // The directory's attributes at the snapshot. Its times may be outdated.
  const Attributes& get_attributes() const;
  // Returns the next entries, or none at the end. One call at a time. Fails with kSnapshotExpired if a shard has lost
  // the snapshot, after a leader change or a long outage; a listing never continues from another snapshot.
  Task<Result<std::vector<DirectoryEntry>>> read_page();
  // Like read_page(), but consecutive entries come from different shards, so that concurrent operations on them spread
  // over the cluster. In hash order they would reach one shard at a time. Do not mix it with read_page().
  Task<Result<std::vector<DirectoryEntry>>> read_interleaved_page();

 private:
  struct State;

  explicit DirectoryListing(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace hlfs
