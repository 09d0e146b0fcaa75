#include "replication/blob_sweeper.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "common/event_counter.h"
#include "replication/blob_rows.h"
#include "replication/substitute_repair.h"

namespace hlfs {
namespace {

// These limit the time that a sweep takes from the protocol thread. A step costs about 100 microseconds.
constexpr size_t kRowsPerStep = 256;
constexpr size_t kRowsPerLookup = 16;
constexpr Duration kStepDelay = 5ms;
// The repair of substitute copies takes at most about a tenth of the time.
constexpr int kSubstituteRepairIdleFactor = 10;

}  // namespace

BlobSweeper::BlobSweeper(const ReplicaContext& context, const StateMachine& state, ReplicaBlobs& blobs,
                         bool has_recovered_entries)
    : context_(context),
      state_(state),
      blobs_(blobs),
      generation_(context.disks.get_generation()),
      has_recovered_entries_(has_recovered_entries) {
  // A promotion that is not flushed yet is applied again.
  if (blobs.is_new_holder()) suspect_partitions_.set();
}

void BlobSweeper::tick() {
  if (is_suspended_) return;
  if (generation_ != context_.disks.get_generation()) request_sweep();
  request_sweep_after_errors();
  if (!blobs_.is_holder()) lost_blobs_.clear();
  erase_deleted_lost_blobs();
  (blobs_.is_holder() ? unchecked_partitions_ : substitute_partitions_) |= blobs_.take_unconfirmed_partitions();
  const LogIndex deferred_index = blobs_.get_deferred_index();
  const bool are_deferred_blobs_applied =
      checked_index_ < deferred_index && deferred_index <= state_.get_applied().index;
  if (task_.empty() && (is_sweep_requested_ || unchecked_partitions_.any() || are_deferred_blobs_applied))
    task_.spawn(run_rounds());
  if (removal_task_.empty() && !blobs_.is_holder() && substitute_partitions_.any()) removal_task_.spawn(run_removals());
}

void BlobSweeper::request_sweep() {
  task_.cancel_all();
  generation_ = context_.disks.get_generation();
  is_sweep_requested_ = true;
  is_suspended_ = false;
}

// A disk that fails between two probes stays available, but a repair may have left a second copy on another disk.
void BlobSweeper::request_sweep_after_errors() {
  const Instant now = context_.runtime.get_time();
  if (now < next_error_sweep_time_ || !task_.empty()) return;
  uint64_t error_count = 0;
  for (size_t index = 0; index + 1 < context_.disks.get_disk_count(); ++index) {
    error_count += context_.disks.get_disk(index).get_io_error_count();
  }
  if (std::exchange(observed_error_count_, error_count) == error_count) return;
  is_sweep_requested_ = true;
  next_error_sweep_time_ = now + context_.options.error_sweep_interval;
}

// The remedy for a lost blob deletes its row. No file is released then, so no sweep follows.
void BlobSweeper::erase_deleted_lost_blobs() {
  if (lost_blobs_.empty() || state_.get_store().get_damage()) return;
  auto blob = lost_blobs_.lower_bound(lost_blob_cursor_);
  for (size_t count = 0; count < kRowsPerStep / kRowsPerLookup && blob != lost_blobs_.end(); ++count) {
    blob = state_.has_blob_row(blob->second.to_id()) ? std::next(blob) : lost_blobs_.erase(blob);
  }
  lost_blob_cursor_ = blob == lost_blobs_.end() ? PartitionAndName() : *blob;
}

void BlobSweeper::suspend() {
  task_.cancel_all();
  is_suspended_ = true;
}

uint64_t BlobSweeper::sum_counts(uint64_t Counts::* count) const {
  uint64_t sum = 0;
  for (const auto& [partition, counts] : counts_) sum += counts.*count;
  return sum;
}

// Returns all partitions if the replica has many blobs.
BlobPartitionSet BlobSweeper::find_partitions_with_rows() const {
  BlobPartitionSet partitions;
  size_t row_count = 0;
  state_.get_store().scan(kBlobRowsBegin, kBlobRowsEnd, [&](std::string_view /*key*/, std::string_view value) {
    partitions.set(get_blob_name(decode_blob_row(value)->id()).get_partition());
    return ++row_count < kRowsPerStep;
  });
  return row_count < kRowsPerStep ? partitions : partitions.set();
}

// The rows of a partition are short runs, so each scan ends at the first row of another partition.
Task<std::vector<proto::BlobReference>> BlobSweeper::list_rows(size_t partition) {
  std::vector<proto::BlobReference> rows;
  size_t step_row_count = 0;
  for (std::optional<BlobName> next = BlobName(); next;) {
    const std::string start_key = encode_blob_key(std::exchange(next, {})->to_id());
    state_.get_store().scan(start_key, kBlobRowsEnd, [&](std::string_view /*key*/, std::string_view value) {
      proto::BlobReference blob = decode_blob_row(value).value();
      if (const BlobName name = get_blob_name(blob.id()); name.get_partition() != partition) {
        next = name.find_next_in_partition(partition);
        return false;
      }
      rows.push_back(std::move(blob));
      ++step_row_count;
      return true;
    });
    step_row_count += kRowsPerLookup;
    if (step_row_count < kRowsPerStep) continue;
    step_row_count = 0;
    co_await sleep_for(context_.runtime, kStepDelay);
  }
  co_return rows;
}

// A file precedes its row and outlasts it. So the rows are read before the files, and each difference is confirmed.
Task<Result<BlobSweeper::Findings>> BlobSweeper::compare_partition(size_t partition) {
  if (!blobs_.is_holder()) {
    HLFS_CO_TRY_ASSIGN(const std::vector<proto::BlobId> ids, co_await list_substitute_files(partition));
    if (!ids.empty()) substitute_partitions_.set(partition);
    co_return Findings();
  }
  if (blobs_.take_promotion()) suspect_partitions_.set();
  const std::vector<proto::BlobReference> rows = co_await list_rows(partition);
  HLFS_CO_TRY_ASSIGN(const std::vector<StoredBlob> files, co_await blobs_.get_store().list_partition(partition));
  Findings findings;
  std::vector<proto::BlobReference> stored;
  size_t lookup_count = 0;
  auto row = rows.begin();
  for (auto file = files.begin(); row != rows.end() || file != files.end();) {
    if (row != rows.end() && file != files.end() && get_blob_name(row->id()) == file->name) {
      if ((file++)->is_misplaced) findings.misplaced.push_back(*row);
      if (suspect_partitions_.test(partition)) stored.push_back(*row);
      ++row;
      continue;
    }
    if (file == files.end() || (row != rows.end() && get_blob_name(row->id()) < file->name)) {
      if (state_.has_blob_row(row->id())) findings.missing.push_back(*row);
      ++row;
    } else {
      blobs_.track_file(file->name.to_id());
      if (file->is_misplaced) blobs_.record_misplaced_file(file->name.to_id());
      ++file;
    }
    if (++lookup_count % (kRowsPerStep / 2) == 0) co_await sleep_for(context_.runtime, kStepDelay);
  }
  co_await confirm_files(partition, std::move(stored), findings.missing);
  co_return findings;
}

// A substitute writes under the final name, and no AppendGate has confirmed its files.
Task<> BlobSweeper::confirm_files(size_t partition, std::vector<proto::BlobReference> stored,
                                  std::vector<proto::BlobReference>& missing) {
  const size_t missing_count = missing.size();
  for (proto::BlobReference& blob : stored) {
    const bool is_complete = (co_await blobs_.get_store().contains_blob(blob)).value_or(false);
    if (!is_complete && state_.has_blob_row(blob.id())) missing.push_back(std::move(blob));
  }
  if (missing.size() == missing_count) suspect_partitions_.reset(partition);
}

Task<Result<std::vector<proto::BlobId>>> BlobSweeper::list_substitute_files(size_t partition) {
  HLFS_CO_TRY_ASSIGN(const std::vector<StoredBlob> files, co_await blobs_.get_store().list_partition(partition));
  std::vector<proto::BlobId> ids;
  size_t lookup_count = 0;
  for (const StoredBlob& file : files) {
    if (state_.has_blob_row(file.name.to_id())) {
      ids.push_back(file.name.to_id());
    } else {
      blobs_.track_file(file.name.to_id());
    }
    if (++lookup_count % (kRowsPerStep / 2) == 0) co_await sleep_for(context_.runtime, kStepDelay);
  }
  co_return ids;
}

Task<Result<bool>> BlobSweeper::remove_substitute_files(SurplusCopyRemover& remover, size_t partition) {
  HLFS_CO_TRY_ASSIGN(std::vector<proto::BlobId> ids, co_await list_substitute_files(partition));
  HLFS_CO_TRY_ASSIGN(const size_t kept_count, co_await remover.remove_files(std::move(ids)));
  co_return kept_count == 0;
}

Task<> BlobSweeper::run_removals() {
  const Instant start_time = context_.runtime.get_time();
  SurplusCopyRemover remover(context_, blobs_.get_shard(), blobs_.get_store(), blobs_.get_placement(),
                             [this] { return blobs_.is_holder(); });
  BlobPartitionSet partitions = std::exchange(substitute_partitions_, {});
  const Result<BlobPartitionSet> existing_partitions = co_await blobs_.get_store().list_partitions();
  if (existing_partitions) partitions &= *existing_partitions;
  for (size_t partition = 0; partition < kBlobPartitionCount; ++partition) {
    if (!partitions.test(partition)) continue;
    const Result<bool> is_empty = co_await remove_substitute_files(remover, partition);
    // A member learns of deletions from its log, and the holders fetch what they lack.
    if (remover.get_holder_error() || has_error(is_empty, ErrorCode::kBusy)) break;
    partitions.set(partition, !is_empty.value_or(false));
  }
  substitute_partitions_ |= partitions;
  if (partitions.none()) co_return;
  const Duration attempt_duration = context_.runtime.get_time() - start_time;
  co_await sleep_for(context_.runtime, SurplusCopyRemover::compute_retry_delay(attempt_duration));
}

Task<Status> BlobSweeper::check_partitions() {
  const LogIndex applied_index = state_.get_applied().index;
  unchecked_partitions_ |= blobs_.take_unconfirmed_partitions();
  if (is_sweep_requested_) {
    std::ignore = co_await blobs_.get_store().remove_abandoned_files();  // The next sweep repeats a failed removal.
    HLFS_CO_TRY_ASSIGN(const BlobPartitionSet partitions, co_await blobs_.get_store().list_partitions());
    unchecked_partitions_ |= partitions | find_partitions_with_rows();
    for (const auto& [partition, counts] : counts_) unchecked_partitions_.set(partition);
    is_sweep_requested_ = false;
  }
  Status status;
  for (size_t partition = 0; partition < kBlobPartitionCount; ++partition) {
    if (!unchecked_partitions_.test(partition)) continue;
    // A blob can mark the partition again during the comparison.
    unchecked_partitions_.reset(partition);
    const Result<Findings> findings = co_await compare_partition(partition);
    if (!findings) {
      unchecked_partitions_.set(partition);
      status = Failure(findings.error());
      continue;
    }
    lost_blobs_.erase(lost_blobs_.lower_bound({partition, {}}), lost_blobs_.lower_bound({partition + 1, {}}));
    counts_[partition] = {.missing_count = findings->missing.size(), .misplaced_count = findings->misplaced.size()};
    if (findings->missing.empty() && findings->misplaced.empty()) counts_.erase(partition);
  }
  HLFS_CO_TRY(status);
  checked_generation_ = generation_;
  checked_index_ = applied_index;
  co_return Status();
}

Task<Status> BlobSweeper::restore_partition(size_t partition) {
  HLFS_CO_TRY_ASSIGN(const Findings findings, co_await compare_partition(partition));
  counts_.at(partition).missing_count = findings.missing.size();
  lost_blobs_.erase(lost_blobs_.lower_bound({partition, {}}), lost_blobs_.lower_bound({partition + 1, {}}));
  std::optional<Error> first_error;
  // One blob whose copies are unreachable must not hold back the others, but a full server accepts none.
  const auto restore_blob = [&](size_t index) -> Task<Status> {
    const Status status = co_await blobs_.restore_blob(findings.missing[index]);
    if (status || has_error(status, ErrorCode::kCorruption)) {
      --counts_.at(partition).missing_count;
      if (!status) lost_blobs_.emplace(partition, get_blob_name(findings.missing[index].id()));
    } else if (!first_error) {
      first_error = status.error();
    }
    co_return has_error(status, ErrorCode::kNoSpace) ? status : Status();
  };
  HLFS_CO_TRY(co_await blobs_.run_transfers(findings.missing, restore_blob));
  if (first_error) co_return Failure(*first_error);
  co_return Status();
}

Task<> BlobSweeper::repair_substitutes_if_due() {
  const Instant start_time = context_.runtime.get_time();
  // A server without a blob disk is replaced.
  if (start_time < next_substitute_repair_time_ || state_.get_state().configuration().metadata_members().empty() ||
      context_.disks.count_receiving_disks() == 0)
    co_return;
  for (const auto& [partition, counts] : std::map(counts_)) {
    if (counts.missing_count == 0) continue;
    Result<Findings> findings = co_await compare_partition(partition);
    if (!findings) continue;
    co_await repair_substitutes(context_, blobs_.get_shard(), state_.get_state().configuration(),
                                std::move(findings->missing));
    // This replica's own copies come first.
    if (!context_.disks.is_full(BlobStore::kMaximumBytes)) break;
  }
  const Instant end_time = context_.runtime.get_time();
  next_substitute_repair_time_ = end_time + kSubstituteRepairIdleFactor * (end_time - start_time);
}

Task<Status> BlobSweeper::relocate_partition(size_t partition) {
  HLFS_CO_TRY_ASSIGN(const Findings findings, co_await compare_partition(partition));
  counts_.at(partition).misplaced_count = findings.misplaced.size();
  // A blob that cannot move is readable where it is, or the scrub replaces it. The next sweep finds it again.
  const auto relocate_blob = [&](size_t index) -> Task<Status> {
    std::ignore = co_await blobs_.get_store().relocate_blob(findings.misplaced[index]);
    --counts_.at(partition).misplaced_count;
    co_return Status();
  };
  co_return co_await blobs_.run_transfers(findings.misplaced, relocate_blob);
}

Task<Status> BlobSweeper::run_round() {
  // An unreadable directory must not hold back the repairs in the others.
  Status status = co_await check_partitions();
  listing_error_ = status ? std::nullopt : std::optional(status.error());
  for (const auto& [partition, counts] : std::map(counts_)) {
    if (counts.missing_count == 0) continue;
    if (Status restored = co_await restore_partition(partition); !restored) status = std::move(restored);
    if (has_error(status, ErrorCode::kNoSpace)) break;
  }
  has_unavailable_blobs_ = has_error(status, ErrorCode::kBusy);
  if (has_error(status, ErrorCode::kNoSpace)) co_await repair_substitutes_if_due();
  for (const auto& [partition, counts] : std::map(counts_)) {
    if (unchecked_partitions_.any()) break;
    if (counts.misplaced_count > 0) HLFS_CO_TRY(co_await relocate_partition(partition));
  }
  co_return status;
}

Task<> BlobSweeper::run_rounds() {
  Backoff backoff(context_.runtime, 200ms, context_.options.maximum_sweep_retry_delay);
  bool has_logged_error = false;
  do {
    const Status status = co_await run_round();
    if (status) continue;
    if (!std::exchange(has_logged_error, true)) spdlog::warn("cannot sweep blobs: {}", describe_error(status.error()));
    co_await backoff.wait();
  } while (is_sweep_requested_ || unchecked_partitions_.any() || count_missing_blobs() + count_misplaced_blobs() > 0);
}

}  // namespace hlfs
