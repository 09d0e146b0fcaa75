// The kernel looks up the source of a link or a rename, and then its target. The mount sends both lookups at once,
// which saves a round trip if the target is missing. See journal/mutation-round-trips.md.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/client.h"
#include "fuse/caller/system_call.h"
#include "fuse/nodes/node_table.h"

namespace hlfs {

// Destroying it cancels the request.
class EarlyTargetLookup {
 public:
  // For the lookup of `name` in `parent` by `call`, which has `paths`. Returns null unless that may be the call's
  // source and its target is probably missing. Adds the leases on the path of a link's target to `use`; the result is
  // valid only once they are confirmed.
  static std::shared_ptr<EarlyTargetLookup> start_lookup(Client& client, NodeTable& nodes, const Node& parent,
                                                         const std::string& name, const SystemCall& call,
                                                         const std::vector<std::string>& paths, LeaseUse& use);

  const EntryName& get_name() const { return name_; }
  const std::vector<std::string>& get_paths() const { return paths_; }
  // The leases that were added to `use`, from the root downward.
  const std::vector<DirectoryLease>& get_leases() const { return leases_; }
  // Waits for the reply. Returns whether the name was missing.
  Task<bool> is_missing() const { return is_missing_.get_value(); }

 private:
  Task<> send_lookup(Client& client, LookupOptions options);

  EntryName name_;
  std::vector<std::string> paths_;
  std::vector<DirectoryLease> leases_;
  Future<bool> is_missing_;
  TaskScope request_;
};

}  // namespace hlfs
