#include "fuse/request_dispatcher.h"

#include <sys/file.h>
#include <sys/xattr.h>

#include <algorithm>
#include <vector>

#include "client/file_mode.h"
#include "common/event_counter.h"
#include "fuse/conversions.h"
#include "fuse/reply_writer.h"
#include "production/process_status.h"
#include "runtime/synchronization.h"

namespace hlfs {
namespace {

constexpr Duration kSignalPollInterval = 100ms;
// Readahead and RELEASE are background requests; beyond this number they queue in the kernel.
constexpr unsigned kMaximumBackgroundRequestCount = 1024;

RequestContext& get_context(fuse_req_t request) { return *static_cast<RequestContext*>(fuse_req_userdata(request)); }
MountedFileSystem& get_file_system(fuse_req_t request) { return get_context(request).file_system; }

// NOLINTBEGIN(performance-no-int-to-ptr): the kernel stores handles as integers.
FileHandle& get_handle(const fuse_file_info* info) { return *reinterpret_cast<FileHandle*>(info->fh); }
DirectoryStream* get_stream(const fuse_file_info* info) { return reinterpret_cast<DirectoryStream*>(info->fh); }
// NOLINTEND(performance-no-int-to-ptr)

bool has_supplementary_group(fuse_req_t request, uint32_t group_id) {
  std::vector<gid_t> groups(64);
  int group_count = fuse_req_getgroups(request, groups.size(), groups.data());
  if (group_count > std::ssize(groups)) {
    groups.resize(group_count);
    group_count = fuse_req_getgroups(request, groups.size(), groups.data());
  }
  groups.resize(std::clamp<int>(group_count, 0, groups.size()));
  return std::ranges::count(groups, group_id) != 0;
}

Caller get_caller(fuse_req_t request) {
  const fuse_ctx& context = *fuse_req_ctx(request);
  return {context.uid, context.gid, static_cast<uint32_t>(context.pid),
          [request](uint32_t group_id) { return has_supplementary_group(request, group_id); },
          get_context(request).has_default_permissions};
}

// Runs `task` and passes its value to `send_reply`, or replies with its error. Cancels it only if the caller is being
// killed: after EINTR a program repeats the call, although a canceled mutation may have taken effect.
template <class T, class SendReply>
Task<> serve_request(fuse_req_t request, Task<Result<T>> task, SendReply send_reply) {
  int error_number = ENOTCONN;
  const ScopeGuard reply_with_error([&] {
    if (error_number != 0) fuse_reply_err(request, error_number);
  });
  std::optional<Result<T>> result;
  Notifier changed;
  TaskScope scope;
  scope.spawn(store_result(std::move(task), result, &changed));
  if (!result) {
    fuse_req_interrupt_func(
        request, [](fuse_req_t, void* notifier) { static_cast<Notifier*>(notifier)->notify_all(); }, &changed);
    if (!fuse_req_interrupted(request)) co_await changed.wait();
  }
  while (!result) {
    co_await wait_with_timeout(get_context(request).client.get_runtime(), changed, kSignalPollInterval);
    if (!result && is_being_killed(fuse_req_ctx(request)->pid)) {
      count_event<"fuse.request_canceled">();
      error_number = EINTR;
      co_return;
    }
  }
  error_number = *result ? 0 : get_errno(result->error().code);
  if (error_number != 0) co_return;
  if constexpr (std::is_void_v<T>) {
    send_reply(request);
  } else {
    send_reply(request, **result);
  }
}

template <class T>
Task<Result<T>> run_after_check(Task<Status> check, Task<Result<T>> task) {
  HLFS_CO_TRY(co_await check);
  co_return co_await task;
}

template <class T, class SendReply>
void start_request(fuse_req_t request, Task<Result<T>> task, SendReply send_reply) {
  EntryTimeouts& timeouts = get_file_system(request).get_entry_timeouts();
  if (timeouts.has_late_entries()) {
    task = run_after_check(timeouts.verify_path(get_context(request).current_node_id), std::move(task));
  }
  get_context(request).requests.spawn(serve_request(request, std::move(task), std::move(send_reply)));
}

fuse_entry_param to_entry_parameters(const NodeEntry& entry) {
  return {.ino = entry.node_id, .attr = to_stat(entry.attributes), .entry_timeout = to_seconds(entry.timeout)};
}

fuse_file_info to_file_info(const FileHandle* handle) {
  fuse_file_info info{};
  info.fh = reinterpret_cast<uintptr_t>(handle);
  info.direct_io = handle->bypasses_page_cache;
  info.keep_cache = handle->keeps_page_cache;
  info.noflush = !handle->needs_flush;
  return info;
}

void send_success(fuse_req_t request) { fuse_reply_err(request, 0); }

void send_entry(fuse_req_t request, const NodeEntry& entry) {
  const fuse_entry_param parameters = to_entry_parameters(entry);
  fuse_reply_entry(request, &parameters);
}

void send_attributes(fuse_req_t request, const Attributes& attributes) {
  const struct stat status = to_stat(attributes);
  fuse_reply_attr(request, &status, 0);
}

// For replies that no program sees. The kernel would keep a link count of 0, and fail a concurrent link with it.
void send_kernel_attributes(fuse_req_t request, const Attributes& attributes) {
  struct stat status = to_stat(attributes);
  status.st_nlink = std::max<nlink_t>(status.st_nlink, 1);
  fuse_reply_attr(request, &status, 0);
}

void send_content(fuse_req_t request, BufferList& content) {
  const std::vector<iovec> parts = to_io_vectors(content);
  RequestContext& context = get_context(request);
  context.reply_content = std::move(content);
  fuse_reply_iov(request, parts.data(), parts.size());
  context.reply_content.clear();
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
    status.st_ino = entry.file_id;
    status.st_mode = get_type_bits(entry.type);
    buffer.resize(used_size + entry_size);
    fuse_add_direntry(request, &buffer[used_size], entry_size, entry.name.c_str(), &status, next_offset);
    return true;
  };
  HLFS_CO_TRY(co_await stream->read_entries(offset, append_entry));
  co_return buffer;
}

void start_node_creation(fuse_req_t request, fuse_ino_t parent, const char* name, NewFile file) {
  start_request(request, get_file_system(request).create_node(get_caller(request), parent, name, std::move(file)),
                send_entry);
}

void start_lock_change(fuse_req_t request, const fuse_file_info* info, const FileLock& lock, bool may_wait) {
  std::function<bool()> is_canceled;
  if (may_wait) is_canceled = [request] { return fuse_req_interrupted(request) != 0; };
  start_request(request, get_file_system(request).change_lock(get_handle(info), lock, std::move(is_canceled)),
                send_success);
}

void add_name_handlers(fuse_lowlevel_ops& handlers) {
  handlers.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    start_request(request, get_file_system(request).lookup(get_caller(request), parent, name), send_entry);
  };
  handlers.forget = [](fuse_req_t request, fuse_ino_t node, uint64_t lookup_count) {
    get_file_system(request).forget(node, lookup_count);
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
    start_request(request, get_file_system(request).link(get_caller(request), node, parent, name), send_entry);
  };
  handlers.unlink = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    start_request(request, get_file_system(request).unlink(get_caller(request), parent, name), send_success);
  };
  handlers.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    start_request(request, get_file_system(request).remove_directory(get_caller(request), parent, name), send_success);
  };
  handlers.rename = [](fuse_req_t request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
                       const char* new_name, unsigned flags) {
    start_request(request,
                  get_file_system(request).rename(get_caller(request), parent, name, new_parent, new_name, flags),
                  send_success);
  };
}

void add_directory_handlers(fuse_lowlevel_ops& handlers) {
  handlers.opendir = [](fuse_req_t request, fuse_ino_t node, fuse_file_info*) {
    start_request(request, get_file_system(request).open_directory(get_caller(request), node),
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
    get_file_system(request).release_directory(node, get_stream(info));
    send_success(request);
  };
}

void add_attribute_handlers(fuse_lowlevel_ops& handlers) {
  handlers.getattr = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* info) {
    MountedFileSystem& file_system = get_file_system(request);
    start_request(request,
                  info != nullptr ? file_system.get_handle_attributes(get_handle(info))
                                  : file_system.get_attributes(get_caller(request), node),
                  info != nullptr ? send_kernel_attributes : send_attributes);
  };
  handlers.setattr = [](fuse_req_t request, fuse_ino_t node, struct stat* status, int fields, fuse_file_info* info) {
    start_request(request,
                  get_file_system(request).set_attributes(get_caller(request), node,
                                                          to_attribute_changes(*status, fields), info != nullptr),
                  send_kernel_attributes);
  };
  handlers.access = [](fuse_req_t request, fuse_ino_t node, int mask) {
    start_request(request, get_file_system(request).check_access(get_caller(request), node, mask), send_success);
  };
  handlers.readlink = [](fuse_req_t request, fuse_ino_t node) {
    start_request(request, get_file_system(request).read_symlink(node),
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
    start_request(request, get_file_system(request).get_xattr(get_caller(request), node, name),
                  make_xattr_sender(size));
  };
  handlers.listxattr = [](fuse_req_t request, fuse_ino_t node, size_t size) {
    start_request(request, get_file_system(request).list_xattrs(get_caller(request), node), make_xattr_sender(size));
  };
  handlers.setxattr = [](fuse_req_t request, fuse_ino_t node, const char* name, const char* value, size_t size,
                         int flags) {
    XattrMode mode = XattrMode::kCreateOrReplace;
    if ((flags & XATTR_CREATE) != 0) mode = XattrMode::kCreate;
    if ((flags & XATTR_REPLACE) != 0) mode = XattrMode::kReplace;
    start_request(request, get_file_system(request).set_xattr(get_caller(request), node, name, {value, size}, mode),
                  send_success);
  };
  handlers.removexattr = [](fuse_req_t request, fuse_ino_t node, const char* name) {
    start_request(request, get_file_system(request).remove_xattr(get_caller(request), node, name), send_success);
  };
}

void add_handle_handlers(fuse_lowlevel_ops& handlers) {
  handlers.open = [](fuse_req_t request, fuse_ino_t node, fuse_file_info* info) {
    start_request(request, get_file_system(request).open_file(get_caller(request), node, info->flags),
                  [](fuse_req_t request, const FileHandle* handle) {
                    const fuse_file_info info = to_file_info(handle);
                    fuse_reply_open(request, &info);
                  });
  };
  handlers.create = [](fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode, fuse_file_info* info) {
    start_request(
        request,
        get_file_system(request).create_file(get_caller(request), parent, name, to_new_file(mode), info->flags),
        [](fuse_req_t request, const CreatedFile& file) {
          const fuse_entry_param parameters = to_entry_parameters(file.entry);
          const fuse_file_info info = to_file_info(file.handle);
          fuse_reply_create(request, &parameters, &info);
        });
  };
  handlers.flush = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    start_request(request, get_file_system(request).flush(get_handle(info), info->lock_owner), send_success);
  };
  handlers.release = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info) {
    start_request(request, get_file_system(request).release_file(get_handle(info)), send_success);
  };
}

void add_content_handlers(fuse_lowlevel_ops& handlers) {
  handlers.read = [](fuse_req_t request, fuse_ino_t, size_t size, off_t offset, fuse_file_info* info) {
    start_request(request, get_file_system(request).read(get_handle(info), offset, size), send_content);
  };
  handlers.write = [](fuse_req_t request, fuse_ino_t, const char* bytes, size_t size, off_t offset,
                      fuse_file_info* info) {
    MountedFileSystem& file_system = get_file_system(request);
    const Buffer data(std::string(bytes, size));
    start_request(request,
                  info->writepage ? get_handle(info).file->write(offset, data)
                                  : file_system.write(get_caller(request), get_handle(info), offset, data, info->flags),
                  [size](fuse_req_t request) { fuse_reply_write(request, size); });
  };
  handlers.fsync = [](fuse_req_t request, fuse_ino_t, int, fuse_file_info* info) {
    start_request(request, get_handle(info).file->flush(), send_success);
  };
  handlers.fallocate = [](fuse_req_t request, fuse_ino_t, int mode, off_t offset, off_t length, fuse_file_info* info) {
    start_request(request,
                  get_file_system(request).allocate(get_caller(request), get_handle(info), mode, offset, length),
                  send_success);
  };
  handlers.lseek = [](fuse_req_t request, fuse_ino_t, off_t offset, int whence, fuse_file_info* info) {
    const SeekTarget target = whence == SEEK_HOLE ? SeekTarget::kHole : SeekTarget::kData;
    start_request(request, get_handle(info).file->seek(offset, target), fuse_reply_lseek);
  };
}

void add_lock_handlers(fuse_lowlevel_ops& handlers) {
  handlers.getlk = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info, struct flock* lock) {
    start_request(request, get_handle(info).file->find_conflicting_lock(to_file_lock(*lock, info->lock_owner)),
                  [](fuse_req_t request, const std::optional<FileLock>& conflict) {
                    const struct flock reply = to_flock(conflict.value_or(FileLock{proto::LOCK_MODE_UNLOCKED}));
                    fuse_reply_lock(request, &reply);
                  });
  };
  handlers.setlk = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info, struct flock* lock, int may_wait) {
    start_lock_change(request, info, to_file_lock(*lock, info->lock_owner), may_wait != 0);
  };
  handlers.flock = [](fuse_req_t request, fuse_ino_t, fuse_file_info* info, int operation) {
    start_lock_change(request, info, to_file_lock(operation, info->lock_owner), (operation & LOCK_NB) == 0);
  };
}

}  // namespace

fuse_lowlevel_ops get_request_handlers() {
  fuse_lowlevel_ops handlers{};
  handlers.init = [](void*, fuse_conn_info* connection) {
    // This capability costs a GETATTR per read(2); close-to-open consistency does not need it.
    connection->want &= ~FUSE_CAP_AUTO_INVAL_DATA;
    // The target of a symbolic link never changes, and node ids are not reused.
    connection->want |= connection->capable & FUSE_CAP_CACHE_SYMLINKS;
    connection->max_background = kMaximumBackgroundRequestCount;
  };
  add_name_handlers(handlers);
  add_directory_handlers(handlers);
  add_attribute_handlers(handlers);
  add_xattr_handlers(handlers);
  add_handle_handlers(handlers);
  add_content_handlers(handlers);
  add_lock_handlers(handlers);
  return handlers;
}

}  // namespace hlfs
