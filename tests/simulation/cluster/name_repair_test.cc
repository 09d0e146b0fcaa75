// The repair of name changes that a forced recovery has left on only some shards.
#include <gmock/gmock.h>

#include "history/workload/operations.h"
#include "layout/name_hash.h"
#include "simulation/cluster/data_loss.h"
#include "support/assertions.h"

namespace hlfs::history {
namespace {

constexpr uint64_t kFileCount = 40;
const EntryName kLostFound{kRootId, "lost+found"};

EntryName make_name(std::string_view prefix, uint64_t index) { return {kRootId, fmt::format("{}{}", prefix, index)}; }

// Creates files "aN" and "bN", and runs `make_operations(N)` while server 2 is down. Shards 0 and 1 then lose those,
// and the work of the following `delay`. They serve without a rebuild, as after `log/reset`.
void lose_operations(SimulatedCluster& cluster, const std::function<std::vector<Operation>(uint64_t)>& make_operations,
                     Duration delay = 1s) {
  SimulatedClient& client = cluster.add_client();
  for (uint64_t index = 0; index < kFileCount; ++index) {
    for (const char* prefix : {"a", "b"}) ASSERT_OK(cluster.execute(client, make_create(make_name(prefix, index))));
  }
  cluster.get_simulator().run_for(1s);
  cluster.get_server(2).crash();
  for (uint64_t index = 0; index < kFileCount; ++index) {
    for (const Operation& operation : make_operations(index)) ASSERT_OK(cluster.execute(client, operation));
  }
  cluster.get_simulator().run_for(delay);
  for (const size_t index : {0, 1}) {
    cluster.get_server(index).crash();
    cluster.get_server(index).get_drive().wipe();
  }
  cluster.heal_faults();
  cluster.get_simulator().run_for(5s);
  ASSERT_OK(cluster.run_task(cluster.get_admin().recover_without({ServerId{0}, ServerId{1}})));
  ASSERT_OK(serve_without_rebuild(cluster));
  cluster.get_simulator().run_for(30s);
}

// No file moves before the loss, and the renamed ones move before the repair. No copy is retained until the loss.
SimulatedClusterOptions make_options() {
  SimulatedClusterOptions options;
  options.server.shard.move_delay = 20s;
  options.server.shard.retention_interval = 100ms;
  return options;
}

SimulatedClusterOptions make_narrow_options() {
  SimulatedClusterOptions options = make_options();
  options.creates_wide_directories = false;
  return options;
}

Result<FsckReport> repair_and_check(SimulatedCluster& cluster) {
  HLFS_TRY(cluster.run_task(cluster.rebuild_rows()));
  HLFS_TRY_ASSIGN(FsckReport report, cluster.run_fsck(false));
  if (report.get_violation_count() > 0) return make_error(ErrorCode::kCorruption, "{}", describe_report(report));
  return report;
}

// Requires violations of `kinds`, and that the repair removes all violations, and no inode but the duplicates that do
// not become one of `saved_count` new files.
void check_repair(SimulatedCluster& cluster, std::initializer_list<const char*> kinds, uint64_t saved_count = 0) {
  FsckReport initial_report = cluster.run_fsck(false).value();
  for (const char* kind : kinds) EXPECT_TRUE(initial_report.violation_counts.contains(kind)) << kind;
  ASSERT_OK_AND_ASSIGN(const FsckReport report, repair_and_check(cluster));
  const bool has_lost_found = cluster.execute(cluster.add_client(), make_lookup(kLostFound)).has_value();
  EXPECT_EQ(report.file_count + report.directory_count + initial_report.violation_counts["duplicate_inode"],
            initial_report.file_count + initial_report.directory_count + saved_count + (has_lost_found ? 1 : 0));
  ASSERT_OK(cluster.run_task(cluster.get_admin().remove_servers({ServerId{3}})));
  EXPECT_OK(cluster.check_convergence());
}

FileId create_directory(SimulatedCluster& cluster, SimulatedClient& client, const EntryName& name) {
  return get_file_id(cluster.execute(client, make_create_directory(name)).value());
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

  const Result<FsckReport> report = repair_and_check(cluster);
  ASSERT_OK(report);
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

TEST(NameRepairTest, FileKeepsItsOnlyEntryIfItsFormerNameIsTaken) {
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
  check_repair(cluster, {"entry_without_name_row", "name_row_without_entry"});
  SimulatedClient& client = cluster.add_client();
  size_t kept_entry_count = 0;
  for (const auto& [file_id, suspect] : initial_report.suspects) {
    if (suspect.names.size() != 2) continue;
    const auto has_name = [&, id = file_id](const ReportedName& name) {
      const Result<Outcome> outcome = cluster.execute(client, make_lookup({kRootId, name.name}));
      return outcome && get_file_id(*outcome) == id;
    };
    EXPECT_NE(has_name(*suspect.names.begin()), has_name(*suspect.names.rbegin())) << file_id;
    kept_entry_count += has_name(*suspect.names.rbegin()) ? 1 : 0;
  }
  EXPECT_GT(kept_entry_count, 0);
}

TEST(NameRepairTest, LostExchangesAreRepaired) {
  SimulatedCluster cluster(make_options());
  lose_operations(cluster, [](uint64_t index) {
    return std::vector{make_rename(make_name("a", index), make_name("c", index)),
                       make_rename(make_name("b", index), make_name("a", index)),
                       make_rename(make_name("c", index), make_name("b", index))};
  });
  check_repair(cluster, {"entry_without_name_row", "name_row_without_entry"});
}

TEST(NameRepairTest, LostMovesAreRepaired) {
  SimulatedCluster cluster(make_options());
  lose_operations(
      cluster,
      [](uint64_t index) {
        return std::vector{make_rename(make_name("a", index), make_name("renamed", index)),
                           make_create(make_name("temporary", index), 100),
                           make_rename(make_name("temporary", index), make_name("final", index))};
      },
      30s);
  check_repair(cluster, {"duplicate_inode", "missing_forward", "unexpected_forward"});
}

TEST(NameRepairTest, LostSecondMovesAreRepaired) {
  SimulatedCluster cluster(make_options());
  SimulatedClient& writer = cluster.add_client();
  for (uint64_t index = 0; index < 2 * kFileCount; ++index) {
    ASSERT_OK(cluster.execute(writer, make_create(make_name("first", index))));
    ASSERT_OK(cluster.execute(writer, make_rename(make_name("first", index), make_name("second", index))));
  }
  cluster.get_simulator().run_for(30s);
  for (uint64_t index = 0; index < 2 * kFileCount; ++index)
    ASSERT_OK(cluster.execute(writer, make_rename(make_name("second", index), make_name("third", index))));
  lose_operations(cluster, [](uint64_t) { return std::vector<Operation>(); }, 30s);
  check_repair(cluster, {"duplicate_inode"});
}

// Loses the renames from "`prefix`N" to "cN" and their moves. Returns each N whose file has an inode under each name.
std::vector<uint64_t> create_duplicates(SimulatedCluster& cluster, std::string_view prefix) {
  lose_operations(
      cluster,
      [&](uint64_t index) { return std::vector{make_rename(make_name(prefix, index), make_name("c", index))}; }, 30s);
  std::vector<uint64_t> indexes;
  SimulatedClient& client = cluster.add_client();
  for (uint64_t index = 0; index < kFileCount; ++index) {
    if (cluster.execute(client, make_lookup(make_name(prefix, index))) &&
        cluster.execute(client, make_lookup(make_name("c", index)))) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

// Runs make_operation(file id) on the inode that the entry `name` leads to.
void change_inode(SimulatedCluster& cluster, const EntryName& name,
                  const std::function<Operation(FileId)>& make_operation) {
  SimulatedClient& client = cluster.add_client();
  ASSERT_OK(cluster.execute(client, make_operation(get_file_id(cluster.execute(client, make_lookup(name)).value()))));
}

// Returns the results of make_operation(file id) for the files in /`directory_name`, without the errors.
std::vector<Outcome> query_saved_files(SimulatedCluster& cluster,
                                       const std::function<Operation(FileId)>& make_operation,
                                       const std::string& directory_name = kLostFound.name) {
  SimulatedClient& client = cluster.add_client();
  const FileId directory_id = get_file_id(cluster.execute(client, make_lookup({kRootId, directory_name})).value());
  const Outcome listing = cluster.execute(client, make_list(directory_id)).value();
  std::vector<Outcome> outcomes;
  for (const ListedEntry& entry : listing.entries()) {
    if (Result<Outcome> outcome = cluster.execute(client, make_operation(FileId{entry.file_id()})))
      outcomes.push_back(std::move(*outcome));
  }
  return outcomes;
}

Operation make_full_read(FileId file_id) { return make_read(file_id, 0, 1000); }
Operation make_xattr_read(FileId file_id) { return make_get_xattr(file_id, "user.key"); }

TEST(NameRepairTest, DuplicateWithANewWriteIsKept) {
  SimulatedCluster cluster(make_options());
  const std::vector<uint64_t> indexes = create_duplicates(cluster, "a");
  ASSERT_FALSE(indexes.empty());
  constexpr uint64_t kOffset = uint64_t{5} << 30;
  const auto make_sparse_read = [](FileId id) { return make_read(id, kOffset, 1000); };
  SimulatedClient& client = cluster.add_client();
  const FileId file_id = get_file_id(cluster.execute(client, make_lookup(make_name("a", indexes[0]))).value());
  ASSERT_OK(cluster.execute(client, make_write(file_id, kOffset + 10, 100, 1)));
  ASSERT_OK(cluster.execute(client, make_truncate(file_id, kOffset + 500)));
  const Outcome expected = cluster.execute(client, make_sparse_read(file_id)).value();
  check_repair(cluster, {"duplicate_inode"}, /*saved_count=*/1);
  EXPECT_THAT(query_saved_files(cluster, make_sparse_read),
              testing::ElementsAre(testing::AllOf(testing::Property(&Outcome::length, 500),
                                                  testing::Property(&Outcome::checksum, expected.checksum()))));
}

TEST(NameRepairTest, ChangedDuplicateIsKeptIfTheOtherInodeChangesLater) {
  SimulatedCluster cluster(make_options());
  const std::vector<uint64_t> indexes = create_duplicates(cluster, "a");
  ASSERT_GE(indexes.size(), 4);
  const auto get_name = [&](size_t position) { return make_name("a", indexes[position]); };
  change_inode(cluster, get_name(0), [&](FileId) { return make_link(get_name(0), {kRootId, "link"}); });
  change_inode(cluster, get_name(1), [](FileId id) { return make_set_mode(id, 0600); });
  change_inode(cluster, get_name(2), [](FileId id) { return make_set_xattr(id, "user.key", "first"); });
  change_inode(cluster, get_name(3), [&](FileId) { return make_rename(get_name(3), {kRootId, "renamed"}); });
  for (const uint64_t index : indexes)
    change_inode(cluster, make_name("c", index), [](FileId id) { return make_set_xattr(id, "user.key", "second"); });
  check_repair(cluster, {"duplicate_inode"}, /*saved_count=*/4);
  EXPECT_THAT(query_saved_files(cluster, make_xattr_read),
              testing::ElementsAre(testing::Property(&Outcome::xattr_value, "first")));
  EXPECT_THAT(query_saved_files(cluster, make_get_attributes),
              testing::Contains(testing::Property(&Outcome::file, testing::Property(&ObservedFile::mode, 0600))));
  EXPECT_OK(cluster.execute(cluster.add_client(), make_lookup({kRootId, "link"})));
  EXPECT_OK(cluster.execute(cluster.add_client(), make_lookup({kRootId, "renamed"})));
}

TEST(NameRepairTest, UnchangedDuplicateIsDiscardedIfTheOtherInodeChanges) {
  SimulatedCluster cluster(make_options());
  const std::vector<uint64_t> indexes = create_duplicates(cluster, "a");
  for (const uint64_t index : indexes)
    change_inode(cluster, make_name("c", index), [](FileId id) { return make_set_mode(id, 0600); });
  check_repair(cluster, {"duplicate_inode"});
  for (const uint64_t index : indexes)
    EXPECT_EQ(cluster.execute(cluster.add_client(), make_lookup(make_name("c", index))).value().file().mode(), 0600);
}

TEST(NameRepairTest, DuplicateDirectoryWithAChangedXattrIsKept) {
  SimulatedCluster cluster(make_options());
  SimulatedClient& writer = cluster.add_client();
  for (uint64_t index = 0; index < kFileCount; ++index) {
    const FileId directory_id = create_directory(cluster, writer, make_name("directory", index));
    ASSERT_OK(cluster.execute(writer, make_set_xattr(directory_id, "user.key", "first")));
  }
  const std::vector<uint64_t> indexes = create_duplicates(cluster, "directory");
  ASSERT_FALSE(indexes.empty());
  change_inode(cluster, make_name("directory", indexes[0]),
               [](FileId id) { return make_set_xattr(id, "user.key", "second"); });
  check_repair(cluster, {"duplicate_inode"}, /*saved_count=*/1);
  EXPECT_THAT(query_saved_files(cluster, make_xattr_read),
              testing::ElementsAre(testing::Property(&Outcome::xattr_value, "second")));
}

// Loses the moves from "aN" to "cN", and the renames to "dN". Some files are then readable only through a duplicate.
void lose_moves_and_later_renames(SimulatedCluster& cluster) {
  SimulatedClient& writer = cluster.add_client();
  lose_operations(cluster, [&](uint64_t index) {
    if (index == 0) {
      for (uint64_t moved = 0; moved < kFileCount; ++moved)
        EXPECT_OK(cluster.execute(writer, make_rename(make_name("a", moved), make_name("c", moved))));
      cluster.get_simulator().run_for(30s);
    }
    return std::vector{make_rename(make_name("c", index), make_name("d", index))};
  });
}

std::set<FileId> list_readable_files(SimulatedCluster& cluster) {
  std::set<FileId> file_ids;
  for (uint64_t index = 0; index < kFileCount; ++index) {
    for (const char* prefix : {"a", "c", "d"}) {
      if (const Result<Outcome> outcome = cluster.execute(cluster.add_client(), make_lookup(make_name(prefix, index))))
        file_ids.insert(get_file_id(*outcome));
    }
  }
  return file_ids;
}

// Returns a file whose birth shard has a duplicate. A new client sends its requests there.
FileId find_first_duplicate(SimulatedCluster& cluster) {
  const FsckReport report = cluster.run_fsck(false).value();
  for (const auto& [file_id, suspect] : report.suspects) {
    if (suspect.copy_shards.size() > 1 && suspect.copy_shards.contains(get_birth_shard(FileId{file_id})))
      return FileId{file_id};
  }
  return {};
}

TEST(NameRepairTest, UnusableLostFoundIsNotUsed) {
  SimulatedCluster cluster(make_options());
  ASSERT_OK(cluster.execute(cluster.add_client(), make_create_directory(kLostFound)));
  lose_moves_and_later_renames(cluster);
  ASSERT_OK(cluster.execute(cluster.add_client(), make_write(find_first_duplicate(cluster), 0, 100, 1)));
  ASSERT_OK(repair_and_check(cluster));
  EXPECT_THAT(query_saved_files(cluster, make_get_attributes), testing::IsEmpty());
  EXPECT_THAT(query_saved_files(cluster, make_full_read, "lost+found.1"),
              testing::Contains(testing::Property(&Outcome::length, 100)));
}

TEST(NameRepairTest, UnreadableDuplicateBlocksNoOtherFileAndNoShard) {
  SimulatedCluster cluster(make_options());
  lose_moves_and_later_renames(cluster);
  ASSERT_OK(cluster.execute(cluster.add_client(), make_write(find_first_duplicate(cluster), 0, 100, 1)));
  proto::ChangeClusterRequest request;
  request.add_shards_to_rebuild(0);
  ASSERT_OK(cluster.run_task(cluster.get_admin().change_cluster(request)));
  cluster.get_simulator().run_for(1s);
  for (size_t index = 0; index < cluster.get_server_count(); ++index) {
    SimulatedDrive& drive = cluster.get_server(index).get_drive();
    for (const std::string& path : drive.list_paths("replicas/")) {
      if (path.find("/blobs/") != std::string::npos) drive.corrupt_file(path, kDiskBlockBytes);
    }
  }
  EXPECT_ERROR(cluster.run_task(cluster.rebuild_rows()), ErrorCode::kCorruption);
  EXPECT_FALSE(cluster.fetch_map().value()->shards(0).awaits_rebuild());
  EXPECT_THAT(cluster.run_fsck(false).value().violation_counts,
              testing::ElementsAre(testing::Pair("duplicate_inode", 1)));
}

std::vector<Duration> list_write_delays() {
  std::vector<Duration> delays;
  for (Duration delay = 0ms; delay < 100ms; delay += 2ms + delay / 4) delays.push_back(delay);
  return delays;
}

using ConcurrentWriteRepairTest = testing::TestWithParam<Duration>;

TEST_P(ConcurrentWriteRepairTest, WriteDuringTheRepairIsKeptAndOtherFilesStayReadable) {
  SimulatedCluster cluster(make_options());
  lose_moves_and_later_renames(cluster);
  const std::set<FileId> readable_ids = list_readable_files(cluster);
  const FileId file_id = find_first_duplicate(cluster);
  SimulatedClient& client = cluster.add_client();
  std::optional<Result<uint64_t>> change_count;
  TaskScope repair;
  repair.spawn(store_result(cluster.rebuild_rows(), change_count));
  cluster.get_simulator().run_for(GetParam());
  ASSERT_OK(cluster.execute(client, make_write(file_id, 0, 100, 1)));
  ASSERT_TRUE(cluster.get_simulator().run_until([&] { return repair.empty(); }, 1min));
  ASSERT_OK(*change_count);
  EXPECT_EQ(cluster.run_fsck(false)->get_violation_count(), 0);
  EXPECT_THAT(list_readable_files(cluster), testing::IsSupersetOf(readable_ids));
  if (cluster.execute(cluster.add_client(), make_full_read(file_id))->length() == 100) return;
  EXPECT_THAT(query_saved_files(cluster, make_full_read), testing::Contains(testing::Property(&Outcome::length, 100)));
}

INSTANTIATE_TEST_SUITE_P(Delays, ConcurrentWriteRepairTest, testing::ValuesIn(list_write_delays()));

TEST(NameRepairTest, TruncatedNamesInLostFoundAreDistinct) {
  SimulatedCluster cluster(make_options());
  SimulatedClient& writer = cluster.add_client();
  const auto make_long_name = [](uint64_t index, char suffix) {
    return EntryName{kRootId, fmt::format("{:x<{}}{}", index, kMaximumNameBytes - 1, suffix)};
  };
  for (uint64_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(cluster.execute(writer, make_create(make_name("reference", index))));
    for (const char suffix : {'1', '2', '3'})
      ASSERT_OK(cluster.execute(writer, make_link(make_name("reference", index), make_long_name(index, suffix))));
  }
  lose_operations(cluster, [&](uint64_t index) {
    std::vector<Operation> operations;
    for (const char suffix : {'1', '2', '3'}) {
      operations.push_back(make_unlink(make_long_name(index, suffix)));
      operations.push_back(make_create(make_long_name(index, suffix)));
    }
    return operations;
  });
  check_repair(cluster, {"name_row_without_entry"});
  SimulatedClient& client = cluster.add_client();
  const FileId lost_found_id = get_file_id(cluster.execute(client, make_lookup(kLostFound)).value());
  const Outcome listing = cluster.execute(client, make_list(lost_found_id)).value();
  std::map<uint64_t, size_t> name_counts;
  for (const ListedEntry& entry : listing.entries()) ++name_counts[entry.file_id()];
  EXPECT_THAT(name_counts, testing::Contains(testing::Pair(testing::_, 3)));
}

void check_lost_directory_removals(const SimulatedClusterOptions& options) {
  SimulatedCluster cluster(options);
  SimulatedClient& writer = cluster.add_client();
  std::vector<FileId> directory_ids;
  for (uint64_t index = 0; index < kFileCount; ++index) {
    directory_ids.push_back(create_directory(cluster, writer, make_name("temporary", index)));
    ASSERT_OK(cluster.execute(writer, make_create({directory_ids.back(), "file"})));
    ASSERT_OK(cluster.execute(writer, make_rename(make_name("temporary", index), make_name("directory", index))));
  }
  // The directories leave the shards of their ranges.
  cluster.get_simulator().run_for(30s);
  lose_operations(cluster, [&](uint64_t index) {
    return std::vector{make_unlink({directory_ids[index], "file"}),
                       make_remove_directory(make_name("directory", index))};
  });
  check_repair(cluster, {"range_without_directory"});
  SimulatedClient& client = cluster.add_client();
  const Result<Outcome> lost_found = cluster.execute(client, make_lookup(kLostFound));
  ASSERT_OK(lost_found);
  EXPECT_FALSE(cluster.execute(client, make_list(get_file_id(*lost_found)))->entries().empty());
}

TEST(NameRepairTest, LostRemovalsOfDirectoriesAreRepaired) {
  check_lost_directory_removals(make_options());
  check_lost_directory_removals(make_narrow_options());
}

void check_lost_directory_creations(const SimulatedClusterOptions& options) {
  SimulatedCluster cluster(options);
  SimulatedClient& writer = cluster.add_client();
  lose_operations(cluster, [&](uint64_t index) {
    const FileId directory_id = create_directory(cluster, writer, make_name("temporary", index));
    return std::vector{make_rename(make_name("a", index), {directory_id, "file"}),
                       make_rename(make_name("temporary", index), make_name("directory", index))};
  });
  check_repair(cluster, {"entry_without_inode", "entry_without_name_row"});
}

TEST(NameRepairTest, LostCreationsOfDirectoriesAreRepaired) {
  check_lost_directory_creations(make_options());
  check_lost_directory_creations(make_narrow_options());
}

void check_directory_cycles(const SimulatedClusterOptions& options) {
  SimulatedCluster cluster(options);
  SimulatedClient& writer = cluster.add_client();
  std::vector<std::pair<FileId, FileId>> directory_ids;
  for (uint64_t index = 0; index < kFileCount; ++index) {
    const FileId parent_id = create_directory(cluster, writer, make_name("parent", index));
    directory_ids.emplace_back(parent_id, create_directory(cluster, writer, make_name("temporary", index)));
    ASSERT_OK(cluster.execute(writer, make_rename(make_name("temporary", index), {parent_id, "child"})));
  }
  lose_operations(cluster, [&](uint64_t index) {
    const auto [parent_id, child_id] = directory_ids[index];
    return std::vector{make_rename({parent_id, "child"}, make_name("child", index)),
                       make_rename(make_name("parent", index), {child_id, "parent"})};
  });
  check_repair(cluster, {"directory_parent"});
}

TEST(NameRepairTest, CyclesOfDirectoriesAreRepaired) {
  check_directory_cycles(make_options());
  check_directory_cycles(make_narrow_options());
}

TEST(NameRepairTest, LostWideningsAreRepaired) {
  SimulatedCluster cluster(make_narrow_options());
  SimulatedClient& writer = cluster.add_client();
  std::array<FileId, 8> directory_ids;
  for (uint64_t index = 0; index < directory_ids.size(); ++index)
    directory_ids[index] = create_directory(cluster, writer, make_name("directory", index));
  lose_operations(cluster, [&](uint64_t index) {
    std::vector operations{make_rename(make_name("a", index), make_name("renamed", index))};
    for (const FileId directory_id : directory_ids)
      operations.push_back(make_create({directory_id, fmt::format("file{}", index)}));
    return operations;
  });
  check_repair(cluster, {"range_outside_grant"});
}

}  // namespace
}  // namespace hlfs::history
