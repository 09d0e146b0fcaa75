#include "fsck/row_checker.h"

#include <gmock/gmock.h>

#include <array>
#include <functional>

#include "layout/name_hash.h"
#include "support/assertions.h"

namespace hlfs::fsck {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using testing::Pair;

constexpr uint64_t kDirectory = make_file_id(ShardId{0}, 2);
constexpr uint64_t kFile = make_file_id(ShardId{0}, 3);  // Moved to shard 1, with a name on each shard.
constexpr uint64_t kOtherId = make_file_id(ShardId{0}, 4);
constexpr uint32_t kHalf = kBucketCount / 2;

std::string make_key(char table, uint64_t id, const std::string& suffix = {}) {
  return table + encode_integer(id, 8) + suffix;
}
std::string make_queue_key(uint8_t queue, uint64_t order, uint64_t id) {
  return "Q" + encode_integer(queue, 1) + encode_integer(order, 8) + encode_integer(id, 8);
}
std::string make_entry_key(uint64_t directory_id, const std::string& name) {
  return make_key('E', directory_id, encode_integer(hash_name(FileId{directory_id}, name), 8) + name);
}
std::string make_name_key(uint64_t id, uint64_t directory_id, const std::string& name) {
  return make_key('F', id, "N" + encode_integer(directory_id, 8) + name);
}
std::string make_grant_key(uint64_t id, uint32_t shard) { return make_key('F', id, "G" + encode_integer(shard, 4)); }
std::string make_block_key(uint64_t id, uint64_t index) { return make_key('F', id, "B" + encode_integer(index, 8)); }
std::string make_blob_key(uint64_t sequence) { return make_key('\x02', 1, encode_integer(sequence, 8)); }

proto::BucketRuns make_runs(uint32_t begin, uint32_t end) {
  proto::BucketRuns runs;
  runs.add_bounds(begin);
  runs.add_bounds(end);
  return runs;
}

proto::BlobReference make_blob(uint64_t sequence) {
  proto::BlobReference blob;
  blob.mutable_id()->set_term(1);
  blob.mutable_id()->set_sequence(sequence);
  blob.set_size(100);
  return blob;
}

// Returns a name that hashes to `shard`, where each of two shards owns half of the buckets.
std::string find_name(uint64_t directory_id, uint32_t shard, std::string name = "name") {
  while (get_bucket(hash_name(FileId{directory_id}, name)) / kHalf != shard) name += "x";
  return name;
}

// Two consistent shards: the root, one directory in it, and a file with two names in that directory.
class TestRows {
 public:
  TestRows() {
    proto::LayoutTable& table = *map.add_tables();
    for (const uint32_t shard : {0, 1}) {
      table.add_run_starts(shard * kHalf);
      table.add_run_owners(shard);
    }
    add_directory(kRootId, kRootId);
    add_directory(kDirectory, kRootId);
    edit_inode(1, kFile, [](proto::Inode& inode, proto::Attributes& attributes) {
      inode.set_generation(1);
      attributes.set_size(100);
      attributes.set_allocated_bytes(100);
    });
    edit_row<proto::Block>(1, make_block_key(kFile, 0), [](auto& block) {
      block.add_extents()->set_length(100);
      *block.mutable_extents(0)->mutable_blob() = make_blob(1);
    });
    shards[1][make_blob_key(1)] = make_blob(1).SerializeAsString();
    edit_row<proto::Forward>(0, make_key('W', kFile), [](auto& forward) {
      forward.set_home(1);
      forward.set_generation(1);
    });
    for (const uint32_t shard : {0, 1}) add_name(kFile, 1, kDirectory, shard);
    edit_row<proto::ShardState>(1, "M", [](auto& state) {
      state.set_file_count(1);
      state.set_data_bytes(100);
    });
  }

  template <class Message>
  void edit_row(uint32_t shard, const std::string& key, const std::function<void(Message&)>& edit) {
    Message message;
    message.ParseFromString(shards[shard][key]);
    edit(message);
    shards[shard][key] = message.SerializeAsString();
  }

  void edit_inode(uint32_t shard, uint64_t id, const std::function<void(proto::Inode&, proto::Attributes&)>& edit) {
    edit_row<proto::Inode>(shard, make_key('F', id, "I"), [&](proto::Inode& inode) {
      inode.mutable_attributes()->set_file_id(id);
      edit(inode, *inode.mutable_attributes());
    });
  }

  void add_directory(uint64_t id, uint64_t parent_id) {
    edit_inode(0, id, [&](proto::Inode& inode, proto::Attributes& attributes) {
      inode.set_settled_epoch(1);
      attributes.set_type(proto::FILE_TYPE_DIRECTORY);
      attributes.set_layout_epoch(1);
      attributes.set_parent_id(parent_id);
      attributes.set_link_count(id == kRootId ? 1 : 0);
    });
    shards[0][make_queue_key(kDirectoryQueue, 1, id)] = "";
    edit_row<proto::ShardState>(0, "M", [](auto& state) { state.set_directory_count(state.directory_count() + 1); });
    if (id != kRootId) add_name(id, 0, parent_id, 0, std::to_string(id));
  }

  void add_name(uint64_t id, uint32_t home, uint64_t directory_id, uint32_t holder, const std::string& stem = "name") {
    const std::string name = find_name(directory_id, holder, stem);
    edit_inode(home, id, [&](proto::Inode& inode, proto::Attributes& attributes) {
      attributes.set_link_count(attributes.link_count() + 1);
      edit_row<proto::Entry>(holder, make_entry_key(directory_id, name), [&](auto& entry) {
        entry.set_file_id(id);
        entry.set_type(attributes.type());
        entry.set_home(home);
        entry.set_generation(inode.generation());
      });
    });
    shards[home][make_name_key(id, directory_id, name)] = "";
    const proto::BucketRuns buckets = make_runs(holder * kHalf, (holder + 1) * kHalf);
    shards[0][make_grant_key(directory_id, holder)] = buckets.SerializeAsString();
    edit_row<proto::Range>(holder, make_key('R', directory_id), [&](auto& range) {
      *range.mutable_buckets() = buckets;
      range.set_entry_count(range.entry_count() + 1);
    });
    edit_row<proto::Placement>(holder, make_key('P', id),
                               [](auto& row) { row.set_entry_count(row.entry_count() + 1); });
  }

  // Removes the name of kFile on its home, but does not queue the file.
  void unlink_local_name() {
    shards[1].erase(make_entry_key(kDirectory, find_name(kDirectory, 1)));
    shards[1].erase(make_name_key(kFile, kDirectory, find_name(kDirectory, 1)));
    shards[1].erase(make_key('P', kFile));
    shards[1].erase(make_key('R', kDirectory));
    edit_inode(1, kFile, [](auto& /*inode*/, auto& attributes) { attributes.set_link_count(1); });
  }

  void make_pointer_outdated() {
    edit_row<proto::Entry>(0, make_entry_key(kDirectory, find_name(kDirectory, 0)), [](auto& entry) {
      entry.set_home(0);
      entry.set_generation(0);
    });
  }

  // The sorts spill to disk.
  FsckReport check_rows() const {
    FsckReport report;
    RowChecker checker(map, {.memory_bytes = 300, .temporary_directory = testing::TempDir()}, report);
    for (uint32_t shard = 0; shard < shards.size(); ++shard) {
      ShardChecker shard_checker = checker.create_shard_checker(shard);
      for (const auto& [key, value] : shards[shard]) shard_checker.add_row(key, value);
      shard_checker.finish();
    }
    EXPECT_OK(checker.finish());
    return report;
  }

  proto::ClusterMap map;
  std::array<std::map<std::string, std::string>, 2> shards;
};

TEST(RowCheckerTest, CountsConsistentRows) {
  const FsckReport report = TestRows().check_rows();
  EXPECT_TRUE(report.is_clean()) << describe_report(report);
  EXPECT_EQ(report.file_count, 1);
  EXPECT_EQ(report.directory_count, 2);
  EXPECT_EQ(report.name_count, 2);
  EXPECT_EQ(report.pointer_count, 1);
  EXPECT_EQ(report.data_bytes, 100);
  EXPECT_EQ(report.get_pending_count(), 0);
}

TEST(RowCheckerTest, ForwardOfASnapshotNeedsATargetForThatSnapshot) {
  TestRows rows;
  const auto add_retained_row = [&rows](uint32_t shard, const proto::RetainedBlob& row) {
    rows.shards[shard][make_key('Y', kFile) + encode_integer(0, 16)] = row.SerializeAsString();
    rows.edit_row<proto::ShardState>(shard, "M", [](auto& state) { state.set_retained_blob_count(1); });
  };
  const auto count_violations = [&rows] {
    return rows.check_rows().violation_counts["snapshot_forward_without_target"];
  };
  proto::SnapshotCatalog& catalog = *rows.map.mutable_snapshot_catalog();
  catalog.set_last_id(2);
  for (const uint64_t id : {1, 2}) catalog.add_snapshots()->set_id(id);
  proto::RetainedBlob row;
  row.set_first_snapshot_id(1);
  row.set_last_snapshot_id(2);
  proto::RetainedBlob target = row;
  row.mutable_forward()->set_shard(1);
  add_retained_row(0, row);
  EXPECT_EQ(count_violations(), 1);
  target.set_is_live(true);
  add_retained_row(1, target);
  EXPECT_EQ(count_violations(), 0);
  target.set_last_snapshot_id(1);
  add_retained_row(1, target);
  EXPECT_EQ(count_violations(), 1);
  catalog.mutable_snapshots()->RemoveLast();
  EXPECT_EQ(count_violations(), 0);
}

TEST(RowCheckerTest, DeepDirectoriesAreReachableAndCyclesAreNot) {
  TestRows rows;
  rows.add_directory(100, kDirectory);
  for (uint64_t id = 101; id < 140; ++id) rows.add_directory(id, id - 1);
  EXPECT_THAT(rows.check_rows().violation_examples, IsEmpty());
  rows.add_directory(200, 202);
  for (uint64_t id = 201; id < 210; ++id) rows.add_directory(id, id - 1);
  EXPECT_THAT(rows.check_rows().violation_counts, ElementsAre(Pair("unreachable_directory", 10)));
}

TEST(RowCheckerTest, QueuedRebalancingWorkIsMisplacedButNoViolation) {
  TestRows misplaced;
  misplaced.unlink_local_name();
  misplaced.shards[1][make_queue_key(kRenameMisplacedQueue, 9, kFile)] = "";
  misplaced.edit_row<proto::ShardState>(1, "M", [](auto& state) { state.set_rename_misplaced_count(1); });
  misplaced.edit_row<proto::Placement>(1, make_key('P', kFile), [](auto& placement) {
    placement.set_misplaced_queue(kRenameMisplacedQueue);
    placement.set_misplaced_index(9);
  });
  TestRows repairing;
  repairing.make_pointer_outdated();
  repairing.shards[1][make_queue_key(kRepairQueue, 9, kFile)] = "";
  TestRows unsettled;
  *unsettled.map.add_tables() = TestRows().map.tables(0);
  for (const auto& [rows, count] : {std::pair{&misplaced, 1}, {&repairing, 1}, {&unsettled, 2}}) {
    const FsckReport report = rows->check_rows();
    EXPECT_THAT(report.violation_examples, IsEmpty());
    EXPECT_EQ(report.misplaced_count, count);
    EXPECT_FALSE(report.is_clean());
  }
}

TEST(RowCheckerTest, TruncatedBlocksArePendingIfTheyAreQueued) {
  TestRows rows;
  rows.edit_row<proto::Block>(1, make_block_key(kFile, 1), [](auto& block) {
    block.add_extents()->set_inline_data("a");
    block.mutable_extents(0)->set_length(1);
  });
  EXPECT_THAT(rows.check_rows().violation_counts, ElementsAre(Pair("allocated_bytes", 1), Pair("extent_past_size", 1)));
  rows.edit_inode(1, kFile, [](auto& inode, auto& /*attributes*/) { inode.set_has_truncated_blocks(true); });
  EXPECT_THAT(rows.check_rows().violation_counts, ElementsAre(Pair("truncation_queue", 1)));
  rows.shards[1][make_queue_key(kTruncatedQueue, 0, kFile)] = "";
  EXPECT_THAT(rows.check_rows().violation_counts, IsEmpty());
  EXPECT_THAT(rows.check_rows().pending_counts, ElementsAre(Pair("truncation", 1)));
}

TEST(RowCheckerTest, QueuedCleanupIsPending) {
  TestRows rows;
  rows.edit_inode(0, 10, [](auto& /*inode*/, auto& /*attributes*/) {});
  rows.shards[0][make_queue_key(kOrphanQueue, 5, 10)] = "";
  rows.shards[0][make_name_key(kFile, kDirectory, "old")] = "";
  rows.shards[0][make_key('S', kFile)] = "";
  rows.shards[0][make_queue_key(kResidueQueue, 0, kFile)] = "";
  rows.shards[0][make_key('W', 11)] = "";
  rows.shards[1][make_queue_key(kTombstoneQueue, 0, 11)] = "";
  rows.shards[0]["C" + std::string(20, '\0')] = "";
  rows.edit_row<proto::Range>(1, make_key('R', kDirectory), [](auto& range) { range.set_is_time_unpublished(true); });
  rows.shards[1][make_queue_key(kUnpublishedTimeQueue, 0, kDirectory)] = "";
  const FsckReport report = rows.check_rows();
  EXPECT_TRUE(report.is_clean()) << describe_report(report);
  EXPECT_THAT(report.pending_counts,
              ElementsAre(Pair("commit_record", 1), Pair("orphan", 1), Pair("residue", 1), Pair("tombstone", 1)));
}

TEST(RowCheckerTest, RangesOfADuplicateDirectoryAreCheckedAgainstTheNewestInode) {
  TestRows rows;
  for (const std::string& key :
       {make_key('F', kDirectory, "I"), make_grant_key(kDirectory, 0), make_grant_key(kDirectory, 1)})
    rows.shards[1][key] = rows.shards[0][key];
  rows.edit_inode(0, kDirectory, [](auto& inode, auto& /*attributes*/) { inode.set_generation(2); });
  EXPECT_THAT(rows.check_rows().violation_counts, Contains(Key("duplicate_inode")));
  EXPECT_FALSE(rows.check_rows().violation_counts.contains("range_outside_grant"));
  rows.shards[0].erase(make_grant_key(kDirectory, 1));
  EXPECT_THAT(rows.check_rows().violation_counts, Contains(Key("range_outside_grant")));
}

struct Corruption {
  std::string expected_kind;
  void (*apply)(TestRows& rows);
};

template <class Function>
void edit_file_attributes(TestRows& rows, Function edit) {
  rows.edit_inode(1, kFile, [&](proto::Inode& /*inode*/, proto::Attributes& attributes) { edit(attributes); });
}

std::vector<Corruption> list_name_corruptions() {
  return {
      {"entry_hash",
       [](TestRows& rows) { rows.shards[0][make_key('E', kDirectory, std::string(8, '\0') + "a")] = ""; }},
      {"entry_without_inode", [](TestRows& rows) { rows.shards[1].erase(make_key('F', kFile, "I")); }},
      {"entry_without_name_row",
       [](TestRows& rows) { rows.shards[1].erase(make_name_key(kFile, kDirectory, find_name(kDirectory, 0))); }},
      {"name_row_without_entry",
       [](TestRows& rows) { rows.shards[0].erase(make_entry_key(kDirectory, find_name(kDirectory, 0))); }},
      {"entry_type",
       [](TestRows& rows) { edit_file_attributes(rows, [](auto& file) { file.set_type(proto::FILE_TYPE_FIFO); }); }},
      {"link_count", [](TestRows& rows) { edit_file_attributes(rows, [](auto& file) { file.set_link_count(3); }); }},
      {"pointer", [](TestRows& rows) { rows.make_pointer_outdated(); }},
      {"duplicate_inode", [](TestRows& rows) { rows.edit_inode(0, kFile, [](auto& /*inode*/, auto& /*file*/) {}); }},
      {"missing_forward", [](TestRows& rows) { rows.shards[0].erase(make_key('W', kFile)); }},
      {"outdated_forward", [](TestRows& rows) { rows.shards[0][make_key('W', kFile)] = ""; }},
      {"unexpected_forward", [](TestRows& rows) { rows.shards[0][make_key('W', kDirectory)] = ""; }},
      {"unexpected_forward", [](TestRows& rows) { rows.shards[0][make_key('W', kOtherId)] = ""; }},
      {"placement_entry_count", [](TestRows& rows) { rows.shards[0].erase(make_key('P', kFile)); }},
      {"misplaced_queue", [](TestRows& rows) { rows.unlink_local_name(); }},
      {"misplaced_queue", [](TestRows& rows) { rows.shards[1][make_queue_key(kLayoutMisplacedQueue, 9, kFile)] = ""; }},
      {"missing_root", [](TestRows& rows) { rows.shards[0].erase(make_key('F', kRootId, "I")); }},
      {"directory_parent",
       [](TestRows& rows) {
         rows.edit_inode(0, kDirectory, [](auto& /*inode*/, auto& file) { file.set_parent_id(7); });
       }},
  };
}

std::vector<Corruption> list_layout_corruptions() {
  return {
      {"range_outside_grant",
       [](TestRows& rows) { rows.shards[0][make_grant_key(kDirectory, 0)] = make_runs(1, kHalf).SerializeAsString(); }},
      {"overlapping_grants",
       [](TestRows& rows) {
         rows.shards[0][make_grant_key(kDirectory, 0)] = make_runs(0, kHalf + 1).SerializeAsString();
       }},
      {"grant_outside_table", [](TestRows& rows) { rows.map.mutable_tables(0)->set_run_starts(1, kHalf - 1); }},
      {"range_width",
       [](TestRows& rows) {
         rows.edit_row<proto::Range>(1, make_key('R', kDirectory), [](auto& range) { range.set_is_narrow(true); });
       }},
      {"layout_epoch", [](TestRows& rows) { rows.map.clear_tables(); }},
      {"range_without_directory", [](TestRows& rows) { rows.shards[0][make_key('R', kOtherId)] = ""; }},
      {"entry_outside_range",
       [](TestRows& rows) {
         rows.edit_row<proto::Range>(1, make_key('R', kDirectory), [](auto& range) { range.clear_buckets(); });
       }},
      {"range_entry_count",
       [](TestRows& rows) {
         rows.edit_row<proto::Range>(1, make_key('R', kDirectory), [](auto& range) { range.set_entry_count(2); });
       }},
  };
}

std::vector<Corruption> list_data_corruptions() {
  return {
      {"extent",
       [](TestRows& rows) {
         rows.edit_row<proto::Block>(1, make_block_key(kFile, 0), [](auto& block) {
           block.add_extents()->set_inline_data("a");
           block.mutable_extents(1)->set_length(1);
           block.mutable_extents(1)->set_offset(99);
         });
       }},
      {"extent_past_size", [](TestRows& rows) { edit_file_attributes(rows, [](auto& file) { file.set_size(99); }); }},
      {"allocated_bytes", [](TestRows& rows) { rows.shards[1].erase(make_block_key(kFile, 0)); }},
      {"xattr_count", [](TestRows& rows) { rows.shards[1][make_key('F', kFile, "Xuser.a")] = "b"; }},
      {"extent_without_blob_row", [](TestRows& rows) { rows.shards[1].erase(make_blob_key(1)); }},
      {"blob_reference_count",
       [](TestRows& rows) { rows.shards[1][make_blob_key(2)] = make_blob(2).SerializeAsString(); }},
      {"blob_reference_count",
       [](TestRows& rows) { rows.shards[1][make_block_key(kFile, 1)] = rows.shards[1][make_block_key(kFile, 0)]; }},
      {"rows_without_inode", [](TestRows& rows) { rows.shards[0][make_key('F', kFile, "Xuser.a")] = "b"; }},
      {"shard_counter", [](TestRows& rows) { rows.shards[1].erase("M"); }},
  };
}

std::vector<Corruption> list_queue_corruptions() {
  return {
      {"orphan_queue", [](TestRows& rows) { rows.edit_inode(0, kOtherId, [](auto& /*inode*/, auto& /*file*/) {}); }},
      {"orphan_queue", [](TestRows& rows) { rows.shards[1][make_queue_key(kOrphanQueue, 9, kFile)] = ""; }},
      {"residue_queue", [](TestRows& rows) { rows.shards[0][make_key('S', kFile)] = ""; }},
      {"residue_of_live_inode", [](TestRows& rows) { rows.shards[1][make_key('S', kFile)] = ""; }},
      {"tombstone_of_live_inode",
       [](TestRows& rows) { rows.shards[0][make_queue_key(kTombstoneQueue, 0, kFile)] = ""; }},
      {"time_queue", [](TestRows& rows) { rows.shards[0][make_queue_key(kUnpublishedTimeQueue, 0, kDirectory)] = ""; }},
      {"directory_queue", [](TestRows& rows) { rows.shards[0].erase(make_queue_key(kDirectoryQueue, 1, kDirectory)); }},
      {"unresolved_intent", [](TestRows& rows) { rows.shards[0]["I" + std::string(24, '\0')] = ""; }},
      {"malformed_row", [](TestRows& rows) { rows.shards[0]["Z\xff"] = ""; }},
      {"malformed_row", [](TestRows& rows) { rows.shards[0][make_key('W', kFile)] = "\xff"; }},
  };
}

class CorruptionTest : public testing::TestWithParam<Corruption> {};

TEST_P(CorruptionTest, IsReported) {
  TestRows rows;
  GetParam().apply(rows);
  EXPECT_THAT(rows.check_rows().violation_counts, Contains(Key(GetParam().expected_kind)));
}

void PrintTo(const Corruption& corruption, std::ostream* stream) { *stream << corruption.expected_kind; }

std::string make_test_name(const testing::TestParamInfo<Corruption>& info) {
  return fmt::format("{}_{}", info.param.expected_kind, info.index);
}

INSTANTIATE_TEST_SUITE_P(Names, CorruptionTest, testing::ValuesIn(list_name_corruptions()), make_test_name);
INSTANTIATE_TEST_SUITE_P(Layouts, CorruptionTest, testing::ValuesIn(list_layout_corruptions()), make_test_name);
INSTANTIATE_TEST_SUITE_P(Data, CorruptionTest, testing::ValuesIn(list_data_corruptions()), make_test_name);
INSTANTIATE_TEST_SUITE_P(Queues, CorruptionTest, testing::ValuesIn(list_queue_corruptions()), make_test_name);

}  // namespace
}  // namespace hlfs::fsck
