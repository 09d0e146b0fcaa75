#include "routing/request_expiry.h"

#include "runtime/synchronization.h"

namespace hlfs {
namespace {

// NTP changes the rate of a clock by at most 500 parts per million.
constexpr int kTimePerDrift = 1000;
// Each prepare of an rmdir repeats its contacts. A holder without a contact causes a confirmation.
constexpr int kMaximumContactCount = 64;

}  // namespace

void RequestExpiry::record_reply(const proto::ShardReply& reply) {
  readings_[ShardId{reply.shard()}] = {reply.term(), reply.clock_ns(), runtime_.get_time()};
}

void RequestExpiry::set_sender(proto::ShardRequest& request) const {
  proto::Sender& sender = *request.mutable_sender();
  sender.set_client_id(request.client_id());
  sender.clear_contacts();
  const auto add_contact = [&](uint32_t shard) {
    const auto found = readings_.find(ShardId{shard});
    if (found == readings_.end() || std::ranges::count(sender.contacts(), shard, &proto::Sender::Contact::shard) > 0)
      return;
    proto::Sender::Contact& contact = *sender.add_contacts();
    contact.set_shard(shard);
    contact.set_term(found->second.term);
    contact.set_clock_ns(found->second.clock_ns);
  };
  add_contact(request.shard());
  if (request.has_link()) add_contact(request.link().target().holder_hint());
  if (request.has_remove()) add_contact(request.remove().name().holder_hint());
  if (request.has_rename()) {
    add_contact(request.rename().source().holder_hint());
    add_contact(request.rename().target().holder_hint());
  }
  if (!request.remove().is_directory()) return;
  // Only the directory's home knows its holders.
  for (const auto& [shard, reading] : readings_) {
    if (sender.contacts_size() == kMaximumContactCount) break;
    add_contact(shard);
  }
}

void RequestExpiry::set_expiry(proto::ShardRequest& request, Instant expiry) const {
  if (request.has_request_id()) set_sender(request);
  const auto found = readings_.find(ShardId{request.shard()});
  if (found == readings_.end()) return request.set_expiry_ns(0);
  const Reading& reading = found->second;
  const Duration duration = expiry - reading.receive_time;
  request.set_expiry_term(reading.term);
  request.set_expiry_ns(reading.clock_ns + (duration - duration / kTimePerDrift).count());
}

Task<> RequestExpiry::wait_for_expiry() {
  const Instant now = runtime_.get_time();
  if (abandoned_expiry_ > now) co_await sleep_for(runtime_, abandoned_expiry_ - now);
}

}  // namespace hlfs
