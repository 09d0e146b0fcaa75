// Prevents cycles of directories. A rename between parents holds shared locks on the parents of the directories from
// both parents up to their lowest common ancestor, so renames conflict only if one moves a directory on the other's
// chains. See journal/directory-renames.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <vector>

#include "routing/parent_chains.h"
#include "transaction/transaction.h"

namespace hlfs {

// The LockParent actions of one rename. With correct hints, they take one round of prepares. Each wrong or missing hint
// adds a round, and the locks of earlier rounds stay.
class AncestorLocks {
 public:
  AncestorLocks(Router& router, const proto::Rename& message);

  // Whether the rename may commit if no action of the next round has a result.
  bool expects_success() const;
  // Appends the actions of the next round.
  void start_round(std::vector<AddressedAction>& actions);
  // The last elements of `results` belong to that round. Prepares the remaining rounds. Returns whether the target
  // directory is the renamed one or lies below it.
  Task<Result<bool>> finish_rounds(Transaction& transaction, std::span<const PrepareResult> results);

 private:
  struct Ancestor {
    FileId parent_id;  // 0 if it is unknown, or if is_locked and the directory is removed.
    ShardId home;
    bool is_locked = false;
  };

  ParentChains find_chains() const;
  bool has_cycle(const ParentChains& chains) const;
  void record_results(std::span<const PrepareResult> results);

  Router& router_;
  const proto::Rename& message_;
  boost::unordered_flat_map<FileId, Ancestor> ancestors_;
  std::vector<FileId> round_ids_;
};

}  // namespace hlfs
