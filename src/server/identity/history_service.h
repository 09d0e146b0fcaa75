// Moves a server from one history to the next. docs/internals/history.md describes the protocol.
#pragma once

#include "identity/server_identity.h"
#include "replication/replica_host.h"

namespace hlfs {

// Keeps the witness current, takes part in `hlfs cluster restore`, and leaves an abandoned history.
//
// Invariants: a replica never runs with a map of another history. From the first step of a restore until the map of a
// new history arrives, no log changes, also across restarts. A server that has stored the plan of a history never
// discards its replicas on entering it.
class HistoryService {
 public:
  struct Handlers {
    // Nothing may act on the map, or store it, between these two calls.
    Callback on_history_ended;
    Callback on_history_started;
    // The server must exit. Its next start continues the change.
    std::function<void(const Error&)> on_failure;
  };

  // The references must outlive it.
  HistoryService(Runtime& runtime, ServerIdentity& identity, MapCache& maps, ReplicaHost& host, Handlers handlers)
      : runtime_(runtime), identity_(identity), maps_(maps), host_(host), handlers_(std::move(handlers)) {}

  // Must follow ReplicaHost::open() without a suspension. Calls on_history_started. With `awaits_confirmation`, the
  // replicas stay suspended until confirm_map() or a restore, unless the directory is known to be a restored one.
  Task<Status> start(bool awaits_confirmation);
  Task<> confirm_map();
  Task<Result<proto::RestoreReply>> handle_restore(proto::RestoreRequest request);

 private:
  Task<> follow_history();
  Task<> leave_abandoned_history();
  Task<Status> enter_history(ClusterMapHandle map);
  proto::RestoreReply describe_logs(uint64_t known_map_version) const;

  Runtime& runtime_;
  ServerIdentity& identity_;
  MapCache& maps_;
  ReplicaHost& host_;
  const Handlers handlers_;
  bool is_excluded_ = false;  // The history is abandoned, and its successor does not list this server.
  bool awaits_confirmation_ = false;
  Semaphore change_mutex_{1};
  TaskScope tasks_;
};

}  // namespace hlfs
