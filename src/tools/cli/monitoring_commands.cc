#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/admin_session.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/status_format.h"
#include "config/address_list.h"
#include "monitoring/dashboard.h"
#include "monitoring/metrics_client.h"
#include "monitoring/metrics_format.h"

namespace hlfs {
namespace {

std::string format_dashboard_json(const ClusterStatus& status) {
  return fmt::format(R"({{"status": {}, "rebalance": {}}})", format_json(status), format_json(status.rebalance));
}

void register_dashboard_command(Command root) {
  Command command = root.add_subcommand("dashboard", "Serve a read-only status page, until SIGTERM",
                                        "hlfs dashboard\nhlfs dashboard --listen 10.0.0.1:8080");
  auto& listen_address = command.create_state<std::string>();
  listen_address = "127.0.0.1:7480";
  command.add_option("--listen", listen_address, "[HOST:]PORT; the page has no authentication");
  command.set_action([command, &listen_address]() -> Status {
    HLFS_TRY_ASSIGN(const Address address, parse_http_address(listen_address).map_error(mark_usage_error));
    HLFS_TRY_ASSIGN(const Config config, read_client_config(command.get_config_path()));
    AdminSession session(config);
    const auto create_admin = [&] {
      return std::make_unique<AdminClient>(session.loop, session.network, config.addresses);
    };
    Dashboard dashboard(session.loop, create_admin, format_dashboard_json);
    HLFS_TRY_ASSIGN(const auto server, HttpServer::listen(session.loop, address, dashboard.create_routes()));
    session.loop.handle_termination_signals([&session] { session.loop.stop(); });
    print_text("Serving http://{}/\n", server->get_address());
    fflush(stdout);
    session.loop.run();
    return {};
  });
}

void register_metrics_command(Command root) {
  Command command = root.add_subcommand("metrics", "Print the Prometheus metrics of one server", "hlfs metrics 3");
  auto& id = command.create_state<uint32_t>();
  command.add_required("ID", id, "The server");
  set_admin_action(command, [&id](AdminSession& session) -> Status {
    HLFS_TRY_ASSIGN(const auto metrics, session.loop.run_task(fetch_server_metrics(session.admin, ServerId{id})));
    print_text("{}", format_metrics(metrics));
    return {};
  });
}

void print_event_totals(const EventTotals& totals) {
  for (const auto& [name, count] : totals.counts) print_text("{:>12}  {}\n", count, name);
  if (totals.unanswered_servers.empty()) return;
  print_text(stderr, "hlfs: the counts of servers {} are missing\n", fmt::join(totals.unanswered_servers, ", "));
}

void register_events_command(Command root) {
  struct Options {
    std::string prefix;
    bool prints_json = false;
  };
  Command command = root.add_subcommand("events", "Total the event counters of all servers since their start",
                                        "hlfs events race. --json");
  auto& options = command.create_state<Options>();
  command.add_option("PREFIX", options.prefix, "Only the events whose name starts with this");
  command.add_json_flag(options.prints_json);
  set_admin_action(command, [&options](AdminSession& session) -> Status {
    HLFS_TRY_ASSIGN(const EventTotals totals, session.loop.run_task(fetch_event_totals(session.admin, options.prefix)));
    if (options.prints_json) {
      const nlohmann::json json{{"events", totals.counts}, {"unanswered_servers", totals.unanswered_servers}};
      print_text("{}\n", json.dump(2));
    } else {
      print_event_totals(totals);
    }
    return {};
  });
}

}  // namespace

void register_monitoring_commands(Command root) {
  register_dashboard_command(root);
  register_metrics_command(root);
  register_events_command(root);
}

}  // namespace hlfs
