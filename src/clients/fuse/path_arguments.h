// What the path arguments of a system call tell about its lookups.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "fuse/node_table.h"
#include "fuse/process_inspector.h"

namespace hlfs {

// Returns the components of `path` other than ".".
std::vector<std::string_view> split_path(std::string_view path);
// Whether `name` is the last component of `path`, and no slash follows it.
bool ends_with_component(std::string_view path, std::string_view name);

// The operands of a LOOKUP request.
struct NodeLookup {
  NodeId parent_id = 0;
  std::string name;

  bool operator==(const NodeLookup&) const = default;
};

// Returns, for each of the `paths` of the thread's `call`, the lookups that resolve it if the kernel's entries are
// current. `first_name` is that of the call's first lookup. Returns nothing unless each path enters a writable mount of
// this file system, leads from there through known directories, and ends with a name.
Task<std::vector<std::vector<NodeLookup>>> predict_lookups(NodeTable& nodes, ProcessInspector& processes,
                                                           uint32_t thread_id, const SystemCall& call,
                                                           const std::vector<std::string>& paths,
                                                           std::string_view first_name);

}  // namespace hlfs
