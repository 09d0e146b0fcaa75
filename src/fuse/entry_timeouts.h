// Lets the kernel cache the entries of frequently resolved directories for a short time within their leases.
//
// Nothing is ever invalidated, because that takes the parent's lock in the kernel, which a rename or rmdir holds while
// it waits for the recall. A recall instead waits until the kernel's timeouts have elapsed. journal/fuse-caching.md
// and journal/mount-throughput.md have the measurements and the alternatives.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>

#include "client/client.h"
#include "common/hint_cache.h"
#include "fuse/node_table.h"

namespace hlfs {

class EntryTimeouts {
 public:
  static constexpr Duration kMaximumTimeout = 100ms;

  EntryTimeouts(Client& client, NodeTable& nodes);

  // Returns the timeout for the reply, about to be sent, to a lookup by `thread_id` that found `directory`.
  Duration grant_timeout(uint32_t thread_id, Node& directory);
  // Call for every request. The kernel starts a timeout when the caller wakes up, which is certain to have happened
  // only once the same thread sends another request.
  void observe_request(uint32_t thread_id);
  // Call when a thread looks up a name in the directory that its previous lookup found, and when it changes anything.
  void observe_traversal(uint32_t thread_id);
  void observe_change(uint32_t thread_id) { traversal_counts_.erase(thread_id); }
  // Returns 0 if no cached entry relies on the lease of `directory_id`, and otherwise the time until the next check.
  Duration get_recall_delay(FileId directory_id) const;
  void record_recall_delay(Duration delay) { delay_budget_ -= delay; }

  // True for a moment after this process or the machine was paused between a grant and the start of its timeout,
  // which may then outlast the leases. Requests must pass verify_path meanwhile.
  bool has_late_entries() const { return !late_nodes_.empty(); }
  // Fails with ESTALE if the node is a directory that a late entry may have led to wrongly.
  Task<Status> verify_path(NodeId node_id);

 private:
  // A grant whose timeout may not have started.
  struct PendingGrant {
    NodeId node_id = 0;
    FileId directory_id;
    FileId parent_id;
    Duration timeout{};
    Instant latest_start;  // A later start outlasts the leases.
    uint64_t tick = 0;
  };

  Duration select_timeout(uint32_t thread_id, Node& directory, Instant now);
  // Credits one repeated lookup to delay_budget_. Returns whether the budget covers the delay of a recall.
  bool add_delay_credit(Instant now);
  void confirm_grant(const PendingGrant& grant, Instant now);
  void find_late_grants(Instant now);
  bool has_pending_grant(FileId directory_id) const;
  void handle_tick();
  void schedule_tick();

  Client& client_;
  Runtime& runtime_;
  NodeTable& nodes_;
  boost::unordered_flat_map<uint32_t, PendingGrant> pending_grants_;  // By thread id.
  boost::unordered_flat_map<FileId, Instant> expiries_;               // Of the entries that rely on each lease.
  boost::unordered_flat_map<NodeId, uint64_t> late_nodes_;            // With the tick at which each was found.
  HintCache<uint32_t, uint64_t> traversal_counts_{4096};              // By thread id, since its latest change.
  Instant earliest_deadline_ = Instant::max();                        // Not later than any pending latest_start.
  Duration delay_budget_{};  // For how long recalls may wait before short timeouts are suspended.
  Instant credit_time_;      // When delay_budget_ last grew.
  uint64_t tick_ = 0;
  Timer tick_timer_;
};

}  // namespace hlfs
