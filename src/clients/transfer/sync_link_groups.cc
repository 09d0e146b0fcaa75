#include "transfer/sync_link_groups.h"

#include <algorithm>

#include "common/check.h"

namespace hlfs {
namespace {

auto get_priority(const LinkCandidate& candidate) {
  return std::tuple(candidate.is_source_inode, candidate.link_count, candidate.names.size());
}

bool is_eligible(const LinkCandidate& candidate) { return candidate.state != LinkCandidate::State::kRejected; }

}  // namespace

void LinkCandidate::require_comparison() {
  needs_comparison = true;
  if (state == State::kUsable) state = State::kUnknown;
}

LinkCandidate* LinkGroup::find_candidate() {
  const auto found = std::ranges::find_if(candidates, is_eligible);
  return found == candidates.end() ? nullptr : &*found;
}

std::optional<LinkGroup> LinkGroupTable::add_name(const TreeEntry& source, LinkCandidate candidate) {
  const std::lock_guard lock(mutex_);
  const auto group = groups_.try_emplace(source.get_identity()).first;
  auto& candidates = group->second.candidates;
  if (const auto found = candidates.find(candidate.identity); found == candidates.end()) {
    const std::optional<FileIdentity> identity = candidate.identity;
    candidates.emplace(identity, std::move(candidate));
  } else {
    found->second.names.push_back(std::move(candidate.names.front()));
    found->second.link_count = std::max(found->second.link_count, candidate.link_count);
    found->second.may_be_replaced |= candidate.may_be_replaced;
    if (found->second.state != candidate.state) found->second.state = LinkCandidate::State::kUnknown;
  }
  const auto has_all_names = [](const auto& entry) { return entry.second.names.size() >= entry.second.link_count; };
  if (++group->second.name_count < source.attributes.link_count() || !std::ranges::all_of(candidates, has_all_names)) {
    return std::nullopt;
  }
  return make_group(source.get_identity(), std::move(groups_.extract(group).mapped()));
}

std::vector<LinkGroup> LinkGroupTable::take_groups() {
  const std::lock_guard lock(mutex_);
  std::vector<LinkGroup> groups;
  groups.reserve(groups_.size());
  while (!groups_.empty()) {
    auto node = groups_.extract(groups_.begin());
    groups.push_back(make_group(node.key(), std::move(node.mapped())));
  }
  std::vector<LinkCandidate*> candidates;
  for (LinkGroup& group : groups) {
    for (LinkCandidate& candidate : group.candidates) {
      if (candidate.identity) candidates.push_back(&candidate);
      // Another program's link has advanced the change time.
      if (candidate.may_be_replaced && candidate.link_count > candidate.names.size()) candidate.require_comparison();
    }
  }
  std::ranges::sort(candidates, {}, &LinkCandidate::identity);
  for (size_t index = 1; index < candidates.size(); ++index) {
    if (candidates[index - 1]->identity != candidates[index]->identity) continue;
    for (LinkCandidate* candidate : {candidates[index - 1], candidates[index]}) {
      candidate->is_contested = true;
      candidate->require_comparison();
    }
  }
  return groups;
}

LinkGroup LinkGroupTable::make_group(const FileIdentity& source_identity, PendingGroup pending) {
  LinkGroup group{source_identity, pending.name_count};
  group.candidates.reserve(pending.candidates.size());
  for (auto& [identity, candidate] : pending.candidates) group.candidates.push_back(std::move(candidate));
  std::ranges::sort(group.candidates, std::greater(), get_priority);
  if (std::ranges::count_if(group.candidates, is_eligible) > 1)
    std::ranges::for_each(group.candidates, &LinkCandidate::require_comparison);
  return group;
}

std::vector<size_t> reject_duplicate_candidates(std::vector<LinkGroup>& groups) {
  std::map<FileIdentity, size_t> owner_indexes;
  std::vector<size_t> rejected_indexes;
  for (size_t index = 0; index < groups.size(); ++index) {
    const LinkCandidate* candidate = groups[index].find_candidate();
    if (candidate == nullptr || !candidate->is_contested) continue;
    HLFS_CHECK(candidate->state == LinkCandidate::State::kUsable, "group {} has an unexamined candidate", index);
    const auto [owner, is_first] = owner_indexes.emplace(candidate->identity.value(), index);
    if (is_first) continue;
    const bool is_preferred = get_priority(*candidate) > get_priority(*groups[owner->second].find_candidate());
    rejected_indexes.push_back(is_preferred ? std::exchange(owner->second, index) : index);
    groups[rejected_indexes.back()].find_candidate()->state = LinkCandidate::State::kRejected;
  }
  return rejected_indexes;
}

}  // namespace hlfs
