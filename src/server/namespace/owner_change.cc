#include "namespace/owner_change.h"

#include <algorithm>
#include <iterator>
#include <vector>

#include "namespace/sender_confirmation.h"

namespace hlfs {
namespace {

// Covers the time from an open to its first renewal.
constexpr Duration kOpenerRetention = 1s;

}  // namespace

bool has_changed_owner(const Request& request) {
  return request.reply.has_attributes() &&
         (request.message.set_attributes().has_user_id() || request.message.write().later_changes().has_user_id());
}

// The recall of a directory's leases has made their holders observers.
Task<> announce_owner_change(NamespaceShard& shard, const Request& request) {
  const FileId file_id{request.reply.attributes().file_id()};
  const uint64_t sender_id = request.message.client_id();
  if (request.reply.attributes().type() == proto::FILE_TYPE_REGULAR) {
    std::vector<uint64_t> client_ids = shard.accesses.list_latest_clients(make_subject(SubjectKind::kFile, file_id),
                                                                          shard.runtime.get_time() - kOpenerRetention);
    std::ranges::copy(shard.handles.list_clients(file_id), std::back_inserter(client_ids));
    for (const uint64_t client_id : client_ids) {
      if (client_id != sender_id) shard.leases.add_observer(file_id, client_id, find_client_channel(shard, client_id));
    }
  }
  if (shard.leases.has_observers(file_id)) co_await shard.leases.announce_change(file_id, sender_id);
}

}  // namespace hlfs
