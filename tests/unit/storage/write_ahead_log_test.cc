#include "storage/write_ahead_log.h"

#include <map>

#include "common/event_counter.h"
#include "storage/fixed_layout.h"
#include "storage/log_segments.h"
#include "storage/quarantine.h"
#include "unit/storage/test_machine.h"

namespace hlfs {
namespace {

using Records = std::map<LogSequence, std::string>;

constexpr LogOptions kSmallSegments{16 << 10, 64 << 10, 128 << 10};

template <class Machine>
Result<std::unique_ptr<WriteAheadLog>> open_log(Machine& machine, Records& records) {
  records.clear();
  const auto collect_record = [&](LogSequence sequence, std::string_view record) {
    EXPECT_TRUE(records.empty() || records.rbegin()->first + 1 == sequence);
    records[sequence] = record;
  };
  return machine.run_task(
      WriteAheadLog::open(machine.get_runtime(), machine.get_disk(), collect_record, kSmallSegments));
}

// Writes `batch_count` batches of one block each, the first four to the first segment.
void write_small_batches(SimulatedMachine& machine, int batch_count) {
  Records records;
  ASSERT_OK_AND_ASSIGN(const auto log, open_log(machine, records));
  for (int index = 0; index < batch_count; ++index) machine.run_task(log->wait_until_durable(log->append("record")));
}

template <class Machine>
class LogTest : public testing::Test, public Machine {};
TYPED_TEST_SUITE(LogTest, Machines);

TYPED_TEST(LogTest, ReplaysUnreleasedRecordsOfEverySize) {
  Records replayed;
  Records expected;
  ASSERT_OK_AND_ASSIGN(auto log, open_log(*this, replayed));
  for (const size_t size : {5, 0, 1, 4044, 4045, 100'000, 3'000'000, 7, 9'000'000, 0}) {
    const std::string record = generate_bytes(size, size);
    expected[log->append(record)] = record;
    if (size % 2 == 1) this->run_task(log->wait_until_durable(log->get_last_sequence()));
  }
  log->release_before(2);
  expected.erase(1);
  this->run_task(log->wait_until_durable(log->get_last_sequence()));
  EXPECT_EQ(log->get_pending_bytes(), 0);
  log.reset();
  this->restart();

  ASSERT_OK_AND_ASSIGN(log, open_log(*this, replayed));
  EXPECT_TRUE(replayed == expected);
  EXPECT_EQ(log->append("next"), 11);
}

TEST(SimulatedLogTest, GroupsAppendsAndDefersThoseWithoutSyncRequest) {
  SimulatedMachine machine;
  Records records;
  ASSERT_OK_AND_ASSIGN(const auto log, open_log(machine, records));
  std::vector<LogSequence> durable_sequences;
  log->set_handlers({.on_durable = [&] { durable_sequences.push_back(log->get_durable_sequence()); }});
  log->append("deferred");
  machine.simulator.run_for(1s);
  EXPECT_EQ(log->get_durable_sequence(), 0);

  for (int index = 0; index < 10; ++index) {
    log->append("record");
    log->request_sync();
    if (index >= 4) machine.simulator.run_for(10us);
  }
  machine.simulator.run_for(1s);
  EXPECT_EQ(durable_sequences, (std::vector<LogSequence>{6, 11}));
}

TEST(SimulatedLogTest, RecyclesSegmentsOnFullDisk) {
  SimulatedMachine machine;
  Records records;
  ASSERT_OK_AND_ASSIGN(const auto log, open_log(machine, records));
  machine.run_task(log->wait_until_durable(log->append("first")));
  machine.simulator.run_for(1s);
  machine.drive.get_options().capacity_bytes = machine.drive.get_used_bytes();
  for (int index = 0; index < 1000; ++index) {
    const LogSequence sequence = log->append("record");
    log->release_before(sequence);
    machine.run_task(log->wait_until_durable(sequence));
  }
  EXPECT_LE(log->get_retained_bytes(), kSmallSegments.minimum_segment_bytes);

  const LogSequence blocked_sequence = log->append(std::string(100'000, 'x'));
  log->request_sync();
  machine.simulator.run_for(1s);
  EXPECT_TRUE(log->is_short_of_space());
  EXPECT_LT(log->get_durable_sequence(), blocked_sequence);
  machine.drive.get_options().capacity_bytes = 1 << 20;
  machine.simulator.run_for(1s);
  EXPECT_EQ(log->get_durable_sequence(), blocked_sequence);
  EXPECT_FALSE(log->is_short_of_space());
}

TEST(SimulatedLogTest, StopsAfterFailedWrite) {
  SimulatedMachine machine;
  Records records;
  ASSERT_OK_AND_ASSIGN(const auto log, open_log(machine, records));
  int failure_count = 0;
  log->set_handlers({.on_failed = [&](const Error&) { ++failure_count; }});
  for (const double error_probability : {0.0, 1.0, 0.0}) {
    machine.drive.get_options().error_probability = error_probability;
    log->append("record");
    log->request_sync();
    machine.simulator.run_for(1s);
    EXPECT_EQ(log->get_durable_sequence(), 1);
  }
  EXPECT_EQ(failure_count, 1);
}

TEST(SimulatedLogTest, ReportsDamageToEveryBatchButTheLast) {
  constexpr int kBatchCount = 7;
  for (int index = 0; index < kBatchCount; ++index) {
    for (const size_t offset : {size_t{0}, size_t{20}, sizeof(LogBatchHeader) + 5}) {
      SimulatedMachine machine;
      write_small_batches(machine, kBatchCount);
      machine.drive.corrupt_file(get_log_segment_path(1 + index / 4), index % 4 * kDiskBlockBytes + offset);
      machine.restart();
      Records records;
      if (index < kBatchCount - 1) {
        EXPECT_ERROR(open_log(machine, records), ErrorCode::kCorruption);
        ASSERT_OK(machine.run_task(quarantine_directory(machine.get_disk(), kLogDirectory)));
      }
      ASSERT_OK(open_log(machine, records));
      EXPECT_EQ(records.size(), index < kBatchCount - 1 ? 0 : kBatchCount - 1);
    }
  }
}

TEST(SimulatedLogTest, ReportsMissingSegment) {
  SimulatedMachine machine;
  write_small_batches(machine, 6);
  ASSERT_OK(machine.run_task(machine.get_disk().remove_path(get_log_segment_path(1))));
  Records records;
  EXPECT_ERROR(open_log(machine, records), ErrorCode::kCorruption);
}

TEST(SimulatedLogTest, RefusesUnknownVersion) {
  SimulatedMachine machine;
  const std::string identity(view_bytes(std::array<uint64_t, 2>{2, 1}));
  ASSERT_OK(machine.run_task(machine.get_disk().write_state_file("log/identity", identity)));
  Records records;
  EXPECT_ERROR(open_log(machine, records), ErrorCode::kUnknownVersion);
}

// What the log has promised.
struct LogModel {
  Records appended;
  LogSequence durable_sequence = 0;
  // The last sequence at the time of each release, by its argument.
  std::map<LogSequence, LogSequence> releases{{1, 0}};
};

void run_random_operations(SimulatedMachine& machine, WriteAheadLog& log, LogModel& model) {
  Simulator& simulator = machine.simulator;
  for (int64_t remaining = simulator.generate_integer(0, 40); remaining > 0; --remaining) {
    const size_t size = simulator.generate_integer(0, simulator.generate_boolean(0.1) ? 80'000 : 3000);
    std::string record = generate_bytes(simulator.generate_random(), size);
    const LogSequence sequence = log.append(record);
    model.appended[sequence] = std::move(record);
    if (simulator.generate_boolean(0.7)) log.request_sync();
    if (simulator.generate_boolean(0.15)) {
      const LogSequence first_retained = simulator.generate_integer(model.releases.rbegin()->first, sequence + 1);
      log.release_before(first_retained);
      model.releases.try_emplace(first_retained, sequence);
    }
    simulator.run_for(simulator.generate_duration(0us, 800us));
  }
  model.durable_sequence = log.get_durable_sequence();
}

void check_replay(const WriteAheadLog& log, const Records& replayed, LogModel& model) {
  const LogSequence last_sequence = log.get_last_sequence();
  ASSERT_GE(last_sequence, model.durable_sequence);
  const LogSequence first_retained = last_sequence + 1 - replayed.size();
  ASSERT_TRUE(model.releases.contains(first_retained));
  ASSERT_GE(last_sequence, model.releases[first_retained]) << "a release became durable before an earlier record";
  for (const auto& [released, sequence] : model.releases) {
    if (sequence < last_sequence) ASSERT_GE(first_retained, released);
  }
  model.appended.erase(model.appended.begin(), model.appended.lower_bound(first_retained));
  model.appended.erase(model.appended.upper_bound(last_sequence), model.appended.end());
  ASSERT_TRUE(replayed == model.appended);
  model.releases = {{first_retained, 0}};
}

TEST(SimulatedLogTest, CrashLosesOnlyUnacknowledgedSuffix) {
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedMachine machine(seed);
    LogModel model;
    for (int crash_count = 0; crash_count < 12; ++crash_count) {
      Records replayed;
      ASSERT_OK_AND_ASSIGN(auto log, open_log(machine, replayed));
      ASSERT_NO_FATAL_FAILURE(check_replay(*log, replayed, model));
      machine.drive.get_options().error_probability = seed % 4 == 0 ? 0.02 : 0;
      run_random_operations(machine, *log, model);
      machine.drive.get_options().error_probability = 0;
      log.reset();
      machine.restart(/*loses_power=*/machine.simulator.generate_boolean(0.7));
    }
  }
  for (const char* event :
       {"log.torn_tail_dropped", "log.segment_recycled", "log.segment_deleted", "log.write_failed"}) {
    EXPECT_GT(get_event_counts().at(event), 0) << event;
  }
}

}  // namespace
}  // namespace hlfs
