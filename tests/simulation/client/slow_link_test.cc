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

TEST_F(SlowLinkTest, ScatteredSmallWritesOfManyFilesAreWrittenAtTheRateOfTheLink) {
  const auto write_records = [this](size_t file_index) -> Task<Status> {
    HLFS_CO_TRY_ASSIGN(const auto file,
                       co_await first_.open_file(fmt::format("/{}", file_index), {.must_create = true}));
    for (uint64_t index = 0; index < 60; ++index)
      HLFS_CO_TRY(co_await file->write(index << 15, Buffer(std::string(4096, 'x'))));
    co_return co_await file->flush();
  };
  std::vector<Task<Status>> writes;
  while (writes.size() < 100) writes.push_back(write_records(writes.size()));
  for (const Status& status : run_task(wait_for_all(std::move(writes)))) ASSERT_OK(status);
  EXPECT_LT(simulator_.get_time() - start_time_, 30s);  // The payloads take 23.4 s.
}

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
