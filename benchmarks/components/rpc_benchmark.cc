// Measures echo calls between two event loops over loopback TLS, and between two simulated processes.
// Usage: rpc_benchmark [PREFIX OF THE WORKLOAD NAME]
#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <deque>
#include <fstream>
#include <thread>

#include "network/tls_network.h"
#include "simulator/simulator.h"
#include "support/echo_method.h"

namespace hlfs {
namespace {

constexpr Duration kRunDuration = 1s;
constexpr size_t kRequestBytes = 128;

struct Workload {
  std::string_view name;
  size_t concurrency;
  size_t payload_bytes = 0;
  bool is_reconnecting = false;
  size_t background_connect_count = 0;  // Another thread keeps this many handshakes with the server in progress.
};

constexpr Workload kWorkloads[] = {
    {"1 call", 1},
    {"64 calls", 64},
    {"1024 calls", 1024},
    {"8 bulk calls of 4 MiB", 8, 4 << 20},
    {"connect and call", 1, 0, true},
    {"call beside handshakes", 1, 0, false, 8},
};

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

Task<> repeat_calls(Runtime& runtime, Network& network, RpcEndpoint& endpoint, Address address, Workload workload,
                    std::vector<Duration>& latencies) {
  const Text request = make_text(std::string(kRequestBytes, 'r'));
  const CallOptions options{.lane = workload.payload_bytes > 0 ? Lane::kBulk : Lane::kControl,
                            .payload = Buffer(std::string(workload.payload_bytes, 'p'))};
  const Instant end_time = runtime.get_time() + kRunDuration;
  for (Instant time = runtime.get_time(); time < end_time;) {
    std::optional<RpcEndpoint> new_endpoint;
    RpcEndpoint& caller = workload.is_reconnecting ? new_endpoint.emplace(runtime, network) : endpoint;
    const Result<Text> response = co_await caller.call(address, kEcho, request, options);
    HLFS_CHECK(response, "{}", describe_error(response.error()));
    HLFS_CHECK(response->value() == request.value());
    const Instant start_time = std::exchange(time, runtime.get_time());
    latencies.push_back(time - start_time);
  }
}

Task<std::vector<Duration>> run_workload(Runtime& runtime, Network& network, Address address, Workload workload) {
  RpcEndpoint endpoint(runtime, network);
  std::vector<Duration> latencies;
  TaskScope scope;
  for (size_t index = 0; index < workload.concurrency; ++index) {
    scope.spawn(repeat_calls(runtime, network, endpoint, address, workload, latencies));
  }
  co_await scope.wait_until_empty();
  co_return latencies;
}

void reply_without_payload(const Text& request, IncomingCall call) { call.send_reply(request); }

void measure_loopback(const Workload& workload) {
  const Credentials credentials = generate_credentials();
  EventLoop server_loop;
  TlsNetwork server_network(server_loop, credentials);
  RpcEndpoint server(server_loop, server_network);
  server.register_handler(kEcho, reply_without_payload);
  const Address address = server.listen("127.0.0.1:0").value();
  const std::jthread server_thread([&] { server_loop.run(); });

  const Credentials client_credentials = derive_credentials(credentials, Role::kClient);
  std::jthread background_thread([&] {
    EventLoop loop;
    TlsNetwork network(loop, client_credentials);
    loop.run_task(run_workload(loop, network, address, {"", workload.background_connect_count, 0, true}));
  });

  EventLoop loop;
  TlsNetwork network(loop, client_credentials);
  const double start_cpu_seconds = get_cpu_seconds();
  const Instant start_time = loop.get_time();
  std::vector<Duration> latencies = loop.run_task(run_workload(loop, network, address, workload));
  const double call_rate = latencies.size() / to_seconds(loop.get_time() - start_time);
  const double cpu_seconds = get_cpu_seconds() - start_cpu_seconds;
  background_thread.join();
  server_loop.stop();
  std::ranges::sort(latencies);
  fmt::print("{:22} {:8.0f} calls/s {:5.2f} GB/s  p50 {:7.1f} us  p99 {:7.1f} us  CPU {:7.2f} us/call\n", workload.name,
             call_rate, call_rate * workload.payload_bytes / 1e9, to_seconds(latencies[latencies.size() / 2]) * 1e6,
             to_seconds(latencies[latencies.size() * 99 / 100]) * 1e6, cpu_seconds / latencies.size() * 1e6);
}

size_t get_resident_bytes() {
  size_t total_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> total_page_count >> resident_page_count;
  return resident_page_count * getpagesize();
}

void measure_idle_connections() {
  constexpr size_t kConnectionCount = 400;
  EventLoop loop;
  TlsNetwork network(loop, generate_credentials());
  RpcEndpoint server(loop, network);
  server.register_handler(kEcho, reply_without_payload);
  const Address address = server.listen("127.0.0.1:0").value();
  std::deque<RpcEndpoint> clients;
  size_t start_bytes = 0;
  for (size_t index = 0; index <= kConnectionCount; ++index) {
    HLFS_CHECK(loop.run_task(call_with_text(clients.emplace_back(loop, network), address, kEcho, "value")));
    if (index == 0) start_bytes = get_resident_bytes();
  }
  const double start_cpu_seconds = get_cpu_seconds();
  loop.run_task(sleep_for(loop, kRunDuration));
  fmt::print("{:22} {:8} bytes per end, CPU {:.4f}%\n", "idle connections",
             (get_resident_bytes() - start_bytes) / (2 * kConnectionCount),
             100 * (get_cpu_seconds() - start_cpu_seconds) / to_seconds(kRunDuration));
}

void measure_simulator() {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.add_process("server");
  SimulatedProcess& client = simulator.add_process("client");
  RpcEndpoint server(process, process.get_network());
  server.register_handler(kEcho, reply_without_payload);
  const Address address = server.listen(process.get_address()).value();
  const double start_cpu_seconds = get_cpu_seconds();
  const size_t call_count = simulator.run_task(run_workload(client, client.get_network(), address, {"", 1024})).size();
  fmt::print("{:22} {:8.0f} calls/s\n", "simulator", call_count / (get_cpu_seconds() - start_cpu_seconds));
}

}  // namespace
}  // namespace hlfs

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape): a failure ends the benchmark.
  const std::string_view prefix = argument_count > 1 ? arguments[1] : "";
  if (std::string_view("idle").starts_with(prefix)) hlfs::measure_idle_connections();
  for (const hlfs::Workload& workload : hlfs::kWorkloads) {
    if (workload.name.starts_with(prefix)) hlfs::measure_loopback(workload);
  }
  if (std::string_view("simulator").starts_with(prefix)) hlfs::measure_simulator();
}
