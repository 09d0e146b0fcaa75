// Small text files that people edit.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"

namespace hlfs {

inline constexpr std::string_view kNoBreakSpace = "\xc2\xa0";

struct TextLine {
  size_t number = 0;
  std::string text;
};

// Returns the lines that have content, without a byte order mark, comments and surrounding white space. A comment
// starts with a `#` at the start of a line or after white space, outside quotation marks.
std::vector<TextLine> split_lines(std::string_view text);
// Removes one pair of single or double quotation marks that encloses `text`.
std::string_view remove_quotes(std::string_view text);
// Splits at white space, commas and semicolons, and drops quotation marks and empty fields.
std::vector<std::string> split_fields(std::string_view text);
std::optional<uint64_t> parse_unsigned(std::string_view text);
// Prefixes the message of `error` with the location of `line`.
Failure make_line_error(std::string_view source_name, const TextLine& line, const Error& error);

// Fails with kInvalidArgument for a file that is too large, or that has a null byte as UTF-16 text does.
Result<std::string> read_text_file(const std::filesystem::path& path);
// Replaces the file atomically and durably, with mode 0600.
Status write_private_file(const std::filesystem::path& path, std::string_view content);

}  // namespace hlfs
