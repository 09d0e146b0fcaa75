#include "fuse/content/reply_sizes.h"

#include <optional>

#include "fuse/content/size_updater.h"

namespace hlfs {

Task<> ReplySizes::prepare_lookup(uint32_t thread_id, FileId file_id) {
  Node* node = nodes_.find_file(file_id);
  if (node == nullptr) co_return;
  NodeContentState& content = node->content;
  content.size_bounds.observe_request(thread_id);
  if (content.size_updater != nullptr && !content.size_bounds.get_exact_size() &&
      !kernel_cache_.is_own_thread(thread_id)) {
    co_await content.size_updater->update_size();
  }
}

Task<> ReplySizes::prepare_stat(uint32_t thread_id, const Node& node) {
  const SizeUpdater* updater = node.content.size_updater;
  if (updater == nullptr || !updater->has_divided_append() || kernel_cache_.is_own_thread(thread_id)) co_return;
  if (!(co_await processes_.read_call(thread_id)).changes_attributes())
    co_await prepare_lookup(thread_id, node.file_id);
}

void ReplySizes::prepare_entry_reply(Node& node, Attributes& file) {
  if (!is_regular_file(file)) return;
  SizeBounds& bounds = node.content.size_bounds;
  if (const std::optional<uint64_t> kernel_size = bounds.get_exact_size()) {
    file.set_size(*kernel_size);
  } else if (node.content.size_updater == nullptr) {
    bounds.include_size(file.size());
  } else {
    kernel_cache_.invalidate_attributes(node.id);
  }
}

Task<> ReplySizes::prepare_stat_reply(uint32_t thread_id, Node& node, Attributes& file) {
  if (!is_regular_file(file)) co_return;
  SizeBounds& bounds = node.content.size_bounds;
  bounds.observe_request(thread_id);
  if (bounds.get_exact_size() == file.size()) co_return;
  if (kernel_cache_.is_own_thread(thread_id)) {
    if (node.content.size_updater != nullptr && node.content.size_updater->is_lowering()) {
      file.set_size(bounds.get_expected_range().minimum);
    } else {
      prepare_entry_reply(node, file);
    }
    co_return;
  }
  // The update would wait for the lock that the caller holds.
  const bool may_deadlock =
      node.content.size_updater != nullptr && (co_await processes_.read_call(thread_id)).changes_attributes();
  if (node.content.size_updater != nullptr && !may_deadlock) co_await node.content.size_updater->update_size();
  if (bounds.get_exact_size() != file.size()) kernel_cache_.invalidate_attributes(node.id);
}

Task<> ReplySizes::prepare_assigning_reply(uint32_t thread_id, Node& node, Attributes& file, bool is_truncation) {
  if (!is_regular_file(file)) co_return;
  if (SizeUpdater* updater = node.content.size_updater) {
    Task<uint64_t> task =
        is_truncation ? updater->prepare_truncation(thread_id, file.size()) : updater->prepare_assignment(thread_id);
    file.set_size(co_await task);
    co_return;
  }
  node.content.size_bounds.confirm_reply();
  if (!is_truncation) prepare_entry_reply(node, file);
  node.content.size_bounds.record_assignment(thread_id, file.size());
}

}  // namespace hlfs
