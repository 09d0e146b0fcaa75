// Orders a file's name changes against the answers that show its link count or change time to a user.
//
// Changes of different names commute, so a request that hides both values may overtake a pending change: one that waits
// for its confirmation (namespace/sender_confirmation.h) or has a provisional record. A request that may show them is
// an observer, and waits for the reservations that precede its arrival. An observer that is older than a pending change
// does not wait for it. Nothing overtakes that change meanwhile: the observer's answer could prove that the change
// follows a request that began after the end of its client. test_link_count_model.py checks these rules.
#pragma once

#include <boost/unordered_map.hpp>
#include <map>

#include "common/ids.h"
#include "common/result.h"
#include "runtime/synchronization.h"

namespace hlfs {

// Each wait fails with kConflict after kLockTimeout, and returns without a suspension after its last check.
class LinkCountOrder {
 public:
  using Ticket = uint64_t;

  explicit LinkCountOrder(Runtime& runtime) : runtime_(runtime) {}

  // Returns the position of a request that arrives now.
  Ticket take_ticket() { return next_ticket_++; }

  // Each entry lasts until its guard is destroyed.
  ScopeGuard add_observer(FileId file_id, Ticket arrival, uint64_t client_id);
  ScopeGuard add_provisional_change(FileId file_id, uint64_t client_id) {
    return add_change(file_id, client_id, /*is_reservation=*/false);
  }
  ScopeGuard add_reservation(FileId file_id, uint64_t client_id) {
    return add_change(file_id, client_id, /*is_reservation=*/true);
  }

  bool has_changes(FileId file_id) const;
  bool has_observers(FileId file_id) const;
  // For an observer.
  Task<Status> wait_for_reservations(FileId file_id, Ticket arrival);
  // After a success, the request may take effect before all changes that were pending at its arrival.
  Task<Status> wait_until_may_overtake(FileId file_id, Ticket arrival, uint64_t client_id);
  // Precedes add_reservation(). Waits while an observer waits for another reservation of this client. Otherwise the
  // new one could not be overtaken until then, and the concurrent changes of one slow client would delay all others.
  Task<Status> wait_until_may_reserve(FileId file_id, uint64_t client_id);

 private:
  struct Change {
    uint64_t client_id = 0;
    bool is_reservation = false;
    Notifier ended;
    Notifier unblocked;  // It has ended, or all older observers have.
  };
  struct File {
    std::map<Ticket, Change> changes;
    std::map<Ticket, uint64_t> observers;  // With their client ids.
  };

  // Ignores the observers of `client_id`: after its end, nobody sees their answers.
  static bool has_older_observer(const File& file, Ticket ticket, uint64_t client_id);
  ScopeGuard add_change(FileId file_id, uint64_t client_id, bool is_reservation);
  void erase_if_empty(FileId file_id);
  // Waits until `find_event(File&)` returns null instead of a notifier.
  template <class FindEvent>
  Task<Status> wait_for_events(FileId file_id, FindEvent find_event);

  Runtime& runtime_;
  Ticket next_ticket_ = 1;
  boost::unordered_map<FileId, File> files_;
};

}  // namespace hlfs
