#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

class AppendContentionTest : public ClientFixture {
 protected:
  AppendContentionTest() : ClientFixture({.server = {.cluster_id = 1}}) {}

  static Task<> append_lines(OpenFile& file) {
    while (true) {
      EXPECT_OK(co_await file.append(Buffer("line\n")));
      EXPECT_OK(co_await file.flush());
    }
  }
};

TEST_F(AppendContentionTest, AppendAcrossABlockBoundaryFinishesBesideSmallAppends) {
  ASSERT_OK_AND_ASSIGN(const auto first_file, run_task(first_.open_file("/file", {.must_create = true})));
  ASSERT_OK_AND_ASSIGN(const auto second_file, run_task(second_.open_file("/file")));
  TaskScope logger;
  logger.spawn(append_lines(*second_file));
  simulator_.run_for(10ms);
  const std::string content(kTransferBlockBytes, 'x');
  ASSERT_OK(run_task(first_file->append(Buffer(content))));
  const auto status = run_task(run_with_timeout(first_.get_client().get_runtime(), 1s, first_file->flush()));
  ASSERT_TRUE(status);
  ASSERT_OK(*status);
  logger.cancel_all();
  EXPECT_NE(describe_content(run_task(second_.read_file("/file"))).find(content), std::string::npos);
}

}  // namespace
}  // namespace hlfs
