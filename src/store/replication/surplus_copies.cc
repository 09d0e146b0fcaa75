#include "replication/surplus_copies.h"

#include <algorithm>
#include <utility>

#include "common/copy_count.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

using Response = proto::CheckCopiesResponse;

// Limits the time between the verification of a copy and the deletion that relies on it.
constexpr size_t kBlobsPerBatch = 32;
constexpr Duration kMinimumRetryDelay = 500ms;
constexpr Duration kMaximumRetryDelay = 1min;
constexpr int kRetryIdleFactor = 4;

// A listing of all disks omits the files of a blob disk that fails, so each disk repeats it.
Task<Status> remove_directory_without_blobs(Disk& disk, ShardId shard) {
  const std::string path = get_replica_directory(shard);
  return disk.run_job(DiskQueue::kMetadata, path, [path, shard](FileSystem& files) -> Status {
    const BlobDirectory directory(get_blob_directory(shard));
    HLFS_TRY_ASSIGN(const BlobPartitionSet partitions, directory.list_partitions(files));
    for (size_t partition = 0; partition < kBlobPartitionCount; ++partition) {
      if (!partitions.test(partition)) continue;
      HLFS_TRY_ASSIGN(const std::vector<BlobName> names, directory.list_partition(files, partition));
      if (!names.empty()) return make_error(ErrorCode::kIoError, "{} still has blob files", path);
    }
    return remove_durably(files, path);
  });
}

}  // namespace

Duration SurplusCopyRemover::compute_retry_delay(Duration attempt_duration) {
  return std::clamp<Duration>(kRetryIdleFactor * attempt_duration, kMinimumRetryDelay, kMaximumRetryDelay);
}

Status SurplusCopyRemover::check_placement(uint64_t version) const {
  const bool is_holder = placement_.is_blob_holder(context_.self) || is_holder_();
  if (placement_.version == version && !placement_.is_frozen && !is_holder) return {};
  return make_error(ErrorCode::kBusy, "the placement of shard {} permits no deletion of blobs", shard_);
}

// The copies of a holder that does not answer are pending.
Task<SurplusCopyRemover::Copies> SurplusCopyRemover::check_copies(ServerId holder, std::vector<proto::BlobId> ids,
                                                                  bool verifies_content) {
  proto::CheckCopiesRequest request;
  request.set_shard(shard_);
  request.set_verifies_content(verifies_content);
  Copies copies;
  while (copies.size() < ids.size() && !silent_holders_.contains(holder)) {
    request.mutable_ids()->Assign(ids.begin() + std::ssize(copies), ids.end());
    const Result<Response> response = co_await context_.call_peer(holder, kCheckCopiesMethod, request, {});
    if (response && !response->copies().empty()) {
      copies.insert(copies.end(), response->copies().begin(), response->copies().end());
      continue;
    }
    silent_holders_.insert(holder);
    holder_error_ = make_error(ErrorCode::kBusy, "server {} has not verified its blobs of shard {}: {}", holder, shard_,
                               response ? "its response is empty" : describe_error(response.error()))
                        .value();
  }
  copies.resize(ids.size());
  co_return copies;
}

// The next attempt verifies the result.
Task<bool> SurplusCopyRemover::repair_copy(ServerId holder, proto::BlobReference blob) {
  const Result<Buffer> content = co_await store_.export_blob(blob);
  if (!content) co_return !has_error(content, ErrorCode::kCorruption) && !has_error(content, ErrorCode::kNotFound);
  proto::StoreBlobRequest request;
  request.set_shard(shard_);
  *request.mutable_blob() = std::move(blob);
  const auto response = co_await context_.call_peer(holder, kImportBlobMethod, request,
                                                    {.payload = *content, .traffic_class = TrafficClass::kBackground});
  if (response) count_event<"replication.surplus_copy_sent">();
  co_return true;
}

Task<std::vector<proto::BlobId>> SurplusCopyRemover::select_surplus(std::vector<proto::BlobId> ids,
                                                                    bool verifies_content) {
  std::vector<ServerId> holders = placement_.members;
  std::erase_if(holders, [this](ServerId member) { return !placement_.is_blob_holder(member); });
  std::vector<Task<Copies>> checks;
  checks.reserve(holders.size());
  for (const ServerId holder : holders) checks.push_back(check_copies(holder, ids, verifies_content));
  const std::vector<Copies> answers = co_await wait_for_all(std::move(checks));
  std::vector<proto::BlobId> surplus_ids;
  for (size_t index = 0; index < ids.size(); ++index) {
    const auto get_status = [index](const Copies& answer) { return answer[index].status(); };
    const CopyCount count = count_copies(answers, std::ssize(holders), [&](const Copies& answer) {
      return get_status(answer) == Response::COPY_STORED ? CopyState::kVerified : CopyState::kAbsent;
    });
    bool is_surplus = count.is_complete() || std::ranges::count(answers, Response::COPY_UNREFERENCED, get_status) > 0;
    for (size_t holder = 0; holder < holders.size() && !is_surplus; ++holder) {
      if (get_status(answers[holder]) != Response::COPY_DAMAGED) continue;
      is_surplus = !co_await repair_copy(holders[holder], answers[holder][index].blob());
    }
    if (is_surplus) surplus_ids.push_back(ids[index]);
  }
  co_return surplus_ids;
}

Task<Result<size_t>> SurplusCopyRemover::remove_files(std::vector<proto::BlobId> ids) {
  const uint64_t version = placement_.version;
  size_t kept_count = ids.size();
  for (auto next = ids.begin(); next != ids.end();) {
    const auto first = std::exchange(next, next + std::min<ptrdiff_t>(kBlobsPerBatch, ids.end() - next));
    std::vector<proto::BlobId> batch(first, next);
    HLFS_CO_TRY(check_placement(version));
    // The first pass spares the other holders their reads while one of them lacks the blob.
    for (const bool verifies_content : {false, true}) {
      batch = co_await select_surplus(std::move(batch), verifies_content);
      HLFS_CO_TRY(check_placement(version));
    }
    // A holder may have failed during the others' reads, or during a repair, which takes a blob out of the batch.
    for (size_t previous_count = 0; std::exchange(previous_count, batch.size()) != batch.size();) {
      batch = co_await select_surplus(std::move(batch), /*verifies_content=*/false);
      HLFS_CO_TRY(check_placement(version));
    }
    // The removals start without a suspension after that check, and precede each later operation on their blobs.
    const bool is_paced = !context_.disks.is_full(kBlobsPerBatch * BlobStore::kMaximumBytes);
    std::vector<Task<Status>> removals;
    removals.reserve(batch.size());
    for (const proto::BlobId& id : batch)
      removals.push_back(is_paced ? store_.remove_blob_paced(id) : store_.remove_blob(id));
    // A later sweep finds a file whose removal fails.
    for (const Status& status : co_await wait_for_all(std::move(removals))) {
      if (status) count_event<"replication.surplus_copy_removed">();
    }
    kept_count -= batch.size();
  }
  co_return kept_count;
}

Task<Status> remove_replica_blobs(const ReplicaContext& context, ShardId shard, const GroupPlacement& placement) {
  BlobStore store(context.disks, get_blob_directory(shard));
  SurplusCopyRemover remover(context, shard, store, placement, [] { return false; });
  HLFS_CO_TRY_ASSIGN(const BlobPartitionSet partitions, co_await store.list_partitions());
  size_t total_kept_count = 0;
  Status local_status;
  for (size_t partition = 0; partition < kBlobPartitionCount; ++partition) {
    if (!partitions.test(partition)) continue;
    const Result<std::vector<StoredBlob>> files = co_await store.list_partition(partition);
    if (!files) {
      if (local_status) local_status = Failure(files.error());
      continue;
    }
    std::vector<proto::BlobId> ids(files->size());
    std::ranges::transform(*files, ids.begin(), [](const StoredBlob& file) { return file.name.to_id(); });
    HLFS_CO_TRY_ASSIGN(const size_t kept_count, co_await remover.remove_files(std::move(ids)));
    total_kept_count += kept_count;
  }
  if (total_kept_count == 0) co_return local_status;
  if (remover.get_holder_error()) co_return Failure(*remover.get_holder_error());
  co_return make_error(ErrorCode::kBusy, "the blob holders of shard {} lack {} of its blobs", shard, total_kept_count);
}

Task<Status> remove_replica_directories(const DiskSet& disks, ShardId shard, bool includes_blobs) {
  std::vector<Task<Status>> removals;
  for (size_t index = 0; index < disks.get_disk_count(); ++index) {
    if (!disks.is_available(index)) continue;
    Disk& disk = disks.get_disk(index);
    removals.push_back(includes_blobs ? disk.remove_path(get_replica_directory(shard))
                                      : remove_directory_without_blobs(disk, shard));
  }
  // What remains on a blob disk is valid if the replica returns, and the search for orphaned blobs finds it otherwise.
  co_return (co_await wait_for_all(std::move(removals))).back();
}

}  // namespace hlfs
