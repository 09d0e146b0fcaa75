// Changes the metadata of a local file through its descriptor, so that no symlink can redirect the change.
#pragma once

#include <cerrno>

#include "transfer/file_tree.h"

namespace hlfs {

inline Status check_call(int64_t result, std::string_view call_name) {
  if (result < 0) return make_system_error(errno, call_name);
  return {};
}

// `descriptor` is no symlink. It may have O_PATH, which needs /proc. At no step does the file grant a permission that
// both its old and its new metadata deny. If the group cannot be set, the mode is restricted for the actual group.
Status set_local_metadata(int descriptor, const FileMetadata& metadata);

// Gives the owner all permissions. Returns false if that fails.
bool add_owner_access(int descriptor);

// The parameters are those of fstatat.
Status set_symlink_metadata(int directory_descriptor, const std::string& name, const FileMetadata& metadata);

}  // namespace hlfs
