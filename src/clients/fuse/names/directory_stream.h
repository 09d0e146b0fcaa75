#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>

#include "client/client.h"

namespace hlfs {

// An open directory. Offsets are indexes into one snapshot, which starts with "." and "..".
class DirectoryStream {
 public:
  // Takes an entry and the offset of the next one. Returns false if the entry did not fit.
  using EntryConsumer = std::function<bool(const DirectoryEntry& entry, uint64_t next_offset)>;

  // The number of entries before the current offset to which seekdir can return within the same snapshot.
  static constexpr size_t kRetainedEntryCount = 1 << 17;
  // The first read fetches this many entries, so that a smaller listing survives failovers and slow readers.
  static constexpr size_t kPrefetchedEntryCount = 1 << 16;

  DirectoryStream(Client& client, FileId directory_id) : client_(client), directory_id_(directory_id) {}

  // Passes the entries from `offset` on to `consume_entry`: at least one, unless the directory ends there. Takes a new
  // snapshot for offset 0 and for an offset that is no longer retained. One call at a time.
  Task<Status> read_entries(uint64_t offset, EntryConsumer consume_entry);

 private:
  Task<Status> take_snapshot();
  Task<Status> prefetch_snapshot();
  Task<Status> read_page();
  uint64_t get_end_offset() const { return first_offset_ + entries_.size(); }

  Client& client_;
  FileId directory_id_;
  std::unique_ptr<DirectoryListing> listing_;  // Null before the first read and after the last page.
  std::deque<DirectoryEntry> entries_;
  uint64_t first_offset_ = 0;
};

}  // namespace hlfs
