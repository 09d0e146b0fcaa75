#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>

#include "client/session.h"

namespace hlfs {

// Returns the delegation of `session`'s client, or null.
const proto::WriteDelegation* find_own_delegation(Session& session, const Attributes& attributes);
// Whether another client has a delegation of at least `mode`.
bool has_foreign_delegation(Session& session, const Attributes& attributes, proto::DelegationMode mode);
// Sends a proto::Recall.
Task<Result<Attributes>> send_recall(Session& session, FileId file_id, proto::RecallKind kind);
// Sends one with RECALL_KIND_OUTDATED_PAGES, after a change. Succeeds if the file is deleted.
Task<Status> send_page_recall(Session& session, FileId file_id);

// The sequences of a client's write delegations, and the releases that wait for a request to carry them. A release may
// be lost: the answer to the next recall replaces it.
class DelegationTable {
 public:
  explicit DelegationTable(Session& session) : session_(session), release_timer_(session.get_runtime()) {}

  // Adds an acquisition to `request`. The result is active until it is passed to another method.
  uint64_t add_acquisition(proto::ShardRequest& request, proto::DelegationMode mode);
  // A home must keep a delegation with an active sequence for as long as the client is alive.
  bool is_active(uint64_t sequence) const { return active_sequences_.contains(sequence); }
  void activate_sequence(uint64_t sequence) { active_sequences_.insert(sequence); }
  void deactivate_sequence(uint64_t sequence) { active_sequences_.erase(sequence); }
  // Sends the release after a delay, unless add_scheduled_release() takes it.
  void schedule_release(FileId file_id, uint64_t sequence);
  void add_scheduled_release(FileId file_id, proto::ShardRequest& request);
  Task<> finish_releases();

 private:
  struct Release {
    uint64_t sequence = 0;
    Instant send_time;
  };

  void send_releases(Instant time_limit);
  Task<> send_release(FileId file_id, uint64_t sequence);

  Session& session_;
  uint64_t last_sequence_ = 0;
  boost::unordered_flat_set<uint64_t> active_sequences_;
  std::map<FileId, Release> releases_;
  Timer release_timer_;
  TaskScope release_tasks_;
};

}  // namespace hlfs
