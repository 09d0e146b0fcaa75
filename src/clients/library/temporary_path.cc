#include "library/temporary_path.h"

#include <cstdlib>
#include <string_view>

namespace hlfs {

std::string make_temporary_path(const std::string& final_path) {
  constexpr std::string_view kCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";
  constexpr size_t kMaximumStemBytes = 247;
  const size_t name_offset = final_path.rfind('/') + 1;
  std::string path = final_path.substr(0, name_offset) + "." + final_path.substr(name_offset, kMaximumStemBytes) + ".";
  for (int index = 0; index < 6; ++index) path += kCharacters[arc4random_uniform(kCharacters.size())];
  return path;
}

}  // namespace hlfs
