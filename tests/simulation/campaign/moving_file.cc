#include "simulation/campaign/moving_file.h"

#include "common/check.h"

namespace hlfs {

Task<Status> rename_only_file(Client& client, FileId directory_id) {
  HLFS_CO_TRY_ASSIGN(const std::vector<DirectoryEntry> entries, co_await client.list_directory(directory_id));
  HLFS_CHECK(entries.size() == 1, "the file has {} names", entries.size());
  const std::string name = std::to_string(client.get_runtime().generate_random() % 4);
  HLFS_CO_TRY(co_await client.rename({directory_id, entries[0].name}, {directory_id, name}));
  co_return Status();
}

Task<Status> remove_only_file(Client& client, FileId directory_id) {
  // A rename whose client gave up may still take effect.
  while (true) {
    HLFS_CO_TRY_ASSIGN(const std::vector<DirectoryEntry> entries, co_await client.list_directory(directory_id));
    const Status status = co_await client.unlink({directory_id, entries.at(0).name});
    if (!has_error(status, ErrorCode::kNotFound)) co_return status;
  }
}

}  // namespace hlfs
