#include "replication/blob_remover.h"

#include <algorithm>
#include <utility>

namespace hlfs {
namespace {

constexpr size_t kMaximumQueuedFileCount = 65536;
// The files that wait occupy at most this fraction of the free space outside the reserve.
constexpr uint64_t kFreeBytesPerQueuedByte = 16;

}  // namespace

void BlobRemover::start_removals() {
  const bool is_idle = is_disk_idle();
  if (files_.empty()) return;
  const size_t queue_limit = compute_queue_limit();
  const Instant overdue_time = context_.runtime.get_time() - context_.options.maximum_removal_delay;
  while (!files_.empty() && (files_.size() > queue_limit || files_.front().queue_time <= overdue_time)) {
    urgent_tasks_.spawn(remove_file(take_first_file()));
  }
  if (is_idle && idle_task_.empty()) idle_task_.spawn(remove_files_while_idle());
}

BlobKey BlobRemover::take_first_file() {
  const BlobKey id = files_.front().id;
  files_.pop_front();
  return id;
}

size_t BlobRemover::compute_queue_limit() const {
  const BlobSpace space = context_.disks.get_blob_space();
  uint64_t available_blob_count = space.available_bytes / BlobStore::kMaximumBytes;
  if (space.inode_count != 0) available_blob_count = std::min(available_blob_count, space.available_inode_count);
  return std::min(kMaximumQueuedFileCount, available_blob_count / kFreeBytesPerQueuedByte);
}

bool BlobRemover::is_disk_idle() {
  const Instant now = context_.runtime.get_time();
  uint64_t transfer_count = 0;
  for (size_t index = 0; index < context_.disks.get_disk_count(); ++index) {
    transfer_count += context_.disks.get_disk(index).get_blob_transfer_count();
  }
  if (std::exchange(observed_transfer_count_, transfer_count) != transfer_count) last_transfer_time_ = now;
  return last_transfer_time_ + context_.options.removal_idle_duration <= now;
}

Task<> BlobRemover::remove_files_while_idle() {
  while (!files_.empty() && is_disk_idle()) {
    const BlobKey id = take_first_file();
    if (!co_await store_.remove_blob_paced(id.to_id())) urgent_tasks_.spawn(remove_file(id));
  }
}

Task<> BlobRemover::remove_file(BlobKey id) {
  Backoff backoff(context_.runtime, 1s, 1min);
  while (!co_await store_.remove_blob(id.to_id())) co_await backoff.wait();
}

}  // namespace hlfs
