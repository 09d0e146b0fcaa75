#include "namespace/create.h"

#include <sys/stat.h>

#include "namespace/content.h"
#include "namespace/entries.h"
#include "namespace/initial_layout.h"
#include "namespace/inode.h"
#include "namespace/lookup.h"
#include "namespace/sender_confirmation.h"
#include "namespace/widening_triggers.h"
#include "namespace/write_delegations.h"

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

Inode make_inode(NamespaceShard& shard, FileId file_id, const proto::Attributes& requested, Timestamp time) {
  Inode inode{proto::Inode()};
  proto::Attributes& attributes = inode.get_attributes();
  attributes.set_file_id(file_id);
  attributes.set_data_version(get_minimum_data_version(shard));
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
  }
  return inode;
}

Task<Status> wait_for_free_name(NamespaceShard& shard, Request& request, const EntryAddress& address) {
  Batch& rows = request.rows;
  HLFS_CO_TRY(co_await wait_for_entry(shard, rows, address, EntryAccess::kCreate));
  shard.widening.count_request(address.directory_id, address.hash);
  if (rows.contains(address.key)) co_return make_error(ErrorCode::kExists);
  HLFS_CO_TRY(check_bucket_capacity(shard, rows, address));
  // A full shard stores only the directory's inode and entry, in its reserve.
  if (shard.leadership.is_full() && request.message.create().attributes().type() == proto::FILE_TYPE_DIRECTORY &&
      !shard.leadership.is_reserve_low() && has_entries_on_shard_with_space(shard, rows, address)) {
    co_return Status{};
  }
  co_return check_free_space(shard);
}

}  // namespace

Task<Status> handle_create(NamespaceShard& shard, Request& request) {
  const proto::Create& message = request.message.create();
  const Buffer& content = request.call.get_payload();
  HLFS_CO_TRY_ASSIGN(const EntryAddress address, EntryAddress::create(message.name()));
  HLFS_CO_TRY(validate_create(message.attributes(), content));
  HLFS_CO_TRY(co_await wait_for_free_name(shard, request, address));
  std::optional<StoredData> data;
  if (!content.empty()) {
    HLFS_CO_TRY_ASSIGN(data, co_await store_data(shard, content));
    if (data->extent.has_blob()) HLFS_CO_TRY(co_await wait_for_free_name(shard, request, address));
  }
  if (needs_confirmation(shard, request)) {
    HLFS_CO_TRY(co_await confirm_sender(shard, request));
    HLFS_CO_TRY(co_await wait_for_free_name(shard, request, address));
  }
  HLFS_CO_TRY(check_sender_waiting(shard, request));

  const FileId file_id = make_local_file_id(shard, request.rows.get_next_index());
  HLFS_CHECK(get_birth_shard(file_id) == shard.id && file_id != kRootId, "shard {} generated file_id={}", shard.id,
             file_id);
  Inode inode = make_inode(shard, file_id, message.attributes(), request.get_time());
  if (data) insert_data(request.rows, inode, 0, *data);
  if (message.sets_times()) {
    inode.get_attributes().set_access_time(message.attributes().access_time());
    inode.get_attributes().set_modify_time(message.attributes().modify_time());
  }
  if (inode.get_attributes().type() == proto::FILE_TYPE_REGULAR) {
    inode.row.set_writer_id(request.message.client_id());
    inode.row.set_writer_base_version(inode.get_attributes().data_version());
  }
  apply_delegation_change(get_delegation_change(request), inode);
  add_name(request.rows, inode, message.name());
  if (inode.is_directory()) initialize_layout(shard, request.rows, address, message.expects_entries(), inode);
  count_created_bytes(shard, request.rows, address.directory_id, content.size());
  inode.save(request.rows);
  const proto::Entry entry = inode.make_entry(shard.id);
  change_entry(shard, request.rows, address, &entry, request.get_time());
  const bool gets_lease = inode.is_directory() && message.requests_lease();
  if (gets_lease) shard.accesses.record_access(make_subject(SubjectKind::kLease, file_id), request.message);
  // The creator may keep the file open; see announce_owner_change.
  if (inode.get_attributes().type() == proto::FILE_TYPE_REGULAR && content.empty()) {
    shard.accesses.record_access(make_subject(SubjectKind::kFile, file_id), request.message);
  }
  request.reply.mutable_attributes()->Swap(&inode.get_attributes());
  request.propose_outcome();
  // After the commit, because the recorded reply must not carry a lease.
  if (gets_lease) request.reply.mutable_create()->set_lease_ms(issue_directory_lease(shard, request, file_id));
  co_return Status{};
}

void create_root(NamespaceShard& shard) {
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
  rows.propose_writes();
}

}  // namespace hlfs
