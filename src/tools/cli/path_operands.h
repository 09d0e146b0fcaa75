// What a command's operand means inside the file system. docs/cli.md has the rules.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "event_loop/mount_info.h"
#include "library/blocking_client.h"

namespace hlfs {

// Marks a path inside the file system, whatever is mounted locally.
inline constexpr std::string_view kClusterPrefix = "hlfs:";

// Turns "hlfs:NAME" into "hlfs:/NAME", so that the prefix is no part of the last name.
std::string separate_cluster_prefix(std::string operand);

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
  // Fails with kInvalidArgument if that is outside the client's file system, or if the operand has two meanings.
  // The message of an error does not repeat `operand`.
  Result<std::string> resolve_path(const std::string& operand, SymlinkRule rule) const;
  // For a command without an operand: the working directory if that is on a mount, and otherwise the root.
  std::string get_default_operand() const { return is_on_mount(".") ? "." : "/"; }

 private:
  std::optional<MountInfo> find_hlfs_mount(uint64_t mount_id) const;
  bool is_on_mount(const std::string& local_path) const;
  std::optional<std::string> find_mounted_prefix(const std::string& operand) const;
  Status check_unambiguous(const std::string& mounted_prefix) const;
  Result<std::string> translate_path(const std::string& local_path, SymlinkRule rule) const;
  Result<std::string> translate_existing_path(const std::string& local_path) const;
  Status check_same_file_system(const std::string& local_path, const MountInfo& mount) const;
  // Returns nothing if the client finds no directory at `path`.
  Result<std::optional<FileId>> find_directory(const std::string& path) const;

  BlockingClient client_;
  mutable MountsById mounts_;
};

}  // namespace hlfs
