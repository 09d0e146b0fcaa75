#pragma once

#include <map>
#include <string>
#include <vector>

#include "shard/change_watch.h"
#include "shard/request.h"
#include "transaction/action_handler.h"

namespace hlfs {

// Holds this shard's intents for the transactions of other shards, until their outcome is known. If the
// coordinator's decision may not be durable by then, a commit marker replaces the intents until it is.
class Participant {
 public:
  // Restores the locks of the stored intents, and loads the markers.
  Participant(Shard& shard, ActionHandler& actions, ChangeWatchers& entry_watchers);

  Task<Status> handle_prepare(Request& request);
  Status handle_resolve(Request& request);
  static Status handle_query(Request& request);

  // Fills in the fields about intents and markers.
  void add_to_report(proto::ShardReport& report) const;

 private:
  struct HeldIntent {
    proto::Intent intent;
    LockGuard locks;
  };
  struct PendingTransaction {
    proto::TransactionId id;
    std::vector<HeldIntent> intents;  // Empty if the transaction has a marker.
    LogIndex first_index = 0;
    Instant query_time;
    Duration query_delay = 0s;
    bool is_querying = false;
  };

  PendingTransaction& track_transaction(const proto::TransactionId& transaction_id, Instant query_time);
  void hold_intent(proto::Intent intent, LockGuard locks, LogIndex index, Instant query_time);
  void erase_obsolete_markers(const proto::Prepare& message, Batch& rows);
  void resolve_intents(const proto::TransactionId& transaction_id, bool is_committed, bool needs_marker);
  void query_overdue_intents();
  Task<> query_outcome(proto::QueryOutcome query);

  Shard& shard_;
  ActionHandler& actions_;
  ChangeWatchers& entry_watchers_;                          // Notified of each intent on entries.
  std::map<std::string, PendingTransaction> transactions_;  // By commit key.
  Timer query_timer_;
  TaskScope tasks_;
};

}  // namespace hlfs
