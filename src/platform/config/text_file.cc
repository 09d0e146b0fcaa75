#include "config/text_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/algorithm/string.hpp>
#include <cerrno>
#include <charconv>
#include <cstdio>
#include <memory>

namespace hlfs {
namespace {

constexpr size_t kMaximumFileBytes = 4 << 20;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

using File = std::unique_ptr<FILE, decltype(&fclose)>;

bool is_quote(char character) { return character == '"' || character == '\''; }

std::string_view remove_comment(std::string_view line) {
  for (size_t index = 0; index < line.size(); ++index) {
    if (is_quote(line[index]) && index > 0 &&
        std::string_view(" \t=").find(line[index - 1]) != std::string_view::npos) {
      if (const size_t end = line.find(line[index], index + 1); end != std::string_view::npos) index = end;
    } else if (line[index] == '#' && (index == 0 || line[index - 1] == ' ' || line[index - 1] == '\t')) {
      return line.substr(0, index);
    }
  }
  return line;
}

}  // namespace

std::vector<TextLine> split_lines(std::string_view text) {
  if (text.starts_with(kByteOrderMark)) text.remove_prefix(kByteOrderMark.size());
  std::vector<std::string> raw_lines;
  boost::split(raw_lines, boost::replace_all_copy(std::string(text), "\r\n", "\n"), boost::is_any_of("\r\n"));
  std::vector<TextLine> lines;
  for (size_t index = 0; index < raw_lines.size(); ++index) {
    std::string content = boost::trim_copy(std::string(remove_comment(raw_lines[index])));
    if (!content.empty()) lines.push_back({index + 1, std::move(content)});
  }
  return lines;
}

std::string_view remove_quotes(std::string_view text) {
  const bool is_quoted = text.size() >= 2 && is_quote(text.front()) && text.back() == text.front();
  return is_quoted ? text.substr(1, text.size() - 2) : text;
}

std::vector<std::string> split_fields(std::string_view text) {
  std::vector<std::string> fields;
  boost::split(fields, text, boost::is_any_of(" \t,;\""));
  std::erase(fields, "");
  return fields;
}

std::optional<uint64_t> parse_unsigned(std::string_view text) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return value;
}

Failure make_line_error(std::string_view source_name, const TextLine& line, const Error& error) {
  const char* hint = line.text.find(kNoBreakSpace) == std::string::npos ? "" : " (the line has a no-break space)";
  return make_error(error.code, "{}, line {}: {}{}", source_name, line.number, describe_error(error), hint);
}

Result<std::string> read_text_file(const std::filesystem::path& path) {
  const File file(fopen(path.c_str(), "re"), fclose);
  if (!file) return make_system_error(errno, "cannot open " + path.string());
  std::string text;
  char chunk[4096];
  while (const size_t size = fread(chunk, 1, sizeof(chunk), file.get())) {
    text.append(chunk, size);
    if (text.size() > kMaximumFileBytes) {
      return make_error(ErrorCode::kInvalidArgument, "{} is larger than {} bytes", path.string(), kMaximumFileBytes);
    }
  }
  if (ferror(file.get()) != 0) return make_system_error(errno, "cannot read " + path.string());
  if (text.find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "{} has a null byte; save it as UTF-8 text", path.string());
  }
  return text;
}

Status write_private_file(const std::filesystem::path& path, std::string_view content) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  const File file(descriptor < 0 ? nullptr : fdopen(descriptor, "w"), fclose);
  if (!file) return make_system_error(errno, "cannot create a file beside " + path.string());
  if (fwrite(content.data(), 1, content.size(), file.get()) != content.size() || fflush(file.get()) != 0 ||
      fsync(fileno(file.get())) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0) {
    const Failure failure = make_system_error(errno, "cannot write " + path.string());
    unlink(temporary_path.c_str());
    return failure;
  }
  const File directory(fopen(std::filesystem::absolute(path).parent_path().c_str(), "re"), fclose);
  if (!directory || fsync(fileno(directory.get())) != 0) {
    return make_system_error(errno, "cannot synchronize the directory of " + path.string());
  }
  return {};
}

}  // namespace hlfs
