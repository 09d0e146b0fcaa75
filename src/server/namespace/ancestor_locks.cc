#include "namespace/ancestor_locks.h"

#include <algorithm>

#include "common/event_counter.h"

namespace hlfs {

AncestorLocks::AncestorLocks(Router& router, const proto::Rename& message) : router_(router), message_(message) {
  const int shard_count = router.get_maps().get_map()->shards_size();
  for (const proto::ParentHint& hint : message.parent_hints()) {
    if (std::cmp_less(hint.home(), shard_count))
      ancestors_[FileId{hint.directory_id()}] = {FileId{hint.parent_id()}, ShardId{hint.home()}};
  }
}

ParentChains AncestorLocks::find_chains() const {
  return find_parent_chains(FileId{message_.source().directory_id()}, FileId{message_.target().directory_id()},
                            [this](FileId directory_id) {
                              const auto found = ancestors_.find(directory_id);
                              return found == ancestors_.end() ? FileId() : found->second.parent_id;
                            });
}

// The common ancestor is above the renamed directory, because the transaction also locks the source's entry.
bool AncestorLocks::has_cycle(const ParentChains& chains) const {
  return std::ranges::count(chains.target_ids, FileId{message_.file_id()}) > 0;
}

bool AncestorLocks::expects_success() const {
  const ParentChains chains = find_chains();
  return chains.is_connected && !has_cycle(chains);
}

void AncestorLocks::start_round(std::vector<AddressedAction>& actions) {
  const ParentChains chains = find_chains();
  round_ids_.clear();
  for (const std::vector<FileId>* chain : {&chains.source_ids, &chains.target_ids}) {
    for (const FileId directory_id : *chain) {
      const Ancestor& ancestor =
          ancestors_.try_emplace(directory_id, Ancestor{.home = router_.guess_home(directory_id)}).first->second;
      if (ancestor.is_locked) continue;
      round_ids_.push_back(directory_id);
      auto& action = *actions.emplace_back(ancestor.home, proto::Action()).second.mutable_lock_parent();
      action.set_directory_id(directory_id);
      action.set_expected_parent_id(ancestor.parent_id);
    }
  }
}

void AncestorLocks::record_results(std::span<const PrepareResult> results) {
  results = results.last(round_ids_.size());
  for (size_t index = 0; index < results.size(); ++index) {
    Ancestor& ancestor = ancestors_.at(round_ids_[index]);
    ancestor.is_locked = true;
    if (!results[index].result.has_parent_id()) continue;
    ancestor.parent_id == 0 ? count_event<"rename.parent_hint_missing">()
                            : count_event<"rename.parent_hint_outdated">();
    ancestor.parent_id = FileId{results[index].result.parent_id()};
  }
}

Task<Result<bool>> AncestorLocks::finish_rounds(Transaction& transaction, std::span<const PrepareResult> results) {
  record_results(results);
  while (true) {
    std::vector<AddressedAction> actions;
    start_round(actions);
    if (actions.empty()) break;
    HLFS_CO_TRY_ASSIGN(const auto round_results, co_await transaction.prepare_all(std::move(actions)));
    record_results(round_results);
  }
  const ParentChains chains = find_chains();
  // The intents of the entries keep both directories in the tree, unless a later leader has aborted them.
  if (!chains.is_connected) co_return make_error(ErrorCode::kConflict, "an ancestor directory has been removed");
  co_return has_cycle(chains);
}

}  // namespace hlfs
