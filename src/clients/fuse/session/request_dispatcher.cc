#include "fuse/session/request_dispatcher.h"

#include <sys/xattr.h>

#include <algorithm>
#include <vector>

#include "client/file_mode.h"
#include "client/mount_identity.h"
#include "fuse/content/open_file_handlers.h"
#include "fuse/session/conversions.h"

namespace hlfs {
namespace {

// Readahead and RELEASE are background requests; beyond this number they queue in the kernel.
constexpr unsigned kMaximumBackgroundRequestCount = 1024;

// NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel stores handles as integers.
DirectoryStream* get_stream(const fuse_file_info* info) { return reinterpret_cast<DirectoryStream*>(info->fh); }

fuse_entry_param to_entry_parameters(const NodeEntry& entry) {
  return {.ino = entry.node_id, .attr = to_stat(entry.attributes)};
}

void send_entry(fuse_req_t request, const NodeEntry& entry) {
  const fuse_entry_param parameters = to_entry_parameters(entry);
  fuse_reply_entry(request, &parameters);
}

void send_attributes(fuse_req_t request, const Attributes& attributes) {
  const struct stat status = to_stat(attributes);
  fuse_reply_attr(request, &status, 0);
}

// For replies that no program sees.
auto make_hidden_attribute_sender(NodeId node_id) {
  return [node_id](fuse_req_t request, Attributes& attributes) {
    MountState& mount = get_file_system(request).get_state();
    mount.nodes.get_node(node_id).permissions.record_reply(attributes);
    mount.link_counts.prepare_hidden_reply(node_id, attributes);
    send_attributes(request, attributes);
  };
}

// A `buffer_size` of 0 asks for the size of the value.
auto make_xattr_sender(size_t buffer_size) {
  return [buffer_size](fuse_req_t request, const std::string& value) {
    if (buffer_size == 0) return fuse_reply_xattr(request, value.size());
    if (buffer_size < value.size()) return fuse_reply_err(request, ERANGE);
    return fuse_reply_buf(request, value.data(), value.size());
  };
}

AttributeChanges to_attribute_changes(const struct stat& status, int fields) {
  const auto is_set = [fields](int field) { return (fields & field) != 0; };
  AttributeChanges changes{.sets_access_time_to_now = is_set(FUSE_SET_ATTR_ATIME_NOW),
                           .sets_modify_time_to_now = is_set(FUSE_SET_ATTR_MTIME_NOW)};
  if (is_set(FUSE_SET_ATTR_MODE)) changes.mode = status.st_mode & ALLPERMS;
  if (is_set(FUSE_SET_ATTR_UID)) changes.user_id = status.st_uid;
  if (is_set(FUSE_SET_ATTR_GID)) changes.group_id = status.st_gid;
  if (is_set(FUSE_SET_ATTR_SIZE)) changes.size = status.st_size;
  if (is_set(FUSE_SET_ATTR_ATIME) && !changes.sets_access_time_to_now)
    changes.access_time = to_timestamp(status.st_atim);
  if (is_set(FUSE_SET_ATTR_MTIME) && !changes.sets_modify_time_to_now)
    changes.modify_time = to_timestamp(status.st_mtim);
  return changes;
}

Task<Result<std::string>> read_directory(fuse_req_t request, DirectoryStream* stream, uint64_t offset, size_t size) {
  std::string buffer;
  const auto append_entry = [&](const DirectoryEntry& entry, uint64_t next_offset) {
    const size_t used_size = buffer.size();
    const size_t entry_size = fuse_add_direntry(request, nullptr, 0, entry.name.c_str(), nullptr, 0);
    if (used_size + entry_size > size) return false;
    struct stat status{};
    status.st_ino = to_inode_number(entry.file_id);
    status.st_mode = get_type_bits(entry.type);
    buffer.resize(used_size + entry_size);
    fuse_add_direntry(request, &buffer[used_size], entry_size, entry.name.c_str(), &status, next_offset);
    return true;
  };
  HLFS_CO_TRY(co_await stream->read_entries(offset, append_entry));
  co_return buffer;
}

Task<Result<Attributes>> set_attributes(fuse_req_t request, NodeId node_id, AttributeChanges changes,
                                        FileHandle* handle) {
  MountedFileSystem& file_system = get_file_system(request);
  const Caller caller = get_caller(request);
  co_await file_system.get_open_files().finish_divided_append(file_system.get_state().nodes.get_node(node_id).file_id);
  if (handle != nullptr && changes.size) {
    HLFS_CO_TRY(co_await file_system.get_open_files().admit_truncation(caller.thread_id, *handle, *changes.size));
  }
  co_return co_await file_system.get_attribute_operations().set_attributes(caller, node_id, changes, handle != nullptr);
}

void start_node_creation(fuse_req_t request, fuse_ino_t parent, const char* name, NewFile file) {
  start_request(
      request,
      get_file_system(request).get_name_changes().create_node(get_caller(request), parent, name, std::move(file)),
      send_entry);
}

void add_name_handlers(fuse_lowlevel_ops& handlers) {
  handlers.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    MountState& mount = get_file_system(request).get_state();
    if (NodeAliases::is_alias(name) && mount.kernel_cache.is_own_thread(fuse_req_ctx(request)->pid)) {
      start_request(request, mount.add_alias_entry(get_context(request).aliases.remove_alias(name)), send_entry);
      return;
    }
    start_request(request, get_file_system(request).get_name_lookup().lookup(get_caller(request), parent, name),
                  send_entry);
  };
  handlers.forget = [](fuse_req_t request, fuse_ino_t node, uint64_t lookup_count) {
    get_file_system(request).get_state().nodes.forget_lookups(node, lookup_count);
    fuse_reply_none(request);
  };
  handlers.mknod = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode, dev_t device) {
    start_node_creation(request, parent, name, to_new_file(mode, device));
  };
  handlers.mkdir = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
    start_node_creation(request, parent, name, to_new_file(S_IFDIR | mode));
  };
  handlers.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent, const char* name) {
    start_node_creation(request, parent, name,
                        {.type = proto::FILE_TYPE_SYMLINK, .mode = ACCESSPERMS, .symlink_target = target});
  };
  handlers.link = [](fuse_req_t request, fuse_ino_t node, fuse_ino_t parent, const char* name) {
    start_request(request, get_file_system(request).get_name_changes().link(get_caller(request), node, parent, name),
                  send_entry);
  };
  handlers.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    start_request(request, get_file_system(request).get_name_changes().unlink(get_caller(request), parent, name),
                  send_success);
  };
  handlers.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    start_request(request,
                  get_file_system(request).get_name_changes().remove_directory(get_caller(request), parent, name),
                  send_success);
  };
  handlers.rename = [](fuse_req_t request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
                       const char* new_name, unsigned flags) {
    start_request(request,
                  get_file_system(request).get_name_changes().rename(get_caller(request), parent, name, new_parent,
                                                                     new_name, flags),
                  send_success);
  };
}

void add_directory_handlers(fuse_lowlevel_ops& handlers) {
  handlers.opendir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info*) {
    start_request(request, get_file_system(request).get_open_operations().open_directory(get_caller(request), node),
                  [](fuse_req_t request, DirectoryStream* stream) {
                    const fuse_file_info info{.fh = reinterpret_cast<uintptr_t>(stream)};
                    fuse_reply_open(request, &info);
                  });
  };
  handlers.readdir = [](fuse_req_t request, fuse_ino_t, size_t size, off_t offset, fuse_file_info* info) {
    start_request(
        request, read_directory(request, get_stream(info), offset, size),
        [](fuse_req_t request, const std::string& buffer) { fuse_reply_buf(request, buffer.data(), buffer.size()); });
  };
  handlers.releasedir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* info) {
    get_file_system(request).get_open_operations().release_directory(node, get_stream(info));
    send_success(request);
  };
}

void add_attribute_handlers(fuse_lowlevel_ops& handlers) {
  handlers.getattr = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* info) {
    MountedFileSystem& file_system = get_file_system(request);
    if (info != nullptr) {
      start_request(request,
                    file_system.get_open_files().get_handle_attributes(fuse_req_ctx(request)->pid, get_handle(info)),
                    make_hidden_attribute_sender(node));
    } else {
      start_request(request, file_system.get_attribute_operations().get_attributes(get_caller(request), node),
                    send_attributes);
    }
  };
  handlers.setattr = [](fuse_req_t request, fuse_ino_t node, struct stat* status, int fields, fuse_file_info* info) {
    FileHandle* const handle = info == nullptr ? nullptr : &get_handle(info);
    start_request(request, set_attributes(request, node, to_attribute_changes(*status, fields), handle),
                  make_hidden_attribute_sender(node));
  };
  handlers.readlink = [](fuse_req_t request, fuse_ino_t node) {
    start_request(request, get_file_system(request).get_attribute_operations().read_symlink(get_caller(request), node),
                  [](fuse_req_t request, const std::string& target) { fuse_reply_readlink(request, target.c_str()); });
  };
  handlers.statfs = [](fuse_req_t request, fuse_ino_t) {
    start_request(request, get_context(request).client.get_space_usage(),
                  [](fuse_req_t request, const SpaceUsage& usage) {
                    const struct statvfs status = to_statvfs(usage);
                    fuse_reply_statfs(request, &status);
                  });
  };
}

void add_xattr_handlers(fuse_lowlevel_ops& handlers) {
  handlers.getxattr = [](fuse_req_t request, fuse_ino_t node, const char* name, size_t size) {
    if (std::string_view(name) == kMountIdentityXattr) {
      const Result<std::string> identity = get_mount_identity(get_context(request).client);
      identity ? make_xattr_sender(size)(request, *identity)
               : fuse_reply_err(request, get_errno(identity.error().code));
      return;
    }
    start_request(request,
                  get_file_system(request).get_attribute_operations().get_xattr(get_caller(request), node, name),
                  make_xattr_sender(size));
  };
  handlers.listxattr = [](fuse_req_t request, fuse_ino_t node, size_t size) {
    start_request(request, get_file_system(request).get_attribute_operations().list_xattrs(get_caller(request), node),
                  make_xattr_sender(size));
  };
  handlers.setxattr = [](fuse_req_t request, fuse_ino_t node, const char* name, const char* value, size_t size,
                         int flags) {
    XattrMode mode = XattrMode::kCreateOrReplace;
    if ((flags & XATTR_CREATE) != 0) mode = XattrMode::kCreate;
    if ((flags & XATTR_REPLACE) != 0) mode = XattrMode::kReplace;
    start_request(request,
                  get_file_system(request).get_attribute_operations().set_xattr(get_caller(request), node, name,
                                                                                {value, size}, mode),
                  send_success);
  };
  handlers.removexattr = [](fuse_req_t request, fuse_ino_t node, const char* name) {
    start_request(request,
                  get_file_system(request).get_attribute_operations().remove_xattr(get_caller(request), node, name),
                  send_success);
  };
}

void add_open_handlers(fuse_lowlevel_ops& handlers) {
  handlers.open = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* info) {
    start_request(request,
                  get_file_system(request).get_open_operations().open_file(get_caller(request), node, info->flags),
                  [](fuse_req_t request, const FileHandle* handle) {
                    const fuse_file_info info = to_file_info(request, handle);
                    fuse_reply_open(request, &info);
                  });
  };
  handlers.create = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode, fuse_file_info* info) {
    start_request(request,
                  get_file_system(request).get_open_operations().create_file(get_caller(request), parent, name,
                                                                             to_new_file(mode), info->flags),
                  [](fuse_req_t request, const CreatedFile& file) {
                    const fuse_entry_param parameters = to_entry_parameters(file.entry);
                    const fuse_file_info info = to_file_info(request, file.handle);
                    fuse_reply_create(request, &parameters, &info);
                  });
  };
}

}  // namespace

fuse_lowlevel_ops get_request_handlers() {
  fuse_lowlevel_ops handlers{};
  handlers.init = [](void* context, fuse_conn_info* connection) {
    static_cast<RequestContext*>(context)->file_system.get_open_files().set_protocol_version(connection->proto_minor);
    // This capability costs a GETATTR per read(2); close-to-open consistency does not need it.
    connection->want &= ~FUSE_CAP_AUTO_INVAL_DATA;
    // With this one, fuse_finish_open would reset the size without the inode's lock, at any time after the reply.
    connection->want &= ~FUSE_CAP_ATOMIC_O_TRUNC;
    // With this one, an asynchronous O_DSYNC write gets no FSYNC, and the parts of an append run concurrently.
    connection->want &= ~FUSE_CAP_ASYNC_DIO;
    connection->max_background = kMaximumBackgroundRequestCount;
  };
  add_name_handlers(handlers);
  add_directory_handlers(handlers);
  add_attribute_handlers(handlers);
  add_xattr_handlers(handlers);
  add_open_handlers(handlers);
  add_open_file_handlers(handlers);
  return handlers;
}

}  // namespace hlfs
