#include "admin/cluster_restore.h"
#include "cli/admin_session.h"
#include "cli/commands.h"
#include "cli/fsck_commands.h"
#include "cli/output.h"

namespace hlfs {

void register_restore_command(Command cluster) {
  Command command = cluster.add_subcommand(
      "restore", "Continue from restored data directories, as a new history; all clients must then restart",
      "hlfs cluster restore");
  auto& options = command.create_state<RestoreOptions>();
  command.add_flag("--accept-data-loss", options.accepts_data_loss,
                   "Discard the copies of servers that do not answer, and continue without the shards, logs and files "
                   "that no copy has");
  set_admin_action(command, [&options](AdminSession& session) -> Status {
    HLFS_TRY_ASSIGN(const RestoreSummary summary,
                    session.loop.run_task(restore_cluster(session.loop, session.admin, options)));
    if (!summary.absent_servers.empty()) {
      print_text("Continuing without servers {}.\n", fmt::join(summary.absent_servers, ", "));
    }
    if (!summary.empty_shards.empty()) {
      print_text("Shards {} had no copy, and are empty.\n", fmt::join(summary.empty_shards, ", "));
    }
    if (!summary.shards_with_lost_logs.empty()) {
      print_text("Shards {} had lost logs, and may lack writes from before the backup.\n",
                 fmt::join(summary.shards_with_lost_logs, ", "));
    }
    if (!summary.shards_with_older_logs.empty()) {
      print_text("Shards {} continue from an earlier copy, because no copy has the content of their later writes.\n",
                 fmt::join(summary.shards_with_older_logs, ", "));
    }
    if (!summary.shards_with_outdated_logs.empty()) {
      print_text("Of these, shards {} may lack writes from before the backup.\n",
                 fmt::join(summary.shards_with_outdated_logs, ", "));
    }
    HLFS_TRY(rebuild_and_print(session, {.accepts_missing_files = options.accepts_data_loss}));
    print_text("History {:016x} continues from the copies. Restart all mounts and programs.\n", summary.history_id);
    return {};
  });
}

}  // namespace hlfs
