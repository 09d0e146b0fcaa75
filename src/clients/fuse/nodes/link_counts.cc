#include "fuse/nodes/link_counts.h"

#include <algorithm>
#include <map>
#include <utility>
#include <vector>

#include "common/event_counter.h"

namespace hlfs {
namespace {

// The kernel forgets a file without names within about this time, which saves the confirmation.
constexpr Duration kConfirmationDelay = 200us;
constexpr Duration kPathTimeout = 1s;

void record_reported_count(Node& node, const Attributes& file) {
  node.may_have_lower_link_count |= file.link_count() > node.kernel_link_count;
  node.kernel_link_count = file.link_count();
}

Task<bool> refresh_node(KernelCache& kernel_cache, NodeAddress address) {
  co_await kernel_cache.refresh_attributes(address);
  co_return true;
}

}  // namespace

ScopeGuard LinkCounts::register_removal(uint32_t thread_id, Node* node, NodeId parent_id, const std::string& name) {
  if (node == nullptr || node->is_directory()) return {};
  if (node->kernel_link_count != 0) --node->kernel_link_count;
  if (node->minimum_link_count != 0) --node->minimum_link_count;
  removals_[node->id] = {++removal_count_, thread_id, parent_id, name};
  return ScopeGuard([this, node_id = node->id, removal_id = removal_count_] {
    const auto removal = removals_.find(node_id);
    if (removal == removals_.end() || removal->second.id != removal_id) return;
    removal->second.is_answered = true;
    removal_answered_.notify_all();
    if (confirmation_.empty()) confirmation_.spawn(confirm_removals());
  });
}

void LinkCounts::record_pending_link(NodeId node_id) {
  if (const auto removal = removals_.find(node_id); removal != removals_.end()) removal->second.has_pending_link = true;
}

bool LinkCounts::has_pending_link(NodeId node_id) const {
  const auto removal = removals_.find(node_id);
  return removal != removals_.end() && removal->second.has_pending_link;
}

Task<> LinkCounts::correct_count(NodeId node_id, const Attributes& file) {
  Node* node = nodes_.find_node(node_id);
  if (node == nullptr || !may_reach_zero(*node) || (file.link_count() == 0 && !has_pending_link(node_id))) co_return;
  count_event<"fuse.link_count_corrected">();
  record_pending_link(node_id);  // Another mount may remove the remaining names before the refresh.
  node->kernel_link_count = file.link_count();
  record_stored_count(*node, file);
  NodeAddress address{.node_id = node_id, .searches_all_processes = true};
  // A mount that is not root's may reach the node only through the removed name. The kernel revalidates that entry
  // without the parent's lock, unless another lookup has dropped it.
  if (const auto removal = removals_.find(node_id);
      removal != removals_.end() && nodes_.find_entry(removal->second.parent_id, removal->second.name) == node) {
    removal->second.is_correcting = true;
    address.path = nodes_.get_path(removal->second.parent_id) + "/" + removal->second.name;
    if (co_await run_with_timeout(runtime_, kPathTimeout, refresh_node(kernel_cache_, address))) co_return;
    address.path.clear();
  }
  co_await kernel_cache_.refresh_attributes(address);
}

const Node* LinkCounts::find_node_in_removal(NodeId parent_id, const std::string& name) const {
  const Node* node = removals_.empty() ? nullptr : nodes_.find_entry(parent_id, name);
  if (node == nullptr || !is_being_removed(*node, parent_id, name)) return nullptr;
  return removals_.at(node->id).is_answered ? nullptr : node;
}

const Node* LinkCounts::find_corrected_node(NodeId parent_id, const std::string& name) const {
  const Node* node = find_node_in_removal(parent_id, name);
  return node != nullptr && removals_.at(node->id).is_correcting ? node : nullptr;
}

bool LinkCounts::drops_needed_entry(NodeId parent_id, const std::string& name, const Result<Attributes>& file) const {
  const Node* node = find_node_in_removal(parent_id, name);
  return node != nullptr && (!file || get_file_id(*file) != node->file_id);
}

// The timeout is for a rename that waits for an unavailable shard, which the lookup does not need.
Task<> LinkCounts::wait_for_removal(NodeId parent_id, const std::string& name) {
  const Instant deadline = runtime_.get_time() + kPathTimeout;
  while (find_node_in_removal(parent_id, name) != nullptr && runtime_.get_time() < deadline) {
    co_await wait_with_timeout(runtime_, removal_answered_, deadline - runtime_.get_time());
  }
}

bool LinkCounts::is_being_removed(const Node& node, NodeId parent_id, const std::string& name) const {
  const auto removal = removals_.find(node.id);
  return removal != removals_.end() && removal->second.parent_id == parent_id && removal->second.name == name;
}

bool LinkCounts::needs_refresh(const Node& node, NodeId parent_id, const std::string& name) const {
  return node.kernel_link_count == 0 && !is_being_removed(node, parent_id, name);
}

bool LinkCounts::has_pending_removal(uint32_t thread_id, const Node& node) {
  const auto removal = removals_.find(node.id);
  if (removal == removals_.end()) return false;
  if (thread_id == 0 || removal->second.thread_id != thread_id) return true;
  removals_.erase(removal);
  return false;
}

void LinkCounts::prepare_entry_reply(uint32_t thread_id, Node& node, Attributes& file) {
  const bool is_in_removal = has_pending_removal(thread_id, node);
  lower_minimum_count(node, file);
  if (!is_in_removal) {
    record_reported_count(node, file);
    if (node.lookup_count == 1) record_stored_count(node, file);  // This reply creates the inode.
  } else if (!is_being_removed(node, node.parent_id, node.name.name)) {
    count_event<"fuse.removed_name_counted">();
    prepare_hidden_reply(node.id, file);
  }
}

void LinkCounts::prepare_stat_reply(uint32_t thread_id, Node& node, Attributes& file) {
  const bool is_in_removal = has_pending_removal(thread_id, node);
  lower_minimum_count(node, file);
  if (!is_in_removal && file.link_count() != 0) {
    record_reported_count(node, file);
  } else if (kernel_cache_.is_own_thread(thread_id)) {
    prepare_hidden_reply(node.id, file);
  } else {
    // A count of 0 would also fail the link of a name that was only replaced since its lookup.
    kernel_cache_.invalidate_attributes(node.id);
  }
}

void LinkCounts::prepare_hidden_reply(NodeId node_id, Attributes& file) {
  if (Node* node = nodes_.find_node(node_id)) lower_minimum_count(*node, file);
  file.set_link_count(
      std::max<uint32_t>(has_pending_link(node_id) ? 2 : 1, file.link_count() + (removals_.contains(node_id) ? 1 : 0)));
}

// The decrement of a pending removal may follow the reply.
void LinkCounts::lower_minimum_count(Node& node, const Attributes& file) const {
  const uint32_t count = file.link_count() - (file.link_count() != 0 && removals_.contains(node.id) ? 1 : 0);
  node.minimum_link_count = std::min(node.minimum_link_count, count);
}

void LinkCounts::forget_removal(NodeId node_id, uint64_t removal_id) {
  const auto removal = removals_.find(node_id);
  if (removal != removals_.end() && removal->second.id == removal_id) removals_.erase(removal);
}

// The removing system call holds the lock of the parent until after its decrement. A count that stayed too high would
// suppress the IN_DELETE_SELF event of the last name's removal.
Task<> LinkCounts::confirm_removals() {
  while (true) {
    co_await sleep_for(runtime_, kConfirmationDelay);
    erase_if(removals_, [this](const auto& element) { return nodes_.find_node(element.first) == nullptr; });
    std::map<NodeId, std::vector<std::pair<NodeId, uint64_t>>> removals_by_parent;
    for (const auto& [node_id, removal] : removals_) {
      if (removal.is_answered) removals_by_parent[removal.parent_id].emplace_back(node_id, removal.id);
    }
    if (removals_by_parent.empty()) co_return;
    for (const auto& [parent_id, removals] : removals_by_parent) {
      co_await kernel_cache_.wait_for_lock(parent_id);
      for (const auto& [node_id, removal_id] : removals) forget_removal(node_id, removal_id);
    }
  }
}

}  // namespace hlfs
