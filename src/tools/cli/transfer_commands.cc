// hlfs put and hlfs get.
#include <fcntl.h>

#include <set>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/output.h"
#include "cli/path_operands.h"
#include "transfer/file_copy.h"
#include "transfer/local_stream.h"
#include "transfer/tree_walk.h"

namespace hlfs {
namespace {

struct TransferArguments {
  std::vector<std::string> paths;
  bool is_recursive = false;
  bool may_replace_file_with_symlink = false;
  uint32_t job_count = CopyOptions().thread_count;
};

using PairResolver = std::function<Result<CopyPaths>(CopyPaths pair)>;

Status copy_paths(FileTree& source, FileTree& target, const std::vector<CopyPaths>& pairs,
                  const TransferArguments& arguments, const PairResolver& resolve_pair, TransferProgress& progress) {
  HLFS_TRY(check_job_count(arguments.job_count));
  std::atomic<uint64_t> error_count = 0;
  CopyOptions options;
  options.is_recursive = arguments.is_recursive;
  options.may_replace_file_with_symlink = arguments.may_replace_file_with_symlink;
  options.thread_count = arguments.job_count;
  options.on_error = [&](const CopyPaths& failed_paths, const Error& error) {
    if (progress.is_canceled) return;
    ++error_count;
    print_text(stderr, "hlfs: {}\n", add_paths_to_error(failed_paths, error).message);
  };
  Status status;
  std::vector<CopyPaths> operands;
  for (const CopyPaths& pair : pairs) {
    if (const Result<CopyPaths> resolved = resolve_pair(pair)) {
      operands.push_back(*resolved);
    } else {
      options.on_error(pair, resolved.error());
      status = Failure(resolved.error());
      if (!is_permanent(resolved.error().code)) return status;
    }
  }
  const ScopeGuard signal_guard = cancel_on_termination_signal(progress);
  if (Status copy_status = copy_trees(source, target, operands, options, progress); !copy_status) status = copy_status;
  if (status) return {};
  return make_error(status.error().code, "the copy is incomplete: {} failed, {} copied", error_count.load(),
                    progress.name_count.load());
}

bool is_descriptor_path(std::string_view path) {
  return path == "-" || path == "/dev/stdin" || path.starts_with("/dev/fd/") || path.starts_with("/proc/self/fd/");
}

// A symlink that is the target of one file's content is followed.
SymlinkRule select_target_rule(FileTree& source, const std::string& source_path, bool is_recursive) {
  if (!is_recursive || is_descriptor_path(source_path)) return SymlinkRule::kAlways;
  const Result<TreeEntry> entry = source.get_entry(source_path, FinalSymlink::kNoFollow);
  return entry && is_regular_file(entry->attributes) ? SymlinkRule::kAlways : SymlinkRule::kToDirectory;
}

// Returns the targets of `pairs` that are symlinks. All are entries of `directory_path`.
Result<std::set<std::string>> find_symlink_targets(FileTree& tree, const std::string& directory_path,
                                                   std::span<const CopyPaths> pairs) {
  HLFS_TRY_ASSIGN(const TreeEntry directory, tree.get_entry(directory_path, FinalSymlink::kFollow));
  std::set<std::string> symlink_paths;
  for (size_t begin = 0; begin < pairs.size(); begin += kLookupBatchSize) {
    const auto batch = pairs.subspan(begin, std::min(kLookupBatchSize, pairs.size() - begin));
    std::vector<std::string> names;
    for (const CopyPaths& pair : batch) names.push_back(pair.target.substr(pair.target.rfind('/') + 1));
    const auto entries = tree.get_child_entries({directory_path, directory.get_identity()}, names);
    for (size_t index = 0; index < batch.size(); ++index) {
      if (!entries[index] && !is_permanent(entries[index].error().code)) return Failure(entries[index].error());
      if (entries[index] && is_symlink(entries[index]->attributes)) symlink_paths.insert(batch[index].target);
    }
  }
  return symlink_paths;
}

Status put_files(const BlockingClient& client, const TransferArguments& arguments) {
  const std::unique_ptr<FileTree> source = make_local_tree();
  const std::unique_ptr<FileTree> target = make_cluster_tree(client);
  std::vector<std::string> paths = arguments.paths;
  const SymlinkRule rule = select_target_rule(*source, paths.front(), arguments.is_recursive);
  const PathOperands operands(client);
  HLFS_TRY_ASSIGN(paths.back(), add_path(paths.back(), operands.resolve_path(paths.back(), rule)));
  TransferProgress progress;
  const ProgressLine line(progress);
  if (paths.size() == 2 && (!arguments.is_recursive || is_descriptor_path(paths[0]))) {
    HLFS_TRY_ASSIGN(const auto stream, add_path(paths[0], open_stream(*source, paths[0], O_RDONLY, STDIN_FILENO)));
    if (stream.is_open()) {
      const ScopeGuard signal_guard = cancel_on_termination_signal(progress);
      const CopyOptions options;
      FileCopier copier(*source, *target, options, progress);
      return add_path(paths[1], copier.copy_stream(stream.get_value(), {paths[0], paths[1]}));
    }
  }
  HLFS_TRY_ASSIGN(const std::vector<CopyPaths> pairs, pair_with_target(paths, *target));
  std::set<std::string> symlink_paths;
  if (pairs.front().target != paths.back() && operands.is_on_mount(arguments.paths.back())) {
    HLFS_TRY_ASSIGN(symlink_paths, add_path(paths.back(), find_symlink_targets(*target, paths.back(), pairs)));
  }
  const auto resolve_target = [&](CopyPaths pair) -> Result<CopyPaths> {
    if (symlink_paths.contains(pair.target) &&
        select_target_rule(*source, pair.source, arguments.is_recursive) == SymlinkRule::kAlways) {
      HLFS_TRY_ASSIGN(pair.target, operands.follow_entry(arguments.paths.back(), pair.target));
    }
    return pair;
  };
  return copy_paths(*source, *target, pairs, arguments, resolve_target, progress);
}

Status get_files(const BlockingClient& client, const TransferArguments& arguments) {
  const std::unique_ptr<FileTree> source = make_cluster_tree(client);
  const std::unique_ptr<FileTree> target = make_local_tree();
  const PathOperands operands(client);
  TransferProgress progress;
  std::vector<std::string> paths = arguments.paths;
  HLFS_TRY(separate_source_prefixes(paths));
  if (paths.size() >= 2) {
    HLFS_TRY_ASSIGN(const auto stream, add_path(paths.back(), open_output_stream(*target, paths.back())));
    for (size_t index = 0; stream.is_open() && index + 1 < paths.size(); ++index) {
      HLFS_TRY_ASSIGN(const auto path,
                      add_path(paths[index], operands.resolve_path(paths[index], SymlinkRule::kAlways)));
      HLFS_TRY(add_path(paths[index], operands.check_other_file(stream.get_value(), path)));
      HLFS_TRY(add_path(paths[index], copy_to_stream(*source, path, stream.get_value(), progress)));
    }
    if (stream.is_open()) return {};
  }
  const ProgressLine line(progress);
  const SymlinkRule rule = arguments.is_recursive ? SymlinkRule::kWithTrailingSlash : SymlinkRule::kAlways;
  const auto resolve_source = [&](CopyPaths pair) -> Result<CopyPaths> {
    HLFS_TRY_ASSIGN(pair.source, operands.resolve_path(pair.source, rule));
    return pair;
  };
  HLFS_TRY_ASSIGN(const std::vector<CopyPaths> pairs, pair_with_target(paths, *target));
  return copy_paths(*source, *target, pairs, arguments, resolve_source, progress);
}

void add_transfer_arguments(Command command, const std::string& paths_description,
                            Status (*transfer)(const BlockingClient&, const TransferArguments&)) {
  auto& arguments = command.create_state<TransferArguments>();
  command.add_required("PATHS", arguments.paths, paths_description);
  command.add_flag("-r,--recursive", arguments.is_recursive, "Copy directories, with hard links, symlinks and holes");
  command.add_flag("--force", arguments.may_replace_file_with_symlink, "Let a symlink replace a regular file");
  command.add_option("-j,--jobs", arguments.job_count, "Files to copy at a time");
  const auto set_action = transfer == get_files ? set_reading_action : set_client_action;
  set_action(command, [&arguments, transfer](const BlockingClient& client) { return transfer(client, arguments); });
}

}  // namespace

void register_transfer_commands(Command root) {
  add_transfer_arguments(root.add_subcommand("put", "Copy local files into the file system",
                                             "hlfs mkdir -p /runs && hlfs put -r results /runs/1"),
                         "Local sources, or - for standard input; then the target in the file system", put_files);
  add_transfer_arguments(root.add_subcommand("get", "Copy files out of the file system", "hlfs get /runs/1/out.bam ."),
                         "Sources in the file system; then the local target, or - for standard output", get_files);
}

}  // namespace hlfs
