// The LOOKUP request.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "fuse/names/ancestor_check.h"
#include "fuse/session/mount_state.h"

namespace hlfs {

class NameLookup {
 public:
  explicit NameLookup(MountState& mount) : mount_(mount) {}

  Task<Result<NodeEntry>> lookup(Caller caller, NodeId parent_id, std::string name);

  // A lookup does not tell whether an open follows. After this call, the next few fetch the content of small files too.
  void expect_reads();

 private:
  Task<Result<NodeEntry>> lookup_for_repair(const Caller& caller, const Node& parent, const std::string& name);
  Task<Result<NodeEntry>> resolve_name(const Caller& caller, Node& parent, const std::string& name);
  Task<Result<Attributes>> find_file(const Caller& caller, const Node& parent, const std::string& name);
  Task<> remove_ended_link(uint32_t thread_id);
  Task<Result<NodeVisibility>> select_visibility(const Caller& caller, TargetLookup lookup,
                                                 const Result<Attributes>& file);
  Task<bool> is_renamed_source(const TargetLookup& lookup, const Attributes& file);
  Task<> follow_rename(const Caller& caller, const Node& parent, const std::string& name, FileId directory_id);
  Node* find_own_private_node(const Caller& caller, const Node& parent, const std::string& name);
  void record_result(const Caller& caller, const Node& parent, const std::string& name, const NodeEntry* entry);
  Task<bool> has_mount_below(NodeId node_id);

  MountState& mount_;
  AncestorCheck ancestor_check_{mount_.client, mount_.nodes, mount_.kernel_cache, mount_.refused_calls};
  int prefetching_lookup_count_ = 0;
};

}  // namespace hlfs
