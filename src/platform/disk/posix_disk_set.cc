#include "disk/posix_disk_set.h"

#include <algorithm>
#include <filesystem>

#include "disk/posix_disk.h"

namespace hlfs {
namespace {

namespace fs = std::filesystem;

// Does not resolve symlinks, which could block on a failed disk. The result has no trailing slash.
Result<fs::path> normalize_path(const std::string& directory) {
  std::error_code code;
  const fs::path path = fs::absolute(directory, code);
  if (code) return make_system_error(code.value(), fmt::format("cannot resolve the directory '{}'", directory));
  return (path.lexically_normal() / "").parent_path();
}

Status check_separate(const fs::path& first, const fs::path& second) {
  if (first == second)
    return make_error(ErrorCode::kInvalidArgument, "the directory {} is given twice", first.string());
  const auto [first_rest, second_rest] = std::ranges::mismatch(first, second);
  if (first_rest != first.end() && second_rest != second.end()) return {};
  return make_error(ErrorCode::kInvalidArgument, "one of the directories {} and {} contains the other", first.string(),
                    second.string());
}

}  // namespace

Result<std::unique_ptr<PosixDiskSet>> PosixDiskSet::open(const std::string& data_directory,
                                                         const std::vector<std::string>& blob_directories,
                                                         EventLoop& loop) {
  if (blob_directories.size() > DiskSet::kMaximumBlobDiskCount) {
    return make_error(ErrorCode::kInvalidArgument, "{} blob directories exceed the maximum of {}",
                      blob_directories.size(), DiskSet::kMaximumBlobDiskCount);
  }
  std::unique_ptr<PosixDiskSet> disks(new PosixDiskSet());
  std::vector<DiskSet::BlobDirectoryDisk> blob_disks;
  HLFS_TRY_ASSIGN(const fs::path data_path, normalize_path(data_directory));
  for (const std::string& directory : blob_directories) {
    HLFS_TRY_ASSIGN(const fs::path path, normalize_path(directory));
    HLFS_TRY(check_separate(data_path, path));
    for (const DiskSet::BlobDirectoryDisk& other : blob_disks) HLFS_TRY(check_separate(other.path, path));
    blob_disks.push_back({path, disks->blob_disks_.emplace_back(create_posix_blob_disk(path, loop)).get()});
  }
  HLFS_TRY_ASSIGN(disks->primary_, open_posix_disk(data_directory, loop));
  disks->set_.emplace(loop, *disks->primary_, blob_disks);
  return disks;
}

Task<bool> PosixDiskSet::close_set(Runtime& runtime) {
  set_.reset();
  const Instant deadline = runtime.get_time() + 3s;
  while (std::ranges::any_of(blob_disks_, &Disk::has_jobs) && runtime.get_time() < deadline) {
    co_await sleep_for(runtime, 5ms);
  }
  // A thread that waits for a disk keeps all descriptors open after the exit, and so the locks of the directories.
  primary_.reset();
  std::erase_if(blob_disks_, [](const auto& disk) { return !disk->has_jobs(); });
  const bool are_all_closed = blob_disks_.empty();
  co_return are_all_closed;
}

}  // namespace hlfs
