#include "admin/rebalance_progress.h"

#include <algorithm>
#include <array>

#include "layout/layout_table.h"

namespace hlfs {
namespace {

// The messages and log writes of an inode's move take about as long as the transfer of this many bytes.
constexpr double kEquivalentBytesPerInode = 32 << 10;
// Until they are measured: the handoffs and moves of one server under load, and the time until they start and end.
constexpr double kAssumedStepsPerSecond = 200;
constexpr double kAssumedOverheadSeconds = 10;
constexpr uint64_t kMinimumMovesPerServer = 100;

double estimate_step_seconds(const proto::LayoutTable& table, double step_count) {
  return kAssumedOverheadSeconds + step_count / static_cast<double>(count_owners(table)) / kAssumedStepsPerSecond;
}

// Format 1 has queued files without their sizes. Its state has none of the fields that such an enqueue now changes.
uint64_t estimate_unrecorded_bytes(const proto::ShardState& state) {
  if (state.layout_misplaced_bytes() != 0 || state.undiscovered_count() != 0 || state.undiscovered_bytes() != 0 ||
      state.file_count() <= 0) {
    return 0;
  }
  return state.data_bytes() / state.file_count() * std::min(state.layout_misplaced_count(), state.file_count());
}

void summarize_precopy(const proto::ClusterMap& map, const std::vector<const proto::ShardReport*>& reports,
                       RebalanceStatus& status) {
  double inode_count = 0;
  double byte_count = 0;
  double directory_count = 0;
  double bytes_per_second = 0;
  for (const proto::ShardReport* report : reports) {
    const proto::ShardState& state = report->state();
    const double fraction =
        compute_lost_fraction(*map.tables().rbegin(), map.planned_table(), ShardId{report->shard()});
    inode_count += fraction * static_cast<double>(state.file_count() + state.directory_count());
    byte_count += fraction * static_cast<double>(state.data_bytes());
    directory_count += static_cast<double>(state.directory_count());
    bytes_per_second += report->layout_work_rates().bytes_per_second();
  }
  status.remaining_file_count = static_cast<uint64_t>(inode_count);
  status.remaining_bytes = std::max(static_cast<uint64_t>(byte_count), status.precopied_bytes);
  if (status.state != "running" || bytes_per_second < 1) return;
  status.eta_seconds = static_cast<double>(status.remaining_bytes - status.precopied_bytes) / bytes_per_second +
                       estimate_step_seconds(*map.tables().rbegin(), inode_count + directory_count);
}

proto::Bottleneck find_main_bottleneck(const std::vector<const proto::ShardReport*>& reports) {
  std::array<size_t, proto::Bottleneck_ARRAYSIZE> shard_counts{};
  for (const proto::ShardReport* report : reports) {
    const proto::Bottleneck bottleneck = report->bottleneck();
    if (bottleneck != proto::BOTTLENECK_NONE && proto::Bottleneck_IsValid(bottleneck)) ++shard_counts[bottleneck];
  }
  return static_cast<proto::Bottleneck>(std::ranges::max_element(shard_counts) - shard_counts.begin());
}

}  // namespace

void summarize_progress(const proto::ClusterMap& map, const std::vector<const proto::ShardReport*>& reports,
                        RebalanceStatus& status) {
  for (const proto::ShardReport* report : reports) status.precopied_bytes += report->state().precopied_bytes();
  if (status.state == "running") status.bottleneck = find_main_bottleneck(reports);
  status.is_precopying = map.has_planned_table();
  if (status.is_precopying) return summarize_precopy(map, reports, status);
  // The handoff of a directory misplaces inodes on other shards than its home.
  const bool has_handoffs = std::ranges::any_of(reports, &proto::ShardReport::has_outdated_directories);
  int64_t inode_count = 0;
  int64_t byte_count = 0;
  int64_t directory_count = 0;
  // The errors of the shards' estimates cancel in these sums.
  int64_t undiscovered_count = 0;
  int64_t undiscovered_bytes = 0;
  double equivalent_bytes_per_second = 0;
  double directories_per_second = 0;
  for (const proto::ShardReport* report : reports) {
    const proto::ShardState& state = report->state();
    inode_count += state.layout_misplaced_count();
    byte_count += state.layout_misplaced_bytes();
    if (state.adopted_epoch() != status.epoch) continue;
    status.moved_file_count += state.moved_file_count();
    status.moved_bytes += state.moved_bytes();
    undiscovered_count += state.undiscovered_count();
    undiscovered_bytes += state.undiscovered_bytes();
    if (report->has_outdated_directories()) directory_count += std::max<int64_t>(state.outdated_directory_count(), 1);
    const proto::LayoutWorkRates& rates = report->layout_work_rates();
    equivalent_bytes_per_second += rates.bytes_per_second() + kEquivalentBytesPerInode * rates.inodes_per_second();
    directories_per_second += rates.directories_per_second();
  }
  if (has_handoffs) {
    inode_count += std::max<int64_t>(undiscovered_count, 0);
    byte_count += std::max<int64_t>(undiscovered_bytes, 0);
  }
  status.remaining_file_count = inode_count;
  status.remaining_bytes = byte_count;
  // The measured rates omit these bytes, so eta_seconds must omit them too.
  for (const proto::ShardReport* report : reports) status.remaining_bytes += estimate_unrecorded_bytes(report->state());
  if (status.state != "running" || inode_count + directory_count == 0) return;
  // Directly after a precopy, the rates cover too few moves.
  if (status.precopied_bytes > status.remaining_bytes / 4 * 3 &&
      status.moved_file_count < kMinimumMovesPerServer * map.servers_size()) {
    status.eta_seconds =
        estimate_step_seconds(*map.tables().rbegin(), static_cast<double>(inode_count + directory_count));
    return;
  }
  if (equivalent_bytes_per_second < 1) return;
  const double equivalent_bytes =
      static_cast<double>(byte_count) + kEquivalentBytesPerInode * static_cast<double>(inode_count);
  status.eta_seconds = equivalent_bytes / equivalent_bytes_per_second;
  // Handoffs run beside the moves. A low rate means large directories, whose moves take longer than their handoffs.
  if (directories_per_second < 1) return;
  status.eta_seconds = std::max(*status.eta_seconds, static_cast<double>(directory_count) / directories_per_second);
}

}  // namespace hlfs
