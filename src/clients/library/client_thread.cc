#include "library/client_thread.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>

#include "config/address_reloader.h"
#include "event_loop/loop_thread.h"
#include "network/tls_network.h"

namespace hlfs {
namespace {

TlsNetworkOptions make_network_options(const ClientOptions& options) {
  if (!options.uses_socket_thread) return {};
  // A mount's iterations stay short at its peak, because each caller has one request.
  return {.socket_thread = SocketThreadThresholds{.write = 0.1}};
}

// Created, used and destroyed on the thread of its loop.
struct LoopClient {
  LoopClient(EventLoop& loop, const Config& config, ClientOptions options)
      : address_reloader(config),
        network(loop, config.credentials, make_network_options(options)),
        client(loop, network, config.addresses, std::move(options)) {
    client.set_seed_source([this] { return address_reloader.poll_addresses(); });
  }

  AddressReloader address_reloader;
  TlsNetwork network;
  Client client;
  PathClient paths{client, {.user_id = geteuid(), .group_id = getegid()}};
  TaskScope tasks;
};

Task<> run_function(std::function<Task<>()> start_task) { co_await start_task(); }

Task<> run_and_notify(std::function<Task<>()> start_task, std::shared_ptr<std::promise<void>> finished) {
  co_await start_task();
  finished->set_value();
}

}  // namespace

struct ClientThread::State {
  std::optional<LoopClient> loop_client;
  LoopThread thread;
};

ClientThread::ClientThread(std::unique_ptr<State> state) : state_(std::move(state)) {}

Result<std::unique_ptr<ClientThread>> ClientThread::connect(const std::string& config_path, ClientOptions options) {
  HLFS_TRY_ASSIGN(const Config config, read_client_config(config_path));
  std::unique_ptr<ClientThread> thread(new ClientThread(std::make_unique<State>()));
  thread->get_loop().post([&] { thread->state_->loop_client.emplace(thread->get_loop(), config, std::move(options)); });
  HLFS_TRY(thread->run([&] { return thread->get_client().connect(); }));
  return thread;
}

ClientThread::~ClientThread() {
  get_loop().post([this] { state_->loop_client->tasks.cancel_all(); });
  if (const Status status = run([this] { return get_client().shut_down(); }); !status) {
    spdlog::error("buffered writes were lost at shutdown: {}", describe_error(status.error()));
  }
  get_loop().post([&loop_client = state_->loop_client] { loop_client.reset(); });
}

void ClientThread::spawn(std::function<Task<>()> start_task) {
  get_loop().post([this, start_task = std::move(start_task)]() mutable {
    state_->loop_client->tasks.spawn(run_function(std::move(start_task)));
  });
}

void ClientThread::run_until_finished(std::function<Task<>()> start_task) {
  // Shared, because the caller may return while set_value() is still running.
  auto finished = std::make_shared<std::promise<void>>();
  const std::future<void> future = finished->get_future();
  get_loop().post(
      [&] { state_->loop_client->tasks.spawn(run_and_notify(std::move(start_task), std::move(finished))); });
  future.wait();
}

Client& ClientThread::get_client() { return state_->loop_client->client; }

PathClient& ClientThread::get_paths() { return state_->loop_client->paths; }

EventLoop& ClientThread::get_loop() { return state_->thread.get_loop(); }

}  // namespace hlfs
