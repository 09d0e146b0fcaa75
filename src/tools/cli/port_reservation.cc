#include "cli/port_reservation.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <random>

namespace hlfs {
namespace {

constexpr int kFirstPort = 10000;
constexpr int kLastPort = 65535;

// Returns all ports from kFirstPort, starting at a random one, with the ephemeral ones last.
std::vector<int> list_candidate_ports() {
  int first_ephemeral = 0;
  int last_ephemeral = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  std::vector<int> ports;
  std::vector<int> ephemeral_ports;
  for (int port = kFirstPort; port <= kLastPort; ++port) {
    (port >= first_ephemeral && port <= last_ephemeral ? ephemeral_ports : ports).push_back(port);
  }
  if (!ports.empty()) std::ranges::rotate(ports, ports.begin() + std::random_device()() % ports.size());
  ports.insert(ports.end(), ephemeral_ports.begin(), ephemeral_ports.end());
  return ports;
}

}  // namespace

Result<PortReservation> reserve_ports(size_t count, const std::vector<Address>& excluded_addresses) {
  PortReservation reservation;
  for (const int port : list_candidate_ports()) {
    if (reservation.addresses.size() == count) return reservation;
    const Address address = fmt::format("127.0.0.1:{}", port);
    if (std::ranges::count(excluded_addresses, address) != 0) continue;
    FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (!descriptor.is_open()) return make_system_error(errno, "cannot create a socket");
    const sockaddr_in endpoint{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    if (bind(descriptor.get_value(), reinterpret_cast<const sockaddr*>(&endpoint), sizeof(endpoint)) != 0) continue;
    // Set after bind(), which has to fail if another reservation has the port.
    const int is_enabled = 1;
    setsockopt(descriptor.get_value(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    reservation.addresses.push_back(address);
    reservation.sockets.push_back(std::move(descriptor));
  }
  return make_error(ErrorCode::kBusy, "fewer than {} loopback ports are free", count);
}

}  // namespace hlfs
