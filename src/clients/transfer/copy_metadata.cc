#include "transfer/copy_metadata.h"

#include <endian.h>
#include <fcntl.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <cstring>

#include "client/xattr_names.h"

namespace hlfs {
namespace {

constexpr int kGroupShift = 3;
// XFS also lists and accepts its ACLs under such names.
constexpr std::string_view kXfsAclPrefix = "trusted.SGI_";

bool has_group_permissions(const Attributes& file) { return restrict_mode_for_any_group(file.mode()) != file.mode(); }

// Empty if `current` needs no restriction. The owner can always list the result.
std::optional<FileMetadata> make_interim_metadata(const FileMetadata& expected, const Attributes& current,
                                                  bool has_acl) {
  // Unlike the other bits, the sticky bit denies.
  const uint32_t mode =
      (current.mode() & (expected.mode | S_IRWXU | S_ISUID | S_ISGID | S_ISVTX)) | (expected.mode & S_ISVTX);
  const bool has_owner = expected.user_id.value_or(current.user_id()) == current.user_id() &&
                         expected.group_id.value_or(current.group_id()) == current.group_id();
  const bool is_private = (mode & (S_IRWXG | S_IRWXO)) == 0 && current.user_id() == geteuid();
  const bool removes_acl = has_acl && expected.acl_removal != AclRemoval::kNone;
  if (mode == current.mode() && (has_owner || is_private) && !removes_acl) return std::nullopt;
  return FileMetadata{.mode = mode | S_IRUSR | S_IXUSR,
                      .user_id = expected.user_id,
                      .group_id = expected.group_id,
                      .requires_owner = expected.requires_owner,
                      .acl_removal = expected.acl_removal};
}

}  // namespace

uint32_t read_umask() {
  constexpr std::string_view kLabel = "\nUmask:\t";
  const FileDescriptor descriptor(open("/proc/thread-self/status", O_RDONLY | O_CLOEXEC));
  const Buffer status = read_descriptor(descriptor.get_value(), 256).value_or(Buffer());
  const std::string_view text = status.get_view();
  uint32_t mask = S_IRWXG | S_IRWXO;
  if (const size_t offset = text.find(kLabel); offset != std::string_view::npos) {
    std::from_chars(text.data() + offset + kLabel.size(), text.data() + text.size(), mask, 8);
  }
  return mask;
}

uint32_t restrict_mode_for_any_group(uint32_t mode) {
  const uint32_t common_bits = mode & mode >> kGroupShift & S_IRWXO;
  return (mode & ~(S_IRWXG | S_IRWXO)) | common_bits << kGroupShift | common_bits;
}

uint32_t restrict_mode_to_acl(uint32_t mode, std::string_view acl) {
  const uint32_t mask = mode >> kGroupShift & S_IRWXO;
  uint32_t group_bits = mask;
  uint32_t other_bits = mode & S_IRWXO;
  posix_acl_xattr_entry entry{};
  for (size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof(entry) <= acl.size(); offset += sizeof(entry)) {
    std::memcpy(&entry, acl.data() + offset, sizeof(entry));
    const uint16_t tag = le16toh(entry.e_tag);
    const uint32_t bits = le16toh(entry.e_perm) & mask;
    if (tag == ACL_USER || tag == ACL_GROUP_OBJ) group_bits &= bits;
    if (tag == ACL_USER || tag == ACL_GROUP) other_bits &= bits;
  }
  return (mode & ~(S_IRWXG | S_IRWXO)) | group_bits << kGroupShift | other_bits;
}

// The value is the XDR array of RFC 7530: a count, and for each entry a type, flags, an access mask and a principal.
// The first entry that names a permission decides it, and any user may be one whom a denying entry names.
uint32_t restrict_mode_to_nfs4_acl(uint32_t mode, std::string_view acl) {
  constexpr uint32_t kAllowType = 0, kDenyType = 1, kInheritOnlyFlag = 0x8;
  constexpr uint32_t kReadMask = 0x1, kWriteMask = 0x2, kExecuteMask = 0x20;
  std::array<uint32_t, 4> fields{};
  if (acl.size() <= sizeof(uint32_t)) return mode;
  uint32_t allowed_bits = 0;
  uint32_t denied_bits = 0;
  for (size_t offset = sizeof(uint32_t); offset + sizeof(fields) <= acl.size();) {
    std::memcpy(fields.data(), acl.data() + offset, sizeof(fields));
    for (uint32_t& field : fields) field = be32toh(field);
    const auto [type, flags, mask, length] = fields;
    const std::string_view principal = acl.substr(offset + sizeof(fields), length);
    offset += sizeof(fields) + (size_t{length} + 3) / 4 * 4;
    if ((flags & kInheritOnlyFlag) != 0 || principal == "OWNER@") continue;
    const uint32_t other_bits = ((mask & kReadMask) != 0 ? S_IROTH : 0) | ((mask & kWriteMask) != 0 ? S_IWOTH : 0) |
                                ((mask & kExecuteMask) != 0 ? S_IXOTH : 0);
    const uint32_t bits = other_bits << kGroupShift | (principal == "GROUP@" ? 0 : other_bits);
    if (type == kDenyType) denied_bits |= bits;
    if (type == kAllowType && (principal == "GROUP@" || principal == "EVERYONE@")) allowed_bits |= bits & ~denied_bits;
  }
  return mode & (allowed_bits | ~(S_IRWXG | S_IRWXO));
}

bool depends_on_group(const Attributes& source) {
  return (source.mode() & S_ISGID) != 0 || (source.group_id() != getegid() && has_group_permissions(source));
}

std::optional<uint32_t> get_inherited_group(const Attributes& directory) {
  return (directory.mode() & S_ISGID) != 0 ? std::optional(directory.group_id()) : std::nullopt;
}

FileMetadata make_copy_metadata(const Attributes& source, std::optional<uint32_t> inherited_group_id, MetadataRule rule,
                                uint32_t umask) {
  FileMetadata metadata{.mode = source.mode()};
  if (rule != MetadataRule::kWrite) {
    metadata.times = FileTimes{source.access_time(), source.modify_time()};
  } else if (!is_symlink(source)) {
    metadata.mode = (source.mode() | (is_directory(source) ? S_IRWXU : S_IRUSR | S_IWUSR)) & 01777 & ~umask;
  }
  // An inherited ACL grants at most the group's permissions.
  if (rule != MetadataRule::kWrite) {
    metadata.acl_removal = AclRemoval::kAll;
  } else if ((metadata.mode >> kGroupShift & ~source.mode() & S_IRWXO) != 0) {
    metadata.acl_removal = AclRemoval::kAccess;
  }
  if (rule == MetadataRule::kArchive && geteuid() == 0) {
    metadata.user_id = source.user_id();
    metadata.group_id = source.group_id();
    metadata.requires_owner = true;
    return metadata;
  }
  if (rule == MetadataRule::kArchive) {  // The result must not depend on the target, whose directories change.
    inherited_group_id.reset();
    metadata.group_id = group_member(source.group_id()) != 0 ? source.group_id() : getegid();
  }
  if (!inherited_group_id && source.group_id() != getegid() && has_group_permissions(source)) {
    if (geteuid() == 0 || group_member(source.group_id()) != 0) {
      metadata.group_id = source.group_id();
    } else {
      metadata.mode = restrict_mode_for_any_group(metadata.mode);
    }
  }
  if (is_directory(source)) {
    if (inherited_group_id) metadata.mode |= S_ISGID;
    return metadata;
  }
  // The copy belongs to this process's user, who must not become the target of another user's setuid program.
  if (source.user_id() != geteuid()) metadata.mode &= ~S_ISUID;
  if (source.group_id() != getegid() || inherited_group_id.value_or(getegid()) != getegid()) metadata.mode &= ~S_ISGID;
  return metadata;
}

Result<bool> restrict_directory(FileTree& tree, const TreeDirectory& directory, const Attributes& current, bool has_acl,
                                const FileMetadata& expected) {
  const std::optional<FileMetadata> interim = make_interim_metadata(expected, current, has_acl);
  if (!interim) return false;
  const Status status = tree.set_directory_metadata(directory, *interim);
  if (!has_error(status, ErrorCode::kNotPermitted)) return status.map([] { return true; });
  constexpr uint32_t kReadBits = S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH;
  const bool has_group = expected.group_id.value_or(current.group_id()) == current.group_id() && !has_acl;
  const uint32_t allowed_mode = has_group ? expected.mode : restrict_mode_for_any_group(expected.mode);
  if (((has_acl ? kReadBits : current.mode()) & kReadBits & ~allowed_mode) == 0) return false;
  return make_error(ErrorCode::kNotPermitted,
                    "nothing is copied into this directory, because it is more accessible than its source, and this "
                    "user cannot change that");
}

bool contains_acl(const Xattrs& xattrs) { return xattrs.contains(kAccessAclName) || xattrs.contains(kDefaultAclName); }

Result<Xattrs> read_archived_xattrs(FileTree& tree, const std::string& path, const TreeEntry& entry) {
  const bool has_xattr_type = is_regular_file(entry.attributes) || is_directory(entry.attributes);
  return has_xattr_type && tree.may_have_xattrs(entry) ? tree.read_xattrs(path) : Xattrs();
}

bool remove_unsupported_xattrs(Xattrs& xattrs) {
  const auto is_unsupported = [](const auto& xattr) {
    if (xattr.first.starts_with(kXfsAclPrefix)) return true;
    return !xattr.first.starts_with(kUserPrefix) && !(xattr.first.starts_with(kTrustedPrefix) && geteuid() == 0);
  };
  xattrs.erase(kComparisonXattr);
  return std::erase_if(xattrs, is_unsupported) > 0;
}

FileMetadata make_replacement_metadata(uint32_t source_mode, const Attributes& replaced, Xattrs xattrs) {
  uint32_t mode = replaced.mode() & ACCESSPERMS;
  if ((source_mode & S_IRGRP) == 0) mode &= ~S_IRWXG;
  if ((source_mode & S_IROTH) == 0) mode &= ~S_IRWXO;
  return {.mode = mode,
          .user_id = replaced.user_id(),
          .group_id = replaced.group_id(),
          .xattrs = std::move(xattrs),
          .acl_removal = AclRemoval::kAccess};
}

}  // namespace hlfs
