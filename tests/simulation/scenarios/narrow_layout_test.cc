// Narrow layouts and their widening.
#include <set>

#include "layout/name_hash.h"
#include "layout/narrow_layout.h"
#include "simulation/scenarios/scenario.h"
#include "support/expected_events.h"

namespace hlfs::history {
namespace {

constexpr size_t kWideningEntryCount = 4;
constexpr uint64_t kWideningBytes = 100'000;
constexpr size_t kHotRequestCount = 20;

class NarrowScenario : public Scenario {
 protected:
  explicit NarrowScenario(size_t batch_row_count = ShardOptions().batch_row_count, size_t hot_request_count = SIZE_MAX,
                          uint64_t widening_bytes = kWideningBytes)
      : Scenario({.server_count = 8,
                  .server = {.cluster_id = 1,
                             .shard = {.widening_entry_count = kWideningEntryCount,
                                       .widening_bytes = widening_bytes,
                                       .hot_request_count = hot_request_count,
                                       .batch_row_count = batch_row_count}},
                  .creates_wide_directories = false}) {}

  EntryName get_name(size_t index) const { return {directory_id_, fmt::format("file{}", index)}; }
  size_t count_narrow_buckets() {
    return BucketSet(cluster_.run_task(client_.get_client().get_attributes(directory_id_)).value().narrow_buckets())
        .get_bucket_count();
  }
  Bucket get_anchor(FileId directory_id) {
    return cluster_.run_task(client_.get_client().get_attributes(directory_id)).value().anchor_bucket();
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
  // Makes the directory hot.
  void look_up_files_concurrently(size_t file_count, const std::function<void()>& while_running = [] {}) {
    std::vector<PendingOutcome> outcomes;
    while (outcomes.size() < file_count * kHotRequestCount) {
      outcomes.push_back(start_operation(client_, make_lookup(get_name(outcomes.size() % file_count))));
    }
    while_running();
    for (const PendingOutcome& outcome : outcomes) EXPECT_OK(wait_for_outcome(outcome));
  }
};

TEST_P(NarrowScenario, DirectoryIsNarrowUntilAHolderReachesTheLimit) {
  size_t file_count = 0;
  while (file_count < kWideningEntryCount) create_file(get_name(file_count++));
  EXPECT_EQ(count_narrow_buckets(), kBucketCount);
  EXPECT_EQ(count_holders(file_count), 1);
  create_file(get_name(file_count++));
  simulator_.run_for(1s);
  EXPECT_LE(count_narrow_buckets(), file_count);
  while (file_count < 100) create_file(get_name(file_count++));
  EXPECT_EQ(count_holders(file_count), 8);
}

TEST_P(NarrowScenario, NextFileAfterTheByteLimitWidensTheDirectory) {
  const FileId file_id = create_file(get_name(9), kWideningBytes - 1000);
  create_file(get_name(1));
  expect_success(make_append(file_id, 2000, 1));
  expect_success(make_rename(get_name(9), get_name(0)));
  simulator_.run_for(1s);
  EXPECT_EQ(count_narrow_buckets(), kBucketCount);
  EXPECT_EQ(count_holders(2), 1);
  create_file(get_name(2));
  simulator_.run_for(1s);
  EXPECT_LE(count_narrow_buckets(), 3);
}

TEST_P(NarrowScenario, DirectoryWithShortLivedFilesWidens) {
  std::set<ShardId> holders;
  for (size_t index = 0; index < 150; ++index) {
    create_file(get_name(index));
    holders.insert(locate_file(get_name(index)).holder);
    if (index < 8 * kWideningEntryCount) EXPECT_EQ(holders.size(), 1);
    expect_success(make_unlink(get_name(index)));
  }
  EXPECT_EQ(holders.size(), 8);
}

TEST_P(NarrowScenario, OnlyTheFirstTwoSubdirectoriesInheritTheAnchor) {
  const auto expect_own_anchor = [&](const EntryName& name) {
    EXPECT_EQ(get_anchor(create_directory(name)), get_bucket(hash_name(name.directory_id, name.name)));
  };
  const FileId first_id = create_directory(get_name(0));
  EXPECT_EQ(get_anchor(first_id), get_anchor(directory_id_));
  const FileId deepest_id = create_directory({create_directory({first_id, "nested"}), "nested"});
  EXPECT_EQ(get_anchor(deepest_id), get_anchor(directory_id_));
  expect_own_anchor({deepest_id, "nested"});
  expect_success(make_rename(get_name(0), {kRootId, "published"}));
  EXPECT_EQ(get_anchor(create_directory(get_name(1))), get_anchor(directory_id_));
  expect_own_anchor(get_name(2));
  const FileId third_id{locate_file(get_name(2)).attributes.file_id()};
  EXPECT_EQ(get_anchor(create_directory({third_id, "nested"})), get_anchor(third_id));
}

TEST_P(NarrowScenario, GrowthMovesAProportionalShareOfDirectoriesToTheNewServers) {
  std::vector<std::pair<EntryName, ShardId>> files;
  std::map<ShardId, int> file_counts;
  for (size_t index = 0; index < 300; ++index) {
    const EntryName name{create_directory(get_name(index)), "file"};
    create_file(name);
    ++file_counts[files.emplace_back(name, locate_file(name).home).second];
  }
  EXPECT_EQ(file_counts.size(), 8);
  // The tolerances are four standard deviations.
  for (const auto& [shard, file_count] : file_counts) EXPECT_NEAR(file_count, 37.5, 23) << shard;
  start_rebalance(2);
  finish_rebalance();
  int moved_count = 0;
  for (const auto& [name, old_home] : files) {
    const ShardId home = locate_file(name).home;
    if (home == old_home) continue;
    EXPECT_GE(home, 8U);
    ++moved_count;
  }
  EXPECT_NEAR(moved_count, 60, 28);
}

TEST_P(NarrowScenario, ConcurrentCreatesKeepFewNarrowBucketsAndMoveNoFile) {
  const ExpectedEvents events{"widening.new_entry_refused", "routing.narrow_buckets_fetched"};
  on_step_ = [&](const ProtocolStep& step) {
    // The background load moves files of its own.
    if (is_forced()) EXPECT_FALSE(step.name.starts_with("move.")) << step.name;
  };
  // In about one directory of 20, the widening precedes the create that would be refused.
  const uint64_t refusal_count = get_event_count("widening.new_entry_refused");
  for (int attempt = 0; attempt < 10 && get_event_count("widening.new_entry_refused") == refusal_count; ++attempt) {
    if (attempt > 0) directory_id_ = create_directory({kRootId, fmt::format("scenario{}", attempt)});
    create_files_concurrently(200);
    EXPECT_LE(count_narrow_buckets(), 2 * kWideningEntryCount);
    finish_rebalance();
    EXPECT_EQ(count_holders(200), 8);
  }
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

class RenamingDirectoryScenario : public NarrowScenario {
 protected:
  RenamingDirectoryScenario() : NarrowScenario(ShardOptions().batch_row_count, kHotRequestCount, 1 << 30) {}

  void publish_files(size_t begin_index, size_t end_index, size_t file_bytes) {
    for (size_t index = begin_index; index < end_index; ++index) {
      create_file(get_name(1000 + index), file_bytes);
      expect_success(make_rename(get_name(1000 + index), get_name(index)));
    }
    simulator_.run_for(1s);
  }
};

TEST_P(RenamingDirectoryScenario, RenamesOfLargeFilesPostponeTheWidening) {
  constexpr size_t kEntryLimit = 16 * kWideningEntryCount;
  publish_files(0, kEntryLimit - 1, 400'000);
  EXPECT_EQ(count_narrow_buckets(), kBucketCount);
  publish_files(kEntryLimit - 1, kEntryLimit + 1, 400'000);
  EXPECT_LE(count_narrow_buckets(), kEntryLimit + 2);
}

TEST_P(RenamingDirectoryScenario, RenamesOfSmallFilesDoNot) {
  publish_files(0, kWideningEntryCount + 1, 20'000);
  EXPECT_LT(count_narrow_buckets(), kBucketCount);
}

TEST_P(RenamingDirectoryScenario, ReadersStillWidenTheDirectory) {
  publish_files(0, 2 * kWideningEntryCount, 400'000);
  for (size_t index = 0; index < 300; ++index) expect_success(make_lookup(get_name(index % (2 * kWideningEntryCount))));
  simulator_.run_for(1s);
  EXPECT_EQ(count_narrow_buckets(), 0);
}

INSTANTIATE_TEST_SUITE_P(, RenamingDirectoryScenario, testing::Values(Timing{.step = "widening.committed"}),
                         get_timing_name);

// A handoff takes two entries, so the narrow buckets leave in several transactions.
class HotDirectoryScenario : public NarrowScenario {
 protected:
  HotDirectoryScenario() : NarrowScenario(2, kHotRequestCount) {}
};

TEST_P(HotDirectoryScenario, HotDirectorySpreadsItsFilesAcrossAPowerLoss) {
  create_files_concurrently(kWideningEntryCount + 1);
  simulator_.run_for(1s);
  hold_step({directory_id_});
  look_up_files_concurrently(kWideningEntryCount, [this] {
    wait_for_step(10ms);
    interrupt_server(get_held_server());
  });
  for (size_t batch_index = 0; batch_index <= kWideningEntryCount; ++batch_index) {
    look_up_files_concurrently(kWideningEntryCount + 1);
    simulator_.run_for(1s);
  }
  finish_rebalance();
  EXPECT_EQ(count_narrow_buckets(), 0);
  EXPECT_GT(count_holders(kWideningEntryCount), 1);
}

TEST_P(HotDirectoryScenario, HotFilesLeaveAShardThatHasOtherLinksToThem) {
  const FileId subdirectory_id = create_directory({directory_id_, "links"});  // It inherits the anchor.
  for (size_t index = 0; index < kWideningEntryCount - 1; ++index) {
    create_file(get_name(index));
    expect_success(make_link(get_name(index), {subdirectory_id, std::to_string(index)}));
  }
  for (size_t batch_index = 0; batch_index < kWideningEntryCount; ++batch_index) {
    look_up_files_concurrently(kWideningEntryCount - 1);
    simulator_.run_for(1s);
  }
  finish_rebalance();
  EXPECT_GT(count_holders(kWideningEntryCount - 1), 1);
}

INSTANTIATE_TEST_SUITE_P(, HotDirectoryScenario,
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
  // The new owner of the anchor adopts only the first bucket.
  const EntryName name = find_name(directory_id_, "first", [](const EntryName& candidate) {
    return get_bucket(hash_name(candidate.directory_id, candidate.name)) == 0;
  });
  create_file(name);
  const ShardId old_holder = locate_file(name).holder;
  ASSERT_OK(cluster_.run_task(cluster_.get_admin().remove_servers({ServerId{old_holder}})));
  finish_rebalance();
  ASSERT_NE(locate_file(name).holder, old_holder);
  const ExpectedEvents events{"widening.committed"};
  // These temporary names share the bucket of `name`.
  for (size_t index = 0; index < 2 * kWideningEntryCount; ++index) {
    create_file({directory_id_, fmt::format(".{}.a{:05}", name.name, index)});
  }
}

class LargeHotBucketScenario : public NarrowScenario {
 protected:
  static constexpr size_t kRequestCount = 20'000;

  LargeHotBucketScenario() : NarrowScenario(ShardOptions().batch_row_count, kRequestCount) {
    has_complete_history_ = false;
  }

  // rsync's temporary names of one file share a bucket.
  static EntryName make_temporary_name(const EntryName& stem, size_t index) {
    return {stem.directory_id, fmt::format(".{}.a{:05}", stem.name, index)};
  }
  void run_in_parallel(size_t call_count, const std::function<Task<Result<Attributes>>(size_t)>& start_call) {
    constexpr size_t kTaskCount = 100;
    const auto run_part = [&](size_t first_index) -> Task<Status> {
      for (size_t index = first_index; index < call_count; index += kTaskCount) HLFS_CO_TRY(co_await start_call(index));
      co_return Status();
    };
    std::vector<Task<Status>> tasks;
    while (tasks.size() < kTaskCount) tasks.push_back(run_part(tasks.size()));
    run_tasks(std::move(tasks));
  }
};

INSTANTIATE_TEST_SUITE_P(, LargeHotBucketScenario, testing::Values(Timing{.step = "move.staged"}), get_timing_name);

TEST_P(LargeHotBucketScenario, FullBucketOfLongNamesFitsOneLogEntry) {
  const ExpectedEvents events{"widening.narrow_buckets_handed_off"};
  create_file(get_name(0));
  const ShardId holder = locate_file(get_name(0)).holder;
  const MapCache& maps = client_.get_client().get_router().get_maps();
  const EntryName stem = find_name(directory_id_, std::string(244, 'x'), [&](const EntryName& name) {
    const Bucket bucket = get_bucket(hash_name(directory_id_, make_temporary_name(name, 0).name));
    return find_wide_owner(*maps.find_table(maps.get_newest_epoch()), directory_id_, bucket) != holder;
  });
  const size_t file_count = ShardOptions().maximum_bucket_entry_count;
  Client& client = client_.get_client();
  run_in_parallel(file_count, [&](size_t index) { return client.create(make_temporary_name(stem, index), {}); });
  simulator_.run_for(11s);
  run_in_parallel(kRequestCount + 1000, [&](size_t) { return client.lookup(make_temporary_name(stem, 0)); });
  simulator_.run_for(5s);
  finish_rebalance();
  const FileLocation location = locate_file(make_temporary_name(stem, file_count - 1));
  EXPECT_NE(location.holder, holder);
  EXPECT_EQ(location.home, location.holder);
}

}  // namespace
}  // namespace hlfs::history
