#include "snapshot/snapshot_reads.h"

#include "cluster_map/snapshot_queries.h"
#include "common/event_counter.h"
#include "namespace/content.h"
#include "namespace/directory_times.h"
#include "namespace/entries.h"
#include "namespace/grants.h"
#include "namespace/inode.h"
#include "namespace/xattrs.h"
#include "snapshot/retained_blobs.h"

namespace hlfs {
namespace {

using Operation = proto::ShardRequest::OperationCase;

constexpr Duration kOrphanPollInterval = 1min;

Status check_snapshot(Shard& shard, const SavedRows& saved_rows, uint64_t snapshot_id) {
  MapCache& maps = shard.router.get_maps();
  const proto::SnapshotCatalog& catalog = maps.get_map()->snapshot_catalog();
  const proto::SnapshotLayers::Layer* layer = saved_rows.find_layer(snapshot_id);
  if (is_snapshot_deleted(catalog, snapshot_id) || (layer != nullptr && layer->is_deleted()))
    return make_error(ErrorCode::kSnapshotDeleted, "the snapshot has been deleted");
  if (layer != nullptr) return {};
  const proto::SnapshotRecord* record = find_snapshot(catalog, snapshot_id);
  if (record != nullptr && record->is_complete() && !includes_shard(*record, shard.id)) return {};
  // An earlier leader with a newer map may have merged the layer.
  if (record == nullptr || !record->is_complete() || saved_rows.has_removed_layer(catalog)) {
    maps.start_refresh(std::nullopt);
    return make_error(ErrorCode::kConflict, "the map of shard {} predates snapshot_id={}", shard.id, snapshot_id);
  }
  return make_error(ErrorCode::kCorruption, "shard {} has lost the snapshot in a restore or a recovery", shard.id);
}

void reply_with_inode(const Shard& shard, Request& request, Inode& inode, const proto::ReadOptions& options) {
  proto::LookupReply& reply = *request.reply.mutable_lookup();
  if (inode.is_directory()) {
    if (options.requests_holders()) {
      for (const auto& [holder, buckets] : read_grants(request.rows, inode.get_id())) reply.add_holders(holder);
    }
    // Nothing changes, so no recall needs a record of the lease.
    if (options.requests_lease() && inode.has_name()) reply.set_lease_ms(shard.options.directory_lease_duration / 1ms);
    if (options.requests_name()) {
      request.rows.scan_prefix(make_file_key(inode.get_id(), FileRow::kName),
                               [&](std::string_view key, std::string_view) {
                                 reply.set_name(parse_name_key(key).name);
                                 return false;
                               });
    }
  } else if (inode.has_name() && options.content_limit() > 0 &&
             inode.get_attributes().size() <= options.content_limit()) {
    if (std::optional<Buffer> content = read_inline_content(request.rows, inode)) {
      reply.set_has_content(true);
      request.reply_payload = std::move(*content);
    }
  }
  request.reply.mutable_attributes()->Swap(&inode.get_attributes());
}

// The grants name the holder, so a snapshot needs no layout table. A bucket without a range has no entries.
Task<Status> redirect_to_holder(Shard& shard, uint64_t snapshot_id, const EntryAddress& address) {
  ShardCall call = shard.router.make_call(kPeerTimeout);
  call.request.set_snapshot_id(snapshot_id);
  call.request.mutable_get_layout()->set_directory_id(address.directory_id);
  const ShardResult layout = co_await shard.router.call_home(address.directory_id, call);
  if (has_error(layout, ErrorCode::kFileDeleted)) co_return make_error(ErrorCode::kNotFound);
  HLFS_CO_TRY(layout);
  for (const proto::Grant& grant : layout->get_layout().grants()) {
    if (grant.shard() != shard.id && contains_bucket(grant.buckets(), get_bucket(address.hash)))
      co_return refuse_stale_layout(ShardId{grant.shard()}, layout->attributes());
  }
  co_return make_error(ErrorCode::kNotFound);
}

Task<Status> look_up_entry(Shard& shard, Request& request) {
  const proto::Lookup& message = request.message.lookup();
  HLFS_CO_TRY_ASSIGN(const EntryAddress address, EntryAddress::create(message.name()));
  if (!holds_bucket(request.rows, address))
    co_return co_await redirect_to_holder(shard, request.message.snapshot_id(), address);
  auto entry = request.rows.get<proto::Entry>(address.key);
  if (!entry) co_return make_error(ErrorCode::kNotFound);
  if (entry->home() == shard.id) {
    if (std::optional<Inode> inode = Inode::find(request.rows, FileId{entry->file_id()}))
      reply_with_inode(shard, request, *inode, message.options());
  }
  *request.reply.mutable_lookup()->mutable_entry() = std::move(*entry);
  co_return Status{};
}

Status read_attributes(const Shard& shard, Request& request) {
  const proto::GetAttributes& message = request.message.get_attributes();
  HLFS_TRY_ASSIGN(Inode inode, locate_inode(shard, request.rows, FileId{message.file_id()}));
  if (inode.is_directory()) merge_entry_changes(inode, message.entry_changes());
  if (message.has_name()) HLFS_TRY(check_name(request.rows, inode.get_id(), message.name()));
  reply_with_inode(shard, request, inode, message.options());
  return {};
}

Status reply_with_attributes(const Shard& shard, Request& request, uint64_t file_id) {
  HLFS_TRY_ASSIGN(Inode inode, locate_inode(shard, request.rows, FileId{file_id}));
  request.reply.mutable_attributes()->Swap(&inode.get_attributes());
  return {};
}

// The entries never change, so the shard keeps no state between the pages.
void read_page(const Shard& shard, const SnapshotView& view, Request& request, FileId directory_id,
               const std::string& after_name) {
  proto::ListingPage& page = *request.reply.mutable_page();
  page.set_timeout_ms(shard.options.listing_timeout / 1ms);
  const std::string begin =
      after_name.empty() ? make_bucket_key(directory_id, 0) : make_next_key(make_entry_key(directory_id, after_name));
  size_t key_count = 0;
  view.scan_keys(begin, make_bucket_key(directory_id, kBucketCount), [&](std::string_view key, const RowValue& value) {
    page.set_has_more(key_count++ == shard.options.listing_page_size);
    if (page.has_more()) return false;
    if (value) *page.add_entries() = parse_entry_row(key, *value);
    page.set_skipped_name(std::string(value ? "" : parse_entry_name(key)));
    return true;
  });
}

void begin_listing(const Shard& shard, const SnapshotView& view, Request& request) {
  const proto::BeginListing& message = request.message.begin_listing();
  const FileId directory_id{message.directory_id()};
  const auto range = request.rows.get_or_default<proto::Range>(make_range_key(directory_id));
  if (!message.requires_all_buckets() || BucketSet(range.buckets()).get_bucket_count() == kBucketCount)
    read_page(shard, view, request, directory_id, "");
}

Status execute_without_waiting(const Shard& shard, const SnapshotView& view, Request& request) {
  const proto::ShardRequest& message = request.message;
  switch (message.operation_case()) {
    case Operation::kGetAttributes:
      return read_attributes(shard, request);
    case Operation::kGetEntryChange:
      *request.reply.mutable_entry_change() =
          read_entry_change(shard, request.rows, FileId{message.get_entry_change().directory_id()});
      return {};
    case Operation::kBeginListing:
      begin_listing(shard, view, request);
      return {};
    case Operation::kContinueListing:
      if (const auto& next = message.continue_listing(); !next.is_closing() && !next.is_renewal())
        read_page(shard, view, request, FileId{next.directory_id()}, next.after_name());
      return {};
    case Operation::kConfirmListing:
      return {};
    case Operation::kPollOrphans:
      request.reply.mutable_orphans()->set_poll_interval_ms(kOrphanPollInterval / 1ms);
      return {};
    case Operation::kRenewHandle:
      request.reply.mutable_renew_handle()->set_holds_lock(true);
      return reply_with_attributes(shard, request, message.renew_handle().file_id());
    case Operation::kChangeLock:
      // Without exclusive locks, no lock conflicts.
      if (message.change_lock().lock().mode() == proto::LOCK_MODE_EXCLUSIVE && !message.change_lock().is_test()) break;
      request.reply.mutable_change_lock();
      return reply_with_attributes(shard, request, message.change_lock().file_id());
    default:
      break;
  }
  return make_error(ErrorCode::kReadOnly, "a snapshot is read-only");
}

// A snapshot keeps no content of a file without a name. An entry refers to one only after an accepted data loss.
bool reads_content_of_orphan(Request& request) {
  const FileId file_id{request.message.read().file_id() | request.message.seek().file_id()};
  const std::optional<Inode> inode = file_id == 0 ? std::nullopt : Inode::find(request.rows, file_id);
  return inode && !inode->has_name();
}

Task<Status> execute_read(Shard& shard, const SnapshotView& view, Request& request) {
  if (reads_content_of_orphan(request)) return make_ready_task<Status>(make_error(ErrorCode::kFileDeleted));
  switch (request.message.operation_case()) {
    case Operation::kLookup:
      return look_up_entry(shard, request);
    case Operation::kRead:
      return handle_read(
          shard, request, /*has_read_backlog=*/false,
          std::bind_front(read_retained_blob, std::ref(shard), FileId{request.message.read().file_id()}));
    case Operation::kSeek:
      return handle_seek(shard, request);
    case Operation::kGetXattr:
      return handle_get_xattr(shard, request);
    case Operation::kGetLayout:
      return handle_get_layout(shard, request);
    default:
      return make_ready_task(execute_without_waiting(shard, view, request));
  }
}

}  // namespace

Task<Status> handle_snapshot_read(Shard& shard, const SavedRows& saved_rows, Request& request) {
  const uint64_t snapshot_id = request.message.snapshot_id();
  HLFS_CO_TRY(check_snapshot(shard, saved_rows, snapshot_id));
  count_event<"snapshot.read">();
  const SnapshotView view(shard.store, saved_rows, snapshot_id);
  request.rows.set_view(&view);
  const Status status = co_await execute_read(shard, view, request);
  request.rows.set_view(nullptr);
  // The snapshot has what the home had. The mounts that were writing the file have nothing to add to it.
  if (request.reply.has_attributes()) request.reply.mutable_attributes()->clear_write_delegations();
  HLFS_CO_TRY(check_snapshot(shard, saved_rows, snapshot_id));
  co_return status;
}

}  // namespace hlfs
