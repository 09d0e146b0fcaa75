// A byte mask selects bytes of a buffer: bit `index % 8` of its byte `index / 8` selects the byte at `index`.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace hlfs {

constexpr size_t get_mask_size(size_t byte_count) { return (byte_count + 7) / 8; }

// Returns the mask of the bytes of `data` that differ from `base`, which continues with zeros if it is shorter.
std::string compute_difference_mask(std::string_view base, std::string_view data);
// `destination` has the size of `source`.
void copy_masked_bytes(std::string_view source, std::string_view mask, std::string& destination);

}  // namespace hlfs
