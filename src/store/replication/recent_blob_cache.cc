#include "replication/recent_blob_cache.h"

namespace hlfs {

RecentBlobCache::Key RecentBlobCache::make_key(ShardId shard, const proto::BlobReference& blob) {
  return {shard, blob.id().term(), blob.id().sequence(), blob.checksum()};
}

void RecentBlobCache::insert_blob(ShardId shard, const proto::BlobReference& blob, Buffer content, Instant now) {
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = entries_.try_emplace(make_key(shard, blob), Entry{std::move(content), now + kLifetime});
  if (!is_new) return;
  insertion_order_.push_back(entry);
  used_bytes_ += entry->second.content.size();
  while (used_bytes_ > capacity_bytes_) remove_oldest_blob();
}

std::optional<Buffer> RecentBlobCache::find_blob(ShardId shard, const proto::BlobReference& blob) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(make_key(shard, blob));
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second.content);
}

void RecentBlobCache::remove_expired_blobs(Instant now) {
  const std::lock_guard lock(mutex_);
  while (!insertion_order_.empty() && insertion_order_.front()->second.expiry <= now) remove_oldest_blob();
}

void RecentBlobCache::remove_oldest_blob() {
  used_bytes_ -= insertion_order_.front()->second.content.size();
  entries_.erase(insertion_order_.front());
  insertion_order_.pop_front();
}

}  // namespace hlfs
