#include "fuse/caller/path_arguments.h"

#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <ranges>

namespace hlfs {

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

bool is_procfs_link(const std::string& path) {
  return std::ranges::any_of(
      std::array{"/dev/fd/[0-9]*", "/proc/*/fd/[0-9]*", "/proc/*/cwd"},
      [&](const char* pattern) { return fnmatch(pattern, path.c_str(), FNM_PATHNAME | FNM_PERIOD) == 0; });
}

void Occurrences::add_path(std::string_view path, std::string_view name) {
  bool follows_name = false;
  for (const std::string_view component : split_path(path)) {
    if (follows_name) ++(component == ".." ? final_count : intermediate_count);
    follows_name = component == name;
  }
  final_count += follows_name;
}

}  // namespace hlfs
