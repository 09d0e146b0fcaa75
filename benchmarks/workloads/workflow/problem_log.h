#pragma once

#include <cstdint>
#include <mutex>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "call_queue.h"

namespace hlfs::workflow {

// Counts the calls that did not succeed, in all phases. Thread-safe.
class ProblemLog {
 public:
  void record_result(const CallResult& result);
  // Issues the calls of `queue` without pauses, and discards those after a failed one. Returns whether none failed.
  bool issue_all_calls(CallQueue& queue);

  // Unissued calls are a matter of speed, and do not count here.
  bool has_errors_or_wrong_answers() const;
  nlohmann::json format_problems() const;

 private:
  mutable std::mutex mutex_;
  uint64_t error_count_ = 0;
  uint64_t wrong_answer_count_ = 0;
  uint64_t unissued_count_ = 0;
  std::vector<std::string> examples_;
};

}  // namespace hlfs::workflow
