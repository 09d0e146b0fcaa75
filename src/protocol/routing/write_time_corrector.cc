#include "routing/write_time_corrector.h"

#include <algorithm>

namespace hlfs {
namespace {

constexpr size_t kMaximumCorrectionCount = 16;
// A slower reply has waited at its server, which does not make its wall time older.
constexpr Duration kMaximumSampleError = 400ms;

}  // namespace

bool WriteTimeCorrector::check_clock(Timestamp local_time, Timestamp wall_time) {
  if (Duration(wall_time - local_time) <= sample_error_ + kClockLagTolerance) return true;
  if (corrections_.size() == kMaximumCorrectionCount) corrections_.pop_front();
  corrections_.push_back({proven_time_, wall_time});
  return false;
}

void WriteTimeCorrector::record_reply(Timestamp request_time, Timestamp local_time, Timestamp wall_time) {
  if (check_clock(local_time, wall_time)) proven_time_ = std::max(proven_time_, request_time);
  sample_error_ = std::clamp<Duration>(Duration(local_time - request_time), 0s, kMaximumSampleError);
}

Timestamp WriteTimeCorrector::correct_time(Timestamp write_time) const {
  for (const Correction& correction : corrections_) {
    if (write_time > correction.begin) write_time = std::max(write_time, correction.end);
  }
  return write_time;
}

}  // namespace hlfs
