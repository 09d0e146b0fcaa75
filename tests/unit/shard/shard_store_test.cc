#include "shard/shard_store.h"

#include <gmock/gmock.h>

#include "simulator/simulator.h"
#include "support/expected_events.h"
#include "support/memory_leadership.h"

namespace hlfs {
namespace {

using testing::ElementsAre;
using testing::Pair;
using Rows = std::vector<std::pair<std::string, std::string>>;

RowVisitor make_collector(Rows& rows, size_t row_limit = SIZE_MAX) {
  return [&rows, row_limit](std::string_view key, std::string_view value) {
    rows.emplace_back(key, value);
    return rows.size() < row_limit;
  };
}

class ShardStoreTest : public testing::Test {
 protected:
  // Erases the row if `value` is nullopt.
  LogIndex propose_row(const std::string& key, const std::optional<std::string>& value) {
    Batch rows(store_);
    value ? rows.put_bytes(key, *value) : rows.erase(key);
    rows.propose_writes();
    return rows.get_dependency();
  }
  std::optional<std::string> read_row(std::string_view key) { return Batch(store_).get_bytes(key); }
  LogIndex get_read_dependency(std::string_view key) {
    Batch rows(store_);
    rows.get_bytes(key);
    return rows.get_dependency();
  }

  MemoryLeadership leadership_;
  ShardStore store_{leadership_, /*cache_bytes=*/1000};
};

TEST_F(ShardStoreTest, ReadDependsOnLatestPendingWriteOfItsRow) {
  propose_row("a", "1");
  const LogIndex put_index = propose_row("a", "2");
  const LogIndex erase_index = propose_row("b", std::nullopt);
  EXPECT_EQ(read_row("a"), "2");
  EXPECT_EQ(get_read_dependency("a"), put_index);
  EXPECT_EQ(get_read_dependency("b"), erase_index);
  EXPECT_EQ(get_read_dependency("c"), 0);
}

TEST_F(ShardStoreTest, WritesAreVisibleOnlyToTheirBatchBeforeCommit) {
  Batch rows(store_);
  rows.put_bytes("a", "1");
  EXPECT_EQ(rows.get_bytes("a"), "1");
  EXPECT_EQ(read_row("a"), std::nullopt);
}

TEST_F(ShardStoreTest, ReaderOfDeterminedWriteDependsOnlyOnItsInputs) {
  const LogIndex input_index = propose_row("input", "1");
  Batch rows(store_);
  rows.put_bytes("output", rows.get_bytes("input").value_or(""));
  rows.propose_determined_writes();
  EXPECT_EQ(get_read_dependency("output"), input_index);
  EXPECT_EQ(rows.get_dependency(), input_index + 1);
}

TEST_F(ShardStoreTest, ScanDependsOnlyOnRowsThatItReaches) {
  leadership_.rows.values = {{"a", "1"}, {"c", "3"}};
  const LogIndex erase_index = propose_row("a", std::nullopt);
  propose_row("d", "4");
  Batch batch(store_);
  Rows rows;
  batch.scan("a", "z", make_collector(rows, 1));
  EXPECT_THAT(rows, ElementsAre(Pair("c", "3")));
  EXPECT_EQ(batch.get_dependency(), erase_index);
}

TEST_F(ShardStoreTest, TransactionRecordsAreCurrentWhetherOrNotEarlierWritesWereRead) {
  const std::string key = std::string(kIntentPrefix) + "1";
  EXPECT_EQ(read_row(key), std::nullopt);
  const LogIndex put_index = propose_row(key, "intent");
  EXPECT_EQ(read_row(key), "intent");
  EXPECT_EQ(get_read_dependency(key), put_index);
  // No read sees this deletion while it is pending.
  propose_row(key, std::nullopt);
  leadership_.apply_all_entries();
  propose_row("a", "releases the applied writes");
  EXPECT_EQ(read_row(key), std::nullopt);

  const LogIndex second_index = propose_row(key, "second");
  Batch batch(store_);
  Rows rows;
  batch.scan_prefix(kIntentPrefix, make_collector(rows));
  EXPECT_THAT(rows, ElementsAre(Pair(key, "second")));
  EXPECT_EQ(batch.get_dependency(), second_index);
}

TEST_F(ShardStoreTest, RangeSnapshotIgnoresLaterWrites) {
  leadership_.rows.values = {{"a", "1"}, {"b", "2"}};
  const LogIndex index = propose_row("c", "3");
  Batch batch(store_);
  const RangeSnapshot snapshot(batch, "a", "z");
  EXPECT_EQ(batch.get_dependency(), index);
  propose_row("b", std::nullopt);
  leadership_.apply_all_entries();
  propose_row("c", "4");
  Rows rows;
  snapshot.scan_from("b", make_collector(rows));
  EXPECT_THAT(rows, ElementsAre(Pair("b", "2"), Pair("c", "3")));
}

TEST_F(ShardStoreTest, ScanPastItsLimitIsCountedOrEndsTheProcess) {
  leadership_.rows.values = {{"a", "1"}, {"b", "2"}, {"c", "3"}};
  const ExpectedEvents events{"shard.scan_limit_exceeded"};
  Rows rows;
  Batch(store_).scan("a", "z", make_collector(rows), /*row_limit=*/2);
  EXPECT_EQ(rows.size(), 3);
  store_.set_asserts_scan_limits(true);
  Batch(store_).scan("a", "z", make_collector(rows), /*row_limit=*/3);
  EXPECT_DEATH(Batch(store_).scan("a", "z", make_collector(rows), /*row_limit=*/2), "exceeds row_limit=2");
}

TEST_F(ShardStoreTest, PagesHaveBoundedRowsAndBytesAndCoverTheRange) {
  for (const size_t value_bytes : {1, 4 << 10}) {
    for (int index = 0; index < 3000; ++index)
      leadership_.rows.values[fmt::format("a{}", index)] = std::string(value_bytes, 'v');
    Rows rows;
    for (std::string cursor = "a"; !cursor.empty();) {
      const size_t earlier_count = rows.size();
      Batch(store_).scan_page(cursor, "b", make_collector(rows));
      EXPECT_LE(rows.size() - earlier_count, value_bytes == 1 ? 256 : 64);
    }
    EXPECT_TRUE(rows == Rows(leadership_.rows.values.begin(), leadership_.rows.values.end()));
  }
}

TEST_F(ShardStoreTest, CacheHoldsSmallRowsAndAbsences) {
  leadership_.rows.values = {{"small", "1"}, {"large", std::string(1 << 20, 'v')}};
  for (const char* key : {"small", "missing", "large"}) read_row(key);
  leadership_.rows.get_count = 0;
  EXPECT_EQ(read_row("small"), "1");
  EXPECT_EQ(read_row("missing"), std::nullopt);
  EXPECT_EQ(leadership_.rows.get_count, 0);
  read_row("large");
  EXPECT_EQ(leadership_.rows.get_count, 1);
}

TEST_F(ShardStoreTest, IdleCacheKeepsOnlyPendingRows) {
  leadership_.rows.values = {{"applied", "1"}, {"pending", "2"}};
  for (const char* key : {"applied", "pending"}) read_row(key);
  propose_row("pending", "3");
  Simulator simulator(1);
  TaskScope scope;
  scope.spawn(store_.shrink_idle_cache(simulator));
  simulator.run_for(11s);
  leadership_.rows.get_count = 0;
  EXPECT_EQ(read_row("pending"), "3");
  EXPECT_EQ(read_row("applied"), "1");
  EXPECT_EQ(leadership_.rows.get_count, 1);
}

TEST_F(ShardStoreTest, TrackerCollectsOnlyWritesOfItsFile) {
  std::set<std::string> changed_keys;
  {
    const ScopeGuard tracking = store_.track_file_writes(FileId{7}, changed_keys);
    propose_row(make_block_key(FileId{7}, 0), "1");
    propose_row(make_block_key(FileId{8}, 0), "1");
    propose_row(make_placement_key(FileId{7}), "1");
  }
  propose_row(make_block_key(FileId{7}, 1), "1");
  EXPECT_THAT(changed_keys, ElementsAre(make_block_key(FileId{7}, 0)));
}

TEST_F(ShardStoreTest, RandomReadsAndScansMatchModel) {
  Simulator random(1);
  const auto generate_key = [&] { return std::string(1, static_cast<char>(random.generate_integer('a', 'p'))); };
  MemoryRows model;
  for (int step = 0; step < 5000; ++step) {
    const std::string key = generate_key();
    if (random.generate_boolean(0.3)) {
      model.values.erase(key);
      propose_row(key, std::nullopt);
    } else {
      // Some values are too large for the cache.
      model.values[key] = std::to_string(step) + std::string(random.generate_boolean(0.2) ? 6000 : 0, 'v');
      propose_row(key, model.values[key]);
    }
    if (random.generate_boolean(0.3))
      leadership_.apply_entries(leadership_.get_next_index() - random.generate_integer(1, 2));

    const std::string begin = generate_key();
    const std::string end = generate_key();
    ASSERT_EQ(read_row(begin), model.get(begin)) << "step " << step;
    const size_t row_limit = random.generate_integer(1, 10);
    Rows actual;
    Rows expected;
    Batch(store_).scan(begin, end, make_collector(actual, row_limit));
    model.scan(begin, end, make_collector(expected, row_limit));
    ASSERT_EQ(actual, expected) << "step " << step;
  }
}

}  // namespace
}  // namespace hlfs
