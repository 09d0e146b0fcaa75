#include "namespace/lookup.h"

#include "common/event_counter.h"
#include "namespace/content.h"
#include "namespace/entries.h"
#include "namespace/inode.h"
#include "namespace/read_leases.h"

namespace hlfs {
namespace {

proto::MigrationState get_migration_state(Shard& shard, Batch& rows, const Inode& inode) {
  if (const auto move = shard.active_moves.find(inode.get_id()); move != shard.active_moves.end()) {
    return move->second.state;
  }
  if (rows.get_or_default<proto::Placement>(make_placement_key(inode.get_id())).misplaced_queue() != 0) {
    return proto::MIGRATION_STATE_MISPLACED;
  }
  const bool is_repairing = rows.contains(make_queue_key(Queue::kRepair, {inode.row.arrival_index(), inode.get_id()}));
  return is_repairing ? proto::MIGRATION_STATE_REPAIRING : proto::MIGRATION_STATE_PLACED;
}

// The stat of a heavily linked file does not wait for its latest link. A directory is always read as proposed,
// because its leases are revoked only until a change is proposed.
std::optional<Inode> find_inode_to_read(Request& request, FileId file_id) {
  if (!request.message.has_request_id() &&
      request.rows.may_ignore_pending_writes(make_file_key(file_id, FileRow::kInode))) {
    request.rows.set_ignores_pending_writes(true);
    if (std::optional<Inode> inode = Inode::find(request.rows, file_id); inode && !inode->is_directory()) {
      count_event<"inode.read_before_pending_change">();
      return inode;
    }
    request.rows.set_ignores_pending_writes(false);
  }
  return Inode::find(request.rows, file_id);
}

void reply_with_name(Shard& shard, Request& request, FileId directory_id) {
  request.rows.scan_prefix(make_file_key(directory_id, FileRow::kName), [&](std::string_view key, std::string_view) {
    request.reply.add_values(parse_name_key(key).name);
    return false;
  });
  if (request.reply.lease_ms() == 0)
    shard.leases.add_observer(directory_id, request.message.client_id(), request.call.get_channel());
}

void reply_with_inode(Shard& shard, Request& request, Inode& inode, const proto::ReadOptions& options) {
  if (!request.rows.ignores_pending_writes()) offer_read_lease(shard, request, inode.get_attributes());
  if (inode.is_directory()) {
    inode.record_entry_change(options.own_change_time());
    if (options.wants_lease() && inode.has_name()) {
      request.reply.set_lease_ms(grant_directory_lease(shard, request, inode.get_id()));
    }
    if (options.wants_name()) reply_with_name(shard, request, inode.get_id());
  } else if (options.content_limit() > 0 && inode.get_attributes().size() <= options.content_limit()) {
    if (std::optional<Buffer> content = read_inline_content(request.rows, inode)) {
      request.reply.set_has_content(true);
      request.reply_payload = std::move(*content);
    }
  }
  if (options.wants_migration_state())
    request.reply.set_migration_state(get_migration_state(shard, request.rows, inode));
  request.reply.mutable_attributes()->Swap(&inode.get_attributes());
}

}  // namespace

uint32_t grant_directory_lease(Shard& shard, const Request& request, FileId directory_id) {
  const Duration duration = shard.leases.grant(directory_id, request.message.client_id(), request.call.get_channel());
  return static_cast<uint32_t>(duration / 1ms);
}

Task<Status> handle_lookup(Shard& shard, Request& request) {
  const proto::Lookup& message = request.message.lookup();
  HLFS_CO_TRY_ASSIGN(const EntryAddress address, EntryAddress::create(message.name()));
  const EntryAccess access = message.expects_create() ? EntryAccess::kReadBeforeCreate : EntryAccess::kRead;
  HLFS_CO_TRY(co_await wait_for_entry(shard, request.rows, address, access));
  auto entry = request.rows.get<proto::Entry>(address.key);
  if (!entry) co_return make_error(ErrorCode::kNotFound);
  if (message.readahead_count() > 0) {
    lease_next_files(shard, request, address.directory_id, address.key, message.readahead_count());
  }
  const FileId file_id{entry->file_id()};
  if (entry->home() == shard.id && shard.locks.is_readable(make_inode_lock(file_id))) {
    if (std::optional<Inode> inode = find_inode_to_read(request, file_id)) {
      reply_with_inode(shard, request, *inode, message.options());
    }
  }
  *request.reply.mutable_entry() = std::move(*entry);
  co_return Status{};
}

Task<Status> handle_get_attributes(Shard& shard, Request& request) {
  const proto::GetAttributes& message = request.message.get_attributes();
  const FileId file_id{message.file_id()};
  HLFS_CO_TRY(co_await shard.locks.wait_until_readable(make_inode_lock(file_id)));
  std::optional<Inode> inode = find_inode_to_read(request, file_id);
  if (!inode) co_return make_missing_inode_error(shard, request.rows, file_id);
  if (message.has_name()) HLFS_CO_TRY(check_name(request.rows, file_id, message.name()));
  reply_with_inode(shard, request, *inode, message.options());
  co_return Status{};
}

}  // namespace hlfs
