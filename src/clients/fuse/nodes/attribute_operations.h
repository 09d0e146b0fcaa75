// The requests that read and change attributes, extended ones included.
#pragma once

#include <string>

#include "fuse/content/truncation_tracker.h"
#include "fuse/session/mount_state.h"

namespace hlfs {

class AttributeOperations {
 public:
  AttributeOperations(MountState& mount, TruncationTracker& truncations) : mount_(mount), truncations_(truncations) {}

  Task<Result<Attributes>> get_attributes(Caller caller, NodeId node_id);
  Task<Result<Attributes>> set_attributes(Caller caller, NodeId node_id, AttributeChanges changes,
                                          bool is_open_for_writing);
  // For readlink(2), and whenever the kernel follows the link.
  Task<Result<std::string>> read_symlink(Caller caller, NodeId node_id);
  Task<Result<std::string>> get_xattr(Caller caller, NodeId node_id, std::string name);
  // Returns the names, each followed by a null byte.
  Task<Result<std::string>> list_xattrs(Caller caller, NodeId node_id);
  Task<Status> set_xattr(Caller caller, NodeId node_id, std::string name, std::string value, XattrMode mode);
  Task<Status> remove_xattr(Caller caller, NodeId node_id, std::string name);

 private:
  Task<Status> store_owner_for_chown(const Caller& caller, Node& node);
  Task<Result<Attributes>> read_attributes(const Caller& caller, Node& node);
  // Returns `file` with the writes that other mounts have buffered, if the caller's system call may report them.
  Task<Result<Attributes>> include_foreign_writes(const Caller& caller, Attributes file);
  Task<Result<Attributes>> change_attributes(const Caller& caller, Node& node, AttributeChanges changes,
                                             bool is_open_for_writing);
  Task<Status> authorize_xattr(const Caller& caller, NodeId node_id, const std::string& name, int access_mask);
  // Returns attributes whose mode and owner are current.
  Task<Result<Attributes>> get_permission_attributes(const Node& node);

  MountState& mount_;
  TruncationTracker& truncations_;
};

}  // namespace hlfs
