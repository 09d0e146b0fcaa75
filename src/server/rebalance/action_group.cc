#include "rebalance/action_group.h"

#include <map>

namespace hlfs {
namespace {

Task<Result<PrepareResult>> prepare_group(Transaction& transaction, AddressedAction group,
                                          std::set<ShardId>* full_shards) {
  Result<PrepareResult> result = co_await transaction.prepare(group.first, std::move(group.second));
  if (full_shards != nullptr && has_error(result, ErrorCode::kNoSpace)) full_shards->insert(group.first);
  co_return result;
}

}  // namespace

Task<Result<std::vector<PrepareResult>>> prepare_in_groups(Transaction& transaction,
                                                           std::vector<AddressedAction> actions,
                                                           std::set<ShardId>* full_shards) {
  std::vector<AddressedAction> groups;
  std::map<ShardId, size_t> group_indexes;
  std::vector<std::pair<size_t, int>> positions;  // For each action: its group, and its index in that.
  positions.reserve(actions.size());
  for (auto& [shard, action] : actions) {
    const auto [index, is_new] = group_indexes.try_emplace(shard, groups.size());
    if (is_new) groups.emplace_back(shard, proto::Action());
    proto::Action::Group& group = *groups[index->second].second.mutable_group();
    positions.emplace_back(index->second, group.actions_size());
    *group.add_actions() = std::move(action);
  }
  std::vector<Task<Result<PrepareResult>>> prepares;
  prepares.reserve(groups.size());
  for (AddressedAction& group : groups) prepares.push_back(prepare_group(transaction, std::move(group), full_shards));
  HLFS_CO_TRY_ASSIGN(std::vector<PrepareResult> group_results, co_await wait_for_all_values(std::move(prepares)));
  std::vector<PrepareResult> results;
  results.reserve(positions.size());
  for (const auto& [group_index, action_index] : positions) {
    PrepareResult& group = group_results[group_index];
    HLFS_CHECK(action_index < group.result.group_results_size(), "shard {} returned no result {}", group.shard,
               action_index);
    results.push_back({group.shard, std::move(*group.result.mutable_group_results(action_index))});
  }
  co_return results;
}

Task<> reach_batch_step(Shard& shard, std::string_view step, const std::vector<FileId>& file_ids) {
  if (!shard.options.step_hook) co_return;
  TaskScope steps;
  for (const FileId file_id : file_ids) steps.spawn(shard.reach_step(step, file_id));
  co_await steps.wait_until_empty();
}

}  // namespace hlfs
