#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <set>
#include <tuple>

#include "client/content_cache.h"
#include "client/delegation_table.h"
#include "client/file_observer.h"
#include "client/lost_writes.h"
#include "client/request_fence.h"
#include "client/session.h"
#include "client/write_time_prover.h"
#include "common/hint_cache.h"

namespace hlfs {

class FileState;

// The files that a client has open or is still writing, and the memory that they share.
class FileTable {
 public:
  explicit FileTable(Session& session);

  std::shared_ptr<FileState> open_file(const Attributes& attributes);
  // Returns null unless the file is open or has writes in progress.
  std::shared_ptr<FileState> find_file(FileId file_id) const;

  // Sends a SetAttributes request, whether or not the file is open.
  Task<ShardResult> send_attribute_change(FileId file_id, ShardCall& call);
  // Waits for the file's buffered writes, and fails if one of them does.
  Task<Status> flush_file(FileId file_id);
  // Fails only if they are overdue.
  Task<Status> wait_for_writes(FileId file_id);
  // For the end of the client: from now on, a write that times out is not repeated.
  Task<Status> flush_files();
  const LostWrites& get_lost_writes() const { return lost_writes_; }
  // Also waits for the handles that close in the background.
  Task<Status> flush_all();
  // Passes the attributes from a reply on to the open file, so that its reads are at least as new.
  void observe_attributes(const Attributes& attributes);
  // After this client has created a regular file, or changed its content.
  void record_own_change(const Attributes& file) { written_versions_.insert(get_file_id(file), file.data_version()); }
  // Whether this client has accepted a write that `attributes` may not include.
  bool has_newer_write(const Attributes& attributes);

  bool is_write_buffer_full() const { return buffered_bytes_ >= session_.get_options().write_buffer_bytes; }
  size_t get_free_write_buffer_bytes() const {
    return is_write_buffer_full() ? 0 : session_.get_options().write_buffer_bytes - buffered_bytes_;
  }
  ScopeGuard suspend_write_limit();

  ContentCache& get_contents() { return contents_; }
  DelegationTable& get_delegations() { return delegations_; }
  void set_observer(FileObserver* observer);
  Task<> collect_stores(FileId file_id);

 private:
  friend class FileState;

  using RecallId = std::tuple<uint64_t, Timestamp, FileId, proto::RecallKind>;  // See HolderRecallRequest.waiter_id.

  std::vector<std::shared_ptr<FileState>> list_files() const;
  Task<> finish_closes(FileId file_id, IncomingCall call);
  Task<> answer_recall(proto::HolderRecallRequest request, IncomingCall call);
  Task<> run_recall(proto::HolderRecallRequest request, RecallId recall_id);

  Session& session_;
  ContentCache contents_;
  RequestFence fence_;
  DelegationTable delegations_{session_};
  std::map<RecallId, Future<bool>> recalls_;  // True once finished, and false if canceled.
  FileObserver* observer_ = nullptr;
  boost::unordered_flat_map<FileId, FileState*> files_;
  HintCache<FileId, uint64_t> written_versions_{1 << 14};  // Outlasts a file, for lookups that overlap its close.
  std::set<FileId> written_file_ids_;                      // Of the files with buffered writes.
  LostWrites lost_writes_;
  WriteTimeProver write_times_{session_};
  bool retains_writes_ = true;  // See WriteProperties::is_retained.
  size_t buffered_bytes_ = 0;
  bool has_unsealed_writes_ = false;
  bool is_write_limit_suspended_ = false;
  Notifier write_finished_;
  uint64_t last_handle_id_ = 0;
  uint64_t last_write_id_ = 0;
  size_t pipelined_bytes_ = 0;  // Of the small writes that are in flight behind a predecessor.
  // Each task owns a reference to its file.
  TaskScope background_tasks_;  // Unlike write_tasks_, these do not delay a shutdown.
  TaskScope write_tasks_;
  TaskScope recall_tasks_;  // These use the observer.
};

}  // namespace hlfs
