// The write delegation of FileState. See journal/write-delegations.md.
#include <ranges>

#include "client/file_state.h"

namespace hlfs {
namespace {

// In renewal intervals. HandleTable::get_timeout() is longer.
constexpr int kDelegationLifetimeFactor = 5;

}  // namespace

Duration FileState::get_delegation_lifetime() const {
  return kDelegationLifetimeFactor * session_.get_options().handle_renewal_interval;
}

WriteFence FileState::make_fence(Timestamp now, uint64_t known_version, bool is_mapped) const {
  Timestamp contact_time =
      is_mapped ? delegation_.lapsed_contact_time.value_or(delegation_.contact_time) : delegation_.contact_time;
  // The cluster's time has stepped back since that contact.
  if (Duration(contact_time - now) > get_delegation_lifetime())
    contact_time = now - session_.get_options().handle_renewal_interval.count();
  // A store precedes the writeback of its page by an unknown time.
  const WriteFence fence{
      is_mapped ? contact_time : now, contact_time + get_delegation_lifetime().count(),
      is_mapped ? delegation_.known_version : known_version, /*lacks_delegation=*/false,
      /*follows_reply=*/Duration(now - delegation_.reply_time) < session_.get_options().handle_renewal_interval};
  // A writer that continues after a pause learns of a refusal only from the late writes that precede this one.
  const WriteFence first = has_writes() ? writes_.find_first_properties()->fence : fence;
  const bool are_both_late = std::max(first.lapse_time, fence.lapse_time) <= now;
  return are_both_late && first.buffer_time < fence.buffer_time ? first : fence;
}

// No recall orders a truncation after the writes of a library client, so one that is only slow may follow it. Returns
// false if the client may have been silent at `write`, or for handle_renewal_interval since.
bool FileState::renew_fence(const PendingWrite& write) {
  const Timestamp now = session_.get_router().get_clock().generate_timestamp();
  const Timestamp lapse_time = delegation_.contact_time + get_delegation_lifetime().count();
  // An earlier repetition has advanced the fence's buffer_time.
  const Timestamp buffer_time = std::min(write.properties.fence.buffer_time, write.properties.time);
  // A write that directly follows an outage is late from its start, because no renewal has been answered yet.
  const bool is_recent = write.properties.fence.follows_reply &&
                         std::chrono::abs(Duration(now - buffer_time)) < session_.get_options().handle_renewal_interval;
  const bool has_lapsed = now >= lapse_time || delegation_.lapse_end_time >= buffer_time || buffer_time > now;
  if (write.properties.is_retained || (has_lapsed && !is_recent)) return false;
  writes_.replace_fence(write.sequence, {now, lapse_time, attributes_.data_version(), /*lacks_delegation=*/true,
                                         write.properties.fence.follows_reply});
  return true;
}

void FileState::record_known_change(const Attributes& attributes) {
  if (get_required_mode() != proto::DELEGATION_MODE_MAPPING || delegation_.lapsed_contact_time) return;
  const Timestamp now = std::max(session_.get_router().get_clock().generate_timestamp(), attributes.change_time());
  if (Duration(now - delegation_.contact_time) < get_delegation_lifetime())
    delegation_.known_version = std::max(delegation_.known_version, attributes.data_version());
}

void FileState::record_contact(const proto::ShardReply& reply) {
  // After a step of the cluster's time back, the duration since the previous contact is unknown.
  if (Duration(delegation_.contact_time - reply.time()) > get_delegation_lifetime()) delegation_.contact_time = 0;
  const Timestamp previous_time = delegation_.contact_time;
  delegation_.contact_time = std::max(previous_time, reply.time());
  if (Duration(reply.time() - previous_time) < get_delegation_lifetime()) {
    if (!delegation_.lapsed_contact_time) delegation_.known_version = attributes_.data_version();
    return;
  }
  delegation_.lapse_end_time = reply.time();
  if (delegation_.lapsed_contact_time || get_required_mode() != proto::DELEGATION_MODE_MAPPING) return;
  delegation_.lapsed_contact_time = previous_time;
  table_.recall_tasks_.spawn(end_lapse(shared_from_this()));
}

Task<> FileState::end_lapse(std::shared_ptr<FileState> /*self*/) {
  const ScopeGuard on_end([this] {
    delegation_.lapsed_contact_time.reset();
    delegation_.lapse_ended.notify_all();
  });
  co_await table_.collect_stores(file_id_);
}

// The stores that follow do not count as late.
Task<> FileState::wait_for_end_of_lapse() {
  if (delegation_.lapsed_contact_time) co_await delegation_.lapse_ended.wait();
}

bool FileState::holds_delegation() const {
  return delegation_.held_mode != proto::DELEGATION_MODE_NONE &&
         session_.get_runtime().get_time() < delegation_.confirmation_time + get_delegation_lifetime();
}

Task<Timestamp> FileState::read_call_time(bool is_append) {
  HybridClock& clock = session_.get_router().get_clock();
  const Timestamp call_time = clock.generate_timestamp();
  const Instant start_time = session_.get_runtime().get_time();
  const Instant recall_limit = start_time - 2 * session_.get_options().handle_renewal_interval;
  const bool is_shared = delegation_.recall_time > recall_limit ||
                         has_foreign_delegation(session_, attributes_, proto::DELEGATION_MODE_BUFFERING);
  // Otherwise only an open or a truncation can lead to a change that fences the write, and their recall closes the
  // connection of a paused holder. A write behind a late one gets the time of that one anyway.
  // No recall reaches a library client.
  const bool is_recallable = get_required_mode() != proto::DELEGATION_MODE_NONE;
  const bool needs_probe = (!is_recallable || (is_shared && !is_append)) && !has_writes();
  PauseDetector& detector = session_.get_pause_detector();
  Task<> check = needs_probe ? detector.probe_for_pause() : detector.check_for_pause();
  co_await check;
  co_return std::max(call_time, clock.generate_timestamp() - (session_.get_runtime().get_time() - start_time).count());
}

void FileState::handle_pause(Duration duration) {
  if (!holds_delegation()) return;
  delegation_.confirmation_time -= duration;
  if (!holds_delegation()) send_all_writes();
}

proto::DelegationMode FileState::get_required_mode() const {
  if (delegation_.modes_by_handle.empty()) return proto::DELEGATION_MODE_NONE;
  return std::ranges::max(delegation_.modes_by_handle | std::views::values);
}

void FileState::require_delegation(uint64_t handle_id, proto::DelegationMode mode) {
  if (mode != proto::DELEGATION_MODE_NONE) delegation_.modes_by_handle[handle_id] = mode;
}

void FileState::adopt_delegation(const Attributes& created) {
  const proto::WriteDelegation* granted = find_own_delegation(session_, created);
  if (granted == nullptr || delegation_.sequence != 0) return;
  table_.delegations_.activate_sequence(granted->sequence());
  delegation_.sequence = granted->sequence();
  delegation_.held_mode = granted->mode();
  delegation_.contact_time = granted->grant_time();
  // A pause may have followed the creation.
  const Duration age(session_.get_router().get_clock().generate_timestamp() - granted->grant_time());
  delegation_.confirmation_time = session_.get_runtime().get_time() - std::chrono::abs(age);
}

Task<Status> FileState::acquire_delegation() {
  while (delegation_.is_requested && delegation_.held_mode < get_required_mode()) co_await delegation_.answered.wait();
  if (delegation_.held_mode >= get_required_mode()) co_return Status();
  ShardCall call = session_.make_call();
  call.request.mutable_change_delegation()->set_file_id(file_id_);
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply,
                     co_await call_with_delegation(call, session_.get_router().call_home(file_id_, call)));
  observe_attributes(reply.attributes());
  co_return Status();
}

// Runs `send`, which sends `call`. That also acquires a missing delegation, or shows whether the held one has expired.
Task<ShardResult> FileState::call_with_delegation(ShardCall& call, Task<ShardResult> send) {
  const bool acquires = !call.request.has_renew_handle() && !call.request.has_delegation_change() &&
                        !delegation_.is_requested && delegation_.held_mode < get_required_mode();
  if (acquires) {
    // The home keeps the earlier sequence until this request arrives.
    if (delegation_.sequence != 0) delegation_.earlier_sequences.push_back(delegation_.sequence);
    delegation_.sequence = table_.delegations_.add_acquisition(call.request, get_required_mode());
  }
  // Beside an acquisition, a reply may predate its effect.
  const uint64_t sequence = delegation_.is_requested ? 0 : delegation_.sequence;
  delegation_.is_requested |= acquires;
  const ScopeGuard end_request([this, acquires] {
    if (!acquires) return;
    delegation_.is_requested = false;
    delegation_.answered.notify_all();
  });
  const Instant send_time = session_.get_runtime().get_time();
  ShardResult reply = co_await send;
  if (reply && (acquires || call.request.has_renew_handle())) record_contact(*reply);
  if (!reply || sequence == 0 || sequence != delegation_.sequence) co_return reply;

  if (acquires) deactivate_earlier_sequences();
  delegation_.is_released &= !acquires;
  const proto::WriteDelegation* listed = find_own_delegation(session_, reply->attributes());
  if (acquires && listed != nullptr && listed->sequence() != sequence) listed = nullptr;
  const proto::DelegationMode mode = listed != nullptr ? listed->mode() : proto::DELEGATION_MODE_NONE;
  const bool had_mapping = delegation_.held_mode == proto::DELEGATION_MODE_MAPPING;
  delegation_.held_mode = acquires ? mode : std::min(mode, delegation_.held_mode);
  if (listed != nullptr && (acquires || call.request.has_renew_handle()))
    delegation_.confirmation_time = std::max(delegation_.confirmation_time, send_time);
  // No recall reaches the writes that were buffered during a pause with stopped clocks, or before an outage.
  if (listed == nullptr && call.request.has_renew_handle()) send_all_writes();
  const bool lacks_mapping = get_required_mode() == proto::DELEGATION_MODE_MAPPING && listed == nullptr &&
                             (had_mapping || acquires || delegation_.has_unregistered_pages);
  if (lacks_mapping || delegation_.has_unregistered_pages) {
    delegation_.unregistered_version = std::max(delegation_.unregistered_version, reply->attributes().data_version());
  } else if (delegation_.unregistered_version <= delegation_.checked_version) {
    delegation_.checked_version = std::max(delegation_.checked_version, reply->attributes().data_version());
  }
  delegation_.has_unregistered_pages = lacks_mapping || (delegation_.has_unregistered_pages && !acquires);
  co_return reply;
}

// Another client's flush does not wait for the pages of a client without a delegation.
void FileState::report_missed_recall() {
  if (delegation_.unregistered_version <= delegation_.checked_version) return;
  const bool has_foreign_change =
      last_foreign_version_ > delegation_.checked_version || changes_.has_unclassified_version();
  delegation_.checked_version = delegation_.unregistered_version;
  if (has_foreign_change && table_.observer_ != nullptr) table_.observer_->handle_missed_recall(file_id_);
}

void FileState::deactivate_earlier_sequences() {
  for (const uint64_t sequence : std::exchange(delegation_.earlier_sequences, {}))
    table_.delegations_.deactivate_sequence(sequence);
}

// Returns the sequence to release.
uint64_t FileState::end_delegation() {
  deactivate_earlier_sequences();
  table_.delegations_.deactivate_sequence(delegation_.sequence);
  delegation_.held_mode = proto::DELEGATION_MODE_NONE;
  delegation_.has_unregistered_pages = false;
  return std::exchange(delegation_.sequence, 0);
}

void FileState::send_last_write() {
  if (delegation_.modes_by_handle.size() != 1 || delegation_.held_mode != proto::DELEGATION_MODE_BUFFERING ||
      delegation_.is_requested || !has_single_unsent_write() || std::exchange(delegation_.was_released_early, true)) {
    return;
  }
  delegation_.released_sequence = end_delegation();
  delegation_.is_released = true;
  send_all_writes();
}

Task<> FileState::release_unused_delegation() {
  while (delegation_.modes_by_handle.empty() && delegation_.sequence != 0) {
    if (has_writes()) {
      co_await wait_for_writes_indefinitely();
    } else {
      table_.delegations_.schedule_release(file_id_, end_delegation());
    }
  }
}

Task<Status> FileState::confirm_delegation() {
  while (delegation_.is_requested) co_await delegation_.answered.wait();
  ShardCall call = session_.make_call();
  call.request.mutable_renew_handle()->set_file_id(file_id_);
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply,
                     co_await call_with_delegation(call, session_.get_router().call_home(file_id_, call)));
  observe_attributes(reply.attributes());
  co_await wait_for_end_of_lapse();
  co_return Status();
}

Task<Status> FileState::recall_outdated_pages() {
  const uint64_t data_version = shared_change_version_;
  if (data_version <= recalled_version_) co_return Status();
  HLFS_CO_TRY(co_await send_page_recall(session_, file_id_));
  recalled_version_ = std::max(recalled_version_, data_version);
  co_return Status();
}

}  // namespace hlfs
