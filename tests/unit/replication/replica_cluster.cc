#include "replica_cluster.h"

#include <gtest/gtest.h>
#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "storage/blob_store.h"

namespace hlfs {
namespace {

std::vector<Row> list_rows(const KeyValueReader& reader) {
  std::vector<Row> rows;
  reader.scan("\x01", "\xff", [&](std::string_view key, std::string_view value) {
    rows.emplace_back(key, value);
    return true;
  });
  return rows;
}

bool has_members(const proto::ReplicaStatus& status, const std::vector<ServerId>& members) {
  return status.is_configuration_committed() && status.learners().empty() &&
         std::is_permutation(members.begin(), members.end(), status.voters().begin(), status.voters().end());
}

}  // namespace

ReplicaCluster::ReplicaCluster(const ReplicaClusterOptions& options)
    : options_(options), simulator_(options.seed), groups_(options.group_count) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  for (uint32_t shard = 0; shard < options.group_count; ++shard) {
    std::vector<uint32_t> members(options.group_size);
    for (uint32_t index = 0; index < options.group_size; ++index)
      members[index] = (shard + index) % options.server_count;
    move_group(shard, members);
  }
  for (uint32_t id = 0; id < options.server_count; ++id) {
    SimulatedProcess& process =
        simulator_.add_process(fmt::format("server{}", id), simulator_.generate_process_options(Role::kServer));
    servers_.emplace_back(
        new Server{ServerId{id}, process, SimulatedDriveSet(simulator_.generate_random(), {}, options.blob_drives)});
  }
  for (uint32_t id = 0; id < options.server_count; ++id) start_server(id);
}

ReplicaCluster::~ReplicaCluster() {
  for (const auto& server : servers_) crash_server(server->id);
}

void ReplicaCluster::start_server(uint32_t id) {
  Server& server = get_server(id);
  if (server.is_stopping) crash_server(id);
  if (server.is_running()) return;
  if (server.process.is_crashed()) server.process.restart();
  server.fatal_error.reset();
  server.disks = &server.drives.open_disks(server.process);
  server.rpc = std::make_unique<RpcEndpoint>(server.process, server.process.get_network());
  server.tasks.spawn(run_server(server));
}

void ReplicaCluster::crash_server(uint32_t id, CrashMode mode) {
  Server& server = get_server(id);
  if (!server.is_running()) return;
  server.is_stopping = false;
  server.process.crash(mode);
  server.tasks.cancel_all();
  server.host.reset();
  server.partitions.reset();
  server.rpc.reset();
  server.disks = nullptr;
  server.drives.close_disks();
  if (mode == CrashMode::kPowerLoss) server.drives.lose_power();
}

void ReplicaCluster::stop_server(uint32_t id) {
  Server& server = get_server(id);
  if (server.host && !server.process.is_paused()) server.tasks.spawn(prepare_stop_and_exit(server));
}

Task<> ReplicaCluster::prepare_stop_and_exit(Server& server) {
  server.is_stopping = true;
  co_await server.host->prepare_stop();
  tasks_.spawn(exit_server(server.id, server.process.get_incarnation()));
}

Task<> ReplicaCluster::exit_server(uint32_t id, uint32_t incarnation) {
  co_await sleep_for(simulator_, 0s);
  if (get_server(id).process.get_incarnation() == incarnation) crash_server(id);
}

ReplicaHostHandlers ReplicaCluster::make_handlers(Server& server) {
  return {.create_service =
              [this, &server](ShardId shard, Leadership& leadership) {
                auto service = std::make_unique<CheckedService>(server.process, leadership, get_history(shard));
                for (int index = 0; index < 3; ++index) {
                  service->spawn(service->run_random_operations(options_.runs_random_operations));
                }
                return service;
              },
          .resolve_address = [this](ServerId id) { return get_server(id).process.get_address(); },
          .on_fatal_error =
              [this, &server](const Error& error) {
                server.fatal_error = error;
                tasks_.spawn(exit_server(server.id, server.process.get_incarnation()));
              },
          .on_rows_changed =
              [this, &server](ShardId shard) {
                const KeyValueReader* rows = server.host->find_rows(shard);
                if (rows != nullptr) get_history(shard).record_applied(read_chain_head(*rows));
              }};
}

Task<> ReplicaCluster::run_server(Server& server) {
  const Status status = co_await server.disks->open_blob_disks({.server_id = server.id});
  if (!status) co_return make_handlers(server).on_fatal_error(status.error());
  server.partitions = std::make_unique<PartitionScheduler>(server.process, PartitionOptions());
  auto host = co_await ReplicaHost::open(*server.partitions, *server.rpc, *server.disks, server.id,
                                         options_.replication, make_handlers(server));
  if (!host) co_return make_handlers(server).on_fatal_error(host.error());
  server.host = std::move(*host);
  EXPECT_TRUE(server.rpc->listen(server.process.get_address()));
  while (true) {
    apply_map(server);
    co_await sleep_for(server.process, server.process.add_jitter(400ms));
  }
}

void ReplicaCluster::apply_map(Server& server) {
  for (ShardId shard; shard < groups_.size(); ++shard.value) {
    record_completed_move(shard);
    const Group& group = groups_[shard];
    // Both calls fail only if there is nothing to do, or if the host has stopped.
    if (group.members.contains(server.id)) {
      const StartMode mode = group.history.get_term_count() == 0 ? StartMode::kBootstrap : StartMode::kRecover;
      std::ignore = server.host->start_replica(shard, group.placement, mode);
    } else {
      server.host->set_placement(shard, group.placement);
      std::ignore = server.host->remove_replica(shard);
    }
  }
  server.map_version = map_version_;
}

void ReplicaCluster::record_completed_move(uint32_t shard) {
  Group& group = groups_[shard];
  const std::optional<uint32_t> leader = find_leader(shard);
  if (!leader) return;
  const proto::ReplicaStatus status = *get_status(*leader, shard);
  if (get_server(*leader).map_version >= group.placement.version && has_members(status, group.placement.members)) {
    group.members = {group.placement.members.begin(), group.placement.members.end()};
    group.placement.settled_version = group.placement.version;
  }
}

void ReplicaCluster::move_group(uint32_t shard, const std::vector<uint32_t>& members) {
  Group& group = groups_.at(shard);
  group.placement = {.version = ++map_version_, .settled_version = group.placement.settled_version};
  for (const uint32_t member : members) group.members.insert(group.placement.members.emplace_back(member));
  if (options_.has_metadata_members) {
    group.placement.metadata_members.assign(group.placement.members.begin() + 3, group.placement.members.end());
  }
}

std::optional<proto::ReplicaStatus> ReplicaCluster::get_status(uint32_t server, uint32_t shard) {
  const auto& host = get_server(server).host;
  return host ? host->get_status(ShardId{shard}) : std::nullopt;
}

CheckedService* ReplicaCluster::find_service(uint32_t server, uint32_t shard) {
  const auto& host = get_server(server).host;
  return host ? static_cast<CheckedService*>(host->find_service(ShardId{shard}).value_or(nullptr)) : nullptr;
}

std::optional<uint32_t> ReplicaCluster::find_leader(uint32_t shard) {
  for (const auto& server : servers_) {
    CheckedService* service = find_service(server->id, shard);
    if (service != nullptr && service->get_leadership().has_lease()) return server->id;
  }
  return std::nullopt;
}

size_t ReplicaCluster::count_blob_files(uint32_t server, uint32_t shard) {
  return get_server(server).drives.list_paths(fmt::format("replicas/{}/blobs/", shard)).size();
}

std::string ReplicaCluster::find_blob_difference(uint32_t server, uint32_t shard) {
  ReplicaHost& host = *get_server(server).host;
  std::vector<proto::BlobReference> blobs = list_blob_rows(*host.find_rows(ShardId{shard}));
  if (contains_id(groups_[shard].placement.metadata_members, server)) blobs.clear();
  if (count_blob_files(server, shard) != blobs.size()) {
    return fmt::format("server {} has {} files for {} blobs", server, count_blob_files(server, shard), blobs.size());
  }
  std::vector<Task<Status>> checks;
  checks.reserve(blobs.size());
  for (const proto::BlobReference& blob : blobs) checks.push_back(host.find_blobs(ShardId{shard})->verify_blob(blob));
  for (const Status& status : simulator_.run_task(wait_for_all(std::move(checks)))) {
    if (!status) return fmt::format("server {}: {}", server, describe_error(status.error()));
  }
  return {};
}

std::string ReplicaCluster::find_difference(uint32_t shard) {
  const std::vector<ServerId>& members = get_placement(shard);
  if (find_leader(shard) != members[0]) return "the preferred server does not lead";
  const proto::ReplicaStatus status = *get_status(members[0], shard);
  if (!has_members(status, members)) return "the members differ from the placement";
  const std::vector<Row> expected_rows = list_rows(*get_server(members[0]).host->find_rows(ShardId{shard}));
  for (const auto& server : servers_) {
    if (!server->host) continue;
    const KeyValueReader* rows = server->host->find_rows(ShardId{shard});
    if (std::ranges::count(members, server->id) == 0) {
      // A server without any replica cannot tell that its map is current, so it keeps the blobs of a returned disk.
      const std::string prefix = fmt::format("replicas/{}/", shard);
      const bool has_replicas = !server->host->list_replicas().empty();
      if ((has_replicas ? server->drives.list_paths(prefix) : server->drive.list_paths(prefix)).empty()) continue;
      return fmt::format("server {} still has files", server->id);
    }
    if (rows == nullptr || get_status(server->id, shard)->applied_index() != status.last_index() ||
        list_rows(*rows) != expected_rows) {
      return fmt::format("the rows of server {} differ", server->id);
    }
    if (std::string difference = find_blob_difference(server->id, shard); !difference.empty()) return difference;
  }
  const auto is_up = [&](ServerId member) { return get_server(member).host != nullptr; };
  return std::ranges::all_of(members, is_up) ? "" : "a member is down";
}

std::string ReplicaCluster::describe_group(uint32_t shard) {
  std::string text = fmt::format("shard {} on {}", shard, fmt::join(get_placement(shard), ","));
  for (const auto& server : servers_) {
    const auto status = get_status(server->id, shard);
    text += fmt::format("\nserver {}: {} {}", server->id, status ? status->ShortDebugString() : "no replica",
                        server->fatal_error ? describe_error(*server->fatal_error) : "");
  }
  return text;
}

std::string ReplicaCluster::wait_for_convergence(Duration timeout) {
  const Instant deadline = simulator_.get_time() + timeout;
  for (uint32_t shard = 0; shard < groups_.size(); ++shard) {
    for (std::string difference; !(difference = find_difference(shard)).empty(); simulator_.run_for(250ms)) {
      if (simulator_.get_time() >= deadline) return difference + "\n" + describe_group(shard);
    }
  }
  return {};
}

}  // namespace hlfs
