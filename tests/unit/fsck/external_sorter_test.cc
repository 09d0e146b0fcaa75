#include "fsck/external_sorter.h"

#include <algorithm>
#include <random>

#include "support/assertions.h"

namespace hlfs {
namespace {

using Records = std::vector<std::pair<std::string, std::string>>;

class ExternalSorterTest : public testing::TestWithParam<size_t> {};

TEST_P(ExternalSorterTest, ReturnsAllRecordsInKeyOrder) {
  std::mt19937_64 random(1);
  Records expected;
  ExternalSorter sorter({.memory_bytes = GetParam(), .temporary_directory = testing::TempDir()});
  for (int index = 0; index < 5000; ++index) {
    std::string key(random() % 12, '\0');
    for (char& byte : key) byte = "\x00\x7f\xff"[random() % 3];
    // Some values exceed the merge's read buffer.
    expected.emplace_back(key + std::to_string(index), std::string(index % 1000 == 0 ? 100'000 : random() % 50, 'v'));
    sorter.add_record(expected.back().first, expected.back().second);
  }
  Records actual;
  ASSERT_OK(sorter.drain([&](std::string_view key, std::string_view value) { actual.emplace_back(key, value); }));
  std::ranges::sort(expected);
  EXPECT_TRUE(actual == expected);
}

INSTANTIATE_TEST_SUITE_P(MemoryBytes, ExternalSorterTest, testing::Values(1000, 200'000, 100'000'000));

TEST(ExternalSorterFailureTest, ReportsMissingTemporaryDirectory) {
  ExternalSorter sorter({.memory_bytes = 1, .temporary_directory = testing::TempDir() + "/missing/directory"});
  sorter.add_record("key");
  const Status status = sorter.drain([](std::string_view /*key*/, std::string_view /*value*/) {});
  ASSERT_FALSE(status);
  EXPECT_NE(status.error().message.find("missing/directory"), std::string::npos);
}

}  // namespace
}  // namespace hlfs
