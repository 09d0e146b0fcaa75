#include <sys/mount.h>

#include <fstream>
#include <thread>

#include "disk/rocksdb_database.h"
#include "unit/storage/test_machine.h"

namespace hlfs {
namespace {

// A table file that awaits its paced deletion has the extension ".trash".
TEST(TableDeletionTest, NearlyFullDiskGetsTheSpaceOfCompactedFilesAtOnce) {
  const PosixMachine machine;
  const std::filesystem::path directory = machine.directory / "database";
  std::filesystem::create_directory(directory);
  if (mount("tmpfs", directory.c_str(), "tmpfs", 0, "size=160m") != 0) SKIP_OUTSIDE_CI("cannot mount a tmpfs");
  const ScopeGuard unmount([&] { umount2(directory.c_str(), MNT_DETACH); });
  std::ofstream(directory / "filler") << std::string(100 << 20, 'x');
  ASSERT_OK_AND_ASSIGN(const auto database, open_rocksdb_database(directory, /*may_create=*/true));
  // The eighth file starts a compaction.
  for (int index = 0; index < 8; ++index) {
    ASSERT_OK(database->write(std::array{RowChange{"key", generate_bytes(index, 2 << 20)}}));
    ASSERT_OK(database->flush());
  }
  for (int table_count = 0; table_count != 1; std::this_thread::sleep_for(1ms)) {
    table_count = 0;
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      ASSERT_NE(entry.path().extension(), ".trash");
      table_count += entry.path().extension() == ".sst";
    }
  }
}

}  // namespace
}  // namespace hlfs
