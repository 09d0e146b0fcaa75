#include "transfer/directory_snapshot.h"

#include <algorithm>

namespace hlfs {
namespace {

constexpr Duration kAttemptsTimeout = 1s;

// Calls `function` with each index below `count`, in parallel.
void run_for_each_index(JobPool& pool, size_t count, const std::function<void(size_t)>& function) {
  for (size_t index = 0; index < count; ++index) pool.add_job([&function, index] { function(index); });
  pool.finish_jobs();
}

std::vector<std::optional<Timestamp>> read_change_times(FileTree& tree, const std::vector<TreeDirectory>& directories,
                                                        JobPool& pool) {
  std::vector<std::optional<Timestamp>> times(directories.size());
  run_for_each_index(pool, directories.size(), [&](size_t index) {
    if (const auto entry = tree.get_directory_entry(directories[index])) times[index] = entry->attributes.change_time();
  });
  return times;
}

}  // namespace

// One listing is a snapshot. If no other directory has changed around it, all listings were current at its instant.
std::vector<std::optional<DirectorySnapshot>> take_common_snapshot(FileTree& tree,
                                                                   const std::vector<TreeDirectory>& directories,
                                                                   JobPool& pool) {
  const size_t count = directories.size();
  std::vector<std::optional<DirectorySnapshot>> snapshots(count);
  const auto deadline = std::chrono::steady_clock::now() + kAttemptsTimeout;
  do {
    const auto earlier_times = read_change_times(tree, directories, pool);
    Duration granularity{};
    for (const std::optional<Timestamp>& time : earlier_times) {
      if (time && is_recent_change(*time)) granularity = std::max(granularity, tree.get_time_granularity(*time));
    }
    if (count > 1) std::this_thread::sleep_for(granularity);
    run_for_each_index(pool, count, [&](size_t index) {
      snapshots[index].reset();
      if (!earlier_times[index]) return;
      if (auto entries = tree.list_entries(directories[index])) {
        snapshots[index] = DirectorySnapshot{*earlier_times[index], std::move(*entries)};
      }
    });
    const auto later_times = read_change_times(tree, directories, pool);
    size_t changed_count = 0;
    for (size_t index = 0; index < count; ++index) {
      if (snapshots[index] && later_times[index] != earlier_times[index]) ++changed_count;
    }
    if (changed_count <= 1) return snapshots;
  } while (std::chrono::steady_clock::now() < deadline);
  return std::vector<std::optional<DirectorySnapshot>>(count);
}

}  // namespace hlfs
