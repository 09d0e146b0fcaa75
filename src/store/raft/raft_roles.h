// The state that a RaftNode has in only one of its roles. A change of the role discards it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <variant>

#include "common/ids.h"
#include "common/time.h"
#include "proto/raft.pb.h"
#include "raft/quorum.h"

namespace hlfs {

// The role after every start. The replica neither votes nor accepts entries, and its log does not change.
struct RecoveringRole {
  std::optional<proto::RaftMessage> postponed_vote_request;
};

// Also the role of a learner.
struct FollowerRole {
  std::optional<ServerId> leader;
  std::optional<ServerId> transfer_candidate;
  bool needs_snapshot = false;
  bool stops_as_voter = false;  // See Append.keeps_stopping_voter.
};

struct CandidateRole {
  bool is_pre_vote = false;
  bool is_transfer = false;
  std::map<ServerId, QuorumStatus> votes;
  std::map<ServerId, uint64_t> peer_nonces;  // Of starts that are known to precede this election.
};

// A start of a follower, with the first entry, round and send time after the leader has learned of it.
struct FollowerStart {
  uint64_t nonce = 0;
  LogIndex first_index = 0;
  uint64_t first_round = 0;
  Instant first_send_time;
};

// What a leader knows about a follower.
struct FollowerProgress {
  QuorumStatus status = QuorumStatus::kConfirmed;  // Of its latest reply.
  FollowerStart start;                             // Each change begins a new epoch.
  uint64_t epoch = 0;
  LogIndex next_index = 1;
  LogIndex durable_index = 0;
  uint64_t acknowledged_offset = 0;  // The log offset at which the entries in flight begin.
  Instant acknowledged_send_time = Instant::min();
  uint64_t acknowledged_round = 0;
  Instant heartbeat_time;
  bool needs_heartbeat = true;
  bool is_full = false;
  bool declines_leadership = false;
  bool is_stopping = false;
  bool is_slow = false;
  bool avoids_leadership = false;  // Also if is_slow.
  bool has_stalled_upload = false;
  bool may_lack_blobs = false;
  Duration unresponsive_duration{};  // Counted in ticks, so that a stall of the leader adds nothing.
};

struct LeaderRole {
  struct Transfer {
    ServerId target;
    Instant deadline;
  };

  std::map<ServerId, FollowerProgress> followers;  // The other voters and learners of the latest configuration.
  uint64_t last_epoch = 0;
  LogIndex term_start_index = 0;
  LogIndex released_index = 0;
  // Two samples of the commit index, heartbeat_interval apart. A follower that stores the older one has caught up.
  LogIndex sampled_commit_index = 0;
  LogIndex catch_up_index = 0;
  Instant next_sample_time;
  // Two samples of the last entry on two active voters, one tick apart. Passive voters are sent the older one.
  LogIndex sampled_active_index = 0;
  LogIndex passive_send_index = 0;
  Duration commit_stall_duration{};  // For which a released entry has waited without any commit, counted in ticks.
  // confirmed_round <= started_round <= requested_round <= started_round + 1.
  uint64_t requested_round = 0;
  uint64_t started_round = 0;
  uint64_t confirmed_round = 0;
  Instant quorum_deadline;
  std::optional<Transfer> transfer;
};

using RaftRole = std::variant<RecoveringRole, FollowerRole, CandidateRole, LeaderRole>;

}  // namespace hlfs
