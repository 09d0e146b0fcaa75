// Conversions between bytes and the fixed-layout structures of the disk formats.
#pragma once

#include <bit>
#include <cstdint>
#include <optional>
#include <string_view>
#include <type_traits>

#include "common/checksum.h"

namespace hlfs {

static_assert(std::endian::native == std::endian::little, "the disk formats are little-endian");

template <class T>
concept FixedLayout = std::has_unique_object_representations_v<T>;

template <FixedLayout T>
std::string_view view_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(T)};
}

// Reads a T from the start of `bytes`. Returns nullopt if `bytes` is too short.
template <FixedLayout T>
std::optional<T> parse_fixed(std::string_view bytes) {
  if (bytes.size() < sizeof(T)) return std::nullopt;
  T value;
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(T));
  return value;
}

// Returns the CRC32C of `header` without its last field, which stores that CRC32C.
template <FixedLayout T>
uint32_t compute_header_checksum(const T& header) {
  return compute_crc32c(view_bytes(header).substr(0, sizeof(T) - sizeof(uint32_t)));
}

}  // namespace hlfs
