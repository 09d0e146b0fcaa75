// What the path arguments of a system call tell about its lookups.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace hlfs {

// Returns the components of `path` other than ".".
std::vector<std::string_view> split_path(std::string_view path);
// Whether `name` is the last component of `path`, and no slash follows it.
bool ends_with_component(std::string_view path, std::string_view name);
// Whether `path` ends in a link of procfs to a descriptor or working directory. The kernel follows it without a lookup.
bool is_procfs_link(const std::string& path);

// The occurrences of one name in the paths of a call.
struct Occurrences {
  void add_path(std::string_view path, std::string_view name);
  int get_total() const { return intermediate_count + final_count; }

  int intermediate_count = 0;  // A lookup of the next component follows.
  int final_count = 0;
};

}  // namespace hlfs
