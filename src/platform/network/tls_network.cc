#include "network/tls_network.h"

#include <algorithm>
#include <cerrno>
#include <deque>
#include <map>
#include <system_error>

#include "common/check.h"
#include "common/event_counter.h"
#include "common/log.h"
#include "event_loop/loop_thread.h"
#include "network/bulk_connection.h"
#include "network/descriptor_budget.h"

namespace hlfs {
namespace {

// A burst of connections is spread over loop iterations, so that requests run in between.
constexpr int kAcceptsPerEvent = 4;
constexpr Duration kAcceptErrorDelay = 1s;
constexpr Duration kHandshakeLimitDelay = 10ms;

bool has_host_name(const Address& address) {
  return has_error(parse_numeric_address(address), ErrorCode::kUnreachable);
}

class ControlConnection final : public Connection {
 public:
  explicit ControlConnection(std::shared_ptr<TlsStream> stream) : stream_(std::move(stream)) {}
  ~ControlConnection() override { stream_->close(); }

  void set_handlers(Handlers handlers) override { stream_->set_handlers(std::move(handlers)); }
  void send(Message message) override { stream_->send(std::move(message)); }
  size_t get_queued_bytes() const override { return stream_->get_queued_bytes(); }
  void drop_payloads() override { stream_->drop_payloads(); }
  uint64_t get_received_payload_bytes() const override { return stream_->get_received_payload_bytes(); }
  bool is_disconnected() const override { return stream_->is_disconnected(); }
  Role get_peer_role() const override { return stream_->get_peer_role(); }

 private:
  std::shared_ptr<TlsStream> stream_;
};

// What the listeners and connections of one network share.
class Transport {
 public:
  Transport(EventLoop& loop, const Credentials& credentials, const TlsNetworkOptions& options)
      : loop_(loop),
        context_(credentials),
        options_(options),
        resolver_(loop, options.host_lookup_function),
        descriptor_budget_(loop) {
    HLFS_CHECK(options.bulk_thread_count > 0 && options.maximum_handshake_count > 0);
    if (options.socket_thread) socket_thread_.emplace(loop, *options.socket_thread);
  }

  EventLoop& get_loop() const { return loop_; }
  const TlsContext& get_context() const { return context_; }
  const TlsNetworkOptions& get_options() const { return options_; }
  HostResolver& get_resolver() { return resolver_; }
  DescriptorBudget& get_descriptor_budget() { return descriptor_budget_; }

  // Returns the loop that runs the stream of a new connection.
  EventLoop& select_loop(Lane lane) {
    if (lane == Lane::kControl) return loop_;
    try {
      if (bulk_threads_.size() < options_.bulk_thread_count) bulk_threads_.emplace_back();
    } catch (const std::system_error&) {  // The process is at its limit of descriptors or threads.
      if (bulk_threads_.empty()) return get_handshake_loop();
    }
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

  std::unique_ptr<Connection> open_connection(const Address& address, Lane lane) {
    const auto stream = std::make_shared<TlsStream>(context_, lane, address);
    EventLoop* const stream_loop = &select_loop(lane);
    EventLoop* const handshake_loop = lane == Lane::kControl ? &get_handshake_loop() : nullptr;
    const StreamStarter start_stream = [weak_stream = std::weak_ptr(stream), stream_loop, handshake_loop,
                                        timeout = options_.handshake_timeout](const Result<SocketAddress>& peer) {
      if (const auto self = weak_stream.lock()) {
        self->start(*stream_loop, handshake_loop, timeout, peer.and_then(start_connecting));
      }
    };
    if (!has_host_name(address)) {
      return make_connection(stream, *stream_loop, std::bind_front(start_stream, parse_numeric_address(address)));
    }
    auto connection = make_connection(stream, *stream_loop, [] {});
    resolutions_.spawn(resolve_and_start(address, *stream_loop, start_stream));
    return connection;
  }

  // A handshake computes for as long as hundreds of requests, so it runs on another thread.
  EventLoop& get_handshake_loop() { return handshake_thread_.get_loop(); }

 private:
  using StreamStarter = std::function<void(const Result<SocketAddress>&)>;

  Task<> resolve_and_start(Address address, EventLoop& stream_loop, StreamStarter start_stream) {
    const Result<SocketAddress> peer = co_await resolver_.resolve_address(address);
    stream_loop.post(std::bind_front(start_stream, peer));
  }

  EventLoop& loop_;
  TlsContext context_;
  TlsNetworkOptions options_;
  std::optional<SocketThread> socket_thread_;
  size_t bulk_connection_count_ = 0;
  std::deque<LoopThread> bulk_threads_;
  LoopThread handshake_thread_;
  HostResolver resolver_;
  DescriptorBudget descriptor_budget_;
  TaskScope resolutions_;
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
    int descriptor = -1;
  };

  void accept_sockets() {
    const size_t maximum_handshake_count =
        std::min(transport_.get_options().maximum_handshake_count, DescriptorBudget::get_maximum_handshake_count());
    for (int accept_count = 0; accept_count < kAcceptsPerEvent;) {
      if (handshakes_.size() >= maximum_handshake_count) return handle_handshake_limit();
      const size_t closing_count = transport_.get_descriptor_budget().count_closing_streams();
      if (handshakes_.size() + closing_count >= DescriptorBudget::get_maximum_handshake_count()) {
        return pause_accepting(kHandshakeLimitDelay);
      }
      SocketAddress peer;
      FileDescriptor socket(accept4(socket_.descriptor.get_value(), reinterpret_cast<sockaddr*>(&peer.storage),
                                    &peer.size, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open()) return handle_accept_error(errno);
      if (has_waited_too_long(socket)) continue;
      start_handshake(std::move(socket), format_address(peer));
      ++accept_count;
    }
  }

  // In a long backlog, every handshake would start just before its peer's timeout, and none would finish.
  bool has_waited_too_long(const FileDescriptor& socket) const {
    return transport_.get_loop().get_time() < overload_end_time_ &&
           get_time_since_last_input(socket) > transport_.get_options().handshake_timeout / 2;
  }

  // A burst of valid peers waits in the kernel's backlog, but silent peers cannot occupy every slot for long.
  void handle_handshake_limit() {
    const Instant now = transport_.get_loop().get_time();
    const TlsNetworkOptions& options = transport_.get_options();
    overload_end_time_ = now + options.handshake_timeout;
    const auto oldest =
        std::ranges::find_if(handshakes_, [](const auto& item) { return item.second.stream->is_awaiting_hello(); });
    if (oldest == handshakes_.end() || now - oldest->second.start_time < options.handshake_eviction_age) {
      return pause_accepting(kHandshakeLimitDelay);
    }
    count_event<"network.handshake_evicted">();
    oldest->second.stream->close();
    handshakes_.erase(oldest);
  }

  void handle_accept_error(int error_number) {
    if (error_number == EAGAIN || error_number == ECONNABORTED) return;
    // Without a free descriptor the socket stays readable, and retrying at once would take a whole core.
    count_event<"network.accept_failed">();
    get_logger().warn("{}", make_system_error(error_number, "cannot accept on " + socket_.address).value().message);
    if (error_number == EMFILE || error_number == ENFILE) transport_.get_descriptor_budget().release_descriptors();
    pause_accepting(kAcceptErrorDelay);
  }

  void pause_accepting(Duration delay) {
    watch_->set_interest(false, false);
    retry_timer_.start(delay, [this] { watch_->set_interest(true, false); });
  }

  void start_handshake(FileDescriptor socket, Address peer_address) {
    const uint64_t id = next_handshake_id_++;
    const auto stream = std::make_shared<TlsStream>(transport_.get_context(), std::nullopt, std::move(peer_address));
    handshakes_[id] = {stream, transport_.get_loop().get_time(), socket.get_value()};
    stream->set_handlers({.on_established = [this, id] { finish_handshake(id); },
                          .on_closed = [this, id](const Error&) { handshakes_.erase(id); }});
    stream->start(transport_.get_loop(), &transport_.get_handshake_loop(), transport_.get_options().handshake_timeout,
                  std::move(socket));
  }

  void finish_handshake(uint64_t id) {
    const Handshake handshake = std::move(handshakes_.extract(id).mapped());
    const std::shared_ptr<TlsStream>& stream = handshake.stream;
    EventLoop& loop = transport_.select_loop(stream->get_lane());
    if (stream->get_peer_role() != Role::kServer) {
      transport_.get_descriptor_budget().add_client_stream(stream, loop, handshake.descriptor, handshakes_.size());
    }
    handler_(transport_.make_connection(stream, loop, [stream, &loop] { stream->attach(loop); }));
  }

  Transport& transport_;
  ListeningSocket socket_;
  Network::AcceptHandler handler_;
  std::unique_ptr<DescriptorWatch> watch_;
  Timer retry_timer_;
  Instant overload_end_time_ = Instant::min();
  uint64_t next_handshake_id_ = 0;
  std::map<uint64_t, Handshake> handshakes_;  // Oldest first.
};

}  // namespace

struct TlsNetwork::State : Transport {
  using Transport::Transport;
};

TlsNetwork::TlsNetwork(EventLoop& loop, const Credentials& credentials, TlsNetworkOptions options)
    : state_(std::make_unique<State>(loop, credentials, options)) {}

TlsNetwork::~TlsNetwork() = default;

std::unique_ptr<Connection> TlsNetwork::connect(const Address& address, Lane lane) {
  return state_->open_connection(address, lane);
}

Task<> TlsNetwork::wait_for_resolution(Address address) {
  if (has_host_name(address)) std::ignore = co_await state_->get_resolver().resolve_address(address);
}

bool TlsNetwork::is_descriptor_limit_reached() const { return state_->get_descriptor_budget().is_exhausted(); }

Result<std::unique_ptr<Listener>> TlsNetwork::listen(const Address& address, AcceptHandler handler) {
  if (const Role role = state_->get_context().credentials.role; role != Role::kServer) {
    return make_error(ErrorCode::kUnauthenticated, "listening requires server credentials, not {} credentials",
                      get_role_name(role));
  }
  HLFS_TRY_ASSIGN(ListeningSocket socket, open_listening_socket(address));
  return std::make_unique<TlsListener>(*state_, std::move(socket), std::move(handler));
}

}  // namespace hlfs
