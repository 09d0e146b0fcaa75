#include "fuse/content/size_updater.h"

#include <algorithm>
#include <set>

namespace hlfs {
namespace {

constexpr Duration kSizePollInterval = 500us;

}  // namespace

SizeUpdater::SizeUpdater(PageCache::Context& context, Node& node, PageCache& page_cache, const OpenFile& file,
                         const std::shared_ptr<DividedAppend>& divided_append)
    : runtime_(context.runtime),
      kernel_cache_(context.kernel_cache),
      nodes_(context.nodes),
      node_(node),
      bounds_(node.content.size_bounds),
      page_cache_(page_cache),
      file_(file.duplicate_handle()),
      divided_append_(divided_append) {
  node_.content.size_updater = this;
}

NodeAddress SizeUpdater::get_address() const {
  NodeAddress address{.node_id = node_.id, .reader_thread_ids = page_cache_.get_readers().list_thread_ids()};
  for (const Node* node : nodes_.get_path_to_root(node_.id)) address.path.insert(0, "/" + node->name.name);
  return address;
}

Task<> SizeUpdater::update_size() {
  if (is_size_current()) co_return;
  const Future<uint64_t> result = request_update();
  co_await result.take_value();
}

Future<uint64_t> SizeUpdater::request_update() {
  const Future<uint64_t> result;
  if (is_size_current()) {
    result.set_value(get_file_size());
  } else {
    updates_.spawn(run_update({}, result));
  }
  return result;
}

Task<Status> SizeUpdater::run_as_lock_holder(Task<Status> task) {
  bounds_.confirm_reply();
  ScopeGuard update;  // A running update relies on this holder until it has finished.
  const ScopeGuard holder = inode_lock_.register_holder();
  const Status status = co_await task;
  update = co_await update_mutex_.acquire();
  co_return status;
}

Task<> SizeUpdater::exclude_writes(uint32_t thread_id, SystemCall call) {
  const Future<bool> is_locked;
  updates_.spawn(hold_inode_lock(thread_id, call, is_locked));
  co_await is_locked.take_value();
}

Task<> SizeUpdater::hold_inode_lock(uint32_t thread_id, SystemCall call, Future<bool> is_locked) {
  const ScopeGuard on_end([&] { is_locked.set_value(true); });
  const ScopeGuard guard = co_await update_mutex_.acquire();
  const ScopeGuard lock = co_await inode_lock_.acquire(get_address());
  is_locked.set_value(true);
  co_await run_with_timeout(runtime_, kDeadlockTimeout,
                            page_cache_.get_readers().wait_for_end_of_call(thread_id, call));
}

// During a truncation the kernel writes back no page, so this cannot wait for an update that drops pages.
Task<uint64_t> SizeUpdater::prepare_truncation(uint32_t thread_id, uint64_t truncated_size) {
  // With the size of a later extension, the kernel would keep the dirty pages that the truncation has removed.
  const uint64_t size = std::min(get_file_size(), truncated_size);
  protect_foreign_tail(thread_id, size);
  const Future<uint64_t> result;
  updates_.spawn([](SizeUpdater& self, uint32_t thread_id, uint64_t size, Future<uint64_t> result) -> Task<> {
    const ScopeGuard on_end([&] { result.set_value(size); });
    ++self.truncation_count_;
    self.page_cache_.record_truncation(size);
    self.record_assignment(thread_id, size);
    const ScopeGuard holder = self.inode_lock_.register_holder();
    if (self.pending_size_) co_await wait_with_timeout(self.runtime_, self.raise_finished_, kDeadlockTimeout);
  }(*this, thread_id, size, result));
  if (size < get_file_size()) start_update();
  return result.take_value();
}

Task<uint64_t> SizeUpdater::prepare_assignment(uint32_t thread_id) {
  bounds_.confirm_reply();
  const Future<uint64_t> result;
  updates_.spawn(run_update(thread_id, result));
  return result.take_value();
}

Task<> SizeUpdater::prepare_extension(uint32_t thread_id, ByteRange range) {
  // The last page may have zeros in place of another mount's bytes.
  if (const uint64_t size = bounds_.get_expected_range().minimum;
      size < range.begin && file_->get_changes().get_foreign_count() != 0) {
    co_await page_cache_.drop_pages_unless_locked({size, size + 1});
  }
  if (bounds_.get_expected_range().minimum < range.end) co_await page_cache_.get_readers().wait_for_threads(thread_id);
  protect_foreign_tail(thread_id, range.begin);
  bounds_.record_extension(thread_id, range.end);
}

Task<> SizeUpdater::prepare_allocation(uint32_t thread_id, uint64_t end_offset) {
  bounds_.confirm_reply();
  // The kernel discards a lower size until the call has ended.
  if (may_have_foreign_tail() && get_file_size() >= bounds_.get_possible_range().maximum) {
    const ScopeGuard holder = inode_lock_.register_holder();
    co_await update_size();
  }
  co_await prepare_extension(thread_id, {end_offset, end_offset});
}

// Whether the last page may have bytes of another mount beyond the kernel's size. Each foreign change starts an update.
bool SizeUpdater::may_have_foreign_tail() const {
  const ChangeTracker& changes = file_->get_changes();
  return changes.has_unclassified_version() || (changes.get_foreign_count() != 0 && !updates_.empty());
}

// When a reply raises the size, Linux 7.3 zeroes the last page beyond the former one. The caller does that at any time
// after the reply, so a foreign change that is still unknown can precede it.
void SizeUpdater::protect_foreign_tail(uint32_t thread_id, uint64_t end_offset) {
  // The parts of a short write are stored after its end.
  std::optional<SystemCall> call;
  if (divided_append_ && divided_append_->thread_id == thread_id) call = divided_append_->call;
  for (const uint64_t size : std::set{bounds_.get_expected_range().minimum, bounds_.get_expected_range().maximum}) {
    if (size >= end_offset || size % get_page_size() == 0) continue;
    const uint64_t page_end_offset = size - size % get_page_size() + get_page_size();
    tail_drops_.spawn(page_cache_.track_extension(thread_id, call, {size, std::min(end_offset, page_end_offset)},
                                                  may_have_foreign_tail()));
  }
}

void SizeUpdater::repair_extension(ByteRange range) {
  bounds_.include_size(range.begin);
  bounds_.include_size(range.end);
  start_dropping_pages(range);
  start_update();
}

Task<bool> SizeUpdater::prepare_read(ByteRange range, uint64_t end_offset) {
  if (end_offset < range.end) {
    if (end_offset < get_file_size() || !co_await prepare_short_read(end_offset)) co_return false;
    if (end_offset < get_file_size()) co_return false;
  }
  if (excluded_offset_ < range.begin || excluded_offset_ >= range.end) co_return true;
  page_excluded_.notify_all();
  if (!co_await wait_with_timeout(runtime_, raise_finished_, kSizePollInterval)) co_await read_kernel_size();
  co_return false;
}

Task<bool> SizeUpdater::has_unreachable_size(uint64_t end_offset) {
  if (end_offset >= unreachable_size_) co_return false;
  const std::optional<uint64_t> kernel_size = co_await read_kernel_size();
  if (!kernel_size && co_await kernel_cache_.is_mount_point_hidden()) co_return true;
  bounds_.include_higher_size(kernel_size.value_or(unreachable_size_));
  unreachable_size_ = 0;
  co_return false;
}

// fuse_read_update_size does not lower the size if any attribute has changed since the request.
Task<bool> SizeUpdater::prepare_short_read(uint64_t end_offset) {
  record_lower_size(end_offset);
  if (end_offset < unreachable_size_) co_return false;
  if (end_offset >= bounds_.get_possible_range().maximum) co_return true;
  if (bounds_.has_pending_assignment() && end_offset < bounds_.get_expected_range().maximum) {
    if (updates_.empty()) {
      start_update();
    } else if (runtime_.get_time() >= assignment_time_ + kDeadlockTimeout) {
      bounds_.confirm_reply();  // A truncation and the running update can both wait for the pages of this READ.
    }
  } else if (co_await check_kernel_size(end_offset)) {
    // A lower_size() that has failed meanwhile has lowered `bounds_`, but not the kernel's size.
    co_return end_offset >= unreachable_size_;
  }
  co_await sleep_for(runtime_, kSizePollInterval);
  co_return false;
}

// Returns whether the kernel's size is at most `end_offset`, and starts to lower it otherwise.
Task<bool> SizeUpdater::check_kernel_size(uint64_t end_offset) {
  const bool was_raising = pending_size_.has_value();
  const uint64_t timeout_count = size_timeout_count_;
  const std::optional<uint64_t> kernel_size = co_await read_kernel_size();
  if (!kernel_size) {
    if (size_timeout_count_ != timeout_count) co_return false;
    // A local truncation assigns the size itself, and prepare_read() notices a file that has grown.
    if (end_offset >= bounds_.get_expected_range().maximum || end_offset < get_file_size()) co_return true;
    co_return !co_await record_unreachable_size();
  }
  if (!was_raising && *kernel_size <= end_offset) co_return true;
  if (!pending_size_ && get_file_size() < (is_lowering() ? lowered_size_ : *kernel_size)) {
    updates_.spawn(lower_size());
  }
  co_return false;
}

// Raising and lowering both change the size first, and then wait for the pages of a READ.
Task<std::optional<uint64_t>> SizeUpdater::read_kernel_size() {
  const auto result = co_await run_with_timeout(runtime_, kDeadlockTimeout, kernel_cache_.read_size(get_address()));
  if (!result) ++size_timeout_count_;
  const std::optional<uint64_t> size = result.value_or(std::nullopt);
  if (pending_size_ && size.value_or(UINT64_MAX) >= *pending_size_) confirm_raise();
  co_return size;
}

Task<> SizeUpdater::run_update(std::optional<uint32_t> assigning_thread_id, Future<uint64_t> result) {
  const ScopeGuard on_end([&] {
    const uint64_t size = bounds_.get_expected_range().minimum;
    if (assigning_thread_id) record_assignment(*assigning_thread_id, size);
    result.set_value(size);
  });
  const ScopeGuard holder = assigning_thread_id ? inode_lock_.register_holder() : ScopeGuard();
  const ScopeGuard guard = co_await update_mutex_.acquire();
  if (assigning_thread_id ? !bounds_.get_exact_size() : !is_size_current()) {
    const uint64_t truncation_count = truncation_count_;
    co_await change_size();
    if (truncation_count_ != truncation_count) co_await wait_for_assignment();
  }
}

// Ends early after a truncation, whose reply has a more recent size.
Task<> SizeUpdater::change_size() {
  const uint64_t truncation_count = truncation_count_;
  co_await wait_for_assignment();
  // A lower size would zero the end of a cached page, even during a read of it.
  co_await page_cache_.drop_outdated_pages();
  // The kernel's size includes its parts as soon as the call ends.
  while (divided_append_) {
    const std::shared_ptr<DividedAppend> append = divided_append_;
    if (!inode_lock_.has_holder()) co_await inode_lock_.wait_for_holder_or(append->is_stored.get_value());
    co_await append->finish_call();
  }
  if (truncation_count_ != truncation_count) co_return;
  if (get_file_size() < bounds_.get_possible_range().maximum) co_await lower_size();
  if (truncation_count_ == truncation_count) co_await raise_size();
}

Task<> SizeUpdater::raise_size() {
  const uint64_t truncation_count = truncation_count_;
  // An append through the page cache copies its data to the former size, although the home puts it elsewhere.
  ScopeGuard lock;
  const bool has_concurrent_changes =
      page_cache_.has_reader_and_writer() && get_file_size() > bounds_.get_expected_range().minimum;
  if (has_concurrent_changes) lock = co_await inode_lock_.acquire(get_address());
  target_size_ = get_file_size();
  if (target_size_ > bounds_.get_expected_range().minimum) {
    co_await page_cache_.drop_outdated_pages();
    // Drops the zeros beyond the former size, and makes the kernel discard the pending replies.
    co_await kernel_cache_.invalidate_pages(node_.id, bounds_.get_expected_range().minimum, 0);
    co_await page_cache_.get_readers().wait_for_threads();
  }
  const ScopeGuard on_end([this] { confirm_raise(); });
  do {
    excluded_offset_.reset();
    while (is_lowering()) co_await lowering_finished_.wait();
    if (has_concurrent_changes) co_await exclude_last_page();
  } while (is_lowering());
  if (truncation_count_ != truncation_count || target_size_ <= bounds_.get_possible_range().minimum) co_return;
  pending_size_ = target_size_;
  bounds_.include_higher_size(target_size_);
  co_await kernel_cache_.raise_size(node_.id, target_size_);
  if (truncation_count_ == truncation_count) bounds_.raise_minimum(target_size_);
}

// iomap_writeback_handle_eof zeroes a page beyond the size, so the last page must not return before the raise. It is
// not up to date after an invalidation, nor while a READ for it waits.
Task<> SizeUpdater::exclude_last_page() {
  excluded_offset_ = bounds_.get_expected_range().minimum;
  TaskScope scope;
  scope.spawn([](Task<> invalidation, Notifier& finished) -> Task<> {
    co_await invalidation;
    finished.notify_all();
  }(kernel_cache_.invalidate_pages(node_.id, *excluded_offset_, 1), page_excluded_));
  if (!scope.empty()) co_await page_excluded_.wait();
}

void SizeUpdater::confirm_raise() {
  excluded_offset_.reset();
  pending_size_.reset();
  raise_finished_.notify_all();
}

void SizeUpdater::record_lower_size(uint64_t size) {
  bounds_.include_lower_size(size);
  target_size_ = std::min(target_size_, size);
}

// After read_size() has failed. Returns false if the mount point is visible, because a reader's alias then leads to the
// node.
Task<bool> SizeUpdater::record_unreachable_size() {
  const uint64_t kernel_size = bounds_.get_expected_range().maximum;
  if (!co_await kernel_cache_.is_mount_point_hidden()) co_return false;
  unreachable_size_ = std::max({unreachable_size_, kernel_size, bounds_.get_expected_range().maximum});
  co_return true;
}

void SizeUpdater::record_assignment(uint32_t thread_id, uint64_t size) {
  bounds_.include_higher_size(std::exchange(unreachable_size_, 0));
  bounds_.record_assignment(thread_id, size);
  assignment_time_ = runtime_.get_time();
}

Task<> SizeUpdater::wait_for_assignment() {
  if (!bounds_.has_pending_assignment()) co_return;
  const uint64_t truncation_count = truncation_count_;
  co_await inode_lock_.wait_for_unlock(node_.id);
  if (truncation_count_ == truncation_count && bounds_.has_pending_assignment()) bounds_.confirm_reply();
}

// Only a reply can lower the size. If the mount cannot open the node, it relies on the next request of a caller.
Task<> SizeUpdater::lower_size() {
  ++lowering_count_;
  const bool is_lowered = (co_await run_with_timeout(runtime_, kDeadlockTimeout, refresh_until_lowered())).has_value();
  if (is_lowered && !bounds_.has_pending_assignment()) bounds_.lower_maximum(bounds_.get_expected_range().minimum);
  --lowering_count_;
  lowering_finished_.notify_all();
}

Task<bool> SizeUpdater::refresh_until_lowered() {
  while (true) {
    lowered_size_ = get_file_size();
    record_lower_size(lowered_size_);
    co_await kernel_cache_.refresh_attributes(get_address());
    const std::optional<uint64_t> kernel_size = co_await kernel_cache_.read_size(get_address());
    if (!kernel_size) co_await record_unreachable_size();
    if (kernel_size <= bounds_.get_expected_range().minimum) co_return true;
    ++failed_lowering_count_;
    co_await sleep_for(runtime_, kSizePollInterval);
  }
}

}  // namespace hlfs
