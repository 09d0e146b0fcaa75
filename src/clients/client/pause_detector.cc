#include "client/pause_detector.h"

namespace hlfs {
namespace {

// A writer sends no probe for this long after a reply, nor for a multiple of a slow probe's duration.
constexpr Duration kReplyLifetime = 50ms;
constexpr int kLifetimePerProbeDuration = 10;
// Covers a new connection.
constexpr Duration kProbeTimeout = 250ms;
// Far below the time by which a delegation outlasts its holder's reliance on it.
constexpr Duration kMinimumPause = 1s;

}  // namespace

void PauseDetector::record_reply(Instant request_time, const proto::ShardReply& reply) {
  if (reply.wall_time() == 0) return;
  const Instant now = runtime_.get_time();
  const Duration pause = wall_time_ == 0 ? 0s : Duration(reply.wall_time() - wall_time_) - (now - request_time_);
  request_time_ = request_time;
  wall_time_ = reply.wall_time();
  if (pause >= kMinimumPause && on_pause_) on_pause_(pause);
  // A deposed leader may have been paused with this client.
  if (reply.may_be_outdated()) return;
  shard_ = ShardId{reply.shard()};
  reply_time_ = now;
  closed_connection_count_ = rpc_.get_closed_connection_count();
  has_probe_failed_ = false;
  if (request_time >= unchecked_time_) unchecked_time_.reset();
}

Task<> PauseDetector::check_for_pause() {
  const Duration lifetime = std::max(kReplyLifetime, kLifetimePerProbeDuration * probe_duration_);
  // A home closes the connection of a holder that does not answer its recalls.
  const bool is_reply_recent =
      runtime_.get_time() < reply_time_ + lifetime && closed_connection_count_ == rpc_.get_closed_connection_count();
  if (is_reply_recent) {
    unchecked_time_ = runtime_.get_time();
    if (!timer_.is_running()) timer_.start(lifetime, [this] { start_probe_unless_checked(); });
    co_return;
  }
  if (probe_.empty()) probe_.spawn(send_probe());
  if (!has_probe_failed_) co_await probe_.wait_until_empty();
}

Task<> PauseDetector::probe_for_pause() { return has_probe_failed_ ? check_for_pause() : send_probe(); }

void PauseDetector::start_probe_unless_checked() {
  if (unchecked_time_ && probe_.empty()) probe_.spawn(send_probe());
}

Task<> PauseDetector::send_probe() {
  const Instant start_time = runtime_.get_time();
  ShardCall call = router_.make_call(kProbeTimeout);
  call.request.mutable_ping()->set_confirms_term(true);
  has_probe_failed_ = !co_await router_.call_shard(shard_, call);
  if (!has_probe_failed_) probe_duration_ = runtime_.get_time() - start_time;
}

}  // namespace hlfs
