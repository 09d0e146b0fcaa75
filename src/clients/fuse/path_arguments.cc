#include "fuse/path_arguments.h"

#include <algorithm>
#include <ranges>

namespace hlfs {
namespace {

// The name of the first lookup may also be part of the mount point.
constexpr int kMaximumPrefixCount = 3;

std::vector<NodeLookup> follow_entries(NodeTable& nodes, NodeId start_id, std::string_view path) {
  std::vector<NodeLookup> lookups;
  const Node* directory = nodes.find_node(start_id);
  for (const std::string_view component : split_path(path)) {
    if (!lookups.empty()) directory = nodes.find_entry(lookups.back().parent_id, lookups.back().name);
    if (directory == nullptr || !directory->is_directory() || component == "..") return {};
    lookups.emplace_back(directory->id, std::string(component));
  }
  if (lookups.empty() || !ends_with_component(path, lookups.back().name)) return {};
  return lookups;
}

}  // namespace

std::vector<std::string_view> split_path(std::string_view path) {
  std::vector<std::string_view> components;
  components.reserve(std::ranges::count(path, '/') + 1);
  for (const auto range : std::views::split(path, '/')) {
    const std::string_view component(range.begin(), range.end());
    if (!component.empty() && component != ".") components.push_back(component);
  }
  return components;
}

bool ends_with_component(std::string_view path, std::string_view name) {
  return path.substr(path.find_last_of('/') + 1) == name;
}

Task<std::vector<std::vector<NodeLookup>>> predict_lookups(NodeTable& nodes, ProcessInspector& processes,
                                                           uint32_t thread_id, const SystemCall& call,
                                                           const std::vector<std::string>& paths,
                                                           std::string_view first_name) {
  const std::vector<int> descriptors = call.get_directory_descriptors();
  if (paths.size() != descriptors.size()) co_return {};
  std::string prefix;  // The part of a path that the kernel resolves without a request.
  NodeId start_id = 0;
  int prefix_count = 0;
  for (const std::string_view component : split_path(paths[0])) {
    if (component != first_name) continue;
    prefix = paths[0].substr(0, component.begin() - std::string_view(paths[0]).begin());
    start_id = co_await processes.find_writable_directory(thread_id, descriptors[0], prefix);
    if (start_id != 0 || ++prefix_count == kMaximumPrefixCount) break;
  }
  std::vector<std::vector<NodeLookup>> lookups;
  for (size_t index = 0; index < paths.size() && start_id != 0; ++index) {
    const std::string_view path = paths[index];
    const bool is_absolute = path.starts_with('/');
    if (is_absolute != prefix.starts_with('/') || !path.starts_with(prefix) ||
        (!is_absolute && descriptors[index] != descriptors[0])) {
      if (is_absolute) co_return {};
      prefix.clear();
      start_id = co_await processes.find_writable_directory(thread_id, descriptors[index], prefix);
    }
    if (lookups.emplace_back(follow_entries(nodes, start_id, path.substr(prefix.size()))).empty()) co_return {};
  }
  co_return lookups;
}

}  // namespace hlfs
