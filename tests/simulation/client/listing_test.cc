#include <algorithm>
#include <set>

#include "client/tree_removal.h"
#include "layout/name_hash.h"
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

constexpr size_t kFileCount = 400;

class ListingTest : public ClientFixture {
 protected:
  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(directory_id_, run_task(first_.create_directories("/run")));
    for (size_t index = 0; index < kFileCount; ++index) {
      ASSERT_OK(run_task(first_.create_file(fmt::format("/run/{}-0", index))));
    }
  }

  Task<> rename_repeatedly(size_t index) {
    for (int version = 0;; ++version) {
      EXPECT_OK(co_await second_.rename(fmt::format("/run/{}-{}", index, version),
                                        fmt::format("/run/{}-{}", index, version + 1)));
    }
  }

  Result<size_t> count_remaining_entries(DirectoryListing& listing) {
    for (size_t entry_count = 0;;) {
      HLFS_TRY_ASSIGN(const std::vector<DirectoryEntry> page, run_task(listing.read_page()));
      if (page.empty()) return entry_count;
      entry_count += page.size();
    }
  }

  FileId directory_id_;
};

TEST_F(ListingTest, EveryFileAppearsOnceInHashOrderDuringRenames) {
  TaskScope renames;
  for (size_t index = 0; index < 8; ++index) renames.spawn(rename_repeatedly(index));
  for (int round = 0; round < 20; ++round) {
    ASSERT_OK_AND_ASSIGN(const std::vector<DirectoryEntry> entries, run_task(first_.list_directory("/run")));
    std::set<FileId> file_ids;
    for (const DirectoryEntry& entry : entries) file_ids.insert(entry.file_id);
    ASSERT_EQ(entries.size(), kFileCount);
    ASSERT_EQ(file_ids.size(), kFileCount);
    EXPECT_TRUE(
        std::ranges::is_sorted(entries, {}, [&](const auto& entry) { return hash_name(directory_id_, entry.name); }));
  }
  EXPECT_GT(count_new_events("client.listing_restarted"), 0);
}

TEST_F(ListingTest, OpenListingIgnoresLaterRemovals) {
  ASSERT_OK_AND_ASSIGN(const auto listing, run_task(first_.get_client().open_listing(directory_id_)));
  std::atomic<uint64_t> removed_count = 0;
  ASSERT_OK(run_task(remove_tree(second_, "/run", removed_count)));
  EXPECT_EQ(removed_count, kFileCount + 1);

  ASSERT_OK_AND_ASSIGN(const size_t entry_count, count_remaining_entries(*listing));
  EXPECT_EQ(entry_count, kFileCount);
  EXPECT_ERROR(run_task(first_.get_client().open_listing(directory_id_)), ErrorCode::kNotFound);
}

class ListingMemoryTest : public ClientFixture {
 protected:
  ListingMemoryTest()
      : ClientFixture(
            {.server_count = 1,
             .server = {.cluster_id = 1,
                        .shard = {.listing_page_size = 16, .listing_memory_bytes = 4 * kSmallRangeSnapshotBytes}}}) {}
};

TEST_F(ListingMemoryTest, ListingsBeyondTheBudgetWaitForTheStoreAndKeepTheirSnapshots) {
  constexpr size_t kAddedCount = 250;  // Their entries take more than kSmallRangeSnapshotBytes.
  std::vector<std::unique_ptr<DirectoryListing>> listings;
  // A snapshot stays large only if the next create precedes the write of the store's buffer.
  for (size_t round = 0; round < 5 || count_new_events("listing.memory_budget_exceeded") < 3; ++round) {
    ASSERT_LT(round, 30);
    for (size_t index = 0; index < kAddedCount; ++index)
      ASSERT_OK(run_task(first_.create_file(fmt::format("/{:0>250}", round * kAddedCount + index))));
    ASSERT_OK_AND_ASSIGN(listings.emplace_back(), run_task(second_.get_client().open_listing(kRootId)));
  }
  for (size_t round = 0; round < listings.size(); ++round) {
    size_t entry_count = 0;
    while (const size_t page_size = run_task(listings[round]->read_page()).value().size()) entry_count += page_size;
    EXPECT_EQ(entry_count, (round + 1) * kAddedCount);
  }
}

TEST_F(ListingMemoryTest, ManySmallSnapshotsBlockNoListing) {
  std::vector<std::unique_ptr<DirectoryListing>> listings;
  for (size_t index = 0; count_new_events("listing.memory_budget_exceeded") == 0; ++index) {
    ASSERT_LT(index, 200);
    ASSERT_OK(run_task(first_.create_file(fmt::format("/{:0>250}", index))));
    const Instant start_time = simulator_.get_time();
    ASSERT_OK_AND_ASSIGN(listings.emplace_back(), run_task(second_.get_client().open_listing(kRootId)));
    EXPECT_LT(simulator_.get_time() - start_time, 2s);
  }
}

TEST_F(ListingTest, ListingOfUnchangedDirectorySurvivesLeaderChange) {
  ASSERT_OK_AND_ASSIGN(const auto listing, run_task(first_.get_client().open_listing(directory_id_)));
  cluster_.get_server(1).crash();
  ASSERT_OK_AND_ASSIGN(const size_t entry_count, count_remaining_entries(*listing));
  EXPECT_EQ(entry_count, kFileCount);
  EXPECT_GT(count_new_events("listing.snapshot_restored"), 0);
}

TEST_F(ListingTest, LostSnapshotOfChangedDirectoryIsAnErrorThatPersists) {
  ASSERT_OK_AND_ASSIGN(const auto listing, run_task(first_.get_client().open_listing(directory_id_)));
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_OK(run_task(second_.rename(fmt::format("/run/{}-0", index), fmt::format("/run/{}-1", index))));
  }
  cluster_.get_server(1).crash();
  EXPECT_ERROR(count_remaining_entries(*listing), ErrorCode::kSnapshotExpired);
  EXPECT_ERROR(run_task(listing->read_page()), ErrorCode::kSnapshotExpired);

  ASSERT_OK_AND_ASSIGN(const std::vector<DirectoryEntry> entries, run_task(first_.list_directory("/run")));
  EXPECT_EQ(entries.size(), kFileCount);
}

}  // namespace
}  // namespace hlfs
