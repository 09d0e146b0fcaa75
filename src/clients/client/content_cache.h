#pragma once

#include <compare>
#include <list>
#include <map>
#include <memory>

#include "client/buffer_list.h"
#include "client/session.h"

namespace hlfs {

struct FileContent {
  Buffer data;
  Attributes attributes;  // Of the same instant as the data.
};

// Reads up to kTransferBlockBytes from the file's home.
Task<Result<FileContent>> fetch_content(Session& session, FileId file_id, uint64_t offset, size_t length);

// Byte ranges of file content by (file id, data_version), evicted in LRU order. A version's content never changes,
// so nothing is invalidated. Concurrent readers of a range share one transfer.
class ContentCache {
 public:
  explicit ContentCache(Session& session) : session_(session) {}

  void insert_whole_file(const Attributes& attributes, Buffer content);
  // Returns [begin, end) of the version that `attributes` describe, in order; the range lies within the file. Returns
  // nullopt if the home no longer has that version. Also starts to fetch up to `readahead_bytes` after `end`.
  Task<Result<std::optional<BufferList>>> read_range(const Attributes& attributes, uint64_t begin, uint64_t end,
                                                     uint64_t readahead_bytes);

 private:
  struct Key {
    uint64_t file_id;
    uint64_t data_version;
    uint64_t offset;

    auto operator<=>(const Key&) const = default;
  };
  struct Segment {
    Key key;
    uint64_t length;
    Future<Result<std::optional<Buffer>>> data;  // nullopt if the version is outdated.
    std::list<Key>::iterator lru_position;       // Valid once `data` is ready.
    uint64_t read_bytes = 0;
  };

  Segment* find_segment(const Key& key);
  Segment get_or_fetch_segment(Key key, uint64_t end);
  void start_readahead(Key key, uint64_t end, uint64_t file_size);
  Task<> fetch_segment(Segment segment);
  void record_read(const Key& key, uint64_t byte_count, const Attributes& file);
  void remove_segment(const Key& key);
  void complete_segment(const Key& key, Buffer data);

  Session& session_;
  std::map<Key, Segment> segments_;  // Disjoint within a version. Includes the transfers in progress.
  std::list<Key> lru_keys_;          // The complete segments, most recently used last.
  size_t cached_bytes_ = 0;
  size_t fetching_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace hlfs
