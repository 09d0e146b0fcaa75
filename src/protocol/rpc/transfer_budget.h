// The bytes that an endpoint admits for one traffic class in one direction. Internal to src/protocol/rpc.
#pragma once

#include <boost/intrusive/list.hpp>
#include <cstddef>
#include <cstdint>

#include "rpc/flow_options.h"
#include "runtime/runtime.h"

namespace hlfs {

// Admits the claims of each account in order, and serves the accounts round-robin. An account that holds no bytes goes
// first and may fill the budget. The others may fill only half of it, so that a few peers cannot delay a new one.
class TransferBudget {
  using Hook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  template <class T>
  using List = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

 public:
  struct Account;

  // The bytes of one transfer, until it is destroyed. It must not outlive the budget.
  class Claim : public Hook {
   public:
    // Unless the claim is admitted at once, `on_admitted` runs later from the event loop. It may destroy the claim.
    Claim(TransferBudget& budget, Account& account, size_t byte_count, Callback on_admitted);
    Claim(const Claim&) = delete;
    ~Claim();

    bool is_waiting() const { return state_ == State::kWaiting; }
    TransferBudget& get_budget() const { return budget_; }
    // Admits a waiting claim whose payload has already arrived, without on_admitted. Returns false at twice
    // transfer_budget_bytes, or if an earlier claim of its account waits.
    bool admit_out_of_order();
    // Returns the admitted bytes to the budget. The account gets no credit while this claim lives. Returns false if
    // overdue_transfer_bytes is exhausted.
    bool mark_overdue();
    // Returns the admitted bytes of a download whose handler waits, and holds no payload yet.
    void release_bytes() { set_state(State::kReleased); }
    // Lowers the budget by the claim's bytes after a slow handler, and otherwise raises it. More admitted bytes than
    // the handlers can pass on would only take the link from the transfers that they await.
    void adapt_budget(bool was_handler_slow);

   private:
    friend class TransferBudget;
    enum class State : uint8_t { kWaiting, kAdmitted, kOverdue, kReleased };

    void set_state(State state);

    TransferBudget& budget_;
    Account& account_;
    size_t byte_count_;
    Callback on_admitted_;
    State state_ = State::kWaiting;
  };

  // The claims of one connection. It must outlive them.
  struct Account : Hook {
    List<Claim> waiting_claims;
    size_t admitted_bytes = 0;
    size_t overdue_bytes = 0;
    bool is_suspended = false;
  };

  TransferBudget(Runtime& runtime, const FlowOptions& options)
      : runtime_(runtime), options_(options), limit_bytes_(options.transfer_budget_bytes), admission_timer_(runtime) {}

  // A suspended account gets no credit.
  void set_suspended(Account& account, bool is_suspended);
  // Whether a payload that is sent before its credit would probably be wasted.
  bool is_contended() const { return admitted_bytes_ > limit_bytes_ / 2 || has_waiting_claims(); }
  // Records that an admitted transfer has advanced.
  void record_progress() { progress_time_ = runtime_.get_time(); }
  // Whether any transfer has advanced or finished recently.
  bool has_progress() const;
  size_t get_admitted_bytes() const { return admitted_bytes_; }
  size_t get_used_bytes() const { return admitted_bytes_ + overdue_bytes_; }

 private:
  bool has_waiting_claims() const { return !idle_accounts_.empty() || !active_accounts_.empty(); }
  // Returns the claim whose turn it is, if the budget permits it.
  Claim* find_admissible_claim();
  // Puts `account` at the end of the list to which it belongs now, if any.
  void requeue_account(Account& account);
  void schedule_admissions();

  Runtime& runtime_;
  const FlowOptions& options_;
  size_t limit_bytes_;
  // The accounts that wait and are eligible: those without admitted bytes, and the others.
  List<Account> idle_accounts_;
  List<Account> active_accounts_;
  size_t admitted_bytes_ = 0;
  size_t overdue_bytes_ = 0;
  Instant progress_time_;
  Timer admission_timer_;
};

}  // namespace hlfs
