#include "daemon/latency_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "cluster_map/map_queries.h"
#include "cluster_map/methods.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

// The interval is random, so that the rounds do not lock to a periodic stall.
constexpr Duration kMeanRoundInterval = 250ms;
constexpr size_t kProbesPerRound = 2;
constexpr Duration kMinimumWindowDuration = 1s - kMeanRoundInterval / 2;
constexpr Duration kProbeTimeout = 2s;
constexpr Duration kPeerReportLifetime = 3s;

// From a late round on, the wakeups are sampled densely, until two windows have means below this delay.
constexpr Duration kElevatedWakeupDelay = 3ms;
constexpr Duration kWakeupSampleInterval = 5ms;
constexpr Duration kWakeupWindowDuration = 250ms;
// If all servers become slow together, older reports would make each of them an outlier.
constexpr Duration kWakeupReportLifetime = 250ms;  // In addition to the window.

}  // namespace

LatencyMonitor::LatencyMonitor(Runtime& runtime, RpcEndpoint& rpc, MapCache& maps, ReplicaHost& host, ServerId id)
    : runtime_(runtime), rpc_(rpc), maps_(maps), host_(host), id_(id) {
  rpc.register_handler(kGetLatenciesMethod, [this](const proto::GetLatenciesRequest& request, IncomingCall call) {
    SlowServers& slow_servers = maps_.get_slow_servers();
    if (request.has_slow_server())
      slow_servers.record_announcement(ServerId{request.slow_server()}, runtime_.get_time());
    proto::GetLatenciesReply reply;
    *reply.mutable_latencies() = own_latencies_;
    slow_servers.add_announced_servers(*reply.mutable_slow_servers(), runtime_.get_time());
    call.send_reply(reply);
  });
  tasks_.spawn(run_probe_rounds());
}

Task<> LatencyMonitor::run_probe_rounds() {
  Instant window_end_time = runtime_.get_time();
  for (size_t probe_count = 0;;) {
    const Duration interval = kMeanRoundInterval / 2 + runtime_.generate_delay(kMeanRoundInterval);
    const auto round = std::make_shared<ProbeRound>(ProbeRound{runtime_.get_time() + interval});
    co_await sleep_for(runtime_, interval);
    if (wakeup_sampler_.empty()) {
      const Duration delay = runtime_.get_time() - round->due_time;
      own_latencies_.set_wakeup_ns(std::clamp<Duration>(delay, 1ns, kElevatedWakeupDelay).count());
      if (delay >= kElevatedWakeupDelay) wakeup_sampler_.spawn(sample_wakeups(round->due_time));
    }
    if (runtime_.get_time() >= window_end_time) {
      finish_window();
      window_end_time = runtime_.get_time() + kMinimumWindowDuration;
    }
    ++window_.round_count;
    if (rpc_.get_admission_bytes() > 0) ++window_.busy_round_count;
    for (size_t index = 0; index < std::min(kProbesPerRound, peers_.size()); ++index) {
      tasks_.spawn(probe_peer(peers_[probe_count++ % peers_.size()], round));
    }
  }
}

Task<> LatencyMonitor::probe_peer(ServerId peer, std::shared_ptr<ProbeRound> round) {
  const ClusterMapHandle map = maps_.get_map();
  const proto::ServerRecord* record = find_server(*map, peer);
  if (record == nullptr) co_return;
  proto::GetLatenciesRequest request;
  if (is_slow_) request.set_slow_server(id_);
  const Result<proto::GetLatenciesReply> reply =
      co_await rpc_.call(record->address(), kGetLatenciesMethod, request, {.timeout = kProbeTimeout});
  if (!reply) co_return;
  peer_reports_[peer] = {reply->latencies(), runtime_.get_time()};
  for (const uint32_t server : reply->slow_servers())
    maps_.get_slow_servers().record_report(ServerId{server}, runtime_.get_time());
  if (!round || std::exchange(round->is_answered, true)) co_return;
  ++window_.answered_round_count;
  window_.total_reply_latency += runtime_.get_time() - round->due_time;
}

Task<> LatencyMonitor::sample_wakeups(Instant due_time) {
  Instant start_time = due_time;
  Duration previous_delay = kElevatedWakeupDelay;
  double delay_integral = 0;  // An event that arrives during a stall waits for half of it on average.
  while (true) {
    const Instant now = runtime_.get_time();
    delay_integral += to_seconds(now - due_time) * to_seconds(now - due_time + kWakeupSampleInterval) / 2;
    if (const Duration duration = now - start_time; duration >= kWakeupWindowDuration) {
      const auto delay =
          std::chrono::duration_cast<Duration>(1s * std::exchange(delay_integral, 0) / to_seconds(duration));
      start_time = now;
      // A window can lie between two stalls.
      const Duration recent_delay = std::max(delay, std::exchange(previous_delay, delay));
      own_latencies_.set_wakeup_ns(std::max<int64_t>(recent_delay.count(), 1));
      // A window can also be one stall, which has delayed the reports too.
      detector_.add_wakeup_window(delay, duration, list_peer_latencies(duration + kWakeupReportLifetime), activity_,
                                  now);
      apply_slowness();
      if (recent_delay < kElevatedWakeupDelay) co_return;
    }
    due_time = now + kWakeupSampleInterval;
    co_await sleep_for(runtime_, kWakeupSampleInterval);
  }
}

std::vector<proto::ServerLatencies> LatencyMonitor::list_peer_latencies(Duration maximum_age) const {
  std::vector<proto::ServerLatencies> latencies;
  for (const auto& [peer, report] : peer_reports_) {
    if (report.receive_time + maximum_age >= runtime_.get_time()) latencies.push_back(report.latencies);
  }
  return latencies;
}

void LatencyMonitor::update_own_latencies() {
  const SyncStatistics syncs = host_.get_sync_statistics();
  const SyncStatistics previous = std::exchange(previous_syncs_, syncs);
  own_latencies_.set_sync_ns((syncs.total_duration - previous.total_duration).count() /
                             std::max<int64_t>(syncs.finished_count - previous.finished_count, 1));
  own_latencies_.set_reply_ns(window_.total_reply_latency.count() / std::max(window_.answered_round_count, 1));
}

void LatencyMonitor::finish_window() {
  update_own_latencies();
  activity_ = {.is_busy = 2 * window_.busy_round_count >= window_.round_count};
  window_ = {};
  std::set<uint32_t> peers;
  for (const ShardId shard : host_.list_replicas()) {
    const proto::ReplicaStatus replica = *host_.get_status(shard);
    peers.insert(replica.voters().begin(), replica.voters().end());
    activity_.is_importing |= replica.is_importing();
  }
  peers.erase(id_);
  peers_ = std::vector<ServerId>(peers.begin(), peers.end());

  detector_.add_window(own_latencies_, list_peer_latencies(kPeerReportLifetime), activity_, runtime_.get_time());
  if (is_slow_ && detector_.is_slow()) announce_slowness();
  apply_slowness();
}

void LatencyMonitor::apply_slowness() {
  if (std::exchange(is_slow_, detector_.is_slow()) == detector_.is_slow()) return;
  host_.set_slow(is_slow_);
  if (!is_slow_) return spdlog::info("this server is no longer slower than its peers");
  count_event<"server.slowness_detected">();
  spdlog::warn("this server is slower than its peers, and transfers its leaderships: {}",
               detector_.get_report().ShortDebugString());
  announce_slowness();
}

void LatencyMonitor::announce_slowness() {
  for (const ServerId peer : peers_) tasks_.spawn(probe_peer(peer, nullptr));
}

}  // namespace hlfs
