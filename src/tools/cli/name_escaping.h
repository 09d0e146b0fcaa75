// File names are arbitrary bytes; JSON and terminals are not.
#pragma once

#include <string>
#include <string_view>

namespace hlfs {

// Returns valid UTF-8 without control characters, for a JSON string or a terminal. A backslash becomes \\, and each
// byte of a control character or of invalid UTF-8 becomes \xHH. `printf %b` restores the bytes.
std::string escape_name(std::string_view name);

}  // namespace hlfs
