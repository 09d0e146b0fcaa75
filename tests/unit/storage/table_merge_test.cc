#include <sys/mount.h>

#include <algorithm>

#include "disk/rocksdb_database.h"
#include "unit/storage/test_machine.h"

namespace hlfs {
namespace {

TEST(TableMergeTest, SmallFlushesDoNotRewriteOlderRows) {
  const PosixMachine machine;
  const std::filesystem::path directory = machine.directory / "database";
  std::filesystem::create_directory(directory);
  // Files are merged only on a disk with enough free space.
  if (mount("tmpfs", directory.c_str(), "tmpfs", 0, "size=1g") != 0) SKIP_OUTSIDE_CI("cannot mount a tmpfs");
  const ScopeGuard unmount([&] { umount2(directory.c_str(), MNT_DETACH); });
  ASSERT_OK_AND_ASSIGN(auto database, open_rocksdb_database(directory, /*may_create=*/true));
  const std::string large_value = generate_bytes(0, 2 << 20);
  ASSERT_OK(database->write(std::array{RowChange{"deleted", "old"}, RowChange{"kept", large_value}}));
  ASSERT_OK(database->flush());
  const std::string large_file_name = database->list_table_files().at(0);
  ASSERT_OK(database->write(std::array{RowChange{"deleted"}}));
  for (int index = 0; index < 50; ++index) {
    const std::string key = std::to_string(index);
    ASSERT_OK(database->write(std::array{RowChange{key, key}, RowChange{"last", key}}));
    ASSERT_OK(database->flush());
    const std::vector<std::string> names = database->list_table_files();
    ASSERT_LT(names.size(), 8);
    ASSERT_EQ(std::ranges::count(names, large_file_name), 1);
  }

  database.reset();
  ASSERT_OK_AND_ASSIGN(database, open_rocksdb_database(directory, /*may_create=*/false));
  EXPECT_EQ(database->get("deleted"), std::nullopt);
  EXPECT_EQ(database->get("kept"), large_value);
  EXPECT_EQ(database->get("last"), "49");
  for (int index = 0; index < 50; ++index) EXPECT_EQ(database->get(std::to_string(index)), std::to_string(index));
}

}  // namespace
}  // namespace hlfs
