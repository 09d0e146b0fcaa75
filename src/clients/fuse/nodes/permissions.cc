#include "fuse/nodes/permissions.h"

#include <linux/capability.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace hlfs {
namespace {

constexpr int kOwnerShift = 6;
constexpr int kGroupShift = 3;

bool is_granted_by_mode(const Caller& caller, const Attributes& file, uint32_t access_mask) {
  const auto grants_access = [&](int shift) { return (file.mode() >> shift & access_mask) == access_mask; };
  if (caller.user_id == file.user_id()) return grants_access(kOwnerShift);
  const bool is_group_relevant = grants_access(kGroupShift) != grants_access(0);
  return grants_access(is_group_relevant && caller.is_in_group(file.group_id()) ? kGroupShift : 0);
}

bool is_granted_by_capability(const Caller& caller, const Attributes& file, int access_mask) {
  const bool only_reads = is_directory(file) ? (access_mask & W_OK) == 0 : access_mask == R_OK;
  if (only_reads && caller.has_capability(CAP_DAC_READ_SEARCH, file)) return true;
  const bool is_executable = is_directory(file) || (file.mode() & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  return ((access_mask & X_OK) == 0 || is_executable) && caller.has_capability(CAP_DAC_OVERRIDE, file);
}

bool is_setgid_executable(uint32_t mode) { return (mode & (S_ISGID | S_IXGRP)) == (S_ISGID | S_IXGRP); }

// Returns `mode` without the setgid bit, unless the caller may set that for `group_id`.
uint32_t restrict_setgid_bit(const Caller& caller, const Attributes& file, uint32_t group_id, uint32_t mode) {
  if ((mode & S_ISGID) == 0 || caller.is_in_group(group_id) || caller.has_capability(CAP_FSETID, file)) return mode;
  return mode & ~S_ISGID;
}

uint32_t remove_privilege_bits(const Caller& caller, const Attributes& file) {
  if (is_setgid_executable(file.mode())) return file.mode() & ~(S_ISUID | S_ISGID);
  return restrict_setgid_bit(caller, file, file.group_id(), file.mode() & ~S_ISUID);
}

proto::PrivilegeRemoval get_removal(const Caller& caller, const Attributes& file) {
  const bool keeps_setgid = caller.group_id == file.group_id() || (remove_privilege_bits(caller, file) & S_ISGID) != 0;
  return keeps_setgid ? proto::PRIVILEGE_REMOVAL_EXECUTABLE : proto::PRIVILEGE_REMOVAL_ALL;
}

bool may_change_ownership(const Caller& caller, const Attributes& file, const AttributeChanges& changes) {
  const uint32_t group_id = changes.group_id.value_or(file.group_id());
  return (caller.user_id == file.user_id() && changes.user_id.value_or(file.user_id()) == file.user_id() &&
          (group_id == file.group_id() || caller.is_in_group(group_id))) ||
         caller.has_capability(CAP_CHOWN, file);
}

Status check_time_changes(const Caller& caller, const Attributes& file, const AttributeChanges& changes) {
  const bool has_explicit_time = changes.access_time || changes.modify_time;
  const bool has_current_time = !changes.size && (changes.sets_access_time_to_now || changes.sets_modify_time_to_now);
  if ((!has_explicit_time && !has_current_time) || caller.may_act_as_owner(file)) return {};
  if (!changes.sets_access_time_to_now || !changes.sets_modify_time_to_now) return make_error(ErrorCode::kNotPermitted);
  return check_access(caller, file, W_OK);
}

}  // namespace

Status check_access(const Caller& caller, const Attributes& file, int access_mask) {
  if (caller.is_checked_by_kernel || is_granted_by_mode(caller, file, access_mask) ||
      is_granted_by_capability(caller, file, access_mask)) {
    return {};
  }
  return make_error(ErrorCode::kAccessDenied);
}

bool is_restricted_by_sticky_bit(const Caller& caller, const Attributes& directory) {
  return (directory.mode() & S_ISVTX) != 0 && caller.user_id != directory.user_id() && !caller.is_superuser();
}

bool may_remove_from_sticky_directory(const Caller& caller, const Attributes& file) {
  return caller.user_id == file.user_id() || caller.has_capability(CAP_FOWNER, file);
}

bool may_link(const Caller& caller, const Attributes& file) {
  const bool is_ordinary = is_regular_file(file) && (file.mode() & S_ISUID) == 0 && !is_setgid_executable(file.mode());
  return caller.may_act_as_owner(file) || (is_ordinary && check_access(caller, file, R_OK | W_OK));
}

bool is_protected_by_directory(const Attributes& directory, uint32_t owner_id, int level) {
  if (level == 0 || (directory.mode() & S_ISVTX) == 0 || directory.user_id() == owner_id) return false;
  return (directory.mode() & (level == 1 ? S_IWOTH : S_IWOTH | S_IWGRP)) != 0;
}

void assign_ownership(const Caller& caller, const Attributes& directory, NewFile& file) {
  file.user_id = caller.user_id;
  file.group_id = caller.group_id;
  if ((directory.mode() & S_ISGID) == 0) return;
  file.group_id = directory.group_id();
  if (file.type == proto::FILE_TYPE_DIRECTORY) {
    file.mode |= S_ISGID;
  } else if (is_setgid_executable(file.mode) && !caller.is_checked_by_kernel) {
    file.mode = restrict_setgid_bit(caller, directory, file.group_id, file.mode);
  }
}

proto::PrivilegeRemoval get_removal_for_write(const Caller& caller, const Attributes& file) {
  if (caller.has_fsetid ? *caller.has_fsetid : caller.has_capability(CAP_FSETID)) return proto::PRIVILEGE_REMOVAL_NONE;
  return get_removal(caller, file);
}

Result<proto::PrivilegeRemoval> get_removal_for_chown(const Caller& caller, const Attributes& file) {
  if (!is_directory(file) && remove_privilege_bits(caller, file) != file.mode() && !caller.may_act_as_owner(file)) {
    return make_error(ErrorCode::kNotPermitted);
  }
  return get_removal(caller, file);
}

Status authorize_changes(const Caller& caller, const Attributes& file, bool is_open_for_writing,
                         AttributeChanges& changes) {
  const bool changes_ownership = changes.user_id || changes.group_id;
  if (changes_ownership) {
    HLFS_TRY_ASSIGN(changes.privilege_removal, get_removal_for_chown(caller, file));
  }
  if (!caller.is_checked_by_kernel) {
    if (changes_ownership && !may_change_ownership(caller, file, changes)) return make_error(ErrorCode::kNotPermitted);
    if (changes.mode) {
      if (!caller.may_act_as_owner(file)) return make_error(ErrorCode::kNotPermitted);
      changes.mode = restrict_setgid_bit(caller, file, changes.group_id.value_or(file.group_id()), *changes.mode);
    }
    if (changes.size && !is_open_for_writing) HLFS_TRY(check_access(caller, file, W_OK));
    HLFS_TRY(check_time_changes(caller, file, changes));
  }
  if (changes.size)
    changes.privilege_removal = std::max(changes.privilege_removal, get_removal_for_write(caller, file));
  return {};
}

}  // namespace hlfs
