#include "fuse/permissions.h"

#include <sys/stat.h>
#include <unistd.h>

namespace hlfs {
namespace {

constexpr int kOwnerShift = 6;
constexpr int kGroupShift = 3;

bool is_granted(const Caller& caller, const Attributes& file, uint32_t access_mask) {
  const auto grants_access = [&](int shift) { return (file.mode() >> shift & access_mask) == access_mask; };
  if (caller.is_root()) {
    return (access_mask & X_OK) == 0 || is_directory(file) || (file.mode() & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
  }
  if (caller.user_id == file.user_id()) return grants_access(kOwnerShift);
  if (caller.are_groups_checked_by_kernel()) return grants_access(kGroupShift) || grants_access(0);
  const bool is_group_relevant = grants_access(kGroupShift) != grants_access(0);
  return grants_access(is_group_relevant && caller.is_in_group(file.group_id()) ? kGroupShift : 0);
}

uint32_t remove_privilege_bits(uint32_t mode) { return mode & ~((mode & S_IXGRP) != 0 ? S_ISUID | S_ISGID : S_ISUID); }

bool may_change_ownership(const Caller& caller, const Attributes& file, const AttributeChanges& changes) {
  if (caller.is_root()) return true;
  const uint32_t group_id = changes.group_id.value_or(file.group_id());
  return caller.user_id == file.user_id() && changes.user_id.value_or(file.user_id()) == file.user_id() &&
         (group_id == file.group_id() || caller.is_in_group(group_id));
}

Status authorize_time_changes(const Caller& caller, const Attributes& file, const AttributeChanges& changes) {
  if (caller.is_owner_or_root(file)) return {};
  if (changes.access_time || changes.modify_time) return make_error(ErrorCode::kNotPermitted);
  if (changes.size) return {};
  if (changes.sets_access_time_to_now != changes.sets_modify_time_to_now) return make_error(ErrorCode::kNotPermitted);
  return changes.sets_modify_time_to_now ? check_access(caller, file, W_OK) : Status();
}

}  // namespace

Status check_access(const Caller& caller, const Attributes& file, int access_mask) {
  if (!is_granted(caller, file, access_mask)) return make_error(ErrorCode::kAccessDenied);
  return {};
}

bool is_restricted_by_sticky_bit(const Caller& caller, const Attributes& directory) {
  return (directory.mode() & S_ISVTX) != 0 && !caller.is_owner_or_root(directory);
}

void assign_ownership(const Caller& caller, const Attributes& directory, NewFile& file) {
  file.user_id = caller.user_id;
  file.group_id = caller.group_id;
  if ((directory.mode() & S_ISGID) == 0) return;
  file.group_id = directory.group_id();
  if (file.type == proto::FILE_TYPE_DIRECTORY) {
    file.mode |= S_ISGID;
  } else if ((file.mode & S_ISGID) != 0 && !caller.is_root() && !caller.is_in_group(file.group_id)) {
    file.mode &= ~S_ISGID;
  }
}

uint32_t get_mode_after_write(const Caller& caller, const Attributes& file) {
  return caller.is_root() ? file.mode() : remove_privilege_bits(file.mode());
}

Status authorize_changes(const Caller& caller, const Attributes& file, bool is_open_for_writing,
                         AttributeChanges& changes) {
  const bool changes_ownership = changes.user_id || changes.group_id;
  if (changes_ownership && !may_change_ownership(caller, file, changes)) return make_error(ErrorCode::kNotPermitted);
  if (changes.mode && !caller.is_owner_or_root(file)) return make_error(ErrorCode::kNotPermitted);
  if (changes.size && !is_open_for_writing) HLFS_TRY(check_access(caller, file, W_OK));
  HLFS_TRY(authorize_time_changes(caller, file, changes));

  if (changes.mode) {
    if ((*changes.mode & S_ISGID) != 0 && !caller.is_root() && !caller.is_in_group(file.group_id())) {
      *changes.mode &= ~S_ISGID;
    }
    return {};
  }
  uint32_t mode = changes.size ? get_mode_after_write(caller, file) : file.mode();
  if (changes_ownership && !is_directory(file)) mode = remove_privilege_bits(mode);
  if (mode != file.mode()) changes.mode = mode;
  return {};
}

}  // namespace hlfs
