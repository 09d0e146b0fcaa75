// Measures a server's reply, sync and wakeup latencies, and exchanges them with the other members of its groups. While
// it is an outlier, its replicas avoid leadership and it announces that to those members.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "daemon/slowness_detector.h"
#include "replication/replica_host.h"
#include "routing/map_cache.h"

namespace hlfs {

// The references must outlive it, and `rpc` must deliver no request after its destruction.
class LatencyMonitor {
 public:
  LatencyMonitor(Runtime& runtime, RpcEndpoint& rpc, MapCache& maps, ReplicaHost& host, ServerId id);

  const SlownessDetector& get_detector() const { return detector_; }

 private:
  // Probes of several peers. Only the first reply counts, so that a slow peer does not make this server look slow.
  struct ProbeRound {
    Instant due_time;  // The latency counts from here, and so includes a stall of this process.
    bool is_answered = false;
  };
  struct Window {
    int round_count = 0;
    int busy_round_count = 0;
    int answered_round_count = 0;
    Duration total_reply_latency{};
  };
  struct PeerReport {
    proto::ServerLatencies latencies;
    Instant receive_time;
  };

  Task<> run_probe_rounds();
  // `round` may be null.
  Task<> probe_peer(ServerId peer, std::shared_ptr<ProbeRound> round);
  // Follows a late wakeup, which was scheduled for `due_time`.
  Task<> sample_wakeups(Instant due_time);
  std::vector<proto::ServerLatencies> list_peer_latencies(Duration maximum_age) const;
  void update_own_latencies();
  void finish_window();
  // Follows each input of the detector.
  void apply_slowness();
  void announce_slowness();

  Runtime& runtime_;
  RpcEndpoint& rpc_;
  MapCache& maps_;
  ReplicaHost& host_;
  ServerId id_;
  std::vector<ServerId> peers_;
  std::map<ServerId, PeerReport> peer_reports_;
  Window window_;
  SyncStatistics previous_syncs_;
  proto::ServerLatencies own_latencies_;  // Of the latest finished window.
  ServerActivity activity_;               // The same.
  SlownessDetector detector_;
  bool is_slow_ = false;  // As last applied.
  TaskScope wakeup_sampler_;
  TaskScope tasks_;
};

}  // namespace hlfs
