#include "fuse/content/page_bases.h"

#include <unistd.h>

#include <ranges>

#include "common/byte_mask.h"
#include "common/check.h"
#include "common/checksum.h"

namespace hlfs {
namespace {

uint64_t get_end_page_index(ByteRange range) { return range.end == 0 ? 0 : (range.end - 1) / get_page_size() + 1; }

auto list_page_indexes(ByteRange range) {
  return std::views::iota(range.begin / get_page_size(), get_end_page_index(range));
}

uint32_t compute_page_checksum(const Buffer& page) {
  return compute_crc32c(std::string(get_page_size() - page.size(), '\0'), compute_crc32c(page.get_view()));
}

Buffer slice_page(const Buffer& data, uint64_t data_offset, uint64_t page_index) {
  HLFS_CHECK(page_index * get_page_size() >= data_offset, "offset={} is not aligned to a page", data_offset);
  return data.get_slice(page_index * get_page_size() - data_offset, get_page_size());
}

}  // namespace

size_t get_page_size() {
  static const size_t kPageSize = sysconf(_SC_PAGESIZE);
  return kPageSize;
}

const PageBases::Chunk* PageBases::find_chunk_with_base(uint64_t page_index) const {
  const auto found = chunks_.find(page_index / kChunkPageCount);
  return found != chunks_.end() && found->second.has_base[page_index % kChunkPageCount] ? &found->second : nullptr;
}

void PageBases::set_base(uint64_t page_index, Buffer base) {
  Chunk& chunk = chunks_[page_index / kChunkPageCount];
  if (!chunk.pages) chunk.pages = std::make_unique<std::array<Buffer, kChunkPageCount>>();
  (*chunk.pages)[page_index % kChunkPageCount] = std::move(base);
  chunk.has_base.set(page_index % kChunkPageCount);
  chunk.may_be_cached.set(page_index % kChunkPageCount);
  chunk.is_evicted.reset(page_index % kChunkPageCount);
  chunk.sequence = ++sequence_;
  chunk.unlink();
  budget_.chunks.push_back(chunk);
  update_budget(chunk);
}

void PageBases::update_budget(Chunk& chunk) {
  const size_t page_count = (chunk.has_base & ~chunk.is_evicted).count();
  budget_.byte_count -= chunk.byte_count;
  chunk.byte_count = page_count == 0 ? 0 : sizeof(*chunk.pages) + page_count * get_page_size();
  budget_.byte_count += chunk.byte_count;
  if (page_count != 0) return;
  chunk.pages.reset();
  chunk.unlink();
}

void PageBases::evict_chunks() {
  while (budget_.byte_count > budget_.maximum_bytes) {
    Chunk& chunk = budget_.chunks.front();
    for (size_t index = 0; index < kChunkPageCount; ++index) {
      if (!chunk.has_base[index] || chunk.is_evicted[index]) continue;
      chunk.has_checksum.set(index);
      chunk.tags[index] = compute_page_checksum((*chunk.pages)[index]);
    }
    chunk.is_evicted = chunk.has_base;
    update_budget(chunk);
  }
}

void PageBases::record_read(ByteRange range, const Buffer& data) {
  for (const uint64_t index : list_page_indexes(range)) set_base(index, slice_page(data, range.begin, index));
  evict_chunks();
}

void PageBases::record_write(uint64_t offset, const Buffer& data, uint32_t foreign_count) {
  for (const uint64_t index : list_page_indexes({offset, offset + data.size()})) {
    const uint64_t begin = std::max(offset, index * get_page_size());
    const Buffer piece = data.get_slice(begin - offset, get_page_size() - begin % get_page_size());
    if (piece.size() == get_page_size()) {
      set_base(index, piece);
    } else if (const Chunk* chunk = find_chunk_with_base(index); chunk == nullptr) {
      continue;  // The kernel reads the page before it maps it.
    } else if (chunk->is_evicted[index % kChunkPageCount]) {
      if (!chunk->has_checksum[index % kChunkPageCount]) continue;
      chunks_[index / kChunkPageCount].has_checksum.reset(index % kChunkPageCount);
      chunks_[index / kChunkPageCount].tags[index % kChunkPageCount] = foreign_count;
    } else {
      std::string page((*chunk->pages)[index % kChunkPageCount].get_view());
      page.resize(get_page_size());
      page.replace(begin % get_page_size(), piece.size(), piece.get_view());
      set_base(index, Buffer(std::move(page)));
    }
  }
  evict_chunks();
}

void PageBases::record_uncertain_write(uint64_t offset, const Buffer& data, uint32_t foreign_count) {
  for (const uint64_t index : list_page_indexes({offset, offset + data.size()})) {
    const Chunk* chunk = find_chunk_with_base(index);
    if (chunk != nullptr && !chunk->is_evicted[index % kChunkPageCount]) {
      set_base(index, (*chunk->pages)[index % kChunkPageCount]);
    } else {
      const uint64_t begin = std::max(offset, index * get_page_size());
      record_write(begin, data.get_slice(begin - offset, get_page_size() - begin % get_page_size()), foreign_count);
    }
  }
}

void PageBases::visit_pages(ByteRange range, auto visit_page) {
  const uint64_t first_index = range.begin / get_page_size();
  const uint64_t end_index = get_end_page_index(range);
  for (auto chunk = chunks_.lower_bound(first_index / kChunkPageCount);
       chunk != chunks_.end() && chunk->first * kChunkPageCount < end_index; ++chunk) {
    const uint64_t end = std::min(end_index, (chunk->first + 1) * kChunkPageCount);
    for (uint64_t index = std::max(first_index, chunk->first * kChunkPageCount); index < end; ++index) {
      visit_page(chunk->second, index);
    }
  }
}

void PageBases::record_drop(ByteRange range, uint64_t sequence) {
  visit_pages(range, [sequence](Chunk& chunk, uint64_t index) {
    if (chunk.sequence <= sequence) chunk.may_be_cached.reset(index % kChunkPageCount);
  });
}

void PageBases::clear() {
  for (const auto& [index, chunk] : chunks_) budget_.byte_count -= chunk.byte_count;
  chunks_.clear();
}

std::optional<ByteRange> PageBases::find_cached_pages(ByteRange range) {
  std::optional<ByteRange> result;
  visit_pages(range, [&](const Chunk& chunk, uint64_t index) {
    if (!chunk.may_be_cached[index % kChunkPageCount]) return;
    result = {result ? result->begin : index * get_page_size(), (index + 1) * get_page_size()};
  });
  return result;
}

std::vector<ByteRange> PageBases::list_cached_runs(ByteRange range) {
  std::vector<ByteRange> runs;
  visit_pages(range, [&](const Chunk& chunk, uint64_t index) {
    if (!chunk.may_be_cached[index % kChunkPageCount]) return;
    const uint64_t offset = index * get_page_size();
    if (runs.empty() || runs.back().end != offset || index % kChunkPageCount == 0) runs.push_back({offset, offset});
    runs.back().end += get_page_size();
  });
  return runs;
}

std::optional<ByteRange> PageBases::find_evicted_chunks(ByteRange range) const {
  const uint64_t chunk_bytes = kChunkPageCount * get_page_size();
  for (const uint64_t index : list_page_indexes(range)) {
    const Chunk* chunk = find_chunk_with_base(index);
    if (chunk == nullptr || !chunk->is_evicted[index % kChunkPageCount]) continue;
    return ByteRange{range.begin / chunk_bytes * chunk_bytes,
                     (range.end + chunk_bytes - 1) / chunk_bytes * chunk_bytes};
  }
  return std::nullopt;
}

void PageBases::restore_pages(ByteRange range, const Buffer& data, uint32_t foreign_count) {
  for (const uint64_t index : list_page_indexes(range)) {
    const Chunk* chunk = find_chunk_with_base(index);
    if (chunk == nullptr || !chunk->is_evicted[index % kChunkPageCount]) continue;
    const Buffer page = slice_page(data, range.begin, index);
    const uint32_t tag = chunk->has_checksum[index % kChunkPageCount] ? compute_page_checksum(page) : foreign_count;
    if (tag == chunk->tags[index % kChunkPageCount]) set_base(index, page);
  }
}

bool PageBases::equals_base(uint64_t offset, const Buffer& page) const {
  const Chunk* chunk = find_chunk_with_base(offset / get_page_size());
  const size_t index = offset / get_page_size() % kChunkPageCount;
  if (chunk == nullptr || chunk->is_evicted[index]) return false;
  const std::string_view base = (*chunk->pages)[index].get_view().substr(0, page.size());
  return page.get_view().starts_with(base) && page.get_view().find_first_not_of('\0', base.size()) == std::string::npos;
}

std::optional<std::string> PageBases::find_stores(uint64_t offset, const Buffer& data) const {
  std::string mask;
  for (const uint64_t index : list_page_indexes({offset, offset + data.size()})) {
    const Buffer page = slice_page(data, offset, index);
    if (const Chunk* chunk = find_chunk_with_base(index); chunk == nullptr) {
      mask.append(get_mask_size(page.size()), '\xff');
    } else if (chunk->is_evicted[index % kChunkPageCount]) {
      return std::nullopt;
    } else {
      mask += compute_difference_mask((*chunk->pages)[index % kChunkPageCount].get_view(), page.get_view());
    }
  }
  return mask;
}

}  // namespace hlfs
