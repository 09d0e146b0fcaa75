// The quorum rule for votes, commits, heartbeat rounds and leases.
//
// Invariant: while at most one disk is old, every quorum contains a majority of intact disks. A restarted voter is
// unconfirmed, since it may have that disk, so a quorum that needs unconfirmed voters has one member more. Their
// replies count only for what began after their start. Otherwise two disks that were old at different times could be in
// one quorum. journal/five-voters.md has the counterexamples of the weaker rules.
//
// Invariant: every quorum contains two voters that are not passive, and so one that answers the probe of any other.
// Two confirmed voters of three active ones therefore intersect every other quorum, and the third member of their own
// may be unconfirmed.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>

namespace hlfs {

// How the reply of a voter counts.
enum class QuorumStatus : uint8_t { kUncounted, kUnconfirmed, kConfirmed };

constexpr int kActiveVotersPerQuorum = 2;

// See Configuration.
struct VoterState {
  bool is_passive = false;
  bool is_swapped = false;
  bool needs_confirmation = true;  // False for a passive voter if has_fixed_active_voters().
};

class QuorumCounter {
 public:
  // Call once for each voter of the configuration.
  void add_voter(QuorumStatus status, VoterState state = {}) {
    if (status == QuorumStatus::kUnconfirmed && !state.needs_confirmation) status = QuorumStatus::kConfirmed;
    all_voters_.add_voter(status);
    if (!state.is_swapped) staying_voters_.add_voter(status);
    has_passive_voter_ |= state.is_passive;
    active_count_ += !state.is_passive && status != QuorumStatus::kUncounted ? 1 : 0;
  }
  bool has_quorum() const {
    if (has_passive_voter_ && active_count_ < kActiveVotersPerQuorum) return false;
    return all_voters_.has_intact_majority() || staying_voters_.has_intact_majority();
  }

 private:
  struct Counts {
    void add_voter(QuorumStatus status) {
      ++voter_count;
      confirmed_count += status == QuorumStatus::kConfirmed ? 1 : 0;
      unconfirmed_count += status == QuorumStatus::kUnconfirmed ? 1 : 0;
    }
    bool has_intact_majority() const {
      const int intact_count = confirmed_count + (unconfirmed_count > 0 ? unconfirmed_count - 1 : 0);
      return 2 * intact_count > voter_count;
    }

    int voter_count = 0;
    int confirmed_count = 0;
    int unconfirmed_count = 0;
  };

  Counts all_voters_;
  Counts staying_voters_;
  bool has_passive_voter_ = false;
  int active_count_ = 0;
};

// The log indexes, rounds or send times for which the replies of one voter count. Both limits are inclusive.
template <class Value>
struct AcknowledgedRange {
  QuorumStatus status = QuorumStatus::kUncounted;
  Value first{};  // Ignored for a confirmed voter.
  Value last{};
  VoterState state;

  QuorumStatus get_status(Value value) const {
    return value <= last && (status == QuorumStatus::kConfirmed || value >= first) ? status : QuorumStatus::kUncounted;
  }
};

// Returns the highest value that a quorum has acknowledged, and at least `minimum`. `get_range` returns the
// AcknowledgedRange of an element of `voters`.
template <class Value, class Voters, class GetRange>
Value compute_quorum_value(const Voters& voters, Value minimum, GetRange get_range) {
  boost::container::small_vector<AcknowledgedRange<Value>, 8> ranges;
  for (const auto voter : voters) ranges.push_back(get_range(voter));
  Value result = minimum;
  for (const AcknowledgedRange<Value>& candidate : ranges) {
    if (candidate.last <= result) continue;
    QuorumCounter counter;
    for (const AcknowledgedRange<Value>& range : ranges)
      counter.add_voter(range.get_status(candidate.last), range.state);
    if (counter.has_quorum()) result = candidate.last;
  }
  return result;
}

}  // namespace hlfs
