// Unlike fmt::print, these functions do not throw after a write error. Command::run_program reports that of stdout.
#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <string>
#include <tuple>

namespace hlfs {

template <class... Arguments>
void print_text(std::FILE* stream, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
  std::ignore = std::fwrite(text.data(), 1, text.size(), stream);
}

template <class... Arguments>
void print_text(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  print_text(stdout, format, std::forward<Arguments>(arguments)...);
}

}  // namespace hlfs
