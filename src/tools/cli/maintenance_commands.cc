// The subcommands of `hlfs server` for planned stops.
#include <fmt/format.h>

#include "admin/stop_check.h"
#include "cli/admin_session.h"
#include "cli/commands.h"
#include "cli/output.h"

namespace hlfs {
namespace {

void print_servers(const proto::ClusterMap& map, const std::vector<uint32_t>& ids, std::string_view state) {
  for (const uint32_t id : ids) print_text("Server {} ({}) {}.\n", id, map.servers(id).address(), state);
}

void register_stop_check_command(Command server) {
  Command command = server.add_subcommand("ok-to-stop", "Fail unless every group keeps serving without these servers",
                                          "hlfs server ok-to-stop 7 8 && systemctl stop 'hlfs-server@*'");
  auto& ids = command.create_state<std::vector<uint32_t>>();
  command.add_required("ID", ids, "The servers that would stop together");
  set_admin_action(command, [&ids](AdminSession& session) -> Status {
    HLFS_TRY_ASSIGN(const ClusterSnapshot snapshot,
                    session.loop.run_task(session.admin.collect_snapshot(/*probes_disks=*/true)));
    HLFS_TRY(check_stop(snapshot, ids));
    print_servers(*snapshot.map, ids, "can stop");
    return {};
  });
}

void set_maintenance_action(Command command, bool is_in_maintenance) {
  auto& ids = command.create_state<std::vector<uint32_t>>();
  command.add_required("ID", ids, "The servers");
  set_admin_action(command, [&ids, is_in_maintenance](AdminSession& session) -> Status {
    proto::ChangeClusterRequest request;
    request.mutable_maintenance_change()->mutable_servers()->Assign(ids.begin(), ids.end());
    request.mutable_maintenance_change()->set_is_in_maintenance(is_in_maintenance);
    HLFS_TRY(session.loop.run_task(session.admin.change_cluster(request)));
    print_servers(*session.admin.get_maps().get_map(), ids,
                  is_in_maintenance ? "is in maintenance" : "is not in maintenance");
    return {};
  });
}

}  // namespace

void register_maintenance_commands(Command server) {
  register_stop_check_command(server);
  Command maintenance = server.add_subcommand("maintenance", "Keep servers from being replaced while they are down",
                                              "hlfs server maintenance start 7 8\nhlfs server maintenance end 7 8");
  set_maintenance_action(
      maintenance.add_subcommand("start", "Suspend the replacement of servers", "hlfs server maintenance start 7 8"),
      /*is_in_maintenance=*/true);
  set_maintenance_action(maintenance.add_subcommand("end", "Replace these servers again if they stay down",
                                                    "hlfs server maintenance end 7 8"),
                         /*is_in_maintenance=*/false);
}

}  // namespace hlfs
