#pragma once

#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "client/change_tracker.h"
#include "client/file_table.h"
#include "client/held_locks.h"
#include "client/write_queue.h"

namespace hlfs {

// What the handles of one file in one client share. Handles and background tasks own it. file_writes.cc has the
// buffered writes, file_locks.cc the locks, and file_delegation.cc the write delegation.
class FileState : public std::enable_shared_from_this<FileState> {
 public:
  FileState(FileTable& table, const Attributes& attributes);
  FileState(const FileState&) = delete;
  FileState& operator=(const FileState&) = delete;
  ~FileState();

  FileId get_file_id() const { return file_id_; }
  Session& get_session() { return session_; }
  uint64_t get_data_version() const { return attributes_.data_version(); }
  Attributes get_cached_attributes() const;
  // Keeps the newest attributes. Their data_version selects the cached content that reads may use.
  void observe_attributes(const Attributes& attributes);
  const ChangeTracker& get_changes() const { return changes_; }
  // The home has ended the subscription of the last renewal, usually because another client has changed the content.
  void handle_announcement();

  // Returns the new handle's id.
  uint64_t add_handle();
  // Sends the buffered writes and releases the handle's locks in the background.
  void remove_handle(uint64_t handle_id);

  Task<Result<BufferList>> read(uint64_t offset, size_t length, uint64_t readahead_bytes);
  // An absent `offset` appends. For `byte_mask`, see WriteProperties. A write that `requires_delegation` is retained.
  Task<Status> buffer_write(std::optional<uint64_t> offset, Buffer data, std::string byte_mask,
                            proto::PrivilegeRemoval privilege_removal, bool requires_delegation,
                            std::optional<Timestamp> write_time);
  // Whether this client has created or changed the file, after which the home records the changes of all others.
  bool has_own_change() { return table_.written_versions_.find(file_id_) != nullptr; }
  // Makes the waiting calls of buffer_write() check the buffer space again.
  void notify_writers() { write_advanced_.notify_all(); }
  // Sends a Write, a PunchHole or a change of the size. A later unlock waits for it.
  Task<ShardResult> send_change(ShardCall& call);
  // Sends the writes that are buffered now, and waits until each has succeeded or failed. Fails if they are overdue.
  Task<Status> wait_for_writes();
  // The same without a timeout.
  Task<> wait_for_writes_indefinitely();
  // Whether a write has timed out, and is still being repeated.
  bool has_overdue_write() const { return !overdue_sequences_.empty(); }
  void set_path(std::string path) { path_ = std::move(path); }
  void record_lost_write(const Error& error) { table_.lost_writes_.record_loss(file_id_, path_, error); }
  bool has_writes() const { return writes_.get_write_count() > 0; }
  Instant get_last_write_time() const { return last_write_time_; }
  bool has_single_unsent_write() const { return writes_.get_write_count() == 1 && sent_write_count_ == 0; }
  // Sends that write and `changes`, which must leave the size alone, in one request.
  Task<Result<Attributes>> flush_with_changes(proto::SetAttributes changes);
  uint64_t get_error_count() const { return error_count_; }
  // Returns the latest write error if there are more than `reported_count`, which it updates.
  Status take_error_since(uint64_t& reported_count) const;
  // Returns the latest write error, unless an earlier call has returned it.
  Status take_unreported_error();

  // OpenFile has the contracts.
  void require_delegation(uint64_t handle_id, proto::DelegationMode mode);
  void adopt_delegation(const Attributes& created);
  Task<Status> acquire_delegation();
  Task<Status> confirm_delegation();
  // False as soon as the delegation may have expired at the home.
  bool holds_delegation() const;
  void record_recall() { delegation_.recall_time = session_.get_runtime().get_time(); }
  // The mappings have the content of `attributes`, and no store that predates it.
  void record_known_change(const Attributes& attributes);
  // The client's clocks have been stopped for `duration`.
  void handle_pause(Duration duration);
  void send_last_write();
  Task<Status> recall_outdated_pages();

  const HeldLocks& get_locks() const { return locks_; }
  bool is_shared_memory() const { return is_shared_memory_; }
  // With `may_wait`, a conflict adds the request to the home's queue, until a grant or cancel_wait().
  Task<Status> acquire_lock(const FileLock& lock, uint64_t handle_id, bool may_wait);
  // After a cancellation, the ranges that an unanswered request may have locked are released in the background.
  Task<Status> wait_for_lock(FileLock lock, uint64_t handle_id, std::function<bool()> is_canceled);
  Task<Status> release_lock(FileLock lock);
  Task<Status> release_handle_locks(uint64_t handle_id);
  // Waits for the unlocks that have started.
  Task<> wait_for_unlocks();
  // With `may_wait`, the home waits for up to a second before it reports a conflict.
  Task<Result<std::optional<FileLock>>> find_conflicting_lock(FileLock lock, bool may_wait);

 private:
  static constexpr uint64_t kMaximumFileBytes = std::numeric_limits<int64_t>::max();

  // Attribute changes that wait for the next write request.
  struct LaterChanges {
    proto::SetAttributes changes;
    Future<Result<Attributes>> result;
  };

  // A request in flight that a later one can name as its predecessor.
  struct RunningWrite {
    uint64_t write_id = 0;
    Lane lane = Lane::kControl;
    bool is_upload = false;
  };

  // Unless it has expired, the home has a delegation of at least `held_mode`, with `sequence` or an earlier one. All of
  // those are active in the DelegationTable.
  struct Delegation {
    std::map<uint64_t, proto::DelegationMode> modes_by_handle;
    proto::DelegationMode held_mode = proto::DELEGATION_MODE_NONE;
    uint64_t sequence = 0;  // Of the latest acquisition, or 0 after a release.
    std::vector<uint64_t> earlier_sequences;
    Instant confirmation_time;     // When the latest acquisition or renewal whose reply has listed it was sent.
    Timestamp contact_time = 0;    // The home's time at the latest such request, listed or not, or at a lock request.
    Timestamp lapse_end_time = 0;  // The latest contact that has followed a lapse.
    // The contact before a lapse, until the mappings have no stores that may predate its end.
    std::optional<Timestamp> lapsed_contact_time;
    Notifier lapse_ended;
    Timestamp reply_time = 0;              // When any reply last had the file's attributes.
    uint64_t known_version = 0;            // The latest data_version that was observed outside a lapse.
    Instant recall_time = Instant::min();  // Only a later renewal shows whether that client has taken a delegation.
    bool is_requested = false;
    Notifier answered;
    uint64_t released_sequence = 0;  // For the next write request.
    bool was_released_early = false;
    bool is_released = false;             // From that early release until the reply to the next acquisition.
    bool has_unregistered_pages = false;  // DELEGATION_MODE_MAPPING is required, but has expired or was refused.
    uint64_t unregistered_version = 0;    // The latest data_version that may stem from such a time.
    uint64_t checked_version = 0;         // Each missed recall up to this data_version has been reported.
  };

  Task<Result<BufferList>> read_uncached(uint64_t offset, size_t length);
  Task<Status> wait_for_buffer_space();
  Task<Status> wait_for_write_condition(std::function<bool()> is_satisfied);
  void send_all_writes();
  void send_sealed_writes();
  Task<ShardResult> call_write(const PendingWrite& write, std::optional<RunningWrite> predecessor);
  Task<ShardResult> write_in_order(const PendingWrite& write);
  bool retain_after_timeout(const PendingWrite& write);
  Task<ShardResult> repeat_write(const PendingWrite& write);
  void record_write_error(const PendingWrite& write, const Error& error);
  Task<> send_write(std::shared_ptr<FileState> self, const PendingWrite& write);
  Task<> close_handle(std::shared_ptr<FileState> self, uint64_t handle_id);
  void report_foreign_changes();
  void schedule_renewal();
  Task<> renew_handle(std::shared_ptr<FileState> self);
  Task<Status> wait_for_changes();
  Task<Status> wait_for_protected_changes(std::optional<uint32_t> process_id);
  Duration get_delegation_lifetime() const;
  // Returns the time of this call, corrected for a pause that has stopped the clock before it.
  Task<Timestamp> read_call_time(bool is_append);
  WriteFence make_fence(Timestamp now, uint64_t known_version, bool is_mapped) const;
  bool renew_fence(const PendingWrite& write);
  void record_contact(const proto::ShardReply& reply);
  Task<> wait_for_end_of_lapse();
  Task<> end_lapse(std::shared_ptr<FileState> self);
  proto::DelegationMode get_required_mode() const;
  Task<ShardResult> call_with_delegation(ShardCall& call, Task<ShardResult> send);
  void report_missed_recall();
  void deactivate_earlier_sequences();
  uint64_t end_delegation();
  Task<> release_unused_delegation();
  Task<Status> confirm_grant(Instant request_time);
  Task<Status> repeat_lock_request(const FileLock& lock, uint64_t handle_id);
  Task<> cancel_wait(FileLock lock);
  // With `handle_id`, only if the owner has last locked through that handle. The result is that of the first attempt.
  Future<Status> start_unlock(const FileLock& lock, std::optional<uint64_t> handle_id = {});
  Task<> send_unlock(std::shared_ptr<FileState> self, FileLock lock, std::optional<uint64_t> handle_id,
                     Future<Status> first_result);
  void mark_locks_lost();
  Failure make_lock_lost_error() const;

  FileTable& table_;
  Session& session_;
  FileId file_id_;
  std::string path_;  // For the log.
  Attributes attributes_;
  ChangeTracker changes_;
  uint64_t reported_foreign_count_ = 0;
  uint64_t last_foreign_version_ = 0;  // At least the data_version of the latest foreign change.
  Delegation delegation_;
  uint64_t shared_change_version_ = 0;  // Of the latest own change while another client could map the file.
  uint64_t recalled_version_ = 0;       // No such client has older pages.
  Notifier change_finished_;
  WriteQueue writes_;
  Instant last_write_time_;
  std::optional<LaterChanges> later_changes_;
  size_t sent_write_count_ = 0;
  std::map<uint64_t, RunningWrite> running_writes_;  // By sequence.
  std::set<uint64_t> overdue_sequences_;
  Notifier write_advanced_;       // A write has finished, or was added to one of those two.
  uint64_t failed_sequence_ = 0;  // The writes up to this one are no longer sent.
  uint64_t error_count_ = 0;
  uint64_t reported_error_count_ = 0;
  mutable uint64_t returned_error_count_ = 0;  // When take_error_since() last failed, for any caller.
  std::optional<Error> last_error_;
  HeldLocks locks_;
  Semaphore lock_request_mutex_{1};
  const FileLock* requested_lock_ = nullptr;  // The argument of the acquire_lock() whose request is in flight.
  Notifier lock_request_finished_;
  size_t pending_unlock_count_ = 0;
  Notifier unlock_finished_;
  bool is_shared_memory_ = false;
  bool is_subscribed_ = false;  // The home will announce the next foreign change.
  Instant renewal_time_;        // When the latest renewal was sent, or the file was opened.
  Timer write_back_timer_;
  Timer renewal_timer_;
};

}  // namespace hlfs
