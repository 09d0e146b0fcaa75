// For a directory with one file, which renames keep moving between shards.
#pragma once

#include "client/client.h"

namespace hlfs {

Task<Status> rename_only_file(Client& client, FileId directory_id);
Task<Status> remove_only_file(Client& client, FileId directory_id);

}  // namespace hlfs
