#include "fuse/names/rename_parents.h"

#include <algorithm>
#include <ranges>
#include <string_view>
#include <utility>

#include "fuse/caller/path_arguments.h"

namespace hlfs {

void RenameParents::record_lookup(const std::string& name) {
  // Only the lookups of the operands have no GETATTR between them.
  follows_operands_ = std::exchange(follows_lookup_, true);
  if (std::exchange(follows_source_parent_, false) || follows_operands_) source_parent_id_ = 0;
  remaining_search_count_.reset();
  names_.push_back(name);
  if (follows_operands_) names_.clear();
}

NodeId RenameParents::record_search(const std::vector<std::string>& paths, NodeId directory_id) {
  if (paths != paths_) {
    *this = {};
    paths_ = paths;
  }
  if (!std::exchange(follows_lookup_, false)) names_.clear();
  follows_source_parent_ = false;
  if (follows_operands_ || paths.size() != 2) return 0;
  if (remaining_search_count_) {
    --*remaining_search_count_;
  } else {
    remaining_search_count_ = count_remaining_searches(paths[source_parent_id_ == 0 ? 0 : 1], directory_id);
  }
  if (remaining_search_count_ != 0U) return 0;
  remaining_search_count_.reset();
  follows_source_parent_ = source_parent_id_ == 0;
  return std::exchange(source_parent_id_, follows_source_parent_ ? directory_id : 0);
}

std::optional<size_t> RenameParents::count_remaining_searches(const std::string& path, NodeId directory_id) {
  std::string_view parent_path = path;
  // Returns the last component, which it removes from `parent_path`.
  const auto remove_component = [&parent_path] {
    const std::string_view rest = parent_path.substr(0, parent_path.find_last_not_of('/') + 1);
    parent_path = rest.substr(0, rest.find_last_of('/') + 1);
    return rest.substr(parent_path.size());
  };
  const auto is_dot = [](std::string_view component) { return component == "." || component == ".."; };
  if (const std::string_view name = remove_component(); name.empty() || is_dot(name)) return std::nullopt;
  size_t dot_count = 0;
  std::string_view directory_path = parent_path;
  for (; is_dot(remove_component()); directory_path = parent_path) ++dot_count;

  const std::vector<std::string_view> components = split_path(directory_path);
  const bool is_source = source_parent_id_ == 0;
  const bool is_absolute = path.starts_with('/');
  if (!names_.empty()) {
    const auto match = std::ranges::search(components, names_);
    if (match.empty() || match.end() != components.end()) return std::nullopt;
  } else if (is_absolute) {
    // The source's next lookup, if any, revokes this guess.
    if (directory_id != kRootNodeId) return std::nullopt;
    if (!is_source && !(mount_point_ && std::ranges::equal(components, *mount_point_))) return std::nullopt;
  } else if (!components.empty()) {
    return std::nullopt;
  }
  if (is_source && is_absolute) mount_point_.emplace(components.begin(), components.end() - std::ssize(names_));
  return dot_count;
}

}  // namespace hlfs
