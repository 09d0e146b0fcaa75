#include "fsck/lost_found.h"

#include "layout/name_hash.h"

namespace hlfs::fsck {
namespace {

// The files in it come from directories with unknown permissions.
constexpr uint32_t kLostFoundMode = 0700;
constexpr uint64_t kTransferBytes = 4 << 20;

std::string format_suffix(uint64_t number) { return number == 0 ? "" : fmt::format(".{}", number); }

Task<ShardResult> look_up_name(Router& router, proto::NameReference name) {
  ShardCall call = make_fsck_call(router);
  *call.request.mutable_lookup()->mutable_name() = name;
  co_return co_await router.call_holder(name, call);
}

Task<Result<FileId>> create_file(Router& router, proto::NameReference name, proto::Attributes attributes) {
  ShardCall call = make_fsck_call(router, Delivery::kExactlyOnce);
  *call.request.mutable_create()->mutable_name() = name;
  *call.request.mutable_create()->mutable_attributes() = std::move(attributes);
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await router.call_holder(name, call));
  co_return FileId{reply.attributes().file_id()};
}

// The client library cannot read a duplicate, because it follows the forward row to the other inode.
struct InodeCopier {
  Task<Status> send_change(ShardCall& call) {
    HLFS_CO_TRY(co_await router.call_home(target_id, call));
    co_return Status{};
  }

  Task<Result<uint64_t>> seek_source(uint64_t offset, bool finds_hole) {
    ShardCall call = make_fsck_call(router);
    call.request.mutable_seek()->set_file_id(source.file_id());
    call.request.mutable_seek()->set_offset(offset);
    call.request.mutable_seek()->set_finds_hole(finds_hole);
    const ShardResult reply = co_await router.call_shard(source_shard, call);
    if (has_error(reply, ErrorCode::kPastEndOfFile)) co_return source.size();
    co_return reply.map([](const proto::ShardReply& value) { return value.seek().offset(); });
  }

  Task<Status> copy_bytes(uint64_t offset, uint32_t length) {
    ShardCall read = make_fsck_call(router);
    read.lane = Lane::kBulk;
    read.request.mutable_read()->set_file_id(source.file_id());
    read.request.mutable_read()->set_offset(offset);
    read.request.mutable_read()->set_length(length);
    HLFS_CO_TRY(co_await router.call_shard(source_shard, read));
    ShardCall write = make_fsck_call(router, Delivery::kExactlyOnce);
    write.lane = Lane::kBulk;
    write.payload = std::move(read.reply_payload);
    write.request.mutable_write()->set_file_id(target_id);
    write.request.mutable_write()->set_offset(offset);
    co_return co_await send_change(write);
  }

  Task<Status> copy_content() {
    for (uint64_t offset = 0; offset < source.size();) {
      HLFS_CO_TRY_ASSIGN(offset, co_await seek_source(offset, /*finds_hole=*/false));
      HLFS_CO_TRY_ASSIGN(const uint64_t end_offset, co_await seek_source(offset, /*finds_hole=*/true));
      while (offset < end_offset) {
        const uint64_t length = std::min(end_offset - offset, kTransferBytes - offset % kTransferBytes);
        HLFS_CO_TRY(co_await copy_bytes(offset, length));
        offset += length;
      }
    }
    co_return Status{};
  }

  Task<Status> copy_xattrs() {
    ShardCall listing = make_fsck_call(router);
    listing.request.mutable_get_xattr()->set_file_id(source.file_id());
    HLFS_CO_TRY_ASSIGN(const proto::ShardReply names, co_await router.call_shard(source_shard, listing));
    for (const std::string& name : names.get_xattr().values()) {
      ShardCall read = make_fsck_call(router);
      read.request.mutable_get_xattr()->set_file_id(source.file_id());
      read.request.mutable_get_xattr()->set_name(name);
      HLFS_CO_TRY_ASSIGN(const proto::ShardReply value, co_await router.call_shard(source_shard, read));
      ShardCall write = make_fsck_call(router, Delivery::kExactlyOnce);
      write.request.mutable_set_xattr()->set_file_id(target_id);
      write.request.mutable_set_xattr()->set_name(name);
      write.request.mutable_set_xattr()->set_value(value.get_xattr().values().at(0));
      HLFS_CO_TRY(co_await send_change(write));
    }
    co_return Status{};
  }

  Task<Status> copy_inode() {
    const bool is_regular = source.type() == proto::FILE_TYPE_REGULAR;
    if (is_regular) HLFS_CO_TRY(co_await copy_content());
    if (source.xattr_count() > 0) HLFS_CO_TRY(co_await copy_xattrs());
    ShardCall call = make_fsck_call(router, Delivery::kExactlyOnce);
    proto::SetAttributes& changes = *call.request.mutable_set_attributes();
    changes.set_file_id(target_id);
    if (is_regular) changes.set_size(source.size());
    changes.set_access_time(source.access_time());
    changes.set_modify_time(source.modify_time());
    changes.set_has_merged_entry_changes(true);
    co_return co_await send_change(call);
  }

  Router& router;
  ShardId source_shard;
  const proto::Attributes& source;
  FileId target_id;
};

}  // namespace

Task<Result<FileId>> LostFound::open_directory(std::string directory_name) {
  const proto::NameReference name = router_.make_name_reference(kRootId, directory_name);
  proto::Attributes expected;
  expected.set_type(proto::FILE_TYPE_DIRECTORY);
  expected.set_mode(kLostFoundMode);
  const Result<FileId> created_id = co_await create_file(router_, name, expected);
  if (!has_error(created_id, ErrorCode::kExists)) co_return created_id;
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply lookup, co_await look_up_name(router_, name));
  const FileId file_id{lookup.lookup().entry().file_id()};
  ShardCall call = make_fsck_call(router_);
  call.request.mutable_get_attributes()->set_file_id(file_id);
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await router_.call_home(file_id, call));
  const proto::Attributes& attributes = reply.attributes();
  const bool is_private =
      attributes.type() == expected.type() && attributes.user_id() == 0 && attributes.mode() == expected.mode();
  co_return is_private ? file_id : FileId{};
}

Task<Result<ReportedName>> LostFound::allocate_name(FileId file_id, ReportedName former_name) {
  if (const ScopeGuard lock = co_await creation_mutex_.acquire(); directory_id_ == 0) {
    for (uint64_t number = 0; directory_id_ == 0; ++number) {
      HLFS_CO_TRY_ASSIGN(directory_id_, co_await open_directory("lost+found" + format_suffix(number)));
    }
  }
  // Truncation, or an earlier rebuild, can give two names of the file the same result.
  for (uint64_t number = 0;; ++number) {
    const std::string suffix = format_suffix(number);
    const std::string name = fmt::format("{:x}-{:x}{}-{}", former_name.directory_id, file_id, suffix, former_name.name)
                                 .substr(0, kMaximumNameBytes);
    if (!allocated_names_.insert(name).second) continue;
    const ShardResult reply = co_await look_up_name(router_, router_.make_name_reference(directory_id_, name));
    if (has_error(reply, ErrorCode::kNotFound)) co_return ReportedName{directory_id_, name};
    if (!reply) co_return Failure(reply.error());
  }
}

Task<Result<ReportedName>> LostFound::save_copy(FileId file_id, ShardId shard, const proto::FileView::Copy& copy) {
  ReportedName former_name;  // The root has none.
  if (!copy.first_names().empty()) former_name = {copy.first_names(0).directory_id(), copy.first_names(0).name()};
  HLFS_CO_TRY_ASSIGN(const ReportedName name, co_await allocate_name(file_id, std::move(former_name)));
  const proto::Attributes& attributes = copy.inode().attributes();
  HLFS_CO_TRY_ASSIGN(const FileId target_id,
                     co_await create_file(router_, router_.make_name_reference(directory_id_, name.name), attributes));
  InodeCopier copier{router_, shard, attributes, target_id};
  HLFS_CO_TRY(co_await copier.copy_inode());
  co_return name;
}

}  // namespace hlfs::fsck
