#include "fuse/content/page_bases.h"

#include <gtest/gtest.h>

#include "common/byte_mask.h"

namespace hlfs {
namespace {

Buffer make_page(std::string prefix) {
  prefix.resize(get_page_size());
  return Buffer(std::move(prefix));
}

// Returns the first four bytes of the first page, with '-' for each that is not a store.
std::string describe_stores(const PageBases& bases, const char* content) {
  const Buffer page = make_page(content);
  const std::optional<std::string> mask = bases.find_stores(0, page);
  if (!mask) return "evicted";
  std::string result(page.size(), '-');
  copy_masked_bytes(page.get_view(), *mask, result);
  return result.substr(0, 4);
}

TEST(PageBasesTest, StoresAreWhatNeitherAReadNorAWriteExplains) {
  PageBases::Budget budget{1 << 20};
  PageBases bases(budget);
  bases.record_write(0, Buffer("ab"));
  EXPECT_EQ(describe_stores(bases, "abcd"), "abcd");
  bases.record_read({0, get_page_size()}, Buffer("abc"));
  bases.record_write(1, Buffer("w"));
  EXPECT_EQ(describe_stores(bases, "Mwc"), "M---");
  EXPECT_EQ(describe_stores(bases, "abcd"), "-b-d");
}

TEST(PageBasesTest, DroppedPageKeepsItsBaseForALateWriteBack) {
  PageBases::Budget budget{1 << 20};
  PageBases bases(budget);
  const uint64_t sequence = bases.get_sequence();
  bases.record_read({0, get_page_size()}, Buffer("abc"));
  bases.record_drop({}, sequence);
  EXPECT_TRUE(bases.find_cached_pages({0, 1}));
  bases.record_drop({}, bases.get_sequence());
  EXPECT_FALSE(bases.find_cached_pages({0, 1}));
  EXPECT_EQ(describe_stores(bases, "Mbc"), "M---");
  bases.clear();
  EXPECT_EQ(budget.byte_count, 0);
}

TEST(PageBasesTest, EvictedBaseIsRestoredOnlyFromEqualContent) {
  PageBases::Budget budget{0};
  PageBases bases(budget);
  bases.record_read({0, get_page_size()}, Buffer("abc"));
  EXPECT_EQ(budget.byte_count, 0);
  const ByteRange range = bases.find_evicted_chunks({0, 1}).value();
  bases.restore_pages(range, Buffer("abF"));
  EXPECT_EQ(describe_stores(bases, "Mbc"), "evicted");
  bases.restore_pages(range, make_page("abc"));
  EXPECT_EQ(describe_stores(bases, "Mbc"), "M---");
}

TEST(PageBasesTest, EvictedBaseOfAWrittenPageIsRestoredOnlyWithoutAForeignChange) {
  PageBases::Budget budget{0};
  PageBases bases(budget);
  bases.record_read({0, get_page_size()}, Buffer("abc"));
  bases.record_write(1, Buffer("w"), /*foreign_count=*/7);
  const ByteRange range = bases.find_evicted_chunks({0, 1}).value();
  bases.restore_pages(range, Buffer("awF"), /*foreign_count=*/8);
  EXPECT_EQ(describe_stores(bases, "Mwc"), "evicted");
  bases.restore_pages(range, Buffer("awc"), /*foreign_count=*/7);
  EXPECT_EQ(describe_stores(bases, "Mwc"), "M---");
}

}  // namespace
}  // namespace hlfs
