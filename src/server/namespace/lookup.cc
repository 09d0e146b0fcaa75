#include "namespace/lookup.h"

#include "common/event_counter.h"
#include "namespace/content.h"
#include "namespace/directory_times.h"
#include "namespace/entries.h"
#include "namespace/inode.h"
#include "namespace/sender_confirmation.h"
#include "namespace/widening_triggers.h"

namespace hlfs {
namespace {

proto::MigrationState get_migration_state(NamespaceShard& shard, Batch& rows, const Inode& inode) {
  if (shard.active_moves.contains(inode.get_id())) return shard.active_moves.get_move(inode.get_id()).state;
  if (rows.get_or_default<proto::Placement>(make_placement_key(inode.get_id())).misplaced_queue() != 0) {
    return proto::MIGRATION_STATE_MISPLACED;
  }
  const bool is_repairing = rows.contains(make_queue_key(Queue::kRepair, {inode.row.arrival_index(), inode.get_id()}));
  return is_repairing ? proto::MIGRATION_STATE_REPAIRING : proto::MIGRATION_STATE_PLACED;
}

void reply_with_name(NamespaceShard& shard, Request& request, FileId directory_id) {
  request.rows.scan_prefix(make_file_key(directory_id, FileRow::kName), [&](std::string_view key, std::string_view) {
    request.reply.mutable_lookup()->set_name(parse_name_key(key).name);
    return false;
  });
  shard.leases.add_observer(directory_id, request.message.client_id(), request.call.get_channel());
}

// Whether the client will repeat its request with the changes of further holders.
bool lacks_entry_changes(const Shard& shard, Batch& rows, const proto::GetAttributes& message) {
  bool is_lacking = false;
  if (!message.options().requests_holders()) return false;
  rows.scan_prefix(
      make_file_key(FileId{message.file_id()}, FileRow::kGrant), [&](std::string_view key, std::string_view) {
        const auto& changes = message.entry_changes();
        const ShardId holder = parse_grant_key(key);
        is_lacking =
            holder != shard.id && std::ranges::find(changes, holder.value, &proto::EntryChange::shard) == changes.end();
        return !is_lacking;
      });
  return is_lacking;
}

// A complete GetAttributes has merged the home's own change. The repetition of another may reach a new home.
void reply_with_holders(const Shard& shard, Request& request, FileId directory_id) {
  const bool lists_home =
      request.message.has_lookup() || lacks_entry_changes(shard, request.rows, request.message.get_attributes());
  request.rows.scan_prefix(make_file_key(directory_id, FileRow::kGrant), [&](std::string_view key, std::string_view) {
    const ShardId holder = parse_grant_key(key);
    if (holder != shard.id || lists_home) request.reply.mutable_lookup()->add_holders(holder);
    return true;
  });
}

void reply_with_inode(NamespaceShard& shard, Request& request, Inode& inode, const proto::ReadOptions& options) {
  if (inode.is_directory()) {
    shard.accesses.record_access(make_subject(SubjectKind::kLease, inode.get_id()), request.message);
    if (options.requests_holders()) reply_with_holders(shard, request, inode.get_id());
    if (options.requests_lease() && inode.has_name()) {
      const bool is_renewal = shard.leases.has_lease(inode.get_id(), request.message.client_id());
      request.reply.mutable_lookup()->set_lease_ms(issue_directory_lease(shard, request, inode.get_id()));
      shard.stable_directories.record_lease(request, inode.get_id(), options, is_renewal);
    }
    if (options.requests_name()) reply_with_name(shard, request, inode.get_id());
  } else if (options.content_limit() > 0 && inode.get_attributes().size() <= options.content_limit()) {
    if (std::optional<Buffer> content = read_inline_content(request.rows, inode)) {
      request.reply.mutable_lookup()->set_has_content(true);
      request.reply_payload = std::move(*content);
    }
  }
  if (options.requests_migration_state())
    request.reply.mutable_lookup()->set_migration_state(get_migration_state(shard, request.rows, inode));
  request.reply.mutable_attributes()->Swap(&inode.get_attributes());
}

// For a Lookup of a file with pending name changes, which would otherwise need a GetAttributes for each of its waits.
// The entry's own lock orders the lookup against the changes of its name.
Task<Status> wait_for_named_file(NamespaceShard& shard, Request& request, FileId file_id) {
  const AccessSubjects subjects{make_subject(SubjectKind::kFile, file_id)};
  const bool is_reserved = !begin_access(shard, request, subjects);
  const LinkCountOrder::Ticket ticket = enter_link_count_order(shard, request, file_id).value();
  if (is_reserved) HLFS_CO_TRY(co_await wait_for_reservations(shard, subjects));
  HLFS_CO_TRY(co_await wait_for_name_changes(shard, request, file_id, ticket));
  if (hides_link_count(request.message)) co_return Status{};
  co_return co_await shard.locks.wait_for_current_writers(make_shared_names_lock(file_id));
}

// For a GetAttributes. A recovery commits these changes without a confirmation of their clients.
Task<Status> wait_for_provisional_changes(Shard& shard, Request& request) {
  const proto::GetAttributes& message = request.message.get_attributes();
  Lock lock = make_shared_names_lock(FileId{message.file_id()});
  if (const std::optional<Inode> inode = Inode::find(request.rows, lock.file_id);
      hides_link_count(request.message) && inode && !inode->is_directory()) {
    if (!message.has_name()) co_return Status{};
    lock = make_name_lock(lock.file_id, message.name(), /*is_shared=*/true);
  }
  co_return co_await shard.locks.wait_for_current_writers(lock);
}

}  // namespace

uint32_t issue_directory_lease(NamespaceShard& shard, const Request& request, FileId directory_id) {
  const Duration duration = shard.leases.issue_lease(directory_id, request.message.client_id(),
                                                     request.call.get_channel(), request.message.time());
  return static_cast<uint32_t>(duration / 1ms);
}

Task<Status> handle_lookup(NamespaceShard& shard, Request& request) {
  const proto::Lookup& message = request.message.lookup();
  HLFS_CO_TRY_ASSIGN(const EntryAddress address, EntryAddress::create(message.name()));
  const EntryAccess access = message.expects_create() ? EntryAccess::kReadBeforeCreate : EntryAccess::kRead;
  HLFS_CO_TRY(co_await wait_for_entry(shard, request.rows, address, access));
  // A mover's lookup is no load: it would start new moves after `rebalance wait` has counted the remaining ones.
  if (request.call.get_role() < Role::kServer) shard.widening.count_request(address.directory_id, address.hash);
  auto entry = request.rows.get<proto::Entry>(address.key);
  FileId awaited_id;
  if (entry && entry->home() == shard.id && request.call.get_role() < Role::kServer &&
      shard.link_count_order.has_changes(FileId{entry->file_id()})) {
    awaited_id = FileId{entry->file_id()};
    HLFS_CO_TRY(co_await wait_for_named_file(shard, request, awaited_id));
    HLFS_CO_TRY(co_await wait_for_entry(shard, request.rows, address, access));
    entry = request.rows.get<proto::Entry>(address.key);
  }
  if (!entry) co_return make_error(ErrorCode::kNotFound);
  const FileId file_id{entry->file_id()};
  if (entry->home() == shard.id && shard.locks.is_readable(make_inode_lock(file_id)) &&
      (file_id == awaited_id ||
       (!shard.link_count_order.has_changes(file_id) && shard.locks.is_readable(make_shared_names_lock(file_id)) &&
        begin_access(shard, request, {make_subject(SubjectKind::kFile, file_id)})))) {
    if (std::optional<Inode> inode = Inode::find(request.rows, file_id)) {
      reply_with_inode(shard, request, *inode, message.options());
    }
  }
  *request.reply.mutable_lookup()->mutable_entry() = std::move(*entry);
  co_return Status{};
}

Task<Status> handle_get_attributes(NamespaceShard& shard, Request& request) {
  const proto::GetAttributes& message = request.message.get_attributes();
  const FileId file_id{message.file_id()};
  if (!shard.locks.is_readable(make_shared_names_lock(file_id)))
    HLFS_CO_TRY(co_await wait_for_provisional_changes(shard, request));
  HLFS_CO_TRY(co_await shard.locks.wait_until_readable(make_inode_lock(file_id)));
  std::optional<Inode> inode = Inode::find(request.rows, file_id);
  if (inode && inode->is_directory() && (message.options().requests_holders() || !message.entry_changes().empty())) {
    HLFS_CO_TRY(co_await add_own_entry_change(shard, request));
    HLFS_CO_TRY(co_await shard.locks.wait_until_readable(make_inode_lock(file_id)));
    inode = Inode::find(request.rows, file_id);
  }
  if (!inode) co_return make_missing_inode_error(shard, request.rows, file_id);
  // Each merge advances the time, so two partial ones would give a time that no change and no snapshot has.
  if (inode->is_directory() && !lacks_entry_changes(shard, request.rows, message) &&
      merge_entry_changes(*inode, message.entry_changes())) {
    HLFS_CO_TRY_ASSIGN(inode, co_await wait_for_writable_inode(shard, request.rows, file_id));
    count_event<"inode.entry_changes_merged">();
    merge_entry_changes(*inode, message.entry_changes());
    inode->save(request.rows);
    request.rows.propose_writes();
  }
  if (message.has_name()) HLFS_CO_TRY(check_name(request.rows, file_id, message.name()));
  reply_with_inode(shard, request, *inode, message.options());
  co_return Status{};
}

}  // namespace hlfs
