#include "rpc/transfer_budget.h"

#include <algorithm>

#include "common/check.h"
#include "common/event_counter.h"

namespace hlfs {

constexpr Duration kStallTimeout = 1s;

TransferBudget::Claim::Claim(TransferBudget& budget, Account& account, size_t byte_count, Callback on_admitted)
    : budget_(budget), account_(account), byte_count_(byte_count), on_admitted_(std::move(on_admitted)) {
  account.waiting_claims.push_back(*this);
  if (!account.is_linked()) budget.requeue_account(account);
  if (budget.find_admissible_claim() == this) {
    set_state(State::kAdmitted);
  } else {
    count_event<"flow.transfer_queued">();
  }
}

TransferBudget::Claim::~Claim() {
  if (state_ == State::kAdmitted) budget_.record_progress();
  set_state(State::kWaiting);
}

bool TransferBudget::Claim::admit_out_of_order() {
  HLFS_CHECK(is_waiting());
  if (this != &account_.waiting_claims.front()) return false;
  if (budget_.admitted_bytes_ + byte_count_ > 2 * budget_.options_.transfer_budget_bytes) return false;
  set_state(State::kAdmitted);
  return true;
}

bool TransferBudget::Claim::mark_overdue() {
  HLFS_CHECK(!is_waiting());
  if (state_ == State::kOverdue) return true;
  if (budget_.overdue_bytes_ + byte_count_ > budget_.options_.overdue_transfer_bytes) return false;
  count_event<"flow.transfer_overdue">();
  budget_.record_progress();
  set_state(State::kOverdue);
  return true;
}

void TransferBudget::Claim::adapt_budget(bool was_handler_slow) {
  size_t& limit_bytes = budget_.limit_bytes_;
  limit_bytes = was_handler_slow ? limit_bytes - std::min(limit_bytes, byte_count_) : limit_bytes + byte_count_;
  const FlowOptions& options = budget_.options_;
  limit_bytes = std::min(std::max(limit_bytes, options.minimum_upload_budget_bytes), options.transfer_budget_bytes);
}

// Also removes the claim from its account's queue.
void TransferBudget::Claim::set_state(State state) {
  unlink();
  const auto update_total = [&](size_t& total, State counted_state) {
    if (state_ == counted_state) total -= byte_count_;
    if (state == counted_state) total += byte_count_;
  };
  if (budget_.admitted_bytes_ == 0) budget_.record_progress();
  update_total(budget_.admitted_bytes_, State::kAdmitted);
  update_total(account_.admitted_bytes, State::kAdmitted);
  update_total(budget_.overdue_bytes_, State::kOverdue);
  update_total(account_.overdue_bytes, State::kOverdue);
  state_ = state;
  budget_.requeue_account(account_);
  budget_.schedule_admissions();
}

void TransferBudget::set_suspended(Account& account, bool is_suspended) {
  account.is_suspended = is_suspended;
  requeue_account(account);
  schedule_admissions();
}

bool TransferBudget::has_progress() const { return runtime_.get_time() - progress_time_ <= kStallTimeout; }

TransferBudget::Claim* TransferBudget::find_admissible_claim() {
  if (!has_waiting_claims()) return nullptr;
  const bool is_idle = !idle_accounts_.empty();
  Claim& claim = (is_idle ? idle_accounts_ : active_accounts_).front().waiting_claims.front();
  const size_t limit = limit_bytes_ / (is_idle ? 1 : 2);
  return admitted_bytes_ == 0 || admitted_bytes_ + claim.byte_count_ <= limit ? &claim : nullptr;
}

void TransferBudget::requeue_account(Account& account) {
  account.unlink();
  if (account.waiting_claims.empty() || account.is_suspended || account.overdue_bytes > 0) return;
  (account.admitted_bytes == 0 ? idle_accounts_ : active_accounts_).push_back(account);
}

void TransferBudget::schedule_admissions() {
  if (admission_timer_.is_running() || find_admissible_claim() == nullptr) return;
  admission_timer_.start(0s, [this] {
    while (Claim* const claim = find_admissible_claim()) {
      claim->set_state(Claim::State::kAdmitted);
      std::exchange(claim->on_admitted_, {})();
    }
  });
}

}  // namespace hlfs
