// Selects the permissions and times of a copy. No user whom the source's permissions deny may read the copy, except
// through the group of a setgid directory or of a replaced file, which the target's owner has chosen.
#pragma once

#include "transfer/file_tree.h"

namespace hlfs {

inline constexpr const char* kAccessAclName = "system.posix_acl_access";
inline constexpr const char* kDefaultAclName = "system.posix_acl_default";
inline constexpr const char* kNfs4AclName = "system.nfs4_acl";

// Unlike umask(2), does not change the mask for other threads. Returns 077 without /proc.
uint32_t read_umask();

// Gives the group and others only the permissions that both have, so that any group may own the file.
uint32_t restrict_mode_for_any_group(uint32_t mode);

// Returns `mode` without the permissions that the value `acl` of system.posix_acl_access denies to any user of a class.
uint32_t restrict_mode_to_acl(uint32_t mode, std::string_view acl);
// The same for system.nfs4_acl. A truncated value leaves the group and others what its complete entries grant.
uint32_t restrict_mode_to_nfs4_acl(uint32_t mode, std::string_view acl);

enum class MetadataRule : uint8_t {
  kPreserve,  // The source's mode, times and hard links, as with cp -a.
  kWrite,     // As with cp: the umask applies, the times are new, and an existing target keeps its metadata.
  kArchive,   // Like kPreserve, with extended attributes, for root with the owner, and inheriting no group.
};

// If false, the `inherited_group_id` of make_copy_metadata has no effect.
bool depends_on_group(const Attributes& source);
std::optional<uint32_t> get_inherited_group(const Attributes& directory);

FileMetadata make_copy_metadata(const Attributes& source, std::optional<uint32_t> inherited_group_id, MetadataRule rule,
                                uint32_t umask);

// For a directory that is about to receive files, and gets `expected` after them: takes away what `expected` denies to
// others than the owner. Returns whether it has changed anything. If this user may not change the directory, fails only
// if that lets somebody read it who cannot read the source.
Result<bool> restrict_directory(FileTree& tree, const TreeDirectory& directory, const Attributes& current, bool has_acl,
                                const FileMetadata& expected);
bool contains_acl(const Xattrs& xattrs);

// Makes each later sync compare the content of the copy that has this extended attribute. No sync copies it.
inline constexpr const char* kComparisonXattr = "user.hlfs.compare_content";

// Returns the extended attributes that kArchive copies, and for a local file also its ACLs.
Result<Xattrs> read_archived_xattrs(FileTree& tree, const std::string& path, const TreeEntry& entry);
// Removes the ACLs, and any other namespace that the cluster or this user cannot store. Returns whether it had one.
bool remove_unsupported_xattrs(Xattrs& xattrs);

// For new content of the regular file `replaced`. A class that cannot read `source_mode` loses its permissions.
FileMetadata make_replacement_metadata(uint32_t source_mode, const Attributes& replaced, Xattrs xattrs);

}  // namespace hlfs
