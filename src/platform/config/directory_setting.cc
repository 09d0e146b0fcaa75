#include "config/directory_setting.h"

#include <filesystem>

#include "config/text_file.h"

namespace hlfs {
namespace {

namespace fs = std::filesystem;

bool looks_like_syntax(std::string_view name) {
  return name.find_first_of(",;|*?[]{}<>$%\"'`\\\t\n") != std::string_view::npos || name.starts_with('~') ||
         name.ends_with(' ') || name.ends_with(':') || name.ends_with(kNoBreakSpace);
}

// False after an I/O error, so that a failed disk does not prevent the start.
bool is_missing(const fs::path& path) {
  std::error_code error;
  return !fs::exists(path, error) && !error;
}

}  // namespace

Status check_directory_setting(std::string_view name, const std::string& path) {
  fs::path prefix;
  for (const fs::path& component : fs::path(path)) {
    prefix /= component;
    if (!looks_like_syntax(component.native()) || !is_missing(prefix)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is '{}', expected one directory: lists, patterns and variables are not expanded. Give each "
                      "directory its own setting, or create '{}' if that is the intended name",
                      name, path, prefix.native());
  }
  return {};
}

Result<std::string> parse_directory_setting(std::string_view key, const std::string& value) {
  std::string path(remove_quotes(value));
  if (path.empty()) return make_error(ErrorCode::kInvalidArgument, "{} is empty", key);
  HLFS_TRY(check_directory_setting(key, path));
  if (!path.starts_with('/') && is_missing(path)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is '{}', expected an absolute path", key, path);
  }
  return path;
}

}  // namespace hlfs
