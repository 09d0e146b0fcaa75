// Deletes the blob files of a server that is no blob holder: a substitute, a former holder or a former member. Nothing
// else deletes the file of a referenced blob. CopyVerifier is the other side.
//
// Invariant: a file is deleted only after each blob holder of the placement has verified its own copy, or has reported
// the blob as unreferenced, only directly after each has confirmed that answer, and only if that placement is still the
// local one. A server answers only while its placement makes it a holder. So it deletes by a later round of
// verifications, and the holders of the last round keep theirs.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "replication/replica_context.h"
#include "storage/blob_store.h"

namespace hlfs {

class SurplusCopyRemover {
 public:
  // `placement` and `is_holder` are evaluated again before each deletion. The second is for a role in the log, which
  // may precede the local map. The references must outlive the tasks.
  SurplusCopyRemover(const ReplicaContext& context, ShardId shard, BlobStore& store, const GroupPlacement& placement,
                     std::function<bool()> is_holder)
      : context_(context), shard_(shard), store_(store), placement_(placement), is_holder_(std::move(is_holder)) {}

  // Deletes those files of `ids` that the group does not need, and sends the blobs to the holders whose copies are
  // damaged. Returns how many it keeps. Fails if the placement permits no deletion.
  Task<Result<size_t>> remove_files(std::vector<proto::BlobId> ids);
  // Why a holder has not answered. This object does not ask it again, so each attempt needs a new one.
  const std::optional<Error>& get_holder_error() const { return holder_error_; }
  // Returns the delay before the next attempt, after one that took `attempt_duration` and has kept files.
  static Duration compute_retry_delay(Duration attempt_duration);

 private:
  using Copies = std::vector<proto::CheckCopiesResponse::Copy>;

  Status check_placement(uint64_t version) const;
  Task<Copies> check_copies(ServerId holder, std::vector<proto::BlobId> ids, bool verifies_content);
  // Returns the elements of `ids` whose files are surplus according to the answers.
  Task<std::vector<proto::BlobId>> select_surplus(std::vector<proto::BlobId> ids, bool verifies_content);
  // Returns false if the local copy is corrupt or missing.
  Task<bool> repair_copy(ServerId holder, proto::BlobReference blob);

  const ReplicaContext& context_;
  const ShardId shard_;
  BlobStore& store_;
  const GroupPlacement& placement_;
  const std::function<bool()> is_holder_;
  std::set<ServerId> silent_holders_;
  std::optional<Error> holder_error_;
};

// Calls remove_files() for all blobs of a replica that is not open. Fails with kBusy if the group may still need one,
// and otherwise with the first error of a local disk.
Task<Status> remove_replica_blobs(const ReplicaContext& context, ShardId shard, const GroupPlacement& placement);
// Deletes the directory of a replica from each available disk. Without `includes_blobs`, it keeps one that has a blob.
Task<Status> remove_replica_directories(const DiskSet& disks, ShardId shard, bool includes_blobs);

}  // namespace hlfs
