// Decides whether a history is linearizable. journal/history-checker.md explains the algorithm.
#pragma once

#include <cstddef>
#include <string>

#include "common/time.h"
#include "history/history.h"

namespace hlfs::history {

struct CheckOptions {
  // The largest difference between the clocks of two clients. Every operation is extended by this much.
  Duration clock_error{};
  // The most states that the search for one operation may visit.
  size_t maximum_state_count = 1'000'000;
};

enum class Verdict : uint8_t { kLinearizable, kNotLinearizable, kTooManyStates };

struct CheckResult {
  Verdict verdict = Verdict::kLinearizable;
  // The first operation that no order explains, the operations that led to it, and the states in which it can run.
  std::string counterexample;
  size_t visited_state_count = 0;
};

CheckResult check_history(const History& history, CheckOptions options = {});

}  // namespace hlfs::history
