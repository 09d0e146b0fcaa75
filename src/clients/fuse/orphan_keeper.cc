#include "fuse/orphan_keeper.h"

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
    for (const std::vector<FileId>* ids : {&previous_ids, &std::as_const(file_ids)}) {
      for (const FileId file_id : *ids) {
        if (nodes_.find_nodes(file_id).empty() || !orphan_ids_.insert(file_id).second) continue;
        drop_queue_.push_back(file_id);
        tasks_.spawn(renew_until_forgotten(file_id));
      }
    }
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
      dropped_entry_ = {entry->parent_id, entry->name};
      nodes_.remove_entry(dropped_entry_->first, dropped_entry_->second);
      co_await kernel_cache_.invalidate_entries({*dropped_entry_});
      dropped_entry_.reset();
      entry_dropped_.notify_all();
    }
  }
  timeout_counts_.clear();
}

Task<Status> OrphanKeeper::wait_until_dropped(uint32_t thread_id, bool is_repeatable) {
  if (!dropped_entry_) co_return {};
  if (co_await wait_with_timeout(runtime_, entry_dropped_, kDropTimeout)) co_return {};
  // The first lookup normally revalidates the old entry, and the kernel would ignore its error.
  if (!is_repeatable || ++timeout_counts_[thread_id] != 2) co_return {};
  co_return make_error(ErrorCode::kFileDeleted);
}

Task<> OrphanKeeper::renew_until_forgotten(FileId file_id) {
  // Most nodes are forgotten at once, and a renewal would delay their reclamation.
  co_await sleep_for(runtime_, feed_.get_poll_interval() / 4);
  while (!nodes_.find_nodes(file_id).empty()) {
    count_event<"fuse.orphan_renewed">();
    if (has_error(co_await feed_.renew_orphan(file_id), ErrorCode::kFileDeleted)) break;
    co_await sleep_for(runtime_, feed_.get_poll_interval());
  }
  orphan_ids_.erase(file_id);
}

}  // namespace hlfs
