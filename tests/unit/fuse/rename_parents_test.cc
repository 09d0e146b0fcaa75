#include "fuse/names/rename_parents.h"

#include <gtest/gtest.h>

#include <ranges>
#include <string_view>

namespace hlfs {
namespace {

// Each word of `requests` is a GETATTR of the node with that id, or else a LOOKUP. Returns `requests` with the
// predicted source's parent in parentheses after each GETATTR that has a prediction.
std::string predict_parents(const std::vector<std::string>& paths, std::string_view requests) {
  RenameParents parents;
  std::string result;
  for (const auto range : std::views::split(requests, ' ')) {
    const std::string word(range.begin(), range.end());
    result += result.empty() ? word : " " + word;
    if (std::isdigit(word[0]) == 0) {
      parents.record_lookup(word);
    } else if (const NodeId source_parent_id = parents.record_search(paths, std::stoul(word))) {
      result += "(" + std::to_string(source_parent_id) + ")";
    }
  }
  return result;
}

TEST(RenameParentsTest, AbsolutePaths) {
  EXPECT_EQ(predict_parents({"/mnt/a/b/x", "/mnt/a/y"}, "1 a 2 b 3 1 a 2 x y 3 2"), "1 a 2 b 3 1 a 2(3) x y 3 2");
  EXPECT_EQ(predict_parents({"/mnt/x", "/mnt/a/y"}, "1 1 a 2 x y 1 2"), "1 1 a 2(1) x y 1 2");
  EXPECT_EQ(predict_parents({"/mnt/a/x/", "/mnt//y/"}, "1 a 2 1 x y 2 1 7"), "1 a 2 1(2) x y 2 1 7");
  EXPECT_EQ(predict_parents({"/mnt/x", "/mnt/y"}, "1 1 x y 1 1"), "1 1(1) x y 1 1");
}

TEST(RenameParentsTest, RelativePaths) {
  EXPECT_EQ(predict_parents({"x", "y"}, "5 6 x y 5 6"), "5 6(5) x y 5 6");
  EXPECT_EQ(predict_parents({"a/x", "y"}, "5 a 6 5 x y 6 5"), "5 a 6 5(6) x y 6 5");
  EXPECT_EQ(predict_parents({"./x", "../y"}, "5 5 5 4 x y 5 4"), "5 5 5 4(5) x y 5 4");
  EXPECT_EQ(predict_parents({"../a/x", "/mnt/b/./y"}, "5 4 a 6 1 b 2 2 x y"), "5 4 a 6 1 b 2 2(6) x y");
}

TEST(RenameParentsTest, RepeatedComponentIsNoParent) {
  EXPECT_EQ(predict_parents({"x", "a/a/y"}, "5 5 a 6 a 7 x y"), "5 5 a 6 a 7(5) x y");
}

TEST(RenameParentsTest, NoLookupFollowsADotOrAnotherFileSystem) {
  EXPECT_EQ(predict_parents({"x", "a/.."}, "5 5 a 6"), "5 5 a 6");
  EXPECT_EQ(predict_parents({"/", "y"}, "5 5"), "5 5");
  EXPECT_EQ(predict_parents({"/tmp/x", "/mnt/a/y"}, "1 a 2"), "1 a 2");
  EXPECT_EQ(predict_parents({"/mnt/a/x", "/tmp/y"}, "1 a 2"), "1 a 2");
}

}  // namespace
}  // namespace hlfs
