#include "storage/key_value_store.h"

#include <sys/mount.h>

#include <fstream>
#include <map>

#include "common/event_counter.h"
#include "storage/quarantine.h"
#include "unit/storage/test_machine.h"

namespace hlfs {
namespace {

using Rows = std::map<std::string, std::string>;

constexpr KeyValueOptions kSmallBuffers{.buffer_bytes = 4000, .resident_table_bytes = 3000};

template <class Machine>
Result<std::unique_ptr<KeyValueStore>> open_store(Machine& machine, KeyValueOptions options = kSmallBuffers) {
  return machine.run_task(KeyValueStore::open(machine.get_runtime(), machine.get_disk(), "replica/rows", options));
}

std::vector<Row> scan_rows(const KeyValueReader& reader, std::string_view begin = "", std::string_view end = "\xff\xff",
                           size_t limit = SIZE_MAX) {
  std::vector<Row> rows;
  reader.scan(begin, end, [&](std::string_view key, std::string_view value) {
    rows.emplace_back(key, value);
    return rows.size() < limit;
  });
  return rows;
}

std::vector<Row> list_rows(const Rows& rows) { return {rows.begin(), rows.end()}; }

void put_row(KeyValueStore& store, std::string_view key, std::string_view value) {
  store.apply(std::array{RowChange{key, value}}, store.get_applied_index() + 1);
}

// Changes a store and a model alike. The tables grow and shrink past the size of a resident table.
class RandomWorkload {
 public:
  explicit RandomWorkload(uint64_t seed) : random_(seed) {}

  void apply_changes(KeyValueStore& store) {
    const uint64_t put_percentage = ++step_ / 150 % 2 == 0 ? 80 : 10;
    std::vector<std::pair<std::string, std::optional<std::string>>> writes(random_() % 6);
    std::vector<RowChange> changes;
    for (auto& [key, value] : writes) {
      key = generate_key();
      if (random_() % 100 < put_percentage) {
        value = rows[key] = generate_bytes(random_(), random_() % 20);
      } else {
        rows.erase(key);
      }
      changes.push_back({key, value});
    }
    store.apply(changes, store.get_applied_index() + 1);
  }

  void check_reads(const KeyValueReader& reader, const Rows& expected) {
    const std::string begin = generate_key().substr(0, random_() % 2 == 0 ? random_() % 3 : SIZE_MAX);
    const std::string end = generate_key();
    const auto found = expected.find(begin);
    ASSERT_EQ(reader.get(begin), found == expected.end() ? std::nullopt : std::optional(found->second));
    const size_t limit = 1 + random_() % 60;
    std::vector<Row> range;
    for (auto row = expected.lower_bound(begin); row != expected.end() && row->first < end && range.size() < limit;
         ++row) {
      range.emplace_back(*row);
    }
    ASSERT_EQ(scan_rows(reader, begin, end, limit), range);
  }

  Rows rows;

 private:
  // Keys of many lengths, in groups that share a long prefix.
  std::string generate_key() {
    static constexpr std::string_view kTables("\x00\x01\x80\xfe", 4);
    const std::string key = fmt::format("{}{}-group-{}", kTables[random_() % 4], random_() % 4, random_() % 12);
    return key.substr(0, random_() % 8 == 0 ? 1 + random_() % key.size() : key.size());
  }

  std::mt19937_64 random_;
  uint64_t step_ = 0;
};

template <class Machine>
class KeyValueStoreTest : public testing::Test, public Machine {};
TYPED_TEST_SUITE(KeyValueStoreTest, Machines);

TYPED_TEST(KeyValueStoreTest, ReadsAndSnapshotsMatchModel) {
  ASSERT_OK_AND_ASSIGN(const auto store, open_store(*this));
  RandomWorkload workload(1);
  std::unique_ptr<KeyValueReader> snapshot = store->create_snapshot();
  Rows snapshot_rows;
  for (int step = 1; step <= 20'000; ++step) {
    workload.apply_changes(*store);
    ASSERT_NO_FATAL_FAILURE(workload.check_reads(*store, workload.rows));
    ASSERT_NO_FATAL_FAILURE(workload.check_reads(*snapshot, snapshot_rows));
    if (step % 10 == 0) this->run_task(sleep_for(this->get_runtime(), 200us));
    if (step % 1000 == 0) ASSERT_EQ(this->run_task(store->flush()).value(), step);
    if (step % 97 == 0) {
      snapshot = store->create_snapshot()->create_snapshot();
      snapshot_rows = workload.rows;
    }
  }
  EXPECT_EQ(scan_rows(*store), list_rows(workload.rows));
  EXPECT_GT(get_event_counts().at("store.table_evicted"), 0);
  EXPECT_GT(get_event_counts().at("store.table_reloaded"), 0);
}

TYPED_TEST(KeyValueStoreTest, RestartKeepsOnlyFlushedRowsAndDestroyNone) {
  ASSERT_OK_AND_ASSIGN(auto store, open_store(*this));
  put_row(*store, "flushed", "");
  ASSERT_EQ(this->run_task(store->flush()).value(), 1);
  put_row(*store, "buffered", "value");
  EXPECT_EQ(store->get_durable_index(), 1);
  store.reset();
  this->restart();
  ASSERT_OK_AND_ASSIGN(store, open_store(*this));
  EXPECT_EQ(store->get_applied_index(), 1);
  EXPECT_EQ(scan_rows(*store), (std::vector<Row>{{"flushed", ""}}));

  store.reset();
  ASSERT_OK(this->run_task(quarantine_directory(this->get_disk(), "replica/rows")));
  ASSERT_OK_AND_ASSIGN(store, open_store(*this));
  EXPECT_EQ(store->get_applied_index(), 0);
  EXPECT_TRUE(scan_rows(*store).empty());
}

TYPED_TEST(KeyValueStoreTest, RangeSnapshotsMatchModel) {
  const std::string begin =
      "\x01"
      "2";
  const std::string end =
      "\x80"
      "1-group-5";
  ASSERT_OK_AND_ASSIGN(const auto store, open_store(*this));
  RandomWorkload workload(2);
  for (int round = 0; round < 200; ++round) {
    const KeyValueReader::RangeView view = store->create_range_snapshot(begin, end);
    const std::vector<Row> expected(workload.rows.lower_bound(begin), workload.rows.lower_bound(end));
    for (int step = 0; step < 23; ++step) {
      if (step % 10 == 0) this->run_task(sleep_for(this->get_runtime(), 200us));
      workload.apply_changes(*store);
    }
    ASSERT_EQ(scan_rows(*view.rows, begin, end), expected);
  }
}

TYPED_TEST(KeyValueStoreTest, RangeSnapshotHoldsOnlyTheBufferedRowsOfItsRange) {
  ASSERT_OK_AND_ASSIGN(const auto store, open_store(*this, {}));
  put_row(*store, "a", std::string(1 << 20, 'v'));
  put_row(*store, "b", "small");
  put_row(*store, "c", std::string(1 << 20, 'v'));
  EXPECT_LT(store->create_range_snapshot("b", "c").memory_bytes, 100);
  EXPECT_GT(store->create_range_snapshot("c", "d").memory_bytes, 1 << 20);
  // That large snapshot has started a write of the buffer.
  const uint64_t write_count = get_event_counts().at("store.buffer_written");
  for (int poll_count = 0; get_event_counts().at("store.buffer_written") == write_count; ++poll_count) {
    ASSERT_LT(poll_count, 60'000);
    this->run_task(sleep_for(this->get_runtime(), 1ms));
  }
  EXPECT_EQ(store->create_range_snapshot("c", "d").memory_bytes, 0);
}

TYPED_TEST(KeyValueStoreTest, ReplacementKeepsSnapshotsAndRemovesOtherGenerations) {
  ASSERT_OK_AND_ASSIGN(auto store, open_store(*this));
  put_row(*store, "previous", "1");
  ASSERT_OK(this->run_task(store->flush()));
  ASSERT_OK_AND_ASSIGN(auto loader, this->run_task(store->begin_replacement()));
  ASSERT_OK(this->run_task(loader->add_rows({{"abandoned", "2"}})));
  EXPECT_ERROR(this->run_task(loader->add_rows({{"\xff", "reserved"}})), ErrorCode::kInvalidArgument);
  ASSERT_OK_AND_ASSIGN(loader, this->run_task(store->begin_replacement()));
  ASSERT_OK(this->run_task(loader->add_rows({{"next", "3"}})));
  put_row(*store, "previous", "4");
  auto snapshot = store->create_snapshot();
  ASSERT_OK(this->run_task(loader->commit(50)));
  loader.reset();

  EXPECT_EQ(store->get_durable_index(), 50);
  EXPECT_EQ(scan_rows(*store), (std::vector<Row>{{"next", "3"}}));
  EXPECT_EQ(scan_rows(*snapshot), (std::vector<Row>{{"previous", "4"}}));
  snapshot.reset();
  EXPECT_EQ(this->run_task(this->get_disk().list_directory("replica/rows")).value(),
            (std::vector<std::string>{"3", "current"}));
  store.reset();
  this->restart();
  ASSERT_OK_AND_ASSIGN(store, open_store(*this));
  EXPECT_EQ(store->get_applied_index(), 50);
  EXPECT_EQ(scan_rows(*store), (std::vector<Row>{{"next", "3"}}));
}

TEST(SimulatedStoreTest, BacklogEndsOnceTheBufferIsWritten) {
  SimulatedMachine machine;
  ASSERT_OK_AND_ASSIGN(const auto store, open_store(machine));
  EXPECT_FALSE(store->is_backlogged());
  put_row(*store, "large", std::string(100'000, 'x'));
  EXPECT_TRUE(store->is_backlogged());
  machine.simulator.run_for(1s);
  EXPECT_FALSE(store->is_backlogged());
}

Task<> flush_or_replace(Simulator& simulator, KeyValueStore& store, std::map<LogIndex, Rows>& history) {
  if (simulator.generate_boolean(0.5)) {
    std::ignore = co_await store.flush();
    co_return;
  }
  const LogIndex index = history.rbegin()->first + 100;
  history[index] = {{"loaded", std::to_string(index)}, {"loaded too", ""}};
  auto loader = co_await store.begin_replacement();
  if (!loader) co_return;
  for (const auto& row : history[index]) {
    if (!co_await (*loader)->add_rows(std::vector<Row>{row})) co_return;
  }
  std::ignore = co_await (*loader)->commit(index);
}

TEST(SimulatedStoreTest, CrashRevertsToSomeAppliedIndexAtLeastTheDurableOne) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedMachine machine(seed);
    Simulator& simulator = machine.simulator;
    RandomWorkload workload(seed);
    std::map<LogIndex, Rows> history{{0, {}}};
    LogIndex durable_index = 0;
    for (int crash_count = 0; crash_count < 10; ++crash_count) {
      ASSERT_OK_AND_ASSIGN(auto store, open_store(machine));
      ASSERT_GE(store->get_applied_index(), durable_index);
      workload.rows = history.at(store->get_applied_index());
      ASSERT_EQ(scan_rows(*store), list_rows(workload.rows));
      history = {{store->get_applied_index(), workload.rows}};
      machine.drive.get_options().error_probability = seed % 3 == 0 ? 0.05 : 0;
      for (int64_t remaining = simulator.generate_integer(0, 80); remaining > 0; --remaining) {
        workload.apply_changes(*store);
        history[store->get_applied_index()] = workload.rows;
        simulator.run_for(simulator.generate_duration(0ms, 1ms));
        ASSERT_NO_FATAL_FAILURE(workload.check_reads(*store, workload.rows));
      }
      TaskScope scope;
      scope.spawn(flush_or_replace(simulator, *store, history));
      simulator.run_for(simulator.generate_duration(0ms, 16ms));
      durable_index = store->get_durable_index();
      machine.drive.get_options().error_probability = 0;
      scope.cancel_all();
      store.reset();
      machine.restart(/*loses_power=*/simulator.generate_boolean(0.7));
    }
  }
}

TEST(SimulatedStoreTest, ReportsCorruptDatabase) {
  SimulatedMachine machine;
  ASSERT_OK(open_store(machine));
  ASSERT_TRUE(machine.drive.corrupt_random_file("database"));
  EXPECT_ERROR(open_store(machine), ErrorCode::kCorruption);
}

void corrupt_table_files(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.path().extension() != ".sst") continue;
    std::fstream file(entry.path(), std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(entry.file_size() / 2).write("damage", 6);
  }
}

Task<> scan_and_count(const KeyValueStore& store, int& finished_count) {
  scan_rows(store);
  ++finished_count;
  co_return;
}

TEST(RocksDbStoreTest, CorruptBlockInterruptsItsReaderAndFailsNextOpen) {
  PosixMachine machine;
  ASSERT_OK_AND_ASSIGN(auto store, open_store(machine));
  for (int index = 0; index < 1000; ++index) put_row(*store, fmt::format("row{}", index), generate_bytes(index, 1000));
  ASSERT_OK(machine.run_task(store->flush()));
  corrupt_table_files(machine.directory);
  EXPECT_THROW(scan_rows(*store->create_snapshot()), Interruption);
  EXPECT_EQ(store->get_read_failure().get_error().value().code, ErrorCode::kCorruption);

  int finished_count = 0;
  TaskScope tasks;
  tasks.spawn(scan_and_count(*store, finished_count));
  EXPECT_EQ(finished_count, 0);
  EXPECT_TRUE(store->get_read_failure().has_interrupted_tasks());
  tasks.cancel_all();
  EXPECT_FALSE(store->get_read_failure().has_interrupted_tasks());

  put_row(*store, "row", "value");
  EXPECT_OK(machine.run_task(store->flush()));
  store.reset();
  machine.restart();
  EXPECT_ERROR(open_store(machine), ErrorCode::kCorruption);
  ASSERT_OK(machine.run_task(quarantine_directory(machine.get_disk(), "replica/rows")));
  EXPECT_OK(open_store(machine));
}

TEST(RocksDbStoreTest, ScansWithinAndAcrossPrefixesFindTheRowsOfEveryFile) {
  PosixMachine machine;
  ASSERT_OK_AND_ASSIGN(auto store, open_store(machine, {.resident_table_bytes = 0}));
  Rows expected;
  std::vector<std::string> bounds = {"F", "F1234568", "G"};
  // Each prefix of 9 bytes has its own table file. In the first round, the last one is still in the buffer.
  for (const std::string prefix : {"F1234567a", "F1234567c", "F1234567\xff", "F1234568a", "F1234567b"}) {
    ASSERT_OK(machine.run_task(store->flush()));
    for (const std::string& key : {prefix, prefix + "1", prefix + "2"}) {
      put_row(*store, key, expected[key] = key);
      bounds.push_back(key);
    }
  }
  for (int round = 0; round < 2; ++round) {
    for (const std::string& begin : bounds) {
      for (const std::string& end : bounds) {
        const std::vector<Row> rows(expected.lower_bound(begin), expected.lower_bound(std::max(begin, end)));
        ASSERT_EQ(scan_rows(*store, begin, end), rows) << begin << " to " << end;
      }
    }
    ASSERT_OK(machine.run_task(store->flush()));
  }
}

TEST(RocksDbStoreTest, FlushSucceedsOnceFullDiskHasSpace) {
  PosixMachine machine;
  if (mount("tmpfs", machine.directory.c_str(), "tmpfs", 0, "size=16m") != 0) SKIP_OUTSIDE_CI("cannot mount a tmpfs");
  const ScopeGuard unmount([&] { umount2(machine.directory.c_str(), MNT_DETACH); });
  machine.restart();
  ASSERT_OK_AND_ASSIGN(auto store, open_store(machine));
  Rows expected;
  for (int round = 0; round < 3; ++round) {
    std::ofstream(machine.directory / "filler") << std::string(16 << 20, 'x');
    for (int attempt = 0; attempt < 3; ++attempt) {
      const std::string key = fmt::format("row{}-{}", round, attempt);
      put_row(*store, key, expected[key] = generate_bytes(attempt, 100'000));
      EXPECT_ERROR(machine.run_task(store->flush()), ErrorCode::kNoSpace);
      EXPECT_TRUE(scan_rows(*store) == list_rows(expected));
    }
    std::filesystem::remove(machine.directory / "filler");
    ASSERT_OK(machine.run_task(store->flush()));
  }
  store.reset();
  ASSERT_OK_AND_ASSIGN(store, open_store(machine));
  EXPECT_TRUE(scan_rows(*store) == list_rows(expected));
}

TEST(RocksDbStoreTest, KeepsRowsWhenCompactionFindsNoSpace) {
  PosixMachine machine;
  if (mount("tmpfs", machine.directory.c_str(), "tmpfs", 0, "size=15m") != 0) SKIP_OUTSIDE_CI("cannot mount a tmpfs");
  const ScopeGuard unmount([&] { umount2(machine.directory.c_str(), MNT_DETACH); });
  machine.restart();
  ASSERT_OK_AND_ASSIGN(auto store, open_store(machine, {}));
  Rows expected;
  const auto write_overlapping_file = [&](int file_index, int row_count) {
    for (int index = 0; index < row_count; ++index) {
      const std::string key = fmt::format("row{}-{}", index, file_index);
      put_row(*store, key, expected[key] = generate_bytes(expected.size(), 10'000));
    }
    return machine.run_task(store->flush());
  };
  // The fifth file exceeds max_bytes_for_level_base and starts a compaction of 10 MB, with 5 MB free.
  for (int file_index = 0; file_index < 5; ++file_index) ASSERT_OK(write_overlapping_file(file_index, 200));
  while (get_event_counts().at("store.compaction_without_space") == 0) machine.run_task(sleep_for(machine.loop, 10ms));
  ASSERT_EQ(mount("tmpfs", machine.directory.c_str(), "tmpfs", MS_REMOUNT, "size=64m"), 0);
  ASSERT_OK(write_overlapping_file(5, 10));
  store.reset();
  ASSERT_OK_AND_ASSIGN(store, open_store(machine));
  EXPECT_TRUE(scan_rows(*store) == list_rows(expected));
}

}  // namespace
}  // namespace hlfs
