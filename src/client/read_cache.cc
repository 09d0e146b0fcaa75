#include "client/read_cache.h"

#include "common/event_counter.h"
#include "routing/methods.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumSequenceCount = 1 << 14;
constexpr Duration kExpiryInterval = 100ms;

}  // namespace

ReadCache::ReadCache(Runtime& runtime, RpcEndpoint& rpc, bool is_enabled)
    : runtime_(runtime), is_enabled_(is_enabled), expiry_timer_(runtime) {
  rpc.register_handler(kRecallReadLeaseMethod, [this](const proto::RecallReadLeaseRequest& request, IncomingCall call) {
    drop_leases(FileId{request.file_id()}, ++last_sequence_);
    call.send_reply(proto::RecallLeaseReply());
  });
}

uint64_t ReadCache::assign_sequence(proto::ShardRequest& request) {
  if (!request.has_read_lease()) request.mutable_read_lease()->set_sequence(++last_sequence_);
  return request.read_lease().sequence();
}

ReadLeaseTicket ReadCache::request_lease(proto::ShardRequest& request, Duration duration) {
  if (!is_enabled_) return {.request_time = runtime_.get_time()};
  const uint64_t sequence = assign_sequence(request);
  request.mutable_read_lease()->set_duration_ms(duration / 1ms);
  return {sequence, runtime_.get_time()};
}

void ReadCache::release_leases(proto::ShardRequest& request, std::initializer_list<FileId> file_ids) {
  if (!is_enabled_) return;
  const uint64_t sequence = assign_sequence(request);
  for (const FileId file_id : file_ids) {
    drop_leases(file_id, sequence);
    request.mutable_read_lease()->add_released_ids(file_id);
  }
}

void ReadCache::drop_leases(FileId file_id, uint64_t sequence) {
  files_.erase(file_id);
  listings_.erase(file_id);
  if (minimum_sequences_.size() >= kMaximumSequenceCount) {
    minimum_sequences_.clear();
    default_minimum_sequence_ = sequence;
  }
  minimum_sequences_[file_id] = sequence;
}

bool ReadCache::may_accept(const ReadLeaseTicket& ticket, FileId file_id) {
  const auto found = minimum_sequences_.find(file_id);
  if (ticket.sequence < (found == minimum_sequences_.end() ? default_minimum_sequence_ : found->second)) {
    count_event<"client.read_lease_overtaken">();
    return false;
  }
  if (!expiry_timer_.is_running()) expiry_timer_.start(kExpiryInterval, [this] { drop_expired_leases(); });
  return true;
}

void ReadCache::accept_file(const ReadLeaseTicket& ticket, uint32_t lease_ms, const EntryName& name,
                            const Attributes& attributes) {
  if (lease_ms == 0 || !may_accept(ticket, get_file_id(attributes))) return;
  const Instant now = runtime_.get_time();
  const Instant expiry = ticket.compute_expiry(lease_ms);
  if (expiry <= now) return;
  // Two leases that are both valid now describe the same state, except for a directory's times.
  LeasedFile& file = files_[get_file_id(attributes)];
  const bool has_expired = file.expiry <= now;
  if (has_expired || !name.name.empty()) file.name = name;
  if (has_expired || file.attributes.change_time() < attributes.change_time()) file.attributes = attributes;
  file.expiry = std::max(file.expiry, expiry);
}

void ReadCache::accept_listing(const ReadLeaseTicket& ticket, LeasedListing listing) {
  const FileId directory_id = get_file_id(listing.attributes);
  if (may_accept(ticket, directory_id)) listings_[directory_id] = std::move(listing);
}

const Attributes* ReadCache::find_file(FileId file_id, const EntryName& name) {
  const auto found = files_.find(file_id);
  if (found == files_.end() || found->second.expiry <= runtime_.get_time()) return nullptr;
  return name.name.empty() || name == found->second.name ? &found->second.attributes : nullptr;
}

EntryName ReadCache::get_last_name(FileId file_id) const {
  const auto found = files_.find(file_id);
  return found == files_.end() ? EntryName() : found->second.name;
}

const LeasedListing* ReadCache::find_listing(FileId directory_id) {
  const auto found = listings_.find(directory_id);
  return found == listings_.end() || found->second.expiry <= runtime_.get_time() ? nullptr : &found->second;
}

void ReadCache::drop_expired_leases() {
  const auto has_expired = [now = runtime_.get_time()](const auto& element) { return element.second.expiry <= now; };
  erase_if(files_, has_expired);
  erase_if(listings_, has_expired);
  if (!files_.empty() || !listings_.empty()) expiry_timer_.start(kExpiryInterval, [this] { drop_expired_leases(); });
}

}  // namespace hlfs
