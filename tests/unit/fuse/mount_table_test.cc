#include "fuse/session/mount_table.h"

#include <gtest/gtest.h>
#include <sys/sysmacros.h>

#include <sstream>

namespace hlfs {
namespace {

TEST(MountTableTest, MountPointsAreRelativeToTheRootOfTheFileSystem) {
  std::istringstream table(
      "20 1 8:1 / / rw - ext4 /dev/sda1 rw\n"
      "21 20 0:50 /runs/a\\040b /work rw - fuse.hlfs hlfs rw\n"
      "22 21 0:50 /reference /work/in\\134put/x\ry ro - fuse.hlfs hlfs rw\n"
      "23 21 0:7 / /work/tmp rw - tmpfs tmpfs rw\n"
      "24 23 0:8 / /work/tmp/nested rw - tmpfs tmpfs rw\n");
  const std::vector<std::vector<std::string>> expected = {{"runs", "a b", "in\\put", "x\ry"}, {"runs", "a b", "tmp"}};
  EXPECT_EQ(find_mount_points(table, makedev(0, 50)), expected);
}

}  // namespace
}  // namespace hlfs
