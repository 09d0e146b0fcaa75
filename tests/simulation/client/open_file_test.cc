#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

class OpenFileTest : public ClientFixture {
 protected:
  OpenFileTest()
      : ClientFixture({.client = {.operation_timeout = 30s,
                                  .handle_renewal_interval = 500ms,
                                  .write_buffer_bytes = 1 << 20,
                                  .write_back_delay = 1min,
                                  .content_cache_bytes = 4 * kTransferBlockBytes}}) {}

  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(first_file_, run_task(first_.open_file("/file", {.must_create = true})));
    ASSERT_OK_AND_ASSIGN(second_file_, run_task(second_.open_file("/file")));
  }

  std::string read_file(PathClient& client, std::string path) {
    return describe_content(run_task(client.read_file(std::move(path))));
  }

  const Duration handle_timeout_ = cluster_.get_options().server.shard.handle_timeout;
  std::unique_ptr<OpenFile> first_file_;
  std::unique_ptr<OpenFile> second_file_;
};

TEST_F(OpenFileTest, RandomOperationsMatchAModelThroughACrash) {
  std::string model;
  for (int step = 0; step < 600; ++step) {
    if (step == 300) cluster_.get_server(get_birth_shard(first_file_->get_file_id())).crash(CrashMode::kPowerLoss);
    const size_t offset =
        simulator_.generate_integer(0, 100'000) + (step % 50 == 49 ? kTransferBlockBytes - 50'000 : 0);
    const std::string data(simulator_.generate_integer(1, 20'000), static_cast<char>('a' + step % 26));
    const int64_t choice = simulator_.generate_integer(0, 9);
    if (choice < 6) {
      ASSERT_OK(run_task(first_file_->write(offset, Buffer(data))));
      model.resize(std::max(model.size(), offset + data.size()));
      model.replace(offset, data.size(), data);
    } else if (choice == 6) {
      ASSERT_OK(run_task(first_file_->append(Buffer(data))));
      model += data;
    } else if (choice == 7) {
      ASSERT_OK(run_task(first_file_->truncate(offset)));
      model.resize(offset);
    } else {
      const std::string expected = model.substr(std::min(offset, model.size()), data.size());
      ASSERT_TRUE(describe_content(run_task(first_file_->read(offset, data.size()))) == expected) << "step=" << step;
    }
  }
  ASSERT_OK(run_task(first_file_->close()));
  EXPECT_TRUE(read_file(second_, "/file") == model);
}

TEST_F(OpenFileTest, AttributeChangeTravelsWithABufferedWrite) {
  ASSERT_OK(run_task(first_file_->write(0, Buffer("content"))));
  ASSERT_OK(
      run_task(first_.get_client().set_attributes(first_file_->get_file_id(), {.mode = 0600, .modify_time = 12345})));
  EXPECT_EQ(count_new_events("client.attributes_sent_with_write"), 1);
  ASSERT_OK_AND_ASSIGN(const Attributes attributes, run_task(second_.get_attributes("/file")));
  EXPECT_EQ(attributes.size(), 7);
  EXPECT_EQ(attributes.mode(), 0600);
  EXPECT_EQ(attributes.modify_time(), 12345);
}

TEST_F(OpenFileTest, RenameLinkAndStatFlushBufferedData) {
  ASSERT_OK(run_task(first_file_->append(Buffer("a"))));
  EXPECT_EQ(read_file(second_, "/file"), "");
  ASSERT_OK(run_task(first_.rename("/file", "/renamed")));
  EXPECT_EQ(read_file(second_, "/renamed"), "a");

  ASSERT_OK(run_task(first_file_->append(Buffer("b"))));
  ASSERT_OK(run_task(first_.link("/renamed", "/linked")));
  EXPECT_EQ(read_file(second_, "/linked"), "ab");

  ASSERT_OK(run_task(first_file_->append(Buffer("c"))));
  ASSERT_OK_AND_ASSIGN(const Attributes before_close, run_task(first_.get_attributes("/renamed")));
  ASSERT_OK(run_task(first_file_->close()));
  ASSERT_OK_AND_ASSIGN(const Attributes after_close, run_task(second_.get_attributes("/renamed")));
  EXPECT_EQ(before_close.size(), 3);
  EXPECT_EQ(before_close.modify_time(), after_close.modify_time());
}

TEST_F(OpenFileTest, FullWriteBufferFlushesOtherFiles) {
  ASSERT_OK(run_task(first_file_->write(0, Buffer(std::string(1 << 20, 'x')))));
  ASSERT_OK_AND_ASSIGN(const auto other_file, run_task(first_.open_file("/other", {.may_create = true})));
  ASSERT_OK(run_task(other_file->write(0, Buffer("y"))));
  EXPECT_EQ(count_new_events("client.write_buffer_full"), 1);
  EXPECT_EQ(read_file(second_, "/file").size(), 1 << 20);
}

TEST_F(OpenFileTest, CloseReportsAWriteThatFailedEarlier) {
  ASSERT_OK(run_task(first_file_->write(0, Buffer("lost"))));
  cluster_.get_network().isolate(first_machine_.get_process());
  simulator_.run_for(3min);
  cluster_.heal_faults();
  const Status status = run_task(first_file_->close());
  ASSERT_FALSE(status);
  EXPECT_FALSE(is_permanent(status.error().code));
}

TEST_F(OpenFileTest, HotFileCostsOneTransferPerVersion) {
  for (const char letter : {'a', 'b'}) {
    const std::string content(200'000, letter);
    ASSERT_OK(run_task(second_.write_file("/reference", Buffer(content))));
    std::vector<Task<Result<Buffer>>> reads;
    while (reads.size() < 1000) reads.push_back(first_.read_file("/reference"));
    for (const Result<Buffer>& read : run_task(wait_for_all(std::move(reads))))
      ASSERT_TRUE(describe_content(read) == content);
  }
  EXPECT_EQ(count_new_events("client.content_fetched"), 2);
}

TEST_F(OpenFileTest, ScanReadsAheadAndKeepsHotFilesCached) {
  constexpr size_t kBlockCount = 6;
  constexpr size_t kReadBytes = 128 << 10;
  const std::string reference(200'000, 'r');
  ASSERT_OK(run_task(second_.write_file("/reference", Buffer(reference))));
  ASSERT_TRUE(read_file(first_, "/reference") == reference);
  ASSERT_OK(run_task(first_file_->truncate(kBlockCount * kTransferBlockBytes)));
  for (size_t offset = 0; offset < kBlockCount * kTransferBlockBytes; offset += kReadBytes) {
    ASSERT_EQ(describe_content(run_task(first_file_->read(offset, kReadBytes))).size(), kReadBytes);
  }
  const uint64_t fetch_count = count_new_events("client.content_fetched");
  EXPECT_LE(fetch_count, kBlockCount + 3);
  EXPECT_TRUE(read_file(first_, "/reference") == reference);
  EXPECT_EQ(count_new_events("client.content_fetched"), fetch_count);
}

TEST_F(OpenFileTest, RandomReadsDownloadAtMostTwiceTheirBytes) {
  constexpr size_t kRequestBytes = 128 << 10;  // As the kernel divides a read.
  constexpr size_t kSpacing = 24 << 20;
  constexpr size_t kReadCount = 3;
  for (const size_t length : {3 * kRequestBytes, 8 * kRequestBytes, 10 * kRequestBytes, 40 * kRequestBytes}) {
    ASSERT_OK(run_task(first_file_->truncate((kReadCount + 1) * kSpacing + length)));  // Outdates the cached content.
    const uint64_t initial_bytes = cluster_.get_network().get_sent_bytes();
    for (size_t index = kReadCount; index > 0; --index) {
      for (size_t offset = 0; offset < length; offset += kRequestBytes)
        ASSERT_OK(run_task(first_file_->read(index * kSpacing + offset, kRequestBytes)));
    }
    simulator_.run_for(100ms);
    const uint64_t sent_bytes = cluster_.get_network().get_sent_bytes() - initial_bytes;
    EXPECT_GE(sent_bytes, kReadCount * length);
    EXPECT_LE(sent_bytes, 2 * kReadCount * length) << length;
  }
}

TEST_F(OpenFileTest, ReadNeverMixesCachedAndNewerContent) {
  ASSERT_OK(run_task(first_file_->write(0, Buffer(std::string(100'000, 'a')))));
  EXPECT_EQ(describe_content(run_task(first_file_->read(0, 1))), "a");
  const std::string new_content(120'000, 'b');
  ASSERT_OK(run_task(second_.write_file("/file", Buffer(new_content))));
  EXPECT_TRUE(describe_content(run_task(first_file_->read(0, 200'000))) == new_content);
}

TEST_F(OpenFileTest, UnlinkedFileLivesWhileItIsOpen) {
  const FileId file_id = first_file_->get_file_id();
  ASSERT_OK(run_task(second_.unlink("/file")));
  simulator_.run_for(5 * handle_timeout_);
  ASSERT_OK(run_task(first_file_->write(0, Buffer("data"))));
  ASSERT_OK(run_task(first_file_->flush()));
  EXPECT_EQ(describe_content(run_task(second_file_->read(0, 10))), "data");

  first_file_.reset();
  second_file_.reset();
  simulator_.run_for(5 * handle_timeout_);
  EXPECT_ERROR(run_task(first_.get_client().get_attributes(file_id)), ErrorCode::kFileDeleted);
}

TEST_F(OpenFileTest, UnlockFlushesAndLockRevalidates) {
  for (const char* content : {"1", "2"}) {
    ASSERT_OK(run_task(first_file_->wait_for_lock({})));
    ASSERT_OK(run_task(first_file_->write(0, Buffer(content))));
    EXPECT_ERROR(run_task(second_file_->change_lock({})), ErrorCode::kWouldBlock);
    ASSERT_OK(run_task(first_file_->release_locks(0, false)));
    ASSERT_OK(run_task(second_file_->wait_for_lock({})));
    EXPECT_EQ(describe_content(run_task(second_file_->read(0, 1))), content);
    EXPECT_EQ(describe_content(run_task(second_file_->read(0, 1))), content);
    ASSERT_OK(run_task(second_file_->release_locks(0, false)));
  }
}

TEST_F(OpenFileTest, CanceledWaitLeavesNoLock) {
  ASSERT_OK(run_task(first_file_->change_lock({})));
  const Instant cancel_time = simulator_.get_time() + 3 * handle_timeout_;
  EXPECT_ERROR(run_task(second_file_->wait_for_lock({}, [&] { return simulator_.get_time() > cancel_time; })),
               ErrorCode::kCanceled);
  ASSERT_OK(run_task(first_file_->close()));
  ASSERT_OK_AND_ASSIGN(const auto conflict, run_task(first_file_->find_conflicting_lock({})));
  EXPECT_FALSE(conflict);
}

TEST_F(OpenFileTest, WriteUnderALostLockFailsAndChangesNothing) {
  ASSERT_OK(run_task(first_file_->change_lock({})));
  ASSERT_OK(run_task(first_file_->write(0, Buffer("stale"))));
  first_machine_.get_process().pause();
  ASSERT_OK(run_task(second_file_->wait_for_lock({})));
  ASSERT_OK(run_task(second_file_->write(0, Buffer("valid"))));
  ASSERT_OK(run_task(second_file_->close()));
  first_machine_.get_process().resume();

  EXPECT_ERROR(run_task(first_file_->flush()), ErrorCode::kLockLost);
  EXPECT_ERROR(run_task(first_file_->write(0, Buffer("stale"))), ErrorCode::kLockLost);
  EXPECT_ERROR(run_task(first_file_->change_lock({.owner = 2})), ErrorCode::kLockLost);
  EXPECT_GT(count_new_events("client.lock_lost"), 0);
  EXPECT_EQ(read_file(second_, "/file"), "valid");

  ASSERT_OK(run_task(first_file_->release_locks(0, false)));
  ASSERT_OK(run_task(first_file_->write(0, Buffer("later"))));
  EXPECT_OK(run_task(first_file_->close()));
}

TEST_F(OpenFileTest, WaitOfAnotherOwnerDoesNotHideALostLock) {
  const FileLock contended{.owner = 2, .first_offset = 10};
  const auto wait_for_lock = [](OpenFile& file, FileLock lock) -> Task<> {
    std::ignore = co_await file.wait_for_lock(lock);
  };
  // The duration of the partition decides whether a renewal or the repeated request arrives first.
  for (Duration duration = 0s; duration < 2s; duration += 100ms) {
    ASSERT_OK(run_task(second_file_->change_lock(contended)));
    TaskScope waiter;
    waiter.spawn(wait_for_lock(*first_file_, contended));
    ASSERT_OK(run_task(first_file_->change_lock({.last_offset = 9})));
    simulator_.get_network().isolate(first_machine_.get_process());
    ASSERT_OK(run_task(second_file_->wait_for_lock({.last_offset = 9})));
    ASSERT_OK(run_task(second_file_->write(0, Buffer("valid"))));
    for (const uint64_t owner : {0, 2}) ASSERT_OK(run_task(second_file_->release_locks(owner, false)));
    simulator_.run_for(duration);
    simulator_.get_network().heal(first_machine_.get_process());
    run_task(waiter.wait_until_empty());

    const Status status = run_task(first_file_->write(0, Buffer("stale")));
    EXPECT_ERROR(status ? run_task(first_file_->flush()) : status, ErrorCode::kLockLost);
    ASSERT_EQ(read_file(second_, "/file"), "valid");
    for (const uint64_t owner : {0, 2}) ASSERT_OK(run_task(first_file_->release_locks(owner, false)));
  }
}

TEST_F(OpenFileTest, AbandonedWriteOfAnEarlierLockFailsUnderTheNextLock) {
  Router& router = first_.get_client().get_router();
  const auto make_write = [&](const char* content) {
    ShardCall call{.deadline = first_.get_client().get_runtime().get_time() + 1min,
                   .delivery = Delivery::kExactlyOnce,
                   .payload = Buffer(content)};
    call.request.set_priority(router.get_clock().generate_timestamp());
    call.request.mutable_write()->set_file_id(first_file_->get_file_id());
    call.request.mutable_write()->set_requires_lock(true);
    return call;
  };
  ASSERT_OK(run_task(first_file_->change_lock({})));
  ShardCall abandoned_write = make_write("stale");
  ASSERT_OK(run_task(first_file_->release_locks(0, false)));

  ASSERT_OK(run_task(first_file_->change_lock({.last_offset = 9})));
  ShardCall delayed_write = make_write("valid");
  // Neither a further lock nor the release of the first one outdates a write.
  ASSERT_OK(run_task(first_file_->change_lock({.owner = 2, .first_offset = 10})));
  ASSERT_OK(run_task(first_file_->release_locks(0, false)));
  EXPECT_OK(run_task(router.call_home(first_file_->get_file_id(), delayed_write)));

  EXPECT_ERROR(run_task(router.call_home(first_file_->get_file_id(), abandoned_write)), ErrorCode::kLockLost);
  EXPECT_EQ(count_new_events("file_lock.earlier_request_refused"), 1);
  EXPECT_EQ(read_file(second_, "/file"), "valid");
}

}  // namespace
}  // namespace hlfs
