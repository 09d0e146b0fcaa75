#include "fsck/facts.h"

#include <fmt/core.h>

namespace hlfs::fsck {

std::string quote_bytes(std::string_view bytes) {
  std::string text = "'";
  for (const unsigned char byte : bytes) {
    const bool is_literal = byte >= ' ' && byte <= '~' && byte != '\\' && byte != '\'';
    text += is_literal ? std::string(1, static_cast<char>(byte)) : fmt::format("\\x{:02x}", byte);
  }
  return text + "'";
}

}  // namespace hlfs::fsck
