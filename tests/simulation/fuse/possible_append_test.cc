// A write of io_uring at the kernel's size may have RWF_APPEND.
#include <fcntl.h>
#include <sys/syscall.h>

#include "fuse/content/open_file_table.h"
#include "simulation/client/client_fixture.h"
#include "simulation/fuse/fake_kernel_cache.h"
#include "simulation/fuse/fake_process_inspector.h"

namespace hlfs {
namespace {

// `first_` is the client of the mount, whose kernel has a size of 4.
class PossibleAppendTest : public ClientFixture {
 protected:
  void SetUp() override {
    ClientFixture::SetUp();
    processes_.call = {SYS_io_uring_enter};
  }

  FileHandle& open_file() {
    const Attributes attributes = run_task(second_.get_client().create({kRootId, "file"}, {}, Buffer("...."))).value();
    Node& node = nodes_.add_lookup(nodes_.get_node(kRootNodeId), "file", attributes);
    node.content.size_bounds = SizeBounds(attributes.size());
    return *run_task(
        open_files_.open_handle(node, run_task(first_.get_client().open_file(node.file_id)).value(), O_WRONLY));
  }

  void write_remotely(uint64_t offset, const char* data) {
    ASSERT_OK_AND_ASSIGN(const auto file, run_task(second_.get_client().open_file(handle_.file->get_file_id())));
    ASSERT_OK(run_task(file->write(offset, Buffer(data))));
    ASSERT_OK(run_task(file->close()));
  }

  Status write_locally(uint64_t offset, const char* data) {
    return run_task(open_files_.serve_write({}, handle_, offset, Buffer(data), O_WRONLY, TransferMode::kPageCache));
  }

  std::string read_remotely() { return describe_content(run_task(second_.read_file("/file"))); }

  NodeTable nodes_;
  FakeKernelCache kernel_cache_;
  FakeProcessInspector processes_;
  OpenFileTable open_files_{first_.get_client(), kernel_cache_, processes_, nodes_};
  FileHandle& handle_ = open_file();
};

TEST_F(PossibleAppendTest, HomeRefusesABufferedWriteThatAForeignOneHasOvertaken) {
  ASSERT_OK(write_locally(2, "aa"));
  ASSERT_OK(write_locally(4, "bb"));
  write_remotely(4, "cc");
  EXPECT_ERROR(run_task(open_files_.sync_file(handle_)), ErrorCode::kIoError);
  EXPECT_EQ(read_remotely(), "....cc");
}

TEST_F(PossibleAppendTest, WriteFromOutsideThePidNamespaceOverwrites) {
  processes_.call = {};
  ASSERT_OK(write_locally(4, "bb"));
  write_remotely(5, "bc");
  EXPECT_OK(run_task(open_files_.sync_file(handle_)));
  EXPECT_EQ(read_remotely(), "....bbc");
}

TEST_F(PossibleAppendTest, WritesMayOverwriteKnownDataAndFillHoles) {
  ASSERT_OK(write_locally(2, "aa"));
  ASSERT_OK(write_locally(4, "bb"));
  ASSERT_OK(write_locally(4, "c"));
  write_remotely(6, "dd");
  EXPECT_OK(run_task(open_files_.sync_file(handle_)));
  EXPECT_EQ(read_remotely(), "..aacbdd");
}

TEST_F(PossibleAppendTest, WriteThatMayHaveReadAFormerSizeIsRefusedUnlessItIsReadable) {
  kernel_cache_.locked_node_ids.insert(handle_.open_node.node.id);
  write_remotely(4, "cc");
  simulator_.run_for(2s);
  ASSERT_EQ(kernel_cache_.raised_sizes, std::vector<uint64_t>{6});
  EXPECT_ERROR(write_locally(4, "bb"), ErrorCode::kCanceled);
  processes_.call = {SYS_pwrite64, {0, 0, 1, 4}};
  ASSERT_OK(write_locally(4, "d"));
  EXPECT_OK(run_task(open_files_.sync_file(handle_)));
  EXPECT_EQ(read_remotely(), "....dc");
}

TEST_F(PossibleAppendTest, LaterWriteAtAFormerSizeOverwrites) {
  write_remotely(4, "cc");
  simulator_.run_for(2s);
  ASSERT_OK(write_locally(4, "bb"));
  EXPECT_OK(run_task(open_files_.sync_file(handle_)));
  EXPECT_EQ(read_remotely(), "....bb");
}

}  // namespace
}  // namespace hlfs
