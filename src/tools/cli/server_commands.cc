#include <spdlog/spdlog.h>
#include <unistd.h>

#include "cli/admin_session.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "config/address_list.h"
#include "config/directory_setting.h"
#include "daemon/server.h"
#include "disk/mount_table.h"
#include "disk/posix_disk_set.h"
#include "event_loop/busy_poll_policy.h"
#include "event_loop/fork_join_pool.h"
#include "identity/witness_directory.h"
#include "monitoring/http_server.h"
#include "monitoring/metrics_format.h"
#include "storage/blob_disk.h"

namespace hlfs {
namespace {

// Enough that most replicas of a server have a partition of their own.
constexpr size_t kPartitionCount = 32;

struct RunOptions {
  std::string data_directory;
  std::string default_data_directory;
  std::vector<std::string> blob_directories;
  std::string witness_directory;
  std::string listen_address;
  std::string advertised_address;
  std::string metrics_address;
  std::optional<uint32_t> id;
  std::optional<uint32_t> protocol_thread_count;
  bool creates_wide_directories = false;
  bool disables_busy_polling = false;
};

bool is_wildcard(const Address& address) { return address.starts_with("0.0.0.0:") || address.starts_with("[::]:"); }

Result<std::string> select_data_directory(const Config& config, const RunOptions& options) {
  HLFS_TRY(check_directory_setting("--data-directory", options.data_directory));
  if (!options.data_directory.empty()) return options.data_directory;
  const std::filesystem::path default_directory = options.default_data_directory;
  if (config.data_directory.empty()) {
    if (!default_directory.empty()) return options.default_data_directory;
    return make_error(ErrorCode::kInvalidArgument, "pass --data-directory, or set data_directory in server.conf");
  }
  std::error_code ignored;
  const auto is_default_directory = [&](const std::string& path) {
    return equivalent(default_directory, path, ignored);
  };
  // A blob directory has an identity too. One that still has a log is refused when it is opened.
  if (!default_directory.empty() && exists(default_directory / kIdentityPath, ignored) &&
      !is_default_directory(config.data_directory) &&
      std::ranges::none_of(config.blob_directories, is_default_directory)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "data_directory is {}, but {} contains a server's data; move that data or remove the setting",
                      config.data_directory, default_directory.native());
  }
  return config.data_directory;
}

// Returns the configuration file's settings, overridden by the command line and completed by the defaults.
Result<Config> read_server_config(const std::string& path, const RunOptions& options) {
  HLFS_TRY_ASSIGN(Config config, read_config(path));
  if (config.credentials.role != Role::kServer) {
    return make_error(ErrorCode::kAccessDenied, "a server needs the key in server.conf, not the {} key",
                      get_role_name(config.credentials.role));
  }
  HLFS_TRY(check_directory_setting("--witness-directory", options.witness_directory));
  for (const std::string& directory : options.blob_directories) {
    HLFS_TRY(check_directory_setting("--blob-directory", directory));
  }
  if (!options.blob_directories.empty()) config.blob_directories = options.blob_directories;
  HLFS_TRY_ASSIGN(config.data_directory, select_data_directory(config, options));
  if (!options.listen_address.empty()) {
    HLFS_TRY_ASSIGN(config.listen_address, parse_address(options.listen_address));
  }
  if (!options.advertised_address.empty()) {
    HLFS_TRY_ASSIGN(config.advertised_address, parse_address(options.advertised_address));
  }
  if (!options.metrics_address.empty()) {
    HLFS_TRY_ASSIGN(config.metrics_address, parse_http_address(options.metrics_address));
  }
  if (is_wildcard(config.advertised_address)) {
    return make_error(ErrorCode::kInvalidArgument, "no peer can connect to the advertised address {}",
                      config.advertised_address);
  }
  if (config.listen_address.empty()) config.listen_address = fmt::format("127.0.0.1:{}", kDefaultPort);
  if (config.advertised_address.empty() && !is_wildcard(config.listen_address)) {
    config.advertised_address = config.listen_address;
  }
  return config;
}

// A backup of a data or blob directory must not contain the witness, which would then be restored with it.
Result<std::filesystem::path> select_witness_directory(const std::string& config_path, const Config& config,
                                                       const RunOptions& options) {
  std::filesystem::path directory = options.witness_directory.empty()
                                        ? select_config_path(config_path).parent_path()
                                        : std::filesystem::path(options.witness_directory);
  // It ends with a separator. A path that cannot be resolved, as on a failed disk, stays as it is.
  const auto resolve_path = [](const std::filesystem::path& path) {
    std::error_code error;
    const std::filesystem::path absolute_path = absolute(path / ".", error).lexically_normal();
    const std::filesystem::path resolved_path = weakly_canonical(absolute_path, error);
    return ((error ? absolute_path : resolved_path) / "").native();
  };
  std::vector<std::string> stored_directories = config.blob_directories;
  stored_directories.push_back(config.data_directory);
  for (const std::string& stored_directory : stored_directories) {
    if (!resolve_path(directory).starts_with(resolve_path(stored_directory))) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the witness directory {} is inside {}, so a restored backup would not be recognized. Pass a "
                      "--witness-directory on another disk, and move the .progress, .last-map and .witness files there",
                      resolve_path(directory), stored_directory);
  }
  return directory;
}

Task<HttpResponse> serve_metrics(Server& server) {
  co_return HttpResponse{.content_type = kMetricsContentType, .body = format_metrics(server.get_metrics())};
}

Task<> stop_on_request(Future<bool> request, Server& server, EventLoop& loop) {
  co_await request.get_value();
  if (ReplicaHost* host = server.find_replica_host()) co_await host->prepare_stop();
  loop.stop();
}

Status run_server(const std::string& config_path, const RunOptions& options) {
  HLFS_TRY_ASSIGN(const Config config, read_server_config(config_path, options));
  HLFS_TRY_ASSIGN(const auto witness_directory, select_witness_directory(config_path, config, options));
  const size_t thread_count = options.protocol_thread_count.value_or(get_default_protocol_thread_count());
  if (thread_count == 0 || thread_count > kPartitionCount) {
    return make_usage_error("--protocol-threads {} is not between 1 and {}", thread_count, kPartitionCount);
  }
  EventLoop loop;
  if (!options.disables_busy_polling) loop.enable_busy_polling();
  Future<bool> termination_request;
  loop.handle_termination_signals([&] { termination_request.set_value(true); });
  TlsNetworkOptions network_options;
  if (has_spare_processors()) network_options.socket_thread = SocketThreadThresholds{};
  TlsNetwork network(loop, config.credentials, network_options);
  HLFS_TRY_ASSIGN(const std::optional<DirectoryLocation> location, locate_directory(config.data_directory));
  HLFS_TRY_ASSIGN(const auto disks, PosixDiskSet::open(config.data_directory, config.blob_directories, loop));
  Status status;
  ServerOptions server_options{.cluster_id = config.credentials.cluster_id,
                               .listen_address = config.listen_address,
                               .advertised_address = config.advertised_address,
                               .expected_id = std::optional<ServerId>(options.id)};
  server_options.get_descriptor_limit = getdtablesize;
  server_options.shard.creates_wide_directories = options.creates_wide_directories;
  ForkJoinPool protocol_threads(thread_count, options.disables_busy_polling ? 0s : kBusyPollLimit);
  if (thread_count > 1) {
    server_options.partitions = {.partition_count = kPartitionCount,
                                 .run_jobs = std::bind_front(&ForkJoinPool::run_jobs, &protocol_threads)};
  }
  if (location) {
    server_options.location.emplace().set_path(location->path);
    server_options.location->set_depth(location->depth);
    for (const std::filesystem::path& alias : location->aliases) server_options.location->add_aliases(alias.native());
  }
  server_options.on_failure = [&](const Error& error) {
    status = make_error(error.code, "server in {}: {}", config.data_directory, describe_error(error));
    loop.stop();
  };
  WitnessDirectory witness(witness_directory, config.credentials.cluster_id);
  std::optional<Server> server(std::in_place, loop, network, disks->get_set(), witness, std::move(server_options));
  std::unique_ptr<HttpServer> metrics_server;
  if (!config.metrics_address.empty()) {
    const HttpRoutes routes{{"/metrics", [&server] { return serve_metrics(*server); }}};
    HLFS_TRY_ASSIGN(metrics_server, HttpServer::listen(loop, config.metrics_address, routes));
  }
  TaskScope tasks;
  tasks.spawn(stop_on_request(termination_request, *server, loop));
  loop.run();
  if (config.blob_directories.empty()) return status;
  tasks.cancel_all();
  metrics_server.reset();
  server.reset();
  if (!loop.run_task(disks->close_set(loop))) {
    if (!status) spdlog::error("{}", describe_error(status.error()));
    spdlog::warn("exiting without waiting for a blob directory that does not respond");
    std::_Exit(status ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  return status;
}

void register_run_command(Command server) {
  Command command =
      server.add_subcommand("run", "Run one server in the foreground, until SIGTERM",
                            "hlfs --config server.conf server run --data-directory /srv/hlfs --listen 10.0.0.1:7460");
  auto& options = command.create_state<RunOptions>();
  command.add_option("--data-directory", options.data_directory,
                     "All durable state of the server, except the blobs if there is a --blob-directory");
  command.add_option("--default-data-directory", options.default_data_directory,
                     "The data directory if the configuration file names none");
  command.add_option("--blob-directory", options.blob_directories,
                     "A directory for file content; repeat it for each disk");
  command.add_option("--witness-directory", options.witness_directory,
                     "Records that reveal a restored data directory [default: the directory of --config]");
  command.add_option("--listen", options.listen_address, "HOST[:PORT] [default: 127.0.0.1:7460]");
  command.add_option("--advertise", options.advertised_address, "The address that peers use [default: --listen]");
  command.add_option("--metrics", options.metrics_address,
                     "Serve Prometheus metrics at [HOST:]PORT; HOST defaults to 127.0.0.1");
  command.add_option("--id", options.id, "Refuse to run as any other server than this one");
  command.add_option("--protocol-threads", options.protocol_thread_count,
                     "For the shards under a high load [default: one per processor up to 8; 1 with fewer than 4]");
  command.add_flag("--wide-directories", "HLFS_WIDE_DIRECTORIES", options.creates_wide_directories,
                   "Spread even small new directories over all servers; most renames then copy their file");
  command.add_flag("--no-busy-polling", options.disables_busy_polling, "Less CPU time and more latency under load");
  command.set_action([command, &options] { return run_server(command.get_config_path(), options); });
}

void register_remove_command(Command server) {
  Command command = server.add_subcommand("remove", "Drain servers; stop them once `hlfs rebalance wait` has returned",
                                          "hlfs server remove 12 13 && hlfs rebalance wait");
  auto& ids = command.create_state<std::vector<uint32_t>>();
  command.add_required("ID", ids, "The servers to remove");
  set_admin_action(command, [&ids](AdminSession& session) -> Status {
    HLFS_TRY(print_affected_servers(session, "Removing", ids));
    HLFS_TRY(session.loop.run_task(session.admin.remove_servers(std::vector<ServerId>(ids.begin(), ids.end()))));
    print_text("Draining. Stop the servers once `hlfs rebalance wait` has returned.\n");
    return {};
  });
}

void register_set_command(Command server) {
  struct Options {
    uint32_t id = 0;
    std::optional<uint64_t> weight;
    std::optional<std::string> failure_domain;
  };
  Command command = server.add_subcommand("set", "Change the weight or the failure domain of a server",
                                          "hlfs server set 7 --weight 8000 --domain rack2");
  auto& options = command.create_state<Options>();
  command.add_required("ID", options.id, "The server");
  command.add_option("--weight", options.weight, "In GiB; 0 follows the capacity of its disk");
  command.add_option("--domain", options.failure_domain, "The name of its failure domain");
  set_admin_action(command, [&options](AdminSession& session) -> Status {
    if (!options.weight && !options.failure_domain) {
      return make_usage_error("pass --weight or --domain");
    }
    proto::ChangeClusterRequest request;
    proto::ServerChange& change = *request.mutable_server_change();
    change.set_server_id(options.id);
    if (options.weight) change.set_weight(*options.weight);
    if (options.failure_domain) {
      HLFS_TRY(check_failure_domain(*options.failure_domain));
      change.set_failure_domain(*options.failure_domain);
    }
    HLFS_TRY(print_affected_servers(session, "Changing", {options.id}));
    return session.loop.run_task(session.admin.change_cluster(request));
  });
}

}  // namespace

void register_server_commands(Command root) {
  Command server =
      root.add_subcommand("server", "Run, remove or reweight a server, or prepare its stop", "hlfs server remove 12");
  register_run_command(server);
  register_remove_command(server);
  register_set_command(server);
  register_maintenance_commands(server);
}

}  // namespace hlfs
