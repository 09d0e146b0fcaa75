#include "namespace/masked_write.h"

#include "common/byte_mask.h"
#include "namespace/content.h"
#include "namespace/extents.h"

namespace hlfs {

proto::Block MaskedWrite::list_extents(Batch& rows) const {
  const auto block =
      rows.get_or_default<proto::Block>(make_block_key(FileId{message_.file_id()}, message_.offset() / kBlockBytes));
  const uint32_t begin = message_.offset() % kBlockBytes;
  const uint32_t end = begin + payload_.size();
  proto::Block result;
  for (const proto::Extent& extent : block.extents()) {
    if (get_end(extent) > begin && extent.offset() < end) *result.add_extents() = slice_extent(extent, begin, end);
  }
  return result;
}

Task<Result<Buffer>> MaskedWrite::merge_content(Shard& shard, Batch& rows) {
  const uint64_t begin = message_.offset() % kBlockBytes;
  if (message_.is_append() || begin + payload_.size() > kBlockBytes ||
      message_.byte_mask().size() != get_mask_size(payload_.size())) {
    co_return make_error(ErrorCode::kInvalidArgument, "byte_mask needs one bit per byte, and a range within one block");
  }
  const proto::Block block = list_extents(rows);
  co_await rows.wait_until_committed();
  std::vector<Task<Result<Buffer>>> reads;
  for (const proto::Extent& extent : block.extents()) reads.push_back(read_extent(shard, extent));
  HLFS_CO_TRY_ASSIGN(const std::vector<Buffer> parts, co_await wait_for_all_values(std::move(reads)));
  std::string content(payload_.size(), '\0');
  for (int index = 0; index < block.extents_size(); ++index) {
    parts[index].get_view().copy(&content[block.extents(index).offset() - begin], parts[index].size());
  }
  copy_masked_bytes(payload_.get_view(), message_.byte_mask(), content);
  merged_extents_ = block.SerializeAsString();
  co_return Buffer(std::move(content));
}

}  // namespace hlfs
