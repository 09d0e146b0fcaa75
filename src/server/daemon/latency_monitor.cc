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

}  // namespace

LatencyMonitor::LatencyMonitor(Runtime& runtime, RpcEndpoint& rpc, MapCache& maps, ReplicaHost& host, ServerId id)
    : runtime_(runtime), rpc_(rpc), maps_(maps), host_(host), id_(id) {
  rpc.register_handler(kGetLatenciesMethod,
                       [this](const auto& /*request*/, IncomingCall call) { call.send_reply(own_latencies_); });
  tasks_.spawn(run_probe_rounds());
}

Task<> LatencyMonitor::run_probe_rounds() {
  Instant window_end_time = runtime_.get_time();
  for (size_t probe_count = 0;;) {
    const Duration interval = kMeanRoundInterval / 2 + runtime_.generate_delay(kMeanRoundInterval);
    const auto round = std::make_shared<ProbeRound>(ProbeRound{runtime_.get_time() + interval});
    co_await sleep_for(runtime_, interval);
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
  const proto::GetLatenciesRequest request;
  const Result<proto::ServerLatencies> latencies =
      co_await rpc_.call(record->address(), kGetLatenciesMethod, request, {.timeout = kProbeTimeout});
  if (!latencies) co_return;
  peer_reports_[peer] = {*latencies, runtime_.get_time()};
  if (std::exchange(round->is_answered, true)) co_return;
  ++window_.answered_round_count;
  window_.total_reply_latency += runtime_.get_time() - round->due_time;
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
  ServerActivity activity{.is_busy = 2 * window_.busy_round_count >= window_.round_count};
  window_ = {};
  std::set<uint32_t> peers;
  for (const ShardId shard : host_.list_replicas()) {
    const proto::ReplicaStatus replica = *host_.get_status(shard);
    peers.insert(replica.voters().begin(), replica.voters().end());
    activity.is_importing |= replica.is_importing();
  }
  peers.erase(id_);
  peers_ = std::vector<ServerId>(peers.begin(), peers.end());

  const Instant now = runtime_.get_time();
  std::erase_if(peer_reports_, [&](const auto& item) { return item.second.receive_time + kPeerReportLifetime < now; });
  std::vector<proto::ServerLatencies> peer_latencies;
  peer_latencies.reserve(peer_reports_.size());
  for (const auto& [peer, report] : peer_reports_) peer_latencies.push_back(report.latencies);
  const bool was_slow = detector_.is_slow();
  detector_.add_window(own_latencies_, peer_latencies, activity, now);
  if (detector_.is_slow() == was_slow) return;
  host_.set_slow(detector_.is_slow());
  if (was_slow) return spdlog::info("this server is no longer slower than its peers");
  count_event<"server.slowness_detected">();
  spdlog::warn("this server is slower than its peers, and transfers its leaderships: {}",
               detector_.get_report().ShortDebugString());
}

}  // namespace hlfs
