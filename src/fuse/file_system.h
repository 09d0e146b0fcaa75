// The semantics of the mount: one method per FUSE request, independent of libfuse.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <string>

#include "client/client.h"
#include "fuse/ancestor_check.h"
#include "fuse/directory_stream.h"
#include "fuse/entry_timeouts.h"
#include "fuse/file_handle.h"
#include "fuse/file_system_options.h"
#include "fuse/kernel_cache.h"
#include "fuse/node_table.h"
#include "fuse/path_monitor.h"
#include "fuse/permissions.h"
#include "fuse/read_size_predictor.h"
#include "fuse/refused_calls.h"
#include "fuse/thread_history.h"

namespace hlfs {

// Counts as one lookup of the node.
struct NodeEntry {
  NodeId node_id = 0;
  Attributes attributes;
  Duration timeout{};  // For which the kernel may cache the name.
};

struct CreatedFile {
  NodeEntry entry;
  FileHandle* handle = nullptr;
};

// Runs on the client's thread. Destroy its tasks before it. The kernel must cache no attributes.
// Parameters named `flags` are those of open(2).
class MountedFileSystem {
 public:
  MountedFileSystem(Client& client, KernelCache& kernel_cache, FileSystemOptions options);

  // Sets the hooks through which other clients' changes of directories wait for the kernel's entries. The client exists
  // before and after this object, so they read `file_system`, which is null at those times.
  static void set_client_hooks(ClientOptions& options, MountedFileSystem* const& file_system);

  // Call if the kernel can map files that were opened to bypass the page cache (Linux 6.6).
  void enable_uncached_reads() { are_uncached_reads_enabled_ = true; }

  EntryTimeouts& get_entry_timeouts() { return entry_timeouts_; }

  // ---- Lookups and listings (lookup_operations.cc) ----

  Task<Result<NodeEntry>> lookup(Caller caller, NodeId parent_id, std::string name);
  void forget(NodeId node_id, uint64_t lookup_count) { nodes_.forget_lookups(node_id, lookup_count); }
  Task<Result<DirectoryStream*>> open_directory(Caller caller, NodeId node_id);
  void release_directory(NodeId node_id, DirectoryStream* stream);

  // ---- Changes of names (name_operations.cc) ----

  Task<Result<NodeEntry>> create_node(Caller caller, NodeId parent_id, std::string name, NewFile file);
  Task<Result<NodeEntry>> link(Caller caller, NodeId node_id, NodeId parent_id, std::string name);
  Task<Status> unlink(Caller caller, NodeId parent_id, std::string name);
  Task<Status> remove_directory(Caller caller, NodeId parent_id, std::string name);
  // `rename_flags` are those of renameat2(2).
  Task<Status> rename(Caller caller, NodeId parent_id, std::string name, NodeId new_parent_id, std::string new_name,
                      unsigned rename_flags);

  // ---- Attributes (attribute_operations.cc) ----

  Task<Result<Attributes>> get_attributes(Caller caller, NodeId node_id);
  Task<Result<Attributes>> set_attributes(Caller caller, NodeId node_id, AttributeChanges changes,
                                          bool is_open_for_writing);
  Task<Status> check_access(Caller caller, NodeId node_id, int access_mask);
  Task<Result<std::string>> read_symlink(NodeId node_id);
  Task<Result<std::string>> get_xattr(Caller caller, NodeId node_id, std::string name);
  // Returns the names, each followed by a null byte.
  Task<Result<std::string>> list_xattrs(Caller caller, NodeId node_id);
  Task<Status> set_xattr(Caller caller, NodeId node_id, std::string name, std::string value, XattrMode mode);
  Task<Status> remove_xattr(Caller caller, NodeId node_id, std::string name);

  // ---- Open files (file_operations.cc) ----

  Task<Result<FileHandle*>> open_file(Caller caller, NodeId node_id, int flags);
  Task<Result<CreatedFile>> create_file(Caller caller, NodeId parent_id, std::string name, NewFile file, int flags);
  // For the kernel's check of the size at the end of the file. The result may be up to kSizeTimeout old.
  Task<Result<Attributes>> get_handle_attributes(FileHandle& handle);
  Task<Result<BufferList>> read(FileHandle& handle, uint64_t offset, size_t length);
  Task<Status> write(Caller caller, FileHandle& handle, uint64_t offset, Buffer data, int flags);
  // `mode` is that of fallocate(2).
  Task<Status> allocate(Caller caller, FileHandle& handle, int mode, uint64_t offset, uint64_t length);
  // Waits out conflicts if `is_canceled` is set.
  Task<Status> change_lock(FileHandle& handle, FileLock lock, std::function<bool()> is_canceled);
  // For every close(2).
  Task<Status> flush(FileHandle& handle, uint64_t lock_owner);
  // For the last close(2); destroys `handle`.
  Task<Status> release_file(FileHandle& handle);

 private:
  static constexpr Duration kSizeTimeout = 100ms;

  // The handles of one file, over all its nodes.
  struct FileUsage {
    uint32_t handle_count = 0;
    uint32_t writer_count = 0;
    bool has_used_locks = false;
    uint32_t closing_count = 0;
  };

  // Returns the directory's attributes if the caller has `access_mask` to it.
  Task<Result<Attributes>> authorize_directory(const Caller& caller, const Node& directory, int access_mask);
  // Sets `expected_id` if the permission depends on the file that `name` refers to.
  Task<Status> authorize_removal(const Caller& caller, NodeId parent_id, const std::string& name,
                                 std::optional<FileId>& expected_id);
  Task<Result<Attributes>> find_entry(const Caller& caller, const Node& parent, const std::string& name);
  Task<Result<NodeEntry>> lookup_for_repair(const Node& parent, const std::string& name);
  Task<Result<NodeVisibility>> select_visibility(const Caller& caller, TargetLookup lookup,
                                                 const Result<Attributes>& file);
  Node* find_own_private_node(const Caller& caller, const Node& parent, const std::string& name);
  // Returns the node that the kernel has resolved `name` to for the caller's current system call, if any.
  Node* find_resolved_node(const Caller& caller, NodeId parent_id, const std::string& name);
  // Whether that may be a directory that has lost the name, which another thread's lookup has found out since.
  bool is_resolved_node_unknown(const Caller& caller, NodeId parent_id, const std::string& name);
  Task<Status> remove_entry(Caller caller, NodeId parent_id, std::string name, bool is_directory);
  Failure refuse_removal(const Caller& caller, const EntryName& name);
  Task<Status> rename_entry(const Caller& caller, NodeId parent_id, const std::string& name, NodeId new_parent_id,
                            const std::string& new_name, unsigned rename_flags, RenamePreconditions preconditions);
  Task<Status> authorize_xattr(const Caller& caller, NodeId node_id, const std::string& name, int access_mask);
  // Returns attributes whose mode and owner are current.
  Task<Result<Attributes>> get_permission_attributes(const Node& node);
  Task<Result<Attributes>> create_entry(const Caller& caller, Node& parent, const std::string& name, NewFile file);
  NodeEntry add_entry(const Node& parent, const std::string& name, Attributes attributes,
                      NodeVisibility visibility = NodeVisibility::kPublic);
  Task<> evict_nodes();

  Task<Status> prepare_existing_file(const Caller& caller, OpenFile& file, int flags);
  Task<Status> remove_privileges(const Caller& caller, OpenFile& file);
  bool should_bypass_page_cache(const Node& node, const Attributes& file, int flags) const;
  FileHandle* add_handle(Node& node, std::unique_ptr<OpenFile> file, int flags);
  bool is_size_recent(const FileHandle& handle) { return get_time() < handle.validated_at + kSizeTimeout; }
  Instant get_time() { return client_.get_runtime().get_time(); }

  Client& client_;
  KernelCache& kernel_cache_;
  FileSystemOptions options_;
  bool are_uncached_reads_enabled_ = false;
  int prefetching_lookup_count_ = 0;  // This many more lookups of files also fetch their content, if it is small.
  ReadSizePredictor read_sizes_;
  NodeTable nodes_;
  EntryTimeouts entry_timeouts_{client_, nodes_};
  ThreadHistory threads_;
  RefusedCalls refused_calls_{client_.get_runtime()};
  AncestorCheck ancestor_check_{client_, nodes_, kernel_cache_, refused_calls_};
  PathRepair path_repair_{client_, nodes_, kernel_cache_};
  PathMonitor paths_{client_, nodes_, kernel_cache_, path_repair_};
  boost::unordered_flat_map<FileId, FileUsage> usages_;
  boost::unordered_flat_map<FileHandle*, std::unique_ptr<FileHandle>> handles_;
  boost::unordered_flat_map<DirectoryStream*, std::unique_ptr<DirectoryStream>> streams_;
  Notifier handle_closed_;
  TaskScope eviction_;
  TaskScope change_waits_;  // Of the client's hook, which may outlive this object.
};

}  // namespace hlfs
