// The part of DiskSet that opens, probes and closes the blob disks, and records them on the primary disk.
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "common/event_counter.h"
#include "storage/disk_set.h"
#include "storage/foreign_files.h"

namespace hlfs {
namespace {

constexpr const char* kRecordsPath = "blob_disks";
// A blob disk has no log, so this queue's thread is free for the probes.
constexpr DiskQueue kProbeQueue = DiskQueue::kLog;
// Below this share of available space, the unavailable disks stop counting for the server's weight.
constexpr uint64_t kMinimumAvailablePercent = 15;

}  // namespace

Task<Status> DiskSet::open_blob_disks(DiskOwner owner) {
  monitor_tasks_.cancel_all();
  owner_ = owner;
  if (!owner.server_id) {
    HLFS_CO_TRY(co_await primary_.run_job(DiskQueue::kMetadata, kIdentityPath, reject_foreign_data_files));
  }
  HLFS_CO_TRY(co_await load_records());
  std::vector<Task<bool>> first_attempts;
  for (BlobDisk& disk : blob_disks_) {
    const Future<bool> first_attempt;
    first_attempts.push_back(first_attempt.get_value());
    monitor_tasks_.spawn(monitor_disk(disk, first_attempt));
  }
  co_await wait_for_all(std::move(first_attempts));
  if (!blob_disks_.empty()) monitor_tasks_.spawn(monitor_space());
  co_return Status();
}

Task<> DiskSet::probe_blob_disks() {
  const uint64_t request_count = ++probe_request_count_;
  probe_requested_.notify_all();
  for (const BlobDisk& disk : blob_disks_) {
    while (!disk.failure && disk.served_request_count < request_count) co_await probe_finished_.wait();
  }
}

Task<Status> DiskSet::load_records() {
  const Result<std::string> bytes = co_await primary_.read_state_file(kRecordsPath);
  // The blob disks describe themselves, so only the check of their mounts is lost with this file.
  if (!has_error(bytes, ErrorCode::kNotFound) && !has_error(bytes, ErrorCode::kCorruption)) HLFS_CO_TRY(bytes);
  stored_records_ = bytes.value_or("");
  proto::BlobDiskList list;
  if (!list.ParseFromString(stored_records_)) list.Clear();
  if (blob_disks_.empty() && !list.disks().empty()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "no blob directory is configured, but the server's blobs are in {} of them, such as {}. "
                         "Configure them, or delete the file '{}' to fetch all blobs from the peers again",
                         list.disks_size(), list.disks(0).path(), kRecordsPath);
  }
  for (const proto::BlobDiskRecord& record : list.disks()) {
    if (std::ranges::any_of(blob_disks_, [&](const BlobDisk& disk) { return disk.record.path() == record.path(); }))
      continue;
    spdlog::warn("blob directory {} is no longer configured; its blobs will be fetched from the peers", record.path());
  }
  std::set<uint32_t> used_slots;
  std::vector<BlobDisk*> new_disks;
  for (BlobDisk& disk : blob_disks_) {
    const auto record = std::ranges::find(list.disks(), disk.record.path(), &proto::BlobDiskRecord::path);
    if (record != list.disks().end() && used_slots.insert(record->slot()).second) {
      disk.record = *record;
    } else {
      new_disks.push_back(&disk);
    }
  }
  uint32_t slot = 0;
  for (BlobDisk* disk : new_disks) {
    while (used_slots.contains(slot)) ++slot;
    disk->record.set_slot(slot++);
  }
  co_return Status();
}

Task<Status> DiskSet::store_records() {
  const ScopeGuard lock = co_await records_mutex_.acquire();
  proto::BlobDiskList list;
  for (const BlobDisk& disk : blob_disks_) *list.add_disks() = disk.record;
  std::string records = list.SerializeAsString();
  if (!owner_.server_id || records == stored_records_) co_return Status();
  HLFS_CO_TRY(co_await primary_.write_state_file(kRecordsPath, records));
  stored_records_ = std::move(records);
  co_return Status();
}

void DiskSet::record_capacities() {
  for (BlobDisk& disk : blob_disks_) {
    if (disk.failure) continue;
    const uint64_t directory_count = count_directories_on_device(disk);
    disk.record.set_capacity_bytes(disk.device_capacity_bytes / directory_count);
    disk.record.set_shares_file_system(directory_count > 1);
  }
}

// A change of the weight rebalances the whole cluster, and so does its reversal when the disk is replaced.
Task<> DiskSet::monitor_space() {
  while (true) {
    const BlobSpace space = get_blob_space();
    for (BlobDisk& disk : blob_disks_) {
      if (disk.failure && space.available_bytes < space.capacity_bytes / 100 * kMinimumAvailablePercent) {
        disk.record.clear_capacity_bytes();
      }
    }
    std::ignore =
        co_await store_records();  // A full primary disk must not close the others. The next round repeats it.
    co_await sleep_for(runtime_, options_.probe_interval);
  }
}

// The timeout elapses in steps, so that a pause of the process is not taken for one of the disk.
template <class Function, class Value>
Task<Value> DiskSet::run_probe_job(BlobDisk& disk, Function function) {
  std::optional<Value> result;
  Notifier finished;
  TaskScope scope;
  scope.spawn(store_result(disk.disk->run_job(kProbeQueue, kIdentityPath, std::move(function)), result, &finished));
  for (Duration elapsed = 0s; !result && elapsed < options_.probe_timeout; elapsed += options_.probe_interval) {
    co_await wait_with_timeout(runtime_, finished, options_.probe_interval);
  }
  if (result) co_return std::move(*result);
  count_event<"disk.probe_timed_out">();
  co_return make_error(ErrorCode::kIoError, "it has not responded for {} s", to_seconds(options_.probe_timeout));
}

Task<> DiskSet::monitor_disk(BlobDisk& disk, Future<bool> first_attempt) {
  Duration reopen_delay = 0s;
  while (true) {
    Status status = co_await open_disk(disk);
    first_attempt.set_value(true);
    const bool was_opened = status.has_value();
    const Instant open_time = runtime_.get_time();
    while (status) {
      if (disk.served_request_count == probe_request_count_) {
        co_await wait_with_timeout(runtime_, probe_requested_, runtime_.add_jitter(options_.probe_interval));
      }
      const uint64_t request_count = probe_request_count_;
      status = co_await probe_disk(disk);
      if (!status) break;
      disk.served_request_count = request_count;
      probe_finished_.notify_all();
    }
    close_disk(disk, status.error());
    probe_finished_.notify_all();
    if (runtime_.get_time() - open_time > options_.maximum_reopen_delay) reopen_delay = 0s;
    if (was_opened) reopen_delay = std::clamp(2 * reopen_delay, options_.probe_interval, options_.maximum_reopen_delay);
    co_await sleep_for(runtime_, was_opened ? reopen_delay : options_.probe_interval);
    // An abandoned removal could otherwise delete a file on which the server relies again.
    while (disk.disk->has_jobs()) co_await sleep_for(runtime_, options_.probe_interval);
  }
}

Task<Status> DiskSet::open_disk(BlobDisk& disk) {
  const auto open_directory = [record = disk.record, owner = owner_](FileSystem& files) {
    return open_blob_directory(files, record, owner);
  };
  HLFS_CO_TRY_ASSIGN(const OpenedBlobDirectory opened, co_await run_probe_job(disk, open_directory));
  if (owner_.server_id) {
    HLFS_CO_TRY_ASSIGN(const proto::ServerIdentity identity, assign_identity(disk, opened.identity));
    const std::string content = identity.SerializeAsString();
    const auto write_identity = [content](FileSystem& files) {
      return write_state_file(files, kIdentityPath, content);
    };
    if (!opened.identity || opened.identity->SerializeAsString() != content) {
      HLFS_CO_TRY(co_await run_probe_job(disk, write_identity));
    }
  }
  HLFS_CO_TRY(co_await probe_disk(disk));
  spdlog::info("blob directory {} is available", disk.record.path());
  if (opened.depth) disk.record.set_depth(*opened.depth);
  disk.owner_server_id = opened.identity ? std::optional(opened.identity->server_id()) : std::nullopt;
  disk.device_id = opened.device_id;
  disk.device_capacity_bytes = disk.space.capacity_bytes;
  disk.failure.reset();
  ++disk.open_count;
  ++generation_;
  record_capacities();
  co_return Status();
}

Result<proto::ServerIdentity> DiskSet::assign_identity(BlobDisk& disk,
                                                       const std::optional<proto::ServerIdentity>& stored) {
  const bool is_new = !stored || stored->disk_id() == 0;
  if (!is_new) {
    // Two paths of one directory would look like two copies of each blob, of which the sweep removes one.
    const auto original = std::ranges::find(blob_disks_, stored->disk_id(), &BlobDisk::disk_id);
    if (original != blob_disks_.end() && &*original != &disk) {
      count_event<"disk.duplicate_refused">();
      return make_error(ErrorCode::kBusy, "it is a duplicate of {}", original->record.path());
    }
    // A disk that has changed its path keeps its slot, so that its blobs stay on it.
    const auto holder =
        std::ranges::find_if(blob_disks_, [&](const BlobDisk& other) { return other.record.slot() == stored->slot(); });
    if (holder == blob_disks_.end() || holder->disk_id == 0) {
      if (holder != blob_disks_.end()) holder->record.set_slot(disk.record.slot());
      disk.record.set_slot(stored->slot());
    }
  }
  disk.disk_id = is_new ? runtime_.generate_random() | 1 : stored->disk_id();
  proto::ServerIdentity identity;
  identity.set_format_version(kDiskFormatVersion);
  identity.set_cluster_id(owner_.cluster_id);
  identity.set_creation_id(owner_.creation_id);
  identity.set_server_id(owner_.server_id.value());
  identity.set_disk_id(disk.disk_id);
  identity.set_slot(disk.record.slot());
  return identity;
}

Task<Status> DiskSet::probe_disk(BlobDisk& disk) {
  const auto probe = [disk_id = disk.disk_id, creation_id = owner_.creation_id](FileSystem& files) {
    return probe_blob_directory(files, disk_id, creation_id);
  };
  HLFS_CO_TRY_ASSIGN(disk.space, co_await run_probe_job(disk, probe));
  co_return Status();
}

void DiskSet::close_disk(BlobDisk& disk, const Error& error) {
  if (!disk.failure || disk.failure->message != error.message) {
    spdlog::error("blob directory {} is unavailable: {}", disk.record.path(), describe_error(error));
  }
  if (!disk.failure) {
    count_event<"disk.failed">();
    ++generation_;
  }
  disk.failure = error;
  disk.disk_id = 0;
  disk.space = {};
  // Its space then counts through another directory.
  if (disk.record.shares_file_system() || error.code == ErrorCode::kBusy) disk.record.clear_capacity_bytes();
  record_capacities();
  disk.disk->abandon_jobs();
  // An open directory would keep the operator from unmounting the disk.
  disk.disk->submit_job(kProbeQueue, kIdentityPath, [](FileSystem& files) { files.close_root(); });
}

}  // namespace hlfs
