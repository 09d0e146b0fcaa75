// What all request handlers share.
#pragma once

#include <atomic>
#include <cerrno>
#include <optional>
#include <type_traits>
#include <utility>

#include "common/event_counter.h"
#include "event_loop/process_status.h"
#include "fuse/nodes/node_aliases.h"
#include "fuse/session/file_system.h"
#include "fuse/session/libfuse.h"
#include "routing/router.h"
#include "runtime/synchronization.h"

namespace hlfs {

inline constexpr Duration kSignalPollDelay = 1s;
inline constexpr Duration kSignalPollInterval = 100ms;

// When a waiting request starts to check its caller for a fatal signal. The kernel sends no INTERRUPT for readahead,
// nor for the FLUSH of a process that has already received its signal.
enum class SignalDetection : uint8_t { kInterrupt, kPolling };

// The `userdata` of a libfuse session that uses get_request_handlers().
struct RequestContext {
  void cancel_all_requests() {
    for (TaskScope* scope : {&reads, &revalidation_requests, &requests}) scope->cancel_all();
  }

  Client& client;
  MountedFileSystem& file_system;
  std::string mount_point;
  std::optional<bool> has_fsetid;  // Of the request that is being dispatched. libfuse 3.14 drops that flag.
  BufferList reply_content;        // Owns the bytes of the READ reply that is being sent.
  NodeAliases aliases;
  bool is_stopping = false;                        // New reads and writes fail, apart from the writeback of mappings.
  std::atomic<pid_t> revalidating_thread_id = -1;  // While it runs KernelCache::revalidate_entry.
  std::atomic<pid_t> resolving_thread_id = -1;     // The same for resolve_path.
  // Destroying an unfinished request answers it with ENOTCONN.
  TaskScope reads;
  TaskScope revalidation_requests;  // Those of these threads.
  TaskScope requests;               // All others.
};

inline RequestContext& get_context(fuse_req_t request) {
  return *static_cast<RequestContext*>(fuse_req_userdata(request));
}
inline MountedFileSystem& get_file_system(fuse_req_t request) { return get_context(request).file_system; }

Caller get_caller(fuse_req_t request);
inline void send_success(fuse_req_t request) { fuse_reply_err(request, 0); }

// Runs `task` and passes its value to `send_reply`, or replies with its error. Cancels it only if the caller is being
// killed: after EINTR a program repeats the call, although a canceled mutation may have taken effect. The caller
// then ends after `cleanup` has run and the canceled mutations have expired. A request with a `cleanup` covers calls
// that have already succeeded, so the normal exit of another thread does not cancel it.
template <class T, class SendReply>
Task<> serve_request(fuse_req_t request, Task<Result<T>> task, SendReply send_reply, SignalDetection detection,
                     std::optional<Task<>> cleanup) {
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
    Timer timer(get_context(request).client.get_runtime());
    if (detection == SignalDetection::kPolling) timer.start(kSignalPollDelay, [&changed] { changed.notify_all(); });
    if (!fuse_req_interrupted(request)) co_await changed.wait();
  }
  const auto is_killed = cleanup ? is_process_killed : is_being_killed;
  while (!result) {
    co_await wait_with_timeout(get_context(request).client.get_runtime(), changed, kSignalPollInterval);
    if (!result && is_killed(fuse_req_ctx(request)->pid)) {
      count_event<"fuse.request_canceled">();
      scope.cancel_all();
      if (cleanup) co_await *cleanup;
      co_await get_context(request).client.get_router().get_request_expiry().wait_for_expiry();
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

template <class T, class SendReply>
void start_request(fuse_req_t request, Task<Result<T>> task, SendReply send_reply,
                   SignalDetection detection = SignalDetection::kInterrupt, std::optional<Task<>> cleanup = {}) {
  RequestContext& context = get_context(request);
  const pid_t thread_id = fuse_req_ctx(request)->pid;
  const bool is_revalidation = thread_id == context.revalidating_thread_id || thread_id == context.resolving_thread_id;
  TaskScope& scope = is_revalidation ? context.revalidation_requests : context.requests;
  scope.spawn(serve_request(request, std::move(task), std::move(send_reply), detection, std::move(cleanup)));
}

}  // namespace hlfs
