// hlfs sync.
#include <sys/stat.h>

#include <array>
#include <charconv>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/name_escaping.h"
#include "cli/output.h"
#include "cli/path_operands.h"
#include "routing/router.h"
#include "transfer/tree_sync.h"

namespace hlfs {
namespace {

constexpr std::array<std::string_view, 4> kActionNames = {"keep", "copy", "update", "delete"};

struct SyncArguments {
  std::string source;
  std::string target;
  std::optional<std::string> snapshot_name;
  std::string part = "1/1";
  uint32_t job_count = SyncOptions().thread_count;
  bool is_verbose = false;
  bool prints_json = false;
  SyncOptions options;
};

struct SyncCounts {
  std::array<std::atomic<uint64_t>, kActionNames.size()> actions{};
  std::atomic<uint64_t> error_count = 0;
  std::atomic<uint64_t> unsupported_xattr_count = 0;

  uint64_t get_count(SyncAction action) const { return actions[static_cast<size_t>(action)]; }
};

Status parse_part(const std::string& text, SyncOptions& options) {
  const char* const end = text.data() + text.size();
  uint32_t number = 0;
  const char* const slash = std::from_chars(text.data(), end, number).ptr;
  options.part_count = 0;
  if (slash == end || *slash != '/' || std::from_chars(slash + 1, end, options.part_count).ptr != end || number == 0 ||
      number > options.part_count) {
    return make_usage_error("--part is {}, expected K/N with K from 1 to N", escape_name(text));
  }
  options.part_index = number - 1;
  return {};
}

// Returns the options without their callbacks.
Result<SyncOptions> validate_arguments(const SyncArguments& arguments) {
  if (arguments.source.starts_with(kClusterPrefix) == arguments.target.starts_with(kClusterPrefix)) {
    return make_usage_error("expected one local directory and one that starts with {}", kClusterPrefix);
  }
  for (const std::string& operand : {arguments.source, arguments.target}) {
    if (operand.empty() || operand == kClusterPrefix) return make_usage_error("a path is empty; the root is hlfs:/");
    HLFS_TRY(add_path(operand, separate_cluster_prefix(operand)));
  }
  if (arguments.snapshot_name && !arguments.source.starts_with(kClusterPrefix))
    return make_usage_error("a snapshot is read-only, so --snapshot needs a SOURCE that starts with {}",
                            kClusterPrefix);
  if (arguments.is_verbose && arguments.prints_json) return make_usage_error("--verbose excludes --json");
  HLFS_TRY(check_job_count(arguments.job_count));
  SyncOptions options = arguments.options;
  options.thread_count = arguments.job_count;
  HLFS_TRY(parse_part(arguments.part, options));
  return options;
}

std::string get_tree_path(const std::string& operand) {
  if (!operand.starts_with(kClusterPrefix)) return operand;
  const std::string path = operand.substr(kClusterPrefix.size());
  return path.starts_with('/') ? path : "/" + path;
}

Status create_target_parents(const BlockingClient& client, const std::string& operand) {
  const std::filesystem::path parent = (std::filesystem::path(get_tree_path(operand)) / "").parent_path().parent_path();
  if (parent.empty()) return {};
  if (operand.starts_with(kClusterPrefix)) {
    HLFS_TRY(client.create_directories(parent, (ACCESSPERMS & ~read_umask()) | S_IRWXU));
    return {};
  }
  std::error_code error;
  std::filesystem::create_directories(parent, error);
  return error ? make_system_error(error.value(), "cannot create the parents") : Status();
}

void print_summary(const SyncArguments& arguments, const SyncCounts& counts, uint64_t byte_count) {
  using enum SyncAction;
  if (arguments.prints_json) {
    const nlohmann::ordered_json json = {{"copied_count", counts.get_count(kCopy)},
                                         {"copied_bytes", byte_count},
                                         {"updated_count", counts.get_count(kUpdate)},
                                         {"deleted_count", counts.get_count(kDelete)},
                                         {"unchanged_count", counts.get_count(kKeep)},
                                         {"failed_count", counts.error_count.load()},
                                         {"unsupported_xattr_count", counts.unsupported_xattr_count.load()}};
    print_text("{}\n", json.dump(2));
    return;
  }
  print_text("{}{} copied{}, {} updated, {} deleted, {} unchanged\n", arguments.options.is_dry_run ? "dry run: " : "",
             counts.get_count(kCopy), arguments.options.is_dry_run ? "" : fmt::format(" ({:.1f} MB)", byte_count / 1e6),
             counts.get_count(kUpdate), counts.get_count(kDelete), counts.get_count(kKeep));
}

Status run_sync(const BlockingClient& client, const SyncArguments& arguments, SyncOptions options) {
  const bool is_import = arguments.target.starts_with(kClusterPrefix);
  const std::unique_ptr<FileTree> source = is_import ? make_local_tree() : make_cluster_tree(client);
  const std::unique_ptr<FileTree> target = is_import ? make_cluster_tree(client) : make_local_tree();
  const CopyPaths paths{get_tree_path(arguments.source), get_tree_path(arguments.target)};
  HLFS_TRY(add_path(arguments.source, source->get_entry(paths.source + "/.", FinalSymlink::kFollow)));
  if (!options.is_dry_run) HLFS_TRY(add_path(arguments.target, create_target_parents(client, arguments.target)));
  SyncCounts counts;
  const bool prints_actions = arguments.is_verbose || (options.is_dry_run && !arguments.prints_json);
  options.on_action = [&](SyncAction action, const std::string& path) {
    const auto index = static_cast<size_t>(action);
    ++counts.actions[index];
    if (prints_actions && action != SyncAction::kKeep) print_text("{} {}\n", kActionNames[index], escape_name(path));
  };
  options.on_unsupported_xattr = [&](const std::string& path) {
    ++counts.unsupported_xattr_count;
    print_text(stderr, "hlfs: {}: the copy lacks an ACL or another extended attribute\n", escape_name(path));
  };
  options.on_error = [&](const CopyPaths& failed_paths, const Error& error) {
    ++counts.error_count;
    print_text(stderr, "hlfs: {}\n", add_paths_to_error(failed_paths, error).message);
  };
  TransferProgress progress;
  Status status;
  {
    const ScopeGuard signal_guard = cancel_on_termination_signal(progress);
    const ProgressLine line(progress);
    status = sync_trees(*source, *target, paths, options, progress);
  }
  print_summary(arguments, counts, progress.byte_count);
  if (status || counts.error_count == 0) return status;
  return make_error(status.error().code, "the sync is incomplete: {} failed", counts.error_count.load());
}

}  // namespace

void register_sync_command(Command root) {
  const Command command = root.add_subcommand("sync", "Make a directory match another one, copying only the changes",
                                              "hlfs sync /archive hlfs:/archive");
  auto& arguments = command.create_state<SyncArguments>();
  SyncOptions& options = arguments.options;
  command.add_required("SOURCE", arguments.source, "A local directory, or hlfs:PATH");
  command.add_required("TARGET", arguments.target, "The other of the two kinds; it is created if it is missing");
  command.add_option("--snapshot", arguments.snapshot_name, "Export SOURCE from the snapshot with this name");
  command.add_flag("--delete", options.deletes_extra_entries, "Remove what the source lacks");
  command.add_flag("-n,--dry-run", options.is_dry_run, "Print the changes instead of making them");
  command.add_flag("--verify", options.compares_content, "Compare the content of the files that seem unchanged");
  command.add_flag("-v,--verbose", arguments.is_verbose, "Print each change");
  command.add_option("--part", arguments.part, "K/N: copy only part K, as one of N commands that share the work");
  command.add_option("-j,--jobs", arguments.job_count, "Files to copy at a time");
  command.add_json_flag(arguments.prints_json);
  command.set_action([command, &arguments]() -> Status {
    HLFS_TRY_ASSIGN(SyncOptions validated, validate_arguments(arguments));
    HLFS_TRY_ASSIGN(const BlockingClient client,
                    BlockingClient::connect(command.get_config_path(), {.snapshot_name = arguments.snapshot_name}));
    // The id is constant once the client is connected.
    if (const uint64_t snapshot_id = client.get_thread().get_client().get_router().get_snapshot_id()) {
      validated.later_views = std::make_shared<LaterViews>(command.get_config_path(), snapshot_id);
    }
    return run_sync(client, arguments, std::move(validated));
  });
}

}  // namespace hlfs
