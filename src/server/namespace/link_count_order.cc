#include "namespace/link_count_order.h"

#include <algorithm>

#include "common/event_counter.h"
#include "shard/lock_table.h"

namespace hlfs {

bool LinkCountOrder::has_older_observer(const File& file, Ticket ticket, uint64_t client_id) {
  return std::any_of(file.observers.begin(), file.observers.lower_bound(ticket),
                     [client_id](const auto& observer) { return observer.second != client_id; });
}

ScopeGuard LinkCountOrder::add_observer(FileId file_id, Ticket arrival, uint64_t client_id) {
  files_[file_id].observers.emplace(arrival, client_id);
  return ScopeGuard([this, file_id, arrival] {
    File& file = files_.at(file_id);
    file.observers.erase(arrival);
    for (auto& [ticket, change] : file.changes) {
      if (change.unblocked.has_waiters() && !has_older_observer(file, ticket, change.client_id))
        change.unblocked.notify_all();
    }
    erase_if_empty(file_id);
  });
}

ScopeGuard LinkCountOrder::add_change(FileId file_id, uint64_t client_id, bool is_reservation) {
  const Ticket ticket = take_ticket();
  Change& change = files_[file_id].changes[ticket];
  change.client_id = client_id;
  change.is_reservation = is_reservation;
  return ScopeGuard([this, file_id, ticket] {
    File& file = files_.at(file_id);
    file.changes.at(ticket).ended.notify_all();
    file.changes.at(ticket).unblocked.notify_all();
    file.changes.erase(ticket);
    erase_if_empty(file_id);
  });
}

void LinkCountOrder::erase_if_empty(FileId file_id) {
  const auto file = files_.find(file_id);
  if (file->second.changes.empty() && file->second.observers.empty()) files_.erase(file);
}

bool LinkCountOrder::has_changes(FileId file_id) const {
  const auto file = files_.find(file_id);
  return file != files_.end() && !file->second.changes.empty();
}

bool LinkCountOrder::has_observers(FileId file_id) const {
  const auto file = files_.find(file_id);
  return file != files_.end() && !file->second.observers.empty();
}

template <class FindEvent>
Task<Status> LinkCountOrder::wait_for_events(FileId file_id, FindEvent find_event) {
  const Instant deadline = runtime_.get_time() + kLockTimeout;
  while (true) {
    const auto file = files_.find(file_id);
    Notifier* const event = file == files_.end() ? nullptr : find_event(file->second);
    if (event == nullptr) co_return Status{};
    if (runtime_.get_time() >= deadline)
      co_return make_error(ErrorCode::kConflict, "an earlier name change of file_id={} is undecided", file_id);
    co_await wait_with_timeout(runtime_, *event, deadline - runtime_.get_time());
  }
}

// The newest reservation usually ends last, so one wait suffices.
Task<Status> LinkCountOrder::wait_for_reservations(FileId file_id, Ticket arrival) {
  return wait_for_events(file_id, [arrival](File& file) -> Notifier* {
    for (auto change = file.changes.lower_bound(arrival); change != file.changes.begin();) {
      if (!(--change)->second.is_reservation) continue;
      count_event<"link_count.observer_waited">();
      return &change->second.ended;
    }
    return nullptr;
  });
}

Task<Status> LinkCountOrder::wait_until_may_overtake(FileId file_id, Ticket arrival, uint64_t client_id) {
  return wait_for_events(file_id, [arrival, client_id](File& file) -> Notifier* {
    bool overtakes_change = false;
    for (auto change = file.changes.lower_bound(arrival); change != file.changes.begin();) {
      // A client sends no request after its own end.
      if ((--change)->second.client_id == client_id) continue;
      if (has_older_observer(file, change->first, change->second.client_id)) {
        count_event<"link_count.overtaking_waited">();
        return &change->second.unblocked;
      }
      overtakes_change = true;
      if (file.observers.empty()) break;
    }
    if (overtakes_change) count_event<"link_count.change_overtaken">();
    return nullptr;
  });
}

Task<Status> LinkCountOrder::wait_until_may_reserve(FileId file_id, uint64_t client_id) {
  return wait_for_events(file_id, [client_id](File& file) -> Notifier* {
    if (file.observers.empty()) return nullptr;
    for (auto change = file.changes.lower_bound(file.observers.rbegin()->first); change != file.changes.begin();) {
      --change;
      if (change->second.client_id != client_id || !change->second.is_reservation) continue;
      count_event<"link_count.reservation_waited">();
      return &change->second.ended;
    }
    return nullptr;
  });
}

}  // namespace hlfs
