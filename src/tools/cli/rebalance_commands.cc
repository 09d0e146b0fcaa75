#include <unistd.h>

#include <cmath>

#include "cli/admin_session.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/status_format.h"

namespace hlfs {
namespace {

constexpr Duration kProgressInterval = 1s;

template <class Report>
Status print_report(const Result<Report>& report, bool prints_json) {
  if (!report) return Failure(report.error());
  print_text("{}", prints_json ? format_json(*report) : format_text(*report));
  return {};
}

bool& create_json_flag(Command command) {
  bool& prints_json = command.create_state<bool>();
  command.add_json_flag(prints_json);
  return prints_json;
}

void register_progress_command(Command rebalance) {
  Command command = rebalance.add_subcommand("status", "Show the progress of the current or last rebalance",
                                             "hlfs rebalance status --json");
  set_admin_action(command, [&prints_json = create_json_flag(command)](AdminSession& session) {
    return print_report(session.loop.run_task(session.admin.get_rebalance_status()), prints_json);
  });
}

Task<> show_progress(AdminSession& session, bool is_terminal) {
  for (;;) {
    const Result<RebalanceStatus> status = co_await session.admin.get_rebalance_status(kProgressInterval);
    if (!status || status->state != "running") co_await sleep_for(session.loop, kProgressInterval);
    std::string line = status ? format_progress(*status) : describe_error(status.error());
    if (status && !status->blocked_reasons.empty()) line += "; " + status->blocked_reasons.front();
    // On a terminal, the line replaces the previous one and is cut off at the margin.
    print_text(stderr, "{}", is_terminal ? "\r\033[K\033[?7l" + line + "\033[?7h" : line + "\n");
  }
}

void register_wait_command(Command rebalance) {
  struct Options {
    std::optional<double> timeout_seconds;
    bool shows_progress = false;
  };
  Command command = rebalance.add_subcommand("wait", "Wait until all rebalancing work that exists now is done",
                                             "hlfs rebalance wait --timeout 3600");
  auto& options = command.create_state<Options>();
  command.add_option("--timeout", options.timeout_seconds, "Fail after this many seconds");
  command.add_flag("--progress", options.shows_progress, "Print the progress even if stderr is not a terminal");
  set_admin_action(command, [&options](AdminSession& session) -> Status {
    const double seconds = options.timeout_seconds.value_or(to_seconds(std::chrono::years(1)));
    HLFS_TRY_ASSIGN(const Duration timeout, convert_seconds(seconds, "--timeout"));
    const bool is_terminal = isatty(STDERR_FILENO) != 0;
    TaskScope progress;
    if (is_terminal || options.shows_progress) progress.spawn(show_progress(session, is_terminal));
    Status status = session.loop.run_task(session.admin.wait_for_rebalance(timeout));
    if (is_terminal) print_text(stderr, "\r\033[K");
    return status;
  });
}

void register_plan_command(Command rebalance) {
  Command command =
      rebalance.add_subcommand("plan", "Estimate what a change would move, without making it",
                               "hlfs rebalance plan --add 40 --domain rack5 rack6\nhlfs rebalance plan --remove 3 4");
  auto& change = command.create_state<PlannedChange>();
  command.add_option("--add", change.added_server_count, "The number of servers to add");
  command.add_option("--weight", change.added_weight, "The weight of each, in GiB [default: the present mean]");
  command.add_option("--domain", change.added_domains,
                     "Their failure domains, in turn [default: like the present ones]");
  command.add_option("--remove", change.removed_servers, "The ids of the servers to remove");
  set_admin_action(command, [&change, &prints_json = create_json_flag(command)](AdminSession& session) -> Status {
    HLFS_TRY_ASSIGN(const ClusterSnapshot snapshot, session.loop.run_task(session.admin.collect_snapshot()));
    return print_report(plan_rebalance(snapshot, change), prints_json);
  });
}

void set_pause_action(Command command, bool is_paused) {
  set_admin_action(command, [is_paused](AdminSession& session) {
    proto::ChangeClusterRequest request;
    request.set_is_paused(is_paused);
    return session.loop.run_task(session.admin.change_cluster(request));
  });
}

void register_limit_command(Command rebalance) {
  Command command = rebalance.add_subcommand("limit", "Limit the rate at which each server sends moving files",
                                             "hlfs rebalance limit 200\nhlfs rebalance limit 0");
  auto& mebibytes = command.create_state<double>();
  command.add_required("MIB_PER_SECOND", mebibytes, "0 removes the limit");
  set_admin_action(command, [&mebibytes](AdminSession& session) -> Status {
    if (!(mebibytes >= 0 && mebibytes <= 1e9)) {
      return make_usage_error("the limit {} is not between 0 and 1e9 MiB/s", mebibytes);
    }
    proto::ChangeClusterRequest request;
    request.set_bytes_per_second(static_cast<uint64_t>(std::ceil(mebibytes * (1 << 20))));
    return session.loop.run_task(session.admin.change_cluster(request));
  });
}

}  // namespace

void register_rebalance_commands(Command root) {
  Command rebalance = root.add_subcommand("rebalance", "Watch, plan, pause or limit the movement of files",
                                          "hlfs rebalance status\nhlfs rebalance wait");
  register_progress_command(rebalance);
  register_wait_command(rebalance);
  register_plan_command(rebalance);
  set_pause_action(rebalance.add_subcommand("pause", "Start no further moves", "hlfs rebalance pause"), true);
  set_pause_action(rebalance.add_subcommand("resume", "Continue after a pause", "hlfs rebalance resume"), false);
  register_limit_command(rebalance);
}

}  // namespace hlfs
