#include "cli/status_format.h"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

namespace hlfs {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaximumListedServerCount = 16;

std::string format_bytes(double bytes) {
  constexpr const char* kUnits[] = {"B", "KiB", "MiB", "GiB", "TiB", "PiB"};
  size_t unit = 0;
  for (; bytes >= 1024 && unit + 1 < std::size(kUnits); ++unit) bytes /= 1024;
  return fmt::format("{:.{}f} {}", bytes, unit == 0 ? 0 : 1, kUnits[unit]);
}

std::string format_duration(double seconds) {
  if (seconds < 120) return fmt::format("{:.0f} s", seconds);
  return seconds < 7200 ? fmt::format("{:.0f} min", seconds / 60) : fmt::format("{:.1f} h", seconds / 3600);
}

// Returns a text such as "3,12-18" for ascending ids.
std::string format_id_ranges(const std::vector<uint32_t>& ids) {
  std::vector<std::string> ranges;
  for (size_t first = 0, last = 0; first < ids.size(); first = ++last) {
    while (last + 1 < ids.size() && ids[last + 1] == ids[last] + 1) ++last;
    ranges.push_back(first == last ? std::to_string(ids[first]) : fmt::format("{}-{}", ids[first], ids[last]));
  }
  return fmt::format("{}", fmt::join(ranges, ","));
}

std::string format_server_table(const std::vector<ServerSummary>& servers) {
  constexpr auto kRow = "{:>5}  {:<8}  {:<21}  {:<12}  {:>7}  {:>8}  {:>10}  {:>10}  {:>10}  {:>5}  {}\n";
  std::string text = fmt::format(kRow, "ID", "STATE", "ADDRESS", "DOMAIN", "WEIGHT", "REPLICAS", "FILES", "DATA",
                                 "FREE", "LEADS", "SHARDS");
  for (const ServerSummary& server : servers) {
    const bool is_counted = server.uncounted_shard_count == 0;
    text += fmt::format(kRow, server.id, server.state, server.address, server.failure_domain, server.weight,
                        server.replica_count, is_counted ? std::to_string(server.file_count) : "unknown",
                        is_counted ? format_bytes(server.data_bytes) : "unknown", format_bytes(server.available_bytes),
                        server.led_shard_count, format_id_ranges(server.shards));
  }
  return text;
}

std::string format_totals(const std::vector<ServerSummary>& servers) {
  ServerSummary total;
  std::map<std::string, size_t> counts_by_state;
  for (const ServerSummary& server : servers) {
    ++counts_by_state[server.state];
    total.file_count += server.file_count;
    total.data_bytes += server.data_bytes;
    total.uncounted_shard_count += server.uncounted_shard_count;
    total.capacity_bytes += server.capacity_bytes;
    total.available_bytes += server.available_bytes;
  }
  std::string text = fmt::format("servers:    {} of {} up", counts_by_state["up"], servers.size());
  for (const auto& [state, count] : counts_by_state) text += state == "up" ? "" : fmt::format(", {} {}", count, state);
  return text + fmt::format("\ndata:       {}{} files, {}\ndisks:      {} free of {}, for all replicas\n",
                            total.uncounted_shard_count > 0 ? "at least " : "", total.file_count,
                            format_bytes(total.data_bytes), format_bytes(total.available_bytes),
                            format_bytes(total.capacity_bytes));
}

struct BottleneckText {
  const char* name;
  const char* description;
};

// Indexed by proto::Bottleneck.
constexpr std::array<BottleneckText, proto::Bottleneck_ARRAYSIZE> kBottleneckTexts{{
    {"none", ""},
    {"client_latency", "the latency of the clients' mutations"},
    {"concurrency", "the duration of its transactions, at the maximum concurrency"},
    {"transfers", "the share of the links, disks and processors that the clients leave for transfers"},
    {"bandwidth_limit", "`hlfs rebalance limit`"},
    {"rebuild", "the rebuild of replicas, which has priority"},
}};

Json convert_to_json(const RebalanceStatus& status) {
  return {{"state", status.state},
          {"epoch", status.epoch.value},
          {"moved_file_count", status.moved_file_count},
          {"moved_bytes", status.moved_bytes},
          {"remaining_file_count", status.remaining_file_count},
          {"remaining_bytes", status.remaining_bytes},
          {"is_precopying", status.is_precopying},
          {"precopied_bytes", status.precopied_bytes},
          {"eta_seconds", status.eta_seconds ? Json(*status.eta_seconds) : Json()},
          {"files_per_second", status.files_per_second},
          {"bytes_per_second", status.bytes_per_second},
          {"limit_bytes_per_second", status.limit_bytes_per_second},
          {"unfinished_shard_count", status.unfinished_shard_count},
          {"moving_group_count", status.moving_group_count},
          {"bottleneck", kBottleneckTexts.at(status.bottleneck).name},
          {"blocked_reasons", status.blocked_reasons}};
}

std::string serialize_json(const Json& value) {
  return value.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace

std::string format_progress(const RebalanceStatus& status) {
  if (status.state == "idle" && status.epoch <= 1) return "idle";
  std::string text =
      fmt::format("{}, epoch {}: {} of {} files moved ({})", status.state, status.epoch, status.moved_file_count,
                  status.moved_file_count + status.remaining_file_count, format_bytes(status.moved_bytes));
  if (status.is_precopying) {
    text = fmt::format("{}, before epoch {}: {} of {} precopied", status.state, status.epoch + 1,
                       format_bytes(status.precopied_bytes), format_bytes(status.remaining_bytes));
  }
  if (status.files_per_second > 0) text += fmt::format(", {:.0f} files/s", status.files_per_second);
  if (status.files_per_second > 0 || status.bytes_per_second > 0) {
    text += fmt::format(", {}/s", format_bytes(status.bytes_per_second));
    if (status.eta_seconds) text += fmt::format(", ETA {}", format_duration(*status.eta_seconds));
  }
  if (status.unfinished_shard_count > 0) text += fmt::format(", {} shards unfinished", status.unfinished_shard_count);
  if (status.moving_group_count > 0) text += fmt::format(", {} groups moving", status.moving_group_count);
  return text;
}

std::string format_text(const ClusterStatus& status, bool lists_servers) {
  const char* health = status.is_serving ? "degraded; every shard serves" : "unavailable; some shards do not serve";
  std::string text = fmt::format("health:     {}\n{}rebalance:  {}\n", status.is_healthy ? "healthy" : health,
                                 format_totals(status.servers), format_progress(status.rebalance));
  if (status.snapshot_count > 0 || status.snapshot_bytes > 0)
    text += fmt::format("snapshots:  {}, holding {}\n", status.snapshot_count, format_bytes(status.snapshot_bytes));
  for (const Problem& problem : status.problems) {
    text += fmt::format("\n{}: {}\n  {}\n", problem.code, problem.cause, problem.remedy);
  }
  if (lists_servers || status.servers.size() <= kMaximumListedServerCount) {
    text += "\n" + format_server_table(status.servers);
  }
  return text;
}

std::string format_text(const RebalanceStatus& status) {
  std::string text = format_progress(status) + "\n";
  if (status.limit_bytes_per_second != 0) {
    text += fmt::format("limit: {}/s from each server\n", format_bytes(status.limit_bytes_per_second));
  }
  if (status.bottleneck != proto::BOTTLENECK_NONE) {
    text += fmt::format("limited by: {}\n", kBottleneckTexts.at(status.bottleneck).description);
  }
  for (const std::string& reason : status.blocked_reasons) text += fmt::format("blocked: {}\n", reason);
  return text;
}

std::string format_text(const RebalancePlan& plan) {
  std::string text =
      fmt::format("{:.1f}% of the buckets would change owner: about {} of {} files, {} of {}, before replication\n",
                  100 * plan.moving_bucket_fraction, plan.moving_file_count, plan.total_file_count,
                  format_bytes(plan.moving_bytes), format_bytes(plan.total_bytes));
  text += fmt::format("{} replicas of present shards would move: {}\n", plan.moving_replica_count,
                      format_bytes(plan.moving_replica_bytes));
  if (plan.blocked_replica_count > 0) {
    text += fmt::format("{} of them would wait, because no server has space now\n", plan.blocked_replica_count);
  }
  if (plan.added_domain_count > 0) {
    text += fmt::format("This assumes that the new servers are in {} failure domains; see --domain\n",
                        plan.added_domain_count);
  }
  return text;
}

std::string format_json(const ClusterStatus& status) {
  Json servers = Json::array();
  for (const ServerSummary& server : status.servers) {
    servers.push_back({{"id", server.id.value},
                       {"state", server.state},
                       {"in_maintenance", server.is_in_maintenance},
                       {"file_count", server.file_count},
                       {"data_bytes", server.data_bytes},
                       {"uncounted_shard_count", server.uncounted_shard_count},
                       {"address", server.address},
                       {"failure_domain", server.failure_domain},
                       {"weight", server.weight},
                       {"shards", server.shards},
                       {"led_shard_count", server.led_shard_count},
                       {"replica_count", server.replica_count},
                       {"excluded_replica_count", server.excluded_replica_count},
                       {"capacity_bytes", server.capacity_bytes},
                       {"available_bytes", server.available_bytes}});
  }
  Json shards = Json::array();
  for (const ShardSummary& shard : status.shards) {
    shards.push_back({{"id", shard.id.value}, {"voters", shard.voters}, {"blob_holders", shard.blob_holders}});
  }
  Json problems = Json::array();
  for (const Problem& problem : status.problems) {
    problems.push_back({{"code", problem.code}, {"cause", problem.cause}, {"remedy", problem.remedy}});
  }
  return serialize_json({{"healthy", status.is_healthy},
                         {"serving", status.is_serving},
                         {"map_version", status.map_version},
                         {"problems", problems},
                         {"snapshot_count", status.snapshot_count},
                         {"snapshot_bytes", status.snapshot_bytes},
                         {"rebalance_state", status.rebalance.state},
                         {"servers", servers},
                         {"shards", shards}});
}

std::string format_json(const RebalanceStatus& status) { return serialize_json(convert_to_json(status)); }

std::string format_json(const RebalancePlan& plan) {
  return serialize_json({{"total_file_count", plan.total_file_count},
                         {"total_bytes", plan.total_bytes},
                         {"moving_file_count", plan.moving_file_count},
                         {"moving_bytes", plan.moving_bytes},
                         {"moving_bucket_fraction", plan.moving_bucket_fraction},
                         {"moving_replica_count", plan.moving_replica_count},
                         {"moving_replica_bytes", plan.moving_replica_bytes},
                         {"blocked_replica_count", plan.blocked_replica_count}});
}

}  // namespace hlfs
