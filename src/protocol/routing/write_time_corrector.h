// A client stamps its buffered writes itself, and its clocks can stop in a pause. A stamp is proven once a later
// request has found the clock current. The others move to the time at which a lag is detected, because a write must not
// seem older than it is. See journal/bugs/paused-writer-gets-early-mtime.md.
#pragma once

#include <deque>

#include "common/time.h"

namespace hlfs {

// A clock that is behind the cluster's by less counts as current.
inline constexpr Duration kClockLagTolerance = 100ms;

// Performs no I/O. `local_time` and `request_time` are from the client's HybridClock.
class WriteTimeCorrector {
 public:
  // Call it before the clock observes `wall_time`, which a server has sent. Returns whether the clock is current.
  bool check_clock(Timestamp local_time, Timestamp wall_time);
  // The same for the reply to a request.
  void record_reply(Timestamp request_time, Timestamp local_time, Timestamp wall_time);
  // Never reverses the order of two stamps.
  Timestamp correct_time(Timestamp write_time) const;

 private:
  // The stamps in (begin, end) become `end`.
  struct Correction {
    Timestamp begin = 0;
    Timestamp end = 0;
  };

  Timestamp proven_time_ = 0;
  Duration sample_error_{};  // The round trip of the latest reply, by which the clock can lag without a pause.
  std::deque<Correction> corrections_;
};

}  // namespace hlfs
