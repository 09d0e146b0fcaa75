#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "client/open_file.h"
#include "fuse/node_table.h"

namespace hlfs {

// An open file description of the kernel.
struct FileHandle {
  Node& node;
  std::unique_ptr<OpenFile> file;
  Instant validated_at;  // When the file's size was last requested from its home.
  bool is_writable = false;
  bool bypasses_page_cache = false;
  bool has_read = false;
  bool keeps_page_cache = false;
  bool needs_flush = false;  // Whether close(2) sends a request.
  // Set until the first request on this handle proves that the open has dropped the pages of older versions.
  std::optional<uint64_t> unconfirmed_data_version;

  // A read-only descriptor that bypasses the page cache still fills it through a mapping.
  bool may_cache_pages() const { return !bypasses_page_cache || !is_writable; }
};

}  // namespace hlfs
