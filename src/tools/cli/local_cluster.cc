#include "cli/local_cluster.h"

#include <fcntl.h>
#include <mntent.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>
#include <memory>
#include <set>
#include <thread>

#include "admin/cluster_restore.h"
#include "cli/admin_session.h"
#include "cli/daemon_process.h"
#include "cli/output.h"
#include "cli/port_reservation.h"
#include "cluster_map/map_changes.h"
#include "config/cluster_configs.h"
#include "config/text_file.h"
#include "library/blocking_client.h"
#include "network/tcp_socket.h"

namespace hlfs {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr Duration kStartTimeout = 2min;
// A server that stops while another member of its group still recovers blocks that group, so a start also waits for
// the replicas, though not for long: the cluster serves already.
constexpr Duration kCatchUpTimeout = 10s;
constexpr Duration kExitTimeout = 30s;
constexpr const char* kFirstAddedIdFile = "first_added_id";  // Exists until `cluster add` has finished.

Status make_directory(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path, error);
  if (error) return make_system_error(error.value(), "cannot create " + path.string());
  return {};
}

bool has_file(const fs::path& path) {
  std::error_code error;
  return fs::exists(path, error);
}

// Reads the mount table: a system call on the mount point itself could block.
bool is_mounted(const std::string& path) {
  const std::unique_ptr<FILE, decltype(&endmntent)> table(setmntent("/proc/self/mounts", "re"), endmntent);
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    if (entry->mnt_dir == path && std::string_view(entry->mnt_type).starts_with("fuse")) return true;
  }
  return false;
}

Status detach_mount(const std::string& path) {
  return is_mounted(path) ? run_program({"fusermount3", "-u", "-z", path}) : Status();
}

Status stop_processes(const std::vector<DaemonProcess::Identity>& identities) {
  std::vector<DaemonProcess> processes;
  for (const DaemonProcess::Identity& identity : identities) {
    if (std::optional<DaemonProcess> process = DaemonProcess::find(identity)) processes.push_back(std::move(*process));
  }
  for (const DaemonProcess& process : processes) process.request_exit();
  const auto deadline = Clock::now() + kExitTimeout;
  for (const DaemonProcess& process : processes) HLFS_TRY(process.finish_exit(deadline - Clock::now()));
  std::error_code error;
  for (const DaemonProcess::Identity& identity : identities) fs::remove(identity.pid_file, error);
  return {};
}

Status check_count(const char* option, uint32_t count, uint32_t minimum) {
  if (count >= minimum && count <= kMaximumLocalProcessCount) return {};
  return make_usage_error("{} {} is not between {} and {}", option, count, minimum, kMaximumLocalProcessCount);
}

// The root directory starts with owner 0, and only the calling user can access that user's mounts.
Status assign_root_directory(const fs::path& client_config) {
  HLFS_TRY_ASSIGN(BlockingClient client, BlockingClient::connect(client_config, {.connect_timeout = kStartTimeout}));
  HLFS_TRY(client.set_attributes("/", {.user_id = geteuid(), .group_id = getegid()}));
  return {};
}

class LocalCluster {
 public:
  // Waits for any other command on the same directory.
  Status lock_directory(const fs::path& directory) {
    lock_ = FileDescriptor(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!lock_.is_open() || flock(lock_.get_value(), LOCK_EX) != 0) {
      return make_system_error(errno, "cannot open the cluster directory " + directory.string());
    }
    directory_ = fs::canonical(directory);
    return {};
  }

  Status create_if_missing(uint32_t server_count) {
    if (has_file(directory_ / "server.conf")) return {};
    if (has_file(directory_ / "server")) {
      return make_error(ErrorCode::kExists, "{} has server/ but no server.conf with its key", directory_.string());
    }
    HLFS_TRY_ASSIGN(ports_, reserve_ports(server_count, {}));
    return create_cluster_configs(directory_, ports_.addresses);
  }

  Status load_config() {
    if (!has_file(directory_ / "server.conf")) {
      return make_error(ErrorCode::kNotFound, "{} has no cluster; create one with `hlfs cluster start DIR --servers N`",
                        directory_.string());
    }
    HLFS_TRY_ASSIGN(config_, read_client_config(directory_ / "server.conf"));
    if (config_.credentials.role != Role::kServer)
      return make_error(ErrorCode::kAccessDenied, "server.conf has no server key");
    session_.emplace(config_);
    return {};
  }

  size_t get_server_count() const { return config_.addresses.size(); }

  Status start(uint32_t mount_count, std::optional<uint32_t> shards_per_server, std::optional<uint32_t> voter_count) {
    if (!has_file(directory_ / "client.conf")) HLFS_TRY(write_cluster_configs(directory_, config_));
    HLFS_TRY(check_ports());
    HLFS_TRY(launch_servers(0));
    if (!has_file(directory_ / "created")) {
      HLFS_TRY(run_while_launched(
          session_->admin.create_cluster(list_servers(0), shards_per_server, kStartTimeout, voter_count)));
      if (geteuid() != 0) HLFS_TRY(assign_root_directory(directory_ / "client.conf"));
      HLFS_TRY(write_private_file(directory_ / "created", ""));
    }
    HLFS_TRY(run_while_launched(wait_until_serving()));
    HLFS_TRY(require_shards_per_server(*session_->admin.get_maps().get_map(), shards_per_server));
    HLFS_TRY(require_voter_count(*session_->admin.get_maps().get_map(), voter_count));
    HLFS_TRY(join_servers(get_member_count()));
    const Status health = run_while_launched(session_->admin.wait_until_healthy(kCatchUpTimeout));
    if (!has_error(health, ErrorCode::kTimeout)) HLFS_TRY(health);
    HLFS_TRY(start_mounts(std::max<size_t>(mount_count, list_mounts().size())));
    print_text("{} servers and {} mounts are running. To use them: export HLFS_CONFIG={}\n", get_server_count(),
               list_mounts().size(), (directory_ / "admin.conf").string());
    return {};
  }

  Status grow(uint32_t added_count) {
    HLFS_TRY(check_ports());
    HLFS_TRY(session_->loop.run_task(session_->admin.change_cluster({})));
    if (get_member_count() > get_server_count()) {
      return make_error(ErrorCode::kInvalidArgument, "the cluster has servers outside {}; use `hlfs cluster join`",
                        directory_.string());
    }
    // The servers of an interrupted call count toward `added_count`.
    size_t first_id = 0;
    if (!(std::ifstream(directory_ / kFirstAddedIdFile) >> first_id) || first_id > get_member_count()) {
      first_id = get_member_count();
      HLFS_TRY(write_private_file(directory_ / kFirstAddedIdFile, std::to_string(first_id)));
    }
    const size_t missing_count = added_count - std::min<size_t>(added_count, get_server_count() - first_id);
    HLFS_TRY_ASSIGN(ports_, reserve_ports(missing_count, config_.addresses));
    config_.addresses.insert(config_.addresses.end(), ports_.addresses.begin(), ports_.addresses.end());
    HLFS_TRY(write_cluster_configs(directory_, config_));
    HLFS_TRY(launch_servers(first_id));
    HLFS_TRY(join_servers(first_id));
    print_text("The cluster has {} servers. To follow the rebalance: hlfs rebalance wait\n", get_server_count());
    return {};
  }

  Status stop() {
    HLFS_TRY(stop_processes(list_mounts()));
    for (const DaemonProcess::Identity& mount : list_mounts()) HLFS_TRY(detach_mount(mount.last_argument));
    std::vector<DaemonProcess::Identity> servers(get_server_count());
    for (size_t id = 0; id < servers.size(); ++id) servers[id] = get_identity("server", id);
    return stop_processes(servers);
  }

 private:
  DaemonProcess::Identity get_identity(const std::string& kind, size_t index) const {
    const fs::path path = directory_ / kind / std::to_string(index);
    return {path.string() + ".pid", directory_ / "log" / fmt::format("{}-{}.log", kind, index), path};
  }

  Task<Status> wait_until_serving() {
    const Instant start_time = session_->loop.get_time();
    const Instant deadline = start_time + kStartTimeout;
    for (Backoff backoff(session_->loop, 10ms, 200ms); session_->loop.get_time() < deadline; co_await backoff.wait()) {
      const Result<ClusterSnapshot> snapshot = co_await session_->admin.collect_snapshot();
      if (has_error(snapshot, ErrorCode::kUnauthenticated)) break;
      if (!snapshot) continue;
      if (summarize_cluster(*snapshot).has_leaders) co_return Status();
      // A restored map lacks the servers that joined later, which may still be starting.
      if (get_member_count() < get_server_count() && session_->loop.get_time() < start_time + 10s) continue;
      HLFS_CO_TRY(check_no_restore_required(*snapshot));
    }
    co_return co_await session_->admin.wait_until_serving(0s);  // Its error names the problems.
  }

  size_t get_member_count() { return session_->admin.get_maps().get_map()->servers_size(); }

  std::vector<ServerSpecification> list_servers(size_t first_id) const {
    std::vector<ServerSpecification> servers;
    for (size_t id = first_id; id < get_server_count(); ++id)
      servers.push_back({.address = config_.addresses[id], .allows_unmounted = true});
    return servers;
  }

  // Reads only the names: stat() fails on a mount point whose process was killed.
  std::vector<DaemonProcess::Identity> list_mounts() const {
    std::error_code error;
    std::set<fs::path> names;
    for (const fs::directory_entry& entry : fs::directory_iterator(directory_ / "mount", error)) {
      names.insert(entry.path().filename());
    }
    std::vector<DaemonProcess::Identity> mounts;
    while (names.contains(std::to_string(mounts.size()))) mounts.push_back(get_identity("mount", mounts.size()));
    return mounts;
  }

  Status launch(const DaemonProcess::Identity& identity, std::vector<std::string> arguments) {
    HLFS_TRY(make_directory(identity.last_argument));
    HLFS_TRY(make_directory(identity.log_file.parent_path()));
    HLFS_TRY_ASSIGN(DaemonProcess process, DaemonProcess::launch(identity, std::move(arguments)));
    launched_processes_.push_back(std::move(process));
    return {};
  }

  Status launch_servers(size_t first_id) {
    for (size_t id = first_id; id < get_server_count(); ++id) {
      const DaemonProcess::Identity identity = get_identity("server", id);
      if (DaemonProcess::find(identity)) continue;
      HLFS_TRY(launch(identity, {"--config", directory_ / "server.conf", "server", "run", "--id", std::to_string(id),
                                 "--listen", config_.addresses[id], "--data-directory"}));
    }
    return {};
  }

  // Otherwise the servers of a copy of this directory would answer in place of its own.
  Status check_ports() const {
    for (size_t id = 0; id < get_server_count(); ++id) {
      if (!DaemonProcess::find(get_identity("server", id))) HLFS_TRY(open_listening_socket(config_.addresses[id]));
    }
    return {};
  }

  Status join_servers(size_t first_id) {
    if (first_id < get_server_count()) {
      HLFS_TRY(run_while_launched(session_->admin.add_servers(list_servers(first_id), kStartTimeout)));
    }
    std::error_code error;
    fs::remove(directory_ / kFirstAddedIdFile, error);
    if (error) return make_system_error(error.value(), "cannot remove " + (directory_ / kFirstAddedIdFile).string());
    return {};
  }

  Status start_mounts(size_t mount_count) {
    for (size_t index = 0; index < mount_count; ++index) {
      const DaemonProcess::Identity identity = get_identity("mount", index);
      if (DaemonProcess::find(identity) && is_mounted(identity.last_argument)) continue;
      HLFS_TRY(stop_processes({identity}));
      HLFS_TRY(detach_mount(identity.last_argument));
      HLFS_TRY(launch(identity, {"--config", directory_ / "client.conf", "mount", "--foreground"}));
    }
    const auto deadline = Clock::now() + kStartTimeout;
    for (const DaemonProcess::Identity& mount : list_mounts()) {
      for (; !is_mounted(mount.last_argument); std::this_thread::sleep_for(5ms)) {
        HLFS_TRY(check_launched_processes());
        if (Clock::now() > deadline) return make_error(ErrorCode::kTimeout, "{} is not mounted", mount.last_argument);
      }
    }
    return {};
  }

  Status check_launched_processes() const {
    for (const DaemonProcess& process : launched_processes_) HLFS_TRY(process.check_running());
    return {};
  }

  // Runs `task`, but fails as soon as a process that this command has launched exits.
  template <class T>
  Status run_while_launched(Task<Result<T>> task) {
    std::optional<Result<T>> result;
    Notifier finished;
    TaskScope scope;
    scope.spawn(store_result(std::move(task), result, &finished));
    while (!result) {
      session_->loop.run_task(wait_with_timeout(session_->loop, finished, 50ms));
      HLFS_TRY(check_launched_processes());
    }
    if (!*result) return Failure(result->error());
    return {};
  }

  FileDescriptor lock_;
  fs::path directory_;
  Config config_;
  PortReservation ports_;
  std::vector<DaemonProcess> launched_processes_;
  std::optional<AdminSession> session_;
};

}  // namespace

Status start_local_cluster(const fs::path& directory, std::optional<uint32_t> server_count, uint32_t mount_count,
                           std::optional<uint32_t> shards_per_server, std::optional<uint32_t> voter_count) {
  if (shards_per_server) HLFS_TRY(check_shards_per_server(*shards_per_server));
  if (voter_count) HLFS_TRY(check_voter_count(*voter_count));
  HLFS_TRY(check_count("--servers", server_count.value_or(1), 1));
  HLFS_TRY(check_count("--mounts", mount_count, 0));
  if (!server_count && !has_file(directory)) {
    return make_error(ErrorCode::kNotFound, "{} does not exist; a new cluster needs --servers N", directory.string());
  }
  HLFS_TRY(make_directory(directory));
  LocalCluster cluster;
  HLFS_TRY(cluster.lock_directory(directory));
  if (server_count) HLFS_TRY(cluster.create_if_missing(*server_count));
  HLFS_TRY(cluster.load_config());
  if (server_count > cluster.get_server_count()) {
    return make_error(ErrorCode::kInvalidArgument, "{} has a cluster of {} servers, not {}; use `hlfs cluster add`",
                      directory.string(), cluster.get_server_count(), *server_count);
  }
  return cluster.start(mount_count, shards_per_server, voter_count);
}

Status grow_local_cluster(const fs::path& directory, uint32_t added_count) {
  HLFS_TRY(check_count("--servers", added_count, 1));
  LocalCluster cluster;
  HLFS_TRY(cluster.lock_directory(directory));
  HLFS_TRY(cluster.load_config());
  return cluster.grow(added_count);
}

Status stop_local_cluster(const fs::path& directory) {
  LocalCluster cluster;
  HLFS_TRY(cluster.lock_directory(directory));
  HLFS_TRY(cluster.load_config());
  return cluster.stop();
}

}  // namespace hlfs
