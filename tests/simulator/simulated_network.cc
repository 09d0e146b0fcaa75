#include "simulator/simulated_network.h"

#include <algorithm>
#include <array>
#include <deque>

#include "common/checksum.h"
#include "simulator/simulator.h"

namespace hlfs {

// The unit in which connections take turns on a limited interface.
constexpr size_t kSegmentBytes = 64 << 10;
// Up to this size, a packet takes bandwidth but passes the queue, like that of a sparse flow in fq_codel.
constexpr size_t kSparsePacketBytes = 4 << 10;

struct SimulatedNetwork::Packet {
  enum class Kind : uint8_t { kConnect, kAccept, kMessage, kClose };

  Kind kind;
  Message message;
  Instant arrival_time;
  size_t sent_bytes = 0;  // Through a limited interface.

  size_t get_unsent_bytes() const { return message.get_size() - std::min(sent_bytes, message.get_size()); }
};

// One end of a connection, and the packets in flight to it.
struct SimulatedNetwork::Socket {
  Link* link = nullptr;
  Socket* peer = nullptr;
  SimulatedProcess* process = nullptr;
  std::shared_ptr<Connection::Handlers> handlers;
  std::deque<Packet> incoming_packets;
  std::deque<Packet> throttled_packets;  // They follow incoming_packets, and have yet to pass a limited interface.
  size_t incoming_bytes = 0;             // Of both queues.
  uint64_t received_payload_bytes = 0;
  Runtime::TimerId segment_timer = 0;
  std::vector<Message> unsent_messages;  // Sent before the handshake ended.
  size_t unsent_bytes = 0;
  Runtime::TimerId delivery_timer = 0;
  Runtime::TimerId handshake_timer = 0;
  bool is_established = false;
  bool is_closed = false;
  bool is_held = false;
  bool is_held_by_partition = false;
};

struct SimulatedNetwork::Link : std::enable_shared_from_this<Link> {
  uint64_t id = 0;
  Address address;
  std::array<Socket, 2> sockets;  // The initiator, then the acceptor.
};

class SimulatedNetwork::SimulatedConnection final : public Connection {
 public:
  SimulatedConnection(SimulatedNetwork& network, Socket& socket, Role peer_role)
      : network_(network), link_(socket.link->shared_from_this()), socket_(socket), peer_role_(peer_role) {}
  ~SimulatedConnection() override {
    network_.close_socket(socket_);
    socket_.handlers.reset();
  }

  void set_handlers(Handlers handlers) override { socket_.handlers = std::make_shared<Handlers>(std::move(handlers)); }
  void send(Message message) override {
    HLFS_CHECK(message.get_size() <= kMaximumMessageBytes, "message of {} bytes", message.get_size());
    if (socket_.is_closed) return;
    if (!message.payload_tail.empty()) {
      std::string payload(message.payload.get_view());
      for (const Buffer& part : std::exchange(message.payload_tail, {})) payload += part.get_view();
      message.payload = Buffer(std::move(payload));
    }
    if (socket_.is_established)
      return network_.send_packet(*socket_.peer, {Packet::Kind::kMessage, std::move(message)});
    socket_.unsent_bytes += message.get_size();
    socket_.unsent_messages.push_back(std::move(message));
  }
  size_t get_queued_bytes() const override { return socket_.unsent_bytes + socket_.peer->incoming_bytes; }
  void drop_payloads() override { network_.drop_payloads(*socket_.peer); }
  uint64_t get_received_payload_bytes() const override { return socket_.received_payload_bytes; }
  bool is_disconnected() const override { return socket_.is_closed; }
  Role get_peer_role() const override { return peer_role_; }

 private:
  SimulatedNetwork& network_;
  std::shared_ptr<Link> link_;
  Socket& socket_;
  Role peer_role_;
};

class SimulatedNetwork::SimulatedListener final : public Listener {
 public:
  SimulatedListener(Address address, Binding& binding)
      : address_(std::move(address)), binding_(binding), handler_(binding.handler) {}
  ~SimulatedListener() override {
    if (binding_.handler == handler_) binding_.handler.reset();
  }

  Address get_address() const override { return address_; }

 private:
  Address address_;
  Binding& binding_;
  std::shared_ptr<Network::AcceptHandler> handler_;
};

class SimulatedNetwork::ProcessNetwork final : public Network {
 public:
  ProcessNetwork(SimulatedNetwork& network, SimulatedProcess& process) : network_(network), process_(process) {}

  std::unique_ptr<Connection> connect(const Address& address, Lane /*lane*/) override {
    return network_.connect(process_, address);
  }
  Result<std::unique_ptr<Listener>> listen(const Address& address, AcceptHandler handler) override {
    return network_.listen(process_, address, std::move(handler));
  }

 private:
  SimulatedNetwork& network_;
  SimulatedProcess& process_;
};

SimulatedNetwork::SimulatedNetwork(Simulator& simulator, NetworkOptions options)
    : simulator_(simulator), options_(options) {}

SimulatedNetwork::~SimulatedNetwork() = default;

void SimulatedNetwork::partition_one_way(const SimulatedProcess& source, const SimulatedProcess& destination) {
  partitions_.emplace(source.get_index(), destination.get_index());
}

void SimulatedNetwork::partition(const SimulatedProcess& first, const SimulatedProcess& second) {
  partition_one_way(first, second);
  partition_one_way(second, first);
}

void SimulatedNetwork::isolate(const SimulatedProcess& process) { isolated_processes_.insert(process.get_index()); }

void SimulatedNetwork::heal(const SimulatedProcess& first, const SimulatedProcess& second) {
  partitions_.erase({first.get_index(), second.get_index()});
  partitions_.erase({second.get_index(), first.get_index()});
  release_held_packets();
}

void SimulatedNetwork::heal(const SimulatedProcess& process) {
  const uint32_t index = process.get_index();
  isolated_processes_.erase(index);
  std::erase_if(partitions_, [index](const auto& pair) { return pair.first == index || pair.second == index; });
  release_held_packets();
}

void SimulatedNetwork::heal_all() {
  send_delays_.clear();
  partitions_.clear();
  isolated_processes_.clear();
  release_held_packets();
}

void SimulatedNetwork::reset_connections(const SimulatedProcess& process, const SimulatedProcess* peer) {
  for (const auto& [id, link] : links_) {
    const auto is_selected = [&](const Socket& socket) {
      return socket.process == &process && (peer == nullptr || socket.peer->process == peer);
    };
    if (std::ranges::any_of(link->sockets, is_selected)) reset_link(*link);
  }
}

std::unique_ptr<Network> SimulatedNetwork::make_process_network(SimulatedProcess& process) {
  return std::make_unique<ProcessNetwork>(*this, process);
}

std::unique_ptr<Connection> SimulatedNetwork::connect(SimulatedProcess& process, const Address& address) {
  const auto link = std::make_shared<Link>();
  link->id = next_link_id_++;
  link->address = address;
  auto& [initiator, acceptor] = link->sockets;
  initiator.link = acceptor.link = link.get();
  initiator.peer = &acceptor;
  acceptor.peer = &initiator;
  initiator.process = &process;
  // The initiator's own machine refuses a connection to an address that was never bound.
  const auto binding = bindings_.find(address);
  acceptor.process = binding == bindings_.end() ? &process : binding->second.process;
  initiator.is_closed = process.is_crashed();
  if (!initiator.is_closed) {
    links_.emplace(link->id, link);
    send_packet(acceptor, {Packet::Kind::kConnect});
    initiator.handshake_timer = process.start_timer(options_.handshake_timeout, [this, socket = &initiator] {
      const auto owner = socket->link->shared_from_this();
      dispatch_packet(*socket, {Packet::Kind::kClose});
    });
  }
  return std::make_unique<SimulatedConnection>(*this, initiator, Role::kServer);
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(SimulatedProcess& process, Address address,
                                                           Network::AcceptHandler handler) {
  HLFS_CHECK(!process.is_crashed(), "process {} listens before its restart", process.get_name());
  if (address.ends_with(":0")) address.replace(address.size() - 1, 1, std::to_string(next_port_++));
  Binding& binding = bindings_[address];
  if (binding.handler) return make_error(ErrorCode::kBusy, "cannot listen on {}: the port is in use", address);
  binding = {&process, std::make_shared<Network::AcceptHandler>(std::move(handler))};
  return std::make_unique<SimulatedListener>(std::move(address), binding);
}

void SimulatedNetwork::handle_crash(const SimulatedProcess& process) {
  for (auto& [address, binding] : bindings_) {
    if (binding.process == &process) binding.handler.reset();
  }
  for (auto iterator = links_.begin(); iterator != links_.end();) {
    const std::shared_ptr<Link> link = (iterator++)->second;
    for (Socket& socket : link->sockets) {
      if (socket.process != &process || socket.is_closed) continue;
      // Messages that were still in the memory of the process are lost.
      simulator_.cancel_timer(socket.peer->segment_timer);
      socket.peer->throttled_packets.clear();
      std::deque<Packet>& packets = socket.peer->incoming_packets;
      while (packets.size() > 1 && packets.back().kind == Packet::Kind::kMessage && simulator_.generate_boolean(0.5)) {
        socket.peer->incoming_bytes -= packets.back().message.get_size();
        packets.pop_back();
      }
      close_socket(socket);
    }
  }
}

bool SimulatedNetwork::is_partitioned(const SimulatedProcess& source, const SimulatedProcess& destination) const {
  if (&source == &destination) return false;
  return partitions_.contains({source.get_index(), destination.get_index()}) ||
         isolated_processes_.contains(source.get_index()) || isolated_processes_.contains(destination.get_index());
}

void SimulatedNetwork::limit_bandwidth(const SimulatedProcess& process, int64_t bytes_per_second) {
  limited_interfaces_[process.get_index()].bytes_per_second = bytes_per_second;
}

void SimulatedNetwork::limit_total_bandwidth(const SimulatedProcess& process, int64_t bytes_per_second) {
  limit_bandwidth(process, bytes_per_second);
  limited_interfaces_[process.get_index()].is_half_duplex = true;
}

void SimulatedNetwork::send_packet(Socket& destination, Packet packet) {
  if (destination.is_closed) return;
  destination.incoming_bytes += packet.message.get_size();
  if (!limited_interfaces_.contains(destination.process->get_index()) &&
      !limited_interfaces_.contains(destination.peer->process->get_index())) {
    return propagate_packet(destination, std::move(packet));
  }
  destination.throttled_packets.push_back(std::move(packet));
  if (destination.throttled_packets.size() == 1) start_segment(destination);
}

void SimulatedNetwork::start_segment(Socket& destination) {
  const SimulatedProcess& sender = *destination.peer->process;
  const SimulatedProcess& receiver = *destination.process;
  const size_t byte_count = std::min(destination.throttled_packets.front().get_unsent_bytes(), kSegmentBytes);
  const auto is_stopped = [](const SimulatedProcess& process) {
    return process.is_paused() || process.is_powered_off();
  };
  if (byte_count > kSparsePacketBytes &&
      (is_stopped(sender) || is_stopped(receiver) || is_partitioned(sender, receiver))) {
    destination.segment_timer = simulator_.start_timer(50ms, [this, &destination] { start_segment(destination); });
    return;
  }
  const Instant now = simulator_.get_time();
  Instant end_time = now;
  const auto reserve_interface = [&](const SimulatedProcess& process, Instant Interface::* direction) {
    const auto entry = limited_interfaces_.find(process.get_index());
    if (entry == limited_interfaces_.end()) return;
    Instant& time = entry->second.is_half_duplex ? entry->second.send_end_time : entry->second.*direction;
    time = std::max(time, now) + Duration(1s) * static_cast<int64_t>(byte_count) / entry->second.bytes_per_second;
    if (byte_count > kSparsePacketBytes) end_time = std::max(end_time, time);
  };
  reserve_interface(sender, &Interface::send_end_time);
  reserve_interface(receiver, &Interface::receive_end_time);
  destination.segment_timer = simulator_.start_timer(
      end_time - now, [this, &destination, byte_count] { finish_segment(destination, byte_count); });
}

void SimulatedNetwork::finish_segment(Socket& destination, size_t byte_count) {
  Packet& packet = destination.throttled_packets.front();
  packet.sent_bytes += byte_count;
  sent_bytes_ += byte_count;
  if (!packet.message.payload.empty()) destination.received_payload_bytes += byte_count;
  if (packet.get_unsent_bytes() == 0) {
    propagate_packet(destination, std::move(packet));
    destination.throttled_packets.pop_front();
  }
  if (!destination.throttled_packets.empty()) start_segment(destination);
}

void SimulatedNetwork::propagate_packet(Socket& destination, Packet packet) {
  const size_t size = packet.get_unsent_bytes();
  sent_bytes_ += size;
  Instant time = simulator_.get_time() + simulator_.generate_duration(options_.minimum_delay, options_.maximum_delay);
  if (const auto delay = send_delays_.find(destination.peer->process); delay != send_delays_.end()) {
    time += delay->second;
  }
  if (simulator_.generate_boolean(options_.long_delay_probability)) {
    time += simulator_.generate_duration(0s, options_.maximum_long_delay);
  }
  if (!destination.incoming_packets.empty()) time = std::max(time, destination.incoming_packets.back().arrival_time);
  packet.arrival_time = time + Duration(1s) * static_cast<int64_t>(size) / options_.bytes_per_second;
  destination.incoming_packets.push_back(std::move(packet));
  if (destination.incoming_packets.size() == 1) {
    schedule_delivery(destination, destination.incoming_packets.front().arrival_time);
  }
}

// A payload whose last byte has left the sender arrives. Later packets keep their arrival times.
void SimulatedNetwork::drop_payloads(Socket& destination) {
  const auto drop_payload = [&](Packet& packet) {
    destination.incoming_bytes -= std::exchange(packet.message.payload, {}).size();
  };
  for (Packet& packet : destination.throttled_packets) {
    if (packet.message.is_payload_droppable) drop_payload(packet);
  }
  for (Packet& packet : destination.incoming_packets) {
    const Duration remaining_time = packet.arrival_time - options_.maximum_delay - simulator_.get_time();
    if (!packet.message.is_payload_droppable || packet.sent_bytes > 0 || remaining_time <= 0s) continue;
    const auto unsent_bytes =
        static_cast<size_t>(to_seconds(remaining_time) * static_cast<double>(options_.bytes_per_second));
    sent_bytes_ -= std::min(unsent_bytes, packet.message.payload.size());
    drop_payload(packet);
  }
}

void SimulatedNetwork::schedule_delivery(Socket& socket, Instant time) {
  time += options_.delivery_interval - 1ns;
  time -= time.time_since_epoch() % options_.delivery_interval;
  socket.is_held = socket.is_held_by_partition = false;
  simulator_.cancel_timer(socket.delivery_timer);
  socket.delivery_timer =
      simulator_.start_timer(time - simulator_.get_time(), [this, &socket] { deliver_packet(socket); });
}

void SimulatedNetwork::deliver_packet(Socket& socket) {
  const auto link = socket.link->shared_from_this();
  const Packet::Kind kind = socket.incoming_packets.front().kind;
  socket.is_held_by_partition = is_partitioned(*socket.peer->process, *socket.process);
  // A machine without power resets its connections only when it has restarted.
  socket.is_held = socket.is_held_by_partition || socket.process->is_paused() || socket.process->is_powered_off() ||
                   (kind == Packet::Kind::kClose && socket.peer->process->is_powered_off());
  if (socket.is_held) return held_links_.push_back(link);
  if (kind == Packet::Kind::kMessage && simulator_.generate_boolean(options_.reset_probability)) {
    return reset_link(*link);
  }
  Packet packet = std::move(socket.incoming_packets.front());
  socket.incoming_packets.pop_front();
  socket.incoming_bytes -= packet.message.get_size();
  if (!socket.incoming_packets.empty()) schedule_delivery(socket, socket.incoming_packets.front().arrival_time);
  dispatch_packet(socket, std::move(packet));
}

void SimulatedNetwork::dispatch_packet(Socket& socket, Packet packet) {
  const std::shared_ptr<Connection::Handlers> handlers = socket.handlers;
  switch (packet.kind) {
    case Packet::Kind::kConnect:
      return accept_connection(socket);
    case Packet::Kind::kAccept:
      socket.is_established = true;
      socket.unsent_bytes = 0;
      simulator_.cancel_timer(socket.handshake_timer);
      for (Message& message : std::exchange(socket.unsent_messages, {})) {
        send_packet(*socket.peer, {Packet::Kind::kMessage, std::move(message)});
      }
      if (handlers->on_established) handlers->on_established();
      return;
    case Packet::Kind::kMessage:
      ++message_count_;
      simulator_.attribute_event(*socket.process);
      if (packet.sent_bytes == 0) socket.received_payload_bytes += packet.message.payload.size();
      simulator_.add_to_trace(compute_crc32c(packet.message.body) | packet.message.get_size() << 32);
      return handlers->on_message(std::move(packet.message));
    case Packet::Kind::kClose:
      close_socket(socket);
      if (!handlers) return;
      return handlers->on_closed(socket.is_established
                                     ? Error{ErrorCode::kInterrupted, "connection closed: " + socket.link->address}
                                     : Error{ErrorCode::kUnreachable, "cannot connect to " + socket.link->address});
  }
}

void SimulatedNetwork::accept_connection(Socket& socket) {
  const auto binding = bindings_.find(socket.link->address);
  if (binding == bindings_.end() || !binding->second.handler || binding->second.process != socket.process) {
    return close_socket(socket);
  }
  socket.is_established = true;
  send_packet(*socket.peer, {Packet::Kind::kAccept});
  const std::shared_ptr<Network::AcceptHandler> handler = binding->second.handler;
  (*handler)(std::make_unique<SimulatedConnection>(*this, socket, socket.peer->process->get_role()));
}

void SimulatedNetwork::release_held_packets() {
  for (const std::weak_ptr<Link>& held_link : std::exchange(held_links_, {})) {
    const std::shared_ptr<Link> link = held_link.lock();
    if (!link) continue;
    for (Socket& socket : link->sockets) {
      if (!socket.is_held) continue;
      if (!socket.is_held_by_partition || is_partitioned(*socket.peer->process, *socket.process)) {
        schedule_delivery(socket, simulator_.get_time());
      } else if (simulator_.generate_boolean(options_.reset_after_partition_probability)) {
        reset_link(*link);
      } else {
        const Duration delay = simulator_.generate_duration(0s, options_.maximum_retransmission_delay);
        schedule_delivery(socket, simulator_.get_time() + delay);
      }
    }
  }
}

void SimulatedNetwork::close_socket(Socket& socket) {
  if (std::exchange(socket.is_closed, true)) return;
  simulator_.cancel_timer(socket.delivery_timer);
  simulator_.cancel_timer(socket.handshake_timer);
  simulator_.cancel_timer(socket.segment_timer);
  socket.throttled_packets.clear();
  socket.incoming_packets.clear();
  socket.is_held = false;
  send_packet(*socket.peer, {Packet::Kind::kClose});
  if (socket.peer->is_closed) links_.erase(socket.link->id);
}

void SimulatedNetwork::reset_link(Link& link) {
  for (Socket& socket : link.sockets) {
    socket.incoming_packets.clear();
    simulator_.cancel_timer(socket.segment_timer);
    socket.throttled_packets.clear();
    socket.incoming_bytes = 0;
    send_packet(socket, {Packet::Kind::kClose});
  }
}

}  // namespace hlfs
