#pragma once

#include <algorithm>
#include <memory>
#include <set>
#include <vector>

#include "client/open_file.h"
#include "fuse/content/direct_readers.h"
#include "fuse/content/page_bases.h"
#include "fuse/content/page_readers.h"
#include "fuse/content/zeroed_tail.h"
#include "fuse/session/kernel_cache.h"
#include "runtime/synchronization.h"

namespace hlfs {

// Returns once the mount has received the requests that the kernel has queued by now.
Task<> wait_for_queued_requests(Runtime& runtime, KernelCache& kernel_cache);

// Keeps the kernel's pages of one open node consistent with the file. See journal/page-cache.md.
class PageCache : public std::enable_shared_from_this<PageCache> {
 public:
  // Shared by the page caches of a mount.
  struct Context {
    Runtime& runtime;
    KernelCache& kernel_cache;
    ProcessInspector& processes;
    NodeTable& nodes;
    PageBases::Budget budget;
    TaskScope invalidations;
    DirectReaders direct_readers{runtime, processes};
  };

  PageCache(Context& context, NodeId node_id) : context_(context), node_id_(node_id) {}

  // A handle of the node's file, whose content drop_foreign_changes() compares.
  void set_file(const std::shared_ptr<OpenFile>& file) { file_ = file; }

  // `access_mode` is O_RDONLY, O_WRONLY or O_RDWR. An open of a file with a writer must drop the pages, unless
  // may_keep_pages() was true before this call, or it is the first with O_RDWR. Call drop_older_pages() next.
  void add_handle(int access_mode, bool may_have_pages);
  void remove_handle(int access_mode);
  bool has_read_write_handle() const { return read_write_count_ != 0; }
  // Whether a mapping can have stores, and after drop_older_pages() each page has a base and all reported changes.
  bool may_keep_pages() const;
  // Returns once no page predates the first of the handles with O_RDWR. Concurrent calls share one invalidation.
  Task<> drop_older_pages();
  // After a close(2), a mapping can keep its handle, and no FLUSH follows its stores.
  void record_close(int access_mode);
  // Whether pages can be both modified and read. Only then do they have bases.
  bool has_reader_and_writer() const { return reader_count_ != 0 && writer_count_ != 0; }
  PageReaders& get_readers() { return readers_; }

  // ---- Requests of the kernel ----

  // Before and after a READ that fills pages. It must read again, once, if get_write_count() has changed meanwhile.
  // The result must last until record_read().
  ScopeGuard begin_read(uint32_t thread_id, ByteRange range);
  uint64_t get_write_count() const { return write_count_; }
  void record_read(ByteRange range, const BufferList& data);
  // A write(2) that the kernel has copied into its pages at `offset`.
  Task<Status> write_through(uint32_t thread_id, OpenFile& file, uint64_t offset, Buffer data, bool is_append,
                             std::optional<Timestamp> write_time);
  // Precedes the error reply to such a write, after which the kernel would keep `data` in its pages.
  Task<> drop_refused_write(uint64_t offset, Buffer data);
  // Pages that a mapping has modified.
  Task<Status> write_back(OpenFile& file, uint64_t offset, Buffer data);
  // The kernel zeroes the rest of the page at `size`, which may have stores.
  void record_truncation(uint64_t size);
  // The kernel may zero `range`, which follows its former size in one page, until the call of `thread_id` has ended.
  // If `range` gets bytes of another mount before that, zeros there are no stores until this has dropped the page, or a
  // READ has filled it after the call. `call` may be absent only while that thread waits for a reply.
  Task<> track_extension(uint32_t thread_id, std::optional<SystemCall> call, ByteRange range, bool has_foreign_bytes);
  // For a READ that has fetched the content of `range`. Waits for those calls, unless they wait for the READ. Fails
  // only for a readahead, which the kernel repeats page by page.
  Task<Status> wait_for_extensions(ByteRange range, const ChangeTracker& changes);
  // Runs `change`, which modifies `range` of the file but not the kernel's pages.
  Task<Status> change_directly(ByteRange range, Task<Status> change);

  // ---- Other mounts ----

  // Passes the stores through mappings to write_back(), by dropping all pages of `range`.
  Task<> collect_stores(ByteRange range);
  // The same, but drops only the pages that differ from their bases, because a direct read may have pinned the others.
  Task<> collect_changed_pages(ByteRange range);
  // The same for frequent calls. Each comparison reads all cached pages, so it runs only while direct reads are in use.
  Task<> collect_stores_cheaply(ByteRange range);
  // Pages were outdated after another mount's flush had returned, so a store of a former value may have been missed.
  void handle_missed_recall();
  // For an fsync or a close. Fails if that may apply to a store that was written back since the last fsync.
  Task<Status> check_stores(OpenFile& file, bool clears_error);
  bool has_mapped_writes() const { return total_write_back_count_ != 0; }
  // Starts drop_outdated_pages().
  void handle_foreign_change();
  // Returns once no page predates a foreign change that was reported before the call.
  Task<> drop_outdated_pages();
  // Drops at least the pages that lack a change that the client has observed, which may not be reported yet.
  Task<> drop_foreign_changes();
  // Writes back and drops pages. Waits for the requests that have locked one of them.
  Task<> drop_pages(ByteRange range);
  // The same during a WRITE, which may have locked the last page of `range`.
  Task<> drop_pages_unless_locked(ByteRange range);

 private:
  struct RecentRead {
    uint32_t thread_id = 0;
    ByteRange range;
  };

  struct Extension {
    ZeroedTail tail;
    uint32_t thread_id = 0;
    bool has_foreign_bytes = false;
    uint64_t foreign_count = 0;  // At the reply.
    SystemCall call;
    Future<bool> has_ended;
  };

  Task<bool> wait_for_end_of_call(Extension& extension);
  Task<Status> write_stores(OpenFile& file, uint64_t offset, Buffer data);
  Task<> wait_for_write_backs();
  Task<> drop_changed_pages(ByteRange run);
  Task<bool> prepare_comparison(FileId file_id);
  Task<> drop_different_pages(uint64_t offset, Buffer pages);
  Task<> detect_uncertain_stores();

  Context& context_;
  NodeId node_id_;
  std::weak_ptr<OpenFile> file_;
  uint32_t reader_count_ = 0;
  uint32_t writer_count_ = 0;
  uint32_t read_write_count_ = 0;  // Only these handles allow a shared writable mapping.
  uint64_t read_write_epoch_ = 0;  // Advances when the first of them is added to a node that may have pages.
  uint64_t dropped_epoch_ = 0;
  bool has_failed_write_back_ = false;
  uint64_t total_write_back_count_ = 0;
  uint64_t checked_write_back_count_ = 0;  // By check_stores().
  bool has_uncertain_stores_ = false;
  Semaphore detection_mutex_{1};
  bool has_closed_descriptor_ = false;
  uint32_t serial_page_count_ = 0;  // Of the latest calls of write_back(), if they had one page and ran one at a time.
  Instant write_back_end_time_;
  uint64_t write_count_ = 0;
  std::vector<std::shared_ptr<Extension>> extensions_;
  std::vector<RecentRead> recent_reads_;  // Since the latest write_through().
  uint64_t read_count_ = 0;
  std::set<uint64_t> running_reads_;  // Their values of read_count_.
  Notifier read_finished_;
  uint32_t write_back_count_ = 0;  // Of the running calls.
  Notifier write_back_finished_;
  uint64_t foreign_count_ = 0;
  uint64_t dropped_foreign_count_ = 0;
  Semaphore revalidation_mutex_{1};
  PageBases bases_{context_.budget};
  PageReaders readers_{context_.runtime, context_.processes};
};

}  // namespace hlfs
