// Which calls report the failure of a buffered write, when, and with which code.
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

class WriteErrorTest : public ClientFixture {
 protected:
  static constexpr Duration kTimeout = 30s;

  WriteErrorTest() : ClientFixture({.client = {.operation_timeout = kTimeout, .handle_renewal_interval = 500ms}}) {}

  void SetUp() override { ASSERT_OK_AND_ASSIGN(file_, run_task(first_.open_file("/file", {.must_create = true}))); }

  void fail_buffered_write() {
    cluster_.get_network().isolate(first_machine_.get_process());
    cluster_.get_network().reset_connections(first_machine_.get_process());
    ASSERT_OK(run_task(file_->write(0, Buffer("lost"))));
    simulator_.run_for(2 * kTimeout);
    cluster_.heal_faults();
  }

  std::unique_ptr<OpenFile> file_;
};

TEST_F(WriteErrorTest, FlushReportsAnErrorThatAWriteHasReported) {
  fail_buffered_write();
  EXPECT_FALSE(run_task(file_->write(4, Buffer("next"))));
  ASSERT_OK(run_task(file_->write(4, Buffer("next"))));
  EXPECT_FALSE(run_task(file_->flush()));
  EXPECT_OK(run_task(file_->close()));
}

TEST_F(WriteErrorTest, FlushOfANewHandleReportsAnErrorThatNoFlushHasReported) {
  fail_buffered_write();
  EXPECT_OK(run_task(run_task(first_.open_file("/file")).value()->close()));
  EXPECT_FALSE(run_task(run_task(first_.open_file("/file")).value()->flush()));
  EXPECT_OK(run_task(run_task(first_.open_file("/file")).value()->flush()));
  EXPECT_FALSE(run_task(file_->close()));
}

TEST_F(WriteErrorTest, FlushOfSeveralAppendsFailsAfterOneTimeoutWithAnUnknownOutcome) {
  ASSERT_OK(run_task(file_->append(Buffer("stored"))));
  simulator_.run_for(2s);
  cluster_.get_network().isolate(first_machine_.get_process());
  const Instant start_time = simulator_.get_time();
  ASSERT_OK(run_task(file_->append(Buffer(std::string(3 * kTransferBlockBytes, 'x')))));
  EXPECT_ERROR(run_task(file_->flush()), ErrorCode::kOutcomeUnknown);
  EXPECT_LT(simulator_.get_time() - start_time, kTimeout + 5s);
}

}  // namespace
}  // namespace hlfs
