#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "client/open_file.h"
#include "fuse/content/divided_append.h"
#include "fuse/content/page_cache.h"
#include "fuse/content/size_bounds.h"
#include "fuse/nodes/inode_lock.h"

namespace hlfs {

// Changes the kernel's size of one open file, at which its mappings and cached reads end. A reply cannot do that
// safely: fuse_change_attributes may discard it, and truncates the pages at any time after it has set the size. See
// journal/kernel-file-size.md.
class SizeUpdater {
 public:
  SizeUpdater(PageCache::Context& context, Node& node, PageCache& page_cache, const OpenFile& file,
              const std::shared_ptr<DividedAppend>& divided_append);
  SizeUpdater(const SizeUpdater&) = delete;
  SizeUpdater& operator=(const SizeUpdater&) = delete;
  ~SizeUpdater() { node_.content.size_updater = nullptr; }

  bool has_divided_append() const { return divided_append_ != nullptr; }
  bool may_have_mapped_stores() const { return page_cache_.has_read_write_handle(); }
  bool is_size_current() const { return bounds_.get_exact_size() == get_file_size(); }
  // Returns once the kernel has a size that is at least as recent as the client's at the time of the call.
  Task<> update_size();
  // The result is ready at that time, or once this object is destroyed.
  Future<uint64_t> request_update();
  void start_update() { updates_.spawn(run_update({}, {})); }
  // Must precede the destruction, because a notification would otherwise change the size after a later request.
  Task<> wait_for_updates() { return updates_.wait_until_empty(); }

  // Returns once the mount holds the inode's lock, which it keeps until the thread has left `call`, a read that extends
  // beyond the kernel's size. filemap_read could otherwise take the pages into which an append has just copied its
  // data, sleep on the last one, and return the others after the size has risen. The home may put that data elsewhere.
  Task<> exclude_writes(uint32_t thread_id, SystemCall call);

  // Runs `task` for a request that holds the inode's lock. Updates proceed meanwhile, because another mount's recall
  // may wait for one while `task` waits for that mount.
  Task<Status> run_as_lock_holder(Task<Status> task);

  // Both return the size for a reply that assigns it: that of a truncation, or of any other SETATTR or LINK.
  Task<uint64_t> prepare_truncation(uint32_t thread_id, uint64_t truncated_size);
  Task<uint64_t> prepare_assignment(uint32_t thread_id);
  // For a reply that raises the size to the end of `range`, the bytes that its request has written.
  Task<> prepare_extension(uint32_t thread_id, ByteRange range);
  // For a FALLOCATE that extends the file to at least `end_offset`.
  Task<> prepare_allocation(uint32_t thread_id, uint64_t end_offset);
  // After a write for which the kernel may have any size in `range`, and pages with bytes that are not stored.
  void repair_extension(ByteRange range);
  void start_dropping_pages(ByteRange range) { updates_.spawn(page_cache_.drop_pages(range)); }
  // For a READ that fills the pages of `range`, with zeros from `end_offset`. Returns false if it must read again.
  Task<bool> prepare_read(ByteRange range, uint64_t end_offset);
  // Whether the kernel may keep a size above `end_offset` that the mount has failed to lower. It would then return the
  // padding of a short READ as content.
  Task<bool> has_unreachable_size(uint64_t end_offset);
  // Whether a GETATTR of the mount's own thread must return the expected minimum.
  bool is_lowering() const { return lowering_count_ != 0; }
  uint64_t get_failed_lowering_count() const { return failed_lowering_count_; }
  uint64_t get_size_timeout_count() const { return size_timeout_count_; }
  // A handle that is as old as the first open, and so has seen each write error.
  std::shared_ptr<OpenFile> get_file() const { return file_; }
  InodeLock& get_inode_lock() { return inode_lock_; }

 private:
  NodeAddress get_address() const;
  uint64_t get_file_size() const { return file_->get_cached_attributes().size(); }
  Task<> run_update(std::optional<uint32_t> assigning_thread_id, Future<uint64_t> result);
  Task<> hold_inode_lock(uint32_t thread_id, SystemCall call, Future<bool> is_locked);
  Task<bool> prepare_short_read(uint64_t end_offset);
  Task<> exclude_last_page();
  bool may_have_foreign_tail() const;
  void protect_foreign_tail(uint32_t thread_id, uint64_t end_offset);
  Task<std::optional<uint64_t>> read_kernel_size();
  Task<bool> check_kernel_size(uint64_t end_offset);
  Task<> change_size();
  void record_assignment(uint32_t thread_id, uint64_t size);
  Task<> wait_for_assignment();
  Task<> raise_size();
  void confirm_raise();
  Task<> lower_size();
  Task<bool> refresh_until_lowered();
  void record_lower_size(uint64_t size);
  Task<bool> record_unreachable_size();

  Runtime& runtime_;
  KernelCache& kernel_cache_;
  NodeTable& nodes_;
  Node& node_;
  SizeBounds& bounds_;
  PageCache& page_cache_;
  std::shared_ptr<OpenFile> file_;
  const std::shared_ptr<DividedAppend>& divided_append_;
  Instant assignment_time_ = runtime_.get_time();  // Of the latest reply that assigns the size, or later.
  uint64_t truncation_count_ = 0;
  uint64_t failed_lowering_count_ = 0;
  uint64_t size_timeout_count_ = 0;          // Of read_kernel_size().
  uint64_t target_size_ = 0;                 // Of the running update.
  std::optional<uint64_t> pending_size_;     // Of a raise that the kernel may not have applied yet.
  uint32_t lowering_count_ = 0;              // Of the running calls of lower_size().
  uint64_t lowered_size_ = 0;                // Their latest target.
  std::optional<uint64_t> excluded_offset_;  // No READ may fill this page until the raise is applied.
  uint64_t unreachable_size_ = 0;  // The kernel's highest possible size when lower_size() could not open the node.
  Notifier page_excluded_;
  Notifier lowering_finished_;
  Notifier raise_finished_;
  InodeLock inode_lock_{runtime_, kernel_cache_};
  Semaphore update_mutex_{1};
  TaskScope tail_drops_;
  TaskScope updates_;  // They outlive a canceled request.
};

}  // namespace hlfs
