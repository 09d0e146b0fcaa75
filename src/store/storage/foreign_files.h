// Keeps a server from adopting a directory in which it would overwrite or delete another program's files.
#pragma once

#include <string>

#include "storage/file_system.h"

namespace hlfs {

// Fails with kInvalidArgument if the file `path` exists and no server can have written it.
Status reject_foreign_file(FileSystem& files, const std::string& path);

// Fails with kInvalidArgument if one of the names that a data directory uses has other content.
Status reject_foreign_data_files(FileSystem& files);

}  // namespace hlfs
