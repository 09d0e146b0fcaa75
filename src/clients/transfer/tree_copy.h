#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <vector>

#include "transfer/file_tree.h"

namespace hlfs {

struct TransferProgress {
  std::atomic<uint64_t> name_count = 0;
  std::atomic<uint64_t> byte_count = 0;
};

struct CopyPaths {
  std::string source;
  std::string target;  // The copy itself, not its directory.
};

using FileComparator = std::function<bool(const TreeEntry& source, const TreeEntry& target)>;

struct CopyOptions {
  bool is_recursive = false;
  size_t thread_count = 64;
  // Called for each file that fails, from any thread.
  std::function<void(const CopyPaths& paths, const Error& error)> on_error;
  // If set, reads a source that is a pipe, a socket or a device, unless the copy is recursive. Called from any thread.
  std::function<Status(const CopyPaths& paths)> copy_stream;
  // If set, tells whether two entries are one file, which a mount makes possible.
  FileComparator is_same_file;
};

// Copies files, and directories into new or existing ones, in parallel. Keeps hard links, special files, holes, modes
// and times, but not owners. As with cp, a source symlink is followed unless the copy is recursive, and a symlink in
// `paths` that is the target of a regular file always is. An existing file is replaced atomically, and only by a
// complete copy; an identical one with several names stays. Continues after an error, unless the target is full or the
// cluster is unavailable. Returns the first error.
Status copy_trees(FileTree& source, FileTree& target, const std::vector<CopyPaths>& paths, const CopyOptions& options,
                  TransferProgress& progress);

// Whether `path`, after its final symlinks, is the name `file_path` of a regular file. Another hard link is not.
Result<bool> resolves_to_name(FileTree& tree, const std::string& path, const std::string& file_path);
Result<bool> resolves_to_name(FileTree& tree, const std::string& path, FileTree& file_tree,
                              const std::string& file_path, const FileComparator& is_same_file);

// Creates or atomically replaces the file at `path` with everything that `descriptor` delivers. A replaced regular file
// keeps its permission bits, owner and group.
Status copy_from_stream(int descriptor, FileTree& target, const std::string& path, TransferProgress& progress);
Status copy_to_stream(FileTree& source, const std::string& path, int descriptor, TransferProgress& progress);

}  // namespace hlfs
