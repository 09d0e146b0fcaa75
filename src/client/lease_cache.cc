#include "client/lease_cache.h"

#include "common/event_counter.h"
#include "routing/methods.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumRecallCount = 4096;
constexpr size_t kReleaseConcurrency = 256;

}  // namespace

LeaseCache::LeaseCache(Session& session) : session_(session) {
  session.get_rpc().register_handler(kRecallLeaseMethod, [this](proto::RecallLeaseRequest request, IncomingCall call) {
    const FileId directory_id{request.directory_id()};
    tasks_.spawn(request.announces_change() ? handle_change(directory_id, std::move(call))
                                            : handle_recall(directory_id, std::move(call)));
  });
}

std::optional<DirectoryLease> LeaseCache::find_lease(const EntryName& name, Instant now) {
  const std::lock_guard lock(mutex_);
  const DirectoryLease* lease = use_lease(name, now);
  return lease == nullptr ? std::nullopt : std::optional(*lease);
}

std::optional<DirectoryLease> LeaseCache::find_lease(FileId directory_id, Instant now) {
  const std::lock_guard lock(mutex_);
  const DirectoryLease* lease = use_lease(directory_id, now);
  return lease == nullptr ? std::nullopt : std::optional(*lease);
}

std::optional<FileId> LeaseCache::find_leased_id(const EntryName& name, Instant now) {
  const std::lock_guard lock(mutex_);
  const DirectoryLease* lease = use_lease(name, now);
  return lease == nullptr ? std::nullopt : std::optional(get_file_id(lease->attributes));
}

const DirectoryLease* LeaseCache::use_lease(const EntryName& name, Instant now) {
  const auto found = directory_ids_.find(name);
  return found == directory_ids_.end() ? nullptr : use_lease(found->second, now);
}

const DirectoryLease* LeaseCache::use_lease(FileId directory_id, Instant now) {
  const auto found = records_.find(directory_id);
  if (found == records_.end()) return nullptr;
  Record& record = *found->second;
  if (record.is_recalled || now >= record.lease.expiry) return nullptr;
  record.is_used = true;
  return &record.lease;
}

bool LeaseCache::wants_lease() const {
  const ClientOptions& options = session_.get_options();
  return options.uses_leases && !is_releasing_ && records_.size() < options.maximum_lease_count;
}

bool LeaseCache::was_recalled_since(FileId directory_id, Instant time) const {
  const auto found = recall_times_.find(directory_id);
  return time <= (found == recall_times_.end() ? forgotten_recall_time_ : found->second);
}

void LeaseCache::accept_lease(const EntryName& name, const Attributes& attributes, uint32_t lease_ms,
                              Instant request_time) {
  if (lease_ms == 0 || is_releasing_) return;
  const FileId directory_id = get_file_id(attributes);
  if (was_recalled_since(directory_id, request_time)) {
    count_event<"client.lease_overtaken_by_recall">();
    return;
  }
  Runtime& runtime = session_.get_runtime();
  const Instant now = runtime.get_time();
  const Duration duration = get_usable_lease_duration(std::chrono::milliseconds(lease_ms));
  const Instant expiry = request_time + duration;
  if (expiry <= now) return;

  const std::lock_guard lock(mutex_);
  std::unique_ptr<Record>& record = records_[directory_id];
  if (!record) record = std::make_unique<Record>(runtime);
  DirectoryLease& lease = record->lease;
  if (now < lease.expiry) {
    const bool loses_name = name.name.empty() && !lease.name.name.empty();
    if (record->is_recalled || loses_name || expiry < lease.expiry) return;
  }
  remove_name(lease);
  lease = {name, attributes, expiry};
  record->duration = duration;
  record->is_recalled = false;
  if (!name.name.empty()) directory_ids_[name] = directory_id;
  record->timer.start(std::max(expiry - duration / 2 - now, Duration::zero()),
                      [this, directory_id] { maintain_lease(directory_id); });
}

void LeaseCache::remove_name(const DirectoryLease& lease) {
  const auto found = directory_ids_.find(lease.name);
  if (found != directory_ids_.end() && found->second == get_file_id(lease.attributes)) directory_ids_.erase(found);
}

// Runs at half and at three quarters of a lease to renew it if it is in use, and at its expiry to drop it.
void LeaseCache::maintain_lease(FileId directory_id) {
  std::unique_lock lock(mutex_);
  Record& record = *records_.at(directory_id);
  const Duration remaining = record.lease.expiry - session_.get_runtime().get_time();
  if (remaining <= Duration::zero()) {
    remove_name(record.lease);
    records_.erase(directory_id);
    return;
  }
  const bool renews = std::exchange(record.is_used, false) && !record.is_recalled;
  lock.unlock();
  record.timer.start(renews ? remaining : std::min(remaining, record.duration / 4 + 1ns),
                     [this, directory_id] { maintain_lease(directory_id); });
  if (renews) tasks_.spawn(renew_lease(directory_id, record.lease.name, record.lease.expiry));
}

Task<> LeaseCache::renew_lease(FileId directory_id, EntryName name, Instant deadline) {
  ShardCall call{.deadline = deadline};
  proto::GetAttributes& request = *call.request.mutable_get_attributes();
  request.set_file_id(directory_id);
  if (!name.name.empty()) *request.mutable_name() = session_.make_reference(name);
  request.mutable_options()->set_wants_lease(true);
  const Instant request_time = session_.get_runtime().get_time();
  const ShardResult reply = co_await session_.get_router().call_home(directory_id, call);
  if (!reply) co_return;
  count_event<"client.lease_renewed">();
  accept_lease(name, reply->attributes(), reply->lease_ms(), request_time);
}

Task<> LeaseCache::handle_recall(FileId directory_id, IncomingCall call) {
  count_event<"client.lease_recalled">();
  const Instant recall_time = session_.get_runtime().get_time();
  if (recall_times_.size() >= kMaximumRecallCount) {
    recall_times_.clear();
    forgotten_recall_time_ = recall_time;
  }
  recall_times_[directory_id] = recall_time;

  if (const auto found = records_.find(directory_id); found != records_.end()) {
    const DirectoryLease lease = found->second->lease;
    {
      const std::lock_guard lock(mutex_);
      found->second->is_recalled = true;
    }
    if (const auto& hook = session_.get_options().on_lease_recall) co_await hook(lease);
    const std::lock_guard lock(mutex_);
    // The lease may have expired during the hook, and a new one may have replaced it.
    if (const auto current = records_.find(directory_id);
        current != records_.end() && current->second->lease.expiry == lease.expiry) {
      remove_name(lease);
      records_.erase(current);
    }
  }
  call.send_reply(proto::RecallLeaseReply());
}

Task<> LeaseCache::handle_change(FileId directory_id, IncomingCall call) {
  if (const auto& hook = session_.get_options().on_directory_change) co_await hook(directory_id);
  call.send_reply(proto::RecallLeaseReply());
}

Task<> LeaseCache::release_lease(FileId directory_id) {
  ShardCall call = session_.make_release_call();
  call.request.mutable_release_lease()->set_directory_id(directory_id);
  std::ignore = co_await session_.get_router().call_home(directory_id, call);
}

Task<> LeaseCache::release_all() {
  is_releasing_ = true;
  tasks_.cancel_all();
  std::vector<std::pair<FileId, Instant>> expiries;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [directory_id, record] : records_) expiries.emplace_back(directory_id, record->lease.expiry);
    records_.clear();
    directory_ids_.clear();
  }
  TaskScope releases;
  size_t release_count = 0;
  for (const auto& [directory_id, expiry] : expiries) {
    if (expiry <= session_.get_runtime().get_time()) continue;
    releases.spawn(release_lease(directory_id));
    if (++release_count % kReleaseConcurrency == 0) co_await releases.wait_until_empty();
  }
  co_await releases.wait_until_empty();
}

}  // namespace hlfs
