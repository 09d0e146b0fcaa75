#include "cli/huge_page_switch.h"

#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include <condition_variable>
#include <csignal>
#include <ctime>
#include <fstream>
#include <mutex>
#include <sstream>
#include <string>
#include <utility>

#include "common/time.h"

// jemalloc's options. Each arena keeps a partly used huge page, and the background thread returns the memory of idle
// arenas. A thread's cache holds the allocations of a whole batch of messages.
extern "C" const char* const malloc_conf =
    "thp:always,narenas:4,background_thread:true,max_background_threads:1,"
    "tcache_nslots_small_min:64,tcache_nslots_small_max:2048,lg_tcache_nslots_mul:3,tcache_gc_incr_bytes:1048576";

namespace hlfs {
namespace {

constexpr auto kSampleInterval = 250ms;
constexpr std::clock_t kBusyClocksPerSample = CLOCKS_PER_SEC / 20;  // A fifth of a core.

void set_huge_pages(bool are_enabled) { prctl(PR_SET_THP_DISABLE, are_enabled ? 0UL : 1UL, 0UL, 0UL, 0UL); }

// Moves the earlier heap, which has most of the hot objects, into huge pages. Its mappings have the flag "hg".
void collapse_small_pages() {
  std::ifstream mappings("/proc/self/smaps");
  void* begin = nullptr;
  void* end = nullptr;
  for (std::string line; std::getline(mappings, line);) {
    if (std::isupper(line.front()) == 0) {
      char dash = 0;
      std::istringstream(line) >> begin >> dash >> end;
    } else if (line.starts_with("VmFlags:") && line.find(" hg") != std::string::npos) {
      madvise(begin, static_cast<char*>(end) - static_cast<char*>(begin), MADV_COLLAPSE);
    }
  }
}

void follow_cpu_usage(const std::stop_token& stop) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  bool was_ever_busy = false;
  while (!stop.stop_requested()) {
    const std::clock_t start_clocks = std::clock();
    stopped.wait_for(lock, stop, kSampleInterval, [] { return false; });
    const bool is_busy = std::clock() - start_clocks >= kBusyClocksPerSample;
    set_huge_pages(is_busy);
    if (is_busy && !std::exchange(was_ever_busy, true)) collapse_small_pages();
  }
}

}  // namespace

void disable_huge_pages() { set_huge_pages(false); }

HugePageSwitch::HugePageSwitch() : thread_(follow_cpu_usage) {}

}  // namespace hlfs
