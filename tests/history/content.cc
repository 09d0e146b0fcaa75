#include "history/content.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/container_hash/hash.hpp>

namespace hlfs::history {
namespace {

char generate_byte(uint64_t seed, uint64_t index) {
  uint64_t value = (seed * 0x9e3779b97f4a7c15) + index;
  value = (value ^ (value >> 29)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 32)) * 0x94d049bb133111eb;
  return static_cast<char>((value >> 56) | 1);
}

}  // namespace

std::string generate_content(uint64_t seed, uint64_t length) {
  Content content;
  content.write(0, length, seed);
  return content.read(0, length);
}

void Content::write(uint64_t offset, uint64_t length, uint64_t seed) {
  if (length == 0) return;
  punch_hole(offset, length);
  const Extent extent{offset, offset + length, offset, seed};
  extents_.insert(std::ranges::lower_bound(extents_, extent), extent);
  size_ = std::max(size_, extent.end);
}

void Content::punch_hole(uint64_t offset, uint64_t length) {
  if (length == 0) return;
  const uint64_t end = offset + length;
  std::vector<Extent> remaining;
  for (const Extent& old : extents_) {
    if (old.begin < offset) remaining.push_back({old.begin, std::min(old.end, offset), old.write_offset, old.seed});
    if (old.end > end) remaining.push_back({std::max(old.begin, end), old.end, old.write_offset, old.seed});
  }
  extents_ = std::move(remaining);
}

void Content::resize(uint64_t size) {
  if (size < size_) punch_hole(size, size_ - size);
  size_ = size;
}

std::string Content::read(uint64_t offset, uint64_t length) const {
  if (offset >= size_) return {};
  std::string bytes(std::min(length, size_ - offset), '\0');
  for (const Extent& extent : extents_) {
    const uint64_t end = std::min(extent.end, offset + bytes.size());
    for (uint64_t position = std::max(extent.begin, offset); position < end; ++position) {
      bytes[position - offset] = generate_byte(extent.seed, position - extent.write_offset);
    }
  }
  return bytes;
}

std::string Content::describe() const {
  std::string text = fmt::format("size={}", size_);
  for (const Extent& extent : extents_) text += fmt::format(" [{},{})=seed {}", extent.begin, extent.end, extent.seed);
  return text;
}

size_t hash_value(const Content& content) {
  size_t hash = content.size_;
  for (const Content::Extent& extent : content.extents_) boost::hash_combine(hash, extent.seed + extent.begin);
  return hash;
}

}  // namespace hlfs::history
