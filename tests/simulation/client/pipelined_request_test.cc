// The sizes of the requests in which a client writes a file of a few MiB.
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

constexpr size_t kMebibyte = 1 << 20;

class PipelinedRequestTest : public ClientFixture {
 protected:
  PipelinedRequestTest() : ClientFixture({.client = {.write_back_delay = 1min}}) {}

  std::unique_ptr<OpenFile> create_file(std::string path) {
    return run_task(first_.open_file(std::move(path), {.must_create = true})).value();
  }
  void write_bytes(OpenFile& file, uint64_t offset, size_t length) {
    ASSERT_OK(run_task(file.write(offset, Buffer(std::string(length, 'x')))));
  }
  // Returns the size that another client sees once the requests in flight have finished.
  uint64_t get_stored_size(std::string path) {
    simulator_.run_for(1s);
    return run_task(second_.get_attributes(std::move(path))).value().size();
  }
};

TEST_F(PipelinedRequestTest, FirstBlockIsSentWhole) {
  const auto file = create_file("/file");
  for (size_t offset = 0; offset < kTransferBlockBytes; offset += kMebibyte) {
    EXPECT_EQ(get_stored_size("/file"), 0);
    write_bytes(*file, offset, kMebibyte);
  }
  EXPECT_EQ(get_stored_size("/file"), kTransferBlockBytes);
}

TEST_F(PipelinedRequestTest, LaterBlocksAreSentWhole) {
  const auto file = create_file("/file");
  write_bytes(*file, 0, kTransferBlockBytes);
  EXPECT_EQ(get_stored_size("/file"), kTransferBlockBytes);
  write_bytes(*file, kTransferBlockBytes, 3 * kMebibyte);
  EXPECT_EQ(get_stored_size("/file"), kTransferBlockBytes);
}

TEST_F(PipelinedRequestTest, AppendsAndOverwritesAreNotSentEarly) {
  const auto file = create_file("/file");
  ASSERT_OK(run_task(file->append(Buffer(std::string(kMebibyte, 'a')))));
  EXPECT_EQ(get_stored_size("/file"), 0);
  ASSERT_OK(run_task(file->flush()));
  write_bytes(*file, 0, 2 * kMebibyte);
  EXPECT_EQ(get_stored_size("/file"), kMebibyte);
}

}  // namespace
}  // namespace hlfs
