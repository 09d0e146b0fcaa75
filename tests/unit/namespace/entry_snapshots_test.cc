#include "namespace/entry_snapshots.h"

#include <gmock/gmock.h>

#include "common/event_counter.h"
#include "support/assertions.h"
#include "support/memory_leadership.h"

namespace hlfs {
namespace {

using testing::UnorderedElementsAre;

constexpr FileId kDirectoryId{7};

class EntrySnapshotsTest : public testing::Test {
 protected:
  void replace_rows(const std::string& erased_key, const std::string& added_key, size_t value_bytes = 1) {
    Batch rows(store_);
    rows.erase(erased_key);
    rows.put_bytes(added_key, std::string(value_bytes, 'v'));
    rows.propose_writes();
  }
  void rename_entry(std::string_view source, std::string_view target, size_t value_bytes = 1) {
    replace_rows(make_entry_key(kDirectoryId, source), make_entry_key(kDirectoryId, target), value_bytes);
  }
  Result<std::shared_ptr<const EntrySnapshots::Snapshot>> take_snapshot() {
    Batch rows(store_);
    return snapshots_.take_snapshot(rows, kDirectoryId);
  }
  static std::vector<std::string> list_names(const EntrySnapshots::Snapshot& snapshot) {
    std::vector<std::string> names;
    snapshot.scan_from(make_bucket_key(kDirectoryId, 0), [&](std::string_view key, std::string_view /*value*/) {
      names.emplace_back(parse_entry_name(key));
      return true;
    });
    return names;
  }

  MemoryLeadership leadership_;
  ShardStore store_{leadership_, /*cache_bytes=*/1000};
  EntrySnapshots snapshots_{store_, /*budget_bytes=*/10'000};
};

TEST_F(EntrySnapshotsTest, OnlyAChangeOfItsEntriesMakesASnapshotHoldRows) {
  rename_entry("", "a");
  rename_entry("", "b");
  const uint64_t initial_count = get_event_counts().at("listing.entries_preserved");
  ASSERT_OK_AND_ASSIGN(const auto first, take_snapshot());
  replace_rows(make_entry_key(FileId{8}, "a"), make_file_key(kDirectoryId, FileRow::kInode));
  EXPECT_EQ(take_snapshot().value(), first);
  EXPECT_EQ(get_event_counts().at("listing.entries_preserved"), initial_count);

  rename_entry("a", "c");
  ASSERT_OK_AND_ASSIGN(const auto second, take_snapshot());
  EXPECT_THAT(list_names(*second), UnorderedElementsAre("b", "c"));
  leadership_.apply_all_entries();
  rename_entry("b", "d");
  EXPECT_THAT(list_names(*first), UnorderedElementsAre("a", "b"));
  EXPECT_THAT(list_names(*second), UnorderedElementsAre("b", "c"));
}

TEST_F(EntrySnapshotsTest, ClosedSnapshotReturnsItsMemory) {
  rename_entry("", "a", 6000);
  ASSERT_OK_AND_ASSIGN(auto first, take_snapshot());
  rename_entry("", "b");
  EXPECT_ERROR(take_snapshot(), ErrorCode::kOverloaded);
  first.reset();
  EXPECT_OK(take_snapshot());
}

}  // namespace
}  // namespace hlfs
