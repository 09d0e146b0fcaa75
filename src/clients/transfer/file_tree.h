// The operations that a copy needs, so that one algorithm serves both directions. Blocking and thread-safe.
#pragma once

#include <memory>
#include <string>
#include <tuple>
#include <vector>

#include "event_loop/file_descriptor.h"
#include "library/blocking_client.h"

namespace hlfs {

using FileIdentity = std::tuple<uint64_t, uint64_t, Timestamp>;

struct TreeEntry {
  Attributes attributes;
  uint64_t device_id = 0;
  Timestamp birth_time = 0;  // Distinguishes local files with a reused inode number.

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
  virtual Status close() = 0;
};

struct OpenEntry : TreeEntry {
  std::unique_ptr<TreeFile> file;  // Null unless the file is regular.
  // Only for a local directory, and only within the tree's share of RLIMIT_NOFILE.
  std::shared_ptr<const FileDescriptor> directory_descriptor;
};

struct TreeDirectory {
  std::string path;
  FileIdentity identity;
  std::shared_ptr<const FileDescriptor> descriptor;  // From OpenEntry. Allows one call of list_names.
};

// Every method that creates a name fails with kExists if it exists, and follows no symlink there.
class FileTree {
 public:
  virtual ~FileTree() = default;

  virtual Result<TreeEntry> get_entry(const std::string& path, FinalSymlink symlink) = 0;
  // The attributes and the content are those of one file, also if `path` is replaced meanwhile.
  virtual Result<OpenEntry> open_entry(const std::string& path, FinalSymlink symlink) = 0;
  // These two never use another directory that has taken `directory.path`. They may fail with kBusy then.
  virtual Result<std::vector<std::string>> list_names(const TreeDirectory& directory) = 0;
  virtual Result<OpenEntry> open_child(const TreeDirectory& directory, const std::string& name) = 0;

  virtual Result<std::unique_ptr<TreeFile>> create_open_file(const std::string& path, uint32_t mode) = 0;
  virtual Status create_directory(const std::string& path, uint32_t mode) = 0;
  // Creates any other type of file, with the type, mode, times, device and symlink target of `attributes`.
  virtual Status create_file(const std::string& path, const Attributes& attributes, Buffer content) = 0;
  // Whether create_file() makes the name and the content appear together.
  virtual bool has_atomic_create() const = 0;
  // Sets the mode and the times, without following a symlink.
  virtual Status set_metadata(const std::string& path, const Attributes& attributes) = 0;
  // Sets the user and the group, without following a symlink.
  virtual Status set_owner(const std::string& path, const Attributes& attributes) = 0;
  virtual Status link(const std::string& source, const std::string& target) = 0;
  virtual Status rename(const std::string& source, const std::string& target) = 0;
  virtual Status unlink(const std::string& path) = 0;
};

std::unique_ptr<FileTree> make_local_tree();
std::unique_ptr<FileTree> make_cluster_tree(BlockingClient client);

// Reads `length` bytes at the descriptor's position, or fewer at the end of the input.
Result<Buffer> read_descriptor(int descriptor, size_t length);
Status write_descriptor(int descriptor, std::string_view data);

}  // namespace hlfs
