// The blocking, thread-safe API for applications. client/path_client.h and client/open_file.h have the contracts.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "library/client_thread.h"

namespace hlfs {

// An OpenFile for any thread. It keeps the connection alive.
class BlockingFile {
 public:
  BlockingFile(std::shared_ptr<ClientThread> thread, std::unique_ptr<OpenFile> file);
  BlockingFile(BlockingFile&& other) noexcept = default;
  // Closes the file and discards the error; call close() to get it.
  ~BlockingFile();

  Result<Attributes> get_attributes() const;
  Result<uint64_t> get_cached_size() const;  // No round trip.
  Result<Buffer> read(uint64_t offset, size_t length) const;
  Result<BufferList> read_buffers(uint64_t offset, size_t length) const;
  Status write(uint64_t offset, std::string_view data) const;
  Status write(uint64_t offset, Buffer data) const;  // Copies no bytes.
  Status append(std::string_view data) const;
  Status flush() const;
  Status truncate(uint64_t size) const;
  Status punch_hole(uint64_t offset, uint64_t length) const;
  Result<uint64_t> seek(uint64_t offset, SeekTarget target) const;
  Status change_lock(const FileLock& lock) const;
  // `is_canceled` is called on the client's thread.
  Status wait_for_lock(const FileLock& lock, const std::function<bool()>& is_canceled = {}) const;
  // Later calls fail with kBadHandle, except for close(). Concurrent calls return the same result.
  Status close();

 private:
  template <class Function>
  auto run_on_file(Function start_task) const;

  std::shared_ptr<ClientThread> thread_;
  std::shared_ptr<OpenFile> file_;               // Used only on the client's thread.
  std::optional<Future<Status>> pending_close_;  // Likewise.
};

// Copies share one connection, which ends with the last copy and the last file.
class BlockingClient {
 public:
  // An empty `config_path` selects $HLFS_CONFIG.
  static Result<BlockingClient> connect(const std::string& config_path = {}, ClientOptions options = {});

  Result<Attributes> get_attributes(const std::string& path, FinalSymlink symlink = FinalSymlink::kFollow) const;
  Result<Attributes> set_attributes(const std::string& path, const AttributeChanges& changes,
                                    FinalSymlink symlink = FinalSymlink::kFollow) const;
  Result<Attributes> create_file(const std::string& path, std::string_view content = {}, uint32_t mode = 0644) const;
  Result<Attributes> write_file(const std::string& path, std::string_view content, uint32_t mode = 0644) const;
  Result<Buffer> read_file(const std::string& path) const;
  Result<BufferList> read_file_buffers(const std::string& path) const;
  Result<BlockingFile> open_file(const std::string& path, OpenOptions options = {}) const;
  Result<BlockingFile> open_resolved_file(const Attributes& attributes) const;  // See Client::open_file.
  Result<Attributes> create_directory(const std::string& path, uint32_t mode = 0755) const;
  Result<FileId> create_directories(const std::string& path, uint32_t mode = 0755) const;
  Result<std::vector<DirectoryEntry>> list_directory(const std::string& path) const;
  Result<std::vector<NamedAttributes>> list_with_attributes(const std::string& path) const;
  Status remove_directory(const std::string& path) const;
  Result<Attributes> create_symlink(const std::string& target, const std::string& path) const;
  Result<std::string> read_symlink(const std::string& path) const;
  Result<Attributes> link(const std::string& source, const std::string& target) const;
  Status unlink(const std::string& path) const;
  Result<Attributes> rename(const std::string& source, const std::string& target,
                            RenameMode mode = RenameMode::kReplace) const;
  Result<std::string> get_xattr(const std::string& path, const std::string& name) const;
  Result<std::vector<std::string>> list_xattrs(const std::string& path) const;
  Status set_xattr(const std::string& path, const std::string& name, const std::string& value) const;
  Status remove_xattr(const std::string& path, const std::string& name) const;
  Result<SpaceUsage> get_space_usage() const;

  // Runs the coroutine API on the same connection.
  ClientThread& get_thread() const { return *thread_; }

 private:
  explicit BlockingClient(std::shared_ptr<ClientThread> thread) : thread_(std::move(thread)) {}

  std::shared_ptr<ClientThread> thread_;
};

}  // namespace hlfs
