#include "fuse/session/mount.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <optional>
#include <random>
#include <system_error>

#include "event_loop/processor_budget.h"
#include "fuse/caller/procfs_inspector.h"
#include "fuse/names/mount_paths.h"
#include "fuse/session/abort_watchdog.h"
#include "fuse/session/kernel_notifier.h"
#include "fuse/session/reply_writer.h"
#include "fuse/session/request_dispatcher.h"
#include "library/client_thread.h"

namespace hlfs {
namespace {

// Requests that are read before the loop handles other events and sends the batched messages.
constexpr int kRequestsPerEvent = 32;

// One connection to the kernel, served by the client's thread.
class KernelSession : public RequestContext {
 public:
  KernelSession(Client& client, MountedFileSystem& file_system) : RequestContext{client, file_system} {}
  KernelSession(const KernelSession&) = delete;
  KernelSession& operator=(const KernelSession&) = delete;
  ~KernelSession();

  Status mount(EventLoop& loop, const MountOptions& options);
  fuse_session* get_session() const { return session_; }
  // Whether the kernel has received a successful reply to INIT.
  bool is_initialized() const { return is_initialized_; }
  // Starts the handlers of the pending requests. Returns false once the file system is unmounted.
  bool receive_requests(AbortWatchdog& watchdog);

 private:
  static ssize_t write_reply(int descriptor, iovec* parts, int part_count, void* context);

  fuse_session* session_ = nullptr;
  dev_t device_ = 0;
  fuse_buf buffer_{};
  std::optional<ReplyWriter> reply_writer_;
  bool is_initialized_ = false;
};

KernelSession::~KernelSession() {
  cancel_all_requests();
  reply_writer_.reset();
  std::free(buffer_.mem);
  if (session_ == nullptr) return;
  // libfuse unmounts whatever is at the path, unless its descriptor reports POLLERR, as a pipe without a reader does.
  if (std::array<int, 2> ends{}; get_device(mount_point.c_str()) != device_ && pipe2(ends.data(), O_CLOEXEC) == 0) {
    dup2(ends[1], fuse_session_fd(session_));
    for (const int descriptor : ends) close(descriptor);
  }
  fuse_session_unmount(session_);
  fuse_session_destroy(session_);
}

Status KernelSession::mount(EventLoop& loop, const MountOptions& options) {
  // Reads do not change access times; without noatime the kernel would invalidate them.
  std::string option_list = "-ofsname=hlfs,subtype=hlfs,noatime,default_permissions";
  if (geteuid() == 0) option_list += ",allow_other";
  if (!options.kernel_options.empty()) option_list += "," + options.kernel_options;
  if (options.snapshot_name) option_list += ",ro";
  if (("," + options.kernel_options).find(",subtype=") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid mount option subtype: commands recognize a mount by its type");
  }
  std::string program_name = "hlfs";
  char* argument_values[] = {program_name.data(), option_list.data()};
  fuse_args arguments = FUSE_ARGS_INIT(2, argument_values);
  const fuse_lowlevel_ops handlers = get_request_handlers();
  session_ = fuse_session_new(&arguments, &handlers, sizeof handlers, static_cast<RequestContext*>(this));
  fuse_opt_free_args(&arguments);
  if (session_ == nullptr) return make_error(ErrorCode::kInvalidArgument, "invalid mount options: {}", option_list);
  HLFS_TRY(check_not_mounted(options.mount_point));  // Another process may have waited for the servers too.
  if (fuse_session_mount(session_, options.mount_point.c_str()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot mount on {}: FUSE requires /dev/fuse, and root or fusermount3",
                      options.mount_point);
  }
  mount_point = options.mount_point;
  device_ = get_device(mount_point.c_str());
  const int descriptor = fuse_session_fd(session_);
  reply_writer_.emplace(loop, descriptor, !options.disables_busy_polling);
  const fuse_custom_io io{.writev = write_reply, .read = [](int descriptor, void* buffer, size_t size, void*) {
                            return read(descriptor, buffer, size);
                          }};
  if (fuse_session_custom_io(session_, &io, descriptor) != 0 || fcntl(descriptor, F_SETFL, O_NONBLOCK) != 0) {
    return make_system_error(errno, "cannot configure /dev/fuse");
  }
  return {};
}

bool KernelSession::receive_requests(AbortWatchdog& watchdog) {
  for (int count = 0; count < kRequestsPerEvent; ++count) {
    const int size = fuse_session_receive_buf(session_, &buffer_);
    if (size <= 0) return size == -EAGAIN || size == -EINTR;
    const auto* header = static_cast<const fuse_in_header*>(buffer_.mem);
    watchdog.record_request(header->unique);
    has_fsetid.reset();
    if (header->opcode == FUSE_WRITE) {
      has_fsetid = (reinterpret_cast<const fuse_write_in*>(header + 1)->write_flags & FUSE_WRITE_KILL_SUIDGID) == 0;
    }
    fuse_session_process_buf(session_, &buffer_);
    if (fuse_session_exited(session_) != 0) return false;  // libfuse has refused INIT.
    is_initialized_ = true;
  }
  return true;
}

// Adds the capabilities that libfuse 3.14 cannot request to the reply to INIT, which is the first request.
ssize_t KernelSession::write_reply(int descriptor, iovec* parts, int part_count, void* context) {
  auto& session = static_cast<KernelSession&>(*static_cast<RequestContext*>(context));
  const auto& header = *static_cast<const fuse_out_header*>(parts[0].iov_base);
  const bool is_notification = header.unique == 0;  // From a thread of the KernelNotifier.
  if (is_notification) {
    std::ignore = writev(descriptor, parts, part_count);  // libfuse would log the expected errors.
    return header.len;
  }
  if (!session.is_initialized_ && part_count == 2 && parts[1].iov_len == sizeof(fuse_init_out)) {
    const auto& request = *reinterpret_cast<fuse_init_in*>(static_cast<fuse_in_header*>(session.buffer_.mem) + 1);
    auto& reply = *static_cast<fuse_init_out*>(parts[1].iov_base);
    reply.flags |= request.flags & (FUSE_PARALLEL_DIROPS | FUSE_HANDLE_KILLPRIV | FUSE_HANDLE_KILLPRIV_V2);
  }
  session.reply_writer_->write_reply({parts, static_cast<size_t>(part_count)}, session.reply_content);
  return header.len;
}

// The notifier's threads wait for requests, which may wait for an unreachable cluster.
Task<> cancel_requests_periodically(Runtime& runtime, KernelSession& session) {
  while (true) {
    co_await sleep_for(runtime, 2s);
    session.cancel_all_requests();
  }
}

// `active_file_system` is set while the kernel may have cached entries.
Task<Status> serve_mount(ClientThread& thread, const MountOptions& options, const Callback& on_mounted,
                         MountedFileSystem*& active_file_system) try {
  EventLoop& loop = thread.get_loop();
  if (!options.disables_busy_polling) loop.enable_busy_polling();
  Client& client = thread.get_client();
  const Future<bool> is_stopping;
  loop.handle_termination_signals([is_stopping] { is_stopping.set_value(true); });
  KernelNotifier notifier(loop);
  ProcfsInspector processes(loop);
  MountedFileSystem file_system(client, notifier, processes, options.file_system);
  active_file_system = &file_system;
  const ScopeGuard deactivation([&active_file_system] { active_file_system = nullptr; });
  KernelSession session(client, file_system);
  HLFS_CO_TRY(session.mount(loop, options));
  AbortWatchdog watchdog;
  HLFS_CO_TRY(watchdog.start(options.mount_point, fuse_session_fd(session.get_session())));
  notifier.start(session.get_session(), session, options.mount_point);
  processes.start(get_device(options.mount_point.c_str()));
  std::unique_ptr<DescriptorWatch> watch;
  watch = loop.watch_descriptor(fuse_session_fd(session.get_session()), [&] {
    const bool was_initialized = session.is_initialized();
    if (session.receive_requests(watchdog)) {
      if (!was_initialized && session.is_initialized()) on_mounted();
      return;
    }
    // After an abort the callers have ended already, so their changes must not be repeated or confirmed.
    session.cancel_all_requests();
    is_stopping.set_value(true);
    watch.reset();
  });
  co_await is_stopping.take_value();
  session.is_stopping = true;
  // The collection waits for the pages of each READ, which may wait for an unreachable cluster.
  session.reads.cancel_all();
  // An O_SYNC append also waits for the cluster, but the client has its data by then.
  co_await run_with_timeout(loop, 10s, file_system.get_open_files().wait_for_divided_appends());
  co_await file_system.get_open_files().collect_all_stores();
  TaskScope cancellation;
  cancellation.spawn(cancel_requests_periodically(loop, session));
  co_await notifier.stop();
  co_await processes.stop();
  if (!session.is_initialized()) {
    co_return make_error(ErrorCode::kInvalidArgument, "cannot mount on {}: FUSE_INIT failed with the options '{}'",
                         options.mount_point, options.kernel_options);
  }
  co_return Status();
} catch (const std::system_error& error) {
  co_return make_system_error(error.code().value(), "cannot start the mount's threads");
}

// The flush follows the unmount, because it may wait for an unreachable cluster.
Task<Status> flush_after_mount(Task<Status> mount, Client& client) {
  const Status mount_status = co_await mount;
  const Status flush_status = co_await client.flush_files();
  HLFS_CO_TRY(mount_status);
  HLFS_CO_TRY(client.check_lost_writes());
  co_return flush_status;
}

}  // namespace

Status run_mount(const MountOptions& options, const Callback& on_mounted) {
  HLFS_TRY(check_not_mounted(options.mount_point));
  MountOptions resolved_options = options;
  std::random_device random;
  resolved_options.file_system.node_id_offset = std::uniform_int_distribution<int64_t>()(random);
  std::error_code error;
  resolved_options.mount_point = std::filesystem::canonical(options.mount_point, error);
  if (!error && !std::filesystem::is_directory(resolved_options.mount_point, error) && !error) {
    error = std::make_error_code(std::errc::not_a_directory);
  }
  if (error) return make_system_error(error.value(), fmt::format("mount point {}", options.mount_point));

  MountedFileSystem* file_system = nullptr;
  ClientOptions client_options{.connect_timeout = options.connect_timeout, .retains_read_content = false};
  client_options.snapshot_name = options.snapshot_name;
  client_options.uses_socket_thread = !options.disables_busy_polling && has_spare_processors();
  MountedFileSystem::set_client_hooks(client_options, file_system);
  HLFS_TRY_ASSIGN(const auto thread, ClientThread::connect(options.config_path, client_options));
  return thread->run([&] {
    return flush_after_mount(serve_mount(*thread, resolved_options, on_mounted, file_system), thread->get_client());
  });
}

}  // namespace hlfs
