#include "cli/name_escaping.h"

#include <fmt/core.h>

#include <bit>
#include <cstdint>

namespace hlfs {
namespace {

// Returns the length of the UTF-8 sequence at the start of `text`, or 0 if it is invalid or a control character.
size_t get_printable_length(std::string_view text) {
  const auto first_byte = static_cast<uint8_t>(text[0]);
  const size_t length = std::countl_one(first_byte);
  if (length == 0) return first_byte >= 0x20 && first_byte != 0x7f ? 1 : 0;
  if (length == 1 || length > 4 || length > text.size()) return 0;
  uint32_t code_point = first_byte & (0x7f >> length);
  for (const char byte : text.substr(1, length - 1)) {
    if ((byte & 0xc0) != 0x80) return 0;
    code_point = code_point << 6 | (byte & 0x3f);
  }
  constexpr uint32_t kMinimumCodePoints[] = {0xa0, 0x800, 0x10000};
  const bool is_surrogate = code_point >= 0xd800 && code_point < 0xe000;
  return code_point >= kMinimumCodePoints[length - 2] && code_point <= 0x10ffff && !is_surrogate ? length : 0;
}

}  // namespace

std::string escape_name(std::string_view name) {
  std::string escaped;
  while (!name.empty()) {
    const size_t length = get_printable_length(name);
    if (length == 0) {
      escaped += fmt::format("\\x{:02x}", static_cast<uint8_t>(name[0]));
    } else if (name[0] == '\\') {
      escaped += "\\\\";
    } else {
      escaped += name.substr(0, length);
    }
    name.remove_prefix(length == 0 ? 1 : length);
  }
  return escaped;
}

}  // namespace hlfs
