// The content of the blobs that a server's leaders have just stored. Blobs are written past the page cache, so the
// first read of a new file would otherwise queue behind the disk's writes.
#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <tuple>

#include "common/buffer.h"
#include "common/ids.h"
#include "common/time.h"
#include "proto/command.pb.h"

namespace hlfs {

// Evicts in FIFO order. Blobs are immutable, so nothing is invalidated. Thread-safe.
class RecentBlobCache {
 public:
  static constexpr Duration kLifetime = 30s;

  explicit RecentBlobCache(size_t capacity_bytes) : capacity_bytes_(capacity_bytes) {}

  void insert_blob(ShardId shard, const proto::BlobReference& blob, Buffer content, Instant now);
  std::optional<Buffer> find_blob(ShardId shard, const proto::BlobReference& blob) const;
  void remove_expired_blobs(Instant now);

 private:
  using Key = std::tuple<ShardId, uint64_t, uint64_t, uint32_t>;
  struct Entry {
    Buffer content;
    Instant expiry;
  };

  static Key make_key(ShardId shard, const proto::BlobReference& blob);
  void remove_oldest_blob();

  const size_t capacity_bytes_;
  mutable std::mutex mutex_;
  std::map<Key, Entry> entries_;
  std::deque<std::map<Key, Entry>::iterator> insertion_order_;
  size_t used_bytes_ = 0;
};

}  // namespace hlfs
