#include "library/client_thread.h"

#include <unistd.h>

#include <csignal>
#include <future>
#include <system_error>

#include "common/check.h"
#include "common/log.h"
#include "config/address_reloader.h"
#include "event_loop/loop_thread.h"
#include "library/exit_hook.h"
#include "library/fork_generation.h"
#include "network/tls_network.h"

namespace hlfs {
namespace {

TlsNetworkOptions make_network_options(const ClientOptions& options) {
  if (!options.uses_socket_thread) return {};
  // A mount's iterations stay short at its peak, because each caller has one request.
  return {.socket_thread = SocketThreadThresholds{.write = 0.1}};
}

// Static objects of the application are destroyed before the logger, which their destructors may use.
[[gnu::constructor(101)]] void initialize_logger() { get_logger(); }

Result<ClientOptions> validate_options(ClientOptions options) {
  if (options.handle_renewal_interval <= 0s) {
    return make_error(ErrorCode::kInvalidArgument, "handle_renewal_interval is {} s, expected more than 0",
                      to_seconds(options.handle_renewal_interval));
  }
  // A deadline must not overflow.
  for (Duration* duration : {&options.connect_timeout, &options.operation_timeout, &options.handle_renewal_interval,
                             &options.write_back_delay}) {
    *duration = std::clamp<Duration>(*duration, 0s, std::chrono::years(10));
  }
  options.write_buffer_bytes = std::max<size_t>(options.write_buffer_bytes, 1);
  return options;
}

// Blocks the asynchronous signals until the guard ends. Threads that start meanwhile never receive them.
ScopeGuard block_signals() {
  sigset_t blocked_signals;
  sigset_t previous_signals;
  sigfillset(&blocked_signals);
  for (const int signal_number : {SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP})
    sigdelset(&blocked_signals, signal_number);
  pthread_sigmask(SIG_BLOCK, &blocked_signals, &previous_signals);
  return ScopeGuard([previous_signals] { pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr); });
}

void log_lost_writes(const Status& status) {
  if (!status) get_logger().error("buffered writes were lost at shutdown: {}", describe_error(status.error()));
}

// Created, used and destroyed on the thread of its loop.
struct LoopClient {
  LoopClient(EventLoop& loop, const Config& config, ClientOptions options)
      : address_reloader(config),
        network(loop, config.credentials, make_network_options(options)),
        client(loop, network, config.addresses, std::move(options)) {
    client.set_seed_source([this] { return address_reloader.poll_addresses(); });
    paths.set_owner_source([] { return FileOwner{geteuid(), getegid()}; });
  }

  AddressReloader address_reloader;
  TlsNetwork network;
  Client client;
  PathClient paths{client};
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
  std::optional<ExitHook> exit_hook;
  uint64_t fork_generation = get_fork_generation();
};

ClientThread::ClientThread(std::unique_ptr<State> state) : state_(std::move(state)) {}

Result<std::unique_ptr<ClientThread>> ClientThread::connect(const std::string& config_path, ClientOptions options) {
  HLFS_TRY_ASSIGN(options, validate_options(std::move(options)));
  HLFS_TRY_ASSIGN(const Config config, read_client_config(config_path));
  std::unique_ptr<State> state;
  std::thread::id thread_id;
  try {
    const ScopeGuard signal_guard = block_signals();
    state = std::make_unique<State>();
    const auto create_client = std::make_shared<std::packaged_task<std::thread::id()>>([&] {
      state->loop_client.emplace(state->thread.get_loop(), config, std::move(options));
      return std::this_thread::get_id();
    });
    std::future<std::thread::id> future = create_client->get_future();
    state->thread.get_loop().post([create_client] { (*create_client)(); });
    thread_id = future.get();
  } catch (const std::system_error& error) {
    return make_system_error(error.code().value(), "cannot start the client's threads");
  }
  std::unique_ptr<ClientThread> thread(new ClientThread(std::move(state)));
  HLFS_TRY(thread->run([&] { return thread->get_client().connect(); }));
  thread->state_->exit_hook.emplace([&thread = *thread, thread_id] {
    if (std::this_thread::get_id() != thread_id)
      log_lost_writes(thread.run([&] { return thread.get_client().flush_files(); }));
  });
  return thread;
}

ClientThread::~ClientThread() {
  if (is_inherited()) {
    std::ignore = state_.release();  // Its buffered writes, locks and connections are the parent's.
    return;
  }
  state_->exit_hook.reset();
  get_loop().post([this] { state_->loop_client->tasks.cancel_all(); });
  log_lost_writes(run([this] { return get_client().shut_down(); }));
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

bool ClientThread::is_inherited() const { return state_->fork_generation != get_fork_generation(); }

Client& ClientThread::get_client() { return state_->loop_client->client; }

PathClient& ClientThread::get_paths() { return state_->loop_client->paths; }

EventLoop& ClientThread::get_loop() {
  HLFS_CHECK(!is_inherited(), "a forked child uses the connection of its parent");
  return state_->thread.get_loop();
}

}  // namespace hlfs
