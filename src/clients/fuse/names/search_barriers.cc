#include "fuse/names/search_barriers.h"

#include <unistd.h>

#include <algorithm>

#include "fuse/nodes/permissions.h"

namespace hlfs {
namespace {

constexpr Duration kTimeout = 1s;
constexpr Duration kPollInterval = 100us;

}  // namespace

Task<> SearchBarriers::admit_search(const Caller& caller, const Node& node, const Attributes& file) {
  const uint32_t thread_id = caller.thread_id;
  if (barriers_.erase(thread_id) != 0) barrier_changed_.notify_all();
  const auto previous = searches_.find(thread_id);
  const bool is_repeated = previous != searches_.end() && previous->second.directory_id == node.id;
  if (previous != searches_.end()) searches_.erase(previous);
  if (!node.is_directory() || !paths_.is_searching(thread_id, node.file_id)) co_return;

  // The check of the write permission holds the directory's lock, so only a held barrier is certain to end.
  const SystemCall call = paths_.get_call(thread_id);
  const bool may_hold_lock = call.changes_name() || (is_repeated && call.may_create_file());
  const Instant deadline = runtime_.get_time() + kTimeout;
  for (bool requires_held = may_hold_lock; runtime_.get_time() < deadline; requires_held = false) {
    Barrier* barrier = find_barrier(thread_id, node.id, requires_held);
    if (barrier == nullptr) break;
    barrier->has_waiter = true;
    if (!barrier->is_held && removal_.empty()) {
      removal_.spawn(remove_finished_barriers());
    } else {
      co_await wait_with_timeout(runtime_, barrier_changed_, deadline - runtime_.get_time());
    }
  }
  if (!call.changes_name() && check_access(caller.without_kernel_checks(), file, X_OK)) {
    searches_[thread_id] = {node.id, runtime_.get_time() + kTimeout};
  }
}

void SearchBarriers::finish_search(uint32_t thread_id) {
  const auto search = searches_.find(thread_id);
  if (search == searches_.end()) return;
  search->second.is_pending = false;
  if (!paths_.get_call(thread_id).may_create_file()) searches_.erase(search);
}

Task<> SearchBarriers::raise_barrier(uint32_t thread_id, NodeId directory_id, std::string name) {
  if (thread_id == 0) co_return;
  const Instant now = runtime_.get_time();
  erase_if(searches_, [now](const auto& item) { return item.second.expiry <= now; });
  erase_if(barriers_, [now](const auto& item) { return !item.second.is_held && item.second.expiry <= now; });
  barriers_[thread_id] = {++barrier_count_, directory_id, name, now + 2 * kTimeout};
  while (has_running_search(thread_id, directory_id, name) && runtime_.get_time() < now + kTimeout) {
    co_await sleep_for(runtime_, std::max(kPollInterval, (runtime_.get_time() - now) / 4));
  }
}

ScopeGuard SearchBarriers::hold_barrier(uint32_t thread_id) {
  const auto barrier = barriers_.find(thread_id);
  if (barrier == barriers_.end()) return {};
  barrier->second.is_held = true;
  return ScopeGuard([this, thread_id] {
    const auto held = barriers_.find(thread_id);
    if (held == barriers_.end()) return;
    held->second.is_held = false;
    held->second.expiry = runtime_.get_time() + kTimeout;
    if (held->second.has_waiter) barrier_changed_.notify_all();
  });
}

SearchBarriers::Barrier* SearchBarriers::find_barrier(uint32_t thread_id, NodeId directory_id, bool requires_held) {
  for (auto& [owner_id, barrier] : barriers_) {
    if (barrier.directory_id == directory_id && (barrier.is_held || !requires_held) &&
        paths_.has_component(thread_id, barrier.name)) {
      return &barrier;
    }
  }
  return nullptr;
}

// An uninterruptible thread has found no entry, and waits for the directory's lock.
bool SearchBarriers::has_running_search(uint32_t thread_id, NodeId directory_id, const std::string& name) {
  return std::ranges::any_of(searches_, [&](const auto& item) {
    const auto& [other_id, search] = item;
    if (other_id == thread_id || !search.is_pending || search.directory_id != directory_id ||
        !paths_.has_component(other_id, name)) {
      return false;
    }
    const std::optional<SchedulingState> state = processes_.read_scheduling_state(other_id);
    return state && !state->is_uninterruptible;
  });
}

Task<> SearchBarriers::remove_finished_barriers() {
  while (true) {
    const auto found = std::ranges::find_if(
        barriers_, [](const auto& item) { return item.second.has_waiter && !item.second.is_held; });
    if (found == barriers_.end()) co_return;
    const uint64_t barrier_id = found->second.id;
    co_await kernel_cache_.wait_for_lock(found->second.directory_id);
    erase_if(barriers_, [barrier_id](const auto& item) { return item.second.id == barrier_id; });
    barrier_changed_.notify_all();
  }
}

}  // namespace hlfs
