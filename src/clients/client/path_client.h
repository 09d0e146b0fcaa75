// The asynchronous client, by path.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/client.h"

namespace hlfs {

// The owner of new files.
struct FileOwner {
  uint32_t user_id = 0;
  uint32_t group_id = 0;
};

struct OpenOptions {
  bool may_create = false;   // O_CREAT
  bool must_create = false;  // O_CREAT | O_EXCL
  bool truncates = false;    // O_TRUNC
  uint32_t mode = 0644;
};

struct NamedAttributes {
  std::string name;
  Attributes attributes;
};

enum class FinalSymlink : uint8_t { kFollow, kNoFollow };

// Resolves a path one component at a time, as Linux does, and with its error codes. Every path starts at the root of
// the file system, and so does an absolute symlink target. The contract of Client applies to every operation.
class PathClient {
 public:
  explicit PathClient(Client& client, FileOwner owner = {})
      : client_(client), owner_source_([owner] { return owner; }) {}

  // stat, or lstat with kNoFollow.
  Task<Result<Attributes>> get_attributes(std::string path, FinalSymlink symlink = FinalSymlink::kFollow);
  Task<Result<Attributes>> set_attributes(std::string path, AttributeChanges changes,
                                          FinalSymlink symlink = FinalSymlink::kFollow);
  // Returns the last directory and name of `path`, after symlinks; {kRootId, ""} for the root.
  Task<Result<EntryName>> resolve_name(std::string path, FinalSymlink symlink = FinalSymlink::kNoFollow);
  Task<Result<FileId>> resolve_directory(std::string path);

  // Fails with kExists. Content of up to kTransferBlockBytes appears atomically with the name, in one request.
  Task<Result<Attributes>> create_file(std::string path, Buffer content = {}, uint32_t mode = 0644);
  // Creates the file, or replaces the content of the existing one. Durable when it returns.
  Task<Result<Attributes>> write_file(std::string path, Buffer content, uint32_t mode = 0644);
  Task<Result<Buffer>> read_file(std::string path);
  Task<Result<BufferList>> read_file_buffers(std::string path);
  Task<Result<std::unique_ptr<OpenFile>>> open_file(std::string path, OpenOptions options = {});

  Task<Result<Attributes>> create_directory(std::string path, uint32_t mode = 0755);
  // mkdir -p. New parents get the default mode.
  Task<Result<FileId>> create_directories(std::string path, uint32_t mode = 0755);
  Task<Result<std::vector<DirectoryEntry>>> list_directory(std::string path);
  // ls -l: one snapshot of the names and their files. Each file's attributes are read afterwards.
  Task<Result<std::vector<NamedAttributes>>> list_with_attributes(std::string path);
  Task<Status> remove_directory(std::string path);

  // Client::create by path, for any type of file. The client's owner replaces that of `file`.
  Task<Result<Attributes>> create(std::string path, NewFile file, Buffer content = {});
  Task<Result<Attributes>> create_symlink(std::string target, std::string path);
  Task<Result<std::string>> read_symlink(std::string path);
  // Does not follow a symlink at the end of `source`.
  Task<Result<Attributes>> link(std::string source, std::string target);
  Task<Status> unlink(std::string path);
  Task<Result<Attributes>> rename(std::string source, std::string target, RenameMode mode = RenameMode::kReplace);

  Client& get_client() { return client_; }
  FileOwner get_owner() const { return owner_source_(); }
  // `source` is called for each new file.
  void set_owner_source(std::function<FileOwner()> source) { owner_source_ = std::move(source); }

 private:
  Client& client_;
  std::function<FileOwner()> owner_source_;
};

}  // namespace hlfs
