#include "transfer/sync_comparison.h"

namespace hlfs {

bool has_modify_time(const Attributes& target, Timestamp modify_time) {
  // The change time, which no program can set, shows that a file system stores only seconds.
  return target.modify_time() == modify_time ||
         (Duration(target.change_time()) % 1s == 0s &&
          Duration(target.modify_time()) == std::chrono::floor<std::chrono::seconds>(Duration(modify_time)));
}

bool seems_unchanged(const Attributes& source, const Attributes& target) {
  return source.type() == target.type() && has_modify_time(target, source.modify_time()) &&
         source.symlink_target() == target.symlink_target() && source.device() == target.device() &&
         (!is_regular_file(source) || source.size() == target.size());
}

FileMetadata make_expected_metadata(Attributes source, const Xattrs& source_xattrs) {
  if (const auto acl = source_xattrs.find(kAccessAclName); acl != source_xattrs.end()) {
    source.set_mode(restrict_mode_to_acl(source.mode(), acl->second));
  }
  if (const auto acl = source_xattrs.find(kNfs4AclName); acl != source_xattrs.end()) {
    source.set_mode(restrict_mode_to_nfs4_acl(source.mode(), acl->second));
  }
  FileMetadata metadata = make_copy_metadata(source, std::nullopt, MetadataRule::kArchive, 0);
  metadata.xattrs = source_xattrs;
  remove_unsupported_xattrs(metadata.xattrs);
  return metadata;
}

bool select_metadata_changes(FileMetadata& expected, const Attributes& target, Xattrs target_xattrs) {
  const bool has_acl = contains_acl(target_xattrs);
  remove_unsupported_xattrs(target_xattrs);
  for (const auto& [name, value] : target_xattrs) {
    const auto found = expected.xattrs.find(name);
    if (found == expected.xattrs.end()) {
      expected.removed_xattr_names.push_back(name);
    } else if (found->second == value) {
      expected.xattrs.erase(found);
    }
  }
  // Linux has no mode for a symlink, and only root's copy sets its group.
  const bool has_group = expected.group_id.value_or(target.group_id()) == target.group_id() ||
                         (is_symlink(target) && !expected.requires_owner);
  return has_acl || !expected.xattrs.empty() || !expected.removed_xattr_names.empty() || !has_group ||
         expected.user_id.value_or(target.user_id()) != target.user_id() ||
         (expected.mode != target.mode() && !is_symlink(target)) ||
         (expected.times && !has_modify_time(target, expected.times->modify_time));
}

}  // namespace hlfs
