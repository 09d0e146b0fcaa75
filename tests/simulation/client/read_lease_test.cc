#include "simulation/client/client_fixture.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

SimulatedClusterOptions make_options() {
  SimulatedClusterOptions options;
  options.server.shard.listing_page_size = ShardOptions().listing_page_size;
  options.client.uses_read_leases = true;
  options.client.single_file_lease_duration = options.server.shard.read_lease_duration;
  return options;
}

class ReadLeaseTest : public ClientFixture {
 protected:
  ReadLeaseTest() : ClientFixture(make_options()) {}

  FileId create_entry(const EntryName& name, proto::FileType type = proto::FILE_TYPE_REGULAR) {
    return get_file_id(run_task(writer_.create(name, {type})).value());
  }

  // Returns whether `task`, which must succeed, needs no round trip.
  template <class T>
  bool is_local(Task<Result<T>> task) {
    const Instant start_time = simulator_.get_time();
    EXPECT_OK(run_task(std::move(task)));
    return simulator_.get_time() == start_time;
  }

  Client& reader_ = first_.get_client();
  Client& writer_ = second_.get_client();
  const Duration lease_duration_ = cluster_.get_options().server.shard.read_lease_duration;
  const EntryName name_{kRootId, "file"};
  const FileId file_id_ = create_entry(name_);
};

TEST_F(ReadLeaseTest, LookupAnswersLaterReadsUntilItsLeaseExpires) {
  EXPECT_FALSE(is_local(reader_.lookup(name_)));
  EXPECT_TRUE(is_local(reader_.lookup(name_)));
  EXPECT_TRUE(is_local(reader_.get_attributes(file_id_)));
  EXPECT_TRUE(is_local(reader_.open_file(file_id_)));
  simulator_.run_for(lease_duration_);
  EXPECT_FALSE(is_local(reader_.get_attributes(file_id_)));
}

TEST_F(ReadLeaseTest, ChangeRecallsTheLeaseAndContendedFileGetsNone) {
  ASSERT_OK(run_task(reader_.lookup(name_)));
  const Instant start_time = simulator_.get_time();
  ASSERT_OK(run_task(writer_.set_attributes(file_id_, {.mode = 0600})));
  EXPECT_LT(simulator_.get_time() - start_time, lease_duration_ / 2);
  EXPECT_EQ(run_task(reader_.lookup(name_)).value().mode(), 0600);
  EXPECT_FALSE(is_local(reader_.lookup(name_)));
  simulator_.run_for(10 * lease_duration_);
  ASSERT_OK(run_task(reader_.lookup(name_)));
  EXPECT_TRUE(is_local(reader_.lookup(name_)));
}

TEST_F(ReadLeaseTest, OwnChangeNeedsNoRecall) {
  ASSERT_OK(run_task(writer_.set_attributes(file_id_, {.mode = 0600})));
  EXPECT_TRUE(is_local(writer_.get_attributes(file_id_)));
  EXPECT_TRUE(is_local(writer_.lookup(name_)));
  ASSERT_OK(run_task(writer_.unlink(name_)));
  EXPECT_EQ(count_new_events("read_lease.recalled"), 0);
  EXPECT_ERROR(run_task(writer_.lookup(name_)), ErrorCode::kNotFound);
}

TEST_F(ReadLeaseTest, UnlinkWaitsOutTheLeaseOfAnIsolatedClient) {
  ASSERT_OK(run_task(reader_.lookup(name_)));
  cluster_.get_network().isolate(first_machine_.get_process());
  const Instant start_time = simulator_.get_time();
  ASSERT_OK(run_task(writer_.unlink(name_)));
  EXPECT_LT(simulator_.get_time() - start_time, 2 * lease_duration_);
  EXPECT_FALSE(run_task(run_with_timeout(simulator_, 1ms, reader_.lookup(name_))));
}

TEST_F(ReadLeaseTest, TraversalLeasesListingsAndFiles) {
  const FileId parent_id = create_entry({kRootId, "parent"}, proto::FILE_TYPE_DIRECTORY);
  const FileId child_id = create_entry({parent_id, "child"}, proto::FILE_TYPE_DIRECTORY);
  for (int index = 0; index < 10; ++index) create_entry({child_id, std::to_string(index)});
  const std::vector<DirectoryEntry> expected_entries = run_task(writer_.list_directory(child_id)).value();
  simulator_.run_for(1s);

  ASSERT_OK(run_task(reader_.list_directory(kRootId)));
  ASSERT_OK(run_task(reader_.list_directory(parent_id)));
  simulator_.run_for(lease_duration_ / 4);
  EXPECT_TRUE(is_local(reader_.list_directory(child_id)));
  EXPECT_TRUE(std::ranges::equal(run_task(reader_.list_directory(child_id)).value(), expected_entries, {},
                                 &DirectoryEntry::name, &DirectoryEntry::name));
  for (const DirectoryEntry& entry : expected_entries) EXPECT_TRUE(is_local(reader_.lookup({child_id, entry.name})));

  ASSERT_OK(run_task(writer_.rename({child_id, "0"}, {child_id, "renamed"})));
  const std::vector<DirectoryEntry> entries = run_task(reader_.list_directory(child_id)).value();
  EXPECT_EQ(std::ranges::count(entries, "0", &DirectoryEntry::name), 0);
  EXPECT_EQ(std::ranges::count(entries, "renamed", &DirectoryEntry::name), 1);
}

TEST_F(ReadLeaseTest, RemovalOfATraversedDirectoryNeedsNoRecall) {
  const FileId directory_id = create_entry({kRootId, "directory"}, proto::FILE_TYPE_DIRECTORY);
  for (int index = 0; index < 10; ++index) create_entry({directory_id, std::to_string(index)});
  for (int index = 0; index < 10; ++index) ASSERT_OK(run_task(writer_.unlink({directory_id, std::to_string(index)})));
  simulator_.run_for(1s);
  ASSERT_OK(run_task(reader_.list_directory(kRootId)));
  ASSERT_OK(run_task(reader_.list_directory(directory_id)));
  ASSERT_EQ(count_new_events("client.listing_from_read_lease"), 1);
  ASSERT_OK(run_task(reader_.remove_directory({kRootId, "directory"})));
  EXPECT_EQ(count_new_events("read_lease.recalled"), 0);
}

TEST_F(ReadLeaseTest, LookupsInListingOrderReadAhead) {
  constexpr int kFileCount = 400;
  for (int index = 0; index < kFileCount; ++index) create_entry({kRootId, std::to_string(index)});
  int remote_lookup_count = 0;
  const std::vector<DirectoryEntry> entries = run_task(reader_.list_directory(kRootId)).value();
  for (const DirectoryEntry& entry : entries) remote_lookup_count += !is_local(reader_.lookup({kRootId, entry.name}));
  EXPECT_LT(remote_lookup_count, kFileCount / 10);
}

TEST_F(ReadLeaseTest, AttributeChangeTravelsWithABufferedWrite) {
  const ExpectedEvents events{"client.attributes_sent_with_write"};
  ASSERT_OK_AND_ASSIGN(const auto file, run_task(writer_.open_file(file_id_)));
  ASSERT_OK(run_task(file->write(0, Buffer("content"))));
  ASSERT_OK(run_task(writer_.set_attributes(file_id_, {.mode = 0600, .modify_time = 12345})));
  ASSERT_OK_AND_ASSIGN(const Attributes attributes, run_task(reader_.get_attributes(file_id_)));
  EXPECT_EQ(attributes.size(), 7);
  EXPECT_EQ(attributes.mode(), 0600);
  EXPECT_EQ(attributes.modify_time(), 12345);
}

}  // namespace
}  // namespace hlfs
