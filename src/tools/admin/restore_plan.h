// Decides how restored copies continue as a new history. Has no I/O.
#pragma once

#include <map>
#include <vector>

#include "common/ids.h"
#include "proto/restore.pb.h"

namespace hlfs {

using RestoreReplies = std::map<ServerId, proto::RestoreReply>;

// The logs of one group.
using GroupLogs = std::map<ServerId, proto::LogSummary>;

// Whether the group may have committed an entry after the end of `log` before the first copy. Such an entry is in the
// copies of a quorum of the voters of `log`, whatever voters the later logs have. A server without an intact log
// counts as having it.
bool may_predate_backup(const proto::LogSummary& log, const GroupLogs& logs);

// A log from which a group can continue.
struct LogCandidate {
  proto::LogSummary log;
  std::vector<ServerId> servers;  // They have this log, and the same role. Blob holders are preferred.
  // A quorum may have had a longer log, so this one can lack writes that were acknowledged before the first copy.
  bool may_be_outdated = false;
};

struct GroupCopies {
  // The longest first. Empty if no server has a log.
  std::vector<LogCandidate> candidates;
  // The voters of the longest log that have no copy, or a copy without its log.
  std::vector<ServerId> voters_without_log;
  bool may_lack_writes = false;  // Those voters could have committed entries by themselves.
};

GroupCopies find_group_copies(const RestoreReplies& replies, ShardId group);

struct ClusterRestorePlan {
  proto::ClusterMap map;                                // The first one of the new history.
  std::map<ServerId, proto::RestorePlan> server_plans;  // One for each server that has an id.
};

// Each group continues from its log in `selected_logs`, or else without rows. Only the servers with that log are its
// first voters, so no other copy can win an election; the leader adds the remaining members. `newest_map` must be the
// newest map in `replies`, of which one at least must have a server id.
ClusterRestorePlan plan_restore(proto::ClusterMap newest_map, const RestoreReplies& replies,
                                const std::map<ShardId, LogCandidate>& selected_logs, uint64_t history_id);

}  // namespace hlfs
