// The repair of name changes that a forced recovery has left on only some shards.
#include "fsck/name_repair.h"

#include <gmock/gmock.h>

#include "history/workload/operations.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs::history {
namespace {

constexpr uint64_t kFileCount = 40;

EntryName make_name(std::string_view prefix, uint64_t index) { return {kRootId, fmt::format("{}{}", prefix, index)}; }

// Creates files "aN" and "bN", and runs `make_operations(N)` while server 2 is down. Shards 0 and 1 then lose those.
void lose_operations(SimulatedCluster& cluster,
                     const std::function<std::vector<Operation>(uint64_t)>& make_operations) {
  SimulatedClient& client = cluster.add_client();
  for (uint64_t index = 0; index < kFileCount; ++index) {
    for (const char* prefix : {"a", "b"}) ASSERT_OK(cluster.execute(client, make_create(make_name(prefix, index))));
  }
  cluster.get_simulator().run_for(1s);
  cluster.get_server(2).crash();
  for (uint64_t index = 0; index < kFileCount; ++index) {
    for (const Operation& operation : make_operations(index)) ASSERT_OK(cluster.execute(client, operation));
  }
  cluster.get_simulator().run_for(1s);
  for (const size_t index : {0, 1}) {
    cluster.get_server(index).crash();
    cluster.get_server(index).get_drive().wipe();
  }
  cluster.heal_faults();
  cluster.get_simulator().run_for(5s);
  ASSERT_OK(cluster.run_task(cluster.get_admin().recover_without({ServerId{0}, ServerId{1}})));
  cluster.get_simulator().run_for(30s);
}

// No file moves before the loss, and the renamed ones move before the repair.
SimulatedClusterOptions make_options() {
  SimulatedClusterOptions options;
  options.server.shard.move_delay = 20s;
  return options;
}

Result<FsckReport> repair_until_unchanged(SimulatedCluster& cluster) {
  while (true) {
    HLFS_TRY_ASSIGN(FsckReport report, cluster.run_fsck(false));
    HLFS_TRY_ASSIGN(const uint64_t change_count, cluster.run_task(repair_names(cluster.get_admin().get_router(), report,
                                                                               [](const std::string&) {})));
    if (change_count == 0) return report;
  }
}

TEST(NameRepairTest, LostLinksUnlinksAndRenamesAreRepaired) {
  SimulatedCluster cluster(make_options());
  lose_operations(cluster, [](uint64_t index) {
    return std::vector{make_rename(make_name("a", index), make_name("renamed", index)),
                       make_link(make_name("b", index), make_name("linked", index)), make_unlink(make_name("b", index)),
                       make_create(make_name("temporary", index)),
                       make_rename(make_name("temporary", index), make_name("final", index))};
  });
  const FsckReport initial_report = cluster.run_fsck(false).value();
  for (const char* kind : {"entry_without_inode", "entry_without_name_row", "name_row_without_entry"}) {
    EXPECT_TRUE(initial_report.violation_counts.contains(kind)) << kind;
  }

  const Result<FsckReport> report = repair_until_unchanged(cluster);
  ASSERT_OK(report);
  EXPECT_EQ(report->get_violation_count(), 0) << describe_report(*report);
  EXPECT_EQ(report->file_count, initial_report.file_count);
  SimulatedClient& client = cluster.add_client();
  for (uint64_t index = 0; index < kFileCount; ++index) {
    const auto has_name = [&](const char* prefix) {
      return static_cast<bool>(cluster.execute(client, make_lookup(make_name(prefix, index))));
    };
    EXPECT_NE(has_name("a"), has_name("renamed")) << index;
    EXPECT_NE(has_name("b"), has_name("linked")) << index;
  }
  ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({ServerId{3}})));
  EXPECT_OK(cluster.check_convergence());
}

TEST(NameRepairTest, FileKeepsItsOnlyEntryUntilItsFormerNameIsFree) {
  SimulatedCluster cluster(make_options());
  SimulatedClient& writer = cluster.add_client();
  // Most entries "cN" are not on the home of their file.
  for (uint64_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(cluster.execute(writer, make_create(make_name("temporary", index))));
    ASSERT_OK(cluster.execute(writer, make_rename(make_name("temporary", index), make_name("c", index))));
  }
  lose_operations(cluster, [](uint64_t index) {
    return std::vector{make_rename(make_name("c", index), make_name("renamed", index)),
                       make_create(make_name("c", index))};
  });
  const FsckReport initial_report = cluster.run_fsck(false).value();
  const Result<FsckReport> report = repair_until_unchanged(cluster);
  ASSERT_OK(report);
  SimulatedClient& client = cluster.add_client();
  size_t kept_entry_count = 0;
  for (const auto& [file_id, mismatches] : report->name_mismatches) {
    ASSERT_EQ(mismatches.size(), initial_report.name_mismatches.at(file_id).size());
    kept_entry_count += std::ranges::count_if(mismatches, &NameMismatch::has_entry);
    const auto missing_entry = std::ranges::find(mismatches, false, &NameMismatch::has_entry);
    ASSERT_NE(missing_entry, mismatches.end());
    const std::string& name = missing_entry->name;
    ASSERT_OK(cluster.execute(client, make_rename({kRootId, name}, {kRootId, name + ".new"})));
  }
  EXPECT_GT(kept_entry_count, 0);
  ASSERT_OK(repair_until_unchanged(cluster));
  EXPECT_OK(cluster.check_convergence());
}

TEST(NameRepairTest, LostDirectoryPreventsTheRepair) {
  SimulatedCluster cluster(make_options());
  lose_operations(cluster, [](uint64_t index) {
    return std::vector{make_rename(make_name("a", index), make_name("renamed", index)),
                       make_create_directory(make_name("temporary", index)),
                       make_rename(make_name("temporary", index), make_name("directory", index))};
  });
  const auto violation_counts = cluster.run_fsck(false)->violation_counts;
  EXPECT_ERROR(repair_until_unchanged(cluster), ErrorCode::kCorruption);
  EXPECT_EQ(cluster.run_fsck(false)->violation_counts, violation_counts);
}

Task<> expect_refused_reconciliations(Router& router, FileId file_id, std::string name, uint64_t& refusal_count) {
  while (true) {
    const Status status = co_await reconcile_name(router, file_id, kRootId, name);
    EXPECT_TRUE(has_error(status, ErrorCode::kExists) || has_error(status, ErrorCode::kStaleEntry))
        << name << ": " << (status ? "the entry was changed" : describe_error(status.error()));
    ++refusal_count;
    co_await sleep_for(router.get_runtime(), 1us * (router.get_runtime().generate_random() % 5000));
  }
}

TEST(NameRepairTest, ReconciliationChangesNothingWithoutALoss) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SimulatedCluster cluster({.seed = seed});
    SimulatedClient& client = cluster.add_client();
    Router& router = cluster.get_admin().get_router();
    EXPECT_ERROR(cluster.run_task(reconcile_name(router, FileId{0}, kRootId, "a")), ErrorCode::kInvalidArgument);
    uint64_t refusal_count = 0;
    for (uint64_t index = 0; index < 20; ++index) {
      const std::array names{make_name("a", index), make_name("b", index), make_name("c", index)};
      TaskScope tasks;
      for (const EntryName& created_name : {names[0], names[1]}) {
        const FileId file_id{cluster.execute(client, make_create(created_name))->file().file_id()};
        for (const EntryName& name : names)
          tasks.spawn(expect_refused_reconciliations(router, file_id, name.name, refusal_count));
      }
      for (const Operation& operation : {make_link(names[0], names[2]), make_unlink(names[0]),
                                         make_rename(names[2], names[1]), make_rename(names[1], names[0])}) {
        ASSERT_OK(cluster.execute(client, operation));
        cluster.get_simulator().run_for(index * 1ms);
      }
      if (index % 5 == 0) cluster.get_server(index / 5).crash(CrashMode::kPowerLoss);
      cluster.get_simulator().run_for(300ms);
      cluster.heal_faults();
    }
    EXPECT_GT(refusal_count, 1000);
    EXPECT_OK(cluster.check_final_state());
  }
}

}  // namespace
}  // namespace hlfs::history
