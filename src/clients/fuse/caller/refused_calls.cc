#include "fuse/caller/refused_calls.h"

#include <unistd.h>

#include <algorithm>

#include "fuse/nodes/permissions.h"

namespace hlfs {
namespace {

// A repetition may wait for a failover, or fail in the kernel without a request.
constexpr Duration kRepetitionTimeout = 1min;
constexpr size_t kMaximumSharedRefusalCount = 256;

// The checks of may_lookup, may_create, may_linkat and vfs_link.
bool is_link_denied(const Caller& caller, const Refusal& link, const EntryName& name, const Attributes& file) {
  if (!link.has_outdated_path && name == link.source_name) return is_directory(file) || !may_link(caller, file);
  return is_directory(file) &&
         !check_access(caller, file, get_file_id(file) == link.name.directory_id ? W_OK | X_OK : X_OK);
}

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

void RefusedCalls::record_permissions(const Caller& caller, const EntryName& name, const Attributes& file) {
  const auto thread = refusals_.find(caller.thread_id);
  if (thread == refusals_.end()) return;
  const Caller checked = caller.without_kernel_checks();
  for (Refusal& refusal : thread->second) {
    if (refusal.kind != Refusal::Kind::kLink || refusal.paths) continue;
    // Only the kernel knows the supplementary groups of thread id 0.
    refusal.may_have_ended |=
        is_link_denied(checked, refusal, name, file) ||
        (caller.thread_id == 0 && is_link_denied(checked.with_groups({file.group_id()}), refusal, name, file));
  }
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
