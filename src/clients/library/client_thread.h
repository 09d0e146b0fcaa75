#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "client/path_client.h"
#include "event_loop/event_loop.h"
#include "runtime/synchronization.h"

namespace hlfs {

// A connected Client with the thread that runs it. Thread-safe. A forked child can only destroy it.
class ClientThread {
 public:
  // Connects to the cluster of the configuration file; an empty `config_path` selects $HLFS_CONFIG.
  static Result<std::unique_ptr<ClientThread>> connect(const std::string& config_path, ClientOptions options = {});
  // Cancels the unfinished tasks, runs Client::shut_down and joins the thread.
  ~ClientThread();

  // Calls `start_task` on the client's thread and runs the task that it returns. `start_task` lives until the task
  // has finished, so it may be a coroutine lambda with captures.
  void spawn(std::function<Task<>()> start_task);

  // The same, but blocks until the task has finished, and returns its result. Not for the client's own thread.
  // In a forked child, it returns kBadHandle, or aborts if the task has no Result.
  template <class Function>
  auto run(Function start_task) {
    using Value = decltype(start_task().await_resume());
    if constexpr (std::is_constructible_v<Value, Failure>) {
      if (is_inherited()) return Value(make_error(ErrorCode::kBadHandle, "connected by the parent of this process"));
    }
    if constexpr (std::is_void_v<Value>) {
      run_until_finished([&] { return start_task(); });
    } else {
      std::optional<Value> result;
      run_until_finished([&] { return store_result(start_task(), result); });
      return std::move(*result);
    }
  }

  // Whether this process is a forked child of the one that has connected, and so lacks the thread.
  bool is_inherited() const;

  // For use on the client's thread, except for the methods that their headers call thread-safe.
  Client& get_client();
  // New files belong to the effective user and group of the process.
  PathClient& get_paths();
  EventLoop& get_loop();

 private:
  struct State;

  explicit ClientThread(std::unique_ptr<State> state);
  void run_until_finished(std::function<Task<>()> start_task);

  std::unique_ptr<State> state_;
};

}  // namespace hlfs
