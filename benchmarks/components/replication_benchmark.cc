// Measures one group of three replicas, each with its own event loop, over loopback TLS and real disks.
// Usage: replication_benchmark NEW_DIRECTORY
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <ctime>
#include <filesystem>
#include <thread>

#include "common/check.h"
#include "disk/posix_disk.h"
#include "network/tls_network.h"
#include "replication/replica_host.h"
#include "storage/disk_set.h"

namespace hlfs {
namespace {

constexpr Duration kRunDuration = 3s;
constexpr ShardId kShard{0};

struct Service : LeaderService {
  explicit Service(Leadership& term) : leadership(term) {}
  Leadership& leadership;
};

struct Server {
  Server(const Credentials& credentials, const std::filesystem::path& directory)
      : network(loop, credentials),
        rpc(loop, network),
        disk(open_posix_disk(directory, loop).value()),
        address(rpc.listen("127.0.0.1:0").value()) {}

  EventLoop loop;
  TlsNetwork network;
  RpcEndpoint rpc;
  std::unique_ptr<Disk> disk;
  DiskSet disks{loop, *disk};
  Address address;
  PartitionScheduler partitions{loop, {}};
  std::unique_ptr<ReplicaHost> host;
};

double get_cpu_seconds(pthread_t thread) {
  clockid_t clock = 0;
  timespec time{};
  HLFS_CHECK(pthread_getcpuclockid(thread, &clock) == 0 && clock_gettime(clock, &time) == 0);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

// Each command writes three of a million rows, like a create.
Task<> repeat_commands(Runtime& runtime, Leadership& leadership, std::vector<Duration>& latencies) {
  proto::Command command;
  for (int index = 0; index < 3; ++index) command.add_writes()->set_value(std::string(60, 'v'));
  const Instant end_time = runtime.get_time() + kRunDuration;
  for (Instant time = runtime.get_time(); time < end_time;) {
    for (proto::RowWrite& write : *command.mutable_writes()) {
      write.set_key(fmt::format("row{:029}", runtime.generate_random() % 1'000'000));
    }
    co_await leadership.wait_until_applied(leadership.propose(command, Urgency::kImmediate));
    const Instant start_time = std::exchange(time, runtime.get_time());
    latencies.push_back(time - start_time);
  }
}

Task<> run_workloads(Server& leader, pthread_t follower_thread) {
  while (!leader.host->find_service(kShard)) co_await sleep_for(leader.loop, 10ms);
  Leadership& leadership = static_cast<Service*>(*leader.host->find_service(kShard))->leadership;
  co_await sleep_for(leader.loop, 1s);
  const std::clock_t idle_start = std::clock();
  co_await sleep_for(leader.loop, kRunDuration);
  fmt::print("idle: {:.2f}% of a core per server\n",
             100.0 / 3 * static_cast<double>(std::clock() - idle_start) / CLOCKS_PER_SEC / to_seconds(kRunDuration));
  for (const size_t concurrency : {1, 16, 256}) {
    const double leader_start = get_cpu_seconds(pthread_self());
    const double follower_start = get_cpu_seconds(follower_thread);
    std::vector<Duration> latencies;
    TaskScope scope;
    for (size_t index = 0; index < concurrency; ++index)
      scope.spawn(repeat_commands(leader.loop, leadership, latencies));
    co_await scope.wait_until_empty();
    const auto count = static_cast<double>(latencies.size());
    const double leader_seconds = get_cpu_seconds(pthread_self()) - leader_start;
    const double follower_seconds = get_cpu_seconds(follower_thread) - follower_start;
    std::ranges::sort(latencies);
    fmt::print(
        "{:3} in flight: {:7.0f} commands/s  p50 {:6.0f} us  p99 {:6.0f} us  protocol thread: leader {:5.1f} us, "
        "follower {:5.1f} us per command\n",
        concurrency, count / to_seconds(kRunDuration), to_seconds(latencies[latencies.size() / 2]) * 1e6,
        to_seconds(latencies[latencies.size() * 99 / 100]) * 1e6, leader_seconds / count * 1e6,
        follower_seconds / count * 1e6);
  }
}

void run_benchmark(const std::filesystem::path& directory) {
  const Credentials credentials = generate_credentials();
  std::array<std::unique_ptr<Server>, 3> servers;
  for (size_t id = 0; id < servers.size(); ++id)
    servers[id] = std::make_unique<Server>(credentials, directory / std::to_string(id));
  const ReplicaHostHandlers handlers{
      .create_service = [](ShardId, Leadership& leadership) { return std::make_unique<Service>(leadership); },
      .resolve_address = [&](ServerId id) { return servers.at(id)->address; },
      .on_fatal_error = [](const Error& error) { HLFS_CHECK(false, "{}", describe_error(error)); }};
  const auto start_host = [&](ServerId id) {
    Server& server = *servers.at(id);
    server.host =
        server.loop.run_task(ReplicaHost::open(server.partitions, server.rpc, server.disks, id, {}, handlers)).value();
    HLFS_CHECK(server.host->start_replica(kShard, {{ServerId{0}, ServerId{1}, ServerId{2}}}, StartMode::kBootstrap));
  };
  std::vector<std::jthread> threads;
  for (const ServerId id : {ServerId{1}, ServerId{2}}) {
    threads.emplace_back([&, id] {
      start_host(id);
      servers.at(id)->loop.run();
      servers.at(id)->host.reset();
    });
  }
  start_host(ServerId{0});
  servers[0]->loop.run_task(run_workloads(*servers[0], threads[0].native_handle()));
  for (const auto& server : servers) server->loop.stop();
}

}  // namespace
}  // namespace hlfs

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape): a failure ends the benchmark.
  if (argument_count != 2 || !std::filesystem::create_directories(arguments[1])) {
    fmt::print(stderr, "usage: replication_benchmark NEW_DIRECTORY\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::warn);
  hlfs::run_benchmark(arguments[1]);
  std::filesystem::remove_all(arguments[1]);
}
