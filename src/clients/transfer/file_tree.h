// The operations that a copy needs, so that one algorithm serves both directions. Blocking and thread-safe.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "event_loop/file_descriptor.h"
#include "library/blocking_client.h"

namespace hlfs {

inline constexpr int kMaximumFinalSymlinkCount = 40;

using FileIdentity = std::tuple<uint64_t, uint64_t, Timestamp>;
using Xattrs = std::map<std::string, std::string>;

// The ACLs that a local file loses, whether it has inherited them or not. kAll includes a directory's default ACL.
enum class AclRemoval : uint8_t { kNone, kAccess, kAll };

// An empty member keeps the value that a new file gets.
struct FileMetadata {
  uint32_t mode = 0;
  std::optional<uint32_t> user_id;  // Requires `group_id`.
  std::optional<uint32_t> group_id;
  std::optional<FileTimes> times;
  Xattrs xattrs;
  std::vector<std::string> removed_xattr_names;
  bool requires_owner = false;  // Otherwise a failure to set the owner or the group is no error.
  AclRemoval acl_removal = AclRemoval::kNone;
};

struct TreeEntry {
  Attributes attributes;
  uint64_t device_id = 0;
  Timestamp birth_time = 0;  // Distinguishes local files with a reused inode number.
  uint64_t mount_id = 0;     // Distinguishes bind mounts of one local file system.

  FileIdentity get_identity() const { return {device_id, attributes.file_id(), birth_time}; }
};

class TreeFile {
 public:
  virtual ~TreeFile() = default;

  // Short only at the end of the file.
  virtual Result<Buffer> read(uint64_t offset, size_t length) = 0;
  virtual Status write(uint64_t offset, Buffer data) = 0;
  // Fails with kPastEndOfFile if no data follows `offset`.
  virtual Result<uint64_t> seek(uint64_t offset, SeekTarget target) = 0;
  virtual Status truncate(uint64_t size) = 0;
  // Sets `metadata` of a new file, and makes that and the content durable. If only an extended attribute fails, does
  // the rest and returns that error as the value.
  virtual Result<Status> finish(const FileMetadata& metadata) = 0;
};

// The mode lacks the permissions that an ACL denies.
struct OpenEntry : TreeEntry {
  std::unique_ptr<TreeFile> file;  // Null unless the file is regular.
  // Only for a local directory, and only within the tree's share of RLIMIT_NOFILE.
  std::shared_ptr<const FileDescriptor> directory_descriptor;
};

struct TreeDirectory {
  std::string path;
  FileIdentity identity;                             // A birth time of 0 matches any.
  std::shared_ptr<const FileDescriptor> descriptor;  // From OpenEntry. Allows one call of list_entries at a time.
  // For a target whose final mode is set later: a change that the mode denies gives the owner all permissions.
  bool may_add_owner_access = false;
};

// A name that a copy changes. With `directory`, the change fails with kBusy unless the parent of `path` is that
// directory, so it neither follows a renamed directory out of the target nor a symlink that has taken its name.
struct TargetPath {
  std::string path;
  const TreeDirectory* directory = nullptr;
};

// The file that a rename may replace.
struct Replacement {
  enum class Kind : uint8_t { kAnyFile, kNoRegularFile, kNoFile, kExaminedFile };

  Kind kind = Kind::kAnyFile;
  FileIdentity identity{};  // For kExaminedFile.
};

// Every method that creates a name fails with kExists if it exists, and follows no symlink there.
class FileTree {
 public:
  virtual ~FileTree() = default;

  virtual bool is_local() const = 0;
  virtual Result<TreeEntry> get_entry(const std::string& path, FinalSymlink symlink) = 0;
  // The attributes and the content are those of one file, also if `path` is replaced meanwhile.
  virtual Result<OpenEntry> open_entry(const std::string& path, FinalSymlink symlink) = 0;
  // These three never use another directory that has taken `directory.path`. They may fail with kBusy then.
  virtual Result<TreeEntry> get_directory_entry(const TreeDirectory& directory) = 0;
  virtual Result<std::vector<DirectoryEntry>> list_entries(const TreeDirectory& directory) = 0;  // One snapshot.
  virtual Result<OpenEntry> open_child(const TreeDirectory& directory, const std::string& name,
                                       FinalSymlink symlink) = 0;
  // The entry of each of `names`, without following symlinks. A directory's times may be outdated.
  virtual std::vector<Result<TreeEntry>> get_child_entries(const TreeDirectory& directory,
                                                           std::span<const std::string> names) = 0;
  // Opens a pipe or a device for reading. The descriptor is not open if they have no content in this tree.
  virtual Result<FileDescriptor> open_stream(const std::string& path) = 0;
  // The time during which further changes can leave `change_time` as it is.
  virtual Duration get_time_granularity(Timestamp change_time) const = 0;
  // The st_ino that `entry` has on this machine, or would have on a mount.
  virtual uint64_t get_inode_number(const TreeEntry& entry) const = 0;
  // The get_mount_identity() of the cluster or snapshot that stores `entry`, which has `path`. Empty if none does.
  virtual std::string get_cluster_identity(const std::string& path, const TreeEntry& entry) = 0;
  // Omits the namespace "security", whose values depend on the content or on the system's policy.
  virtual Result<Xattrs> read_xattrs(const std::string& path) = 0;
  // False if the attributes of `entry` show that it has none.
  virtual bool may_have_xattrs(const TreeEntry& entry) const = 0;
  virtual Status check_write_access(const std::string& path) = 0;
  // The hidden value in which a sync notes the source of `directory`. It is empty if it does not exist, and writing an
  // empty one removes it. Only the cluster stores these.
  virtual Result<std::string> read_origin_record(const TreeEntry& /*directory*/) { return std::string(); }
  virtual Status write_origin_record(const TreeEntry& /*directory*/, const std::string& /*value*/) {
    return make_error(ErrorCode::kNotSupported);
  }

  virtual Result<std::unique_ptr<TreeFile>> create_open_file(const TargetPath& target, uint32_t mode) = 0;
  virtual Result<OpenEntry> create_directory(const TargetPath& target, uint32_t mode) = 0;
  // Creates any other type of file, with the type, device and symlink target of `source`. `metadata` has no xattrs.
  virtual Status create_file(const TargetPath& target, const Attributes& source, const FileMetadata& metadata,
                             Buffer content) = 0;
  // Whether create_file() accepts a regular file. Its name and its content then appear together.
  virtual bool has_atomic_create() const = 0;
  // If the group cannot be set, these two restrict the mode for the actual group.
  virtual Status set_directory_metadata(const TreeDirectory& directory, const FileMetadata& metadata) = 0;
  // This and the next three fail with kUnexpectedFile rather than change another file than the given one. The check is
  // atomic in the cluster. For a local file it directly precedes the change, and also follows the rename of a symlink.
  virtual Status set_file_metadata(const TargetPath& target, const FileIdentity& regular_file,
                                   const FileMetadata& metadata) = 0;
  virtual Status link(const TargetPath& source, const FileIdentity& identity, const TargetPath& target) = 0;
  // Within one directory. kNoRegularFile gives make_symlink_replacement_error(), and kNoFile gives kExists.
  virtual Status rename(const std::string& source_path, const TargetPath& target, const Replacement& replacement) = 0;
  // Requires `target.directory`. A removed directory must be empty.
  virtual Status remove_entry(const TargetPath& target, const FileIdentity& identity, bool is_directory) = 0;
  // For a temporary file of this process. Also works after a rename of `target.directory`.
  virtual Status unlink(const TargetPath& target) = 0;

  // Make the earlier changes durable: the names and metadata of one directory, or everything on its file system.
  virtual Status flush_directory(const std::string& path) = 0;
  virtual Status flush_file_system(const TreeDirectory& directory) = 0;
};

std::unique_ptr<FileTree> make_local_tree();
std::unique_ptr<FileTree> make_cluster_tree(BlockingClient client);

template <class T>
bool is_missing(const Result<T>& result) {
  return has_error(result, ErrorCode::kNotFound) || has_error(result, ErrorCode::kFileDeleted);
}

// Renames any file of the cluster, but atomically refuses to replace a regular file with a symlink. No client can
// decide whether that symlink leads to the replaced file, because it may pass through any machine's mounts.
Result<Attributes> rename_keeping_content(const BlockingClient& client, const std::string& source,
                                          const std::string& target);

// Reads [start, end) of a file of the cluster, and follows a symlink. A negative offset counts from the file's end.
Result<BufferList> read_child(const BlockingClient& client, const EntryName& name, int64_t start, int64_t end);

inline Failure make_symlink_replacement_error() {
  return make_error(ErrorCode::kExists,
                    "the target is a regular file, and the source is a symlink that may lead to the same file; "
                    "--force or force=True replaces it");
}

inline Failure make_moved_directory_error() {
  return make_error(ErrorCode::kBusy, "the target's directory was renamed or replaced during the copy");
}

inline Failure make_replaced_target_error() {
  return make_error(ErrorCode::kUnexpectedFile, "another program has replaced the target meanwhile");
}

// ENOSPC for an extended attribute usually concerns the limit of one file, which must not end the whole copy.
inline Error convert_xattr_error(Error error) {
  if (error.code != ErrorCode::kNoSpace) return error;
  return {ErrorCode::kTooLarge, "the target cannot store an extended attribute: " + describe_error(error)};
}

// Returns `path` up to and including its last slash.
inline std::string get_parent_prefix(const std::string& path) { return path.substr(0, path.rfind('/') + 1); }
inline std::string get_last_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

// Whether a later change could get the same timestamp. Some file systems store only even seconds.
inline bool is_recent_change(Timestamp change_time) {
  return std::chrono::system_clock::now().time_since_epoch() - 3s < Duration(change_time);
}

// Reads `length` bytes at the descriptor's position, or fewer at the end of the input.
Result<Buffer> read_descriptor(int descriptor, size_t length);
Status write_descriptor(int descriptor, std::string_view data);
// Network file systems write on the close of any duplicate of a descriptor, and report write errors only then.
Status flush_descriptor(int descriptor);

}  // namespace hlfs
