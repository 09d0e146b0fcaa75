// Proves that a test ran the branches that it is meant to cover.
#pragma once

#include <gtest/gtest.h>

#include <vector>

#include "common/event_counter.h"

namespace hlfs {

// Fails the test unless each of the event counters `names` increases during the lifetime of this object.
class ExpectedEvents {
 public:
  ExpectedEvents(std::initializer_list<const char*> names) : names_(names.begin(), names.end()) {}
  ExpectedEvents(const ExpectedEvents&) = delete;
  ExpectedEvents& operator=(const ExpectedEvents&) = delete;

  ~ExpectedEvents() {
    std::map<std::string, uint64_t> counts = get_event_counts();
    for (const std::string& name : names_) EXPECT_GT(counts[name], initial_counts_[name]) << "event counter " << name;
  }

 private:
  std::vector<std::string> names_;
  std::map<std::string, uint64_t> initial_counts_ = get_event_counts();
};

}  // namespace hlfs
