#include "fuse/session/kernel_notifier.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>
#include <tuple>

#include "fuse/names/mount_paths.h"
#include "fuse/session/request_context.h"

namespace hlfs {
namespace {

constexpr Duration kUnmountPollInterval = 500ms;
constexpr Duration kRepairMountLifetime = 100ms;
// No reply follows a notification that the kernel has refused.
constexpr Duration kRetrievalTimeout = 10s;

// For a descriptor of the process's shared table.
std::string get_descriptor_path(const FileDescriptor& file) {
  return "/proc/self/fd/" + std::to_string(file.get_value());
}

FileDescriptor reopen_from_readers(dev_t device, const NodeAddress& address) {
  for (const uint32_t thread_id : address.reader_thread_ids) {
    if (FileDescriptor file = reopen_node(device, address.node_id, thread_id); file.is_open()) return file;
  }
  return {};
}

}  // namespace

void KernelNotifier::start(fuse_session* session, RequestContext& context, const std::string& mount_point) {
  context_ = &context;
  session_ = session;
  mount_point_ = mount_point;
  device_ = get_device(mount_point.c_str());
}

Task<> KernelNotifier::stop() {
  session_ = nullptr;
  co_await path_threads_.stop();
  co_await threads_.stop();
  co_await page_threads_.stop();
}

// Notifications fail only if the kernel has nothing to invalidate.
Task<> KernelNotifier::invalidate_pages(NodeId node_id, uint64_t offset, uint64_t length) {
  return run_on_thread(page_threads_, [=](fuse_session* session) {
    fuse_lowlevel_notify_inval_inode(session, node_id, offset, length);
  });
}

Task<std::optional<std::string>> KernelNotifier::retrieve_pages(NodeId node_id, uint64_t offset, size_t length) {
  if (session_ == nullptr) co_return std::nullopt;
  const Future<std::string> content;
  auto* cookie = new Future<std::string>(content);  // The handler of retrieve_reply deletes it.
  if (fuse_lowlevel_notify_retrieve(session_, node_id, length, offset, cookie) != 0) {
    delete cookie;
    co_return std::nullopt;
  }
  co_return co_await run_with_timeout(loop_, kRetrievalTimeout, content.take_value());
}

// fuse_notify_store raises the size before it copies the data, and the copy from a null pointer fails with EFAULT. A
// valid byte could replace one that a process has just written to the page.
Task<> KernelNotifier::raise_size(NodeId node_id, uint64_t size) {
  return run_on_thread(page_threads_, [=](fuse_session* session) {
    fuse_notify_store_out store{.nodeid = node_id, .offset = size - 1, .size = 1};
    fuse_out_header header{.len = sizeof(header) + sizeof(store) + 1, .error = FUSE_NOTIFY_STORE};
    const std::array<iovec, 3> parts{{{&header, sizeof(header)}, {&store, sizeof(store)}, {nullptr, 1}}};
    std::ignore = writev(fuse_session_fd(session), parts.data(), parts.size());
  });
}

bool KernelNotifier::has_queued_requests() const {
  if (session_ == nullptr) return false;
  pollfd device{.fd = fuse_session_fd(session_), .events = POLLIN};
  return poll(&device, 1, 0) > 0;
}

// A negative offset selects no pages, so this does not block.
void KernelNotifier::invalidate_attributes(NodeId node_id) {
  if (session_ != nullptr) fuse_lowlevel_notify_inval_inode(session_, node_id, -1, 0);
}

Task<> KernelNotifier::invalidate_entries(std::vector<std::pair<NodeId, std::string>> entries) {
  return run_on_thread(threads_, [entries = std::move(entries)](fuse_session* session) {
    for (const auto& [parent_id, name] : entries) {
      fuse_lowlevel_notify_inval_entry(session, parent_id, name.c_str(), name.size());
    }
  });
}

// A lookup below mount_point_ would make umount fail with EBUSY.
Task<> KernelNotifier::revalidate_entry(NodeAddress parent, std::string name) {
  if (!detached_mount_) detached_mount_ = co_await threads_.run([this] { return clone_mount(mount_point_, device_); });
  const std::string root_path = detached_mount_->is_open() ? get_descriptor_path(*detached_mount_) : mount_point_;
  Task<> task = path_threads_.run([this, root_path, parent = std::move(parent), name = std::move(name)] {
    if (!is_at_mount_point()) return;
    context_->revalidating_thread_id = gettid();
    const FileDescriptor directory = open_address(parent, root_path);
    const FileDescriptor file(openat(directory.get_value(), name.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    context_->revalidating_thread_id = -1;
  });
  TaskScope cancellation;
  cancellation.spawn(cancel_revalidation_after_unmount());
  co_await task;
}

bool KernelNotifier::is_at_mount_point() const { return get_device(mount_point_.c_str()) == device_; }

// detached_mount_ keeps the session alive while its requests wait for an unreachable cluster.
Task<> KernelNotifier::cancel_revalidation_after_unmount() {
  while (true) {
    co_await sleep_for(loop_, kUnmountPollInterval);
    if (!co_await threads_.run([this] { return is_at_mount_point(); })) context_->revalidation_requests.cancel_all();
  }
}

Task<> KernelNotifier::finish_revalidations() { return close_mount(detached_mount_); }

// After an umount, this close shuts the file system down, which may wait for requests.
Task<> KernelNotifier::close_mount(std::optional<FileDescriptor>& mount) {
  if (!mount) co_return;
  const auto file = std::make_shared<FileDescriptor>(*std::exchange(mount, {}));
  Task<> task = threads_.run([file] { *file = FileDescriptor(); });
  co_await task;
}

Task<> KernelNotifier::delete_entry(NodeId parent_id, std::string name, NodeId node_id) {
  return run_on_thread(threads_, [parent_id, name = std::move(name), node_id](fuse_session* session) {
    fuse_lowlevel_notify_delete(session, parent_id, node_id, name.c_str(), name.size());
  });
}

Task<bool> KernelNotifier::retain_inode(NodeId node_id) {
  return path_threads_.run([this, node_id] {
    if (!is_at_mount_point()) return false;
    const std::string alias = context_->aliases.add_alias(node_id, NodeAliases::get_retaining_name(node_id));
    const FileDescriptor file(open((mount_point_ + "/" + alias).c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    context_->aliases.remove_alias(alias);
    return file.is_open();
  });
}

// The kernel locks the inode before it finds that it is no directory, or has no entry with this name.
Task<bool> KernelNotifier::wait_for_lock(NodeId node_id) {
  co_await invalidate_entries({{node_id, std::string(NAME_MAX + 1, '.')}});
  co_return true;
}

Task<bool> KernelNotifier::resolve_path(std::vector<std::string> names) {
  const ScopeGuard lock = co_await repair_mount_mutex_.acquire();
  // Another client's rename waits for this call, but not as long as a user's new namespaces can take.
  if (!repair_mount_ && geteuid() == 0) {
    repair_mount_ = co_await threads_.run([this] { return clone_mount(mount_point_, device_); });
    repair_mount_release_.spawn(release_repair_mount());
  }
  const std::string root_path =
      repair_mount_ && repair_mount_->is_open() ? get_descriptor_path(*repair_mount_) + "/" : mount_point_;
  Task<bool> task = path_threads_.run([this, root_path, names = std::move(names)] {
    context_->resolving_thread_id = gettid();
    const bool is_resolved = is_at_mount_point() && resolve_directory(root_path, device_, names);
    context_->resolving_thread_id = -1;
    return is_resolved;
  });
  TaskScope cancellation;
  cancellation.spawn(cancel_revalidation_after_unmount());
  co_return co_await task;
}

// The close waits for an RCU grace period, and a repair is retried every millisecond.
Task<> KernelNotifier::release_repair_mount() {
  co_await sleep_for(loop_, kRepairMountLifetime);
  std::ignore = co_await repair_mount_mutex_.acquire();  // Waits for the call that uses the descriptor.
  co_await close_mount(repair_mount_);
}

FileDescriptor KernelNotifier::open_address(const NodeAddress& address, const std::string& root_path) const {
  // An inode that the kernel lacks needs no update, and its path can block on the lookup that waits for this call.
  if (std::optional<FileDescriptor> node = open_node(root_path, device_, address.node_id)) return std::move(*node);
  FileDescriptor file = address.prefers_readers ? reopen_from_readers(device_, address) : FileDescriptor();
  if (file.is_open()) return file;
  if (!address.path.empty()) {
    file = FileDescriptor(open((root_path + address.path).c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    if (find_node_id(device_, file.get_value(), "") == address.node_id) return file;
  }
  if (!address.prefers_readers) {
    file = reopen_from_readers(device_, address);
    if (file.is_open()) return file;
  }
  if (!address.reader_thread_ids.empty() && is_at_mount_point()) {
    const std::string alias = context_->aliases.add_alias(address.node_id);
    const std::string path = root_path + "/" + alias;
    file = FileDescriptor(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    context_->aliases.remove_alias(alias);
    // This lookup fails and drops the entry, which would keep the inode of an unlinked file.
    std::ignore = access(path.c_str(), F_OK);
    return file;
  }
  return address.searches_all_processes ? reopen_node(device_, address.node_id) : FileDescriptor();
}

Task<> KernelNotifier::refresh_attributes(NodeAddress address) {
  address.prefers_readers = true;
  return path_threads_.run([this, address = std::move(address)] {
    const FileDescriptor file = open_address(address);
    // The kernel discards the reply that overlaps its own change of the inode.
    struct stat status{};
    for (int count = 0; count < 2; ++count) fstat(file.get_value(), &status);
  });
}

Task<std::optional<Attributes>> KernelNotifier::refresh_permissions(NodeAddress address) {
  return path_threads_.run([this, address = std::move(address)]() -> std::optional<Attributes> {
    const FileDescriptor file = open_address(address);
    struct statx status{};
    for (const int flag : {AT_STATX_FORCE_SYNC, AT_STATX_DONT_SYNC}) {
      if (statx(file.get_value(), "", AT_EMPTY_PATH | flag, STATX_MODE, &status) != 0) return std::nullopt;
    }
    Attributes attributes;
    attributes.set_mode(status.stx_mode & ALLPERMS);
    attributes.set_user_id(status.stx_uid);
    attributes.set_group_id(status.stx_gid);
    return attributes;
  });
}

// xattr_permission checks nothing for this prefix.
Task<bool> KernelNotifier::send_locked_request(NodeAddress address) {
  return path_threads_.run([this, address = std::move(address)] {
    const FileDescriptor file = open_address(address);
    removexattr(fmt::format("/proc/thread-self/fd/{}", file.get_value()).c_str(), "system.hlfs_lock");
    return true;
  });
}

Task<std::optional<uint64_t>> KernelNotifier::read_size(NodeAddress address) {
  address.prefers_readers = true;
  return path_threads_.run([this, address = std::move(address)]() -> std::optional<uint64_t> {
    const FileDescriptor file = open_address(address);
    struct statx status{};
    if (statx(file.get_value(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status) != 0) return std::nullopt;
    return status.stx_size;
  });
}

Task<bool> KernelNotifier::is_mount_point_hidden() {
  return threads_.run([this] { return !is_at_mount_point(); });
}

bool KernelNotifier::is_own_thread(uint32_t thread_id) const { return tgkill(getpid(), thread_id, 0) == 0; }

Task<> KernelNotifier::run_on_thread(HelperThreads& threads, std::function<void(fuse_session*)> notify) {
  if (session_ == nullptr) co_return;
  Task<> task = threads.run([session = session_, notify = std::move(notify)] { notify(session); });
  co_await task;
}

}  // namespace hlfs
