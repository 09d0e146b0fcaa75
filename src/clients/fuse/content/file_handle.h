#pragma once

#include <fcntl.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <set>

#include "client/open_file.h"
#include "fuse/content/divided_append.h"
#include "fuse/content/page_cache.h"
#include "fuse/content/size_updater.h"
#include "fuse/nodes/node_table.h"

namespace hlfs {

// What the handles of one file share.
struct OpenNode {
  OpenNode(PageCache::Context& context, Node& node, const OpenFile& file)
      : node(node),
        page_cache(std::make_shared<PageCache>(context, node.id)),
        size_updater(context, node, *page_cache, file, divided_append) {
    page_cache->set_file(size_updater.get_file());
  }

  Task<> wait_for_divided_append() const {
    if (divided_append) co_await divided_append->is_stored.get_value();
  }
  // For a request that holds the inode's lock, which proves that no other part follows.
  Task<> finish_divided_append() const {
    if (divided_append) co_await divided_append->finish_call();
  }

  Node& node;
  std::shared_ptr<PageCache> page_cache;
  std::shared_ptr<DividedAppend> divided_append;
  SizeUpdater size_updater;
  uint32_t writer_count = 0;
  uint32_t closing_count = 0;
  uint32_t synchronous_write_count = 0;  // Of those that wait for their commit.
  bool has_cached_appends = false;       // Whether a descriptor that uses the page cache has had O_APPEND.
  // The file was opened with O_RDWR or locked, so shared memory in another file may describe its content.
  bool may_be_database = false;
  // For shared memory: its number of foreign changes when those other files were last revalidated.
  std::optional<uint64_t> synchronized_foreign_count;
  uint64_t started_read_count = 0;
  uint64_t finished_read_count = 0;
  TaskScope append_tasks;
};

// A call that may send another WRITE at `next_offset`.
struct UnfinishedWrite {
  bool may_continue_with(uint32_t next_thread_id, const SystemCall& next_call, uint64_t offset) const {
    return next_thread_id == thread_id && offset == next_offset &&
           (next_call == call || next_call.is_unreadable() || call.is_unreadable());
  }
  bool has_stored_part() const { return next_offset < stored_end_offset; }

  uint32_t thread_id = 0;
  SystemCall call;
  uint64_t next_offset = 0;
  uint64_t stored_end_offset = 0;  // The bytes before it were read from the caller's memory, and are committed.
};

// The part of a write of an io_submit that the kernel has not sent yet.
struct AioRemainder {
  ByteRange range{0, 0};
  int flags = 0;
};

// An open file description of the kernel.
struct FileHandle {
  OpenNode& open_node;
  std::unique_ptr<OpenFile> file;
  Instant validated_at;  // When the file's size was last requested from its home.
  int access_mode = O_RDONLY;
  bool bypasses_page_cache = false;
  bool keeps_page_cache = false;
  std::optional<uint32_t> writer_thread_id;  // Of the latest write(2).
  bool has_returned_close_error = false;     // The latest FLUSH has failed, and belonged to close(2).
  // Set until the first request on this handle proves that the open has dropped the pages of older versions.
  std::optional<uint64_t> unconfirmed_data_version;
  // The error of a DividedAppend, for which the kernel reports the earlier parts as written.
  Status append_status;  // Until an fsync.
  Status next_write_status;
  std::optional<UnfinishedWrite> unfinished_write;
  AioRemainder aio_remainder;
  std::set<uint64_t> io_uring_write_offsets;        // Of the writes that may have left the position unchanged.
  std::optional<uint32_t> failed_writer_thread_id;  // Unless the latest direct write has succeeded.
  ScopeGuard path_reference;                        // See NodeReferences::register_open_file.

  bool is_writable() const { return access_mode != O_RDONLY; }
  // The kernel sends no FSYNC for the synchronous writes of such a handle.
  bool needs_commit(int flags) const { return bypasses_page_cache && (flags & O_DSYNC) != 0; }
  PageCache& get_page_cache() const { return *open_node.page_cache; }
};

}  // namespace hlfs
