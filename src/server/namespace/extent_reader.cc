#include "namespace/extent_reader.h"

#include <array>

#include "namespace/extents.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

Status validate_extents(const proto::ReadExtentsRequest& request) {
  if (request.length() > kBlockBytes) {
    return make_error(ErrorCode::kInvalidArgument, "length={} exceeds {} bytes", request.length(), kBlockBytes);
  }
  uint64_t end = 0;
  for (const proto::Extent& extent : request.extents()) {
    const uint64_t previous_end = std::exchange(end, uint64_t{extent.offset()} + extent.length());
    const uint64_t stored_bytes = extent.has_blob() ? extent.blob().size() : extent.inline_data().size();
    const uint64_t stored_end = uint64_t{extent.has_blob() ? extent.blob_offset() : 0} + extent.length();
    if (extent.offset() >= previous_end && end <= request.length() && stored_end <= stored_bytes) continue;
    return make_error(ErrorCode::kInvalidArgument, "invalid extent: offset={} length={}", extent.offset(),
                      extent.length());
  }
  return {};
}

Task<Result<Buffer>> read_part(proto::Extent& extent, const BlobReader& read_blob) {
  if (!extent.has_blob()) co_return Buffer(std::move(*extent.mutable_inline_data())).get_slice(0, extent.length());
  HLFS_CO_TRY_ASSIGN(Buffer part, co_await read_blob(extent.blob(), extent.blob_offset(), extent.length()));
  if (part.size() == extent.length()) co_return part;
  co_return make_error(ErrorCode::kCorruption, "a blob has {} of an extent's {} bytes", part.size(), extent.length());
}

void append_part(GatheredPayload& payload, Buffer part) {
  if (payload.head.empty()) {
    payload.head = std::move(part);
  } else if (!part.empty()) {
    payload.tail.push_back(std::move(part));
  }
}

Buffer get_zeros(size_t length) {
  static std::array<char, kBlockBytes> zeros;  // Not const, which would store it in the program's file.
  return {nullptr, {zeros.data(), length}};
}

}  // namespace

Task<Result<GatheredPayload>> read_extents(proto::ReadExtentsRequest request, BlobReader read_blob) {
  HLFS_CO_TRY(validate_extents(request));
  std::vector<Task<Result<Buffer>>> reads;
  for (proto::Extent& extent : *request.mutable_extents()) reads.push_back(read_part(extent, read_blob));
  HLFS_CO_TRY_ASSIGN(std::vector<Buffer> parts, co_await wait_for_all_values(std::move(reads)));
  GatheredPayload payload;
  uint32_t end = 0;
  for (int index = 0; index < request.extents_size(); ++index) {
    append_part(payload, get_zeros(request.extents(index).offset() - end));
    append_part(payload, std::move(parts[index]));
    end = get_end(request.extents(index));
  }
  append_part(payload, get_zeros(request.length() - end));
  co_return payload;
}

}  // namespace hlfs
