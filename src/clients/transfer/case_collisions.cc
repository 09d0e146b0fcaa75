#include "transfer/case_collisions.h"

#include <sys/stat.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <clocale>
#include <cwctype>
#include <unordered_map>

#include "library/temporary_path.h"
#include "transfer/tree_walk.h"

namespace hlfs {
namespace {

Result<bool> ignores_case(FileTree& target, const TreeDirectory& directory) {
  const TargetPath probe{make_temporary_path(join_path(directory.path, "CASE")), &directory};
  HLFS_TRY(target.create_open_file(probe, S_IRUSR | S_IWUSR));
  const Result<TreeEntry> folded = target.get_entry(
      join_path(directory.path, boost::to_lower_copy(get_last_name(probe.path), std::locale::classic())),
      FinalSymlink::kNoFollow);
  HLFS_TRY(target.unlink(probe));
  if (is_missing(folded)) return false;
  HLFS_TRY(folded);
  return true;
}

}  // namespace

std::wstring fold_case(std::string_view name) {
  static const locale_t kUnicodeLocale = newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  std::wstring folded = boost::locale::conv::utf_to_utf<wchar_t>(name.data(), name.data() + name.size());
  for (wchar_t& character : folded)
    character =
        static_cast<wchar_t>(kUnicodeLocale != nullptr ? towupper_l(character, kUnicodeLocale) : towupper(character));
  return folded;
}

Result<std::set<std::string>> find_case_collisions(FileTree& target, const TreeDirectory& directory,
                                                   const std::vector<DirectoryEntry>& entries) {
  std::set<std::string> names;
  if (!target.is_local()) return names;
  std::unordered_map<std::wstring, std::string_view> least_names;
  for (const DirectoryEntry& entry : entries) {
    const auto [least, is_new] = least_names.try_emplace(fold_case(entry.name), entry.name);
    if (is_new) continue;
    names.emplace(std::max<std::string_view>(least->second, entry.name));
    least->second = std::min<std::string_view>(least->second, entry.name);
  }
  if (names.empty()) return names;
  HLFS_TRY_ASSIGN(const bool is_ignored, ignores_case(target, directory));
  if (!is_ignored) names.clear();
  return names;
}

}  // namespace hlfs
