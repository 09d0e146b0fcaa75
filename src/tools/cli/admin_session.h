#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "admin/admin_client.h"
#include "cli/command.h"
#include "config/config.h"
#include "event_loop/event_loop.h"
#include "network/tls_network.h"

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

// Prints "ACTION server ID (ADDRESS, failure domain NAME)" for each server, before a command changes it. Fails without
// output if an id is unknown.
Status print_affected_servers(AdminSession& session, std::string_view action, const std::vector<uint32_t>& ids);

}  // namespace hlfs
