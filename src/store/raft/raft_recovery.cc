// The restart rule. A replica cannot tell that its disk is empty or old, so it learns from its peers what it may have
// promised before it promises anything else.
#include <algorithm>
#include <iterator>
#include <utility>

#include "common/event_counter.h"
#include "raft/raft_node.h"

namespace hlfs {
namespace {

// Keeps the terms after a forced recovery apart from those that only the missing voters have seen.
constexpr Term kForcedTermIncrement = 1000;

std::set<ServerId> list_reported_voters(const proto::ProbeReply& report) {
  std::set<ServerId> voters;
  for (const uint32_t voter : report.configuration().voters()) voters.emplace(voter);
  if (report.configuration().has_removed_voter()) voters.emplace(report.configuration().removed_voter());
  // With two voters, a learner's promotion can commit without the other voter. The end of its exclusion cannot.
  if (report.configuration().voters_size() > 2) return voters;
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

// The first entry equals the log of an old disk, so the recovery makes a repeated bootstrap harmless.
void RaftNode::bootstrap(const std::vector<ServerId>& voters, Instant now) {
  has_lost_log_ = false;  // A new group has no acknowledged write.
  if (log_.get_last_index() > 0) return;
  proto::LogEntry entry;
  entry.mutable_configuration()->mutable_voters()->Add(voters.begin(), voters.end());
  log_.append(std::move(entry));
  next_probe_time_ = now;
  finish_recovery_if_answered(now);
}

bool RaftNode::force_recovery(const std::vector<ServerId>& lost_servers, Instant now, Term minimum_term) {
  std::vector<ServerId> awaited_voters = list_awaited_voters(now);
  std::vector<ServerId> empty_voters = list_empty_majority();
  // Beside one empty voter the replica waits for an excluded member's log, so the loss of that member ends the wait
  // too.
  const auto& excluded_learners = get_configuration().excluded_learners();
  if (empty_voters.size() == 1 && !excluded_learners.empty() && !contains_id(lost_servers, empty_voters.front())) {
    empty_voters = std::vector<ServerId>(excluded_learners.begin(), excluded_learners.end());
  }
  std::ranges::copy(empty_voters, std::back_inserter(awaited_voters));
  const Term term = std::max(term_ + kForcedTermIncrement, minimum_term);
  if (awaited_voters.empty()) {
    if (!accept_lost_voter(lost_servers)) return false;
    become_follower(term, now);  // The election without the lost voter can lose entries too.
    return true;
  }
  if (!std::ranges::all_of(awaited_voters, [&](ServerId voter) { return contains_id(lost_servers, voter); })) {
    return false;
  }
  count_event<"raft.recovery_forced">();
  forced_settled_version_ = settled_version_;
  if (is_recovering()) {
    term_ = term;
    may_have_issued_lease_ = true;
    finish_recovery(now);
  } else {
    for (const ServerId voter : awaited_voters) reports_.erase(voter);
    become_follower(term, now);
  }
  accept_lost_voter(lost_servers);
  return true;
}

// This takes an operator: the lost voter would not know of the promotion, and its answer alone ends a recovery.
bool RaftNode::accept_lost_voter(const std::vector<ServerId>& lost_servers) {
  const proto::Configuration& configuration = get_configuration();
  if (is_recovering() || leader_ || configuration.voters_size() != 2) return false;
  if (configuration.learners().empty() && !configuration.has_removed_voter()) return false;
  const bool is_first_lost = contains_id(lost_servers, configuration.voters(0));
  const bool is_second_lost = contains_id(lost_servers, configuration.voters(1));
  // If both have lost their logs, a learner replaces the first one. It still needs the vote of the second, empty one.
  if (is_first_lost == is_second_lost && (!is_first_lost || is_voter(self_))) return false;
  const ServerId lost_voter{configuration.voters(is_first_lost ? 0 : 1)};
  return std::exchange(lost_voter_, lost_voter) != lost_voter;
}

// Probes continue after the recovery while there is no leader: a reported entry that was never committed can
// disappear, and no candidate would then be complete enough.
void RaftNode::send_probes(Instant now) {
  if (now < next_probe_time_ || (!is_recovering() && (reports_.empty() || leader_))) return;
  next_probe_time_ = now + probe_delay_;
  probe_delay_ = std::min(2 * probe_delay_, options_.lease_duration / 2);
  const proto::ProbeReply best = get_best_report();
  std::set<ServerId> targets = list_reported_voters(best);
  // The log of an excluded member ends the wait beside an empty voter. The placement omits a member that is leaving.
  if (list_empty_majority().size() == 1) {
    for (const uint32_t learner : best.configuration().excluded_learners()) targets.emplace(learner);
  }
  targets.insert(placement_.begin(), placement_.end());
  targets.insert(contacts_.begin(), contacts_.end());
  for (const auto& [server, report] : reports_) targets.insert(server);
  targets.erase(self_);
  for (const ServerId target : targets) add_message(target).mutable_probe()->set_nonce(probe_nonce_);
}

proto::ProbeReply RaftNode::describe_log() const {
  proto::ProbeReply report;
  *report.mutable_last() = encode_position(log_.get_position(std::max(durable_index_, commit_index_)));
  *report.mutable_configuration() = get_configuration();
  if (log_.get_latest_configuration_index() <= commit_index_) report.mutable_configuration()->clear_removed_voter();
  report.set_is_empty(is_empty());
  return report;
}

void RaftNode::answer_probe(ServerId sender, const proto::Probe& probe, Instant now) {
  // This replica may have been deleted and created again, which only the settled version reveals.
  if (is_recovering() && !has_placement_) return;
  proto::ProbeReply& reply = *add_message(sender).mutable_probe_reply();
  reply = describe_log();
  reply.set_nonce(probe.nonce());
  reply.set_settled_version(settled_version_);
  // A learner cannot become a candidate, and no entry commits by its acknowledgment alone. A leader knows what its term
  // has committed, and commits nothing more by the sender's earlier acknowledgments.
  if (is_leader() && commit_index_ >= term_start_index_) {
    *reply.mutable_required() = encode_position(log_.get_position(commit_index_));
  } else if (is_voter(self_)) {
    *reply.mutable_required() = reply.last();
  }
  reply.set_has_recent_leader(is_leader() || (leader_ && now < issued_lease_expiry_));
  if (const auto follower = followers_.find(sender); follower != followers_.end()) {
    // The sender has restarted and may have lost entries that it acknowledged.
    follower->second.durable_index = 0;
    follower->second.is_stopping = false;
    reset_progress(follower->second, released_index_ + 1);
  }
  if (is_recovering() && !reports_.contains(sender) && contacts_.insert(sender).second) next_probe_time_ = now;
}

void RaftNode::handle_during_recovery(proto::RaftMessage message) {
  if (contacts_.emplace(message.sender()).second) next_probe_time_ = Instant::min();
  if (message.has_vote_request()) postponed_vote_request_ = std::move(message);
}

void RaftNode::handle_probe_reply(const proto::RaftMessage& message, Instant now) {
  const proto::ProbeReply& reply = message.probe_reply();
  const ServerId sender{message.sender()};
  if (reply.nonce() != probe_nonce_) return;
  report_times_[sender] = now;
  if (!is_recovering()) {
    if (reports_.contains(sender)) reports_[sender] = reply;
    return;
  }
  const std::set<ServerId> known_voters = list_reported_voters(get_best_report());
  reports_[sender] = reply;
  term_ = std::max(term_, message.term());
  may_have_issued_lease_ |= reply.has_recent_leader();
  settled_version_ = std::max(settled_version_, reply.settled_version());
  if (!std::ranges::includes(known_voters, list_reported_voters(get_best_report()))) next_probe_time_ = now;
  finish_recovery_if_answered(now);
}

proto::ProbeReply RaftNode::get_best_report() const {
  // Of two equal logs, the one that knows its configuration to be committed names fewer voters.
  const auto get_rank = [](const proto::ProbeReply& report) {
    return std::tuple(decode_position(report.last()), !report.configuration().voters().empty(),
                      -std::ssize(list_reported_voters(report)));
  };
  proto::ProbeReply best = describe_log();
  for (const auto& [server, report] : reports_) {
    if (get_rank(report) > get_rank(best)) best = report;
  }
  return best;
}

std::vector<ServerId> RaftNode::list_unanswered_voters() const {
  const proto::ProbeReply best = get_best_report();
  std::set<ServerId> voters = list_reported_voters(best);
  if (voters.empty() || is_obsolete(best.configuration(), settled_version_))
    voters = {placement_.begin(), placement_.end()};
  // A sole voter adds and promotes a member without any other voter.
  if (best.configuration().voters_size() == 1 && best.configuration().voters(0) == self_) {
    voters.insert(placement_.begin(), placement_.end());
  }
  std::erase_if(voters, [&](ServerId voter) { return voter == self_ || reports_.contains(voter); });
  return {voters.begin(), voters.end()};
}

// These servers have either lost their disks together, and with them any entry that only they stored, or were removed
// and emptied after the best log's disk was saved. Only an operator can tell which.
std::vector<ServerId> RaftNode::list_empty_majority() const {
  if (!is_recovering()) return {};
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
    return voter == self_ ? !is_empty() : !reports_.contains(voter) || !reports_.at(voter).is_empty();
  });
  if (2 * std::ssize(voters) <= best.configuration().voters_size()) voters.clear();
  return voters;
}

bool RaftNode::has_obsolete_log() const {
  return settled_version_ > forced_settled_version_ && get_configuration().placement_version() < settled_version_;
}

std::vector<ServerId> RaftNode::list_awaited_voters(Instant now) const {
  if (is_recovering()) return list_unanswered_voters();
  std::vector<ServerId> voters;
  for (const auto& [server, report] : reports_) {
    const bool is_unresponsive = now - report_times_.at(server) > 3 * options_.lease_duration;
    if (!leader_ && is_unresponsive && decode_position(report.required()) > log_.get_last()) voters.push_back(server);
  }
  return voters;
}

void RaftNode::finish_recovery_if_answered(Instant now) {
  if (!is_recovering() || !list_empty_majority().empty()) return;
  const proto::ProbeReply best = get_best_report();
  const auto& voters = best.configuration().voters();
  // The voters of an obsolete configuration may have deleted the logs that would have led to the current one.
  if (voters.empty() || is_obsolete(best.configuration(), settled_version_)) return;
  if (voters.size() == 1 && voters[0] == self_ && (!has_placement_ || now < contact_deadline_)) return;
  if (!list_unanswered_voters().empty()) {
    // A server that joins to replace a dead voter cannot wait for that voter. A majority proves that its promotion
    // has not committed.
    const auto answer_count =
        std::ranges::count_if(voters, [&](uint32_t voter) { return reports_.contains(ServerId{voter}); });
    const bool was_voter = contains_id(voters, self_) ||
                           (best.configuration().has_removed_voter() && best.configuration().removed_voter() == self_);
    if (was_voter || 2 * answer_count <= voters.size()) return;
    may_have_issued_lease_ = true;
  }
  const auto has_answered = [this](uint32_t server) { return server == self_ || reports_.contains(ServerId{server}); };
  if (contains_id(voters, self_) && !std::ranges::all_of(best.configuration().excluded_learners(), has_answered)) {
    count_event<"raft.recovered_without_excluded_learner">();
  }
  finish_recovery(now);
}

void RaftNode::finish_recovery(Instant now) {
  role_ = Role::kFollower;
  voted_for_ = self_;
  contacts_.clear();
  leader_contact_time_ = now;
  if (log_.get_position(durable_index_) >= get_required_position()) {
    reports_.clear();
  } else {
    count_event<"raft.recovered_behind_peers">();
  }
  // A leader that holds a lease has said so in its answer.
  if (!may_have_issued_lease_) issued_lease_expiry_ = now;
  election_deadline_ =
      std::max(now, issued_lease_expiry_) + options_.heartbeat_interval + generate_duration(options_.election_jitter);
  if (may_have_issued_lease_) election_deadline_ = std::max(election_deadline_, now + options_.lease_duration);
  if (std::optional<proto::RaftMessage> request = std::exchange(postponed_vote_request_, {})) {
    handle_vote_request(*request, now);
  }
  const bool is_preferred = get_configuration().voters_size() == 1 || (!placement_.empty() && placement_[0] == self_);
  if (is_preferred && !may_have_issued_lease_ && voted_for_ == self_) start_pre_vote(now);
}

// This replica has led alone from an old disk, while the group had other voters. It may have used their terms, so even
// entries with equal positions can differ.
void RaftNode::abandon_obsolete_log(Instant now) {
  count_event<"raft.obsolete_sole_voter_detected">();
  has_diverged_ = true;
  become_follower(term_, now);
}

LogPosition RaftNode::get_required_position() const {
  LogPosition position;
  for (const auto& [server, report] : reports_) position = std::max(position, decode_position(report.required()));
  return position;
}

}  // namespace hlfs
