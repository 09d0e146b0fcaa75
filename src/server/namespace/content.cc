#include "namespace/content.h"

#include "common/event_counter.h"
#include "common/sparse_files.h"
#include "namespace/extent_reader.h"
#include "namespace/extents.h"
#include "namespace/write_delegations.h"

namespace hlfs {
namespace {

static_assert(kBlockBytes % kHoleAlignmentBytes == 0);

// Returns the smallest range that contains `extent` and may adjoin a reported hole.
std::pair<uint32_t, uint32_t> align_extent(const proto::Extent& extent) {
  return {extent.offset() / kHoleAlignmentBytes * kHoleAlignmentBytes,
          (get_end(extent) + kHoleAlignmentBytes - 1) / kHoleAlignmentBytes * kHoleAlignmentBytes};
}

// Returns the part of [begin, end) that lies in the block, relative to the block's start.
std::pair<uint32_t, uint32_t> clip_to_block(uint64_t block_index, uint64_t begin, uint64_t end) {
  const uint64_t start = block_index * kBlockBytes;
  return {std::max(begin, start) - start, std::min(end - start, kBlockBytes)};
}

void replace_block(Batch& rows, Inode& inode, uint64_t block_index, uint32_t begin, uint32_t end,
                   const proto::Extent* replacement) {
  std::string key = make_block_key(inode.get_id(), block_index);
  proto::Attributes& attributes = inode.get_attributes();
  const auto old_block = attributes.allocated_bytes() == 0 ? proto::Block() : rows.get_or_default<proto::Block>(key);
  const proto::Block new_block = replace_extents(old_block, begin, end, replacement);
  attributes.set_allocated_bytes(attributes.allocated_bytes() + count_allocated_bytes(new_block) -
                                 count_allocated_bytes(old_block));
  save_block(rows, std::move(key), old_block, new_block);
}

// Visits the blocks from `begin_index` to before `end_index` whose removal fits into one log entry, and at most
// `block_limit`. Returns the index of the next block, if there is one.
std::optional<uint64_t> scan_removable_blocks(const Shard& shard, Batch& rows, FileId file_id, uint64_t begin_index,
                                              uint64_t end_index, size_t block_limit,
                                              const std::function<void(uint64_t, const proto::Block&)>& visitor) {
  size_t entry_bytes = 0;
  std::optional<uint64_t> next_index;
  const auto visit_row = [&](std::string_view key, std::string_view value) {
    if (block_limit-- == 0 || entry_bytes >= get_removal_limit_bytes(shard.options)) {
      next_index = parse_block_key(key);
      return false;
    }
    const auto block = parse_row<proto::Block>(value);
    entry_bytes += count_removal_bytes(block, value.size());
    visitor(parse_block_key(key), block);
    return true;
  };
  rows.scan(make_block_key(file_id, begin_index), make_block_key(file_id, end_index), visit_row);
  return next_index;
}

// Erases up to `block_limit` blocks from `begin_index` on, and records in `inode` whether more remain. Returns the
// index of the next one.
std::optional<uint64_t> erase_blocks_past_size(Shard& shard, Batch& rows, Inode& inode, uint64_t begin_index,
                                               size_t block_limit) {
  const std::optional<uint64_t> next_index =
      scan_removable_blocks(shard, rows, inode.get_id(), begin_index, UINT64_MAX, block_limit,
                            [&](uint64_t index, const proto::Block& block) {
                              save_block(rows, make_block_key(inode.get_id(), index), block, {});
                            });
  inode.row.set_has_truncated_blocks(next_index.has_value());
  return next_index;
}

// Advances `offset` within one block. Returns true if it is the result of the seek.
bool seek_in_block(uint64_t block_index, const proto::Block& block, bool finds_hole, uint64_t& offset) {
  const uint64_t start = block_index * kBlockBytes;
  for (const proto::Extent& extent : block.extents()) {
    const auto [begin, end] = align_extent(extent);
    if (start + end <= offset) continue;
    if (!finds_hole) offset = std::max(offset, start + begin);
    if (!finds_hole || start + begin > offset) return true;
    offset = start + end;
  }
  return false;
}

Task<Result<Buffer>> read_current_blob(Shard& shard, proto::BlobReference blob, uint32_t offset, uint32_t length) {
  co_return convert_blob_deletion(co_await shard.leadership.read_blob(std::move(blob), offset, length));
}

// Returns the extents of [begin, end), with offsets relative to `begin`.
proto::ReadExtentsRequest collect_extents(const Shard& shard, Batch& rows, FileId file_id, uint64_t begin,
                                          uint64_t end) {
  proto::ReadExtentsRequest request;
  request.set_shard(shard.id);
  request.set_length(end - begin);
  for (uint64_t block_index = begin / kBlockBytes; begin < end && block_index * kBlockBytes < end; ++block_index) {
    const auto [first, last] = clip_to_block(block_index, begin, end);
    const auto block = rows.get_or_default<proto::Block>(make_block_key(file_id, block_index));
    for (const proto::Extent& extent : block.extents()) {
      if (get_end(extent) <= first || extent.offset() >= last) continue;
      proto::Extent& slice = *request.add_extents() = slice_extent(extent, first, last);
      slice.set_offset(block_index * kBlockBytes + std::max(first, extent.offset()) - begin);
    }
  }
  return request;
}

}  // namespace

Status check_free_space(const Shard& shard) {
  if (!shard.leadership.is_full()) return {};
  count_event<"shard.refused_when_full">();
  return make_error(ErrorCode::kNoSpace, "shard {} has no free space", shard.id);
}

Status validate_write(uint64_t offset, size_t length) {
  if (length > kBlockBytes) return make_error(ErrorCode::kTooLarge, "length={} exceeds {} bytes", length, kBlockBytes);
  if (offset > kMaximumFileBytes - length) return make_error(ErrorCode::kFileTooLarge);
  return {};
}

Status check_regular_file(const Inode& inode) {
  if (inode.row.attributes().type() == proto::FILE_TYPE_REGULAR) return {};
  if (inode.is_directory()) return make_error(ErrorCode::kIsDirectory);
  return make_error(ErrorCode::kInvalidArgument, "file_id={} is not a regular file", inode.get_id());
}

Task<Result<StoredData>> store_data(Shard& shard, Buffer data) {
  StoredData stored;
  stored.extent.set_length(static_cast<uint32_t>(data.size()));
  if (data.size() <= shard.options.inline_write_bytes) {
    stored.extent.set_inline_data(data.data(), data.size());
    co_return stored;
  }
  HLFS_CO_TRY_ASSIGN(Upload upload, co_await shard.leadership.upload_blob(std::move(data), /*is_move=*/false));
  *stored.extent.mutable_blob() = std::move(upload.blob);
  stored.registration = std::move(upload.registration);
  co_return stored;
}

void insert_data(Batch& rows, Inode& inode, uint64_t offset, const StoredData& data) {
  proto::Extent extent = data.extent;
  extent.set_offset(offset % kBlockBytes);
  HLFS_CHECK(get_end(extent) <= kBlockBytes, "offset={} length={}", offset, extent.length());
  if (extent.has_blob()) rows.add_blob(extent.blob());
  replace_block(rows, inode, offset / kBlockBytes, extent.offset(), get_end(extent), &extent);
  inode.get_attributes().set_size(std::max(inode.get_attributes().size(), offset + extent.length()));
}

uint64_t remove_data(Shard& shard, Batch& rows, Inode& inode, uint64_t begin, uint64_t end) {
  const uint64_t data_end = std::min(end, inode.get_attributes().size());
  if (begin >= data_end) return end;
  std::vector<uint64_t> block_indexes;
  const std::optional<uint64_t> next_index = scan_removable_blocks(
      shard, rows, inode.get_id(), begin / kBlockBytes, (data_end - 1) / kBlockBytes + 1, SIZE_MAX,
      [&](uint64_t index, const proto::Block& /*block*/) { block_indexes.push_back(index); });
  for (const uint64_t block_index : block_indexes) {
    const auto [first, last] = clip_to_block(block_index, begin, data_end);
    replace_block(rows, inode, block_index, first, last, nullptr);
  }
  return next_index ? *next_index * kBlockBytes : end;
}

std::optional<uint64_t> count_kept_bytes(NamespaceShard& shard, Batch& rows, const Inode& inode, uint64_t size) {
  const proto::Attributes& attributes = inode.row.attributes();
  const uint64_t block_count = (size + kBlockBytes - 1) / kBlockBytes;
  if (block_count >= get_end_block_index(inode)) return attributes.allocated_bytes();
  if (block_count == 0 || attributes.allocated_bytes() == 0) return 0;
  if (attributes.allocated_bytes() == attributes.size()) return block_count * kBlockBytes;
  if (block_count <= get_end_block_index(inode) / 2)
    return shard.allocations.count_bytes(rows, inode.get_id(), 0, block_count);
  const std::optional<uint64_t> removed_bytes =
      shard.allocations.count_bytes(rows, inode.get_id(), block_count, UINT64_MAX);
  return removed_bytes ? std::optional(attributes.allocated_bytes() - *removed_bytes) : std::nullopt;
}

void resize_data(Shard& shard, Batch& rows, Inode& inode, uint64_t size, uint64_t kept_bytes) {
  proto::Attributes& attributes = inode.get_attributes();
  const bool removes_data = size < attributes.size() && attributes.allocated_bytes() > 0;
  attributes.set_size(size);
  if (!removes_data) return;
  attributes.set_allocated_bytes(kept_bytes);
  if (size % kBlockBytes != 0) replace_block(rows, inode, size / kBlockBytes, size % kBlockBytes, kBlockBytes, nullptr);
  // The client waits for this entry, so it has at most one batch of rows, including the inode.
  erase_blocks_past_size(shard, rows, inode, get_end_block_index(inode), shard.options.batch_row_count - 1);
}

Task<> delete_truncated_blocks(Shard& shard, Batch& rows, Inode& inode) {
  const uint64_t data_version = inode.row.attributes().data_version();
  // A scan from the size would pass the tombstones of all earlier steps again.
  std::optional<uint64_t> next_index = get_end_block_index(inode);
  while (true) {
    count_event<"content.truncated_blocks_deleted">();
    next_index = erase_blocks_past_size(shard, rows, inode, *next_index, SIZE_MAX);
    inode.save(rows);
    rows.propose_writes();
    co_await rows.wait_until_committed();
    if (!next_index) co_return;
    Result<Inode> current = co_await wait_for_writable_inode(shard, rows, inode.get_id());
    if (!current || !current->row.has_truncated_blocks() || current->row.attributes().data_version() != data_version)
      co_return;
    inode = std::move(*current);
  }
}

std::optional<Buffer> read_inline_content(Batch& rows, const Inode& inode) {
  const proto::Attributes& attributes = inode.row.attributes();
  if (attributes.type() != proto::FILE_TYPE_REGULAR || attributes.size() > kBlockBytes) return std::nullopt;
  auto block = rows.get_or_default<proto::Block>(make_block_key(inode.get_id(), 0));
  if (count_inline_bytes(block) != attributes.size()) return std::nullopt;
  if (block.extents_size() == 1) return Buffer(std::move(*block.mutable_extents(0)->mutable_inline_data()));
  std::string content;
  for (const proto::Extent& extent : block.extents()) content += extent.inline_data();
  return Buffer(std::move(content));
}

Result<Buffer> convert_blob_deletion(Result<Buffer> data) {
  if (!has_error(data, ErrorCode::kNotFound)) return data;
  count_event<"content.blob_deleted_during_read">();
  return make_error(ErrorCode::kConflict, "the content changed during the read");
}

Task<Result<Buffer>> read_extent(Shard& shard, proto::Extent extent) {
  if (!extent.has_blob()) co_return Buffer(std::move(*extent.mutable_inline_data()));
  co_return co_await read_current_blob(shard, extent.blob(), extent.blob_offset(), extent.length());
}

Task<Status> handle_read(Shard& shard, Request& request, bool has_read_backlog, BlobReader read_blob) {
  const proto::Read& message = request.message.read();
  HLFS_CO_TRY(validate_write(0, message.length()));
  HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_readable_inode(shard, request.rows, FileId{message.file_id()}));
  HLFS_CO_TRY(check_regular_file(inode));
  const uint64_t begin = std::min(message.offset(), inode.get_attributes().size());
  const uint64_t end = std::min(begin + message.length(), inode.get_attributes().size());
  proto::ReadExtentsRequest extents = collect_extents(shard, request.rows, inode.get_id(), begin, end);
  co_await request.rows.wait_until_committed();
  const bool should_delegate = has_read_backlog && message.may_delegate() &&
                               extents.length() > shard.options.inline_write_bytes &&
                               std::ranges::any_of(extents.extents(), &proto::Extent::has_blob);
  if (const std::optional<ServerId> follower =
          should_delegate ? shard.leadership.select_reading_follower() : std::nullopt) {
    count_event<"content.read_delegated">();
    request.reply.mutable_delegated_read()->set_server(*follower);
    request.reply.mutable_delegated_read()->mutable_request()->Swap(&extents);
  } else {
    if (!read_blob) read_blob = std::bind_front(read_current_blob, std::ref(shard));
    HLFS_CO_TRY_ASSIGN(GatheredPayload payload, co_await read_extents(std::move(extents), read_blob));
    request.reply_payload = std::move(payload.head);
    request.reply_payload_tail = std::move(payload.tail);
  }
  request.reply.mutable_attributes()->Swap(&inode.get_attributes());
  co_return Status{};
}

Task<Status> recall_and_seek(NamespaceShard& shard, Request& request) {
  const FileId file_id{request.message.seek().file_id()};
  HLFS_CO_TRY(co_await recall_holders(shard, request, file_id, proto::RECALL_KIND_BUFFERED_WRITES));
  co_return co_await handle_seek(shard, request);
}

Task<Status> handle_seek(Shard& shard, Request& request) {
  const proto::Seek& message = request.message.seek();
  const FileId file_id{message.file_id()};
  uint64_t offset = message.offset();
  std::string cursor = make_block_key(file_id, offset / kBlockBytes);
  for (;; co_await sleep_for(shard.runtime, 0s)) {
    HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_readable_inode(shard, request.rows, file_id));
    HLFS_CO_TRY(check_regular_file(inode));
    const proto::Attributes& attributes = inode.get_attributes();
    if (message.offset() >= attributes.size()) co_return make_error(ErrorCode::kPastEndOfFile);
    if (attributes.allocated_bytes() == attributes.size()) {
      request.reply.mutable_seek()->set_offset(message.finds_hole() ? attributes.size() : message.offset());
      co_return Status{};
    }
    bool is_found = false;
    request.rows.scan_page(
        cursor, make_block_key(file_id, get_end_block_index(inode)), [&](std::string_view key, std::string_view value) {
          is_found = seek_in_block(parse_block_key(key), parse_row<proto::Block>(value), message.finds_hole(), offset);
          return !is_found;
        });
    if (!is_found && !cursor.empty()) continue;
    if (!is_found && !message.finds_hole()) co_return make_error(ErrorCode::kPastEndOfFile);
    request.reply.mutable_seek()->set_offset(std::min(offset, attributes.size()));
    co_return Status{};
  }
}

}  // namespace hlfs
