#include "cli/huge_page_switch.h"

#include <sys/prctl.h>

#include <condition_variable>
#include <csignal>
#include <ctime>
#include <mutex>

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

void follow_cpu_usage(const std::stop_token& stop) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  while (!stop.stop_requested()) {
    const std::clock_t start_clocks = std::clock();
    stopped.wait_for(lock, stop, kSampleInterval, [] { return false; });
    set_huge_pages(std::clock() - start_clocks >= kBusyClocksPerSample);
  }
}

}  // namespace

void disable_huge_pages() { set_huge_pages(false); }

HugePageSwitch::HugePageSwitch() : thread_(follow_cpu_usage) {}

}  // namespace hlfs
