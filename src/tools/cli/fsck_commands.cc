#include "cli/fsck_commands.h"

#include <nlohmann/json.hpp>

#include "cli/admin_session.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "config/config.h"
#include "fsck/fsck.h"
#include "fsck/rebuild.h"

namespace hlfs {
namespace {

struct FsckArguments {
  FsckOptions options;
  uint32_t timeout_seconds = 10;
  uint32_t sort_memory_mib = 128;
  bool prints_json = false;
  bool repairs_names = false;
};

std::string encode_report(const FsckReport& report) {
  const nlohmann::ordered_json json = {{"file_count", report.file_count},
                                       {"directory_count", report.directory_count},
                                       {"name_count", report.name_count},
                                       {"pointer_count", report.pointer_count},
                                       {"data_bytes", report.data_bytes},
                                       {"blob_count", report.blob_count},
                                       {"row_count", report.row_count},
                                       {"retained_count", report.retained_count},
                                       {"uncompared_replica_count", report.uncompared_replica_count},
                                       {"unanswered_replica_count", report.unanswered_replica_count},
                                       {"misplaced_count", report.misplaced_count},
                                       {"pending_count", report.get_pending_count()},
                                       {"violation_count", report.get_violation_count()},
                                       {"pending", report.pending_counts},
                                       {"violations", report.violation_counts},
                                       {"violation_examples", report.violation_examples}};
  return json.dump(2) + "\n";
}

Result<FsckReport> check_and_print_report(AdminSession& session, const FsckArguments& arguments) {
  // The first server that answers may have an outdated map: a removed server keeps its last one.
  HLFS_TRY_ASSIGN(const ClusterSnapshot snapshot, session.loop.run_task(session.admin.collect_snapshot()));
  Result<FsckReport> report =
      session.loop.run_task(check_file_system(session.loop, session.admin.get_rpc(), *snapshot.map, arguments.options));
  if (report) print_text("{}", arguments.prints_json ? encode_report(*report) : describe_report(*report));
  return report;
}

Status run_fsck_command(const std::string& config_path, FsckArguments arguments) {
  if (arguments.repairs_names && arguments.prints_json) return make_usage_error("--repair-names excludes --json");
  if (arguments.sort_memory_mib == 0) return make_usage_error("--sort-memory-mib must not be 0");
  arguments.options.quiet_timeout = std::chrono::seconds(arguments.timeout_seconds);
  arguments.options.sort_memory_bytes = size_t{arguments.sort_memory_mib} << 20;
  HLFS_TRY_ASSIGN(const Config config, read_client_config(config_path));
  AdminSession session(config);
  if (arguments.repairs_names) HLFS_TRY(rebuild_and_print(session, arguments.options));
  HLFS_TRY_ASSIGN(const FsckReport report, check_and_print_report(session, arguments));
  if (report.get_violation_count() > 0) {
    return make_error(ErrorCode::kCorruption, "{} violations", report.get_violation_count());
  }
  if (arguments.options.verify_content && report.unanswered_replica_count > 0) {
    return make_error(ErrorCode::kUnreachable, "{} replicas did not answer and were not verified; see `hlfs status`",
                      report.unanswered_replica_count);
  }
  // A file moves only after its name is restored.
  if (report.is_clean() || arguments.repairs_names) return {};
  return make_error(ErrorCode::kBusy,
                    "{} files or directories are misplaced; `hlfs rebalance wait` waits for their moves",
                    report.misplaced_count);
}

}  // namespace

Status rebuild_and_print(AdminSession& session, const FsckOptions& options) {
  const auto print_line = [](const std::string& line) { print_text("{}\n", line); };
  HLFS_TRY_ASSIGN(const uint64_t change_count,
                  session.loop.run_task(rebuild_derived_rows(session.admin, options, print_line)));
  if (change_count > 0) print_text("The repair made {} changes. Check /lost+found, if it exists.\n", change_count);
  return {};
}

void register_fsck_commands(Command root) {
  const Command command = root.add_subcommand("fsck", "Check the stored rows of a quiet cluster",
                                              "hlfs rebalance wait && hlfs fsck --verify-content");
  auto& arguments = command.create_state<FsckArguments>();
  FsckOptions& options = arguments.options;
  command.add_flag("--verify-content", options.verify_content, "Verify the checksums of every blob on every replica");
  command.add_flag("--compare-replicas", options.compare_replicas, "Compare each follower's rows with its leader's");
  command.add_flag("--repair-names", arguments.repairs_names, "Repair the names of files after an accepted data loss");
  command.add_option("--timeout", arguments.timeout_seconds, "Seconds to wait for the cluster to become quiet");
  command.add_option("--sort-memory-mib", arguments.sort_memory_mib, "Memory of each of the three sorts");
  command.add_option("--temporary-directory", options.temporary_directory, "Directory for larger sorts");
  command.add_json_flag(arguments.prints_json);
  command.set_action([command, &arguments] { return run_fsck_command(command.get_config_path(), arguments); });
}

}  // namespace hlfs
