#include "library/exit_hook.h"

#include <pthread.h>

#include <cstdlib>
#include <mutex>
#include <set>

namespace hlfs {
namespace {

struct HookRegistry {
  std::mutex mutex;
  std::set<const std::function<void()>*> functions;
};

void run_exit_hooks();

// fork() waits for it, because a child would inherit the held lock of std::atexit.
constinit std::mutex creation_mutex;
// Never destroyed, because a hook may be part of a static object.
constinit HookRegistry* hook_registry = nullptr;

[[gnu::constructor(102)]] void register_fork_handlers() {
  pthread_atfork([] { creation_mutex.lock(); }, [] { creation_mutex.unlock(); },
                 [] {
                   if (hook_registry != nullptr) new (hook_registry) HookRegistry;
                   creation_mutex.unlock();
                 });
}

HookRegistry& get_registry() {
  const std::lock_guard lock(creation_mutex);
  if (hook_registry == nullptr) {
    std::atexit(run_exit_hooks);
    hook_registry = new HookRegistry;
  }
  return *hook_registry;
}

void run_exit_hooks() {
  const std::lock_guard lock(get_registry().mutex);
  for (const std::function<void()>* function : get_registry().functions) (*function)();
}

}  // namespace

ExitHook::ExitHook(std::function<void()> on_exit) : on_exit_(std::move(on_exit)) {
  const std::lock_guard lock(get_registry().mutex);
  get_registry().functions.insert(&on_exit_);
}

ExitHook::~ExitHook() {
  const std::lock_guard lock(get_registry().mutex);
  get_registry().functions.erase(&on_exit_);
}

}  // namespace hlfs
