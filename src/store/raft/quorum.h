// The quorum rule for votes, commits, heartbeat rounds and leases.
//
// Invariant: while at most one disk is old, every quorum contains a majority of intact disks. A restarted voter is
// unconfirmed, since it may have that disk, so a quorum that needs unconfirmed voters has one member more. Their
// replies count only for what began after their start. Otherwise two disks that were old at different times could be in
// one quorum. journal/five-voters.md has the counterexamples of the weaker rules.
#pragma once

#include <boost/container/small_vector.hpp>
#include <cstdint>

namespace hlfs {

// How the reply of a voter counts.
enum class QuorumStatus : uint8_t { kUncounted, kUnconfirmed, kConfirmed };

class QuorumCounter {
 public:
  // Call once for each voter of the configuration.
  void add_voter(QuorumStatus status) {
    ++voter_count_;
    confirmed_count_ += status == QuorumStatus::kConfirmed ? 1 : 0;
    unconfirmed_count_ += status == QuorumStatus::kUnconfirmed ? 1 : 0;
  }
  bool has_quorum() const {
    const int intact_count = confirmed_count_ + (unconfirmed_count_ > 0 ? unconfirmed_count_ - 1 : 0);
    return 2 * intact_count > voter_count_;
  }

 private:
  int voter_count_ = 0;
  int confirmed_count_ = 0;
  int unconfirmed_count_ = 0;
};

// The log indexes, rounds or send times for which the replies of one voter count. Both limits are inclusive.
template <class Value>
struct AcknowledgedRange {
  QuorumStatus status = QuorumStatus::kUncounted;
  Value first{};  // Ignored for a confirmed voter.
  Value last{};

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
    for (const AcknowledgedRange<Value>& range : ranges) counter.add_voter(range.get_status(candidate.last));
    if (counter.has_quorum()) result = candidate.last;
  }
  return result;
}

}  // namespace hlfs
