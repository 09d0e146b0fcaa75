// The simulator's model of TLS connections: ordered, with random delays, partitions and resets.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "common/time.h"
#include "runtime/network.h"

namespace hlfs {

class SimulatedProcess;
class Simulator;

struct NetworkOptions {
  // One-way delay of a message.
  Duration minimum_delay = 50us;
  Duration maximum_delay = 500us;
  // Packets arrive only at multiples of this, as if every event loop were busy in between.
  Duration delivery_interval = 1ns;
  int64_t bytes_per_second = 1'000'000'000;  // Per connection and direction.
  // Per message: an additional delay of up to maximum_long_delay, which holds up later messages too.
  double long_delay_probability = 0;
  Duration maximum_long_delay = 2s;
  // Per message: the connection breaks instead of delivering it.
  double reset_probability = 0;
  // When a partition heals, a connection with held messages breaks with this probability. Otherwise it delivers
  // them after up to maximum_retransmission_delay.
  double reset_after_partition_probability = 0.3;
  Duration maximum_retransmission_delay = 100ms;
  Duration handshake_timeout = 5s;
};

class SimulatedNetwork {
 public:
  SimulatedNetwork(Simulator& simulator, NetworkOptions options);
  ~SimulatedNetwork();

  // Changes apply to the messages that are sent afterwards.
  NetworkOptions& get_options() { return options_; }

  // Holds the messages from `source` to `destination`, those in flight included.
  void partition_one_way(const SimulatedProcess& source, const SimulatedProcess& destination);
  void partition(const SimulatedProcess& first, const SimulatedProcess& second);
  // Partitions `process` from every other process, present or future.
  void isolate(const SimulatedProcess& process);
  // Ends the partitions between the two, in both directions.
  void heal(const SimulatedProcess& first, const SimulatedProcess& second);
  // Ends the isolation of `process` and every partition that names it.
  void heal(const SimulatedProcess& process);
  void heal_all();

  // Breaks the connections of `process`, or only those to `peer`. Messages in flight are lost.
  void reset_connections(const SimulatedProcess& process, const SimulatedProcess* peer = nullptr);

  // Limits what `process` sends, and what it receives. Its connections share each direction equally.
  void limit_bandwidth(const SimulatedProcess& process, int64_t bytes_per_second);
  // Limits the sum of both directions, as on a machine whose processors are the limit.
  void limit_total_bandwidth(const SimulatedProcess& process, int64_t bytes_per_second);
  // Adds `delay` to every later message that `process` sends.
  void set_send_delay(const SimulatedProcess& process, Duration delay) { send_delays_[&process] = delay; }

  // Counts the bytes that have entered the network, including the sent part of a dropped payload.
  uint64_t get_sent_bytes() const { return sent_bytes_; }
  // Counts the delivered messages.
  uint64_t get_message_count() const { return message_count_; }
  size_t get_connection_count() const { return links_.size(); }

 private:
  friend class SimulatedProcess;
  class ProcessNetwork;
  class SimulatedConnection;
  class SimulatedListener;
  struct Packet;
  struct Socket;
  struct Link;

  // The process that last listened on an address. `handler` is null while it does not.
  struct Binding {
    SimulatedProcess* process = nullptr;
    std::shared_ptr<Network::AcceptHandler> handler;
  };

  struct Interface {
    int64_t bytes_per_second = 0;
    bool is_half_duplex = false;  // Both directions use send_end_time.
    Instant send_end_time;
    Instant receive_end_time;
  };

  std::unique_ptr<Network> make_process_network(SimulatedProcess& process);
  std::unique_ptr<Connection> connect(SimulatedProcess& process, const Address& address);
  Result<std::unique_ptr<Listener>> listen(SimulatedProcess& process, Address address, Network::AcceptHandler handler);
  void handle_crash(const SimulatedProcess& process);

  bool is_partitioned(const SimulatedProcess& source, const SimulatedProcess& destination) const;
  void send_packet(Socket& destination, Packet packet);
  void start_segment(Socket& destination);
  void finish_segment(Socket& destination, size_t byte_count);
  void propagate_packet(Socket& destination, Packet packet);
  void drop_payloads(Socket& destination);
  void schedule_delivery(Socket& socket, Instant time);
  void deliver_packet(Socket& socket);
  void dispatch_packet(Socket& socket, Packet packet);
  void accept_connection(Socket& socket);
  void release_held_packets();
  void close_socket(Socket& socket);
  void reset_link(Link& link);

  Simulator& simulator_;
  NetworkOptions options_;
  std::map<Address, Binding> bindings_;
  std::map<uint64_t, std::shared_ptr<Link>> links_;
  std::vector<std::weak_ptr<Link>> held_links_;
  std::set<std::pair<uint32_t, uint32_t>> partitions_;
  std::set<uint32_t> isolated_processes_;
  std::map<const SimulatedProcess*, Duration> send_delays_;
  uint64_t next_link_id_ = 0;
  uint32_t next_port_ = 32768;
  uint64_t message_count_ = 0;
  uint64_t sent_bytes_ = 0;
  std::map<uint32_t, Interface> limited_interfaces_;  // By process index.
};

}  // namespace hlfs
