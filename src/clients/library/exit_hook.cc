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

// Never destroyed, because a hook may be part of a static object.
HookRegistry& get_registry() {
  static HookRegistry* registry = [] {
    std::atexit(run_exit_hooks);
    pthread_atfork(nullptr, nullptr, [] { new (&get_registry()) HookRegistry; });
    return new HookRegistry;
  }();
  return *registry;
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
