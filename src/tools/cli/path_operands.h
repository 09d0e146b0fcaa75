// What a command's operand means inside the file system. docs/using/cli.md has the rules.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cli/local_mounts.h"
#include "library/blocking_client.h"

namespace hlfs {

// Marks a path inside the file system, whatever is mounted locally.
inline constexpr std::string_view kClusterPrefix = "hlfs:";

// Turns "hlfs:NAME" into "hlfs:/NAME", so that the prefix is no part of the last name. Refuses "hlfs:." and "hlfs:.."
// unless the working directory is on no mount, because they look relative to it.
Result<std::string> separate_cluster_prefix(std::string operand);

// When a command follows a symlink that is the last name of an operand.
enum class SymlinkRule : uint8_t {
  kNever,              // As unlink() and rename().
  kWithTrailingSlash,  // As lstat().
  kToDirectory,        // As the target of mv.
  kAlways,             // As open().
};

// Not thread-safe.
class PathOperands {
 public:
  explicit PathOperands(BlockingClient client) : client_(std::move(client)) {}

  // Returns the path for the client. An operand that leads onto an hlfs mount, also from the working directory, means
  // what it means to the kernel, so the result can end in another name if it is a mount point or a followed symlink.
  // Fails with kInvalidArgument if that is outside the client's file system, if the operand has two meanings, or if it
  // may lead onto a mount that has ended or is inaccessible.
  // The message of an error does not repeat `operand`.
  Result<std::string> resolve_path(const std::string& operand, SymlinkRule rule) const;
  // For an operand that resolve_path has accepted.
  bool is_on_mount(const std::string& operand) const;
  // Like resolve_path with SymlinkRule::kAlways, for the symlink in the mounted `directory_operand` that has the last
  // name of `entry_path`. It must lead to a regular file.
  Result<std::string> follow_entry(const std::string& directory_operand, const std::string& entry_path) const;
  // Like resolve_path with SymlinkRule::kNever, but reads the file system's symlinks from `view`, which may be a
  // snapshot. The directories of the result exist there, and are no symlinks.
  Result<std::string> resolve_path_in(const BlockingClient& view, const std::string& operand) const;
  // Fails if `descriptor` is the regular file at the resolved `path`, on a mount of the client's file system.
  Status check_other_file(int descriptor, const std::string& path) const;
  // For a command without an operand: the root if the working directory is on no mount, and otherwise ".".
  static std::string get_default_operand();

 private:
  // Returns the shortest prefix that is on a mount, after the checks that resolve_path documents.
  Result<std::optional<std::string>> find_mounted_prefix(const std::string& operand) const;
  // `local_path` is absolute and has no symlink. Only its mount point must exist.
  Result<std::optional<std::string>> translate_mount_point(const std::string& local_path) const;
  Status check_unambiguous(const std::string& mounted_prefix) const;
  Result<std::string> translate_path(const std::string& local_path, SymlinkRule rule) const;
  Result<std::string> translate_existing_path(const std::string& local_path) const;
  Status check_same_file_system(const std::string& local_path, const MountInfo& mount) const;
  // Returns nothing if the client finds no directory at `path`.
  Result<std::optional<FileId>> find_directory(const std::string& path) const;

  BlockingClient client_;
  mutable LocalMounts mounts_;
};

}  // namespace hlfs
