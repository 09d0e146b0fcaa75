// Narrow layouts and their widening.
#include <set>

#include "layout/name_hash.h"
#include "simulation/scenarios/scenario.h"
#include "support/expected_events.h"

namespace hlfs::history {
namespace {

constexpr size_t kWideningEntryCount = 4;
constexpr uint64_t kWideningFileBytes = 100'000;

class NarrowScenario : public Scenario {
 protected:
  explicit NarrowScenario(size_t batch_row_count = ShardOptions().batch_row_count)
      : Scenario({.server_count = 8,
                  .server = {.cluster_id = 1,
                             .shard = {.wide_layout_shard_count = 0,
                                       .widening_entry_count = kWideningEntryCount,
                                       .widening_file_bytes = kWideningFileBytes,
                                       .batch_row_count = batch_row_count}}}) {}

  EntryName get_name(size_t index) const { return {directory_id_, fmt::format("file{}", index)}; }
  size_t count_narrow_buckets() {
    return BucketSet(cluster_.run_task(client_.get_client().get_attributes(directory_id_)).value().narrow_buckets())
        .get_bucket_count();
  }
  // Also expects that every file is on the holder of its name.
  size_t count_holders(size_t file_count) {
    std::set<ShardId> holders;
    for (size_t index = 0; index < file_count; ++index) {
      const FileLocation location = locate_file(get_name(index));
      EXPECT_EQ(location.home, location.holder) << index;
      holders.insert(location.holder);
    }
    return holders.size();
  }
  void create_files_concurrently(size_t file_count, const std::function<void()>& while_running = [] {}) {
    std::vector<PendingOutcome> outcomes;
    while (outcomes.size() < file_count) {
      outcomes.push_back(start_operation(client_, make_create(get_name(outcomes.size()))));
    }
    while_running();
    for (const PendingOutcome& outcome : outcomes) EXPECT_OK(wait_for_outcome(outcome));
  }
};

TEST_P(NarrowScenario, DirectoryIsNarrowUntilAHolderReachesTheLimit) {
  size_t file_count = 0;
  while (file_count < kWideningEntryCount) create_file(get_name(file_count++));
  EXPECT_EQ(count_narrow_buckets(), kBucketCount);
  // One more entry than this exceeds the limit on some holder.
  while (file_count <= kNarrowWidth * kWideningEntryCount) create_file(get_name(file_count++));
  simulator_.run_for(1s);
  EXPECT_LE(count_narrow_buckets(), file_count);
  while (file_count < 100) create_file(get_name(file_count++));
  EXPECT_EQ(count_holders(file_count), 8);
}

TEST_P(NarrowScenario, LargeFileWidensItsDirectory) {
  const FileId file_id = create_file(get_name(0), kWideningFileBytes - 2);
  expect_success(make_append(file_id, 1, 1));
  simulator_.run_for(1s);
  EXPECT_EQ(count_narrow_buckets(), kBucketCount);
  expect_success(make_append(file_id, 1, 2));
  simulator_.run_for(1s);
  EXPECT_EQ(count_narrow_buckets(), 1);
  EXPECT_EQ(count_holders(1), 1);
}

TEST_P(NarrowScenario, ConcurrentCreatesKeepFewNarrowBucketsAndMoveNoFile) {
  const ExpectedEvents events{"widening.new_entry_refused", "routing.narrow_buckets_fetched"};
  on_step_ = [&](const ProtocolStep& step) {
    // The background load moves files of its own.
    if (is_forced()) EXPECT_FALSE(step.name.starts_with("move.")) << step.name;
  };
  create_files_concurrently(200);
  EXPECT_LE(count_narrow_buckets(), 2 * kWideningEntryCount * kNarrowWidth);
  finish_rebalance();
  EXPECT_EQ(count_holders(200), 8);
}

TEST_P(NarrowScenario, WideningSurvivesPowerLossAndGrowth) {
  hold_step({directory_id_});
  create_files_concurrently(100, [this] {
    wait_for_step(10ms);
    interrupt_server(get_held_server());
    start_rebalance();
  });
  finish_rebalance();
  EXPECT_EQ(count_holders(100), 9);
}

TEST_P(NarrowScenario, NarrowDirectoryStillWidensAfterItsHandoff) {
  for (size_t index = 0; index < kWideningEntryCount; ++index) create_file({directory_id_, std::to_string(index)});
  start_rebalance(8);
  finish_rebalance();
  EXPECT_EQ(count_narrow_buckets(), kBucketCount);
  create_files_concurrently(200);
  EXPECT_EQ(count_holders(200), 16);
}

INSTANTIATE_TEST_SUITE_P(, NarrowScenario,
                         testing::Values(Timing{.seed = 1}, Timing{.seed = 2, .has_lazy_grants = true},
                                         Timing{.step = "widening.prepared"}, Timing{.step = "widening.committed"}),
                         get_timing_name);

// Each transaction of a handoff ends with the bucket of its first entry.
class SingleEntryHandoffScenario : public NarrowScenario {
 protected:
  SingleEntryHandoffScenario() : NarrowScenario(1) {}
};

INSTANTIATE_TEST_SUITE_P(, SingleEntryHandoffScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(SingleEntryHandoffScenario, HolderWithoutEmptyBucketTakesEntriesAfterTheWidening) {
  // The new owner of a partition adopts only its first bucket.
  std::vector<EntryName> names;
  for (Bucket bucket = 0; bucket < kBucketCount; bucket += kBucketCount / kNarrowWidth) {
    create_file(names.emplace_back(find_name(directory_id_, "first", [bucket](const EntryName& name) {
      return get_bucket(hash_name(name.directory_id, name.name)) == bucket;
    })));
  }
  start_rebalance(8);
  finish_rebalance();
  const ExpectedEvents events{"widening.committed"};
  for (const EntryName& name : names) {
    // These temporary names share the bucket of `name`.
    for (size_t index = 0; index < 2 * kWideningEntryCount; ++index) {
      create_file({directory_id_, fmt::format(".{}.a{:05}", name.name, index)});
    }
  }
}

}  // namespace
}  // namespace hlfs::history
