#include "library/temporary_path.h"

#include <cstdlib>
#include <string_view>

#include "layout/name_hash.h"

namespace hlfs {

std::string make_temporary_path(const std::string& final_path) {
  constexpr std::string_view kCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
  constexpr size_t kMaximumStemBytes = 247;
  const size_t name_offset = final_path.rfind('/') + 1;
  std::string path = final_path.substr(0, name_offset) + "." + final_path.substr(name_offset, kMaximumStemBytes) + ".";
  // The hash key omits only one random suffix, and a name such as ".nextflow.config" seems to have one.
  if (has_random_suffix(std::string_view(final_path).substr(name_offset)))
    path = final_path.substr(0, final_path.size() - 6);
  for (int index = 0; index < 6; ++index) path += kCharacters[arc4random_uniform(kCharacters.size())];
  return path == final_path ? make_temporary_path(final_path) : path;
}

}  // namespace hlfs
