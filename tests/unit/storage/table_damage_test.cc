// Damage in the metadata of a table file is reported, and ends no process.
#include <fstream>

#include "disk/rocksdb_database.h"
#include "storage/read_failure.h"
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

TEST(TableDamageTest, FlippedBitsOfAManifestWithSeveralBlocksAreCorruption) {
  const PosixMachine machine;
  const std::filesystem::path directory = machine.directory / "database";
  std::filesystem::create_directory(directory);
  ASSERT_OK_AND_ASSIGN(auto database, open_rocksdb_database(directory, /*may_create=*/true));
  // The manifest has the first and the last key of each file. So few files start no compaction.
  for (const char letter : {'a', 'b', 'c'}) {
    const std::string key(10'000, letter);
    ASSERT_OK(database->write(std::array{RowChange{key, "value"}}));
    ASSERT_OK(database->flush());
    ASSERT_OK(database->verify_manifest());
  }
  std::string name;
  std::ifstream(directory / "CURRENT") >> name;
  const size_t byte_count = std::filesystem::file_size(directory / name);
  ASSERT_GT(byte_count, 32 << 10);
  for (const size_t offset : {size_t{0}, size_t{5}, size_t{6}, size_t{32 << 10}, byte_count - 1}) {
    SCOPED_TRACE(offset);
    flip_bit(directory / name, offset, 7);
    EXPECT_ERROR(database->verify_manifest(), ErrorCode::kCorruption);
    flip_bit(directory / name, offset, 7);
  }
  EXPECT_OK(database->verify_manifest());
  std::filesystem::resize_file(directory / name, byte_count - 1);
  EXPECT_ERROR(database->verify_manifest(), ErrorCode::kCorruption);
}

TEST(TableDamageTest, ScanDoesNotEndSilentlyAtTheDamagedFirstBlockOfAFile) {
  const PosixMachine machine;
  const std::filesystem::path directory = machine.directory / "database";
  std::filesystem::create_directory(directory);
  ASSERT_OK_AND_ASSIGN(auto database, open_rocksdb_database(directory, /*may_create=*/true));
  // The files do not overlap, so the first compaction moves them into one level unchanged.
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    const std::string key(1, letter);
    ASSERT_OK(database->write(std::array{RowChange{key, "value"}}));
    ASSERT_OK(database->flush());
  }
  std::vector<std::string> names = database->list_table_files();
  std::ranges::sort(names);
  database.reset();
  flip_bit(directory / names.at(1), 5, 0);
  ASSERT_OK_AND_ASSIGN(database, open_rocksdb_database(directory, /*may_create=*/false));
  EXPECT_THROW(database->scan("a", "z", [](std::string_view, std::string_view) { return true; }), RowReadError);
}

TEST(TableDamageTest, EmptyFileIsCorruption) {
  const PosixMachine machine;
  const std::filesystem::path directory = machine.directory / "database";
  std::filesystem::create_directory(directory);
  ASSERT_OK_AND_ASSIGN(auto database, open_rocksdb_database(directory, /*may_create=*/true));
  ASSERT_OK(database->write(std::array{RowChange{"key", "value"}}));
  ASSERT_OK(database->flush());
  const std::string name = database->list_table_files().at(0);
  std::filesystem::resize_file(directory / name, 0);
  EXPECT_ERROR(database->verify_table_file(name), ErrorCode::kCorruption);
  database.reset();
  EXPECT_ERROR(open_rocksdb_database(directory, /*may_create=*/false), ErrorCode::kCorruption);
}

TEST(TableDamageTest, NewFilesAreMergedBesideADamagedOne) {
  const PosixMachine machine;
  const std::filesystem::path directory = machine.directory / "database";
  std::filesystem::create_directory(directory);
  ASSERT_OK_AND_ASSIGN(auto database, open_rocksdb_database(directory, /*may_create=*/true));
  ASSERT_OK(database->write(std::array{RowChange{"deleted", "old"}, RowChange{"kept", "old"}}));
  ASSERT_OK(database->flush());
  const std::string name = database->list_table_files().at(0);
  flip_bit(directory / name, 5, 0);
  EXPECT_ERROR(database->verify_table_file(name), ErrorCode::kCorruption);
  ASSERT_OK(database->write(std::array{RowChange{"deleted"}}));
  for (int index = 0; index < 50; ++index) {
    const std::string key = std::to_string(index);
    if (index == 20) ASSERT_OK(database->write(std::array{RowChange{"0"}}));
    ASSERT_OK(database->write(std::array{RowChange{key, key}, RowChange{"last", key}}));
    ASSERT_OK(database->flush());
    ASSERT_LE(database->list_table_files().size(), 16);
  }

  database.reset();
  flip_bit(directory / name, 5, 0);
  ASSERT_OK_AND_ASSIGN(database, open_rocksdb_database(directory, /*may_create=*/false));
  EXPECT_EQ(database->get("deleted"), std::nullopt);
  EXPECT_EQ(database->get("0"), std::nullopt);
  EXPECT_EQ(database->get("kept"), "old");
  EXPECT_EQ(database->get("last"), "49");
  for (int index = 1; index < 50; ++index) EXPECT_EQ(database->get(std::to_string(index)), std::to_string(index));
}

}  // namespace
}  // namespace hlfs
