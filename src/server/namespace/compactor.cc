#include "namespace/compactor.h"

#include "common/event_counter.h"
#include "namespace/content.h"
#include "namespace/extents.h"

namespace hlfs {
namespace {

constexpr int kMaximumExtentCount = 128;
constexpr size_t kInlineWritesPerBlock = 4;
constexpr uint64_t kToleratedGarbageBytes = 1 << 20;
// Filling every smaller gap with zeros leaves at most half of kMaximumExtentCount.
constexpr uint32_t kFilledGapBytes = 2 * kBlockBytes / kMaximumExtentCount;

bool is_fragmented(const proto::Block& block) {
  if (block.extents_size() > kMaximumExtentCount) return true;
  uint64_t blob_bytes = 0;
  for (const proto::BlobReference& blob : collect_blobs(block)) blob_bytes += blob.size();
  return blob_bytes > 2 * count_allocated_bytes(block) + kToleratedGarbageBytes;
}

int count_holes(const proto::Block& block) {
  int hole_count = 0;
  for (int index = 1; index < block.extents_size(); ++index) {
    hole_count += int{get_end(block.extents(index - 1)) < block.extents(index).offset()};
  }
  return hole_count;
}

}  // namespace

bool exceeds_extent_limit(const proto::Block& block, uint64_t begin, uint64_t end) {
  const auto is_divided = [=](const proto::Extent& extent) { return extent.offset() < begin && end < get_end(extent); };
  return block.extents_size() > kMaximumExtentCount && std::ranges::any_of(block.extents(), is_divided);
}

bool Compactor::needs_compaction(const proto::Block& block) const {
  return count_inline_bytes(block) > kInlineWritesPerBlock * shard_.options.inline_write_bytes || is_fragmented(block);
}

Task<Status> Compactor::compact_block(FileId file_id, uint64_t block_index) {
  const std::string key = make_block_key(file_id, block_index);
  const auto [compaction, is_first] = running_compactions_.try_emplace(key);
  if (!is_first) {
    co_await compaction->second.wait();
    co_return Status{};
  }
  const ScopeGuard registration([this, compaction] {
    compaction->second.notify_all();
    running_compactions_.erase(compaction);
  });
  co_return co_await rewrite_block(file_id, key);
}

Task<Status> Compactor::rewrite_block(FileId file_id, const std::string& key) {
  Batch rows(shard_.store);
  const std::optional<std::string> old_row = rows.get_bytes(key);
  const auto old_block = parse_row<proto::Block>(old_row.value_or(""));
  co_await rows.wait_until_committed();
  // A block that has only too much inline data keeps its blobs.
  const bool rewrites_blobs = is_fragmented(old_block);
  const uint32_t filled_gap_bytes =
      rewrites_blobs && count_holes(old_block) >= kMaximumExtentCount / 2 ? kFilledGapBytes : 0;
  std::vector<Task<Result<Buffer>>> reads;
  for (const proto::Extent& extent : old_block.extents()) {
    if (rewrites_blobs || !extent.has_blob()) reads.push_back(read_extent(shard_, extent));
  }
  const std::vector<Result<Buffer>> parts = co_await wait_for_all(std::move(reads));

  proto::Block new_block;
  std::string content;
  auto part = parts.begin();
  proto::Extent* open_extent = nullptr;  // The last extent of new_block, if it is in the new blob.
  for (const proto::Extent& extent : old_block.extents()) {
    if (!rewrites_blobs && extent.has_blob()) {
      *new_block.add_extents() = extent;
      open_extent = nullptr;
      continue;
    }
    HLFS_CO_TRY_ASSIGN(const Buffer data, *part++);
    if (open_extent == nullptr || extent.offset() - get_end(*open_extent) > filled_gap_bytes) {
      open_extent = new_block.add_extents();
      open_extent->set_offset(extent.offset());
      open_extent->set_blob_offset(static_cast<uint32_t>(content.size()));
    }
    content.append(extent.offset() - get_end(*open_extent), '\0').append(data.get_view());
    open_extent->set_length(get_end(extent) - open_extent->offset());
  }
  HLFS_CO_TRY_ASSIGN(const Upload upload,
                     co_await shard_.leadership.upload_blob(Buffer(std::move(content)), /*is_move=*/false));
  for (proto::Extent& extent : *new_block.mutable_extents()) {
    if (!extent.has_blob()) *extent.mutable_blob() = upload.blob;
  }

  HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_writable_inode(shard_, rows, file_id));
  if (rows.get_bytes(key) != old_row || parse_block_key(key) >= get_end_block_index(inode)) co_return Status{};
  count_event<"content.block_compacted">();
  proto::Attributes& attributes = inode.get_attributes();
  attributes.set_allocated_bytes(attributes.allocated_bytes() + count_allocated_bytes(new_block) -
                                 count_allocated_bytes(old_block));
  inode.save(rows);
  rows.add_blob(upload.blob);
  save_block(rows, key, old_block, new_block);
  rows.propose_writes();
  co_return Status{};
}

}  // namespace hlfs
