// A change that may have been overtaken (shard/access_table.h) reserves its subjects, and then asks its sender whether
// it is still running. An answer proves that the sender's end follows the reservation, for which later requests wait.
#pragma once

#include "namespace/namespace_shard.h"
#include "shard/request.h"

namespace hlfs {

// Returns an open connection on which the client has sent a small request to this server, or null.
ChannelHandle find_client_channel(NamespaceShard& shard, uint64_t client_id);
// Returns the connection for a call to the sender of `request`.
ChannelHandle select_channel(NamespaceShard& shard, const Request& request);

// After a success, needs_confirmation() is false until `request.reservation` is released. Does not reserve the subject
// SubjectKind::kFile of `ordered_file_id`, for which the caller has a reservation in the LinkCountOrder.
Task<Status> confirm_sender(NamespaceShard& shard, Request& request, FileId ordered_file_id = {});

// For a request whose access to the file has just been recorded. If this returns a ticket, it must call
// wait_for_name_changes() before it reads.
std::optional<LinkCountOrder::Ticket> enter_link_count_order(NamespaceShard& shard, Request& request, FileId file_id);
Task<Status> wait_for_name_changes(NamespaceShard& shard, const Request& request, FileId file_id,
                                   LinkCountOrder::Ticket arrival);

// Records the access. Returns false if it must first call wait_for_reservations().
bool begin_access(Shard& shard, const Request& request, const AccessSubjects& subjects);
// The same for a prepared action, which does not name its client. Returns false if `subject` is reserved.
bool begin_anonymous_access(Shard& shard, AccessSubject subject);
// Waits for the reservations that exist now. With `prepare`, whose transaction may hold a reservation elsewhere, it
// uses wait-die as for a lock.
Task<Status> wait_for_reservations(Shard& shard, AccessSubjects subjects, const proto::Prepare* prepare = nullptr);

}  // namespace hlfs
