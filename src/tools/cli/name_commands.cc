// hlfs mkdir, mv, ln and rm.
#include <sys/stat.h>

#include <charconv>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/name_escaping.h"
#include "cli/output.h"
#include "cli/path_operands.h"
#include "client/tree_removal.h"

namespace hlfs {
namespace {

struct NameArguments {
  std::vector<std::string> paths;
  std::optional<std::string> mode;
  bool creates_parents = false;
  bool is_no_replace = false;
  bool may_replace_file_with_symlink = false;
  bool is_symbolic = false;
  bool is_recursive = false;
  bool removes_empty_directory = false;
  bool ignores_missing = false;
};

Result<uint32_t> parse_mode(const std::string& text) {
  uint32_t mode = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), mode, 8);
  if (error == std::errc() && end == text.data() + text.size() && mode <= 07777) return mode;
  return make_usage_error("--mode is {}, expected an octal number up to 7777", escape_name(text));
}

// Continues after a permanent error. Returns the last error, and prints the earlier ones.
template <class Operand, class Operation>
Status apply_to_each(const std::vector<Operand>& operands, const Operation& operation) {
  Status status;
  for (const Operand& operand : operands) {
    const auto result = operation(operand);
    if (result) continue;
    if (!status) print_text(stderr, "hlfs: {}\n", describe_error(status.error()));
    status = Failure(result.error());
    if (!is_permanent(result.error().code)) break;
  }
  return status;
}

Status create_with_parents(const BlockingClient& client, const std::string& path, uint32_t mode, uint32_t parent_mode) {
  const size_t last_slash = path.rfind('/', path.find_last_not_of('/'));
  const Result<Attributes> created = client.create_directory(path, mode);
  if (created) return {};
  if (has_error(created, ErrorCode::kNotFound) && last_slash != std::string::npos && last_slash > 0) {
    HLFS_TRY(create_with_parents(client, path.substr(0, last_slash), parent_mode, parent_mode));
  } else if (!has_error(created, ErrorCode::kExists)) {
    return Failure(created.error());
  }
  HLFS_TRY(client.create_directories(path, mode));
  return {};
}

// As with mkdir(1), --mode is exact and applies only to the last directory.
Status create_directories(const BlockingClient& client, const NameArguments& arguments) {
  const mode_t mask = umask(ACCESSPERMS);
  umask(mask);
  uint32_t mode = ACCESSPERMS & ~mask;
  const uint32_t parent_mode = mode | S_IWUSR | S_IXUSR;
  if (arguments.mode) {
    HLFS_TRY_ASSIGN(mode, parse_mode(*arguments.mode));
  }
  const PathOperands operands(client);
  const auto create_directory = [&](const std::string& operand) -> Status {
    const SymlinkRule rule = arguments.creates_parents ? SymlinkRule::kToDirectory : SymlinkRule::kNever;
    HLFS_TRY_ASSIGN(const std::string path, operands.resolve_path(operand, rule));
    if (arguments.creates_parents) return create_with_parents(client, path, mode, parent_mode);
    HLFS_TRY(client.create_directory(path, mode));
    return {};
  };
  return apply_to_each(arguments.paths,
                       [&](const std::string& operand) { return add_path(operand, create_directory(operand)); });
}

// Without `source_rule`, the sources are text instead of paths.
Status apply_to_pairs(const BlockingClient& client, const NameArguments& arguments,
                      std::optional<SymlinkRule> source_rule,
                      const std::function<Result<Attributes>(const CopyPaths&)>& operation) {
  const PathOperands operands(client);
  std::vector<std::string> paths = arguments.paths;
  if (source_rule) HLFS_TRY(separate_source_prefixes(paths));
  HLFS_TRY_ASSIGN(paths.back(), add_path(paths.back(), operands.resolve_path(paths.back(), SymlinkRule::kToDirectory)));
  HLFS_TRY_ASSIGN(const std::vector<CopyPaths> pairs, pair_with_target(std::move(paths), *make_cluster_tree(client)));
  return apply_to_each(pairs, [&](const CopyPaths& pair) {
    return (source_rule ? operands.resolve_path(pair.source, *source_rule) : pair.source)
        .and_then([&](const std::string& source) { return operation({source, pair.target}); })
        .map_error([&](const Error& error) { return add_paths_to_error(pair, error); });
  });
}

Status rename_files(const BlockingClient& client, const NameArguments& arguments) {
  const RenameMode mode = arguments.is_no_replace ? RenameMode::kNoReplace : RenameMode::kReplace;
  return apply_to_pairs(client, arguments, SymlinkRule::kNever, [&](const CopyPaths& pair) -> Result<Attributes> {
    if (arguments.is_no_replace || arguments.may_replace_file_with_symlink) {
      return client.rename(pair.source, pair.target, mode);
    }
    return rename_keeping_content(client, pair.source, pair.target);
  });
}

Status link_files(const BlockingClient& client, const NameArguments& arguments) {
  const auto source_rule = arguments.is_symbolic ? std::nullopt : std::optional(SymlinkRule::kWithTrailingSlash);
  return apply_to_pairs(client, arguments, source_rule, [&](const CopyPaths& pair) {
    return arguments.is_symbolic ? client.create_symlink(pair.source, pair.target)
                                 : client.link(pair.source, pair.target);
  });
}

Status remove_path(const BlockingClient& client, const std::string& path, const NameArguments& arguments,
                   TransferProgress& progress) {
  ClientThread& thread = client.get_thread();
  if (arguments.is_recursive)
    return thread.run([&] { return remove_tree(thread.get_paths(), path, progress.name_count); });
  Status status = client.unlink(path);
  if (has_error(status, ErrorCode::kIsDirectory) && arguments.removes_empty_directory)
    status = client.remove_directory(path);
  if (status) ++progress.name_count;
  return status;
}

Status remove_paths(const BlockingClient& client, const NameArguments& arguments) {
  TransferProgress progress;
  const ProgressLine line(progress);
  const PathOperands operands(client);
  return apply_to_each(arguments.paths, [&](const std::string& operand) {
    const Result<std::string> path = operands.resolve_path(operand, SymlinkRule::kNever);
    const Status status = path ? remove_path(client, *path, arguments, progress) : Failure(path.error());
    // kNotDirectory can also concern a name inside the tree.
    const bool is_missing = has_error(status, ErrorCode::kNotFound) ||
                            (has_error(status, ErrorCode::kNotDirectory) &&
                             (!path || has_error(client.get_attributes(*path), ErrorCode::kNotDirectory)));
    return arguments.ignores_missing && is_missing ? Status() : add_path(operand, status);
  });
}

NameArguments& add_name_arguments(Command command, const std::string& paths_description,
                                  Status (*action)(const BlockingClient&, const NameArguments&)) {
  auto& arguments = command.create_state<NameArguments>();
  command.add_required("PATHS", arguments.paths, paths_description);
  set_client_action(command, [&arguments, action](const BlockingClient& client) { return action(client, arguments); });
  return arguments;
}

}  // namespace

void register_name_commands(Command root) {
  const Command mkdir = root.add_subcommand("mkdir", "Create directories", "hlfs mkdir -p /runs/1/logs");
  NameArguments& mkdir_arguments = add_name_arguments(mkdir, "The new directories", create_directories);
  mkdir.add_flag("-p,--parents", mkdir_arguments.creates_parents,
                 "Create missing parents, and accept an existing directory");
  mkdir.add_option("-m,--mode", mkdir_arguments.mode,
                   "Permission bits, in octal [default: 777 without those of the umask]");

  const Command mv = root.add_subcommand("mv", "Rename atomically", "hlfs mv /runs/1/out.bam.tmp /runs/1/out.bam");
  NameArguments& mv_arguments = add_name_arguments(mv, "Sources, then the new name or a directory", rename_files);
  mv.add_flag("-n,--no-replace", mv_arguments.is_no_replace, "Fail if the new name exists");
  mv.add_flag("--force", mv_arguments.may_replace_file_with_symlink, "Let a symlink replace a regular file");

  const Command ln = root.add_subcommand("ln", "Create hard links or symlinks", "hlfs ln /references/hg38.fa /runs/1");
  NameArguments& ln_arguments = add_name_arguments(ln, "Sources, then the new name or a directory", link_files);
  ln.add_flag("-s,--symbolic", ln_arguments.is_symbolic, "Create symlinks");

  const Command rm = root.add_subcommand("rm", "Remove names or directory trees", "hlfs rm -r /runs/1");
  NameArguments& rm_arguments = add_name_arguments(rm, "The names to remove", remove_paths);
  rm.add_flag("-r,--recursive", rm_arguments.is_recursive, "Remove directories with their contents");
  rm.add_flag("-d,--dir", rm_arguments.removes_empty_directory, "Remove empty directories");
  rm.add_flag("-f,--force", rm_arguments.ignores_missing, "Ignore missing names");
}

}  // namespace hlfs
