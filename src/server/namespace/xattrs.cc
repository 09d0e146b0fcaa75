#include "namespace/xattrs.h"

#include "namespace/content.h"
#include "namespace/inode.h"
#include "namespace/sender_confirmation.h"
#include "routing/hidden_xattr.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumValueBytes = 64 << 10;
// The list of all names then fits the kernel's limit of 64 KiB.
constexpr uint32_t kMaximumXattrCount = 256;

Status validate_xattr(const proto::SetXattr& message) {
  if (message.name().empty() || message.name().find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "xattr name is empty or contains NUL");
  }
  if (message.name().size() > kMaximumNameBytes || message.value().size() > kMaximumValueBytes) {
    return make_error(ErrorCode::kTooLarge, "xattr name has {} bytes and value {}; the limits are {} and {}",
                      message.name().size(), message.value().size(), kMaximumNameBytes, kMaximumValueBytes);
  }
  return {};
}

}  // namespace

Task<Status> handle_get_xattr(Shard& shard, Request& request) {
  const proto::GetXattr& message = request.message.get_xattr();
  const FileId file_id{message.file_id()};
  HLFS_CO_TRY(co_await wait_for_readable_inode(shard, request.rows, file_id));
  if (message.has_name()) {
    std::optional<std::string> value = request.rows.get_bytes(make_xattr_key(file_id, message.name()));
    if (!value) co_return make_error(ErrorCode::kNoAttribute);
    request.reply.mutable_get_xattr()->add_values(std::move(*value));
    co_return Status{};
  }
  request.rows.scan_prefix(make_file_key(file_id, FileRow::kXattr),
                           [&](std::string_view key, std::string_view /*value*/) {
                             request.reply.mutable_get_xattr()->add_values(std::string(parse_xattr_key(key)));
                             return true;
                           });
  co_return Status{};
}

Task<Status> handle_set_xattr(NamespaceShard& shard, Request& request) {
  const proto::SetXattr& message = request.message.set_xattr();
  HLFS_CO_TRY(validate_xattr(message));
  HLFS_CO_TRY_ASSIGN(Inode inode, co_await wait_for_writable_inode(shard, request.rows, FileId{message.file_id()}));
  if (needs_confirmation(shard, request)) {
    HLFS_CO_TRY(co_await confirm_sender(shard, request));
    HLFS_CO_TRY_ASSIGN(inode, co_await wait_for_writable_inode(shard, request.rows, inode.get_id()));
  }
  HLFS_CO_TRY(check_sender_waiting(shard, request));
  std::string key = make_xattr_key(inode.get_id(), message.name());
  const bool exists = request.rows.contains(key);
  if (exists && message.must_create()) co_return make_error(ErrorCode::kExists);
  if (!exists && (message.must_replace() || !message.has_value())) co_return make_error(ErrorCode::kNoAttribute);
  const uint32_t xattr_count = inode.get_attributes().xattr_count() + int{message.has_value()} - int{exists};
  const auto has_hidden_xattr = [&] {
    return message.name() == kSyncOriginXattr ||
           request.rows.contains(make_xattr_key(inode.get_id(), kSyncOriginXattr));
  };
  if (xattr_count > kMaximumXattrCount && xattr_count > kMaximumXattrCount + uint32_t{has_hidden_xattr()}) {
    co_return make_error(ErrorCode::kNoSpace, "a file can have {} extended attributes", kMaximumXattrCount);
  }
  if (message.has_value()) {
    HLFS_CO_TRY(check_free_space(shard));
    request.rows.put_bytes(std::move(key), message.value());
  } else {
    request.rows.erase(std::move(key));
  }
  inode.get_attributes().set_xattr_count(xattr_count);
  inode.record_change(request.get_time());
  inode.save(request.rows);
  *request.reply.mutable_attributes() = inode.get_attributes();
  request.propose_outcome();
  co_return Status{};
}

}  // namespace hlfs
