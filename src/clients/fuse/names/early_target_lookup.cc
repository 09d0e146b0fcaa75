#include "fuse/names/early_target_lookup.h"

#include <algorithm>

#include "fuse/caller/path_arguments.h"

namespace hlfs {
namespace {

using Components = std::vector<std::string_view>;

// Ascends from `source_parent` to the end of the paths' common prefix, and descends through the kernel's entries.
const Node* find_target_parent(NodeTable& nodes, const Node& source_parent, Components source, Components target) {
  source.pop_back();
  target.pop_back();
  const auto [source_rest, target_rest] = std::ranges::mismatch(source, target);
  const Node* node = &source_parent;
  for (auto component = source.end(); component != source_rest && node != nullptr;) {
    node = node->name.name == *--component ? nodes.find_node(node->parent_id) : nullptr;
  }
  for (auto component = target_rest; component != target.end() && node != nullptr; ++component) {
    node = nodes.find_entry(node->id, std::string(*component));
  }
  return node != nullptr && node->is_directory() ? node : nullptr;
}

bool has_one_start(const SystemCall& call, const std::vector<std::string>& paths) {
  if (paths[0].starts_with('/') || paths[1].starts_with('/')) return paths[0][0] == paths[1][0];
  const std::vector<int> descriptors = call.get_directory_descriptors();
  return descriptors.front() == descriptors.back();
}

}  // namespace

std::shared_ptr<EarlyTargetLookup> EarlyTargetLookup::start_lookup(Client& client, NodeTable& nodes, const Node& parent,
                                                                   const std::string& name, const SystemCall& call,
                                                                   const std::vector<std::string>& paths,
                                                                   LeaseUse& use) {
  // A link that follows its source can reach it without a lookup, so a later call could find this result.
  if (paths.size() != 2 || !(call.is_link() ? !call.may_follow_link_source() : call.may_rename())) return nullptr;
  const Components target = split_path(paths[1]);
  if (target.empty() || !ends_with_component(paths[0], name) || !has_one_start(call, paths)) return nullptr;
  const Node* target_parent = find_target_parent(nodes, parent, split_path(paths[0]), target);
  const std::string target_name(target.back());
  if (target_parent == nullptr || target_name == ".." || (target_parent == &parent && target_name == name) ||
      nodes.find_entry(target_parent->id, target_name) != nullptr) {
    return nullptr;
  }

  auto lookup = std::make_shared<EarlyTargetLookup>();
  lookup->name_ = {target_parent->file_id, target_name};
  lookup->paths_ = paths;
  // A rename has resolved both parents by now.
  for (const Node* node : call.is_link() ? nodes.get_path_to_root(target_parent->id) : std::vector<Node*>()) {
    if (const DirectoryLease* lease = client.use_lease(node->file_id, use)) lookup->leases_.push_back(*lease);
  }
  std::ranges::reverse(lookup->leases_);
  lookup->request_.spawn(lookup->send_lookup(client, {.expects_create = target_parent->expects_create}));
  return lookup;
}

Task<> EarlyTargetLookup::send_lookup(Client& client, LookupOptions options) {
  is_missing_.set_value(has_error(co_await client.lookup(name_, options), ErrorCode::kNotFound));
}

}  // namespace hlfs
