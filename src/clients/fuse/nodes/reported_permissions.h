// The kernel checks permissions against the mode and owner that it has stored. Those can be outdated: setattr_prepare
// does not refresh them, and fuse_change_attributes discards a reply that another update of the inode has overtaken.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "fuse/caller/caller.h"

namespace hlfs {

class ReportedPermissions {
 public:
  void record_reply(const Attributes& file) {
    has_changed_ |= latest_ && *latest_ != to_values(file);
    latest_ = to_values(file);
  }
  // For the reply to SETATTR, which the kernel never discards.
  void record_assignment(const Attributes& file) {
    has_changed_ = false;
    latest_ = to_values(file);
  }
  void record_kernel_values(const Attributes& file) { has_changed_ = latest_ != to_values(file); }
  // Whether the kernel may lack the values of the latest reply.
  bool has_changed() const { return has_changed_; }
  // Whether the kernel is known to have stored `user_id` as the owner.
  bool is_stored_owner(uint32_t user_id) const { return !has_changed_ && latest_ && (*latest_)[1] == user_id; }
  // Whether the latest reply had the mode, the owner and the group of `file`.
  bool has_reported_values(const Attributes& file) const { return latest_ == to_values(file); }
  // Whether the latest reply had the owner and the group of `file`.
  bool has_reported_ownership(const Attributes& file) const {
    return latest_ && (*latest_)[1] == file.user_id() && (*latest_)[2] == file.group_id();
  }

  // Returns `caller`, for whom the mount repeats the checks if the kernel may have used other values than those of
  // `file`. Only the kernel knows the groups and capabilities of thread id 0, so for that it must have done so.
  Caller select_checks(const Caller& caller, const Attributes& file) const {
    const bool is_outdated = latest_ != to_values(file) || (has_changed_ && caller.thread_id != 0);
    return is_outdated ? caller.without_kernel_checks() : caller;
  }
  // The same for a check of inode_permission, which has requested the values during this call. Its verdict stands for
  // thread id 0, as if the call had preceded the change.
  Caller select_access_checks(const Caller& caller, const Attributes& file) const {
    return caller.thread_id == 0 ? caller : select_checks(caller, file);
  }

 private:
  using Values = std::array<uint32_t, 3>;

  static Values to_values(const Attributes& file) { return {file.mode(), file.user_id(), file.group_id()}; }

  std::optional<Values> latest_;
  bool has_changed_ = false;
};

}  // namespace hlfs
