#pragma once

#include <set>

#include "transaction/transaction.h"

namespace hlfs {

// Like Transaction::prepare_all, but with one request and one intent for each shard. Only for the actions of handoffs
// and moves, which are never redirected. Adds the shards that refuse with kNoSpace to `full_shards`.
Task<Result<std::vector<PrepareResult>>> prepare_in_groups(Transaction& transaction,
                                                           std::vector<AddressedAction> actions,
                                                           std::set<ShardId>* full_shards = nullptr);

// Awaits Shard::reach_step for all of `file_ids` concurrently.
Task<> reach_batch_step(Shard& shard, std::string_view step, const std::vector<FileId>& file_ids);

}  // namespace hlfs
