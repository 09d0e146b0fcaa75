#include "fuse/caller/refused_calls.h"

#include <algorithm>

namespace hlfs {
namespace {

// A repetition may wait for a failover, or fail in the kernel without a request.
constexpr Duration kRepetitionTimeout = 1min;
constexpr size_t kMaximumSharedRefusalCount = 256;

}  // namespace

Failure RefusedCalls::add_refusal(uint32_t thread_id, Refusal refusal) {
  const Instant now = runtime_.get_time();
  erase_if(refusals_, [now](const auto& element) { return element.second.back().expiry <= now; });
  std::vector<Refusal>& refusals = refusals_[thread_id];
  if (refusals.size() == (thread_id == 0 ? kMaximumSharedRefusalCount : 1)) refusals.erase(refusals.begin());
  refusal.expiry = now + kRepetitionTimeout;
  refusals.push_back(std::move(refusal));
  return make_error(ErrorCode::kUnexpectedFile);
}

std::optional<Refusal> RefusedCalls::take_refusal(uint32_t thread_id, Refusal::Kind kind, const EntryName& name) {
  const auto thread = refusals_.find(thread_id);
  if (thread == refusals_.end()) return std::nullopt;
  const auto position = std::ranges::find_if(thread->second, [&](const Refusal& refusal) {
    // The repetition of a link may resolve the target's directory to another one.
    const bool ignores_directory = kind == Refusal::Kind::kLink && thread_id != 0;
    const bool has_name = ignores_directory ? refusal.name.name == name.name : refusal.name == name;
    return refusal.kind == kind && has_name && runtime_.get_time() < refusal.expiry;
  });
  if (position == thread->second.end()) return std::nullopt;
  Refusal refusal = std::move(*position);
  thread->second.erase(position);
  if (thread->second.empty()) refusals_.erase(thread);
  return refusal;
}

bool RefusedCalls::has_refused_lookup(uint32_t thread_id) const {
  const auto thread = refusals_.find(thread_id);
  if (thread == refusals_.end()) return false;
  return thread->second.back().kind == Refusal::Kind::kLookup && runtime_.get_time() < thread->second.back().expiry;
}

Refusal* RefusedCalls::find_readable_link(uint32_t thread_id) {
  const auto thread = refusals_.find(thread_id);
  if (thread == refusals_.end()) return nullptr;
  Refusal& refusal = thread->second.back();
  return refusal.paths && runtime_.get_time() < refusal.expiry ? &refusal : nullptr;
}

void RefusedCalls::remove_refusals(uint32_t thread_id) {
  if (thread_id != 0) refusals_.erase(thread_id);
}

void RefusedCalls::record_lookup(uint32_t thread_id, const EntryName& name, bool is_found, bool was_directory) {
  const auto thread = refusals_.find(thread_id);
  if (thread == refusals_.end()) return;
  std::erase_if(thread->second, [&](const Refusal& refusal) {
    if (refusal.kind != Refusal::Kind::kLink || refusal.paths) return false;
    return name == refusal.name ? is_found : !is_found && (was_directory || name.name == refusal.source_name.name);
  });
  if (thread->second.empty()) refusals_.erase(thread);
}

bool RefusedCalls::requires_private_node(uint32_t thread_id, const EntryName& name, const Node* node) const {
  const auto thread = refusals_.find(thread_id);
  if (thread == refusals_.end()) return false;
  return std::ranges::any_of(thread->second, [&](const Refusal& refusal) {
    if (refusal.expiry <= runtime_.get_time()) return false;
    if (refusal.kind == Refusal::Kind::kRemoval) return refusal.name == name;
    return refusal.kind == Refusal::Kind::kLookup && node != nullptr &&
           std::ranges::count(refusal.node_ids, node->id) != 0;
  });
}

}  // namespace hlfs
