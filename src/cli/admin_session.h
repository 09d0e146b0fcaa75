#pragma once

#include <functional>

#include "admin/admin_client.h"
#include "cli/command.h"
#include "config/config.h"
#include "production/event_loop.h"
#include "production/tls_network.h"

namespace hlfs {

// An AdminClient on the calling thread.
struct AdminSession {
  explicit AdminSession(const Config& config)
      : network(loop, config.credentials), admin(loop, network, config.addresses) {}

  EventLoop loop;
  TlsNetwork network;
  AdminClient admin;
};

// Sets an action that runs with the cluster that --config names.
void set_admin_action(Command command, std::function<Status(AdminSession&)> action);

}  // namespace hlfs
