// Process-wide counters of named events. Tests use them to prove that a branch ran; servers export them as metrics.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

namespace hlfs {

class EventCounter {
 public:
  // Registers the counter. `name` and the counter must have static storage duration.
  explicit EventCounter(const char* name) noexcept;

  void increment() { count_.fetch_add(1, std::memory_order_relaxed); }

 private:
  friend std::map<std::string, uint64_t> get_event_counts();

  const char* name_;
  const EventCounter* next_;
  std::atomic<uint64_t> count_{0};
};

// Returns every counter that is linked into the program, those at zero included.
std::map<std::string, uint64_t> get_event_counts();

template <size_t Size>
struct EventName {
  char text[Size]{};
  constexpr EventName(const char (&name)[Size]) { std::copy_n(name, Size, text); }
};

template <EventName Name>
inline EventCounter event_counter{Name.text};

// Counts one occurrence of the event `Name`, which has the form "component.what_happened".
template <EventName Name>
void count_event() {
  event_counter<Name>.increment();
}

}  // namespace hlfs
