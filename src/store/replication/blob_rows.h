// The rows that list the live blobs of a group. Applying a command's added_blobs and deleted_blobs maintains them.
#pragma once

#include <boost/endian/conversion.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "proto/command.pb.h"

namespace hlfs {

// Blob rows are the rows with kBlobRowsBegin <= key < kBlobRowsEnd, in the order of (term, sequence).
inline constexpr std::string_view kBlobRowsBegin = "\x02";
inline constexpr std::string_view kBlobRowsEnd = "\x03";

inline std::string encode_blob_key(const proto::BlobId& id) {
  unsigned char bytes[16];
  boost::endian::store_big_u64(bytes, id.term());
  boost::endian::store_big_u64(bytes + 8, id.sequence());
  return std::string(kBlobRowsBegin).append(std::begin(bytes), std::end(bytes));
}

// Returns nullopt if `value` is not the value of a blob row.
inline std::optional<proto::BlobReference> decode_blob_row(std::string_view value) {
  proto::BlobReference blob;
  if (!blob.ParseFromArray(value.data(), static_cast<int>(value.size())) || !blob.has_id()) return std::nullopt;
  return blob;
}

}  // namespace hlfs
