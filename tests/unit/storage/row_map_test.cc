#include "storage/row_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <string>

namespace hlfs {
namespace {

using Rows = std::map<std::string, std::string>;

// Some keys differ only in trailing zero bytes, or only after their first 16 bytes.
std::string make_key(uint64_t number) {
  return std::to_string(number / 12) + std::string(number % 12 / 2 * 4, '\0') + (number % 2 == 0 ? "" : "\xf0");
}

void expect_rows(const RowMap& map, const Rows& expected, const std::string& begin) {
  std::vector<Rows::value_type> scanned;
  map.scan_rows(begin, "z", [&](std::string_view key, std::string_view value) {
    scanned.emplace_back(key, value);
    return true;
  });
  EXPECT_TRUE(std::equal(scanned.begin(), scanned.end(), expected.lower_bound(begin), expected.end()));
  for (const auto& [key, value] : expected) ASSERT_EQ(map.get_row(key), value);
}

TEST(RowMapTest, CopiesKeepTheirRowsWhileTheTreeGrowsAndShrinks) {
  std::mt19937_64 random(1);
  RowMap map;
  Rows expected;
  std::vector<std::pair<RowMap, Rows>> copies;
  for (int step = 0; step < 400'000; ++step) {
    const std::string key = make_key(random() % 12'000);
    const bool is_growing = step / 100'000 % 2 == 0;
    if (random() % 100 < (is_growing ? 80 : 1)) {
      map.put_entry({key, expected[key] = std::to_string(step)});
    } else {
      map.remove_entry(key);
      expected.erase(key);
    }
    if (step % 10'000 == 0) copies.emplace_back(map, expected);
  }
  for (const auto& [copy, rows] : copies) expect_rows(copy, rows, std::to_string(random() % 12'000));
  for (const auto& [key, value] : expected) map.remove_entry(key);
  EXPECT_TRUE(map.empty());
  EXPECT_EQ(map.get_memory_bytes(), 0);
}

}  // namespace
}  // namespace hlfs
