// Damage in the metadata of a table file is reported, and ends no process.
#include <fstream>

#include "disk/rocksdb_database.h"
#include "unit/storage/test_machine.h"

namespace hlfs {
namespace {

constexpr size_t kFooterBytes = 53;

void flip_bit(const std::filesystem::path& path, size_t offset, int bit_index) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(offset).get();
  file.seekp(offset).put(static_cast<char>(byte ^ (1 << bit_index)));
}

TEST(TableDamageTest, EveryFlippedBitBeforeTheFooterIsCorruption) {
  const PosixMachine machine;
  const std::filesystem::path directory = machine.directory / "database";
  std::filesystem::create_directory(directory);
  ASSERT_OK_AND_ASSIGN(auto database, open_rocksdb_database(directory, /*may_create=*/true));
  ASSERT_OK(database->write(std::array{RowChange{"key", "value"}}));
  ASSERT_OK(database->flush());
  const std::string name = database->list_table_files().at(0);
  const size_t end_offset = std::filesystem::file_size(directory / name) - kFooterBytes;
  for (size_t offset = 0; offset < end_offset; ++offset) {
    for (const int bit_index : {0, 7}) {
      SCOPED_TRACE(offset);
      flip_bit(directory / name, offset, bit_index);
      EXPECT_ERROR(database->verify_table_file(name), ErrorCode::kCorruption);
      flip_bit(directory / name, offset, bit_index);
    }
  }
  EXPECT_OK(database->verify_table_file(name));
  database.reset();
  flip_bit(directory / name, end_offset / 2, 7);  // Most of this file is its properties block.
  EXPECT_ERROR(open_rocksdb_database(directory, /*may_create=*/false), ErrorCode::kCorruption);
}

}  // namespace
}  // namespace hlfs
