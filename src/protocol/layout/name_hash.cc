#include "layout/name_hash.h"

#include <xxhash.h>

#include <algorithm>

namespace hlfs {
namespace {

constexpr std::string_view kTemporarySuffixes[] = {".tmp", ".temp", ".part", ".partial", ".filepart"};
constexpr size_t kRandomSuffixBytes = 6;

bool is_letter(char character) { return (character | 0x20) >= 'a' && (character | 0x20) <= 'z'; }
bool is_alphanumeric(char character) { return is_letter(character) || (character >= '0' && character <= '9'); }

}  // namespace

// A suffix of digits only is a sequence number, and ".tmp.XXXXXX" is mktemp's pattern: either could give thousands of
// names one key.
bool has_random_suffix(std::string_view name) {
  if (name.size() < kRandomSuffixBytes + 3 || name.front() != '.') return false;
  const std::string_view suffix = name.substr(name.size() - kRandomSuffixBytes);
  const std::string_view stem = name.substr(1, name.size() - kRandomSuffixBytes - 1);
  return stem.ends_with('.') && stem != "tmp." && stem != "temp." && std::ranges::all_of(suffix, is_alphanumeric) &&
         std::ranges::any_of(suffix, is_letter);
}

std::string_view get_hash_key(std::string_view name) {
  if (has_random_suffix(name)) name = name.substr(1, name.size() - kRandomSuffixBytes - 2);
  for (const std::string_view suffix : kTemporarySuffixes) {
    if (name.size() > suffix.size() && name.ends_with(suffix)) return name.substr(0, name.size() - suffix.size());
  }
  return name;
}

NameHash hash_name(FileId directory_id, std::string_view name) {
  const std::string_view key = get_hash_key(name);
  return XXH3_64bits_withSeed(key.data(), key.size(), directory_id);
}

Status validate_name(std::string_view name) {
  if (name.size() > kMaximumNameBytes) {
    return make_error(ErrorCode::kNameTooLong, "name has {} bytes; the limit is {}", name.size(), kMaximumNameBytes);
  }
  if (name.empty() || name == "." || name == ".." || name.find_first_of(std::string_view("/\0", 2)) != name.npos) {
    return make_error(ErrorCode::kInvalidArgument, "name must not be empty, \".\" or \"..\", or contain '/' or NUL");
  }
  return {};
}

}  // namespace hlfs
