#include "namespace/create.h"

#include <sys/stat.h>

#include "layout/layout_table.h"
#include "namespace/content.h"
#include "namespace/entries.h"
#include "namespace/grants.h"
#include "namespace/inode.h"
#include "namespace/lookup.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumSymlinkBytes = 4095;

Status validate_create(const proto::Attributes& attributes, const Buffer& content) {
  if (!proto::FileType_IsValid(attributes.type()) ||
      (attributes.type() != proto::FILE_TYPE_REGULAR && !content.empty())) {
    return make_error(ErrorCode::kInvalidArgument, "cannot create type {} with {} bytes", attributes.type() + 0,
                      content.size());
  }
  if (attributes.symlink_target().size() > kMaximumSymlinkBytes) {
    return make_error(ErrorCode::kNameTooLong, "symlink target has {} bytes; the limit is {}",
                      attributes.symlink_target().size(), kMaximumSymlinkBytes);
  }
  if (attributes.type() == proto::FILE_TYPE_SYMLINK && attributes.symlink_target().empty()) {
    return make_error(ErrorCode::kNotFound, "symlink target is empty");
  }
  return validate_write(0, content.size());
}

Inode make_inode(Shard& shard, FileId file_id, const proto::Attributes& requested, Timestamp time) {
  Inode inode{proto::Inode()};
  proto::Attributes& attributes = inode.get_attributes();
  attributes.set_file_id(file_id);
  attributes.set_type(requested.type());
  attributes.set_mode(requested.mode() & ALLPERMS);
  attributes.set_user_id(requested.user_id());
  attributes.set_group_id(requested.group_id());
  attributes.set_device(requested.device());
  attributes.set_access_time(time);
  attributes.set_modify_time(time);
  attributes.set_change_time(time);
  if (requested.type() == proto::FILE_TYPE_SYMLINK) {
    attributes.set_symlink_target(requested.symlink_target());
    attributes.set_size(requested.symlink_target().size());
  } else if (inode.is_directory()) {
    attributes.set_layout_epoch(shard.read_state().adopted_epoch());
    inode.row.set_settled_epoch(attributes.layout_epoch());
    inode.row.set_times_set_at(time);
    if (file_id != kRootId &&
        std::cmp_greater(shard.router.get_maps().get_map()->shards_size(), shard.options.wide_layout_shard_count)) {
      *attributes.mutable_narrow_buckets() = BucketSet(0, kBucketCount).to_proto();
    }
  }
  return inode;
}

Task<Status> wait_for_free_name(Shard& shard, Batch& rows, const EntryAddress& address) {
  HLFS_CO_TRY(co_await wait_for_entry(shard, rows, address, EntryAccess::kCreate));
  if (rows.contains(address.key)) co_return make_error(ErrorCode::kExists);
  HLFS_CO_TRY(check_bucket_capacity(shard, rows, address));
  co_return check_free_space(shard);
}

void grant_at_mkdir(Shard& shard, Batch& rows, Inode& directory) {
  const proto::LayoutTable* cluster_table =
      shard.router.get_maps().find_table(LayoutEpoch{directory.get_attributes().layout_epoch()});
  if (cluster_table == nullptr) return;
  const proto::LayoutTable table = make_directory_table(*cluster_table, directory.get_attributes());
  for (const uint32_t owner : std::set<uint32_t>(table.run_shards().begin(), table.run_shards().end())) {
    save_grant(rows, directory.get_id(), ShardId{owner}, get_owned_buckets(table, ShardId{owner}));
  }
}

// Logs the request as an intent while the home logs the grant. The prototype has the messages and log writes of the
// failure-free path; a new leader would still have to resolve the intent. Returns the intent's log index.
Task<Result<LogIndex>> log_intent_beside_grant(Shard& shard, Request& request, const EntryAddress& address) {
  Batch intent(shard.store);
  intent.put_bytes("Z" + address.key,
                   request.message.SerializeAsString() + std::string(request.call.get_payload().get_view()));
  intent.commit();
  const Status status = co_await wait_for_free_name(shard, request.rows, address);
  if (status) co_return intent.get_dependency();
  intent.erase("Z" + address.key);
  intent.commit_determined();
  co_return Failure(status.error());
}

}  // namespace

Task<Status> handle_create(Shard& shard, Request& request) {
  const proto::Create& message = request.message.create();
  const Buffer& content = request.call.get_payload();
  HLFS_CO_TRY_ASSIGN(const EntryAddress address, EntryAddress::create(message.name()));
  HLFS_CO_TRY(validate_create(message.attributes(), content));
  static const bool kGrantsInParallel = read_experiment_setting("HLFS_PARALLEL_GRANT") != 0;
  static const bool kGrantsAtMkdir = read_experiment_setting("HLFS_GRANT_AT_MKDIR") != 0;
  LogIndex intent_index = 0;
  if (kGrantsInParallel && content.size() <= shard.options.inline_write_bytes &&
      !request.rows.peek<proto::Range>(make_range_key(address.directory_id))) {
    HLFS_CO_TRY_ASSIGN(intent_index, co_await log_intent_beside_grant(shard, request, address));
  }
  HLFS_CO_TRY(co_await wait_for_free_name(shard, request.rows, address));
  std::optional<StoredData> data;
  if (!content.empty()) {
    HLFS_CO_TRY_ASSIGN(data, co_await store_data(shard, content));
    if (data->extent.has_blob()) HLFS_CO_TRY(co_await wait_for_free_name(shard, request.rows, address));
  }

  const FileId file_id = make_file_id(shard.id, request.rows.get_next_index());
  Inode inode = make_inode(shard, file_id, message.attributes(), request.get_time());
  if (data) insert_data(request.rows, inode, 0, *data);
  if (message.sets_times()) {
    inode.get_attributes().set_access_time(message.attributes().access_time());
    inode.get_attributes().set_modify_time(message.attributes().modify_time());
  }
  add_name(request.rows, inode, message.name());
  if (kGrantsAtMkdir && inode.is_directory()) grant_at_mkdir(shard, request.rows, inode);
  inode.save(request.rows);
  const proto::Entry entry = inode.make_entry(shard.id);
  if (kHasTimestampedListings) request.reply.set_time(shard.router.get_clock().generate_timestamp());
  change_entry(shard, request.rows, address, &entry, request.get_time());
  const bool gets_lease = inode.is_directory() && message.wants_lease();
  request.reply.mutable_attributes()->Swap(&inode.get_attributes());
  if (intent_index == 0) {
    request.commit();
  } else {
    request.rows.erase("Z" + address.key);
    request.record_reply();
    request.rows.commit_determined_by(intent_index);
  }
  // After the commit, because the recorded reply must not carry a lease.
  if (gets_lease) offer_lease(shard, request, file_id);
  co_return Status{};
}

Task<Status> handle_hinted_create(Coordinator& coordinator, Request& request) {
  Shard& shard = coordinator.get_shard();
  const proto::Create& message = request.message.create();
  const Buffer& content = request.call.get_payload();
  HLFS_CO_TRY(validate_create(message.attributes(), content));
  HLFS_CO_TRY(check_free_space(shard));
  std::optional<StoredData> data;
  if (!content.empty()) {
    HLFS_CO_TRY_ASSIGN(data, co_await store_data(shard, content));
  }
  // The entry needs the file id before the decision, so a log entry without effect reserves its index.
  Batch reservation(shard.store);
  const FileId file_id = make_file_id(shard.id, reservation.get_next_index());
  reservation.erase(make_placement_key(file_id));
  reservation.commit(Urgency::kDeferred);

  Inode inode = make_inode(shard, file_id, message.attributes(), request.get_time());
  Transaction transaction(coordinator, request);
  proto::Action action;
  *action.mutable_put_entry()->mutable_name() = message.name();
  *action.mutable_put_entry()->mutable_entry() = inode.make_entry(shard.id);
  HLFS_CO_TRY(co_await transaction.prepare(ShardId{message.name().holder_hint()}, std::move(action)));
  if (data) insert_data(request.rows, inode, 0, *data);
  add_name(request.rows, inode, message.name());
  inode.save(request.rows);
  update_placement(shard, request.rows, file_id, 0);
  request.reply.mutable_attributes()->Swap(&inode.get_attributes());
  request.record_reply();
  transaction.commit();
  co_return Status{};
}

void create_root(Shard& shard) {
  if (shard.id != get_birth_shard(kRootId) || shard.read_state().has_root()) return;
  proto::Attributes attributes;
  attributes.set_type(proto::FILE_TYPE_DIRECTORY);
  attributes.set_mode(0755);
  Inode root = make_inode(shard, kRootId, attributes, shard.router.get_clock().generate_timestamp());
  root.get_attributes().set_link_count(1);
  root.get_attributes().set_parent_id(kRootId);
  Batch rows(shard.store);
  root.save(rows);
  update_placement(shard, rows, kRootId, 0, Queue::kLayoutMisplaced);
  update_shard_state(rows, [](proto::ShardState& state) { state.set_has_root(true); });
  rows.commit();
}

}  // namespace hlfs
