// Fails with HLFS_TIMESTAMPED_LISTINGS=1.
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

class ListingClockTest : public ClientFixture {};

TEST_F(ListingClockTest, ListingHasEveryAcknowledgedCreateAfterAClockStep) {
  ASSERT_OK(run_task(first_.create_directory("/directory")));
  size_t file_count = 0;
  while (file_count < 20) ASSERT_OK(run_task(first_.create_file(fmt::format("/directory/{}", file_count++))));
  for (int index = 0; index < 20; ++index) {
    ASSERT_OK(run_task(second_.list_directory("/directory")));
    first_machine_.get_process().step_wall_clock(1min);
    ASSERT_OK(run_task(first_.create_file(fmt::format("/directory/{}", file_count++))));
    EXPECT_EQ(run_task(second_.list_directory("/directory")).value().size(), file_count);
  }
}

}  // namespace
}  // namespace hlfs
