#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <map>

#include <utility>

#include "common/ids.h"
#include "runtime/runtime.h"

namespace hlfs {

// When each client last renewed its handle of a file. It is not replicated: after a leader change or a move, the
// timeout of a lock starts again.
class HandleTable {
 public:
  HandleTable(Runtime& runtime, Duration timeout) : runtime_(runtime), timeout_(timeout), pruning_timer_(runtime) {}

  void renew(FileId file_id, uint64_t client_id) {
    expiries_[{file_id, client_id}] = runtime_.get_time() + timeout_;
    if (!pruning_timer_.is_running()) pruning_timer_.start(kRetentionFactor * timeout_, [this] { prune_expiries(); });
  }

  // Starts the timeout of a client that is not known yet.
  bool is_alive(FileId file_id, uint64_t client_id) {
    if (!expiries_.contains({file_id, client_id})) renew(file_id, client_id);
    return expiries_[{file_id, client_id}] > runtime_.get_time();
  }

  bool is_open(FileId file_id) {
    const auto [first, last] = find_clients(file_id);
    return std::any_of(first, last, [this](const auto& item) { return item.second > runtime_.get_time(); });
  }

  void erase_handles(FileId file_id) {
    const auto [first, last] = find_clients(file_id);
    expiries_.erase(first, last);
  }

 private:
  using Expiries = std::map<std::pair<FileId, uint64_t>, Instant>;

  // An expiry is kept this many timeouts, so that a waiter for a dead client's lock finds it.
  static constexpr int kRetentionFactor = 4;

  std::pair<Expiries::iterator, Expiries::iterator> find_clients(FileId file_id) {
    return {expiries_.lower_bound({file_id, 0}),
            expiries_.upper_bound({file_id, std::numeric_limits<uint64_t>::max()})};
  }

  void prune_expiries() {
    const Instant limit = runtime_.get_time() - kRetentionFactor * timeout_;
    std::erase_if(expiries_, [limit](const auto& item) { return item.second < limit; });
  }

  Runtime& runtime_;
  Duration timeout_;
  Expiries expiries_;
  Timer pruning_timer_;
};

}  // namespace hlfs
