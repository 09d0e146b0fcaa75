// The kernel needs two requests for each directory of a path. The mount sends the lookup of the last name at the first
// one, so that its round trip overlaps the others. See journal/early-operand-lookup.md.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/client.h"
#include "fuse/caller/system_call.h"
#include "fuse/names/early_target_lookup.h"
#include "fuse/names/path_step.h"
#include "fuse/nodes/node_table.h"

namespace hlfs {

// Destroying it cancels the requests.
class EarlyOperandLookup {
 public:
  // `steps` are those of `call` that are not confirmed, and `use` has their leases. The last step is the first lookup
  // of a path, which has found `directory`. Returns null unless leases answer the rest of the call's directories, and
  // the operand, which for a rename is the source, is probably no directory.
  static std::shared_ptr<EarlyOperandLookup> start_lookup(Client& client, NodeTable& nodes, const Node& directory,
                                                          const SystemCall& call, const std::vector<std::string>& paths,
                                                          const std::vector<PathStep>& steps, LeaseUse use,
                                                          LookupOptions options);

  EarlyOperandLookup(Client& client, NodeTable& nodes) : client_(client), nodes_(nodes) {}

  NodeId get_parent_id() const { return parent_id_; }
  const std::vector<std::string>& get_paths() const { return paths_; }
  // Whether the kernel's lookup of `name` in `parent` after `steps` is the predicted one, and no lease has expired.
  bool matches(const Node& parent, const std::string& name, const std::vector<PathStep>& steps) const;
  // Waits for the reply, which also confirms the steps. Returns nothing if it cannot answer the kernel's lookup.
  Task<std::optional<Result<Attributes>>> take_result();
  // Returns the lookup of a rename's target, or null.
  std::shared_ptr<EarlyTargetLookup> take_target_lookup();

 private:
  Task<> send_lookup(LookupOptions options, LeaseUse use);
  NodeId find_entry_id() const;

  Client& client_;
  NodeTable& nodes_;
  NodeId parent_id_ = 0;
  EntryName name_;
  std::vector<std::string> paths_;
  std::vector<PathStep> steps_;
  Instant expiry_;
  // These two are as of the request.
  NodeId entry_id_ = 0;
  uint64_t removal_count_ = 0;
  std::shared_ptr<EarlyTargetLookup> target_lookup_;
  Future<Result<Attributes>> result_;
  TaskScope request_;
};

}  // namespace hlfs
