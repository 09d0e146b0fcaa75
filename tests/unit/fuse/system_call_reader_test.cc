#include "fuse/caller/system_call_reader.h"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <thread>

namespace hlfs {
namespace {

TEST(SystemCallReaderTest, FollowsTheCallsOfAProcessUntilItsExit) {
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(pipe(pipe_ends.data()), 0);
  const FileDescriptor read_end(pipe_ends[0]);
  const FileDescriptor write_end(pipe_ends[1]);
  std::array<char, 32> buffer{};
  const std::array<uint64_t, 2> read_sizes{17, 26};
  const pid_t child_id = fork();
  ASSERT_GE(child_id, 0);
  if (child_id == 0) {
    close(write_end.get_value());
    for (const uint64_t size : read_sizes) std::ignore = read(read_end.get_value(), buffer.data(), size);
    _exit(0);
  }
  SystemCallReader reader;
  for (const uint64_t size : read_sizes) {
    SystemCall call;
    for (int count = 0; count < 10000 && (call.number != SYS_read || call.arguments[2] != size); ++count) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      call = reader.read_call(child_id).value_or(SystemCall());
    }
    EXPECT_EQ(call.number, SYS_read);
    EXPECT_EQ(call.arguments[1], reinterpret_cast<uintptr_t>(buffer.data()));
    EXPECT_EQ(call.arguments[2], size);
    ASSERT_EQ(write(write_end.get_value(), "x", 1), 1);
  }
  ASSERT_EQ(waitpid(child_id, nullptr, 0), child_id);
  EXPECT_EQ(reader.read_call(child_id), SystemCall());
  EXPECT_EQ(reader.read_call(0), SystemCall());
}

}  // namespace
}  // namespace hlfs
