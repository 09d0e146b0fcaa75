#include "namespace/file_views.h"

#include <xxhash.h>

#include "namespace/entries.h"
#include "namespace/grants.h"
#include "namespace/reclamation.h"
#include "namespace/retained_copies.h"
#include "transaction/transaction.h"

namespace hlfs {
namespace {

constexpr int kReportedNameCount = 16;

Status check_administrator(const Request& request) {
  if (request.call.get_role() >= Role::kAdministrator) return {};
  return make_error(ErrorCode::kUnauthenticated, "ReadView and RewriteViews need the administrator key");
}

Status validate_query(const proto::ViewQuery& query) {
  for (const proto::NameReference& name : query.names()) HLFS_TRY(validate_name(name.name()));
  return {};
}

// A move changes the ids of blobs, and nothing else in a block.
Task<uint64_t> compute_digest(const Shard& shard, Batch& rows, FileId file_id, FileRow kind) {
  uint64_t digest = 0;
  const auto add_bytes = [&](std::string_view bytes) {
    digest = XXH3_64bits_withSeed(bytes.data(), bytes.size(), digest);
  };
  const auto add_row = [&](std::string_view key, std::string_view value) {
    add_bytes(key);
    if (kind == FileRow::kBlock) {
      auto block = parse_row<proto::Block>(value);
      for (proto::Extent& extent : *block.mutable_extents()) {
        if (extent.has_blob()) extent.mutable_blob()->clear_id();
      }
      add_bytes(block.SerializeAsString());
    } else {
      add_bytes(value);
    }
    return true;
  };
  std::string cursor = make_file_key(file_id, kind);
  for (const std::string end = make_prefix_end(cursor);; co_await sleep_for(shard.runtime, 0s)) {
    rows.scan_page(cursor, end, add_row);
    if (cursor.empty()) co_return digest;
  }
}

// Omits what writes and links change, so that a busy file does not make every rewrite fail.
proto::Inode select_structural_fields(const proto::Inode& row) {
  proto::Inode result;
  result.set_generation(row.generation());
  proto::Attributes& attributes = *result.mutable_attributes();
  attributes.set_type(row.attributes().type());
  attributes.set_link_count(std::min<uint64_t>(row.attributes().link_count(), 1));
  attributes.set_parent_id(row.attributes().parent_id());
  *attributes.mutable_narrow_buckets() = row.attributes().narrow_buckets();
  return result;
}

proto::FileView::Copy read_copy(Batch& rows, const proto::Inode& row, bool includes_content) {
  const FileId file_id{row.attributes().file_id()};
  const bool is_directory = row.attributes().type() == proto::FILE_TYPE_DIRECTORY;
  proto::FileView::Copy copy;
  *copy.mutable_inode() = includes_content ? row : select_structural_fields(row);
  if (is_directory) encode_grants(read_grants(rows, file_id), *copy.mutable_grants());
  if (is_directory || includes_content) {
    rows.scan_prefix(make_file_key(file_id, FileRow::kName), [&](std::string_view key, std::string_view /*value*/) {
      NameInDirectory name = parse_name_key(key);
      proto::NameReference& reference = *copy.add_first_names();
      reference.set_directory_id(name.directory_id);
      reference.set_name(std::move(name.name));
      return copy.first_names_size() < kReportedNameCount;
    });
  }
  return copy;
}

void read_range(const Shard& shard, Batch& rows, const proto::ViewQuery& query, proto::FileView& view) {
  const FileId directory_id{query.file_id()};
  const auto range = rows.get<proto::Range>(make_range_key(directory_id));
  if (!range) return;
  view.set_is_range_narrow(range->is_narrow());
  const BucketSet excess_buckets = BucketSet(range->buckets()) - BucketSet(query.granted_buckets());
  if (excess_buckets.empty()) return;
  size_t entry_limit = shard.options.batch_row_count;
  const BucketSet batch = select_bucket_batch(rows, directory_id, excess_buckets, entry_limit);
  *view.mutable_excess()->mutable_buckets() = batch.to_proto();
  scan_buckets(rows, directory_id, batch, [&](std::string_view key, std::string_view value) {
    *view.mutable_excess()->add_entries() = parse_entry_row(key, value);
    return true;
  });
}

proto::FileView read_view_without_digests(const Shard& shard, Batch& rows, const proto::ViewQuery& query) {
  const FileId file_id{query.file_id()};
  proto::FileView view;
  if (file_id == 0) {
    for (const proto::NameReference& name : query.names()) {
      const EntryAddress address = EntryAddress::create(name).value();
      proto::FileView::Name& name_view = *view.add_names();
      name_view.set_holds_bucket(holds_bucket(rows, address));
      if (auto entry = rows.get<proto::Entry>(address.key)) *name_view.mutable_entry() = std::move(*entry);
    }
    return view;
  }
  if (const std::optional<Inode> inode = Inode::find(rows, file_id)) {
    *view.mutable_copy() = read_copy(rows, inode->row, query.includes_content());
    view.set_is_repairing(rows.contains(make_queue_key(Queue::kRepair, {inode->row.arrival_index(), file_id})));
  } else if (const std::optional<proto::Residue> residue = find_retained_copy(rows, file_id)) {
    *view.mutable_copy() = read_copy(rows, residue->retained_inode(), query.includes_content());
    view.set_is_retained(true);
  }
  if (auto forward = rows.get<proto::Forward>(make_forward_key(file_id))) *view.mutable_forward() = std::move(*forward);
  view.set_has_tombstone(rows.contains(make_queue_key(Queue::kTombstone, {0, file_id})));
  for (const proto::NameReference& name : query.names()) {
    const std::string key = make_name_key(file_id, FileId{name.directory_id()}, name.name());
    view.add_names()->set_is_in_name_set(view.has_copy() && rows.contains(key));
  }
  if (query.has_granted_buckets()) read_range(shard, rows, query, view);
  return view;
}

// Fails with kConflict if the file changes while its digests are computed. Returns without a suspension after that
// check.
Task<Result<proto::FileView>> read_view(const Shard& shard, Batch& rows, const proto::ViewQuery& query) {
  proto::FileView view = read_view_without_digests(shard, rows, query);
  if (!query.includes_content() || !view.has_copy()) co_return view;
  const FileId file_id{query.file_id()};
  const uint64_t content_digest = co_await compute_digest(shard, rows, file_id, FileRow::kBlock);
  const uint64_t xattr_digest = co_await compute_digest(shard, rows, file_id, FileRow::kXattr);
  if (read_view_without_digests(shard, rows, query).SerializeAsString() != view.SerializeAsString())
    co_return make_error(ErrorCode::kConflict, "file_id={} has changed during the read of its view", file_id);
  view.mutable_copy()->set_content_digest(content_digest);
  view.mutable_copy()->set_xattr_digest(xattr_digest);
  co_return view;
}

void rewrite_entries(NamespaceShard& shard, const proto::ViewRewrite& rewrite, Timestamp time, Batch& rows) {
  for (int index = 0; index < rewrite.query().names_size(); ++index) {
    const proto::FileView::Name& desired = rewrite.desired().names(index);
    if (desired.SerializeAsString() == rewrite.expected().names(index).SerializeAsString()) continue;
    change_entry(shard, rows, EntryAddress::create(rewrite.query().names(index)).value(),
                 desired.has_entry() ? &desired.entry() : nullptr, time);
  }
}

void rewrite_range(NamespaceShard& shard, const proto::ViewRewrite& rewrite, Batch& rows) {
  const FileId directory_id{rewrite.query().file_id()};
  proto::Range range = rows.get<proto::Range>(make_range_key(directory_id)).value();
  if (!rewrite.desired().has_excess()) {
    const proto::FileView::Excess& excess = rewrite.expected().excess();
    for (const proto::NamedEntry& entry : excess.entries()) {
      rows.erase(make_entry_key(directory_id, entry.name()));
      update_placement(shard, rows, FileId{entry.entry().file_id()}, -1);
    }
    range.set_entry_count(range.entry_count() - excess.entries_size());
    *range.mutable_buckets() = (BucketSet(range.buckets()) - BucketSet(excess.buckets())).to_proto();
  }
  range.set_is_narrow(rewrite.desired().is_range_narrow());
  record_changed_entries(shard, rows, directory_id, range);
  save_range(rows, directory_id, range);
}

void erase_copy(NamespaceShard& shard, Batch& rows, Inode inode) {
  if (!inode.has_name()) {
    // Only the repair of a duplicate gets here. The queue has the files that were unlinked within handle_timeout.
    rows.scan_prefix(
        make_queue_prefix(Queue::kOrphan),
        [&](std::string_view key, std::string_view /*value*/) {
          if (parse_queue_key(key).file_id != inode.get_id()) return true;
          rows.erase(std::string(key));
          return false;
        },
        kNoScanRowLimit);
  }
  erase_file(shard, rows, inode);
}

void rewrite_inode(NamespaceShard& shard, const proto::ViewRewrite& rewrite, Timestamp time, Batch& rows) {
  const FileId file_id{rewrite.query().file_id()};
  const proto::FileView& expected = rewrite.expected();
  const proto::FileView& desired = rewrite.desired();
  if (expected.is_retained()) restore_retained_copy(shard, rows, file_id);
  Inode inode = Inode::find(rows, file_id).value();
  if (!desired.has_copy()) return erase_copy(shard, rows, std::move(inode));
  if (desired.copy().inode().generation() != inode.row.generation()) {
    if (inode.row.arrival_index() != 0) rows.dequeue(Queue::kRepair, {inode.row.arrival_index(), file_id});
    inode.row.set_generation(desired.copy().inode().generation());
    inode.row.set_arrival_index(rows.get_next_index());
    inode.row.clear_departure_change_time();
    rows.enqueue(Queue::kRepair, {inode.row.arrival_index(), file_id});
  }
  // The additions come first, so that the file never becomes an orphan.
  for (const bool is_addition : {true, false}) {
    for (int index = 0; index < desired.names_size(); ++index) {
      if (desired.names(index).is_in_name_set() != is_addition || expected.names(index).is_in_name_set() == is_addition)
        continue;
      const proto::NameReference& name = rewrite.query().names(index);
      inode.record_change(time);
      is_addition ? add_name(rows, inode, name) : remove_name(shard, rows, inode, name);
    }
  }
  inode.save(rows);
}

bool has_changes(const proto::ViewRewrite& rewrite) {
  return rewrite.expected().SerializeAsString() != rewrite.desired().SerializeAsString();
}

}  // namespace

Task<Status> handle_read_view(NamespaceShard& shard, Request& request) {
  HLFS_CO_TRY(check_administrator(request));
  HLFS_CO_TRY(validate_query(request.message.read_view()));
  HLFS_CO_TRY_ASSIGN(*request.reply.mutable_view(),
                     co_await read_view(shard, request.rows, request.message.read_view()));
  co_return Status{};
}

Task<Status> handle_rewrite_views(Coordinator& coordinator, Request& request) {
  HLFS_CO_TRY(check_administrator(request));
  std::vector<AddressedAction> actions;
  for (const proto::ViewRewrite& rewrite : request.message.rewrite_views().rewrites())
    *actions.emplace_back(ShardId{rewrite.shard()}, proto::Action()).second.mutable_rewrite_view() = rewrite;
  Transaction transaction(coordinator, request);
  HLFS_CO_TRY(co_await transaction.prepare_all(std::move(actions)));
  request.record_reply();
  transaction.commit();
  co_return Status{};
}

LockSet get_rewrite_locks(const proto::ViewQuery& query) {
  const FileId file_id{query.file_id()};
  LockSet locks;
  if (file_id == 0) {
    for (const proto::NameReference& name : query.names()) locks.push_back(EntryAddress::create(name)->get_lock());
    return locks;
  }
  locks = {make_inode_lock(file_id), make_names_lock(file_id), make_grants_lock(file_id)};
  if (query.has_granted_buckets()) locks.push_back(make_directory_lock(file_id));
  return locks;
}

Task<Result<PreparedAction>> prepare_rewrite(NamespaceShard& shard, const proto::ViewRewrite& rewrite, LockOwner owner,
                                             Batch& rows) {
  const proto::ViewQuery& query = rewrite.query();
  const FileId file_id{query.file_id()};
  HLFS_CO_TRY(validate_query(query));
  if (rewrite.desired().names_size() != query.names_size()) {
    co_return make_error(ErrorCode::kInvalidArgument, "desired has {} names, expected {}",
                         rewrite.desired().names_size(), query.names_size());
  }
  PreparedAction prepared;
  const bool changes_directory = !query.has_granted_buckets() && has_changes(rewrite) &&
                                 rewrite.expected().copy().inode().attributes().type() == proto::FILE_TYPE_DIRECTORY;
  if (changes_directory) prepared.lease_revocation = co_await shard.leases.revoke(file_id);
  HLFS_CO_TRY_ASSIGN(prepared.locks, co_await shard.locks.acquire(get_rewrite_locks(query), owner));
  if (query.has_granted_buckets()) shard.ranges.discard_pending_copies(file_id);
  HLFS_CO_TRY_ASSIGN(const proto::FileView view, co_await read_view(shard, rows, query));
  if (view.SerializeAsString() != rewrite.expected().SerializeAsString())
    co_return make_error(ErrorCode::kStaleEntry, "the rows of file_id={} on shard {} have changed", file_id, shard.id);
  co_return prepared;
}

void apply_rewrite(NamespaceShard& shard, const proto::ViewRewrite& rewrite, Timestamp time, Batch& rows) {
  if (!has_changes(rewrite)) return;
  const FileId file_id{rewrite.query().file_id()};
  if (file_id == 0) return rewrite_entries(shard, rewrite, time, rows);
  if (rewrite.expected().has_is_range_narrow()) return rewrite_range(shard, rewrite, rows);
  const proto::FileView& expected = rewrite.expected();
  const proto::FileView& desired = rewrite.desired();
  if (expected.has_copy() && !desired.is_retained()) rewrite_inode(shard, rewrite, time, rows);
  update_placement(shard, rows, file_id, 0);
  if (desired.has_forward()) rows.put(make_forward_key(file_id), desired.forward());
  if (expected.has_forward() && !desired.has_forward()) rows.erase(make_forward_key(file_id));
  if (expected.has_tombstone() && !desired.has_tombstone()) rows.dequeue(Queue::kTombstone, {0, file_id});
}

}  // namespace hlfs
