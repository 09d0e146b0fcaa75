// Listings of a directory that has changed much since the snapshot.
#include <set>

#include "admin/snapshot_admin.h"
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

class SnapshotListingTest : public ClientFixture {};

TEST_F(SnapshotListingTest, EachRequestExaminesAtMostOnePageOfNames) {
  constexpr size_t kSnapshotCount = 5;
  constexpr size_t kAddedCount = 200;
  std::vector<std::set<std::string>> expected_names(1);
  for (size_t snapshot_index = 0; snapshot_index < kSnapshotCount; ++snapshot_index) {
    std::set<std::string> names = expected_names.back();
    for (size_t index = 0; index < (snapshot_index == 0 ? 3 : kAddedCount); ++index)
      ASSERT_OK(run_task(first_.create_file(*names.insert(fmt::format("{}-{}", snapshot_index, index)).first)));
    ASSERT_OK(run_task(first_.unlink(names.extract(names.begin()).value())));
    ASSERT_OK(run_task(create_snapshot(cluster_.get_admin(), std::to_string(snapshot_index))));
    expected_names.push_back(std::move(names));
  }
  const size_t page_size = cluster_.get_options().server.shard.listing_page_size;
  for (size_t snapshot_index = 0; snapshot_index < kSnapshotCount; ++snapshot_index) {
    PathClient snapshot(cluster_.add_client({.snapshot_name = std::to_string(snapshot_index)}).get_client());
    const uint64_t earlier_read_count = count_new_events("snapshot.read");
    ASSERT_OK_AND_ASSIGN(const std::vector<DirectoryEntry> entries, run_task(snapshot.list_directory("/")));
    std::set<std::string> names;
    for (const DirectoryEntry& entry : entries) EXPECT_TRUE(names.insert(entry.name).second) << entry.name;
    EXPECT_EQ(names, expected_names[snapshot_index + 1]);
    EXPECT_GE(count_new_events("snapshot.read") - earlier_read_count, expected_names.back().size() / page_size);
  }
}

}  // namespace
}  // namespace hlfs
