// The kernel writes back whole pages, also the bytes that another mount has changed meanwhile. A page's base is its
// content without the stores through mappings, so the difference is exactly what must be written.
#pragma once

#include <array>
#include <bitset>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/buffer.h"

namespace hlfs {

// [begin, end).
struct ByteRange {
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;
};

size_t get_page_size();

// The bases of the pages of one file that the kernel may have cached. Performs no I/O.
class PageBases {
  static constexpr size_t kChunkPageCount = 64;

  struct Chunk : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    std::bitset<kChunkPageCount> has_base;
    std::bitset<kChunkPageCount> is_evicted;
    std::bitset<kChunkPageCount> may_be_cached;
    std::bitset<kChunkPageCount> has_checksum;
    // What identifies an evicted base: its checksum, or else the `foreign_count` of the write that outdated that.
    std::array<uint32_t, kChunkPageCount> tags;
    std::unique_ptr<std::array<Buffer, kChunkPageCount>> pages;  // A short one continues with zeros.
    size_t byte_count = 0;                                       // Its part of Budget::byte_count.
    uint64_t sequence = 0;                                       // Of its latest change.
  };

 public:
  // Shared by the files of a mount. Beyond it, the least recently changed bases are evicted: only a checksum remains.
  struct Budget {
    size_t maximum_bytes = 0;
    size_t byte_count = 0;
    boost::intrusive::list<Chunk, boost::intrusive::constant_time_size<false>> chunks;
  };

  explicit PageBases(Budget& budget) : budget_(budget) {}
  PageBases(const PageBases&) = delete;
  PageBases& operator=(const PageBases&) = delete;
  ~PageBases() { clear(); }

  // The kernel has filled the pages of `range` with `data`, followed by zeros.
  void record_read(ByteRange range, const Buffer& data);
  // The kernel has sent `data` from its pages. Those include the first `foreign_count` changes of other mounts.
  void record_write(uint64_t offset, const Buffer& data, uint32_t foreign_count = 0);
  // The same for pages that may have been read again without `data`, and that the caller drops. They keep their bases:
  // the former bytes would otherwise count as stores, and undo the write.
  void record_uncertain_write(uint64_t offset, const Buffer& data, uint32_t foreign_count);
  uint64_t get_sequence() const { return sequence_; }
  // The kernel has dropped the pages that overlap `range`, after get_sequence() returned `sequence`. Their bases stay,
  // because fuse_writepage_locked writes back a copy, which can arrive later.
  void record_drop(ByteRange range, uint64_t sequence);
  void clear();

  // Returns the smallest range with all pages that overlap `range` and may be cached.
  std::optional<ByteRange> find_cached_pages(ByteRange range);
  // Returns the runs of those pages. None crosses a chunk, so one retrieval can return each.
  std::vector<ByteRange> list_cached_runs(ByteRange range);
  // Returns the range to pass to restore_pages() if a page that overlaps `range` is evicted.
  std::optional<ByteRange> find_evicted_chunks(ByteRange range) const;
  // Restores the evicted bases that equal `data`, the content of `range` after `foreign_count` changes of other mounts.
  void restore_pages(ByteRange range, const Buffer& data, uint32_t foreign_count = 0);
  // Whether `page`, which starts at `offset`, is known to have no stores.
  bool equals_base(uint64_t offset, const Buffer& page) const;
  // Returns the byte mask of the stores in `data`, which starts at a page, or nothing if a base is evicted.
  std::optional<std::string> find_stores(uint64_t offset, const Buffer& data) const;

 private:
  const Chunk* find_chunk_with_base(uint64_t page_index) const;
  // Calls visit_page(chunk, page_index) for the pages that overlap `range` and have a chunk.
  void visit_pages(ByteRange range, auto visit_page);
  void set_base(uint64_t page_index, Buffer base);
  void update_budget(Chunk& chunk);
  void evict_chunks();

  Budget& budget_;
  std::map<uint64_t, Chunk> chunks_;
  uint64_t sequence_ = 0;
};

}  // namespace hlfs
