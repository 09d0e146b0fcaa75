#include "simulation/campaign/delegated_file.h"

#include "common/event_counter.h"
#include "routing/router.h"
#include "simulation/campaign/moving_file.h"

namespace hlfs {
namespace {

constexpr size_t kSlotBytes = 20;

// The order of the results is that of the values, and a hole precedes them all.
std::string encode_value(uint64_t value) { return fmt::format("{:0{}}", value, kSlotBytes); }

// Returns 0 if `client` has no delegation.
Task<Result<Timestamp>> fetch_grant_time(Client& client, FileId file_id) {
  HLFS_CO_TRY_ASSIGN(const Attributes attributes, co_await client.get_attributes(file_id));
  for (const proto::WriteDelegation& delegation : attributes.write_delegations()) {
    if (delegation.client_id() == client.get_router().get_client_id()) co_return delegation.grant_time();
  }
  co_return 0;
}

}  // namespace

Task<Status> DelegatedFile::create_file(Client& client, FileId directory_id) {
  directory_id_ = directory_id;
  HLFS_CO_TRY_ASSIGN(const Attributes file, co_await client.create({directory_id, "slots"}, {}));
  file_id_ = get_file_id(file);
  co_return Status();
}

void DelegatedFile::start_worker(SimulatedClient& client) {
  slots_.emplace_back();
  client.get_tasks().spawn(run_worker(client.get_client(), slots_.size() - 1));
}

Task<> DelegatedFile::run_worker(Client& client, size_t slot_index) {
  Runtime& runtime = client.get_runtime();
  while (!is_stopping_) {
    co_await sleep_for(runtime, runtime.add_jitter(100ms));
    if (!co_await client.connect()) continue;
    std::ignore = co_await check_and_write(client, slot_index);
    if (runtime.generate_random() % 2 == 0) std::ignore = co_await rename_only_file(client, directory_id_);
  }
}

Task<Status> DelegatedFile::check_and_write(Client& client, size_t slot_index) {
  const std::deque<Slot> expected_slots = slots_;
  HLFS_CO_TRY_ASSIGN(const auto file, co_await client.open_file(file_id_));
  HLFS_CO_TRY_ASSIGN(const Buffer content, co_await file->read(0, slots_.size() * kSlotBytes));
  for (size_t index = 0; index < expected_slots.size(); ++index) {
    const uint64_t value = expected_slots[index].returned_value;
    if (content.get_slice(index * kSlotBytes, kSlotBytes).get_view() < encode_value(value))
      slots_[index].missed_value = std::max(slots_[index].missed_value, value);
  }

  Runtime& runtime = client.get_runtime();
  file->require_delegation(runtime.generate_random() % 2 == 0 ? proto::DELEGATION_MODE_BUFFERING
                                                              : proto::DELEGATION_MODE_MAPPING);
  HLFS_CO_TRY(co_await file->acquire_delegation());
  HLFS_CO_TRY_ASSIGN(const Timestamp grant_time, co_await fetch_grant_time(client, file_id_));
  Slot& slot = slots_[slot_index];
  HLFS_CO_TRY(co_await file->write(slot_index * kSlotBytes, Buffer(encode_value(slot.returned_value + 1))));
  ++slot.returned_value;
  co_await sleep_for(runtime, runtime.add_jitter(400ms));
  file->send_last_write();
  HLFS_CO_TRY(co_await file->flush());
  HLFS_CO_TRY_ASSIGN(const Timestamp later_grant_time, co_await fetch_grant_time(client, file_id_));
  if (grant_time == 0 || later_grant_time != grant_time) co_return Status();
  count_event<"campaign.delegated_write_checked">();
  if (slot.missed_value == slot.returned_value) {
    status_ = make_error(ErrorCode::kCorruption, "an open missed value={} in slot_index={} despite its delegation",
                         slot.returned_value, slot_index);
  }
  co_return Status();
}

Task<Status> DelegatedFile::check_and_remove(Client& client) {
  HLFS_CO_TRY(status_);
  co_return co_await remove_only_file(client, directory_id_);
}

}  // namespace hlfs
