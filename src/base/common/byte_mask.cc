#include "common/byte_mask.h"

#include <algorithm>

#include "common/check.h"

namespace hlfs {

std::string compute_difference_mask(std::string_view base, std::string_view data) {
  if (base.size() < data.size()) {
    return compute_difference_mask(std::string(base).append(data.size() - base.size(), '\0'), data);
  }
  std::string mask(get_mask_size(data.size()), '\0');
  for (size_t begin = 0; begin < data.size(); begin += 8) {
    unsigned bits = 0;
    for (size_t index = begin; index < std::min(begin + 8, data.size()); ++index) {
      bits |= unsigned{base[index] != data[index]} << (index - begin);
    }
    mask[begin / 8] = static_cast<char>(bits);
  }
  return mask;
}

void copy_masked_bytes(std::string_view source, std::string_view mask, std::string& destination) {
  HLFS_CHECK(destination.size() == source.size() && mask.size() == get_mask_size(source.size()),
             "source, mask and destination have {}, {} and {} bytes", source.size(), mask.size(), destination.size());
  char* const output = destination.data();
  for (size_t index = 0; index < source.size(); ++index) {
    const int selection = -((mask[index / 8] >> (index % 8)) & 1);
    output[index] = static_cast<char>((source[index] & selection) | (output[index] & ~selection));
  }
}

}  // namespace hlfs
