#pragma once

#include <filesystem>
#include <memory>

#include "common/result.h"
#include "event_loop/event_loop.h"
#include "storage/disk.h"

namespace hlfs {

// Creates `directory` if necessary and locks it until the disk is destroyed. Fails with kBusy if it is locked already.
// The databases are RocksDB instances. The destructor waits for the running jobs. `loop` must outlive the disk.
Result<std::unique_ptr<Disk>> open_posix_disk(const std::filesystem::path& directory, EventLoop& loop);

// Returns a disk for blobs only, without blocking. A job must open its root, the absolute `directory`.
std::unique_ptr<Disk> create_posix_blob_disk(const std::filesystem::path& directory, EventLoop& loop);

}  // namespace hlfs
