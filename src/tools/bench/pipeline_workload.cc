// One run is 167 operations: 1 mkdir, 8 link, 16 create, 16 rename, 50 stat, 50 read and 1 list, then 24 unlink and
// 1 rmdir for the oldest run.
#include <algorithm>
#include <bitset>
#include <cmath>
#include <deque>

#include "bench/workloads.h"

namespace hlfs::bench {
namespace {

constexpr size_t kLinksPerRun = 8;
constexpr size_t kFilesPerRun = 16;
constexpr size_t kQueriesPerRun = 100;
constexpr size_t kOperationsPerRun = 3 + 2 * kLinksPerRun + 3 * kFilesPerRun + kQueriesPerRun;
constexpr size_t kRecentNameCount = 256;
constexpr double kZipfExponent = 1.1;

// Returns a rank below `count`, which is at most kRecentNameCount.
size_t draw_zipf_rank(RandomSource& random, size_t count) {
  static const auto kCumulativeWeights = [] {
    std::array<double, kRecentNameCount> weights{};
    double sum = 0;
    for (size_t rank = 0; rank < weights.size(); ++rank) weights[rank] = sum += std::pow(rank + 1, -kZipfExponent);
    return weights;
  }();
  const auto first = kCumulativeWeights.begin();
  return std::upper_bound(first, first + count - 1, random.generate_fraction() * first[count - 1]) - first;
}

class PipelineWorker final : public Worker {
 public:
  using Worker::Worker;

  Task<> verify_files() override {
    for (size_t index = index_; index < get_reference_count(); index += options_.worker_count) {
      co_await verify_file(shared_.references[index].file);
    }
    for (const ExpectedDirectory& run : archived_runs_) co_await verify_directory(run);
    for (const ExpectedDirectory& run : runs_) co_await verify_directory(run);
    for (const auto& [path, home] : tracked_files_) {
      const std::optional<FileLocation> location = co_await locate_file(path);
      if (!location) continue;
      generator_.add_to_counter(&BenchReport::tracked_file_count);
      if (location->home != home) generator_.add_to_counter(&BenchReport::moved_file_count);
    }
  }

 private:
  enum class RunKind : uint8_t { kArchived, kWarmup, kQueried };

  size_t get_reference_count() const override { return SharedState::kReferenceCount; }
  uint64_t get_cycle_length() const override { return kOperationsPerRun; }

  Task<> set_up() override {
    const uint64_t run_count = get_share_of((options_.preload_count + kFilesPerRun - 1) / kFilesPerRun);
    for (uint64_t index = 0; index < run_count; ++index) co_await create_run(RunKind::kArchived);
    for (const ExpectedDirectory& run : archived_runs_) {
      for (const ExpectedFile& file : run.files) {
        if (file.link_counters != nullptr || !options_.verifies) continue;
        const std::optional<FileLocation> location = co_await locate_file(file.path);
        if (location && location->holder == location->home) tracked_files_.emplace_back(file.path, location->home);
      }
    }
    for (uint32_t index = 0; index < options_.kept_run_count; ++index) co_await create_run(RunKind::kWarmup);
  }

  Task<> run_iteration() override {
    co_await create_run(RunKind::kQueried);
    if (runs_.size() <= options_.kept_run_count || is_stopped()) co_return;
    if (co_await delete_directory(runs_.front())) runs_.pop_front();
  }

  Task<> create_run(RunKind kind) {
    const bool is_archived = kind == RunKind::kArchived;
    const std::string path = fmt::format("{}/{}{}", home_path_, is_archived ? "archived" : "run", next_run_index_++);
    if (!co_await create_directory(path)) co_return;
    ExpectedDirectory& run = (is_archived ? archived_runs_ : runs_).emplace_back(ExpectedDirectory{path});
    for (std::bitset<SharedState::kReferenceCount> linked; linked.count() < kLinksPerRun && !is_stopped();) {
      const size_t index = draw_zipf_rank(random_, linked.size());
      if (linked[index]) continue;
      linked[index] = true;
      co_await link_reference(shared_.references[index], run, fmt::format("reference{}.fa", index));
    }
    for (size_t file_index = 0, query_index = 0; file_index < kFilesPerRun && !is_stopped(); ++file_index) {
      co_await publish_result(run, file_index, is_archived);
      const size_t query_count = kind == RunKind::kQueried ? (file_index + 1) * kQueriesPerRun / kFilesPerRun : 0;
      for (; query_index < query_count && !is_stopped(); ++query_index) co_await query_recent_file(query_index);
    }
    if (kind == RunKind::kQueried && !is_stopped()) co_await list_directory(run);
  }

  // Every other temporary name is random, so its rename misplaces the file. The archive has none of those.
  Task<> publish_result(ExpectedDirectory& run, size_t file_index, bool is_archived) {
    std::string path = fmt::format("{}/result{}_{}.bam", run.path, random_.generate_below(1'000'000), file_index);
    const std::string temporary_path = file_index % 2 == 0 || is_archived
                                           ? path + ".tmp"
                                           : fmt::format("{}/tmp{:08x}", run.path, random_.generate_below(1ULL << 32));
    ExpectedFile file =
        describe_file(temporary_path, is_archived ? options_.preload_size : select_new_file_sizes(random_), random_);
    bool has_succeeded = co_await create_file(file);
    if (has_succeeded) has_succeeded = co_await rename_file(temporary_path, path);
    if (has_succeeded) {
      file.path = std::move(path);
      run.files.push_back(std::move(file));
    } else {
      run.uncertain_paths.insert({temporary_path, path});
    }
  }

  // The rank is the recency among this worker's live names.
  Task<> query_recent_file(size_t query_index) {
    size_t name_count = 0;
    for (auto run = runs_.rbegin(); run != runs_.rend() && name_count < kRecentNameCount; ++run) {
      name_count += run->files.size();
    }
    if (name_count == 0) co_return;
    size_t rank = draw_zipf_rank(random_, std::min(name_count, kRecentNameCount));
    auto run = runs_.rbegin();
    for (; rank >= run->files.size(); ++run) rank -= run->files.size();
    const ExpectedFile& file = run->files.rbegin()[rank];
    if (query_index % 2 == 0) {
      co_await stat_file(file);
    } else {
      co_await read_file(file);
    }
  }

  Task<Result<FileLocation>> resolve_location(const std::string& path) {
    HLFS_CO_TRY_ASSIGN(const EntryName name, co_await get_writer().resolve_name(path));
    co_return co_await get_writer().get_client().locate_file(name);
  }

  Task<std::optional<FileLocation>> locate_file(const std::string& path) {
    co_await begin_operation(kStat);
    Result<FileLocation> location = co_await resolve_location(path);
    if (!finish_operation(path, location)) co_return std::nullopt;
    co_return std::move(*location);
  }

  std::deque<ExpectedDirectory> runs_;
  std::deque<ExpectedDirectory> archived_runs_;
  std::vector<std::pair<std::string, ShardId>> tracked_files_;
  uint64_t next_run_index_ = 0;
};

}  // namespace

std::unique_ptr<Worker> create_pipeline_worker(Generator& generator, uint32_t index) {
  return std::make_unique<PipelineWorker>(generator, index);
}

}  // namespace hlfs::bench
