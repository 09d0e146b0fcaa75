#include "rebalance/repair.h"

#include "common/event_counter.h"
#include "namespace/entries.h"
#include "namespace/inode.h"

namespace hlfs {
namespace {

// In multiples of ShardOptions::batch_row_count.
constexpr size_t kPageSizeFactor = 2;
constexpr size_t kPageCost = 16;

using Names = std::vector<proto::NameReference>;

void update_entry(Batch& rows, const EntryAddress& address, const proto::Entry& new_entry) {
  const auto entry = rows.get<proto::Entry>(address.key);
  if (entry && entry->file_id() == new_entry.file_id() && entry->generation() < new_entry.generation()) {
    count_event<"repair.entry_updated">();
    rows.put(address.key, new_entry);
  }
}

// Returns false if that needs a wait or another shard.
bool try_update_entry(Shard& shard, Batch& rows, const proto::NameReference& name, const proto::Entry& new_entry) {
  const Result<EntryAddress> address = EntryAddress::create(name);
  if (!address || !shard.locks.is_writable(address->get_lock()) || !holds_bucket(rows, *address)) return false;
  update_entry(rows, *address, new_entry);
  return true;
}

// Sends `names` to the holder of the first one. Returns those that it has skipped.
Task<Result<Names>> send_repair(Shard& shard, Names names, proto::Entry entry) {
  ShardCall call = shard.router.make_call(kPeerTimeout);
  proto::RepairEntry& request = *call.request.mutable_repair_entry();
  *request.mutable_name() = names.front();
  request.mutable_additional_names()->Add(names.begin() + 1, names.end());
  *request.mutable_entry() = std::move(entry);
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await shard.router.call_holder(request.name(), call));
  Names skipped_names;
  for (const uint32_t index : reply.repair_entry().skipped_indexes())
    skipped_names.push_back(std::move(names.at(index + 1)));
  co_return skipped_names;
}

// Sends one request to each presumed holder, and then one for each name that was skipped there.
Task<Status> repair_remote_entries(Shard& shard, std::map<ShardId, Names> names_by_holder, proto::Entry entry) {
  std::vector<Task<Result<Names>>> repairs;
  repairs.reserve(names_by_holder.size());
  for (auto& [holder, names] : names_by_holder) repairs.push_back(send_repair(shard, std::move(names), entry));
  HLFS_CO_TRY_ASSIGN(const std::vector<Names> skipped, co_await wait_for_all_values(std::exchange(repairs, {})));
  for (const Names& names : skipped) {
    for (const proto::NameReference& name : names) {
      count_event<"repair.skipped_name_repeated">();
      const FileId directory_id{name.directory_id()};
      repairs.push_back(send_repair(shard, {shard.router.make_name_reference(directory_id, name.name())}, entry));
    }
  }
  HLFS_CO_TRY(co_await wait_for_all_values(std::move(repairs)));
  co_return Status{};
}

}  // namespace

Task<Status> repair_entries(Shard& shard, RebalanceLimits& limits, QueueItem item) {
  co_await shard.reach_step("repair.started", item.file_id);
  Batch rows(shard.store);
  std::string cursor = make_file_key(item.file_id, FileRow::kName);
  const std::string end = make_prefix_end(cursor);
  for (bool is_first_page = true; !cursor.empty(); is_first_page = false) {
    ScopeGuard admission;
    if (!is_first_page) admission = co_await limits.admit_step(WorkKind::kRepair, kPageCost);
    // The item goes when the inode leaves or is deleted.
    if (!rows.contains(make_queue_key(Queue::kRepair, item))) co_return Status{};
    const proto::Entry entry = Inode::find(rows, item.file_id).value().make_entry(shard.id);
    Names names;
    rows.scan(std::exchange(cursor, {}), end, [&](std::string_view key, std::string_view /*value*/) {
      const NameInDirectory name = parse_name_key(key);
      names.push_back(shard.router.make_name_reference(name.directory_id, name.name));
      if (names.size() == kPageSizeFactor * shard.options.batch_row_count) cursor = make_next_key(key);
      return cursor.empty();
    });
    std::map<ShardId, Names> names_by_holder;
    for (proto::NameReference& name : names) {
      if (try_update_entry(shard, rows, name, entry)) continue;
      names_by_holder[ShardId{name.holder_hint()}].push_back(std::move(name));
    }
    // The log orders these writes before the removal of the item.
    rows.propose_determined_writes();
    HLFS_CO_TRY(co_await repair_remote_entries(shard, std::move(names_by_holder), entry));
  }
  rows.dequeue(Queue::kRepair, item);
  rows.propose_writes(Urgency::kDeferred);
  co_return Status{};
}

// Waits for the entry's intent, which may still write the former home.
Task<Status> handle_repair_entry(NamespaceShard& shard, Request& request) {
  const proto::RepairEntry& message = request.message.repair_entry();
  Batch& rows = request.rows;
  HLFS_CO_TRY_ASSIGN(const EntryAddress address, EntryAddress::create(message.name()));
  const Status status = co_await wait_for_entry(shard, rows, address, EntryAccess::kUpdate);
  if (status) update_entry(rows, address, message.entry());
  if (!has_error(status, ErrorCode::kNotFound)) HLFS_CO_TRY(status);
  for (int index = 0; index < message.additional_names_size(); ++index) {
    if (try_update_entry(shard, rows, message.additional_names(index), message.entry())) continue;
    request.reply.mutable_repair_entry()->add_skipped_indexes(index);
  }
  rows.propose_determined_writes();
  // An entry may be right only through a resolution that is not committed yet.
  rows.depend_on_all_entries();
  co_return Status{};
}

}  // namespace hlfs
