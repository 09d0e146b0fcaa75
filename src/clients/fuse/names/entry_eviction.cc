#include "fuse/names/entry_eviction.h"

#include <string>
#include <utility>
#include <vector>

#include "common/event_counter.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

constexpr size_t kBatchSize = 256;

}  // namespace

void EntryEviction::enforce_limit() {
  if (is_above_limit() && eviction_.empty()) eviction_.spawn(evict_entries());
}

// Dropping an entry detaches the mounts on it, and its descriptors then show it as deleted.
bool EntryEviction::is_unreferenced(NodeId parent_id, const std::string& name) {
  const Node* node = nodes_.find_entry(parent_id, name);
  return node != nullptr && node->content.handle_count == 0 && references_.get_level(*node) == ReferenceLevel::kNone;
}

Task<> EntryEviction::evict_entries() {
  while (is_above_limit()) {
    std::vector<std::pair<NodeId, std::string>> entries;
    for (size_t count = 0; count < kBatchSize && is_above_limit(); ++count) {
      const KernelEntry& oldest = nodes_.rotate_oldest_entry();
      const NodeId parent_id = oldest.parent_id;
      const std::string name = oldest.name;
      // The kernel reports the end of an entry only with that of its node or its parent.
      if (nodes_.find_node(parent_id) != nullptr && !is_unreferenced(parent_id, name)) continue;
      if (oldest.node->is_directory()) {
        // Open files may be below an existing directory.
        const Result<Attributes> directory = co_await client_.lookup(oldest.node->name);
        if (!has_error(directory, ErrorCode::kNotFound) || !is_unreferenced(parent_id, name)) continue;
      }
      count_event<"fuse.node_evicted">();
      nodes_.remove_entry(parent_id, name);
      entries.emplace_back(parent_id, name);
    }
    const bool has_few_candidates = entries.size() < kBatchSize / 2;
    if (!entries.empty()) co_await kernel_cache_.invalidate_entries(std::move(entries));
    if (has_few_candidates) co_await sleep_for(client_.get_runtime(), 1s);
  }
}

}  // namespace hlfs
