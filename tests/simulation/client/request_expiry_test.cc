// Changes that the network delivers after their caller has given up.
#include "routing/router.h"
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

class RequestExpiryTest : public ClientFixture {
 protected:
  explicit RequestExpiryTest(int64_t drift_ppm = kNtpClockDriftPpm)
      : ClientFixture({.server = {.cluster_id = 1}, .maximum_clock_drift_ppm = drift_ppm}) {}

  void SetUp() override {
    ASSERT_OK(run_task(first_.write_file("/file", large_content_)));
    ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file")));
  }

  // Cancels `change` during a partition, as a mount does for a killed process. Then `second_` rewrites the file.
  template <class T>
  void expect_no_late_effect(Task<T> change) {
    Client& client = first_.get_client();
    cluster_.get_network().isolate(first_machine_.get_process());
    ASSERT_FALSE(run_task(run_with_timeout(client.get_runtime(), 100ms, std::move(change))));
    std::ignore = run_task(file_->flush_and_keep_error());  // Buffered writes end with the operation timeout.
    run_task(client.get_router().get_request_expiry().wait_for_expiry());
    ASSERT_OK(run_task(second_.write_file("/file", Buffer("retry"))));
    cluster_.heal_faults();
    simulator_.run_for(30s);
    EXPECT_EQ(describe_content(run_task(second_.read_file("/file"))).substr(0, 20), "retry");
  }

  const Buffer large_content_{std::string(2 * kMetadataPayloadBytes, 'x')};
  std::unique_ptr<OpenFile> file_;
};

TEST_F(RequestExpiryTest, AbandonedTruncationExpires) { expect_no_late_effect(file_->truncate(0)); }

TEST_F(RequestExpiryTest, AbandonedUnlinkExpires) {
  expect_no_late_effect(first_.get_client().unlink({kRootId, "file"}));
}

TEST_F(RequestExpiryTest, AbandonedRenameExpires) {
  expect_no_late_effect(first_.get_client().rename({kRootId, "file"}, {kRootId, "other"}));
}

TEST_F(RequestExpiryTest, AbandonedRenameExpiresWhileTheServerWaitsForALease) {
  Client& client = first_.get_client();
  ASSERT_OK(run_task(first_.create_directories("/source/child")));
  SimulatedClient& holder_machine = cluster_.add_client();
  PathClient lease_holder(holder_machine.get_client());
  simulator_.run_for(5s);
  ASSERT_OK(run_task(first_.get_attributes("/source/child")));

  cluster_.get_network().set_send_delay(first_machine_.get_process(), 1s);
  ASSERT_FALSE(
      run_task(run_with_timeout(client.get_runtime(), 900ms, client.rename({kRootId, "source"}, {kRootId, "target"}))));
  ASSERT_OK(run_task(lease_holder.get_attributes("/source/child")));
  cluster_.get_network().isolate(holder_machine.get_process());
  run_task(client.get_router().get_request_expiry().wait_for_expiry());
  for (int second = 0; second < 5; ++second) {
    EXPECT_ERROR(run_task(second_.get_attributes("/target")), ErrorCode::kNotFound) << "second=" << second;
    simulator_.run_for(1s);
  }
}

TEST_F(RequestExpiryTest, TimedOutWritesExpire) {
  for (const Buffer& content : {Buffer("late"), large_content_}) {
    ASSERT_OK(run_task(file_->write(0, content)));
    expect_no_late_effect(file_->flush());
    EXPECT_ERROR(run_task(file_->flush()), ErrorCode::kOutcomeUnknown);
    ASSERT_OK(run_task(file_->truncate(0)));
  }
}

TEST_F(RequestExpiryTest, TimedOutLargeWriteExpiresWithoutAForeignChange) {
  Client& client = first_.get_client();
  cluster_.get_network().isolate(first_machine_.get_process());
  ASSERT_OK(run_task(file_->append(large_content_)));
  ASSERT_FALSE(run_task(file_->flush()));
  run_task(client.get_router().get_request_expiry().wait_for_expiry());
  cluster_.heal_faults();
  simulator_.run_for(30s);
  ASSERT_OK_AND_ASSIGN(const Attributes attributes, run_task(second_.get_attributes("/file")));
  EXPECT_EQ(attributes.size(), large_content_.size());
}

class RequestRenewalTest : public RequestExpiryTest {
 protected:
  RequestRenewalTest() : RequestExpiryTest(kMaximumClockDriftPpm) {}
};

TEST_F(RequestRenewalTest, SlowWriteSucceedsBesideTheWritesOfAnotherClient) {
  ASSERT_OK_AND_ASSIGN(const auto other_file, run_task(second_.open_file("/file")));
  cluster_.get_network().limit_bandwidth(first_machine_.get_process(), 200'000);
  ASSERT_OK(run_task(file_->write(kTransferBlockBytes, Buffer(std::string(kTransferBlockBytes, 's')))));
  std::optional<Status> status;
  TaskScope scope;
  scope.spawn(store_result(file_->flush(), status));
  for (int second = 0; second < 60 && !status; ++second) {
    ASSERT_OK(run_task(other_file->write(0, Buffer("other"))));
    simulator_.run_for(1s);
  }
  ASSERT_TRUE(status);
  EXPECT_OK(*status);
}

}  // namespace
}  // namespace hlfs
