#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "common/result.h"
#include "runtime/runtime.h"
#include "storage/disk.h"

namespace hlfs {

// Runs its argument on the protocol thread, as an event of the event loop. Called from other threads.
using PostFunction = std::function<void(Callback)>;

// Creates `directory` if necessary and locks it until the disk is destroyed. Fails with kBusy if it is locked already.
// The databases are RocksDB instances. The destructor waits for the running jobs; `post` must work until then.
Result<std::unique_ptr<Disk>> open_posix_disk(const std::filesystem::path& directory, PostFunction post);

}  // namespace hlfs
