#include "fuse/names/directory_stream.h"

#include <algorithm>
#include <iterator>

namespace hlfs {

Task<Status> DirectoryStream::read_entries(uint64_t offset, EntryConsumer consume_entry) {
  if (offset == 0 || offset < first_offset_ || entries_.empty()) HLFS_CO_TRY(co_await take_snapshot());
  while (listing_ && get_end_offset() <= offset) {
    for (; entries_.size() > kRetainedEntryCount; ++first_offset_) entries_.pop_front();
    HLFS_CO_TRY(co_await read_page());
  }
  while (offset < get_end_offset() && consume_entry(entries_[offset - first_offset_], offset + 1)) ++offset;
  co_return {};
}

// No entry has been returned yet, so a snapshot that is lost here can be replaced.
Task<Status> DirectoryStream::take_snapshot() {
  constexpr int kMaximumAttemptCount = 8;
  Status status;
  for (int attempt = 0; attempt < kMaximumAttemptCount; ++attempt) {
    status = co_await prefetch_snapshot();
    if (!has_error(status, ErrorCode::kSnapshotExpired)) break;
  }
  co_return status;
}

Task<Status> DirectoryStream::prefetch_snapshot() {
  HLFS_CO_TRY_ASSIGN(listing_, co_await client_.open_listing(directory_id_));
  first_offset_ = 0;
  entries_ = {{".", directory_id_, proto::FILE_TYPE_DIRECTORY},
              {"..", FileId{listing_->get_attributes().parent_id()}, proto::FILE_TYPE_DIRECTORY}};
  while (listing_ && entries_.size() < kPrefetchedEntryCount) HLFS_CO_TRY(co_await read_page());
  co_return {};
}

Task<Status> DirectoryStream::read_page() {
  HLFS_CO_TRY_ASSIGN(std::vector<DirectoryEntry> page, co_await listing_->read_page());
  if (page.empty()) listing_.reset();
  std::ranges::move(page, std::back_inserter(entries_));
  co_return {};
}

}  // namespace hlfs
