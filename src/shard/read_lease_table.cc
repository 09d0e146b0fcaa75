#include "shard/read_lease_table.h"

#include "common/event_counter.h"
#include "routing/methods.h"

namespace hlfs {
namespace {

// After a recall, a file gets no lease until it has had no writer for this many times the longest lease.
constexpr int kContentionFactor = 10;

}  // namespace

ReadLeaseTable::ReadLeaseTable(Runtime& runtime, RpcEndpoint& rpc, Duration maximum_duration,
                               bool may_have_inherited_leases)
    : runtime_(runtime), rpc_(rpc), maximum_duration_(maximum_duration), expiry_timer_(runtime) {
  if (may_have_inherited_leases) inherited_expiry_ = runtime.get_time() + maximum_duration;
}

uint32_t ReadLeaseTable::grant(FileId file_id, const proto::ShardRequest& request, const ChannelHandle& channel) {
  const auto duration_ms = std::min<uint32_t>(request.read_lease().duration_ms(), maximum_duration_ / 1ms);
  if (duration_ms == 0) return 0;
  const Instant now = runtime_.get_time();
  File& file = files_[file_id];
  if (now < file.contended_until) {
    count_event<"read_lease.refused_when_contended">();
    return 0;
  }
  const auto found = std::ranges::find(file.leases, request.client_id(), &Lease::client_id);
  Lease& lease = found != file.leases.end() ? *found : file.leases.emplace_back();
  lease = {request.client_id(), std::max(lease.sequence, request.read_lease().sequence()), channel,
           std::max(lease.expiry, now + duration_ms * 1ms)};
  if (!expiry_timer_.is_running()) expiry_timer_.start(maximum_duration_, [this] { drop_expired_leases(); });
  return duration_ms;
}

template <class Predicate>
void ReadLeaseTable::drop_lease(FileId file_id, Predicate should_drop) {
  const auto file = files_.find(file_id);
  if (file == files_.end()) return;
  const auto lease = std::ranges::find_if(file->second.leases, should_drop);
  if (lease == file->second.leases.end()) return;
  const bool is_recalled = lease->is_recalled;
  file->second.leases.erase(lease);
  if (is_recalled) recalled_lease_dropped_.notify_all();
}

void ReadLeaseTable::release(const proto::ShardRequest& request) {
  const proto::ReadLeaseRequest& message = request.read_lease();
  const uint64_t client_id = message.has_client_id() ? message.client_id() : request.client_id();
  for (const uint64_t file_id : message.released_ids()) {
    drop_lease(FileId{file_id},
               [&](const Lease& lease) { return lease.client_id == client_id && lease.sequence < message.sequence(); });
  }
}

bool ReadLeaseTable::start_recall(FileId file_id) {
  if (inherited_expiry_ && runtime_.get_time() >= *inherited_expiry_) inherited_expiry_.reset();
  const auto found = files_.find(file_id);
  if (found == files_.end()) return inherited_expiry_.has_value();
  File& file = found->second;
  const Instant now = runtime_.get_time();
  std::erase_if(file.leases, [now](const Lease& lease) { return lease.expiry <= now; });
  const bool has_leases = !file.leases.empty();
  if (has_leases || now < file.contended_until) file.contended_until = now + kContentionFactor * maximum_duration_;
  std::vector<Lease> recalled_leases;
  for (Lease& lease : file.leases) {
    if (!std::exchange(lease.is_recalled, true)) recalled_leases.push_back(lease);
  }
  for (Lease& lease : recalled_leases) recalls_.spawn(recall_lease(file_id, std::move(lease)));
  return has_leases || inherited_expiry_.has_value();
}

Task<> ReadLeaseTable::wait_for_recall(FileId file_id) {
  const Instant now = runtime_.get_time();
  if (inherited_expiry_) {
    count_event<"read_lease.inherited_lease_waited_out">();
    co_await sleep_for(runtime_, std::max(*inherited_expiry_ - now, 0ns));
    co_return;
  }
  const auto found = files_.find(file_id);
  if (found == files_.end() || found->second.leases.empty()) co_return;
  const Instant expiry = std::ranges::min_element(found->second.leases, {}, &Lease::expiry)->expiry;
  if (!co_await wait_with_timeout(runtime_, recalled_lease_dropped_, std::max(expiry - now, 0ns))) {
    count_event<"read_lease.waited_out">();
  }
}

Task<> ReadLeaseTable::recall_lease(FileId file_id, Lease lease) {
  const ChannelHandle channel = lease.channel.lock();
  if (!channel) co_return;
  proto::RecallReadLeaseRequest request;
  request.set_file_id(file_id);
  if (!co_await rpc_.call(channel, kRecallReadLeaseMethod, request, {.timeout = maximum_duration_})) co_return;
  count_event<"read_lease.recalled">();
  drop_lease(file_id,
             [&](const Lease& other) { return other.client_id == lease.client_id && other.expiry == lease.expiry; });
}

void ReadLeaseTable::drop_expired_leases() {
  const Instant now = runtime_.get_time();
  erase_if(files_, [now](auto& element) {
    File& file = element.second;
    std::erase_if(file.leases, [now](const Lease& lease) { return lease.expiry <= now; });
    return file.leases.empty() && file.contended_until <= now;
  });
  if (!files_.empty()) expiry_timer_.start(maximum_duration_, [this] { drop_expired_leases(); });
}

}  // namespace hlfs
