// What `hlfs cluster recover` derives from the remaining logs of a group that has no leader. Has no I/O.
//
// The voters that count are those of the longest log. Exclusions may have left fewer than the map lists.
#pragma once

#include <optional>
#include <vector>

#include "cluster_map/status_queries.h"
#include "common/ids.h"

namespace hlfs {

class RemainingLogs {
 public:
  // The references must outlive it.
  RemainingLogs(const proto::ShardRecord& group, const StatusIndex& statuses,
                const std::vector<ServerId>& lost_servers);

  // Whether the recovery accepts the loss of a log, and no majority of the voters is up with its logs.
  bool may_lose_writes() const;
  // Returns the server with the longest log, if a majority of the voters is lost and no voter has that log.
  std::optional<ServerId> find_server_to_promote() const;
  // Returns the members that are down and are not named as lost. Each may have a longer log.
  std::vector<ServerId> list_unknown_members() const;
  // Whether half of the voters are down and named as lost. With two voters, a learner can replace one.
  bool lacks_majority() const;
  // Whether every member is up, and has neither a log nor rows.
  bool is_every_member_empty() const;
  // Returns the empty voters if there are two or more, and only passive voters have the longest log. Such a group
  // elects nobody: an empty voter votes for no shorter log, and a passive one campaigns only after a recovery.
  std::vector<ServerId> list_empty_voters_beside_passive_log() const;
  // Requires a result of find_server_to_promote().
  const proto::LogPosition& get_longest_position() const { return longest_->last_written(); }

 private:
  bool is_down(uint32_t id) const { return id >= statuses_.size() || statuses_[id] == nullptr; }
  bool is_named(uint32_t id) const { return contains_id(lost_servers_, id); }
  // Whether the server is up without its log of the group.
  bool is_empty(uint32_t id) const;

  const proto::ShardRecord& group_;
  const StatusIndex& statuses_;
  const std::vector<ServerId>& lost_servers_;
  const proto::ReplicaStatus* longest_ = nullptr;  // A voter's, if one has that log.
  ServerId longest_server_;
  std::vector<ServerId> voters_;
};

inline bool may_have_log(const proto::ReplicaStatus& replica) {
  return replica.last_index() > 0 || replica.is_closed();
}

}  // namespace hlfs
