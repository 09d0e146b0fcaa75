#include "namespace/renewal_service.h"

#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumRecallCount = 4096;

}  // namespace

Status RenewalService::handle_renew_leases(Request& request) {
  // The next leader must wait for these leases, even if the shard has no directory.
  if (!request.rows.contains(kRenewalMarkerKey)) {
    request.rows.put_bytes(std::string(kRenewalMarkerKey), {});
    request.rows.propose_writes();
  }
  // A home that has lost writes may have lost the row of a stable directory, or the directory.
  const uint32_t recovery_count = shard_.router.get_maps().get_map()->recovery_count();
  if (std::exchange(recovery_count_, recovery_count) != recovery_count || position_.log_id() == 0)
    position_.set_log_id(shard_.runtime.generate_random() | 1);

  const proto::RenewLeases& message = request.message.renew_leases();
  proto::RenewLeasesReply& reply = *request.reply.mutable_renew_leases();
  *reply.mutable_position() = position_;
  const uint64_t missed_count = position_.recall_count() - message.position().recall_count();
  if (message.position().log_id() != position_.log_id() || missed_count > recalled_ids_.size()) return {};
  reply.set_is_complete(true);
  std::vector<FileId> missed_ids(recalled_ids_.end() - static_cast<ptrdiff_t>(missed_count), recalled_ids_.end());
  std::ranges::sort(missed_ids);
  for (const FileId directory_id : missed_ids) reply.add_recalled_ids(directory_id);

  const Duration duration = shard_.leases.compute_lease_duration();
  reply.set_lease_ms(duration / 1ms);
  if (duration == 0s) return {};
  for (const uint64_t id : message.directory_ids()) {
    if (std::ranges::binary_search(missed_ids, FileId{id})) {
      count_event<"lease.renewal_of_recalled_lease_refused">();
    } else if (!shard_.leases.add_lease(FileId{id}, request.message.client_id(), request.call.get_channel(),
                                        request.message.time())) {
      reply.add_recalled_ids(id);
    }
  }
  return {};
}

Task<Status> RenewalService::handle_recall_leases(Request& request) {
  const proto::RecallLeases& message = request.message.recall_leases();
  const FileId directory_id{message.directory_id()};
  if (message.has_changing_client_id()) {
    co_await shard_.leases.announce_change(directory_id, message.changing_client_id());
    co_return Status{};
  }
  position_.set_recall_count(position_.recall_count() + 1);
  recalled_ids_.push_back(directory_id);
  if (recalled_ids_.size() > kMaximumRecallCount) recalled_ids_.pop_front();
  std::ignore = co_await shard_.leases.revoke_locally(directory_id);
  request.reply.mutable_recall_leases()->set_has_observers(shard_.leases.has_local_observers(directory_id));
  co_return Status{};
}

}  // namespace hlfs
