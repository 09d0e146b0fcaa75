#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <vector>

#include "client/directory_listing.h"
#include "client/name_resolver.h"

namespace hlfs {

// Opens listings. When a client lists a subdirectory of a directory that it has just listed, as find, ls -R and rm -r
// do, this leases the listing with the attributes of its files, and prefetches those of the neighboring directories.
class TreePrefetcher {
 public:
  TreePrefetcher(Session& session, NameResolver& names) : session_(session), names_(names) {}

  Task<Result<std::unique_ptr<DirectoryListing>>> open_listing(FileId directory_id);

 private:
  // The subdirectories that one listing has returned, in its order.
  struct Siblings {
    std::vector<FileId> directory_ids;
    size_t prefetched_count = 0;
    Instant last_use;
  };
  struct Position {
    std::shared_ptr<Siblings> siblings;
    size_t index = 0;
  };

  std::optional<Position> find_position(FileId directory_id);
  void add_sibling(const std::shared_ptr<Siblings>& siblings, FileId directory_id);
  void prefetch_siblings(Siblings& siblings, size_t first_index);
  // Fetches `level_count` levels, of which the directory is the first.
  void start_fetch(FileId directory_id, int level_count);
  void prefetch_subdirectories(FileId directory_id, int level_count);
  Task<> fetch_listing(FileId directory_id, int level_count, std::shared_ptr<Notifier> finished);
  Task<> lease_listing(FileId directory_id);

  Session& session_;
  NameResolver& names_;
  HintCache<FileId, Position> positions_{1 << 13};
  boost::unordered_flat_map<FileId, std::shared_ptr<Notifier>> fetches_;  // In progress.
  TaskScope tasks_;
};

}  // namespace hlfs
