#include "raft/raft_recovery.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "common/check.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

// With fewer voters, a quorum with an unconfirmed one consists of all, whose answers to the probe confirm it anyway.
bool admits_unconfirmed_voters(const proto::Configuration& configuration) { return configuration.voters_size() > 3; }

std::set<ServerId> list_reported_voters(const proto::ProbeReply& report) {
  std::set<ServerId> voters;
  for (const uint32_t voter : report.configuration().voters()) voters.emplace(voter);
  if (report.configuration().has_removed_voter()) voters.emplace(report.configuration().removed_voter());
  // With two voters, a learner's promotion can commit without the other voter. The end of its exclusion cannot.
  // With four, a promoted learner can win by a vote from before the restart, which no other voter reports.
  if (report.configuration().voters_size() == 3) return voters;
  for (const uint32_t learner : report.configuration().learners()) {
    if (!contains_id(report.configuration().excluded_learners(), learner)) voters.emplace(learner);
  }
  return voters;
}

// Whether a member of `configuration` may have deleted its replica since. Each step of a move has the move's version.
bool is_obsolete(const proto::Configuration& configuration, uint64_t settled_version) {
  if (configuration.placement_version() == settled_version) return configuration.has_leaving_member();
  return configuration.placement_version() < settled_version;
}

}  // namespace

RaftRecovery::RaftRecovery(ServerId self, const RaftOptions& options, const RaftPlacement& placement,
                           const Start& start, std::function<proto::ProbeReply()> describe_own_log)
    : self_(self),
      options_(options),
      placement_(placement),
      describe_own_log_(std::move(describe_own_log)),
      nonce_(start.nonce),
      contact_deadline_(start.has_entries ? start.time + options.lease_duration : start.time),
      has_log_(start.has_entries && !start.has_lost_log),
      next_probe_time_(start.time),
      probe_delay_(options.tick_interval) {}

LogPosition RaftRecovery::get_required_position() const {
  LogPosition position;
  for (const auto& [server, report] : reports_) position = std::max(position, get_required_position(report));
  return position;
}

QuorumStatus RaftRecovery::get_acknowledgment_status() const {
  if (is_confirmed_) return QuorumStatus::kConfirmed;
  return has_log_ ? QuorumStatus::kUnconfirmed : QuorumStatus::kUncounted;
}

// The vote of a confirmed replica can be unconfirmed: the only server with a reported entry may have failed since.
QuorumStatus RaftRecovery::get_vote_status(LogPosition candidate_last,
                                           const proto::Configuration& configuration) const {
  if (is_confirmed_ && candidate_last >= get_required_position()) return QuorumStatus::kConfirmed;
  // A replica that was deleted and created again lacks entries while it catches up, without any fault of a disk. It
  // votes in no later configuration before it has them.
  const bool may_be_intact = has_log_ && !is_obsolete(configuration, settled_version_);
  return may_be_intact && admits_unconfirmed_voters(configuration) ? QuorumStatus::kUnconfirmed
                                                                   : QuorumStatus::kUncounted;
}

bool RaftRecovery::is_superseded(const proto::Configuration& configuration) const {
  return settled_version_ > forced_settled_version_ && configuration.placement_version() < settled_version_;
}

void RaftRecovery::record_contact(ServerId server) {
  if (!is_confirmed_ && contacts_.insert(server).second) request_probes();
}

// The sender may have restarted with a damaged disk between its two reports.
proto::ProbeReply RaftRecovery::merge_reports(const proto::ProbeReply& previous, proto::ProbeReply latest) const {
  if (has_skipped_excluded_voter_) {
    // An entry that the sender has lost may be committed, with its third copy on that excluded voter.
    LogPosition required = decode_position(previous.required());
    if (latest.has_commit_bound()) required = std::min(required, decode_position(latest.commit_bound()));
    if (required > decode_position(latest.required())) *latest.mutable_required() = encode_position(required);
  }
  if (previous.has_commit_bound() && !latest.has_commit_bound())
    *latest.mutable_commit_bound() = previous.commit_bound();
  return latest;
}

void RaftRecovery::record_report(ServerId sender, const proto::ProbeReply& report, Instant now) {
  report_times_[sender] = now;
  if (is_confirmed_ && !reports_.contains(sender)) return;
  const std::set<ServerId> known_voters = list_reported_voters(get_best_report());
  proto::ProbeReply& stored_report = reports_[sender];
  const LogPosition previous_required = decode_position(stored_report.required());
  stored_report = merge_reports(stored_report, report);
  if (is_confirmed_ && !has_log_ && report.is_empty() && previous_required > get_stored_position()) {
    // The sender has lost the only copy of entries that this replica may have acknowledged too.
    is_confirmed_ = has_skipped_excluded_voter_ = false;
    reports_ = {{sender, report}};
    request_probes();
  }
  if (is_confirmed_) return;
  may_have_issued_lease_ |= report.has_recent_leader();
  record_settled_version(report.settled_version());
  if (!std::ranges::includes(known_voters, list_reported_voters(get_best_report()))) request_probes();
}

// Probes continue after the confirmation: a reported entry that was never committed can disappear, and no candidate
// would then be complete enough.
std::set<ServerId> RaftRecovery::take_probe_targets(Instant now) {
  if (now < next_probe_time_ || (is_confirmed_ && reports_.empty())) return {};
  next_probe_time_ = now + probe_delay_;
  probe_delay_ = std::min(2 * probe_delay_, options_.lease_duration / 2);
  const proto::ProbeReply best = get_best_report();
  std::set<ServerId> targets = list_reported_voters(best);
  // The log of an excluded member ends the wait beside an empty voter. The placement omits a member that is leaving.
  if (list_empty_majority().size() == 1) {
    for (const uint32_t learner : best.configuration().excluded_learners()) targets.emplace(learner);
  }
  targets.insert(placement_.members.begin(), placement_.members.end());
  if (!is_confirmed_) targets.insert(contacts_.begin(), contacts_.end());
  for (const auto& [server, report] : reports_) targets.insert(server);
  targets.erase(self_);
  return targets;
}

proto::ProbeReply RaftRecovery::get_best_report() const {
  // Of two equal logs, the one that knows its configuration to be committed names fewer voters.
  const auto get_rank = [](const proto::ProbeReply& report) {
    return std::tuple(decode_position(report.last()), !report.configuration().voters().empty(),
                      -std::ssize(list_reported_voters(report)));
  };
  proto::ProbeReply best = describe_own_log_();
  for (const auto& [server, report] : reports_) {
    if (get_rank(report) > get_rank(best)) best = report;
  }
  return best;
}

// Returns the end of the longest log of this replica and of the voters that have answered.
LogPosition RaftRecovery::get_stored_position() const {
  LogPosition position = decode_position(describe_own_log_().last());
  for (const auto& [server, report] : reports_) {
    if (report.has_required()) position = std::max(position, decode_position(report.last()));
  }
  return position;
}

// Whether a committed entry may have its only copy on an excluded voter, because both active voters of its quorum have
// lost it. That is assumed beside an empty disk if a second voter is unconfirmed, since its disk may be old.
bool RaftRecovery::may_miss_commit(const proto::Configuration& configuration) const {
  const LogPosition stored = get_stored_position();
  int unconfirmed_count = 0;
  bool has_empty_voter = false;
  for (const uint32_t voter : configuration.voters()) {
    if (contains_id(configuration.excluded_voters(), voter)) continue;
    const auto report = reports_.find(ServerId{voter});
    if (voter != self_ && report == reports_.end()) continue;
    if (voter == self_ || !report->second.has_commit_bound()) {
      ++unconfirmed_count;
      has_empty_voter |= voter == self_ ? is_empty() : report->second.is_empty();
    } else if (decode_position(report->second.commit_bound()) > stored) {
      return true;
    }
  }
  return has_empty_voter && unconfirmed_count >= 2;
}

std::vector<ServerId> RaftRecovery::list_unanswered_voters() const {
  const proto::ProbeReply best = get_best_report();
  std::set<ServerId> voters = list_reported_voters(best);
  if (!may_miss_commit(best.configuration())) {
    for (const uint32_t voter : best.configuration().excluded_voters()) voters.erase(ServerId{voter});
  }
  if (voters.empty() || is_obsolete(best.configuration(), settled_version_))
    voters = {placement_.members.begin(), placement_.members.end()};
  // A sole voter adds and promotes a member without any other voter.
  if (best.configuration().voters_size() == 1 && best.configuration().voters(0) == self_) {
    voters.insert(placement_.members.begin(), placement_.members.end());
  }
  std::erase_if(voters, [&](ServerId voter) { return voter == self_ || reports_.contains(voter); });
  return {voters.begin(), voters.end()};
}

// These servers have either lost their disks together, and with them any entry that only they stored, or were removed
// and emptied after the best log's disk was saved. Only an operator can tell which.
std::vector<ServerId> RaftRecovery::list_empty_majority() const {
  if (is_confirmed_) return {};
  const proto::ProbeReply best = get_best_report();
  std::vector<ServerId> voters(best.configuration().voters().begin(), best.configuration().voters().end());
  // After an exclusion, one empty voter suffices unless a third server confirms this log with one of its own.
  const auto has_log = [](const auto& entry) { return !entry.second.configuration().voters().empty(); };
  if (voters.size() == 2 && contains_id(voters, self_) && !best.configuration().excluded_learners().empty() &&
      std::ranges::none_of(reports_, has_log)) {
    const ServerId other_voter = voters[voters[0] == self_ ? 1 : 0];
    if (reports_.contains(other_voter)) return {other_voter};
  }
  std::erase_if(voters, [this](ServerId voter) {
    if (voter == self_) return !is_empty();
    if (!reports_.contains(voter)) return true;
    const proto::ProbeReply& report = reports_.at(voter);
    const LogPosition reachable = std::max(get_stored_position(), decode_position(report.last()));
    return !report.is_empty() && !(report.is_rebuilding() && decode_position(report.commit_bound()) > reachable);
  });
  if (2 * std::ssize(voters) <= best.configuration().voters_size()) voters.clear();
  return voters;
}

std::vector<ServerId> RaftRecovery::list_awaited_voters(LogPosition last, Instant now) const {
  if (!is_confirmed_) return list_unanswered_voters();
  std::vector<ServerId> voters;
  for (const auto& [server, report] : reports_) {
    const bool is_unresponsive = now - report_times_.at(server) > 3 * options_.lease_duration;
    if (is_unresponsive && get_required_position(report) > last) voters.push_back(server);
  }
  return voters;
}

bool RaftRecovery::confirm_by_reports(Instant now) {
  HLFS_CHECK(!is_confirmed_);
  if (!list_empty_majority().empty()) return false;
  const proto::ProbeReply best = get_best_report();
  const auto& voters = best.configuration().voters();
  // The voters of an obsolete configuration may have deleted the logs that would have led to the current one.
  if (voters.empty() || is_obsolete(best.configuration(), settled_version_)) return false;
  if (voters.size() == 1 && voters[0] == self_ && (!placement_.is_known || now < contact_deadline_)) return false;
  if (!list_unanswered_voters().empty()) {
    // A server that joins to replace a dead voter cannot wait for that voter. A majority proves that its promotion
    // has not committed. With more than three voters, that majority does not prevent a later commit.
    if (admits_unconfirmed_voters(best.configuration())) return false;
    const auto answer_count =
        std::ranges::count_if(voters, [&](uint32_t voter) { return reports_.contains(ServerId{voter}); });
    const bool was_voter = contains_id(voters, self_) ||
                           (best.configuration().has_removed_voter() && best.configuration().removed_voter() == self_);
    if (was_voter || 2 * answer_count <= voters.size()) return false;
    may_have_issued_lease_ = true;
  }
  const auto has_answered = [this](uint32_t server) { return server == self_ || reports_.contains(ServerId{server}); };
  if (contains_id(voters, self_) && !std::ranges::all_of(best.configuration().excluded_learners(), has_answered)) {
    count_event<"raft.recovered_without_excluded_learner">();
  }
  has_skipped_excluded_voter_ = !std::ranges::all_of(best.configuration().excluded_voters(), has_answered);
  is_confirmed_ = true;
  return true;
}

// Without a majority of other logs, no quorum could confirm the replica, and its status should name the missing voters.
bool RaftRecovery::may_join_unconfirmed() const {
  const proto::Configuration configuration = get_best_report().configuration();
  if (!placement_.is_known || !admits_unconfirmed_voters(configuration)) return false;
  if (is_obsolete(configuration, settled_version_)) return false;
  const auto has_reported_log = [this](uint32_t voter) {
    const auto report = reports_.find(ServerId{voter});
    return report != reports_.end() && !report->second.is_empty();
  };
  const auto is_active_with_log = [&](uint32_t voter) {
    return !contains_id(configuration.excluded_voters(), voter) && has_reported_log(voter);
  };
  if (has_log_ && has_fixed_active_voters(configuration) && contains_id(configuration.excluded_voters(), self_) &&
      std::ranges::count_if(configuration.voters(), is_active_with_log) >= kActiveVotersPerQuorum) {
    return true;
  }
  return 2 * std::ranges::count_if(configuration.voters(), has_reported_log) > configuration.voters_size();
}

void RaftRecovery::confirm_by_entry() {
  count_event<"raft.confirmed_by_entry">();
  is_confirmed_ = true;
  discard_reports();
}

void RaftRecovery::force_confirmation(const std::vector<ServerId>& awaited_voters,
                                      const std::vector<ServerId>& lost_servers) {
  const auto is_lost = [&](uint32_t voter) {
    if (contains_id(lost_servers, voter)) return true;
    if (voter == self_) return is_empty();
    const auto report = reports_.find(ServerId{voter});
    return report != reports_.end() && (report->second.is_empty() || report->second.last().index() == 0);
  };
  const proto::Configuration configuration = get_best_report().configuration();
  has_lost_majority_ |= 2 * std::ranges::count_if(configuration.voters(), is_lost) > configuration.voters_size();
  forced_settled_version_ = settled_version_;
  if (std::exchange(is_confirmed_, true)) {
    for (const ServerId voter : awaited_voters) reports_.erase(voter);
  } else {
    may_have_issued_lease_ = true;
  }
}

}  // namespace hlfs
