// The comparison of a snapshot's file with the live one, for a restore.
#include "admin/snapshot_admin.h"
#include "simulation/client/client_fixture.h"
#include "transfer/live_comparison.h"

namespace hlfs {
namespace {

class SnapshotComparisonTest : public ClientFixture {};

TEST_F(SnapshotComparisonTest, CancellationEndsTheComparisonOfRewrittenContent) {
  const Buffer content(std::string(10'000, 'x'));
  ASSERT_OK_AND_ASSIGN(const Attributes written, run_task(first_.write_file("/reference", content)));
  ASSERT_OK(run_task(create_snapshot(cluster_.get_admin(), "daily")));
  ASSERT_OK(run_task(first_.write_file("/reference", content)));
  Client& snapshot = cluster_.add_client({.snapshot_name = "daily"}).get_client();
  ASSERT_OK_AND_ASSIGN(const Attributes source, run_task(snapshot.get_attributes(get_file_id(written))));
  std::atomic<bool> is_canceled = false;
  const auto compare_files = [&] {
    return run_task(compare_with_live_file(snapshot, first_.get_client(), source, is_canceled));
  };
  EXPECT_TRUE(compare_files().value().has_equal_content);
  is_canceled = true;
  EXPECT_ERROR(compare_files(), ErrorCode::kCanceled);
}

}  // namespace
}  // namespace hlfs
