#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/hint_cache.h"
#include "rebalance/progress_estimate.h"
#include "rebalance/rebalance_limits.h"

namespace hlfs {

// While the map has a planned table, scans this shard's files, and sends the blobs of those that the table will move to
// their future homes. While other shards still do that, it sends those of the files that have appeared since, for which
// the table does not wait. It changes no file, so an omitted or misdirected copy costs only time.
class Precopier {
 public:
  Precopier(Shard& shard, RebalanceLimits& limits, ProgressMeter& meter);

  void add_to_report(proto::ShardReport& report) const;

 private:
  struct PendingBlock {
    std::string key;
    std::vector<proto::BlobReference> blobs;
  };

  struct IndexRange {
    LogIndex begin;
    LogIndex end;
  };

  struct DestinationFailure {
    Instant first_time;  // Since the last success.
    Error error;
  };

  Task<> follow_map();
  Task<> run_scans(ClusterMapHandle map);
  // Sends the files from `cursor` on that were created or have arrived within `range`. Returns their bytes.
  Task<uint64_t> run_scan(const proto::ClusterMap& map, std::string cursor, IndexRange range);
  // Returns the first block with blobs from `cursor` on, or nullopt after the last file.
  Task<std::optional<PendingBlock>> find_next_block(std::string cursor);
  Task<std::optional<ShardId>> predict_holder(const proto::LayoutTable& table, NameInDirectory name);
  // Returns nullopt unless the file is expected to move to a new shard.
  Task<std::optional<ShardId>> predict_destination(const proto::ClusterMap& map, FileId file_id, IndexRange range);
  Task<> send_block(ShardId destination, PendingBlock block, ScopeGuard transfer);
  bool is_abandoned(ShardId destination) const;
  void save_progress(const std::string& cursor);

  Shard& shard_;
  RebalanceLimits& limits_;
  ProgressMeter& meter_;
  proto::PrecopyProgress progress_;
  size_t unpaced_bytes_ = 0;           // Scanned since the last pause.
  std::set<std::string> active_keys_;  // Of the blocks that are being sent.
  HintCache<FileId, proto::Attributes> directories_{1024};
  std::map<ShardId, DestinationFailure> failures_;
  TaskScope tasks_;
};

}  // namespace hlfs
