#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "namespace/namespace_shard.h"
#include "rebalance/batcher.h"
#include "rebalance/rebalance_limits.h"
#include "transaction/transaction.h"

namespace hlfs {

// One attempt to move a misplaced inode from this shard to a shard that holds one of its names. This shard keeps
// serving the file until its decision, and a failure or a crash before it leaves only invisible rows at the
// destination.
class Move {
 public:
  // `admission` is from limits.admit_move().
  Move(NamespaceShard& shard, Coordinator& coordinator, RebalanceLimits& limits, FileId file_id, ScopeGuard admission);

  // Returns the shard that the cached layouts give the first name of the file.
  static ShardId guess_destination(Shard& shard, FileId file_id);
  // Runs one transaction for `moves`, whose rows are staged.
  static Task<Status> commit_moves(std::vector<Move*> moves, Timestamp priority);

  // Chooses the destination. Fails with kConflict if the file is no longer misplaced.
  Task<Result<ShardId>> select_destination();
  // `batcher` calls commit_moves() for the moves to the same destination.
  Task<Status> transfer_inode(Batcher<Move*>& batcher);

 private:
  Status check_misplaced();
  bool is_layout_move();
  std::optional<NameInDirectory> select_name(const proto::Placement& placement);
  ShardCall make_staging_call(Duration timeout);
  Task<> renew_staging();
  Task<Status> copy_rows();
  size_t count_changed_blocks() const;
  // Copies changed rows without a lock, until few are left.
  Task<Status> catch_up_with_writers();
  Task<Status> copy_changed_rows(bool is_locked);
  // Returns false once the request is full.
  bool add_staged_row(std::string_view key, std::optional<std::string_view> value);
  void add_staged_blobs(proto::StageRows::Row& row);
  Task<Status> send_staged_rows(bool is_locked);
  void add_actions(std::vector<AddressedAction>& actions);
  // Fails with kConflict if the prepared action would expire a lock that has been renewed since.
  Status check_overdue_holders();
  void erase_source_rows(Batch& rows);
  Task<Status> commit_move(Batcher<Move*>& batcher);
  Task<> cancel_staging();

  Coordinator& coordinator_;
  NamespaceShard& shard_;
  RebalanceLimits& limits_;
  FileId file_id_;
  ScopeGuard admission_;
  uint64_t move_id_;
  ShardId destination_;
  Batch rows_;
  proto::StageRows staged_rows_;
  uint64_t staged_row_bytes_ = 0;
  uint64_t staged_blob_bytes_ = 0;
  uint64_t copied_bytes_ = 0;
  std::map<uint64_t, std::vector<proto::BlobReference>> staged_blobs_;  // The originals, by block index.
  size_t round_block_count_ = 0;                                        // The blocks that the current round has copied.
  bool is_urgent_ = false;
  bool is_link_slow_ = false;  // Requests then have one block, so that urgent ones fit their timeout.
  uint32_t next_sequence_ = 0;
  bool is_staging_incomplete_ = false;  // A request has failed, so the move must not commit.
  std::set<std::string> changed_keys_;
  std::vector<uint64_t> overdue_client_ids_;  // Those of the latest InstallInode.
  ScopeGuard tracking_;
  ScopeGuard registration_;
};

}  // namespace hlfs
