#include "replication/append_gate.h"

#include <algorithm>
#include <utility>

#include "common/check.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

// Disks that fill together can each lack a few acknowledged blobs. After this many attempts, those use the reserve.
constexpr int kNoSpaceLimit = 10;
constexpr size_t kDeferredBatchSize = 256;

proto::Command parse_command(const proto::LogEntry& entry) {
  proto::Command command;
  HLFS_CHECK(command.ParseFromString(entry.command()), "a command of term={} is malformed", entry.term());
  return command;
}

// Beside two passive voters, every commit needs `server`. The leader proposes only blobs that two voters store.
bool is_needed_for_commit(const proto::Configuration& configuration, ServerId server) {
  return configuration.passive_voters_size() >= 2 && contains_id(configuration.voters(), server) &&
         !contains_id(configuration.passive_voters(), server);
}

}  // namespace

void AppendGate::collect_missing_blobs(LogIndex index, std::vector<RequiredBlob>& missing) const {
  const proto::LogEntry& entry = node_.get_log().get_entry(index);
  if (!entry.adds_blobs() || contains_id(node_.get_log().get_configuration(index).metadata_members(), context_.self))
    return;
  const proto::Command command = parse_command(entry);
  for (const proto::BlobReference& blob : command.added_blobs()) {
    if (!blobs_.has_durable_upload(blob.id()))
      missing.push_back({.blob = blob, .added_index = index, .may_defer = index <= node_.get_commit_index()});
  }
}

bool AppendGate::may_defer_entry(LogIndex index) const {
  return index <= node_.get_commit_index() && blobs_.may_defer_blobs(node_.get_log().get_latest_configuration());
}

LogIndex AppendGate::find_writable_index() {
  const LogIndex last_index = node_.get_log().get_last_index();
  std::vector<RequiredBlob> missing;
  if (cleared_generation_ != context_.disks.get_generation()) cleared_ = {};
  if (is_out_of_space_) is_out_of_space_ = context_.disks.is_full(kMaximumBlobBytes);
  // A leader proposes only what it has stored.
  for (LogIndex index = node_.get_written_index() + 1; !node_.is_leader() && index <= last_index; ++index) {
    if (index <= cleared_.index && node_.get_log().contains(cleared_)) continue;
    collect_missing_blobs(index, missing);
    if (missing.empty()) continue;
    const bool is_full = (error_ && error_->code == ErrorCode::kNoSpace) || context_.disks.is_full(kMaximumBlobBytes);
    const bool should_defer =
        (is_out_of_space_ && may_defer_entry(index)) ||
        (is_full && is_needed_for_commit(node_.get_log().get_latest_configuration(), context_.self));
    if (tasks_.empty()) tasks_.spawn(should_defer ? defer_missing_blobs(index) : fetch_missing_blobs(index));
    return index - 1;
  }
  error_.reset();
  no_space_count_ = 0;
  return last_index;
}

Task<> AppendGate::fetch_missing_blobs(LogIndex first_index) {
  const bool blocks_commit = blocked_commit_index_ == node_.get_commit_index();
  // After a failure only the first entry is retried, so that later blobs do not take the space that it needs.
  const size_t batch_size = error_ || blocks_commit ? 1 : 32;
  const RaftLog& log = node_.get_log();
  std::vector<RequiredBlob> missing;
  LogIndex index = first_index;
  while (index <= log.get_last_index() && missing.size() < batch_size) collect_missing_blobs(index++, missing);
  const LogPosition last = log.get_position(index - 1);
  ReserveUse reserve_use = no_space_count_ >= kNoSpaceLimit ? ReserveUse::kQuarter : ReserveUse::kNone;
  // The second quarter is kept for the blobs that cannot be deferred.
  if (blocks_commit) reserve_use = may_defer_entry(first_index) ? ReserveUse::kQuarter : ReserveUse::kHalf;
  const uint64_t generation = context_.disks.get_generation();
  const Status status = co_await blobs_.acquire_blobs(missing, reserve_use);
  if (status) {
    cleared_ = last;
    cleared_generation_ = generation;
    error_.reset();
  } else {
    error_ = status.error();
    const bool is_full = has_error(status, ErrorCode::kNoSpace);
    if (is_full) remove_deleted_blobs();
    no_space_count_ += is_full;
    is_out_of_space_ |= is_full && reserve_use != ReserveUse::kNone;
    const LogIndex commit_index = node_.get_commit_index();
    const bool has_uncommitted_entries = commit_index < log.get_last_index();
    // A new leader serves nothing, not even reads, before its first commit.
    const bool awaits_first_commit = has_uncommitted_entries && log.get_position(commit_index).term < node_.get_term();
    const Duration no_space_delay = context_.options.raft.lease_duration / (awaits_first_commit ? 4 : 1);
    co_await sleep_for(context_.runtime, is_full ? no_space_delay : context_.options.raft.tick_interval);
    // The group cannot commit without this replica, not even the commands that would free space.
    blocked_commit_index_.reset();
    if (is_full && has_uncommitted_entries && commit_index == node_.get_commit_index()) {
      blocked_commit_index_ = commit_index;
      count_event<"replication.reserve_used_for_blob">();
    }
  }
  on_progress_();
}

Task<> AppendGate::defer_missing_blobs(LogIndex first_index) {
  std::vector<RequiredBlob> missing;
  LogIndex index = first_index;
  const LogIndex last_index = is_needed_for_commit(node_.get_log().get_latest_configuration(), context_.self)
                                  ? node_.get_log().get_last_index()
                                  : node_.get_commit_index();
  while (index <= last_index && missing.size() < kDeferredBatchSize) collect_missing_blobs(index++, missing);
  const LogPosition last = node_.get_log().get_position(index - 1);
  const uint64_t generation = context_.disks.get_generation();
  co_await blobs_.defer_blobs(last.index, std::move(missing));
  cleared_ = last;
  cleared_generation_ = generation;
  on_progress_();
}

// Frees the space of the blobs that the waiting, committed entries delete.
void AppendGate::remove_deleted_blobs() {
  reclaimed_index_ = std::max(reclaimed_index_, node_.get_written_index());
  while (reclaimed_index_ < node_.get_commit_index()) {
    const proto::Command command = parse_command(node_.get_log().get_entry(++reclaimed_index_));
    for (const proto::BlobId& id : command.deleted_blobs()) blobs_.reclaim_file(id);
  }
}

}  // namespace hlfs
