#include "namespace/extents.h"

namespace hlfs {

proto::Extent slice_extent(const proto::Extent& extent, uint32_t begin, uint32_t end) {
  HLFS_CHECK(begin <= get_end(extent) && extent.offset() <= end, "[{}, {}) is outside the extent", begin, end);
  proto::Extent slice;
  slice.set_offset(std::max(begin, extent.offset()));
  slice.set_length(std::min(end, get_end(extent)) - slice.offset());
  const uint32_t skipped_bytes = slice.offset() - extent.offset();
  if (extent.has_blob()) {
    *slice.mutable_blob() = extent.blob();
    slice.set_blob_offset(extent.blob_offset() + skipped_bytes);
  } else {
    slice.set_inline_data(extent.inline_data().substr(skipped_bytes, slice.length()));
  }
  return slice;
}

proto::Block replace_extents(const proto::Block& block, uint32_t begin, uint32_t end,
                             const proto::Extent* replacement) {
  proto::Block result;
  for (const proto::Extent& extent : block.extents()) {
    if (extent.offset() < begin) *result.add_extents() = slice_extent(extent, 0, begin);
  }
  if (replacement != nullptr) *result.add_extents() = *replacement;
  for (const proto::Extent& extent : block.extents()) {
    if (get_end(extent) > end) *result.add_extents() = slice_extent(extent, end, kBlockBytes);
  }
  return result;
}

uint64_t count_allocated_bytes(const proto::Block& block) {
  uint64_t byte_count = 0;
  for (const proto::Extent& extent : block.extents()) byte_count += extent.length();
  return byte_count;
}

uint64_t count_inline_bytes(const proto::Block& block) {
  uint64_t byte_count = 0;
  for (const proto::Extent& extent : block.extents()) byte_count += extent.inline_data().size();
  return byte_count;
}

size_t count_removal_bytes(const proto::Block& block, size_t row_bytes) {
  constexpr size_t kBytesPerExtent = 2 << 10;
  return std::max(row_bytes, kBytesPerExtent * block.extents_size());
}

bool is_same_blob(const proto::BlobReference& left, const proto::BlobReference& right) {
  return left.id().term() == right.id().term() && left.id().sequence() == right.id().sequence();
}

std::vector<proto::BlobReference> collect_blobs(const proto::Block& block) {
  std::vector<proto::BlobReference> blobs;
  for (const proto::Extent& extent : block.extents()) {
    const auto matches = [&](const proto::BlobReference& blob) { return is_same_blob(blob, extent.blob()); };
    if (extent.has_blob() && std::ranges::none_of(blobs, matches)) blobs.push_back(extent.blob());
  }
  return blobs;
}

void save_block(Batch& rows, std::string key, const proto::Block& old_block, const proto::Block& new_block) {
  for (uint32_t previous_end = 0; const proto::Extent& extent : new_block.extents()) {
    HLFS_CHECK(previous_end <= extent.offset() && get_end(extent) <= kBlockBytes,
               "offset={} and length={} follow previous_end={}", extent.offset(), extent.length(), previous_end);
    const size_t stored_bytes = extent.has_blob() ? extent.blob().size() : extent.inline_data().size();
    HLFS_CHECK(extent.blob_offset() + extent.length() <= stored_bytes, "length={} exceeds stored_bytes={}",
               extent.length(), stored_bytes);
    previous_end = get_end(extent);
  }
  for (const proto::BlobReference& blob : collect_blobs(old_block)) {
    const auto uses_blob = [&](const proto::Extent& extent) { return is_same_blob(blob, extent.blob()); };
    if (std::ranges::none_of(new_block.extents(), uses_blob)) rows.delete_blob(blob.id());
  }
  if (new_block.extents().empty()) return rows.erase(std::move(key));
  rows.put(std::move(key), new_block);
}

}  // namespace hlfs
