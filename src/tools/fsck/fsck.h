// Read-only check of the invariants I1-I6 and of promise P5, from the stored rows. docs/reference/fsck.md lists the
// checks.
#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <string>
#include <tuple>

#include "common/result.h"
#include "fsck/fsck_report.h"
#include "proto/cluster_map.pb.h"
#include "rpc/rpc.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace hlfs {

struct FsckOptions {
  // Reads every byte of every blob on every replica, instead of testing for presence only.
  bool verify_content = false;
  // Compares the rows of each follower with those of its leader.
  bool compare_replicas = false;
  // For a rebuild: counts no blob copies, and reports the violations of a cluster that is not quiet, which may be
  // false.
  bool finds_suspects = false;
  // With finds_suspects: an outdated entry makes its file a suspect even if a repair is queued.
  bool distrusts_repairs = false;
  // With finds_suspects: fills FsckReport::lost_blobs for the shards with ShardRecord.awaits_rebuild.
  bool finds_lost_blobs = false;
  // After a restore, that search reads these blobs, or else all, and only looks up the others. By shard and id.
  std::optional<std::set<std::tuple<uint32_t, uint64_t, uint64_t>>> blobs_to_verify;
  // For the rebuild after a restore: instead of failing, it removes the names of the files that no replica has, and
  // keeps the files with lost blobs.
  bool accepts_missing_files = false;
  // How long to repeat the check while a shard has no leader or transactions are in progress.
  Duration quiet_timeout = 10s;
  // Each of at most three sorts spills to a file in `temporary_directory` above this size.
  size_t sort_memory_bytes = 128 << 20;
  std::string temporary_directory = "/var/tmp";
};

// Needs the administrator role, and an InspectionService on every server. Violations are part of the report. Fails
// with kUnreachable if a shard has no leader, and with kBusy if the cluster is not quiet, for all of `quiet_timeout`.
Task<Result<FsckReport>> check_file_system(Runtime& runtime, RpcEndpoint& rpc, proto::ClusterMap map,
                                           FsckOptions options = {});

}  // namespace hlfs
