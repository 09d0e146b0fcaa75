#include "fuse/nodes/orphan_keeper.h"

#include <algorithm>
#include <vector>

#include "common/event_counter.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

constexpr Duration kDropTimeout = 100ms;

}  // namespace

OrphanKeeper::OrphanKeeper(Client& client, NodeTable& nodes, KernelCache& kernel_cache)
    : runtime_(client.get_runtime()), nodes_(nodes), kernel_cache_(kernel_cache), feed_(client.get_router()) {
  tasks_.spawn(poll_orphans());
}

Task<> OrphanKeeper::poll_orphans() {
  std::vector<FileId> file_ids;
  while (true) {
    co_await sleep_for(runtime_, feed_.get_poll_interval());
    // The feed can overtake the reply to a lookup, so each file is examined twice.
    const std::vector<FileId> previous_ids = std::exchange(file_ids, co_await feed_.fetch_orphans());
    std::vector<FileId> new_ids;
    for (const std::vector<FileId>* ids : {&previous_ids, &std::as_const(file_ids)}) {
      for (const FileId file_id : *ids) {
        if (nodes_.find_nodes(file_id).empty() || !orphan_ids_.insert(file_id).second) continue;
        drop_queue_.push_back(file_id);
        new_ids.push_back(file_id);
      }
    }
    if (!new_ids.empty()) tasks_.spawn(renew_until_forgotten(std::move(new_ids)));
    if (dropping_.empty()) dropping_.spawn(drop_entries());
  }
}

const KernelEntry* OrphanKeeper::find_entry(FileId file_id) {
  for (const Node* node : nodes_.find_nodes(file_id)) {
    if (!node->entries.empty()) return &node->entries.front();
  }
  return nullptr;
}

Task<> OrphanKeeper::drop_entries() {
  for (; !drop_queue_.empty(); drop_queue_.pop_front()) {
    while (const KernelEntry* entry = find_entry(drop_queue_.front())) {
      co_await drop_entry({entry->parent_id, entry->name, entry->node->id});
    }
  }
  co_await kernel_cache_.finish_revalidations();
}

// A notification waits for the directory's lock, and then drops whichever entry has the name, with the mounts below it.
// So it is used only if the mount cannot reach the directory.
Task<> OrphanKeeper::drop_entry(Drop drop) {
  drop_ = drop;
  co_await kernel_cache_.revalidate_entry({drop.parent_id, nodes_.get_path(drop.parent_id)}, drop.name);
  if (const Node* node = nodes_.find_entry(drop.parent_id, drop.name); node != nullptr && node->id == drop.node_id) {
    drop_->uses_notification = true;
    nodes_.remove_entry(drop.parent_id, drop.name);
    co_await kernel_cache_.invalidate_entries({{drop.parent_id, drop.name}});
  }
  drop_.reset();
  entry_dropped_.notify_all();
}

Failure OrphanKeeper::answer_own_lookup() {
  const Node* node = nodes_.find_entry(drop_->parent_id, drop_->name);
  // After ENOMEM, fuse_dentry_revalidate keeps the entry.
  if (node == nullptr || node->id != drop_->node_id) return make_error(ErrorCode::kOutOfMemory);
  nodes_.remove_entry(drop_->parent_id, drop_->name);
  return make_error(ErrorCode::kNotFound);
}

// The notification may be waiting for a directory lock of the caller.
Task<> OrphanKeeper::wait_for_notification() {
  if (drop_ && drop_->uses_notification) co_await wait_with_timeout(runtime_, entry_dropped_, kDropTimeout);
}

Task<> OrphanKeeper::renew_until_forgotten(std::vector<FileId> file_ids) {
  const auto erase_orphans = [&](const auto& is_finished) {
    std::erase_if(file_ids, [&](FileId file_id) { return is_finished(file_id) && orphan_ids_.erase(file_id) != 0; });
  };
  // Most nodes are forgotten at once, and a renewal would delay their reclamation.
  co_await sleep_for(runtime_, feed_.get_poll_interval() / 4);
  while (true) {
    erase_orphans([this](FileId file_id) { return nodes_.find_nodes(file_id).empty(); });
    if (file_ids.empty()) co_return;
    count_event<"fuse.orphan_renewed">();
    std::vector<FileId> deleted_ids = co_await feed_.renew_orphans(file_ids);
    std::ranges::sort(deleted_ids);
    erase_orphans([&](FileId file_id) { return std::ranges::binary_search(deleted_ids, file_id); });
    co_await sleep_for(runtime_, feed_.get_poll_interval());
  }
}

}  // namespace hlfs
