#include "disk/table_properties.h"

#include <google/protobuf/io/coded_stream.h>
#include <xxhash.h>

#include "storage/fixed_layout.h"

namespace hlfs {
namespace {

// A footer begins with the checksum type, and ends with the format version and the magic number.
constexpr size_t kFooterBytes = 53;
constexpr size_t kFormatVersionOffset = 41;
constexpr char kXxh3ChecksumType = 4;
constexpr uint32_t kTableFormatVersion = 5;
// In the metaindex block, this key is followed by the block's offset and size.
constexpr std::string_view kPropertiesKey = "rocksdb.properties";
// The compression type, which is 0 for the properties, and the checksum.
constexpr size_t kBlockTrailerBytes = 5;

}  // namespace

bool has_damaged_properties(std::string_view tail, uint64_t tail_offset) {
  if (tail.size() < kFooterBytes) return false;
  const std::string_view footer = tail.substr(tail.size() - kFooterBytes);
  const size_t key_offset = tail.rfind(kPropertiesKey);
  if (footer.front() != kXxh3ChecksumType || key_offset == std::string_view::npos ||
      parse_fixed<uint32_t>(footer.substr(kFormatVersionOffset)) != kTableFormatVersion) {
    return false;
  }
  const std::string_view handle = tail.substr(key_offset + kPropertiesKey.size());
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(handle.data()), handle.size());
  uint64_t offset = 0;
  uint64_t size = 0;
  if (!input.ReadVarint64(&offset) || !input.ReadVarint64(&size) || offset - tail_offset > key_offset) return false;
  const std::string_view block = tail.substr(offset - tail_offset);
  if (size > block.size() - kBlockTrailerBytes) return false;
  return block[size] != 0 ||
         parse_fixed<uint32_t>(block.substr(size + 1)) != static_cast<uint32_t>(XXH3_64bits(block.data(), size));
}

}  // namespace hlfs
