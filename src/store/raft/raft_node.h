// The Raft core: one replica as a state machine without I/O. docs/internals/replication.md describes the protocol.
//
// Inputs are messages, ticks, proposals and write confirmations. After any of them the owner may call take_write() and
// take_messages(), in either order: a message that depends on a write appears only after confirm_write().
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "common/copy_count.h"
#include "common/ids.h"
#include "common/time.h"
#include "proto/raft.pb.h"
#include "proto/replica_status.pb.h"
#include "raft/raft_log.h"
#include "raft/raft_options.h"
#include "raft/raft_placement.h"
#include "raft/raft_recovery.h"
#include "raft/raft_roles.h"

namespace hlfs {

class RaftNode {
 public:
  struct DurableState {
    Term term = 0;
    RaftLog log;
    LogPosition committed;  // Ignored unless `log` contains it.
    // `log` has only the position of the flushed rows, and any later entries are gone.
    bool has_lost_log = false;
  };

  // Starts in recovery: `state` may be empty or outdated. `seed` must differ between starts.
  RaftNode(ServerId self, const RaftOptions& options, DurableState state, uint64_t seed, Instant now);
  RaftNode(const RaftNode&) = delete;
  RaftNode& operator=(const RaftNode&) = delete;

  // Gives an empty log the group's first entry. Every caller must pass the same `voters`. The first leader's term
  // exceeds `minimum_term`.
  void bootstrap(const std::vector<ServerId>& voters, Instant now, Term minimum_term = 0);
  // Sets the members that a leader moves the group to. The first one is the preferred leader. The group is known to
  // have committed the placement of `settled_version`. Before the first call, a recovering node answers no probe, and
  // a sole voter does not finish its recovery.
  void set_placement(const std::vector<ServerId>& members, uint64_t version, uint64_t settled_version = 0,
                     const std::vector<ServerId>& metadata_members = {});
  void set_failed_members(const std::vector<ServerId>& members) { placement_.failed_members = members; }
  void set_failure_domains(const std::map<ServerId, std::string>& domains) { placement_.failure_domains = domains; }
  // While this is false, a sole voter does not act on its placement.
  void set_sole_voter_may_grow(bool may_grow) { sole_voter_may_grow_ = may_grow; }
  // While this is set, the leader changes no configuration.
  void set_membership_frozen(bool is_frozen) { is_membership_frozen_ = is_frozen; }
  // A leader removes a voter only if `guard`, when set, accepts the resulting configuration.
  void set_removal_guard(std::function<bool(const proto::Configuration&)> guard) { removal_guard_ = std::move(guard); }
  // A leader sends a follower no entry after the index that `limit`, when set, returns for it.
  void set_send_limit(std::function<LogIndex(ServerId)> limit) { send_limit_ = std::move(limit); }
  // A leader excludes a member without RaftOptions::exclusion_delay if `detector` reports that its process has exited.
  // A wrong report costs only availability.
  void set_exit_detector(std::function<bool(ServerId)> detector) { exit_detector_ = std::move(detector); }
  // Operator override. Stops waiting for the status's unanswered voters, and for the entries that only they reported,
  // if all of them are in `lost_servers`. If one of two voters is lost, a learner's vote replaces its vote in the next
  // election. If an active voter is lost, the passive ones count as active. Returns whether the call had an effect,
  // which raises the term to at least `minimum_term`.
  bool force_recovery(const std::vector<ServerId>& lost_servers, Instant now, Term minimum_term = 0);
  // Operator override for the longest log of a group that has lost a majority of its voters: appends a configuration in
  // which this replica votes, so that force_recovery() can elect it. Call it on one replica only. Returns false if it
  // votes already, knows a leader, or if its written log does not end at `last_written`.
  bool force_promotion(LogPosition last_written, Term minimum_term = 0);
  // Asks the leader to exclude this replica, which is about to exit.
  void prepare_stop() { is_stopping_ = declines_leadership_ = acknowledgment_.is_due = true; }
  bool is_stopping() const { return is_stopping_; }
  // Whether a leader may still commit the exclusion of this replica.
  bool is_exclusion_pending() const;
  void set_full(bool is_full) { is_full_ = is_full; }
  // While this is set, a leader transfers its leadership at a tick, and no leader transfers it to this replica.
  void set_declines_leadership(bool declines) { declines_leadership_ = declines; }
  // While this is set, a leader transfers its leadership to a voter that is not slow, and a transfer selects this
  // replica only if the leader cannot continue and has no other successor.
  void set_slow(bool is_slow) { is_slow_ = is_slow; }
  // Has the effect of set_slow() on the leadership, and none on uploads or reads.
  void set_avoids_leadership(bool avoids_leadership) { avoids_leadership_ = avoids_leadership; }
  // While this is set, the leader stores its uploads on a substitute too.
  void set_has_stalled_upload(bool is_stalled) {
    acknowledgment_.is_due |= std::exchange(has_stalled_upload_, is_stalled) != is_stalled;
  }
  // Other members keep their copies for a replica that may lack blobs. See raft_blob_holders.cc.
  void set_may_lack_blobs(bool may_lack_blobs) { may_lack_blobs_ = may_lack_blobs; }
  // Whether the group can lose this replica without an election timeout, or has no other voter.
  bool can_stop_safely() const {
    return get_configuration().voters_size() <= 1 || is_recovering() || (has_leader() && !is_leader());
  }

  void receive(proto::RaftMessage message, Instant now);
  void tick(Instant now);

  // Requires is_leading(). The entry is neither written nor sent before the next release_entries().
  LogIndex propose(proto::LogEntry entry);
  void release_entries() {
    if (is_leader()) get_leader_role().released_index = log_.get_last_index();
  }
  // Requires is_leading(). Gives up the lease at once, and the term when `target` has caught up or after a timeout.
  void transfer_leadership(ServerId target, Instant now);

  // Returns what must be written next, with no entry after `limit`. Writes become durable in order.
  std::optional<proto::LogWrite> take_write(LogIndex limit);
  // Makes the next take_write() record the commit index, even if there is nothing else to write.
  void request_commit_write() { is_commit_write_requested_ = true; }
  // The oldest unconfirmed write is durable.
  void confirm_write(Instant now);
  // The field `shard` is left to the caller.
  std::vector<proto::RaftMessage> take_messages(Instant now);

  // Drops the applied entries that every member stores, and more if over `maximum_bytes` would remain.
  void compact_log(LogIndex applied_index, uint64_t maximum_bytes);
  // Returns the leader, if it no longer has the entries that this replica lacks.
  std::optional<ServerId> get_snapshot_source() const;
  // The state machine was durably replaced by the state at `position`. It came from a replica in `source_term`.
  void restore_snapshot(LogPosition position, const proto::Configuration& configuration, Term source_term, Instant now);
  // Whether the leader's log contradicts a committed entry, which takes a forced recovery, several damaged disks, or an
  // old disk from a time without other voters. The owner must then discard the replica's state.
  bool has_diverged() const { return has_diverged_; }

  bool is_recovering() const { return std::holds_alternative<RecoveringRole>(role_); }
  // See raft_recovery.h.
  bool is_confirmed() const { return recovery_.is_confirmed(); }
  bool is_leader() const { return std::holds_alternative<LeaderRole>(role_); }
  bool is_leading() const { return is_leader() && !get_leader_role().transfer; }
  Term get_term() const { return term_; }
  std::optional<ServerId> get_leader() const;
  // Also names the candidate of a transfer's election, which may be this replica.
  std::optional<ServerId> get_expected_leader() const;
  const RaftLog& get_log() const { return log_; }
  LogIndex get_commit_index() const { return commit_index_; }
  // The commit index that a restart would find.
  LogIndex get_durable_commit_index() const { return durable_commit_index_; }
  // The last entry that take_write() has returned.
  LogIndex get_written_index() const { return written_index_; }
  // The last entry that may be written and sent.
  LogIndex get_released_index() const { return is_leader() ? get_leader_role().released_index : log_.get_last_index(); }
  // Requires is_leader(). Returns the index of the first entry of its term.
  LogIndex get_term_start_index() const { return get_leader_role().term_start_index; }
  bool has_lease(Instant now) const {
    return is_leading() && now < contact_time_ + get_usable_lease_duration(options_.lease_duration);
  }
  // On a leader: returns a round whose heartbeats the next take_messages() sends. Once get_confirmed_round() has
  // reached it, no later leader was elected before this call, whatever the clocks show.
  uint64_t request_confirmation();
  uint64_t get_confirmed_round() const { return is_leader() ? get_leader_role().confirmed_round : 0; }
  // Returns the term if this is a confirmed voter that has just heard from its leader. That counts as a contact with
  // it.
  std::optional<Term> attest_term(Instant now);
  // On a leader: the latest time at which it sent an append that a majority has answered.
  Instant get_contact_time() const { return contact_time_; }
  // On a leader: an upper bound of get_contact_time() of every earlier leader, on this clock.
  Instant get_predecessor_contact_time() const { return predecessor_contact_time_; }
  bool is_voter(ServerId server) const { return contains_id(get_configuration().voters(), server); }
  bool has_majority(const std::function<bool(ServerId)>& predicate) const;
  // Whether this replica and `confirmed_followers` are a quorum.
  bool has_quorum_with(std::span<const uint32_t> confirmed_followers) const;
  bool is_majority_full() const;
  // Returns nothing unless this replica leads.
  std::vector<ServerId> list_full_voters(Instant now) const;
  // On a leader: whether `follower` is a member that has answered recently and is not waiting for a snapshot.
  bool is_replicating_to(ServerId follower, Instant now) const;
  // Like is_replicating_to(), and `follower` is confirmed and has what was committed one or two heartbeat intervals
  // ago.
  bool is_caught_up(ServerId follower, Instant now) const;
  // Like is_caught_up(), and `follower` is a voter that is neither slow nor stopping.
  bool is_healthy(ServerId follower, Instant now) const;
  // On a leader: whether `follower` answers its heartbeats in time, and is neither slow, stopping nor full.
  bool accepts_uploads(ServerId follower, Instant now) const;
  bool has_stalled_upload(ServerId follower) const;
  bool is_metadata_member(ServerId server) const { return contains_id(get_configuration().metadata_members(), server); }
  // Whether this replica is a metadata member of `configuration`, or is about to join it as one.
  bool is_metadata_member_in(const proto::Configuration& configuration) const;
  // On a leader: for how long `follower` has not answered in this term. Returns 0 for any other server.
  Duration get_unresponsive_duration(ServerId follower) const;
  // Returns the other servers of the configuration, a voter under removal and the placement, the leader first.
  std::vector<ServerId> list_peers() const;
  proto::ReplicaStatus get_status(Instant now) const;

 private:
  struct PendingWrite {
    Term term = 0;
    LogIndex last_index = 0;
    LogIndex commit_index = 0;
  };
  // The vote of the current term. Not persisted: a replica never votes in the term in which its recovery ends.
  struct Vote {
    ServerId candidate;
    uint64_t candidate_nonce = 0;
    QuorumStatus status = QuorumStatus::kUncounted;
    bool is_unsent = false;
  };
  // What a follower will acknowledge to the leader of the current term.
  struct Acknowledgment {
    uint64_t epoch = 0;
    int64_t sent_at_ns = 0;
    uint64_t round = 0;
    LogIndex matched_index = 0;
    LogIndex reported_index = 0;
    bool is_due = false;
  };

  // These require is_leader(). A call that can change the role invalidates the reference.
  LeaderRole& get_leader_role() { return std::get<LeaderRole>(role_); }
  const LeaderRole& get_leader_role() const { return std::get<LeaderRole>(role_); }
  const FollowerProgress& get_progress(ServerId follower) const { return get_leader_role().followers.at(follower); }

  // raft_node.cc
  bool has_leader() const { return get_leader().has_value(); }
  proto::RaftMessage& add_message(ServerId receiver);
  void discount_stall(Instant now);
  void become_follower(Term term, Instant now);
  void truncate_log_after(LogIndex index);
  void describe_followers(proto::ReplicaStatus& status, Instant now) const;
  const proto::Configuration& get_configuration() const { return log_.get_latest_configuration(); }
  bool is_passive(ServerId voter) const { return !ignores_passive_state_ && get_voter_state(voter).is_passive; }
  VoterState get_voter_state(ServerId voter) const {
    const bool is_passive = contains_id(get_configuration().passive_voters(), voter);
    return {is_passive, contains_id(get_configuration().swapped_voters(), voter),
            !is_passive || !has_fixed_active_voters(get_configuration())};
  }
  Duration generate_duration(Duration maximum) { return Duration(random_() % (maximum.count() + 1)); }

  // raft_restart.cc
  void send_probes(Instant now);
  void answer_probe(ServerId sender, const proto::Probe& probe, Instant now);
  void handle_probe_reply(const proto::RaftMessage& message, Instant now);
  void handle_during_recovery(proto::RaftMessage message);
  proto::ProbeReply describe_log() const;
  std::vector<ServerId> list_awaited_voters(Instant now) const;
  void finish_recovery_if_answered(Instant now);
  void tick_recovery(Instant now);
  void finish_recovery(Instant now);
  void schedule_first_election(const std::optional<proto::RaftMessage>& request, Instant now);
  void block_vote() { vote_ = vote_.value_or(Vote{.candidate = self_}); }
  bool is_sole_leader() const { return is_leader() && get_configuration().voters_size() == 1; }
  void raise_term(Term term);
  void abandon_obsolete_log(Instant now);
  bool accept_lost_voter(const std::vector<ServerId>& lost_servers);

  // raft_election.cc
  void reset_election_deadline(Instant now);
  void tick_election(Instant now);
  QuorumStatus get_vote_status(LogPosition candidate_last) const {
    return recovery_.get_vote_status(candidate_last, get_configuration());
  }
  void start_pre_vote(Instant now);
  void start_election(bool is_transfer, Instant now);
  std::vector<ServerId> list_electors() const;
  bool has_won_election(const CandidateRole& candidate, bool ignores_passive_state) const;
  void request_votes(const CandidateRole& candidate);
  void count_votes(Instant now);
  void handle_vote_request(const proto::RaftMessage& message, Instant now);
  void handle_vote_reply(const proto::RaftMessage& message, Instant now);
  // An uncounted `vote` is a refusal.
  void send_vote_reply(const Vote& vote, bool is_pre_vote, Term request_term, Instant now);

  // raft_follower.cc
  void handle_append(ServerId sender, proto::Append& append, Instant now);
  bool append_entries(proto::Append& append);
  void reject_append(const proto::Append& append);
  proto::AppendReply& add_append_reply();
  void acknowledge_entries();

  // raft_leader.cc
  void become_leader(Instant now);
  void tick_leader(Instant now);
  void synchronize_followers();
  // These return nullptr unless this replica is the leader of `follower`.
  FollowerProgress* find_progress(ServerId follower);
  const FollowerProgress* find_progress(ServerId follower) const;
  void reset_progress(FollowerProgress& progress, LogIndex next_index);
  void record_follower_start(FollowerProgress& progress, uint64_t nonce, Instant now);
  void propose_confirming_entry();
  bool may_confirm(const FollowerProgress& progress) const;
  Instant get_heartbeat_deadline(const FollowerProgress& progress) const;
  void start_requested_round(Instant now);
  LogIndex compute_active_durable_index() const;
  void send_appends(ServerId follower, FollowerProgress& progress, Instant now);
  proto::Append& add_append(ServerId follower, FollowerProgress& progress, Instant now);
  void handle_append_reply(ServerId sender, const proto::AppendReply& reply, Instant now);
  void update_quorum_state(Instant now);
  bool needs_snapshot(const FollowerProgress& progress) const { return progress.next_index <= log_.get_base().index; }
  bool is_responsive(const FollowerProgress& progress, Instant now) const;

  // raft_blob_holders.cc
  bool has_all_blobs(ServerId member, Instant now) const;
  bool is_full(ServerId member, Instant now) const;
  std::vector<ServerId> list_planned_blob_holders() const;
  CopyCount count_planned_copies(Instant now) const;
  std::vector<ServerId> list_incomplete_blob_holders(Instant now) const;
  bool needs_blobs_of(ServerId leaving_member, Instant now) const;
  std::vector<ServerId> list_members_to_demote(Instant now) const;
  void update_metadata_members(proto::Configuration& configuration, Instant now) const;
  void update_new_blob_holders(proto::Configuration& configuration, Instant now) const;
  bool are_roles_outdated(Instant now) const;

  // raft_membership.cc
  void advance_membership(Instant now);
  void propose_configuration(proto::Configuration configuration);
  std::optional<proto::Configuration> plan_configuration(Instant now) const;
  std::optional<proto::Configuration> plan_learner_change(ServerId learner, Instant now) const;
  std::optional<proto::Configuration> plan_voter_removal(ServerId voter, Instant now) const;
  std::optional<proto::Configuration> plan_passive_voters(Instant now) const;
  bool keeps_five_voters() const;
  bool has_surplus_voter() const;
  ServerId select_replaced_voter(const proto::Configuration& configuration) const;
  std::optional<proto::Configuration> plan_surplus_removal(Instant now) const;
  bool may_replace_voter(ServerId voter, ServerId learner, proto::Configuration configuration, Instant now) const;
  bool may_shrink_to(const proto::Configuration& next, Instant now) const;
  bool should_keep_member(ServerId member, Instant now) const;
  bool has_exited(ServerId member) const { return exit_detector_ && exit_detector_(member); }
  bool should_exclude(ServerId follower) const;
  bool should_exclude_voter(ServerId voter) const;
  void promote_elector(const CandidateRole& candidate);
  void activate_voters();
  bool needs_confirmation() const;
  std::optional<ServerId> choose_successor(Instant now) const;
  std::optional<ServerId> find_best_successor(Instant now) const;
  bool can_become_leader(ServerId follower, Instant now) const;
  void transfer_if_unable_to_lead(Instant now);
  void complete_transfer_if_ready(Instant now);

  const ServerId self_;
  const RaftOptions options_;
  std::mt19937_64 random_;
  std::vector<proto::RaftMessage> messages_;
  RaftPlacement placement_;
  bool sole_voter_may_grow_ = true;
  bool is_membership_frozen_ = false;
  std::function<bool(const proto::Configuration&)> removal_guard_;
  std::function<LogIndex(ServerId)> send_limit_;
  std::function<bool(ServerId)> exit_detector_;
  bool is_stopping_ = false;
  bool is_full_ = false;
  bool declines_leadership_ = false;
  bool is_slow_ = false;
  bool avoids_leadership_ = false;
  bool has_stalled_upload_ = false;
  bool may_lack_blobs_ = false;
  Instant last_tick_time_;
  Instant last_input_time_;

  RaftRole role_;
  Term term_;
  RaftLog log_;
  LogIndex commit_index_;
  LogIndex replicated_index_ = 0;

  Term written_term_;
  Term durable_term_;
  LogIndex written_index_;
  LogIndex durable_index_;
  LogIndex durable_commit_index_;
  Instant disk_progress_time_;  // When a write was last confirmed, or none was pending.
  bool is_commit_write_requested_ = false;
  std::deque<PendingWrite> pending_writes_;

  RaftRecovery recovery_;
  std::optional<ServerId> lost_voter_;        // One of two voters, from force_recovery() until there is a leader.
  bool ignores_passive_state_ = false;        // Likewise, after the loss of an active voter.
  std::map<ServerId, uint64_t> peer_nonces_;  // From the last probe or unconfirmed vote of each peer.

  std::optional<Vote> vote_;
  Acknowledgment acknowledgment_;
  bool has_diverged_ = false;

  // These times outlast the role that has set them.
  Instant issued_lease_expiry_;
  Instant leader_contact_time_;  // When this replica last led, accepted an append, attested its term or was recovering.
  Instant contact_time_;
  Instant predecessor_contact_time_;
  Instant next_transfer_time_;
  Instant election_deadline_;
  int election_round_count_ = 0;
};

}  // namespace hlfs
