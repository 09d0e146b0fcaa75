// Copies of single files other than directories.
#pragma once

#include <map>
#include <mutex>

#include "transfer/copy_options.h"

namespace hlfs {

// What the caller knows about the target of a listed file.
struct TargetContext {
  const TreeDirectory* directory = nullptr;  // The parent, which the caller flushes.
  const Attributes* directory_attributes = nullptr;
  bool expects_new_file = false;
  Replacement replacement;
};

// Thread-safe. A regular file gets its name, or atomically replaces another, only when it is complete and durable.
class FileCopier {
 public:
  FileCopier(FileTree& source, FileTree& target, const CopyOptions& options, TransferProgress& progress)
      : source_(source), target_(target), options_(options), progress_(progress) {}

  // For a source that the caller has named. Follows a symlink that is the target of a regular file. Unless the copy is
  // recursive, reads the content of a local pipe, socket or device.
  Status copy_operand(const OpenEntry& source, const CopyPaths& paths);
  Status copy_entry(const OpenEntry& source, const CopyPaths& paths, const TargetContext& context);
  // Writes everything that `descriptor` delivers to the target, by MetadataRule::kWrite.
  Status copy_stream(int descriptor, const CopyPaths& paths);

  // For a regular file with several names, under kPreserve. Returns whether it has a copy, which an identical file with
  // several names at `target` becomes.
  Result<bool> find_linked_copy(const OpenEntry& source, const TargetPath& target);
  // Makes the later copies of `source` links to the file `copy`, which has `target` among `name_count` current names.
  void adopt_copy(const FileIdentity& source, const TargetPath& target, const FileIdentity& copy, uint64_t name_count);

  // Whether `source`, which was read earlier, and `target` are one file. A mount makes that possible for two trees.
  Result<bool> is_same_file(const CopyPaths& paths, const TreeEntry& source, const TreeEntry& target);
  Status check_replaced_symlink(const Attributes& source, const Attributes& target) const;
  uint32_t get_umask() const { return umask_; }

 private:
  struct Job {
    const OpenEntry& source;
    const CopyPaths& paths;
    std::string target_path;  // `paths.target`, or the file behind that symlink.
    TargetContext context;

    TargetPath get_target() const { return {target_path, context.directory}; }
  };

  // The copy to which the other names of a source file are linked.
  struct FirstCopy {
    std::mutex mutex;
    std::string path;
    std::optional<TreeDirectory> directory;
    std::optional<FileIdentity> identity;
    uint64_t name_count = 0;  // Guarded by FileCopier::mutex_.

    void set_file(const TargetPath& target, const FileIdentity& copy);
  };

  using CreateFunction = std::function<Status(const TargetPath& target)>;

  // Saves the lookup of a target that is probably new. Returns false if the file needs run_job().
  Result<bool> try_create_file(const Job& job);
  Status run_job(const Job& job);
  std::shared_ptr<FirstCopy> get_first_copy(const FileIdentity& source);
  void count_linked_name(const TreeEntry& source);
  Status copy_or_link_file(const Job& job);
  Status copy_file(const Job& job);
  Result<bool> is_identical_linked_file(const Job& job, const TreeEntry& existing);
  Status copy_content(const Job& job, const FileMetadata& metadata, bool has_target);
  Status copy_data_ranges(const Job& job, TreeFile& target);
  Result<uint64_t> copy_range(const Job& job, TreeFile& target, uint64_t offset, uint64_t end);
  Status record_progress(const Job& job, uint64_t offset, uint64_t byte_count);
  Result<FileMetadata> select_metadata(const Job& job, const std::optional<TreeEntry>& existing, MetadataRule rule);
  Result<std::optional<TreeEntry>> find_target(const std::string& path);
  Result<bool> has_identity(const std::string& target_path, const FileIdentity& identity);
  Status write_file(const Job& job, const FileMetadata& metadata, const std::function<Status(TreeFile&)>& write);
  // Runs `create` on a temporary path, and renames that to the target.
  Status replace_file(const Job& job, const CreateFunction& create);
  // For a `create` whose file is complete at once.
  Status create_or_replace_file(const Job& job, bool has_target, const CreateFunction& create);
  bool keeps_links(const Job& job) const;
  bool defers_rename(const Job& job) const;

  FileTree& source_;
  FileTree& target_;
  const CopyOptions& options_;
  TransferProgress& progress_;
  const uint32_t umask_ = read_umask();
  std::mutex mutex_;
  std::map<FileIdentity, std::shared_ptr<FirstCopy>> first_copies_;
  std::map<FileIdentity, FileIdentity> adopting_sources_;  // By the existing target that receives their new names.
};

inline constexpr size_t kTemporarySuffixLength = 6;

// Like make_temporary_path, but the random suffix starts with `marker`.
std::string make_marked_temporary_path(const std::string& final_path, std::string_view marker);

// Whether the remaining files would fail too.
inline bool ends_copy(const Error& error) { return !is_permanent(error.code) || error.code == ErrorCode::kNoSpace; }

// For regular files of one size.
Result<bool> has_equal_content(const OpenEntry& source, const OpenEntry& target, const TransferProgress& progress);

// Whether a copy failed because its source is its target.
bool is_same_file_error(const Error& error);

Status copy_to_stream(FileTree& source, const std::string& path, int descriptor, TransferProgress& progress);

}  // namespace hlfs
