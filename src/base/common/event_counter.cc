#include "common/event_counter.h"

#include <utility>

namespace hlfs {
namespace {

constinit const EventCounter* first_counter = nullptr;

}  // namespace

EventCounter::EventCounter(const char* name) noexcept : name_(name), next_(std::exchange(first_counter, this)) {}

std::map<std::string, uint64_t> get_event_counts() {
  std::map<std::string, uint64_t> counts;
  for (const EventCounter* counter = first_counter; counter != nullptr; counter = counter->next_) {
    counts[counter->name_] += counter->count_.load(std::memory_order_relaxed);
  }
  return counts;
}

}  // namespace hlfs
