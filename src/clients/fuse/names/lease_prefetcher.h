// The kernel looks up one name at a time, so a path whose leases have expired would cost a round trip per directory.
// The node table still has the directories' ids, with which their leases are requested in parallel. An outdated entry
// only wastes a request.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <string>
#include <string_view>

#include "client/client.h"
#include "fuse/nodes/node_table.h"
#include "runtime/synchronization.h"

namespace hlfs {

class LeasePrefetcher {
 public:
  LeasePrefetcher(Client& client, NodeTable& nodes) : client_(client), nodes_(nodes) {}

  // Whether `name` is the first directory of its path without a usable lease, and has known subdirectories.
  bool should_prefetch(const Node& parent, const std::string& name);
  // Requests the leases of the directories that follow `name` in `path`, except for its last component.
  void start_prefetch(const Node& parent, const std::string& name, std::string_view path);
  // Returns at once unless the lease of `name` is being requested.
  Task<> wait_for_lease(const EntryName& name);

 private:
  Task<> request_lease(EntryName name);

  Client& client_;
  NodeTable& nodes_;
  boost::unordered_flat_map<EntryName, std::shared_ptr<Notifier>> pending_requests_;
  TaskScope tasks_;
};

}  // namespace hlfs
