#pragma once

#include <atomic>
#include <functional>
#include <string>
#include <vector>

#include "transfer/copy_metadata.h"

namespace hlfs {

struct TransferProgress {
  std::atomic<uint64_t> name_count = 0;
  std::atomic<uint64_t> byte_count = 0;
  std::atomic<bool> is_canceled = false;  // Set by the caller. The copy removes its incomplete files and returns.
};

// The source symlinks that a recursive copy follows. It copies the others, and those that do not resolve, as symlinks.
enum class FollowedSymlinks : uint8_t { kNone, kToRegularFiles, kAll };

struct CopyPaths {
  std::string source;
  std::string target;  // The copy itself, not its directory.
  FollowedSymlinks followed_symlinks = FollowedSymlinks::kNone;
  // `source` is a directory that gets no copy, and CopyOptions::select_entries names the targets of its entries.
  bool is_only_traversed = false;
};

// Has one element for each entry, which is empty if the entry is not copied.
using EntrySelection = std::vector<std::optional<CopyPaths>>;

// Each function is optional, and is called from any thread.
struct CopyOptions {
  bool is_recursive = false;
  bool may_replace_file_with_symlink = false;
  bool may_replace_symlink = true;  // With anything but an equal one.
  bool ignores_missing_operands = false;
  bool ignores_removed_entries = false;  // Those that leave the sources between their listing and their copy.
  MetadataRule metadata_rule = MetadataRule::kPreserve;
  size_t thread_count = 64;
  // Replaces the first characters of the random suffix of each temporary name.
  std::string temporary_marker;
  // Called once or more for each directory below the operand with `operand_index`. By default, all entries are copied.
  std::function<Result<EntrySelection>(size_t operand_index, const CopyPaths& directory,
                                       const std::vector<DirectoryEntry>& entries)>
      select_entries;
  // Called for each file that fails.
  std::function<void(const CopyPaths& paths, const Error& error)> on_error;
  // Called while a file other than a directory is copied. Only the last call, after a success, has `is_complete`.
  std::function<void(const CopyPaths& paths, uint64_t offset, uint64_t size, bool is_complete)> on_progress;
  // If set, each regular file stays at a temporary path, which the caller renames or removes.
  std::function<void(const CopyPaths& paths, const std::string& temporary_path)> defer_rename;
};

}  // namespace hlfs
