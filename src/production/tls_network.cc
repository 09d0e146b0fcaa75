#include "production/tls_network.h"

#include <spdlog/spdlog.h>

#include <cerrno>
#include <deque>
#include <map>

#include "common/check.h"
#include "common/event_counter.h"
#include "production/bulk_connection.h"
#include "production/loop_thread.h"

namespace hlfs {
namespace {

// A burst of connections is spread over loop iterations, so that requests run in between.
constexpr int kAcceptsPerEvent = 4;
constexpr Duration kAcceptErrorDelay = 1s;
constexpr Duration kHandshakeLimitDelay = 10ms;

EventLoop& get_loop_on_demand(std::optional<LoopThread>& thread) {
  return (thread ? *thread : thread.emplace()).get_loop();
}

class ControlConnection final : public Connection {
 public:
  explicit ControlConnection(std::shared_ptr<TlsStream> stream) : stream_(std::move(stream)) {}
  ~ControlConnection() override { stream_->close(); }

  void set_handlers(Handlers handlers) override { stream_->set_handlers(std::move(handlers)); }
  void send(Message message) override { stream_->send(std::move(message)); }
  size_t get_queued_bytes() const override { return stream_->get_queued_bytes(); }
  Role get_peer_role() const override { return stream_->get_peer_role(); }

 private:
  std::shared_ptr<TlsStream> stream_;
};

// What the listeners and connections of one network share.
class Transport {
 public:
  Transport(EventLoop& loop, const Credentials& credentials, TlsNetworkOptions options)
      : loop_(loop), context_(credentials), options_(options) {
    HLFS_CHECK(options.bulk_thread_count > 0 && options.maximum_handshake_count > 0);
    if (options.socket_thread) socket_thread_.emplace(loop, *options.socket_thread);
  }

  EventLoop& get_loop() const { return loop_; }
  const TlsContext& get_context() const { return context_; }
  const TlsNetworkOptions& get_options() const { return options_; }

  // Returns the loop that runs the stream of a new connection.
  EventLoop& select_loop(Lane lane) {
    if (lane == Lane::kControl) return loop_;
    if (bulk_threads_.size() < options_.bulk_thread_count) bulk_threads_.emplace_back();
    return bulk_threads_[bulk_connection_count_++ % bulk_threads_.size()].get_loop();
  }

  // Calls `start_stream` on the thread of `stream_loop`.
  std::unique_ptr<Connection> make_connection(const std::shared_ptr<TlsStream>& stream, EventLoop& stream_loop,
                                              Callback start_stream) {
    if (&stream_loop != &loop_) return make_bulk_connection(loop_, stream_loop, stream, std::move(start_stream));
    if (socket_thread_) stream->set_socket_thread(*socket_thread_);
    start_stream();
    return std::make_unique<ControlConnection>(stream);
  }

  // Name resolution blocks, and a handshake computes for as long as hundreds of requests: each has its own thread.
  EventLoop& get_resolver_loop() { return get_loop_on_demand(resolver_thread_); }
  EventLoop& get_handshake_loop() { return get_loop_on_demand(handshake_thread_); }

 private:
  EventLoop& loop_;
  TlsContext context_;
  TlsNetworkOptions options_;
  std::optional<SocketThread> socket_thread_;
  size_t bulk_connection_count_ = 0;
  std::deque<LoopThread> bulk_threads_;
  std::optional<LoopThread> handshake_thread_;
  std::optional<LoopThread> resolver_thread_;  // Posts to the bulk threads, so it ends before them.
};

class TlsListener final : public Listener {
 public:
  TlsListener(Transport& transport, ListeningSocket socket, Network::AcceptHandler handler)
      : transport_(transport),
        socket_(std::move(socket)),
        handler_(std::move(handler)),
        watch_(transport.get_loop().watch_descriptor(socket_.descriptor.get_value(), [this] { accept_sockets(); })),
        retry_timer_(transport.get_loop()) {}
  ~TlsListener() override {
    for (const auto& [id, handshake] : handshakes_) handshake.stream->close();
  }

  Address get_address() const override { return socket_.address; }

 private:
  struct Handshake {
    std::shared_ptr<TlsStream> stream;
    Instant start_time;
  };

  void accept_sockets() {
    for (int accept_count = 0; accept_count < kAcceptsPerEvent; ++accept_count) {
      if (handshakes_.size() >= transport_.get_options().maximum_handshake_count) return handle_handshake_limit();
      SocketAddress peer;
      FileDescriptor socket(accept4(socket_.descriptor.get_value(), reinterpret_cast<sockaddr*>(&peer.storage),
                                    &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open()) return handle_accept_error(errno);
      start_handshake(std::move(socket), format_address(peer));
    }
  }

  // A burst of valid peers waits in the kernel's backlog, but silent peers cannot occupy every slot for long.
  void handle_handshake_limit() {
    const Handshake& oldest = handshakes_.begin()->second;
    if (transport_.get_loop().get_time() - oldest.start_time < transport_.get_options().handshake_eviction_age) {
      return pause_accepting(kHandshakeLimitDelay);
    }
    count_event<"network.handshake_evicted">();
    oldest.stream->close();
    handshakes_.erase(handshakes_.begin());
  }

  void handle_accept_error(int error_number) {
    if (error_number == EAGAIN || error_number == ECONNABORTED) return;
    // Without a free descriptor the socket stays readable, and retrying at once would take a whole core.
    count_event<"network.accept_failed">();
    spdlog::warn("{}", make_system_error(error_number, "cannot accept on " + socket_.address).value().message);
    pause_accepting(kAcceptErrorDelay);
  }

  void pause_accepting(Duration delay) {
    watch_->set_interest(false, false);
    retry_timer_.start(delay, [this] { watch_->set_interest(true, false); });
  }

  void start_handshake(FileDescriptor socket, Address peer_address) {
    const uint64_t id = next_handshake_id_++;
    const auto stream = std::make_shared<TlsStream>(transport_.get_context(), std::nullopt, std::move(peer_address));
    handshakes_[id] = {stream, transport_.get_loop().get_time()};
    stream->set_handlers({.on_established = [this, id] { finish_handshake(id); },
                          .on_closed = [this, id](const Error&) { handshakes_.erase(id); }});
    stream->start(transport_.get_loop(), &transport_.get_handshake_loop(), transport_.get_options().handshake_timeout);
    stream->set_socket(std::move(socket));
  }

  void finish_handshake(uint64_t id) {
    const std::shared_ptr<TlsStream> stream = std::move(handshakes_.extract(id).mapped().stream);
    EventLoop& loop = transport_.select_loop(stream->get_lane());
    handler_(transport_.make_connection(stream, loop, [stream, &loop] { stream->attach(loop); }));
  }

  Transport& transport_;
  ListeningSocket socket_;
  Network::AcceptHandler handler_;
  std::unique_ptr<DescriptorWatch> watch_;
  Timer retry_timer_;
  uint64_t next_handshake_id_ = 0;
  std::map<uint64_t, Handshake> handshakes_;  // Oldest first.
};

// Runs on the resolver thread.
void resolve_and_connect(const Address& address, EventLoop& stream_loop, const std::weak_ptr<TlsStream>& weak_stream) {
  if (weak_stream.expired()) return;
  stream_loop.post([weak_stream, socket_address = resolve_address(address)] {
    if (const auto stream = weak_stream.lock()) stream->set_socket(socket_address.and_then(start_connecting));
  });
}

}  // namespace

struct TlsNetwork::State : Transport {
  using Transport::Transport;
};

TlsNetwork::TlsNetwork(EventLoop& loop, const Credentials& credentials, TlsNetworkOptions options)
    : state_(std::make_unique<State>(loop, credentials, options)) {}

TlsNetwork::~TlsNetwork() = default;

std::unique_ptr<Connection> TlsNetwork::connect(const Address& address, Lane lane) {
  const auto stream = std::make_shared<TlsStream>(state_->get_context(), lane, address);
  const Result<SocketAddress> socket_address = parse_numeric_address(address);
  const Duration timeout = state_->get_options().handshake_timeout;
  const bool is_host_name = has_error(socket_address, ErrorCode::kUnreachable);
  EventLoop* const stream_loop = &state_->select_loop(lane);
  EventLoop* const handshake_loop = lane == Lane::kControl ? &state_->get_handshake_loop() : nullptr;
  auto connection = state_->make_connection(stream, *stream_loop, [=] {
    stream->start(*stream_loop, handshake_loop, timeout);
    if (!is_host_name) stream->set_socket(socket_address.and_then(start_connecting));
  });
  if (is_host_name) {
    state_->get_resolver_loop().post([address, stream_loop, weak_stream = std::weak_ptr(stream)] {
      resolve_and_connect(address, *stream_loop, weak_stream);
    });
  }
  return connection;
}

Result<std::unique_ptr<Listener>> TlsNetwork::listen(const Address& address, AcceptHandler handler) {
  if (const Role role = state_->get_context().credentials.role; role != Role::kServer) {
    return make_error(ErrorCode::kUnauthenticated, "listening requires server credentials, not {} credentials",
                      get_role_name(role));
  }
  HLFS_TRY_ASSIGN(ListeningSocket socket, open_listening_socket(address));
  return std::make_unique<TlsListener>(*state_, std::move(socket), std::move(handler));
}

}  // namespace hlfs
