#include "simulation/campaign/locked_counter.h"

#include "common/event_counter.h"
#include "simulation/campaign/moving_file.h"

namespace hlfs {
namespace {

// Longer than the inline limit of most configurations.
constexpr size_t kCounterBytes = 100;

Buffer encode_counter(uint64_t value) { return Buffer(fmt::format("{:0{}}", value, kCounterBytes)); }

Task<Result<uint64_t>> read_counter(OpenFile& file) {
  HLFS_CO_TRY_ASSIGN(const Buffer bytes, co_await file.read(0, kCounterBytes));
  co_return std::stoull(std::string(bytes.get_view()));
}

}  // namespace

Task<Status> LockedCounter::create_file(Client& client, FileId directory_id) {
  directory_id_ = directory_id;
  HLFS_CO_TRY_ASSIGN(const Attributes file, co_await client.create({directory_id, "counter"}, {}, encode_counter(0)));
  file_id_ = get_file_id(file);
  co_return Status();
}

void LockedCounter::start_worker(SimulatedClient& client) { client.get_tasks().spawn(run_worker(client.get_client())); }

Task<> LockedCounter::run_worker(Client& client) {
  Runtime& runtime = client.get_runtime();
  std::unique_ptr<OpenFile> file;
  while (!is_stopping_) {
    co_await sleep_for(runtime, runtime.add_jitter(400ms));
    if (!co_await client.connect()) continue;
    if (!file) {
      Result<std::unique_ptr<OpenFile>> opened = co_await client.open_file(file_id_);
      if (!opened) continue;
      file = std::move(*opened);
    }
    const bool has_incremented = (co_await increment_counter(runtime, *file)).has_value();
    if (runtime.generate_random() % 2 == 0) std::ignore = co_await rename_only_file(client, directory_id_);
    if (!co_await file->release_locks(0, false) || !has_incremented) file.reset();
  }
}

Task<Status> LockedCounter::increment_counter(Runtime& runtime, OpenFile& file) {
  HLFS_CO_TRY(co_await file.wait_for_lock({}, [this] { return is_stopping_; }));
  HLFS_CO_TRY_ASSIGN(const uint64_t value, co_await read_counter(file));
  co_await sleep_for(runtime, runtime.add_jitter(100ms));
  HLFS_CO_TRY(co_await file.write(0, encode_counter(value + 1)));
  HLFS_CO_TRY(co_await file.flush());
  count_event<"campaign.counter_incremented">();
  acknowledged_values_.insert(value + 1);
  co_return Status();
}

Task<Status> LockedCounter::check_and_remove(Client& client) {
  if (const auto repeated = std::ranges::adjacent_find(acknowledged_values_); repeated != acknowledged_values_.end()) {
    co_return make_error(ErrorCode::kCorruption, "two holders of the exclusive lock wrote the value {}", *repeated);
  }
  HLFS_CO_TRY_ASSIGN(const auto file, co_await client.open_file(file_id_));
  HLFS_CO_TRY_ASSIGN(const uint64_t value, co_await read_counter(*file));
  if (acknowledged_values_.upper_bound(value) != acknowledged_values_.end()) {
    co_return make_error(ErrorCode::kCorruption, "the counter is {}, expected at least {}", value,
                         *acknowledged_values_.rbegin());
  }
  co_return co_await remove_only_file(client, directory_id_);
}

}  // namespace hlfs
