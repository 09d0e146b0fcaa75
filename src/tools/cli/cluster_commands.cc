#include <fmt/format.h>

#include "cli/admin_session.h"
#include "cli/commands.h"
#include "cli/fsck_commands.h"
#include "cli/local_cluster.h"
#include "cli/output.h"
#include "cluster_map/map_queries.h"
#include "config/address_list.h"
#include "config/cluster_configs.h"

namespace hlfs {
namespace {

struct LocalOptions {
  std::string directory;
  std::optional<uint32_t> server_count;
  uint32_t mount_count = 0;
  std::optional<uint32_t> shards_per_server;
  std::optional<uint32_t> voter_count;
};

struct ServerListOptions {
  std::vector<std::string> servers;
  std::string file;
  double timeout_seconds = 120;
  bool allows_unmounted = false;
};

void add_voter_count_option(Command command, std::optional<uint32_t>& voter_count) {
  command.add_option("--voters", voter_count,
                     "Voters of each shard, given five servers: 5 (the default) tolerate two failures, 3 tolerate one");
}

void add_shard_count_option(Command command, std::optional<uint32_t>& shards_per_server) {
  command.add_option("--shards-per-server", shards_per_server,
                     fmt::format("The shards of each server of a new cluster [default: {}]", kDefaultShardsPerServer));
}

LocalOptions& add_local_options(Command command) {
  auto& options = command.create_state<LocalOptions>();
  command.add_required("DIR", options.directory, "The directory with all state of the cluster");
  return options;
}

void register_local_commands(Command cluster) {
  Command start = cluster.add_subcommand("start", "Create a cluster on this machine, or start whatever is not running",
                                         "hlfs cluster start demo --servers 9 --mounts 1\nhlfs cluster start demo");
  LocalOptions& start_options = add_local_options(start);
  start.add_option("--servers", start_options.server_count, "The number of servers of a new cluster");
  start.add_option("--mounts", start_options.mount_count, "The number of mounts, at DIR/mount/K");
  add_shard_count_option(start, start_options.shards_per_server);
  add_voter_count_option(start, start_options.voter_count);
  start.set_action([&options = start_options] {
    return start_local_cluster(options.directory, options.server_count, options.mount_count, options.shards_per_server,
                               options.voter_count);
  });

  Command add = cluster.add_subcommand("add", "Add servers to a cluster on this machine; it then rebalances",
                                       "hlfs cluster add demo --servers 3");
  LocalOptions& add_options = add_local_options(add);
  add.add_required("--servers", add_options.server_count, "The number of new servers");
  add.set_action(
      [&options = add_options] { return grow_local_cluster(options.directory, options.server_count.value_or(0)); });

  Command stop = cluster.add_subcommand("stop", "Unmount and stop a cluster on this machine; the data stays",
                                        "hlfs cluster stop demo");
  stop.set_action([&options = add_local_options(stop)] { return stop_local_cluster(options.directory); });
}

ServerListOptions& add_server_list_options(Command command) {
  auto& options = command.create_state<ServerListOptions>();
  command.add_option("SERVER", options.servers, "HOST[:PORT][,domain=NAME][,weight=GIB]");
  command.add_option("--file", options.file, "A file with one server per line");
  return options;
}

Result<std::vector<ServerSpecification>> read_servers(const ServerListOptions& options) {
  if (options.servers.empty() == options.file.empty()) {
    return make_usage_error("name the servers either as arguments or with --file");
  }
  auto servers = options.file.empty()
                     ? parse_address_list(fmt::format("{}", fmt::join(options.servers, "\n")), "the server arguments")
                     : read_address_list(options.file);
  if (!servers) return servers;
  if (servers->empty()) return make_error(ErrorCode::kInvalidArgument, "the list names no server");
  for (ServerSpecification& server : *servers) server.allows_unmounted = options.allows_unmounted;
  return servers;
}

void register_init_command(Command cluster) {
  Command command = cluster.add_subcommand("init", "Generate the keys and configuration files of a new cluster",
                                           "hlfs cluster init keys --file servers.txt");
  auto& directory = command.create_state<std::string>();
  command.add_required("DIR", directory, "Receives server.conf, admin.conf and client.conf");
  command.set_action([&directory, &options = add_server_list_options(command)]() -> Status {
    HLFS_TRY_ASSIGN(const std::vector<ServerSpecification> servers, read_servers(options));
    std::vector<Address> addresses(servers.size());
    std::ranges::transform(servers, addresses.begin(), &ServerSpecification::address);
    HLFS_TRY(create_cluster_configs(directory, addresses));
    print_text("Copy {}/server.conf to each server, start `hlfs server run` there, then run `hlfs cluster create`.\n",
               directory);
    return {};
  });
}

using ServerListAction =
    std::function<Status(AdminSession&, const std::vector<ServerSpecification>&, Duration timeout)>;

void set_server_list_action(Command command, const ServerListAction& action) {
  ServerListOptions& options = add_server_list_options(command);
  command.add_option("--timeout", options.timeout_seconds, "Seconds to wait for the servers");
  command.add_flag("--allow-unmounted", options.allows_unmounted,
                   "Accept servers whose data directory, unlike the others', has no file system of its own");
  set_admin_action(command, [&options, action](AdminSession& session) -> Status {
    HLFS_TRY_ASSIGN(const std::vector<ServerSpecification> servers, read_servers(options));
    HLFS_TRY_ASSIGN(const Duration timeout, convert_seconds(options.timeout_seconds, "--timeout"));
    return action(session, servers, timeout);
  });
}

void register_create_command(Command cluster) {
  Command command = cluster.add_subcommand("create", "Form a cluster from running, empty servers",
                                           "hlfs --config keys/admin.conf cluster create --file servers.txt");
  auto& shards_per_server = command.create_state<std::optional<uint32_t>>();
  add_shard_count_option(command, shards_per_server);
  auto& voter_count = command.create_state<std::optional<uint32_t>>();
  add_voter_count_option(command, voter_count);
  set_server_list_action(command, [&](AdminSession& session, const auto& servers, Duration timeout) -> Status {
    HLFS_TRY(session.loop.run_task(session.admin.create_cluster(servers, shards_per_server, timeout, voter_count)));
    print_text("The cluster is serving.\n");
    return {};
  });
}

Status join_servers(AdminSession& session, const std::vector<ServerSpecification>& servers, Duration timeout) {
  HLFS_TRY_ASSIGN(const std::vector<ServerId> ids, session.loop.run_task(session.admin.add_servers(servers, timeout)));
  for (size_t index = 0; index < ids.size(); ++index)
    print_text("{} is server {}\n", servers[index].address, ids[index]);
  return {};
}

void register_set_command(Command cluster) {
  Command command =
      cluster.add_subcommand("set", "Change a setting of the cluster", "hlfs cluster set --replacement-timeout 3600");
  auto& seconds = command.create_state<std::optional<double>>();
  auto& shards_per_server = command.create_state<std::optional<uint32_t>>();
  auto& voter_count = command.create_state<std::optional<uint32_t>>();
  add_voter_count_option(command, voter_count);
  command.add_option("--replacement-timeout", seconds,
                     "Seconds after which a server that is down is replaced; 0 restores the default of 300");
  command.add_option("--shards-per-server", shards_per_server,
                     "A multiple of the present number. Most files then move to the new shards; it cannot be undone");
  set_admin_action(command, [&seconds, &shards_per_server, &voter_count](AdminSession& session) -> Status {
    if (!seconds && !shards_per_server && !voter_count) {
      return make_usage_error("--voters, --replacement-timeout or --shards-per-server is required");
    }
    proto::ChangeClusterRequest request;
    if (seconds) {
      HLFS_TRY_ASSIGN(const Duration timeout, convert_seconds(*seconds, "--replacement-timeout"));
      request.set_replacement_timeout_ms(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
    }
    if (voter_count) request.set_voter_count(*voter_count);
    if (shards_per_server) request.set_shards_per_server(*shards_per_server);
    return session.loop.run_task(session.admin.change_cluster(request));
  });
}

void register_recover_command(Command cluster) {
  static constexpr const char* kRisk =
      "If another member of a group has returned with an old or empty disk, acknowledged writes that only the lost "
      "server has are permanently lost.";
  struct Options {
    std::vector<uint32_t> ids;
    bool accepts_data_loss = false;
  };
  Command command = cluster.add_subcommand("recover", "Unblock the shards that wait for servers that will never return",
                                           "hlfs cluster recover 7 --accept-data-loss");
  auto& options = command.create_state<Options>();
  command.add_required("ID", options.ids, "The lost servers");
  command.add_flag("--accept-data-loss", options.accepts_data_loss, kRisk);
  set_admin_action(command, [&options](AdminSession& session) -> Status {
    HLFS_TRY(print_affected_servers(session, options.accepts_data_loss ? "Recovering without" : "Would recover without",
                                    options.ids));
    if (!options.accepts_data_loss) {
      return make_error(ErrorCode::kInvalidArgument, "{} To proceed, add --accept-data-loss.", kRisk);
    }
    const std::vector<ServerId> ids(options.ids.begin(), options.ids.end());
    HLFS_TRY_ASSIGN(const std::vector<ShardId> groups, session.loop.run_task(session.admin.recover_without(ids)));
    print_text("{} groups are unblocked, and the lost replicas are being rebuilt.\n", groups.size());
    return rebuild_and_print(session);
  });
}

}  // namespace

void register_cluster_commands(Command root) {
  Command cluster =
      root.add_subcommand("cluster", "Create, grow, stop, restore or recover a cluster",
                          "hlfs cluster start demo --servers 9\nhlfs cluster join --file new-servers.txt");
  register_local_commands(cluster);
  register_init_command(cluster);
  register_create_command(cluster);
  set_server_list_action(cluster.add_subcommand("join", "Add running, empty servers; the cluster then rebalances",
                                                "hlfs cluster join 10.0.4.1,domain=rack4 10.0.5.1,domain=rack5"),
                         join_servers);
  register_set_command(cluster);
  register_restore_command(cluster);
  register_recover_command(cluster);
}

}  // namespace hlfs
