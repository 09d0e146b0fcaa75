// The restart rule. A replica cannot tell that its disk is empty or old, so it is unconfirmed after every start. Either
// of two events confirms it:
// - Every other voter that is not excluded has answered its probe, which tells it what it may have promised.
// - It stores a committed entry that was proposed after its start. For that it joins its group unconfirmed (quorum.h),
//   which is useful only with more than three voters.
//
// This class collects the reports and draws the conclusions. raft_restart.cc connects it to the node.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <vector>

#include "common/ids.h"
#include "common/time.h"
#include "proto/raft.pb.h"
#include "raft/quorum.h"
#include "raft/raft_log.h"
#include "raft/raft_options.h"
#include "raft/raft_placement.h"

namespace hlfs {

// Whether `configuration` has three active voters, of which each quorum of it, of its predecessor and of any successor
// contains two. A learner or a removed voter could be a fourth active one.
inline bool has_fixed_active_voters(const proto::Configuration& configuration) {
  return configuration.voters_size() == 5 && configuration.excluded_voters_size() == 2 &&
         configuration.learners().empty() && !configuration.has_removed_voter();
}

class RaftRecovery {
 public:
  struct Start {
    uint64_t nonce = 0;  // Not 0. Differs between starts.
    Instant time;
    bool has_entries = false;
    bool has_lost_log = false;
  };

  // The references must outlive this object. `describe_own_log` returns `last` and `configuration` of the local log.
  RaftRecovery(ServerId self, const RaftOptions& options, const RaftPlacement& placement, const Start& start,
               std::function<proto::ProbeReply()> describe_own_log);

  uint64_t get_nonce() const { return nonce_; }
  // Whether the replica knows everything that it may have promised before its start.
  bool is_confirmed() const { return is_confirmed_; }
  bool is_empty() const { return !is_confirmed_ && !has_log_; }
  // Whether it has started without a log, and may still lack entries that it has acknowledged before.
  bool is_rebuilding() const { return !has_log_ && (!is_confirmed_ || !reports_.empty()); }
  bool may_have_issued_lease() const { return may_have_issued_lease_; }
  // The replica gives no confirmed vote to a candidate whose log ends before this position.
  LogPosition get_required_position() const;
  QuorumStatus get_acknowledgment_status() const;
  // `configuration` is the latest of the candidate's log.
  QuorumStatus get_vote_status(LogPosition candidate_last, const proto::Configuration& configuration) const;
  uint64_t get_settled_version() const { return settled_version_; }
  // Whether the cluster map proves that the group has committed a later configuration than `configuration`.
  bool is_superseded(const proto::Configuration& configuration) const;

  void record_bootstrap() { has_log_ = true; }
  void record_issued_lease() { may_have_issued_lease_ = true; }
  void record_settled_version(uint64_t version) { settled_version_ = std::max(settled_version_, version); }
  // `server` has sent a message, so it is probed too.
  void record_contact(ServerId server);
  // `report` answers a probe with get_nonce(). It revokes the confirmation of a replica that can no longer be rebuilt.
  void record_report(ServerId sender, const proto::ProbeReply& report, Instant now);
  bool has_report(ServerId server) const { return reports_.contains(server); }
  // Call once the local log has every reported entry that may be committed. No effect before the confirmation.
  void discard_reports() {
    if (is_confirmed_) reports_.clear();
  }

  void request_probes() { next_probe_time_ = Instant::min(); }
  // Returns the servers to which a probe is due.
  std::set<ServerId> take_probe_targets(Instant now);

  // Confirms the replica if the reports suffice, and returns whether they do. Requires !is_confirmed().
  bool confirm_by_reports(Instant now);
  // Whether the replica may stop waiting for the other reports, and join its group unconfirmed.
  bool may_join_unconfirmed() const;
  // The replica stores a committed entry that was proposed after its start.
  void confirm_by_entry();
  // Returns the voters that are empty or can no longer be rebuilt, if they are a majority.
  std::vector<ServerId> list_empty_majority() const;
  // Returns the voters without a report. After the confirmation, it returns the unresponsive voters that have reported
  // entries after `last`.
  std::vector<ServerId> list_awaited_voters(LogPosition last, Instant now) const;
  // Operator override: confirms the replica, and drops the reports of `awaited_voters` if it was confirmed already.
  // If a majority of the voters is empty or in `lost_servers`, the longest reported log becomes the required one.
  void force_confirmation(const std::vector<ServerId>& awaited_voters, const std::vector<ServerId>& lost_servers);

 private:
  proto::ProbeReply get_best_report() const;
  proto::ProbeReply merge_reports(const proto::ProbeReply& previous, proto::ProbeReply latest) const;
  LogPosition get_stored_position() const;
  bool may_miss_commit(const proto::Configuration& configuration) const;
  std::vector<ServerId> list_unanswered_voters() const;
  LogPosition get_required_position(const proto::ProbeReply& report) const {
    return decode_position(has_lost_majority_ ? report.last() : report.required());
  }

  const ServerId self_;
  const RaftOptions& options_;
  const RaftPlacement& placement_;
  const std::function<proto::ProbeReply()> describe_own_log_;
  const uint64_t nonce_;
  // Until then, a sole voter waits for members that neither its log nor its placement names.
  const Instant contact_deadline_;

  bool has_log_;  // At the start, or by a bootstrap.
  bool is_confirmed_ = false;
  bool has_skipped_excluded_voter_ = false;  // The confirmation lacked the report of an excluded voter.
  bool has_lost_majority_ = false;           // A learner may then have the only copy of a committed entry.
  bool may_have_issued_lease_ = false;
  std::map<ServerId, proto::ProbeReply> reports_;  // Kept until the local log is as complete as all of them.
  std::map<ServerId, Instant> report_times_;
  std::set<ServerId> contacts_;
  uint64_t settled_version_ = 0;
  uint64_t forced_settled_version_ = 0;  // settled_version_ at the last force_confirmation().
  Instant next_probe_time_;
  Duration probe_delay_;
};

}  // namespace hlfs
