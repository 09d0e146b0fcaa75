#include "fuse/caller/thread_history.h"

#include <algorithm>
#include <utility>

namespace hlfs {
namespace {

// A rename sends the lookup of its target directly after the reply for its source.
constexpr Duration kAnonymousLookupTimeout = 1s;
constexpr size_t kMaximumAnonymousLookupCount = 256;
// A link's source, the MAXSYMLINKS symbolic links in the path of its target, and the target.
constexpr size_t kMaximumSymlinkCount = 42;
constexpr size_t kMaximumLinkSourceCount = 256;
constexpr size_t kMaximumStateCount = 1 << 13;

}  // namespace

void RecentLookups::record_lookup(NodeId parent_id, std::string_view name, NodeId node_id) {
  if (find_lookup(parent_id, name) != lookups_.data()) std::swap(lookups_[0], lookups_[1]);
  lookups_[0] = {parent_id, std::string(name), node_id};
}

const RecentLookups::Lookup& RecentLookups::get_previous_lookup(NodeId parent_id, std::string_view name) const {
  return lookups_[find_lookup(parent_id, name) == lookups_.data() ? 1 : 0];
}

const RecentLookups::Lookup* RecentLookups::find_lookup(NodeId parent_id, std::string_view name) const {
  for (const Lookup& lookup : lookups_) {
    if (lookup.parent_id == parent_id && lookup.name == name) return &lookup;
  }
  return nullptr;
}

void ThreadState::record_file(ResolvedFile file, bool is_symlink) {
  if (!is_symlink) {
    previous_file = std::exchange(resolved_file, std::move(file));
    return;
  }
  std::erase(resolved_symlinks, file);
  if (resolved_symlinks.size() == kMaximumSymlinkCount) resolved_symlinks.erase(resolved_symlinks.begin());
  resolved_symlinks.push_back(std::move(file));
}

std::vector<EntryName> ThreadState::find_resolved_names(NodeId node_id, const EntryName& excluded_name) const {
  const auto is_match = [&](const ResolvedFile& file) { return file.node_id == node_id && file.name != excluded_name; };
  // The revalidation of a link's target may have found a file that the lookup after it no longer found.
  for (const ResolvedFile* file : {&resolved_file, &previous_file}) {
    if (is_match(*file)) return {file->name};
  }
  std::vector<EntryName> names;
  for (const ResolvedFile& symlink : resolved_symlinks) {
    if (is_match(symlink)) names.push_back(symlink.name);
  }
  return names;
}

ThreadState& ThreadHistory::get_state(uint32_t thread_id) {
  if (thread_id == 0) return states_[0] = {};
  if (const auto found = states_.find(thread_id); found != states_.end()) return found->second;
  auto older = older_states_.extract(thread_id);
  if (states_.size() >= kMaximumStateCount) older_states_ = std::exchange(states_, {});
  return older ? states_.insert(std::move(older)).position->second : states_[thread_id];
}

RecentLookups& ThreadHistory::get_recent_lookups(uint32_t thread_id) {
  return thread_id == 0 ? shared_lookups_ : get_state(thread_id).recent_lookups;
}

ThreadState ThreadHistory::take_state(uint32_t thread_id, FileId file_id) {
  if (thread_id == 0) {
    shared_lookups_ = {};
    const auto lookup = std::ranges::find(anonymous_lookups_, file_id, &AnonymousLookup::file_id);
    if (lookup != anonymous_lookups_.end()) anonymous_lookups_.erase(lookup);
  }
  return std::exchange(get_state(thread_id), {});
}

void ThreadHistory::record_link_source(uint32_t thread_id, LinkSource source) {
  std::erase_if(link_sources_, [thread_id](const auto& element) { return element.second == thread_id; });
  if (link_sources_.size() == kMaximumLinkSourceCount) link_sources_.pop_back();
  link_sources_.emplace_front(source.file_id, thread_id);
  get_state(thread_id).link_source = std::move(source);
}

std::vector<std::pair<uint32_t, SystemCall>> ThreadHistory::list_linking_threads(FileId file_id) {
  std::vector<std::pair<uint32_t, SystemCall>> threads;
  for (const auto& [source_id, thread_id] : link_sources_) {
    if (source_id != file_id) continue;
    if (const std::optional<LinkSource>& source = get_state(thread_id).link_source)
      threads.emplace_back(thread_id, source->call);
  }
  return threads;
}

void ThreadHistory::record_directory_lock(NodeId parent_id) {
  std::erase_if(anonymous_lookups_,
                [parent_id](const AnonymousLookup& lookup) { return lookup.parent_id == parent_id; });
}

void ThreadHistory::record_anonymous_lookup(FileId file_id, NodeId parent_id, EntryName name, Instant now) {
  if (anonymous_lookups_.size() == kMaximumAnonymousLookupCount) anonymous_lookups_.pop_back();
  anonymous_lookups_.push_front({file_id, parent_id, std::move(name), now + kAnonymousLookupTimeout});
}

std::optional<EntryName> ThreadHistory::find_anonymous_lookup(FileId file_id, const EntryName& excluded_name,
                                                              Instant now) const {
  for (const AnonymousLookup& lookup : anonymous_lookups_) {
    if (lookup.file_id == file_id && lookup.name != excluded_name && now < lookup.expiry) return lookup.name;
  }
  return std::nullopt;
}

void ThreadHistory::remove_anonymous_lookups(FileId file_id) {
  std::erase_if(anonymous_lookups_, [file_id](const AnonymousLookup& lookup) { return lookup.file_id == file_id; });
}

}  // namespace hlfs
