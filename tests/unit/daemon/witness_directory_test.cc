#include "identity/witness_directory.h"

#include <gmock/gmock.h>

#include <cstdlib>

namespace hlfs {
namespace {

class WitnessDirectoryTest : public testing::Test {
 protected:
  ~WitnessDirectoryTest() override { std::filesystem::remove_all(directory_); }

  static std::filesystem::path create_directory() {
    std::string path = testing::TempDir() + "witness-XXXXXX";
    EXPECT_NE(mkdtemp(path.data()), nullptr);
    return path;
  }
  // The destructor waits for the write.
  void write_update(const WitnessUpdate& update) { WitnessDirectory(directory_, kClusterId).start_update(update); }

  static constexpr uint64_t kClusterId = 1;
  static constexpr uint64_t kCreationId = 2;
  const std::filesystem::path directory_ = create_directory();
  WitnessDirectory reader_{directory_, kClusterId};
};

TEST_F(WitnessDirectoryTest, FailedWriteOfReplacedLogSkipsNoOtherRecord) {
  std::filesystem::create_directories(directory_ / "0000000000000001-0000000000000002-0.replaced-log/obstacle");
  write_update({.listen_address = "address", .creation_id = kCreationId, .last_map = {7}, .progress = {3, 100}});
  EXPECT_FALSE(reader_.read_replaced_log(kCreationId, ServerId{0}));
  EXPECT_EQ(reader_.read_progress(kCreationId, ServerId{0}).value(), (LogProgress{3, 100}));
  EXPECT_EQ(reader_.read_last_map("address").value().version, 7);
}

TEST_F(WitnessDirectoryTest, UpdateOfARestoredDirectoryKeepsTheAbandonedHistories) {
  write_update({.creation_id = kCreationId, .abandoned_history_ids = {2, UINT64_MAX}});
  write_update({.creation_id = kCreationId});
  write_update({.creation_id = kCreationId, .abandoned_history_ids = {2, 4}});
  EXPECT_THAT(reader_.read_abandoned_histories(kCreationId, ServerId{0}).value(),
              testing::ElementsAre(2, 4, UINT64_MAX));
}

}  // namespace
}  // namespace hlfs
