#include "monitoring/metrics_format.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>

namespace hlfs {
namespace {

using prometheus::MetricType;
using Labels = std::vector<prometheus::ClientMetric::Label>;

class MetricSet {
 public:
  void add_gauge(const char* name, const char* help, double value, Labels labels = {}) {
    add_metric(name, help, MetricType::Gauge, std::move(labels)).gauge.value = value;
  }

  void add_counters(const char* name, const char* help, const char* label, const auto& counts) {
    for (const proto::NamedCount& entry : counts) {
      add_metric(name, help, MetricType::Counter, {{label, entry.name()}}).counter.value = entry.count();
    }
  }

  prometheus::ClientMetric& add_metric(const char* name, const char* help, MetricType type, Labels labels) {
    auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
    if (family == families_.end()) family = families_.insert(family, {name, help, type});
    prometheus::ClientMetric& metric = family->metric.emplace_back();
    metric.label = std::move(labels);
    return metric;
  }

  std::string serialize() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

Labels make_shard_labels(uint32_t shard) {
  return {{"shard", ShardId{shard} == kMapShard ? "map" : std::to_string(shard)}};
}

Labels add_label(Labels labels, const char* name, std::string value) {
  labels.push_back({name, std::move(value)});
  return labels;
}

void add_latency(MetricSet& set, const proto::OperationLatency& latency) {
  auto& histogram = set.add_metric("hlfs_request_duration_seconds", "Time from a request's arrival to its reply.",
                                   MetricType::Histogram, {{"operation", latency.operation()}})
                        .histogram;
  histogram.sample_count = latency.count();
  histogram.sample_sum = latency.total_seconds();
  for (const proto::LatencyBucket& bucket : latency.buckets()) {
    histogram.bucket.push_back({bucket.cumulative_count(), to_seconds(Duration(bucket.upper_bound_ns()))});
  }
  histogram.bucket.push_back({latency.count(), std::numeric_limits<double>::infinity()});
}

void add_replica(MetricSet& set, const proto::ReplicaStatus& replica) {
  const Labels shard = make_shard_labels(replica.shard());
  set.add_gauge("hlfs_replica_leader", "1 if the replica leads its group.", replica.role() == proto::REPLICA_LEADER,
                shard);
  set.add_gauge("hlfs_replica_recovering", "1 while the replica waits for its peers after a restart.",
                replica.role() == proto::REPLICA_RECOVERING, shard);
  set.add_gauge("hlfs_replica_blocked", "1 if the replica cannot make progress.", !replica.blocked_reason().empty(),
                shard);
  set.add_gauge("hlfs_replica_term", "The Raft term.", replica.term(), shard);
  set.add_gauge("hlfs_replica_applied_index", "The last applied log entry.", replica.applied_index(), shard);
  set.add_gauge("hlfs_replica_damaged_blobs", "Blobs without a good copy.", replica.damaged_blob_count(), shard);
  set.add_gauge("hlfs_replica_missing_blobs", "Blobs that the replica is fetching again.", replica.missing_blob_count(),
                shard);
  set.add_gauge("hlfs_replica_misplaced_blobs", "Blobs that are moving between the server's disks.",
                replica.misplaced_blob_count(), shard);
  for (const proto::FollowerStatus& follower : replica.followers()) {
    const Labels labels = add_label(shard, "follower", std::to_string(follower.server()));
    set.add_gauge("hlfs_replication_lag_entries", "Committed entries that the follower has not acknowledged.",
                  follower.lag_entry_count(), labels);
    set.add_gauge("hlfs_follower_caught_up", "1 if the follower answers and is at most one heartbeat behind.",
                  follower.is_responsive() && follower.is_caught_up(), labels);
  }
}

void add_disk(MetricSet& set, const proto::DiskStatus& disk) {
  const std::string quoted_path = fmt::format("{:?}", disk.path());  // A label must be valid UTF-8.
  const Labels labels{{"directory", disk.path().empty() ? "data" : quoted_path.substr(1, quoted_path.size() - 2)}};
  set.add_gauge("hlfs_directory_failed", "1 while the directory is unavailable.", !disk.failure().empty(), labels);
  set.add_gauge("hlfs_directory_capacity_bytes", "The size of the directory's disk.", disk.capacity_bytes(), labels);
  set.add_gauge("hlfs_directory_available_bytes", "Its free space outside the reserve.", disk.available_bytes(),
                labels);
  set.add_gauge("hlfs_directory_available_inodes", "Its free inodes outside the reserve.", disk.available_inode_count(),
                labels);
  set.add_metric("hlfs_directory_io_errors_total", "Its failed operations.", MetricType::Counter, labels)
      .counter.value = disk.io_error_count();
}

void add_shard(MetricSet& set, const proto::ShardReport& report) {
  const Labels shard = make_shard_labels(report.shard());
  const proto::ShardState& state = report.state();
  set.add_gauge("hlfs_shard_files", "Files whose inode is on the shard.", state.file_count(), shard);
  set.add_gauge("hlfs_shard_directories", "Directories whose inode is on the shard.", state.directory_count(), shard);
  set.add_gauge("hlfs_shard_data_bytes", "Content of the files, before replication.", state.data_bytes(), shard);
  set.add_gauge("hlfs_shard_intents", "Prepared transactions without an outcome.", report.intent_count(), shard);
  set.add_gauge("hlfs_layout_epoch", "The newest layout table that the shard has adopted.", state.adopted_epoch(),
                shard);
  const std::pair<const char*, int64_t> migrations[] = {{"layout_misplaced", state.layout_misplaced_count()},
                                                        {"rename_misplaced", state.rename_misplaced_count()},
                                                        {"copying", report.copying_count()}};
  for (const auto& [name, count] : migrations) {
    set.add_gauge("hlfs_migrations", "Files that must leave the shard.", count, add_label(shard, "state", name));
  }
  set.add_gauge("hlfs_pointer_repair_pending", "1 while pointer entries of arrived files are outdated.",
                report.oldest_repair_index() != 0, shard);
  set.add_gauge("hlfs_rebalance_moved_files", "Files that left the shard in this layout epoch.",
                state.moved_file_count(), shard);
  set.add_gauge("hlfs_rebalance_moved_bytes", "Their content.", state.moved_bytes(), shard);
  set.add_gauge("hlfs_rebalance_blocked", "1 while moves or handoffs fail.", !report.blocked_reason().empty(), shard);
}

}  // namespace

std::string format_metrics(const proto::ServerMetrics& metrics) {
  MetricSet set;
  const proto::ServerStatus& status = metrics.status();
  set.add_gauge("hlfs_server_info", "The id of the server; empty before it has joined.", 1,
                {{"server", status.has_server_id() ? std::to_string(status.server_id()) : ""}});
  set.add_gauge("hlfs_server_incarnation", "A random number that changes at each start.",
                static_cast<uint32_t>(status.incarnation()));
  set.add_gauge("hlfs_map_version", "The version of the server's cluster map.", status.map_version());
  for (const proto::DiskStatus& disk : status.disks()) add_disk(set, disk);
  set.add_gauge("hlfs_disk_capacity_bytes", "The size of the disks for blobs.", status.capacity_bytes());
  set.add_gauge("hlfs_disk_available_bytes", "Its free space, without the reserve.", status.available_bytes());
  for (const proto::OperationLatency& latency : metrics.latencies()) add_latency(set, latency);
  set.add_counters("hlfs_refusals_total", "Requests that the sender must retry.", "code", metrics.refusals());
  set.add_counters("hlfs_request_errors_total", "Requests with another error.", "code", metrics.errors());
  for (const proto::ReplicaStatus& replica : status.replicas()) add_replica(set, replica);
  for (const proto::ShardReport& report : status.reports()) add_shard(set, report);
  set.add_counters("hlfs_events_total", "Occurrences of races, recoveries and other events.", "event",
                   metrics.events());
  return set.serialize();
}

std::string format_metrics(const ClusterStatus& status) {
  MetricSet set;
  set.add_gauge("hlfs_cluster_healthy", "1 if every member is up and every replica has caught up.", status.is_healthy);
  set.add_gauge("hlfs_cluster_serving", "1 if every shard answers requests.", status.is_serving);
  for (const Problem& problem : status.problems) {
    set.add_gauge("hlfs_cluster_problem", "1 for each problem that hlfs status reports.", 1, {{"code", problem.code}});
  }
  set.add_gauge("hlfs_cluster_rebalancing", "1 while a rebalance has work left.", status.rebalance.state != "idle");
  return set.serialize();
}

}  // namespace hlfs
