// Refuses the requests of a path resolution that has passed an outdated entry. The error is ESTALE, after which the
// kernel resolves the path once more.
#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "fuse/path_monitor.h"
#include "fuse/process_inspector.h"
#include "fuse/thread_history.h"

namespace hlfs {

// Whether resolving `path` may leave a directory through ".." without having entered it by a lookup.
bool may_leave_start_directory(std::string_view path);

class RequestGuard {
 public:
  RequestGuard(Runtime& runtime, NodeTable& nodes, ThreadHistory& threads, PathMonitor& paths,
               ProcessInspector& processes)
      : runtime_(runtime), nodes_(nodes), threads_(threads), paths_(paths), processes_(processes) {}

  // The kernel follows ".." without a request, and sends the next one for a directory that it takes for an ancestor. If
  // the caller may have left a directory that the PathMonitor is checking, this waits for the result, and fails if that
  // directory had another parent. `revalidated_id` is as for refuse_call.
  Task<Status> check_request(uint32_t thread_id, const Node& node, NodeId revalidated_id);

  // Returns the error, unless the request is a lookup in `node` of an entry that the kernel has, whose node is
  // `revalidated_id`. The kernel would ignore that error and detach the mounts below the entry, so the lookup proceeds,
  // and check_request fails for the next request of the path resolution.
  Task<Status> refuse_call(uint32_t thread_id, const Node& node, NodeId revalidated_id);

 private:
  Task<bool> has_deferred_refusal(uint32_t thread_id, const Node& node);
  Task<bool> has_passed_outdated_parent(uint32_t thread_id, const Node& node);
  Task<std::vector<NodeId>> find_held_directories(uint32_t thread_id, const SystemCall& call);
  Task<bool> uses_parent(uint32_t thread_id, const SystemCall& call);

  Runtime& runtime_;
  NodeTable& nodes_;
  ThreadHistory& threads_;
  PathMonitor& paths_;
  ProcessInspector& processes_;
};

}  // namespace hlfs
