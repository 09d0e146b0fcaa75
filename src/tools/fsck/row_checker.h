#pragma once

#include <cstdint>

#include "fsck/external_sorter.h"
#include "fsck/fsck_report.h"
#include "fsck/shard_checker.h"
#include "proto/cluster_map.pb.h"

namespace hlfs::fsck {

// Checks the rows of all shards, without any I/O but that of its sorts. `map` and `report` must outlive it.
class RowChecker {
 public:
  RowChecker(const proto::ClusterMap& map, const SortOptions& options, FsckReport& report)
      : map_(map), options_(options), report_(report), file_facts_(options), blob_facts_(options) {}

  // The checkers of different shards may be used in any interleaving.
  ShardChecker create_shard_checker(uint32_t shard) {
    return {shard, map_.snapshot_catalog(), report_, file_facts_, blob_facts_};
  }
  // Runs the second pass, after every shard's checker has finished. Fails only if a sort does.
  Status finish(bool distrusts_repairs = false);

 private:
  Status check_blob_references();
  // Takes a BlobSource::kForward fact, and the row of its target, which may be null.
  void check_forward(std::string_view key, std::string_view value, const proto::RetainedBlob* target);

  const proto::ClusterMap& map_;
  SortOptions options_;
  FsckReport& report_;
  ExternalSorter file_facts_;
  ExternalSorter blob_facts_;
};

}  // namespace hlfs::fsck
