#include "rebalance/repair.h"

#include "common/event_counter.h"
#include "namespace/entries.h"
#include "namespace/inode.h"

namespace hlfs {
namespace {

constexpr size_t kConcurrentNameCount = 64;

Task<ShardResult> send_repair(Shard& shard, NameInDirectory name, proto::Entry entry) {
  ShardCall call = shard.router.make_call(kPeerTimeout);
  proto::RepairEntry& request = *call.request.mutable_repair_entry();
  *request.mutable_name() = shard.router.make_name_reference(name.directory_id, name.name);
  *request.mutable_entry() = std::move(entry);
  co_return co_await shard.router.call_holder(request.name(), call);
}

}  // namespace

Task<Status> repair_entries(Shard& shard, QueueItem item) {
  co_await shard.reach_step("repair.started", item.file_id);
  Batch rows(shard.store);
  std::string cursor = make_file_key(item.file_id, FileRow::kName);
  const std::string end = make_prefix_end(cursor);
  while (!cursor.empty()) {
    // The item goes when the inode leaves or is deleted.
    if (!rows.contains(make_queue_key(Queue::kRepair, item))) co_return Status{};
    const proto::Entry entry = Inode::find(rows, item.file_id).value().make_entry(shard.id);
    std::vector<Task<ShardResult>> repairs;
    rows.scan(std::exchange(cursor, {}), end, [&](std::string_view key, std::string_view /*value*/) {
      repairs.push_back(send_repair(shard, parse_name_key(key), entry));
      if (repairs.size() == std::min(kConcurrentNameCount, shard.options.batch_row_count)) cursor = make_next_key(key);
      return cursor.empty();
    });
    HLFS_CO_TRY(co_await wait_for_all_values(std::move(repairs)));
  }
  rows.dequeue(Queue::kRepair, item);
  rows.commit(Urgency::kDeferred);
  co_return Status{};
}

// Waits for the entry's intent, which may still write the former home.
Task<Status> handle_repair_entry(Shard& shard, Request& request) {
  const proto::RepairEntry& message = request.message.repair_entry();
  Batch& rows = request.rows;
  HLFS_CO_TRY_ASSIGN(const EntryAddress address, EntryAddress::create(message.name()));
  const Status status = co_await wait_for_entry(shard, rows, address, EntryAccess::kUpdate);
  if (has_error(status, ErrorCode::kNotFound)) co_return Status{};
  HLFS_CO_TRY(status);
  const auto entry = rows.get<proto::Entry>(address.key);
  if (entry && entry->file_id() == message.entry().file_id() && entry->generation() < message.entry().generation()) {
    count_event<"repair.entry_updated">();
    rows.put(address.key, message.entry());
    rows.commit_determined();
  }
  // The entry may be right only through a resolution that is not committed yet.
  rows.depend_on_all_entries();
  co_return Status{};
}

}  // namespace hlfs
