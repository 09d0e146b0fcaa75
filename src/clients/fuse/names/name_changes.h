// The requests that create, remove and rename names.
//
// After a successful reply the kernel updates the inodes that it resolved the names to. So each request has their file
// ids as preconditions, and is refused once if another mount has changed the names. See journal/fuse-semantics.md.
#pragma once

#include <optional>
#include <string>

#include "fuse/session/mount_state.h"

namespace hlfs {

class NameChanges {
 public:
  explicit NameChanges(MountState& mount) : mount_(mount) {}

  // Creates a file of any type on the servers. create_node also gives the kernel its entry.
  Task<Result<Attributes>> create_entry(const Caller& caller, Node& parent, const std::string& name, NewFile file);
  Task<Result<NodeEntry>> create_node(Caller caller, NodeId parent_id, std::string name, NewFile file);
  Task<Result<NodeEntry>> link(Caller caller, NodeId node_id, NodeId parent_id, std::string name);
  Task<Status> unlink(Caller caller, NodeId parent_id, std::string name);
  Task<Status> remove_directory(Caller caller, NodeId parent_id, std::string name);
  // `rename_flags` are those of renameat2(2).
  Task<Status> rename(Caller caller, NodeId parent_id, std::string name, NodeId new_parent_id, std::string new_name,
                      unsigned rename_flags);

 private:
  // What the kernel has resolved a name to for the caller's current system call.
  struct Operand {
    Node* node = nullptr;  // Valid until the next suspension.
    // It may be a directory that has lost the name, which another thread's lookup has found out since.
    bool is_uncertain = false;
  };

  Operand find_operand(const ThreadState& thread, NodeId parent_id, const std::string& name);
  Task<Failure> refuse_link(const Caller& caller, Refusal refusal);
  Task<Status> authorize_link(const Caller& caller, const Node& source);
  Task<Result<Attributes>> link_current_file(const Caller& caller, FileId resolved_id, const EntryName& source,
                                             const EntryName& target, bool excludes_symlink);
  Task<Status> remove_entry(Caller caller, NodeId parent_id, std::string name, bool is_directory);
  Task<Status> rename_entry(const Caller& caller, const Node& parent, const std::string& name, const Node& new_parent,
                            const std::string& new_name, RenameMode mode, bool needs_source_check,
                            RenamePreconditions preconditions);
  // Sets `expected_id` if the permission depends on the file that `name` refers to.
  Task<Status> authorize_removal(const Caller& caller, const Node& parent, const std::string& name,
                                 std::optional<FileId>& expected_id);
  Failure refuse_removal(const Caller& caller, const EntryName& name);

  MountState& mount_;
};

}  // namespace hlfs
