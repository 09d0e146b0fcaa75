// The kernel holds one mutex per mount from before the two lookups of a rename between directories until its reply. So
// the mount looks up both operands during the GETATTR that precedes that lock. See journal/rename-mutex.md.
//
// Every path resolution begins with a GETATTR. The results therefore belong to the call of a LOOKUP if the thread has
// sent no other GETATTR since, and the owner must destroy this object at the next one.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/client.h"
#include "fuse/names/path_step.h"
#include "fuse/nodes/node_table.h"

namespace hlfs {

class RenameOperands {
 public:
  RenameOperands(Client& client, NodeTable& nodes, const Node& source_parent, std::string source_name,
                 const Node& target_parent, std::string target_name);

  // Looks up the source, and the target unless the kernel has an entry for it. Returns whether `use` is confirmed,
  // without which this has no results.
  Task<bool> send_lookups(LeaseUse& use);
  // For each LOOKUP. Returns nothing if the name is not the next operand, or if this mount may have overtaken the
  // result while the call waited for its locks.
  std::optional<Result<Attributes>> take_result(const Node& parent, const std::string& name);

 private:
  struct Operand {
    NodeId parent_id = 0;
    EntryName name;
    LookupOptions options;
    std::optional<Result<Attributes>> result;
  };

  NodeId find_entry_id(const Operand& operand) const;
  bool is_source_current(const Result<Attributes>& file) const;
  bool has_same_permissions() const;
  Task<> renew_leases();

  Client& client_;
  NodeTable& nodes_;
  Operand source_;
  Operand target_;  // Its result is an error, because the kernel compares an existing target with the source.
  NodeId target_entry_id_ = 0;  // Before the lookups.
  uint64_t removal_count_ = 0;  // The same.
  // The leases of both parents and of a renamed directory, whose write permission vfs_rename checks under the mutex.
  std::vector<PathStep> checked_directories_;
  TaskScope renewal_;
};

}  // namespace hlfs
