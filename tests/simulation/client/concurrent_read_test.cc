#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

// The file exceeds the cache, so each reader removes segments that the others then fetch with other boundaries.
class ConcurrentReadTest : public ClientFixture {
 protected:
  ConcurrentReadTest() : ClientFixture({.client = {.content_cache_bytes = 1 << 20}}) {}

  Task<int> count_wrong_reads(OpenFile& file, std::string_view content) {
    int wrong_count = 0;
    for (int index = 0; index < 100; ++index) {
      const size_t offset = simulator_.generate_integer(0, 1 << 19);
      const size_t length = 4096 << simulator_.generate_integer(0, 8);
      wrong_count += describe_content(co_await file.read(offset, length)) != content.substr(offset, length);
    }
    co_return wrong_count;
  }
};

TEST_F(ConcurrentReadTest, OverlappingReadsOfAnUnchangedFileReturnItsBytes) {
  std::string content;
  while (content.size() < (2 << 20)) content += std::to_string(content.size());
  ASSERT_OK(run_task(second_.write_file("/file", Buffer(content))));
  ASSERT_OK_AND_ASSIGN(const auto file, run_task(first_.open_file("/file")));
  std::vector<Task<int>> readers;
  while (readers.size() < 12) readers.push_back(count_wrong_reads(*file, content));
  for (const int wrong_count : run_task(wait_for_all(std::move(readers)))) EXPECT_EQ(wrong_count, 0);
}

}  // namespace
}  // namespace hlfs
