#include "transfer/local_stream.h"

#include <fcntl.h>

#include <cerrno>
#include <filesystem>

namespace hlfs {
namespace {

// Returns the canonical /proc/PID/fd/N that is among the final symlinks of `path`, or an empty path.
std::filesystem::path find_descriptor_link(std::filesystem::path path) {
  std::error_code error;
  for (int count = 0; count < kMaximumFinalSymlinkCount && std::filesystem::is_symlink(path, error); ++count) {
    const auto directory = std::filesystem::canonical(("." / path).parent_path(), error);
    if (directory.native().starts_with("/proc/") && directory.filename() == "fd") return directory / path.filename();
    path = directory / std::filesystem::read_symlink(path, error);
  }
  return {};
}

}  // namespace

Result<FileDescriptor> open_stream(FileTree& local_tree, const std::string& path, int flags, int standard_descriptor) {
  if (path == "-") return FileDescriptor(dup(standard_descriptor));
  const Result<TreeEntry> entry = local_tree.get_entry(path, FinalSymlink::kFollow);
  if (!entry || is_regular_file(entry->attributes) || is_directory(entry->attributes)) return FileDescriptor();
  FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC));
  if (!descriptor.is_open()) return make_system_error(errno, "open");
  return descriptor;
}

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

}  // namespace hlfs
