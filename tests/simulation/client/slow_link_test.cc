// Transfers that take longer than the operation timeout, because the client's link is slow.
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

class SlowLinkTest : public ClientFixture {
 protected:
  SlowLinkTest() : ClientFixture({.server = {.cluster_id = 1}, .client = {.operation_timeout = 30s}}) {
    cluster_.get_network().limit_bandwidth(first_machine_.get_process(), 1 << 20);
  }

  const Instant start_time_ = simulator_.get_time();
};

TEST_F(SlowLinkTest, LargeFileIsWrittenAtTheRateOfTheLink) {
  EXPECT_OK(run_task(first_.write_file("/file", Buffer(std::string(64 << 20, 'x')))));
  EXPECT_LT(simulator_.get_time() - start_time_, 70s);
}

TEST_F(SlowLinkTest, ConcurrentFilesAreWrittenAtTheRateOfTheLink) {
  const Buffer content(std::string(2 << 20, 'x'));
  std::vector<Task<Result<Attributes>>> writes;
  while (writes.size() < 32) writes.push_back(first_.write_file(fmt::format("/{}", writes.size()), content));
  EXPECT_OK(run_task(wait_for_all_values(std::move(writes))));
  EXPECT_LT(simulator_.get_time() - start_time_, 70s);
}

}  // namespace
}  // namespace hlfs
