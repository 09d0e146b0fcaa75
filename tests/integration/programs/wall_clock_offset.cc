// A preload library that adds the seconds in the file $HLFS_WALL_CLOCK_OFFSET_FILE to CLOCK_REALTIME.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

const volatile int64_t* map_offset() {
  const char* const path = secure_getenv("HLFS_WALL_CLOCK_OFFSET_FILE");
  if (path == nullptr) std::abort();
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) std::abort();
  const void* const address = mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) std::abort();
  close(descriptor);
  return static_cast<const int64_t*>(address);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const volatile int64_t* const offset = map_offset();
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec += *offset;
  return result;
}
