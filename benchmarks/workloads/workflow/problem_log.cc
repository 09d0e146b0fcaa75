#include "problem_log.h"

namespace hlfs::workflow {
namespace {

constexpr uint64_t kMaxExamplesPerOutcome = 20;

}  // namespace

void ProblemLog::record_result(const CallResult& result) {
  if (result.outcome == Outcome::kSuccess) return;
  const std::lock_guard lock(mutex_);
  if (result.outcome == Outcome::kUnissued) {
    ++unissued_count_;
    return;
  }
  uint64_t& count = result.outcome == Outcome::kError ? error_count_ : wrong_answer_count_;
  if (++count <= kMaxExamplesPerOutcome) examples_.push_back(result.problem);
}

bool ProblemLog::issue_all_calls(CallQueue& queue) {
  bool has_failed = false;
  while (queue.get_call_count() > 0) {
    const CallResult result = has_failed ? queue.discard_call() : queue.issue_call();
    record_result(result);
    has_failed |= result.has_failed;
  }
  return !has_failed;
}

bool ProblemLog::has_errors_or_wrong_answers() const {
  const std::lock_guard lock(mutex_);
  return error_count_ + wrong_answer_count_ > 0;
}

nlohmann::json ProblemLog::format_problems() const {
  const std::lock_guard lock(mutex_);
  return {{"error_count", error_count_},
          {"wrong_answer_count", wrong_answer_count_},
          {"unissued_count", unissued_count_},
          {"examples", examples_}};
}

}  // namespace hlfs::workflow
