// Damaged and diverged state is renamed to PATH.quarantine-N, and deleted only once its group has other copies.
#pragma once

#include <string>

#include "storage/disk.h"

namespace hlfs {

// Renames the directory `path`, atomically and durably, after the jobs with that order key. Succeeds if it is missing.
Task<Status> quarantine_directory(Disk& disk, const std::string& path);

// Deletes every directory to which quarantine_directory() has renamed `path`, after the jobs with `order_key`.
Task<Status> remove_quarantined_directories(Disk& disk, const std::string& path, std::string order_key);

}  // namespace hlfs
