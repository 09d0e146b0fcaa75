#include "daemon/slowness_detector.h"

#include <algorithm>
#include <vector>

namespace hlfs {
namespace {

// The limit of a latency is this multiple of the peers' median, plus a margin.
constexpr int kOutlierFactor = 4;
constexpr Duration kReplyMargin = 10ms;
constexpr Duration kSyncMargin = 4ms;
constexpr Duration kLoadedMargin = 40ms;
constexpr Duration kWakeupMargin = 8ms;
constexpr Duration kImportWakeupMargin = 16ms;

constexpr size_t kRequiredOutlierCount = 5;
constexpr size_t kToleratedElevatedCount = 2;
// One stall of any duration fills one wakeup window, and its backlog perhaps a second one.
constexpr int kRequiredStalledCount = 3;
constexpr Duration kRequiredStalledDuration = 1s;
constexpr Duration kMaximumStallGap = 300ms;  // One window can lie between two stalls.
// A server that is slow again within the maximum, perhaps only as a leader, stays slow for twice as long.
constexpr Duration kMinimumHoldDuration = 15s;
constexpr Duration kMaximumHoldDuration = 16min;

// Returns the upper median of the measured values, or 0 if there are fewer than two.
int64_t compute_median(std::span<const proto::ServerLatencies> peers,
                       int64_t (proto::ServerLatencies::*get_value)() const) {
  std::vector<int64_t> values;
  for (const proto::ServerLatencies& peer : peers) {
    if ((peer.*get_value)() > 0) values.push_back((peer.*get_value)());
  }
  std::ranges::sort(values);
  return values.size() < 2 ? 0 : values[values.size() / 2];
}

double compute_limit_ratio(int64_t own_ns, int64_t median_ns, Duration margin) {
  return median_ns == 0 ? 0 : to_seconds(Duration(own_ns)) / to_seconds(kOutlierFactor * Duration(median_ns) + margin);
}

Duration get_wakeup_margin(ServerActivity activity) {
  return activity.is_importing ? kImportWakeupMargin : kWakeupMargin;
}

}  // namespace

void SlownessDetector::add_wakeup_window(Duration delay, Duration duration,
                                         std::span<const proto::ServerLatencies> peers, ServerActivity activity,
                                         Instant now) {
  const int64_t median_ns = compute_median(peers, &proto::ServerLatencies::wakeup_ns);
  if (compute_limit_ratio(delay.count(), median_ns, get_wakeup_margin(activity)) <= 1) return;
  if (now - duration > stalls_.end_time + kMaximumStallGap) stalls_ = {.start_time = now - duration};
  stalls_.end_time = now;
  ++stalls_.window_count;
  if (is_slow_ || stalls_.window_count < kRequiredStalledCount || now - stalls_.start_time < kRequiredStalledDuration)
    return;
  report_.mutable_own()->set_wakeup_ns(delay.count());
  report_.mutable_peers()->set_wakeup_ns(median_ns);
  set_slow(now);
}

void SlownessDetector::set_slow(Instant now) {
  if (now - change_time_ > kMaximumHoldDuration) hold_duration_ = 0s;
  hold_duration_ = std::clamp(2 * hold_duration_, kMinimumHoldDuration, kMaximumHoldDuration);
  is_slow_ = true;
  change_time_ = now;
}

void SlownessDetector::add_window(const proto::ServerLatencies& own, std::span<const proto::ServerLatencies> peers,
                                  ServerActivity activity, Instant now) {
  proto::ServerLatencies median;
  median.set_reply_ns(compute_median(peers, &proto::ServerLatencies::reply_ns));
  median.set_sync_ns(compute_median(peers, &proto::ServerLatencies::sync_ns));
  median.set_wakeup_ns(compute_median(peers, &proto::ServerLatencies::wakeup_ns));
  const double reply_ratio = compute_limit_ratio(
      own.reply_ns(), median.reply_ns(), activity.is_importing || activity.is_busy ? kLoadedMargin : kReplyMargin);
  const double sync_ratio =
      compute_limit_ratio(own.sync_ns(), median.sync_ns(), activity.is_importing ? kLoadedMargin : kSyncMargin);
  // It only prolongs the state. One stall raises it in this window and the reply latency in the next.
  const double wakeup_ratio =
      is_slow_ ? compute_limit_ratio(own.wakeup_ns(), median.wakeup_ns(), get_wakeup_margin(activity)) : 0;
  const double ratio = std::max({reply_ratio, sync_ratio, wakeup_ratio});
  (outlier_windows_ <<= 1).set(0, ratio > 1);
  (elevated_windows_ <<= 1).set(0, ratio > 0.5);
  if (ratio > 1) {
    *report_.mutable_own() = own;
    *report_.mutable_peers() = median;
  }

  if (!is_persistently_slow_ && outlier_windows_.count() >= kRequiredOutlierCount) {
    if (!is_slow_) set_slow(now);
    is_persistently_slow_ = true;
  } else if (is_slow_ && now - change_time_ >= hold_duration_ && elevated_windows_.count() <= kToleratedElevatedCount) {
    is_slow_ = is_persistently_slow_ = false;
    change_time_ = now;
  }
}

}  // namespace hlfs
