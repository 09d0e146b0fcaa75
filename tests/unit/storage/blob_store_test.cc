#include "storage/blob_store.h"

#include <set>

#include "common/checksum.h"
#include "unit/storage/test_machine.h"

namespace hlfs {
namespace {

struct TestBlob {
  TestBlob(uint64_t sequence, size_t size) : content(generate_bytes(sequence, size)) {
    reference.mutable_id()->set_term(3);
    reference.mutable_id()->set_sequence(sequence);
    reference.set_size(size);
    reference.set_checksum(compute_crc32c(content.get_view()));
  }
  const proto::BlobId& get_id() const { return reference.id(); }

  Buffer content;
  proto::BlobReference reference;
};

template <class Machine>
std::unique_ptr<BlobStore> open_store(Machine& machine) {
  return std::make_unique<BlobStore>(machine.get_disks(), "replica/blobs");
}

// Leaves a put running, for a restart to interrupt. A closed store creates no directory, so an earlier put does that.
void start_put(SimulatedMachine& machine, const TestBlob& blob, bool is_upload) {
  const auto store = open_store(machine);
  const TestBlob neighbor(blob.get_id().sequence() ^ 1, 1);
  ASSERT_OK(machine.run_task(store->put_blob(neighbor.reference, neighbor.content)));
  const std::string neighbor_path = BlobDirectory("replica/blobs").get_blob_path(get_blob_name(neighbor.get_id()));
  ASSERT_OK(machine.run_task(machine.get_disk().remove_path(neighbor_path)));
  std::ignore =
      is_upload ? store->put_upload(blob.reference, blob.content) : store->put_blob(blob.reference, blob.content);
}

template <class Machine>
class BlobStoreTest : public testing::Test, public Machine {};
TYPED_TEST_SUITE(BlobStoreTest, Machines);

TYPED_TEST(BlobStoreTest, ReadsEveryRangeAfterRestart) {
  for (const size_t size : {0, 1, 4096, 16'384, 16'385, 1'044'480, 4 << 20}) {
    const TestBlob blob(size, size);
    EXPECT_EQ(this->run_task(compute_blob_checksum(this->get_disk(), blob.content)), blob.reference.checksum());
    ASSERT_OK(this->run_task(open_store(*this)->put_blob(blob.reference, blob.content)));
    this->restart();
    const auto store = open_store(*this);
    EXPECT_OK(this->run_task(store->verify_blob(blob.reference)));
    for (const uint32_t offset : {0U, 1U, 16'383U, 16'384U, 1'000'000U, UINT32_MAX}) {
      for (const uint32_t length : {0U, 1U, 2U, 40'000U, UINT32_MAX}) {
        ASSERT_OK_AND_ASSIGN(const Buffer bytes, this->run_task(store->read_blob(blob.reference, offset, length)));
        EXPECT_TRUE(bytes.get_view() == blob.content.get_slice(offset, length).get_view());
      }
    }
  }
}

TYPED_TEST(BlobStoreTest, ExportsAMovedBlobUntilItsPacedRemoval) {
  for (const size_t size : {0, 1, 131'072, 524'289, 4 << 20}) {
    const TestBlob blob(size, size);
    ASSERT_OK(this->run_task(open_store(*this)->put_upload(blob.reference, blob.content, /*is_move=*/true)));
    this->restart();
    const auto store = open_store(*this);
    ASSERT_OK_AND_ASSIGN(const Buffer content, this->run_task(store->export_blob(blob.reference)));
    EXPECT_TRUE(content.get_view() == blob.content.get_view());
    ASSERT_OK(this->run_task(store->remove_blob_paced(blob.get_id())));
    EXPECT_ERROR(this->run_task(store->export_blob(blob.reference)), ErrorCode::kNotFound);
    EXPECT_OK(this->run_task(store->remove_blob_paced(blob.get_id())));
  }
}

TYPED_TEST(BlobStoreTest, ListsBlobsThatWerePutAndNotRemoved) {
  const auto store = open_store(*this);
  std::set<uint64_t> expected;
  for (uint64_t sequence = 0; sequence < 20'000; sequence += 499) {
    const TestBlob blob(sequence, 100);
    std::ignore = store->put_blob(blob.reference, blob.content);
    if (sequence % 2 == 0) {
      std::ignore = store->remove_blob(blob.get_id());
    } else {
      expected.insert(sequence);
    }
    EXPECT_EQ(this->run_task(store->contains_blob(blob.reference)).value(), expected.contains(sequence));
  }
  std::set<uint64_t> listed;
  for (size_t partition = 0; partition < kBlobPartitionCount; ++partition) {
    ASSERT_OK_AND_ASSIGN(const auto blobs, this->run_task(store->list_partition(partition)));
    for (const StoredBlob& blob : blobs) EXPECT_TRUE(blob.name.term == 3 && listed.insert(blob.name.sequence).second);
  }
  EXPECT_EQ(listed, expected);
  EXPECT_ERROR(this->run_task(store->read_blob(TestBlob(0, 0).reference, 0, 1)), ErrorCode::kNotFound);
  EXPECT_OK(this->run_task(store->remove_blob(TestBlob(0, 0).get_id())));
}

TYPED_TEST(BlobStoreTest, RefusesInvalidContent) {
  const auto store = open_store(*this);
  const TestBlob blob(1, 100);
  EXPECT_ERROR(this->run_task(store->put_blob(blob.reference, TestBlob(2, 100).content)), ErrorCode::kCorruption);
  const TestBlob large_blob(1, BlobStore::kMaximumBytes + 1);
  EXPECT_ERROR(this->run_task(store->put_blob(large_blob.reference, large_blob.content)), ErrorCode::kTooLarge);
  EXPECT_FALSE(this->run_task(store->contains_blob(blob.reference)).value());
}

TEST(SimulatedBlobStoreTest, DetectsAndReplacesCorruptBlock) {
  SimulatedMachine machine;
  const auto store = open_store(machine);
  const TestBlob blob(1, 100'000);
  for (const uint64_t offset : {0, 30, 4095, 60'000, 4096 + 99'999}) {
    ASSERT_OK(machine.run_task(store->put_blob(blob.reference, blob.content)));
    EXPECT_OK(machine.run_task(store->verify_blob(blob.reference)));
    machine.drive.corrupt_file(machine.drive.list_paths().at(0), offset);
    EXPECT_ERROR(machine.run_task(store->verify_blob(blob.reference)), ErrorCode::kCorruption);
    EXPECT_ERROR(machine.run_task(store->export_blob(blob.reference)), ErrorCode::kCorruption);
    EXPECT_ERROR(machine.run_task(store->read_blob(blob.reference, 50'000, 50'000)), ErrorCode::kCorruption);
    EXPECT_EQ(machine.run_task(store->read_blob(blob.reference, 0, 100)).has_value(), offset >= kDiskBlockBytes);
  }
}

TEST(SimulatedBlobStoreTest, AnotherBlobWithTheSameIdIsNeitherReadNorPresent) {
  SimulatedMachine machine;
  const auto store = open_store(machine);
  const TestBlob stored(1, 100);
  TestBlob expected(2, 100);
  *expected.reference.mutable_id() = stored.get_id();
  ASSERT_OK(machine.run_task(store->put_blob(stored.reference, stored.content)));
  EXPECT_ERROR(machine.run_task(store->read_blob(expected.reference, 0, 100)), ErrorCode::kCorruption);
  EXPECT_FALSE(machine.run_task(store->contains_blob(expected.reference)).value());
}

TEST(SimulatedBlobStoreTest, LeavesReserveUnused) {
  SimulatedMachine machine;
  machine.drive.get_options().capacity_bytes = 1'000'000;
  const auto store = open_store(machine);
  const TestBlob first(1, 850'000);
  const TestBlob second(2, 50'000);
  const TestBlob third(3, 50'000);
  ASSERT_OK(machine.run_task(store->put_blob(first.reference, first.content)));
  EXPECT_ERROR(machine.run_task(store->put_blob(second.reference, second.content)), ErrorCode::kNoSpace);
  EXPECT_OK(machine.run_task(store->put_blob(second.reference, second.content, ReserveUse::kHalf)));
  EXPECT_ERROR(machine.run_task(store->put_blob(third.reference, third.content, ReserveUse::kHalf)),
               ErrorCode::kNoSpace);
  ASSERT_OK(machine.run_task(store->remove_blob(first.get_id())));
  EXPECT_OK(machine.run_task(store->put_blob(third.reference, third.content)));
}

TEST(SimulatedBlobStoreTest, TemporaryFilesOfFailedPutsAreRemoved) {
  SimulatedMachine machine;
  const auto store = open_store(machine);
  machine.drive.get_options().error_probability = 0.2;
  for (uint64_t sequence = 0; sequence < 200; ++sequence) {
    const TestBlob blob(sequence, 100);
    std::ignore = machine.run_task(store->put_blob(blob.reference, blob.content));
  }
  machine.drive.get_options().error_probability = 0;
  ASSERT_FALSE(machine.drive.list_paths("replica/blobs/incoming/").empty());
  EXPECT_OK(machine.run_task(store->remove_abandoned_files()));
  EXPECT_TRUE(machine.drive.list_paths("replica/blobs/incoming/").empty());
}

TEST(SimulatedBlobStoreTest, BlobThatWasReportedAsPresentSurvivesPowerLoss) {
  int present_count = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedMachine machine(seed);
    const TestBlob blob(seed, 20'000);
    start_put(machine, blob, /*is_upload=*/false);
    machine.restart(/*loses_power=*/seed % 2 == 0);
    if (!machine.run_task(open_store(machine)->contains_blob(blob.reference)).value()) continue;
    ++present_count;
    start_put(machine, blob, /*is_upload=*/false);
    machine.restart();
    ASSERT_OK(machine.run_task(open_store(machine)->verify_blob(blob.reference)));
  }
  EXPECT_GT(present_count, 0);
  EXPECT_LT(present_count, 1000);
}

TYPED_TEST(BlobStoreTest, UploadIsDurableOnceItSucceeds) {
  for (const size_t size : {0, 20'000, 4 << 20}) {
    const TestBlob blob(size, size);
    ASSERT_OK(this->run_task(open_store(*this)->put_upload(blob.reference, blob.content)));
    this->restart();
    const auto store = open_store(*this);
    EXPECT_TRUE(this->run_task(store->read_blob(blob.reference, 0, size)).value().get_view() ==
                blob.content.get_view());
    EXPECT_TRUE(this->run_task(store->contains_blob(blob.reference)).value());
  }
}

TEST(SimulatedBlobStoreTest, InterruptedUploadIsReportedAsPresentOnlyIfItIsCompleteAndDurable) {
  int present_count = 0;
  int incomplete_count = 0;
  for (uint64_t seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedMachine machine(seed);
    const TestBlob blob(seed, 20'000);
    start_put(machine, blob, /*is_upload=*/true);
    machine.restart(/*loses_power=*/seed % 2 == 0);
    if (machine.run_task(open_store(machine)->contains_blob(blob.reference)).value()) {
      ++present_count;
    } else {
      incomplete_count += !machine.drive.list_paths().empty();
      ASSERT_OK(machine.run_task(open_store(machine)->put_upload(blob.reference, blob.content)));
    }
    // A duplicate of the upload must not damage the durable copy.
    start_put(machine, blob, /*is_upload=*/true);
    machine.restart();
    ASSERT_OK(machine.run_task(open_store(machine)->verify_blob(blob.reference)));
  }
  EXPECT_GT(present_count, 0);
  EXPECT_GT(incomplete_count, 0);
}

TEST(SimulatedBlobStoreTest, UploadThatWasDurableIsPresentWithoutVerification) {
  SimulatedMachine machine;
  const auto store = open_store(machine);
  const TestBlob blob(1, 100);
  ASSERT_OK(machine.run_task(store->put_upload(blob.reference, blob.content)));
  machine.drive.corrupt_file(machine.drive.list_paths().at(0), kDiskBlockBytes);
  EXPECT_TRUE(machine.run_task(store->contains_blob(blob.reference, /*was_durable=*/true)).value());
  EXPECT_FALSE(machine.run_task(store->contains_blob(blob.reference, /*was_durable=*/false)).value());
}

TEST(SimulatedBlobStoreTest, UploadWhoseSyncFailedIsNotReportedAsPresent) {
  int remaining_file_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedMachine machine(seed);
    const auto store = open_store(machine);
    // Creates the partition, so that the directory sync is the only step after the file's sync.
    const TestBlob first(1, 100);
    ASSERT_OK(machine.run_task(store->put_upload(first.reference, first.content)));
    const TestBlob blob(2, 100);
    machine.drive.get_options().error_probability = 0.3;
    const Status status = machine.run_task(store->put_upload(blob.reference, blob.content));
    machine.drive.get_options().error_probability = 0;
    if (status || !machine.run_task(store->verify_blob(blob.reference))) continue;
    if (machine.run_task(store->contains_blob(blob.reference)).value()) continue;  // Only the directory sync failed.
    ++remaining_file_count;
    ASSERT_OK(machine.run_task(store->put_blob(blob.reference, blob.content)));
    EXPECT_TRUE(machine.run_task(store->contains_blob(blob.reference)).value());
  }
  EXPECT_GT(remaining_file_count, 0);
}

}  // namespace
}  // namespace hlfs
