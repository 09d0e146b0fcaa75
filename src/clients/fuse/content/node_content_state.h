#pragma once

#include <cstdint>
#include <optional>

#include "fuse/content/size_bounds.h"

namespace hlfs {

class SizeUpdater;

// The content that a node's pages may hold, also while the file is closed.
struct CachedVersion {
  uint64_t data_version = 0;
  bool is_older_content_dropped = false;
};

// The part of a Node that belongs to OpenFileTable.
struct NodeContentState {
  uint32_t handle_count = 0;
  bool may_have_pages = false;  // Since the first open that uses the page cache.
  std::optional<CachedVersion> cached_version;
  SizeBounds size_bounds;
  SizeUpdater* size_updater = nullptr;  // While the file is open.
};

}  // namespace hlfs
