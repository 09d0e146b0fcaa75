#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string_view>

#include "common/result.h"
#include "disk/chunk_scheduler.h"
#include "storage/file_system.h"

namespace hlfs {

// Does not block: the result is usable after its open_root(), which fails with kBusy if `directory` is locked.
// `directory` is absolute. Large writes to new files go through `scheduler`.
std::unique_ptr<FileSystem> create_posix_file_system(std::filesystem::path directory,
                                                     std::shared_ptr<ChunkScheduler> scheduler);

// `file` must belong to a file system of create_posix_file_system().
int get_descriptor(const File& file);

// Fills `chunk` with the bytes from `position` on of the concatenation of `parts`. Returns the used whole blocks,
// padded with zeros.
std::string_view fill_chunk(std::span<char> chunk, std::span<const std::string_view> parts, size_t position);

// Returns memory with the alignment that O_DIRECT requires.
std::shared_ptr<char> allocate_blocks(size_t size);

}  // namespace hlfs
