// A preload library that subtracts a process's lost time from its monotonic clocks. stopped_clocks.py stores that time,
// as a 64-bit count of nanoseconds, in the file $HLFS_LOST_TIME_DIRECTORY/PID.
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>
#include <string>

namespace {

constexpr int64_t kNanosecondsPerSecond = 1'000'000'000;

constinit const std::atomic<int64_t> kNoLostTime = 0;
constinit const std::atomic<int64_t>* lost_time_ns = &kNoLostTime;

[[gnu::constructor]] void map_lost_time() {
  const char* const directory = std::getenv("HLFS_LOST_TIME_DIRECTORY");
  if (directory == nullptr) return;
  const std::string path = std::string(directory) + "/" + std::to_string(getpid());
  const int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  void* const mapping = ftruncate(descriptor, sizeof(int64_t)) == 0
                            ? mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0)
                            : MAP_FAILED;
  if (mapping == MAP_FAILED) {
    std::perror(path.c_str());
    std::abort();
  }
  close(descriptor);
  lost_time_ns = static_cast<const std::atomic<int64_t>*>(mapping);
}

bool is_monotonic(clockid_t clock_id) { return clock_id == CLOCK_MONOTONIC || clock_id == CLOCK_BOOTTIME; }

timespec add_nanoseconds(timespec time, int64_t delta_ns) {
  const int64_t fraction_ns = kNanosecondsPerSecond + time.tv_nsec + delta_ns % kNanosecondsPerSecond;
  return {time.tv_sec - 1 + delta_ns / kNanosecondsPerSecond + fraction_ns / kNanosecondsPerSecond,
          fraction_ns % kNanosecondsPerSecond};
}

template <class Function>
Function* find_next_definition(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  static auto* const read_clock = find_next_definition<decltype(clock_gettime)>("clock_gettime");
  if (!is_monotonic(clock_id)) return read_clock(clock_id, time);
  // A pause between the two readings would make the clock jump.
  while (true) {
    const int64_t offset_ns = *lost_time_ns;
    if (read_clock(clock_id, time) != 0) return -1;
    *time = add_nanoseconds(*time, -offset_ns);
    if (offset_ns == *lost_time_ns) return 0;
  }
}

// The kernel compares `deadline` with its own clock.
extern "C" int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock_id,
                                      const timespec* deadline) {
  static auto* const wait = find_next_definition<decltype(pthread_cond_clockwait)>("pthread_cond_clockwait");
  const timespec kernel_deadline = add_nanoseconds(*deadline, is_monotonic(clock_id) ? lost_time_ns->load() : 0);
  return wait(condition, mutex, clock_id, &kernel_deadline);
}
