#include "common/event_counter.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <cstdlib>
#include <cstring>
#include <ctime>
#include <utility>

namespace hlfs {
namespace {

constinit const EventCounter* first_counter = nullptr;

}  // namespace

EventCounter::EventCounter(const char* name) noexcept : name_(name), next_(std::exchange(first_counter, this)) {}

int64_t trace_now() {
  timespec t;
  clock_gettime(CLOCK_REALTIME, &t);
  return t.tv_sec * 1000000 + t.tv_nsec / 1000;
}
struct Rec {
  int64_t t;
  int32_t a, b, c;
  char n[44];
};
void trace(const char* name, int64_t a, int64_t b, int64_t c) {
  static Rec* recs = []() -> Rec* {
    const char* d = getenv("RB_TRACE");
    if (!d) return nullptr;
    char buf[600] = {};
    int f = open("/proc/self/cmdline", O_RDONLY);
    int n = read(f, buf, 599);
    close(f);
    std::string s(buf, n);
    for (char& ch : s)
      if (!ch) ch = ' ';
    std::string nm;
    auto p = s.find("--id ");
    if (p != s.npos)
      nm = "s" + std::to_string(atoi(s.c_str() + p + 5));
    else if (s.find("--ready-file") != s.npos)
      nm = s.find("delete") != s.npos ? "del" : "bench";
    else if (s.find("--foreground") != s.npos)
      nm = "m" + s.substr(s.size() - 2, 1);
    else
      return nullptr;
    f = open((std::string(d) + "/" + nm).c_str(), O_RDWR | O_CREAT, 0600);
    if (ftruncate(f, 64 << 22)) return nullptr;
    return (Rec*)mmap(0, 64 << 22, 3, MAP_SHARED, f, 0);
  }();
  static std::atomic<size_t> next;
  if (!recs) return;
  size_t i = next++;
  if (i >= (1 << 22)) return;
  Rec& r = recs[i];
  r.t = trace_now();
  r.a = a;
  r.b = b;
  r.c = c;
  strncpy(r.n, name, 43);
}
void EventCounter::increment() {
  uint64_t c = count_.fetch_add(1, std::memory_order_relaxed) + 1;
  timespec t;
  clock_gettime(CLOCK_MONOTONIC_COARSE, &t);
  int64_t n = t.tv_sec * 1000 + t.tv_nsec / 1000000;
  if (n - last_ >= 10) {
    last_ = n;
    trace(name_, c - last_count_);
    last_count_ = c;
  }
}
std::map<std::string, uint64_t> get_event_counts() {
  std::map<std::string, uint64_t> counts;
  for (const EventCounter* counter = first_counter; counter != nullptr; counter = counter->next_) {
    counts[counter->name_] += counter->count_.load(std::memory_order_relaxed);
  }
  return counts;
}

}  // namespace hlfs
