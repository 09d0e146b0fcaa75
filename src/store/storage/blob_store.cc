#include "storage/blob_store.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/checksum.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

template <class Value>
Task<Status> discard_value(Task<Result<Value>> task) {
  HLFS_CO_TRY(co_await task);
  co_return Status();
}

auto make_reader(const proto::BlobReference& blob, uint32_t offset, uint32_t length, OpenMode mode) {
  return [=](BlobDirectory& directory, FileSystem& files) {
    return directory.read_range(files, blob, offset, length, mode);
  };
}

auto make_background_reader(const proto::BlobReference& blob) {
  return make_reader(blob, 0, blob.size(), OpenMode::kReadInBackground);
}

auto make_writer(const proto::BlobReference& blob, Buffer content, ReserveUse reserve_use) {
  return [=, content = std::move(content)](BlobDirectory& directory, FileSystem& files) {
    return directory.put_blob(files, blob, content.get_view(), reserve_use);
  };
}

auto make_finder(const proto::BlobReference& blob, bool was_durable) {
  return [=](BlobDirectory& directory, FileSystem& files) { return directory.contains_blob(files, blob, was_durable); };
}

auto make_remover(BlobName name, bool is_paced) {
  return [=](BlobDirectory& directory, FileSystem& files) { return directory.remove_blob(files, name, is_paced); };
}

}  // namespace

BlobStore::BlobStore(const DiskSet& disks, std::string directory)
    : disks_(disks),
      path_(std::move(directory)),
      hash_seed_(XXH3_64bits(path_.data(), path_.size())),
      locations_(disks.get_disk_count()) {}

BlobStore::~BlobStore() {
  for (const Location& location : locations_) {
    if (location.directory) location.directory->close();
  }
}

DiskSet::Indexes BlobStore::rank_disks(BlobName name) const {
  return disks_.rank_disks(XXH3_64bits_withSeed(&name, sizeof(name), hash_seed_));
}

size_t BlobStore::select_disk(BlobName name, const DiskSet::Indexes& holders) const {
  for (const uint8_t index : rank_disks(name)) {
    if (std::ranges::count(holders, index) > 0) return index;
    if (disks_.receives_blobs(index) && disks_.get_space(index).has_space_for(2 * kMaximumBytes)) return index;
  }
  return holders.front();
}

template <class Value>
Task<Result<Value>> BlobStore::start_operation(std::optional<BlobName> name, Task<Result<Value>> operation) {
  const Future<Result<Value>> result;
  operations_.spawn(run_operation(name, std::move(operation), result));
  return result.take_value();
}

template <class Value>
Task<> BlobStore::run_operation(std::optional<BlobName> name, Task<Result<Value>> operation,
                                Future<Result<Value>> result) {
  const ScopeGuard on_cancel([&result] { result.set_value(make_error(ErrorCode::kCanceled)); });
  if (!name) co_return result.set_value(co_await operation);
  const auto [entry, is_first] = busy_blobs_.try_emplace(*name);
  if (!is_first) co_await entry->second.wait();
  result.set_value(co_await operation);
  if (entry->second.has_waiters()) {
    entry->second.notify_one();
  } else {
    busy_blobs_.erase(entry);
  }
}

template <class Value>
Task<Result<Value>> BlobStore::run_step(size_t disk_index, std::optional<BlobName> name, const DiskStep<Value>& step) {
  if (!disks_.is_available(disk_index)) {
    return make_ready_task<Result<Value>>(make_error(ErrorCode::kIoError, "the disk has failed"));
  }
  Location& location = locations_[disk_index];
  if (!location.directory || location.open_count != disks_.get_open_count(disk_index)) {
    location = {disks_.get_open_count(disk_index), std::make_shared<BlobDirectory>(path_)};
  }
  Disk& disk = disks_.get_disk(disk_index);
  if (step.is_transfer) disk.count_blob_transfer();
  // The key orders the job after those of an earlier store in the same directory.
  return disk.run_job(step.queue, name ? location.directory->get_blob_path(*name) : path_,
                      [directory = location.directory, function = step.function](FileSystem& files) {
                        return function(*directory, files);
                      });
}

template <class Value>
Task<Result<std::vector<Value>>> BlobStore::run_on_all_disks(DiskStep<Value> step) {
  std::vector<Task<Result<Value>>> tasks;
  tasks.reserve(locations_.size());
  for (size_t index = 0; index < locations_.size(); ++index) tasks.push_back(run_step(index, std::nullopt, step));
  std::vector<Result<Value>> results = co_await wait_for_all(std::move(tasks));
  if (!results.back()) co_return Failure(results.back().error());
  std::vector<Value> values;
  values.reserve(results.size());
  for (Result<Value>& result : results) values.push_back(std::move(result).value_or(Value()));
  co_return values;
}

Task<Status> BlobStore::write_first_disk(BlobName name, DiskStep<void> step) {
  std::optional<Error> error;
  for (const uint8_t index : rank_disks(name)) {
    if (!disks_.receives_blobs(index)) continue;
    const Status status = co_await run_step(index, name, step);
    if (!status && !has_error(status, ErrorCode::kNoSpace)) settled_generations_[name.get_partition()].reset();
    if (status && error) count_event<"blob.written_to_next_disk">();
    if (status) co_return status;
    if (!error || error->code != ErrorCode::kNoSpace) error = status.error();
  }
  co_return Failure(error.value_or(Error{ErrorCode::kIoError, "no blob directory is available"}));
}

Task<Result<Buffer>> BlobStore::read_first_copy(BlobName name, DiskStep<Buffer> step) {
  // kIoError takes precedence, because the other errors say that this server has no good copy.
  Error error{ErrorCode::kNotFound};
  if (disks_.has_unavailable_disk()) error = {ErrorCode::kIoError, "a blob directory is unavailable"};
  for (const uint8_t index : rank_disks(name)) {
    Result<Buffer> content = co_await run_step(index, name, step);
    if (content) co_return content;
    if (error.code == ErrorCode::kNotFound || has_error(content, ErrorCode::kIoError)) error = content.error();
  }
  co_return Failure(std::move(error));
}

Task<Result<bool>> BlobStore::find_first_copy(BlobName name, DiskStep<bool> step) {
  Result<bool> result = false;
  for (const uint8_t index : rank_disks(name)) {
    // An error of one blob disk must not keep the blob from being stored on another one.
    result = co_await run_step(index, name, step);
    if (result.value_or(false)) break;
  }
  co_return result;
}

Task<Status> BlobStore::put_blob(const proto::BlobReference& blob, Buffer content, ReserveUse reserve_use) {
  const BlobName name = get_blob_name(blob.id());
  DiskStep<void> step{DiskQueue::kBackground, make_writer(blob, std::move(content), reserve_use), /*is_transfer=*/true};
  return start_operation(name, write_first_disk(name, std::move(step)));
}

Task<Status> BlobStore::put_upload(const proto::BlobReference& blob, Buffer content, bool is_move) {
  const BlobName name = get_blob_name(blob.id());
  const OpenMode mode = is_move ? OpenMode::kCreateInBackground : OpenMode::kCreateOrTruncate;
  auto write_blob = [blob, mode, content = std::move(content)](BlobDirectory& directory, FileSystem& files) {
    return directory.put_upload(files, blob, content.get_view(), mode);
  };
  const DiskQueue queue = is_move ? DiskQueue::kBackground : DiskQueue::kBlobWrite;
  return start_operation(name, write_first_disk(name, {queue, std::move(write_blob), /*is_transfer=*/true}));
}

Task<Result<Buffer>> BlobStore::read_blob(const proto::BlobReference& blob, uint32_t offset, uint32_t length) {
  const BlobName name = get_blob_name(blob.id());
  DiskStep<Buffer> step{DiskQueue::kBlobRead, make_reader(blob, offset, length, OpenMode::kRead)};
  return start_operation(name, read_first_copy(name, std::move(step)));
}

Task<Result<Buffer>> BlobStore::export_blob(const proto::BlobReference& blob) {
  const BlobName name = get_blob_name(blob.id());
  DiskStep<Buffer> step{DiskQueue::kBackground, make_background_reader(blob), /*is_transfer=*/true};
  return start_operation(name, read_first_copy(name, std::move(step)));
}

Task<Status> BlobStore::verify_blob(const proto::BlobReference& blob) {
  const BlobName name = get_blob_name(blob.id());
  return discard_value(
      start_operation(name, read_first_copy(name, {DiskQueue::kBackground, make_background_reader(blob)})));
}

Task<Result<bool>> BlobStore::contains_blob(const proto::BlobReference& blob, bool was_durable) {
  const BlobName name = get_blob_name(blob.id());
  return start_operation(name, find_first_copy(name, {DiskQueue::kBlobRead, make_finder(blob, was_durable)}));
}

Task<Status> BlobStore::remove_copies(BlobName name, bool is_paced) {
  const DiskStep<bool> step{DiskQueue::kRemoval, make_remover(name, is_paced)};
  Status status;
  for (const uint8_t index : rank_disks(name)) {
    const Result<bool> was_removed = co_await run_step(index, name, step);
    if (!was_removed) status = Failure(was_removed.error());
    if (was_removed.value_or(false) && settled_generations_[name.get_partition()] == disks_.get_generation()) break;
  }
  co_return status;
}

Task<Status> BlobStore::remove_blob(const proto::BlobId& id) {
  return start_operation(get_blob_name(id), remove_copies(get_blob_name(id), /*is_paced=*/false));
}

Task<Status> BlobStore::remove_blob_paced(const proto::BlobId& id) {
  return start_operation(get_blob_name(id), remove_copies(get_blob_name(id), /*is_paced=*/true));
}

Task<Status> BlobStore::remove_incomplete_copies(proto::BlobReference blob) {
  const BlobName name = get_blob_name(blob.id());
  const DiskStep<void> step{DiskQueue::kBlobRead, [blob](BlobDirectory& directory, FileSystem& files) {
                              return directory.remove_incomplete_blob(files, blob);
                            }};
  Status status;
  for (const uint8_t index : rank_disks(name)) {
    if (Status removed = co_await run_step(index, name, step); !removed) status = std::move(removed);
  }
  co_return status;
}

Task<Status> BlobStore::remove_incomplete_blob(const proto::BlobReference& blob) {
  return start_operation(get_blob_name(blob.id()), remove_incomplete_copies(blob));
}

Task<Status> BlobStore::relocate_blob(const proto::BlobReference& blob) {
  return start_operation(get_blob_name(blob.id()), move_copies(blob));
}

Task<Status> BlobStore::move_copies(proto::BlobReference blob) {
  const BlobName name = get_blob_name(blob.id());
  const DiskStep<bool> find_file{DiskQueue::kBlobRead, make_finder(blob, /*was_durable=*/true)};
  const DiskStep<bool> confirm_file{DiskQueue::kBackground, make_finder(blob, /*was_durable=*/false)};
  const DiskStep<Buffer> read_file{DiskQueue::kBackground, make_background_reader(blob)};
  const DiskStep<bool> remove_file{DiskQueue::kRemoval, make_remover(name, /*is_paced=*/false)};
  DiskSet::Indexes holders;
  for (const uint8_t index : rank_disks(name)) {
    HLFS_CO_TRY_ASSIGN(const bool has_file, co_await run_step(index, name, find_file));
    if (has_file) holders.push_back(index);
  }
  if (holders.empty()) co_return Status();
  const size_t target = select_disk(name, holders);
  bool is_target_intact = (co_await run_step(target, name, read_file)).has_value();
  if (is_target_intact) is_target_intact = (co_await run_step(target, name, confirm_file)).value_or(false);
  if (!is_target_intact) {
    HLFS_CO_TRY_ASSIGN(Buffer content, co_await read_first_copy(name, read_file));
    const DiskStep<void> write_file{DiskQueue::kBackground, make_writer(blob, std::move(content), ReserveUse::kNone)};
    HLFS_CO_TRY(co_await run_step(target, name, write_file));
  }
  for (const uint8_t index : holders) {
    if (index != target) HLFS_CO_TRY(co_await run_step(index, name, remove_file));
  }
  count_event<"blob.relocated">();
  co_return Status();
}

Task<Result<BlobPartitionSet>> BlobStore::list_partitions() {
  return start_operation(std::nullopt, merge_partitions());
}

Task<Result<BlobPartitionSet>> BlobStore::merge_partitions() {
  const DiskStep<BlobPartitionSet> step{DiskQueue::kBlobRead, &BlobDirectory::list_partitions};
  HLFS_CO_TRY_ASSIGN(const std::vector<BlobPartitionSet> listings, co_await run_on_all_disks(step));
  BlobPartitionSet partitions;
  for (const BlobPartitionSet& listing : listings) partitions |= listing;
  co_return partitions;
}

Task<Result<std::vector<StoredBlob>>> BlobStore::list_partition(size_t partition) {
  HLFS_CHECK(partition < kBlobPartitionCount, "partition={}", partition);
  return start_operation(std::nullopt, merge_listings(partition));
}

Task<Result<std::vector<StoredBlob>>> BlobStore::merge_listings(size_t partition) {
  const DiskStep<std::vector<BlobName>> step{
      DiskQueue::kBackground,
      [partition](BlobDirectory& directory, FileSystem& files) { return directory.list_partition(files, partition); }};
  const uint64_t generation = disks_.get_generation();
  HLFS_CO_TRY_ASSIGN(const auto listings, co_await run_on_all_disks(step));
  std::vector<std::pair<BlobName, uint8_t>> copies;
  for (size_t index = 0; index < listings.size(); ++index) {
    for (const BlobName name : listings[index]) copies.emplace_back(name, index);
  }
  std::ranges::sort(copies);
  std::vector<StoredBlob> blobs;
  for (auto copy = copies.begin(); copy != copies.end();) {
    const BlobName name = copy->first;
    DiskSet::Indexes holders;
    for (; copy != copies.end() && copy->first == name; ++copy) holders.push_back(copy->second);
    blobs.push_back({name, holders.size() > 1 || select_disk(name, holders) != holders.front()});
  }
  const bool is_settled = std::ranges::none_of(blobs, &StoredBlob::is_misplaced);
  settled_generations_[partition] = is_settled ? std::optional(generation) : std::nullopt;
  co_return blobs;
}

Task<Status> BlobStore::remove_abandoned_files() {
  const auto remove_files = [](BlobDirectory& directory, FileSystem& files) {
    return directory.remove_abandoned_files(files).map([] { return true; });
  };
  return discard_value(start_operation(std::nullopt, run_on_all_disks<bool>({DiskQueue::kBlobWrite, remove_files})));
}

Task<uint32_t> compute_blob_checksum(Disk& disk, Buffer content) {
  return disk.run_job(DiskQueue::kBlobRead, {},
                      [content = std::move(content)](FileSystem&) { return compute_crc32c(content.get_view()); });
}

}  // namespace hlfs
