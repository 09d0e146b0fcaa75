// A mount whose thread is blocked while it reads the kernel's size of a file.
#include <fcntl.h>

#include "fuse/content/open_file_table.h"
#include "simulation/client/client_fixture.h"
#include "simulation/fuse/fake_kernel_cache.h"
#include "simulation/fuse/fake_process_inspector.h"

namespace hlfs {
namespace {

class SizeTimeoutTest : public ClientFixture {
 protected:
  NodeTable nodes_;
  FakeKernelCache kernel_cache_;
  FakeProcessInspector processes_;
  OpenFileTable open_files_{first_.get_client(), kernel_cache_, processes_, nodes_, /*page_base_bytes=*/0};

  // Returns a handle of a file that another client has shortened from 4 bytes to "ab".
  FileHandle& open_truncated_file() {
    const Attributes attributes = run_task(second_.get_client().create({kRootId, "file"}, {}, Buffer("...."))).value();
    Node& node = nodes_.add_lookup(nodes_.get_node(kRootNodeId), "file", attributes);
    node.content.size_bounds = SizeBounds(attributes.size());
    FileHandle& handle =
        *run_task(open_files_.open_handle(node, run_task(first_.get_client().open_file(node.file_id)).value(), O_RDWR));
    EXPECT_OK(run_task(second_.write_file("/file", Buffer("ab"))));
    EXPECT_OK(run_task(first_.get_client().get_attributes(node.file_id)));
    return handle;
  }
};

TEST_F(SizeTimeoutTest, UnreadableKernelSizeFailsAShortReadOnlyOnADetachedMount) {
  kernel_cache_.is_detached = true;
  FileHandle& handle = open_truncated_file();
  EXPECT_ERROR(run_task(open_files_.read(handle, 0, get_page_size())), ErrorCode::kUnexpectedFile);
  kernel_cache_.is_detached = false;
  EXPECT_EQ(describe_content(run_task(open_files_.read(handle, 0, get_page_size())).map(concatenate_buffers)), "ab");
}

TEST_F(SizeTimeoutTest, ShortReadFailsIfReadingTheKernelSizeTimesOut) {
  kernel_cache_.is_size_blocked = true;
  FileHandle& handle = open_truncated_file();
  EXPECT_ERROR(run_task(open_files_.read(handle, 0, get_page_size())), ErrorCode::kCanceled);

  kernel_cache_.is_size_blocked = false;
  kernel_cache_.cached_size = 2;
  EXPECT_EQ(describe_content(run_task(open_files_.read(handle, 0, get_page_size())).map(concatenate_buffers)), "ab");
}

}  // namespace
}  // namespace hlfs
