#include "simulation/campaign/leased_directories.h"

#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr size_t kDirectoryCount = 4;

}  // namespace

EntryName LeasedDirectories::make_name(size_t index, uint32_t name_number) const {
  return {parent_id_, fmt::format("{}-{:06}", index, name_number)};
}

Task<Status> LeasedDirectories::create_file(Client& client, FileId directory_id) {
  parent_id_ = directory_id;
  while (directories_.size() < kDirectoryCount) {
    HLFS_CO_TRY_ASSIGN(const Attributes directory,
                       co_await client.create(make_name(directories_.size(), 0), {proto::FILE_TYPE_DIRECTORY}));
    directories_.push_back({get_file_id(directory)});
  }
  co_return Status();
}

void LeasedDirectories::start_worker(SimulatedClient& client) {
  client.get_tasks().spawn(run_reader(client.get_client()));
  if (const size_t index = worker_count_++; index < kDirectoryCount)
    client.get_tasks().spawn(run_writer(client.get_client(), index));
}

Task<> LeasedDirectories::run_reader(Client& client) {
  Runtime& runtime = client.get_runtime();
  while (!is_stopping_) {
    co_await sleep_for(runtime, runtime.add_jitter(runtime.generate_random() % 100 == 0 ? 3s : 30ms));
    if (co_await client.connect()) co_await check_lease(client, runtime.generate_random() % kDirectoryCount);
  }
}

Task<> LeasedDirectories::check_lease(Client& client, size_t index) {
  const Directory expected = directories_[index];
  const EntryName expected_name = make_name(index, expected.name_number);
  LeaseUse use;
  const DirectoryLease* found = client.use_lease(expected.id, use);
  if (found == nullptr) {
    std::ignore = co_await client.lookup(expected_name);
    co_return;
  }
  const DirectoryLease lease = *found;
  if (!co_await client.confirm_leases(use)) co_return;
  count_event<"campaign.lease_checked">();
  if (lease.attributes.user_id() < expected.user_id || lease.name.name < expected_name.name) {
    status_ = make_error(ErrorCode::kCorruption, "a lease has user_id={} and name={}, expected at least {} and {}",
                         lease.attributes.user_id(), lease.name.name, expected.user_id, expected_name.name);
  }
}

Task<> LeasedDirectories::run_writer(Client& client, size_t index) {
  Runtime& runtime = client.get_runtime();
  while (true) {
    co_await sleep_for(runtime, runtime.add_jitter(3s));
    // A change whose outcome is unknown could follow the next one.
    if (is_stopping_ || !co_await client.connect() || !co_await change_directory(client, index)) co_return;
  }
}

Task<Status> LeasedDirectories::change_directory(Client& client, size_t index) {
  Directory& directory = directories_[index];
  if (client.get_runtime().generate_random() % 2 == 0) {
    HLFS_CO_TRY(co_await client.set_attributes(directory.id, {.user_id = directory.user_id + 1}));
    ++directory.user_id;
  } else {
    HLFS_CO_TRY(
        co_await client.rename(make_name(index, directory.name_number), make_name(index, directory.name_number + 1)));
    ++directory.name_number;
  }
  co_return Status();
}

Task<Status> LeasedDirectories::check_and_remove(Client& client) {
  HLFS_CO_TRY(status_);
  // A rename whose client gave up may still take effect.
  while (true) {
    HLFS_CO_TRY_ASSIGN(const std::vector<DirectoryEntry> entries, co_await client.list_directory(parent_id_));
    if (entries.empty()) co_return Status();
    const Status status = co_await client.remove_directory({parent_id_, entries[0].name});
    if (!has_error(status, ErrorCode::kNotFound)) HLFS_CO_TRY(status);
  }
}

}  // namespace hlfs
