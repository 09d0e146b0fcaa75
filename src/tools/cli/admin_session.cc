#include "cli/admin_session.h"

#include <cstdio>

#include "cli/output.h"
#include "cluster_map/map_queries.h"

namespace hlfs {

void set_admin_action(Command command, std::function<Status(AdminSession&)> action) {
  command.set_action([command, action = std::move(action)]() -> Status {
    HLFS_TRY_ASSIGN(const Config config, read_client_config(command.get_config_path()));
    AdminSession session(config);
    return action(session);
  });
}

Status print_affected_servers(AdminSession& session, std::string_view action, const std::vector<uint32_t>& ids) {
  HLFS_TRY_ASSIGN(const ClusterSnapshot snapshot, session.loop.run_task(session.admin.collect_snapshot()));
  std::string text;
  for (const uint32_t id : ids) {
    const proto::ServerRecord* server = find_server(*snapshot.map, id);
    if (server == nullptr) {
      return make_error(ErrorCode::kNotFound, "there is no server {}; the ids are 0 to {}", id,
                        snapshot.map->servers_size() - 1);
    }
    text +=
        fmt::format("{} server {} ({}, failure domain {})\n", action, id, server->address(), server->failure_domain());
  }
  print_text("{}", text);
  std::fflush(stdout);
  return {};
}

}  // namespace hlfs
