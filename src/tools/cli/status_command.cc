#include "cli/admin_session.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/status_format.h"

namespace hlfs {

void register_status_command(Command root) {
  struct Options {
    bool prints_json = false;
    bool lists_servers = false;
    std::optional<double> wait_seconds;
  };
  Command command = root.add_subcommand("status", "Show the health of the cluster, and each problem with its remedy",
                                        "hlfs status\nhlfs status --wait 300 --json");
  auto& options = command.create_state<Options>();
  command.add_json_flag(options.prints_json);
  command.add_flag("--servers", options.lists_servers, "List every server, also in a large cluster");
  command.add_option("--wait", options.wait_seconds, "Fail unless the cluster is healthy within this many seconds");
  set_admin_action(command, [&options](AdminSession& session) -> Status {
    if (options.wait_seconds) {
      HLFS_TRY_ASSIGN(const Duration timeout, convert_seconds(*options.wait_seconds, "--wait"));
      HLFS_TRY(session.loop.run_task(session.admin.wait_until_healthy(timeout)));
    }
    HLFS_TRY_ASSIGN(const ClusterStatus status, session.loop.run_task(session.admin.get_status()));
    print_text("{}", options.prints_json ? format_json(status) : format_text(status, options.lists_servers));
    return {};
  });
}

}  // namespace hlfs
