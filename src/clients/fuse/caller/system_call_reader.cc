#include "fuse/caller/system_call_reader.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>

namespace hlfs {
namespace {

// `line` has the decimal number, and the hexadecimal arguments unless the number is negative.
SystemCall parse_call(char* line) {
  SystemCall call{.number = static_cast<int>(std::strtol(line, &line, 10))};
  for (uint64_t& argument : call.arguments) argument = std::strtoull(line, &line, 16);
  return call.is_unreadable() ? SystemCall() : call;
}

}  // namespace

std::optional<SystemCall> SystemCallReader::read_call(uint32_t thread_id) {
  ThreadFile& file = files_[thread_id % files_.size()];
  std::array<char, 256> line{};
  const auto read_line = [&] { return pread(file.descriptor.get_value(), line.data(), line.size() - 1, 0) > 0; };
  // The file of a thread that has exited returns ESRCH, also after its id was reused.
  if (file.thread_id != thread_id || !read_line()) {
    file = {thread_id, FileDescriptor(open(fmt::format("/proc/{}/syscall", thread_id).c_str(), O_RDONLY | O_CLOEXEC))};
    if (!read_line()) return SystemCall();
  }
  if (std::string_view(line.data()) == "running\n") return std::nullopt;
  return parse_call(line.data());
}

}  // namespace hlfs
