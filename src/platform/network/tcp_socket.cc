#include "network/tcp_socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <cerrno>
#include <charconv>
#include <cstring>
#include <memory>

#include "network/close_on_fork.h"

namespace hlfs {
namespace {

struct SocketOption {
  int level;
  int name;
  int value;
};

constexpr SocketOption kSocketOptions[] = {
    {IPPROTO_TCP, TCP_NODELAY, 1},
    // Bytes that the kernel has taken can no longer be dropped, and it would take megabytes before it sends them.
    {IPPROTO_TCP, TCP_NOTSENT_LOWAT, 128 << 10},
    // On outgoing sockets too: otherwise their ephemeral ports can keep a restarted server from binding its own.
    {SOL_SOCKET, SO_REUSEADDR, 1},
    {SOL_SOCKET, SO_KEEPALIVE, 1},
    {IPPROTO_TCP, TCP_KEEPIDLE, 60},
    {IPPROTO_TCP, TCP_KEEPINTVL, 5},
    // Milliseconds. Bounds the retransmission backoff, which would otherwise outlast a long partition by minutes.
    {IPPROTO_TCP, TCP_USER_TIMEOUT, 10'000},
};

Result<FileDescriptor> create_socket(const SocketAddress& address) {
  FileDescriptor descriptor(socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.is_open()) return make_system_error(errno, "socket");
  for (const auto& [level, name, value] : kSocketOptions) {
    if (setsockopt(descriptor.get_value(), level, name, &value, sizeof(value)) != 0) {
      return make_system_error(errno, "setsockopt");
    }
  }
  return descriptor;
}

bool is_port(std::string_view text) {
  uint16_t port = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), port);
  return error == std::errc() && end == text.end();
}

Result<SocketAddress> query_address(const Address& address, int flags) {
  const size_t separator = address.rfind(':');
  if (separator == Address::npos || separator == 0 || !is_port(address.substr(separator + 1))) {
    return make_error(ErrorCode::kInvalidArgument, "invalid address '{}': expected HOST:PORT", address);
  }
  std::string host = address.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  if (const int error = getaddrinfo(host.c_str(), &address[separator + 1], &hints, &entries); error != 0) {
    return make_error(ErrorCode::kUnreachable, "cannot resolve '{}': {}", host, gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(entries, freeaddrinfo);
  const addrinfo* entry = entries;
  while (entry != nullptr && entry->ai_family != AF_INET) entry = entry->ai_next;
  if (entry == nullptr) entry = entries;
  SocketAddress result{.size = entry->ai_addrlen};
  std::memcpy(&result.storage, entry->ai_addr, entry->ai_addrlen);
  return result;
}

const sockaddr* get_generic_address(const SocketAddress& address) {
  return reinterpret_cast<const sockaddr*>(&address.storage);
}

}  // namespace

Result<SocketAddress> parse_numeric_address(const Address& address) { return query_address(address, AI_NUMERICHOST); }

Result<SocketAddress> resolve_address(const Address& address) { return query_address(address, 0); }

Address format_address(const SocketAddress& address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(get_generic_address(address), address.size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return fmt::format(fmt::runtime(address.storage.ss_family == AF_INET6 ? "[{}]:{}" : "{}:{}"), host.data(),
                     port.data());
}

Result<FileDescriptor> start_connecting(const SocketAddress& address) {
  // The end of this process resets the connection, so that its requests do not follow those of its retry.
  HLFS_TRY_ASSIGN(FileDescriptor descriptor, create_close_on_fork_socket([&] { return create_socket(address); }));
  const linger abortive_close{.l_onoff = 1, .l_linger = 0};
  if (setsockopt(descriptor.get_value(), SOL_SOCKET, SO_LINGER, &abortive_close, sizeof(abortive_close)) != 0) {
    return make_system_error(errno, "setsockopt");
  }
  if (connect(descriptor.get_value(), get_generic_address(address), address.size) != 0 && errno != EINPROGRESS) {
    return make_system_error(errno, "connect");
  }
  return descriptor;
}

Result<ListeningSocket> open_listening_socket(const Address& address) {
  HLFS_TRY_ASSIGN(SocketAddress bound_address, resolve_address(address));
  HLFS_TRY_ASSIGN(FileDescriptor descriptor, create_socket(bound_address));
  if (bind(descriptor.get_value(), get_generic_address(bound_address), bound_address.size) != 0 ||
      listen(descriptor.get_value(), SOMAXCONN) != 0 ||
      getsockname(descriptor.get_value(), reinterpret_cast<sockaddr*>(&bound_address.storage), &bound_address.size) !=
          0) {
    const int error_number = errno;
    if (error_number == EADDRINUSE)
      return make_error(ErrorCode::kBusy, "cannot listen on {}: the port is in use", address);
    return make_system_error(error_number, "cannot listen on " + address);
  }
  const Address bound_text = format_address(bound_address);
  return ListeningSocket{std::move(descriptor),
                         address.substr(0, address.rfind(':')) + bound_text.substr(bound_text.rfind(':'))};
}

Duration get_time_since_last_input(const FileDescriptor& socket) {
  tcp_info information{};
  socklen_t size = sizeof(information);
  getsockopt(socket.get_value(), IPPROTO_TCP, TCP_INFO, &information, &size);
  return information.tcpi_last_data_recv * 1ms;
}

}  // namespace hlfs
