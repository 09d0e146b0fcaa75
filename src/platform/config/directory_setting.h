#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace hlfs {

// A server creates its directories, so a list, a pattern or a variable would become one directory on the wrong disk.
// Fails if a name in `path` looks like one, unless that name exists. The message calls the setting `name`.
Status check_directory_setting(std::string_view name, const std::string& path);

// The same for the value of a line in a configuration file, which may be quoted. It must also be absolute, unless it
// exists.
Result<std::string> parse_directory_setting(std::string_view key, const std::string& value);

}  // namespace hlfs
