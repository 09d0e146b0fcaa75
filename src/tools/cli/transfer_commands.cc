// hlfs put and hlfs get.
#include <fcntl.h>

#include <cerrno>
#include <filesystem>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/output.h"
#include "event_loop/file_descriptor.h"

namespace hlfs {
namespace {

constexpr uint32_t kMaximumJobCount = 1024;
constexpr int kMaximumSymlinkCount = 40;

struct TransferArguments {
  std::vector<std::string> paths;
  bool is_recursive = false;
  uint32_t job_count = CopyOptions().thread_count;
};

Status copy_paths(FileTree& source, FileTree& target, const TransferArguments& arguments, CopyOptions options,
                  TransferProgress& progress) {
  if (arguments.job_count == 0 || arguments.job_count > kMaximumJobCount) {
    return make_usage_error("--jobs is {}, expected 1 to {}", arguments.job_count, kMaximumJobCount);
  }
  HLFS_TRY_ASSIGN(const std::vector<CopyPaths> pairs, pair_with_target(arguments.paths, target));
  std::atomic<uint64_t> error_count = 0;
  options.is_recursive = arguments.is_recursive;
  options.thread_count = arguments.job_count;
  options.on_error = [&](const CopyPaths& paths, const Error& error) {
    ++error_count;
    print_text(stderr, "hlfs: {}\n", add_paths_to_error(paths, error).message);
  };
  const Status status = copy_trees(source, target, pairs, options, progress);
  if (status) return {};
  return make_error(status.error().code, "the copy is incomplete: {} failed, {} copied", error_count.load(),
                    progress.name_count.load());
}

// Opens "-", a pipe or a device, whose content is streamed. The descriptor is not open for any other `path`.
Result<FileDescriptor> open_stream(FileTree& local_tree, const std::string& path, int flags, int standard_descriptor) {
  if (path == "-") return FileDescriptor(dup(standard_descriptor));
  const Result<TreeEntry> entry = local_tree.get_entry(path, FinalSymlink::kFollow);
  if (!entry || is_regular_file(entry->attributes) || is_directory(entry->attributes)) return FileDescriptor();
  FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC));
  if (!descriptor.is_open()) return make_system_error(errno, "open");
  return descriptor;
}

// Checks the target first, because a stream cannot be read again after a failed rename.
Status put_stream(const FileDescriptor& stream, FileTree& target, const std::string& path, TransferProgress& progress) {
  if (const auto entry = target.get_entry(path, FinalSymlink::kNoFollow); entry && is_directory(entry->attributes)) {
    return make_error(ErrorCode::kIsDirectory, "the target is a directory, but a stream needs a file name");
  }
  return copy_from_stream(stream.get_value(), target, path, progress);
}

bool is_descriptor_path(std::string_view path) {
  return path == "-" || path == "/dev/stdin" || path.starts_with("/dev/fd/") || path.starts_with("/proc/self/fd/");
}

Status put_files(const BlockingClient& client, const TransferArguments& arguments) {
  const std::unique_ptr<FileTree> source = make_local_tree();
  const std::unique_ptr<FileTree> target = make_cluster_tree(client);
  TransferProgress progress;
  const ProgressLine line(progress);
  if (const auto& paths = arguments.paths;
      paths.size() == 2 && (!arguments.is_recursive || is_descriptor_path(paths[0]))) {
    HLFS_TRY_ASSIGN(const auto stream, add_path(paths[0], open_stream(*source, paths[0], O_RDONLY, STDIN_FILENO)));
    if (stream.is_open()) return add_path(paths[1], put_stream(stream, *target, paths[1], progress));
  }
  CopyOptions options;
  options.is_same_file = is_mounted_file;
  options.copy_stream = [&](const CopyPaths& paths) -> Status {
    const FileDescriptor stream(open(paths.source.c_str(), O_RDONLY | O_CLOEXEC));
    if (!stream.is_open()) return make_system_error(errno, "open");
    return put_stream(stream, *target, paths.target, progress);
  };
  return copy_paths(*source, *target, arguments, std::move(options), progress);
}

// Returns the canonical /proc/PID/fd/N that is among the final symlinks of `path`, or an empty path.
std::filesystem::path find_descriptor_link(std::filesystem::path path) {
  std::error_code error;
  for (int count = 0; count < kMaximumSymlinkCount && std::filesystem::is_symlink(path, error); ++count) {
    const auto directory = std::filesystem::canonical(("." / path).parent_path(), error);
    if (directory.native().starts_with("/proc/") && directory.filename() == "fd") return directory / path.filename();
    path = directory / std::filesystem::read_symlink(path, error);
  }
  return {};
}

// Also streams to a regular file behind a descriptor. A copy would replace it, and later output would be lost.
Result<FileDescriptor> open_output_stream(FileTree& local_tree, const std::string& path) {
  HLFS_TRY_ASSIGN(auto stream, open_stream(local_tree, path == "/dev/stdout" ? "-" : path, O_WRONLY, STDOUT_FILENO));
  std::error_code error;
  if (stream.is_open() || !std::filesystem::is_regular_file(path, error)) return stream;
  const std::filesystem::path link = find_descriptor_link(path);
  if (link.empty()) return stream;
  for (const char* own_directory : {"/proc/self/fd", "/proc/thread-self/fd"}) {
    if (link.parent_path() != std::filesystem::canonical(own_directory, error)) continue;
    stream = FileDescriptor(dup(std::stoi(link.filename())));
    if (!stream.is_open()) return make_system_error(errno, "dup");
    return stream;
  }
  return make_error(ErrorCode::kInvalidArgument, "the target is another process's descriptor; use - and a redirection");
}

Status get_files(const BlockingClient& client, const TransferArguments& arguments) {
  const std::unique_ptr<FileTree> source = make_cluster_tree(client);
  const std::unique_ptr<FileTree> target = make_local_tree();
  TransferProgress progress;
  const std::vector<std::string>& paths = arguments.paths;
  if (paths.size() >= 2) {
    HLFS_TRY_ASSIGN(const auto stream, add_path(paths.back(), open_output_stream(*target, paths.back())));
    for (size_t index = 0; stream.is_open() && index + 1 < paths.size(); ++index) {
      HLFS_TRY(add_path(paths[index], copy_to_stream(*source, paths[index], stream.get_value(), progress)));
    }
    if (stream.is_open()) return {};
  }
  const ProgressLine line(progress);
  CopyOptions options;
  options.is_same_file = [](const TreeEntry& cluster_file, const TreeEntry& local_file) {
    return is_mounted_file(local_file, cluster_file);
  };
  return copy_paths(*source, *target, arguments, std::move(options), progress);
}

void add_transfer_arguments(Command command, const std::string& paths_description,
                            Status (*transfer)(const BlockingClient&, const TransferArguments&)) {
  auto& arguments = command.create_state<TransferArguments>();
  command.add_required("PATHS", arguments.paths, paths_description);
  command.add_flag("-r,--recursive", arguments.is_recursive, "Copy directories, with hard links, symlinks and holes");
  command.add_option("-j,--jobs", arguments.job_count, "Files to copy at a time");
  set_client_action(command,
                    [&arguments, transfer](const BlockingClient& client) { return transfer(client, arguments); });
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
