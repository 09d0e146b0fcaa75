#include "monitoring/http_server.h"

#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>
#include <list>
#include <sstream>

#include "network/tcp_socket.h"

namespace hlfs {
namespace {

namespace http = boost::beast::http;
using HttpRequest = http::request<http::empty_body>;

constexpr size_t kMaximumRequestBytes = 16 << 10;
constexpr size_t kMaximumConnectionCount = 32;  // A further connection replaces the oldest.
constexpr Duration kAcceptInterval = 20ms;
constexpr Duration kConnectionTimeout = 15s;

bool is_loopback(const Address& address) {
  return address.starts_with("127.") || address.starts_with("[::1]:") || address.starts_with("localhost:");
}

bool is_independent_of_dns(std::string_view host_header) {
  const std::string host(host_header.substr(0, host_header.find(':')));
  return host.empty() || host == "localhost" || host.starts_with('[') || parse_numeric_address(host + ":1");
}

std::string serialize_response(HttpResponse content, bool includes_body) {
  http::response<http::string_body> response(http::int_to_status(content.status), 11, std::move(content.body));
  response.set(http::field::content_type, content.content_type);
  response.set(http::field::allow, "GET, HEAD");
  response.set(http::field::cache_control, "no-store");
  response.set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
  response.set("X-Content-Type-Options", "nosniff");
  response.keep_alive(false);
  response.prepare_payload();
  std::ostringstream stream;
  stream << response.base();
  if (includes_body) stream << response.body();
  return std::move(stream).str();
}

class HttpConnection {
 public:
  HttpConnection(EventLoop& loop, FileDescriptor socket) : loop_(loop), socket_(std::move(socket)) {}

  // Returns nullopt if the request is malformed, too large or incomplete.
  Task<std::optional<HttpRequest>> read_request() {
    std::string buffer(kMaximumRequestBytes, '\0');
    http::request_parser<http::empty_body> parser;
    parser.header_limit(kMaximumRequestBytes);
    for (size_t parsed_size = 0, received_size = 0; !parser.is_header_done();) {
      co_await wait_until_ready(/*is_writing=*/false);
      const ssize_t size = recv(socket_.get_value(), &buffer[received_size], buffer.size() - received_size, 0);
      if (size < 0 && errno == EAGAIN) continue;
      if (size <= 0) co_return std::nullopt;
      received_size += size;
      boost::beast::error_code error;
      parsed_size += parser.put(boost::asio::buffer(&buffer[parsed_size], received_size - parsed_size), error);
      if (error && (error != http::error::need_more || received_size == buffer.size())) co_return std::nullopt;
    }
    co_return parser.release();
  }

  Task<> write_response(std::string response) {
    for (std::string_view rest = response; !rest.empty();) {
      co_await wait_until_ready(/*is_writing=*/true);
      const ssize_t size = send(socket_.get_value(), rest.data(), rest.size(), MSG_NOSIGNAL);
      if (size < 0 && errno != EAGAIN) co_return;
      if (size > 0) rest.remove_prefix(size);
    }
  }

 private:
  // The watch exists only during a wait: a hangup would otherwise wake the loop continuously while a handler runs.
  Task<> wait_until_ready(bool is_writing) {
    const Future<bool> readiness;
    const auto notify = [readiness] { readiness.set_value(true); };
    const std::unique_ptr<DescriptorWatch> watch = loop_.watch_descriptor(socket_.get_value(), notify, notify);
    watch->set_interest(!is_writing, is_writing);
    co_await readiness.get_value();
  }

  EventLoop& loop_;
  FileDescriptor socket_;
};

class ListeningHttpServer final : public HttpServer {
 public:
  ListeningHttpServer(EventLoop& loop, ListeningSocket socket, HttpRoutes routes)
      : loop_(loop),
        socket_(std::move(socket)),
        routes_(std::move(routes)),
        watch_(loop.watch_descriptor(socket_.descriptor.get_value(), [this] { accept_connection(); })) {}

  const Address& get_address() const override { return socket_.address; }

 private:
  void accept_connection() {
    watch_->set_interest(false, false);
    accept_timer_.start(kAcceptInterval, [this] { watch_->set_interest(true, false); });
    FileDescriptor socket(accept4(socket_.descriptor.get_value(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) return;
    connections_.remove_if([](const TaskScope& connection) { return connection.empty(); });
    if (connections_.size() == kMaximumConnectionCount) connections_.pop_front();
    connections_.emplace_back().spawn(serve_until_timeout(std::move(socket)));
  }

  Task<> serve_until_timeout(FileDescriptor socket) {
    HttpConnection connection(loop_, std::move(socket));
    co_await run_with_timeout(loop_, kConnectionTimeout, serve_connection(connection));
  }

  // Returns whether the request was well-formed.
  Task<bool> serve_connection(HttpConnection& connection) {
    const std::optional<HttpRequest> request = co_await connection.read_request();
    HttpResponse response{.status = 400, .body = "the request is malformed or too large\n"};
    if (request) response = co_await handle_request(*request);
    const bool includes_body = !request || request->method() != http::verb::head;
    co_await connection.write_response(serialize_response(std::move(response), includes_body));
    co_return request.has_value();
  }

  Task<HttpResponse> handle_request(const HttpRequest& request) {
    if (is_loopback(socket_.address) && !is_independent_of_dns(request[http::field::host])) {
      co_return HttpResponse{.status = 403, .body = "the Host header must be localhost or an IP address\n"};
    }
    if (request.method() != http::verb::get && request.method() != http::verb::head) {
      co_return HttpResponse{.status = 405, .body = "only GET and HEAD are supported\n"};
    }
    const auto route = routes_.find(request.target().substr(0, request.target().find('?')));
    if (route != routes_.end()) co_return co_await route->second();
    HttpResponse response{.status = 404, .body = "unknown path; expected one of:\n"};
    for (const auto& [path, handler] : routes_) response.body += path + "\n";
    co_return response;
  }

  EventLoop& loop_;
  ListeningSocket socket_;
  HttpRoutes routes_;
  std::unique_ptr<DescriptorWatch> watch_;
  Timer accept_timer_{loop_};
  std::list<TaskScope> connections_;  // Oldest first.
};

}  // namespace

Result<std::unique_ptr<HttpServer>> HttpServer::listen(EventLoop& loop, const Address& address, HttpRoutes routes) {
  HLFS_TRY_ASSIGN(ListeningSocket socket, open_listening_socket(address));
  return std::make_unique<ListeningHttpServer>(loop, std::move(socket), std::move(routes));
}

}  // namespace hlfs
