// hlfs snapshot.
#include <fmt/chrono.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "admin/snapshot_admin.h"
#include "cli/admin_session.h"
#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/name_escaping.h"
#include "cli/output.h"
#include "cli/path_operands.h"
#include "config/config.h"
#include "routing/router.h"
#include "transfer/snapshot_restore.h"

namespace hlfs {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::pair<char, uint64_t> kIntervalUnits[] = {
    {'d', 86'400'000}, {'h', 3'600'000}, {'m', 60'000}, {'s', 1'000}};

Result<uint64_t> parse_interval_ms(std::string_view text) {
  uint32_t count = 0;
  const char* const end = std::to_address(text.end());
  const auto [unit_position, error] = std::from_chars(std::to_address(text.begin()), end, count);
  for (const auto& [unit, unit_ms] : kIntervalUnits) {
    if (error == std::errc() && count > 0 && unit_position + 1 == end && *unit_position == unit) return count * unit_ms;
  }
  return make_usage_error("--every is {:?}, expected a positive integer and one of s, m, h and d, such as 1h", text);
}

std::string describe_schedule(const proto::SnapshotSchedule& schedule) {
  if (schedule.interval_ms() == 0) return "none";
  const auto* unit = std::find_if(std::begin(kIntervalUnits), std::end(kIntervalUnits) - 1, [&](const auto& candidate) {
    return schedule.interval_ms() % candidate.second == 0;
  });
  return fmt::format("every {}{}, keeping {}", schedule.interval_ms() / unit->second, unit->first,
                     schedule.keep_count());
}

void print_catalog(const proto::SnapshotCatalog& catalog, bool prints_json) {
  Json list = Json::array();
  std::string text = fmt::format("{:<20}  {}\n", "CREATED", "NAME");
  for (const proto::SnapshotRecord& snapshot : catalog.snapshots()) {
    const std::time_t seconds = Duration(snapshot.create_time()) / 1s;
    text += fmt::format("{:%Y-%m-%dT%H:%M:%SZ}  {}\n", fmt::gmtime(seconds), snapshot.name());
    list.push_back({{"name", snapshot.name()},
                    {"id", snapshot.id()},
                    {"create_time_ns", snapshot.create_time()},
                    {"scheduled", snapshot.is_scheduled()}});
  }
  print_text("{}", prints_json ? list.dump(2) + "\n" : text);
}

void register_name_command(Command command, Task<Status> (*action)(AdminClient&, std::string)) {
  auto& name = command.create_state<std::string>();
  command.add_required("NAME", name, "The snapshot's name");
  set_admin_action(
      command, [&name, action](AdminSession& session) { return session.loop.run_task(action(session.admin, name)); });
}

void register_list_command(Command snapshot) {
  const Command command =
      snapshot.add_subcommand("list", "List the snapshots, oldest first", "hlfs snapshot list --json");
  bool& prints_json = command.create_state<bool>();
  command.add_json_flag(prints_json);
  set_admin_action(command, [&prints_json](AdminSession& session) {
    return session.loop.run_task(list_snapshots(session.admin)).map([&](const proto::SnapshotCatalog& catalog) {
      print_catalog(catalog, prints_json);
    });
  });
}

void register_schedule_command(Command snapshot) {
  struct Options {
    std::optional<std::string> interval;
    std::optional<uint32_t> keep_count;
    bool is_off = false;
    bool prints_json = false;
  };
  const Command command =
      snapshot.add_subcommand("schedule", "Show or set the schedule of automatic snapshots",
                              "hlfs snapshot schedule --every 1h --keep 24\nhlfs snapshot schedule --off");
  auto& options = command.create_state<Options>();
  command.add_option("--every", options.interval, "The interval, such as 30m, 1h or 7d");
  command.add_option("--keep", options.keep_count,
                     "Each new one deletes the oldest scheduled snapshots beyond this number");
  command.add_flag("--off", options.is_off, "End the schedule; its snapshots stay");
  command.add_json_flag(options.prints_json);
  set_admin_action(command, [&options](AdminSession& session) -> Status {
    if (options.interval.has_value() != options.keep_count.has_value() || (options.is_off && options.interval))
      return make_usage_error("expected either --every with --keep, or --off");
    proto::SnapshotSchedule schedule;
    if (options.interval) {
      HLFS_TRY_ASSIGN(const uint64_t interval_ms, parse_interval_ms(*options.interval));
      schedule.set_interval_ms(interval_ms);
      schedule.set_keep_count(*options.keep_count);
    }
    if (options.interval || options.is_off)
      HLFS_TRY(session.loop.run_task(set_snapshot_schedule(session.admin, schedule)));
    HLFS_TRY_ASSIGN(const proto::SnapshotCatalog catalog, session.loop.run_task(list_snapshots(session.admin)));
    const Json json{{"interval_seconds", catalog.schedule().interval_ms() / 1000},
                    {"keep_count", catalog.schedule().keep_count()}};
    print_text("{}\n", options.prints_json ? json.dump(2) : "schedule: " + describe_schedule(catalog.schedule()));
    return {};
  });
}

struct RestoreArguments {
  std::string name;
  std::string source;
  std::optional<std::string> target;
};

Task<Status> run_restore(ClientThread& thread, const Config& config, const std::string& name, const CopyPaths& paths,
                         TransferProgress& progress) {
  TlsNetwork network(thread.get_loop(), config.credentials);
  Client client(thread.get_loop(), network, config.addresses, {.snapshot_name = name});
  HLFS_CO_TRY(co_await client.connect());
  PathClient snapshot(client);
  co_return co_await restore_from_snapshot(snapshot, thread.get_paths(), paths.source, paths.target, progress,
                                           [](const std::string& path, const std::string& description) {
                                             print_text(stderr, "hlfs: {}: {}\n", escape_name(path), description);
                                           });
}

// Resolves the source in `snapshot`, whose symlinks may differ from the live ones.
Result<CopyPaths> resolve_restore_paths(const BlockingClient& live, const BlockingClient& snapshot,
                                        const RestoreArguments& arguments) {
  const PathOperands operands(live);
  const auto resolve_source = [&](const std::string& operand) {
    return add_path("the source in the snapshot", operands.resolve_path_in(snapshot, operand));
  };
  HLFS_TRY_ASSIGN(const std::string source, resolve_source(arguments.source));
  HLFS_TRY_ASSIGN(const std::string target,
                  arguments.target
                      ? add_path(*arguments.target, operands.resolve_path(*arguments.target, SymlinkRule::kNever))
                      : add_path("the target's directory", operands.resolve_path_in(live, arguments.source)));
  if (!arguments.target && target != source) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the path led to {} in the snapshot, but leads to {} now; name a TARGET", source, target);
  }
  // A trailing slash follows a symlink.
  HLFS_TRY_ASSIGN(const std::string followed_source,
                  arguments.source.ends_with('/') ? resolve_source(arguments.source + ".") : source);
  return CopyPaths{followed_source, target};
}

// Returns "@ID", which stays the same snapshot if its name is reused.
Result<std::string> get_snapshot_reference(const BlockingClient& snapshot) {
  ClientThread& thread = snapshot.get_thread();
  return thread.run([&]() -> Task<Result<std::string>> {
    co_return fmt::format("@{}", thread.get_client().get_router().get_snapshot_id());
  });
}

Status restore_path(const std::string& config_path, const BlockingClient& client, const RestoreArguments& arguments) {
  HLFS_TRY_ASSIGN(const BlockingClient snapshot,
                  BlockingClient::connect(config_path, {.snapshot_name = arguments.name}));
  HLFS_TRY_ASSIGN(const CopyPaths paths,
                  add_path(arguments.source, resolve_restore_paths(client, snapshot, arguments)));
  HLFS_TRY_ASSIGN(const std::string name, get_snapshot_reference(snapshot));
  HLFS_TRY_ASSIGN(const Config config, read_client_config(config_path));
  TransferProgress progress;
  const ScopeGuard signal_guard = cancel_on_termination_signal(progress);
  const ProgressLine line(progress);
  ClientThread& thread = client.get_thread();
  return add_path(arguments.source, thread.run([&] { return run_restore(thread, config, name, paths, progress); }));
}

void register_path_restore_command(Command snapshot) {
  const Command command = snapshot.add_subcommand(
      "restore", "Bring back a file or a tree, with its hard links",
      "hlfs snapshot restore daily /runs/1\nhlfs snapshot restore daily /runs/1 /runs/1.restored");
  auto& arguments = command.create_state<RestoreArguments>();
  command.add_required("NAME", arguments.name, "The snapshot's name");
  command.add_required("PATH", arguments.source, "The path that the file or directory had");
  command.add_option("TARGET", arguments.target, "The new path, which must not exist [default: PATH]");
  set_client_action(command, [command, &arguments](const BlockingClient& client) {
    return restore_path(command.get_config_path(), client, arguments);
  });
}

}  // namespace

void register_snapshot_commands(Command root) {
  const Command snapshot = root.add_subcommand("snapshot", "Create, list, schedule, restore from or delete snapshots",
                                               "hlfs snapshot create daily\nhlfs snapshot restore daily /runs/1");
  register_name_command(
      snapshot.add_subcommand("create", "Take a snapshot of the whole file system", "hlfs snapshot create daily"),
      create_snapshot);
  register_list_command(snapshot);
  register_schedule_command(snapshot);
  register_path_restore_command(snapshot);
  register_name_command(
      snapshot.add_subcommand("delete", "Delete a snapshot, and return its space", "hlfs snapshot delete daily"),
      delete_snapshot);
}

}  // namespace hlfs
