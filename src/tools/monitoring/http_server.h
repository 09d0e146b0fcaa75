// A read-only HTTP endpoint on an event loop. It has no thread, and no timer while nobody connects.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "event_loop/event_loop.h"
#include "runtime/network.h"

namespace hlfs {

struct HttpResponse {
  unsigned status = 200;
  std::string content_type = "text/plain; charset=utf-8";
  std::string body;
};

// By path. A handler is canceled if its connection times out.
using HttpRoutes = std::map<std::string, std::function<Task<HttpResponse>()>>;

// Answers one GET or HEAD per connection. The rate and number of connections, their duration and the size of a request
// are bounded, so no client can starve the loop. On a loopback address it refuses a Host header that is neither an IP
// address nor "localhost", which keeps other web sites from reading it through DNS rebinding.
class HttpServer {
 public:
  // Port 0 selects a free port. Destroy the server before `loop`.
  static Result<std::unique_ptr<HttpServer>> listen(EventLoop& loop, const Address& address, HttpRoutes routes);
  virtual ~HttpServer() = default;

  virtual const Address& get_address() const = 0;
};

}  // namespace hlfs
