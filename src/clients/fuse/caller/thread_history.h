// What the earlier requests of each thread's current system call have established.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "fuse/caller/system_call.h"
#include "fuse/nodes/node_table.h"

namespace hlfs {

// The results of a thread's lookups of its last two names, which are the operands of a following RENAME or RMDIR.
class RecentLookups {
 public:
  struct Lookup {
    NodeId parent_id = 0;
    std::string name;
    NodeId node_id = 0;  // 0 if the name was missing.
  };

  void record_lookup(NodeId parent_id, std::string_view name, NodeId node_id);
  const Lookup& get_latest_lookup() const { return lookups_[0]; }
  // Returns the latest lookup of another name. A failed revalidation makes the kernel look up one name twice.
  const Lookup& get_previous_lookup(NodeId parent_id, std::string_view name) const;
  const Lookup* find_lookup(NodeId parent_id, std::string_view name) const;

 private:
  std::array<Lookup, 2> lookups_;  // The latest comes first.
};

struct ResolvedFile {
  bool operator==(const ResolvedFile&) const = default;

  NodeId node_id = 0;
  EntryName name;
};

// The lookups of the operands of a rename. A failed revalidation makes the kernel repeat either one.
struct RenameLookups {
  SystemCall call;
  std::vector<std::string> paths;  // The arguments of the call, if they are readable.
  EntryName source;
  FileId source_id;
  Timestamp source_change_time = 0;
  bool is_source_directory = false;
  std::optional<EntryName> target;
};

// The file that a link, or an unknown call, has resolved.
struct LinkSource {
  SystemCall call;
  EntryName name;
  FileId file_id;
  bool has_refused_target = false;  // The next GETATTR then resets it.
  bool precedes_search = false;     // A GETATTR has followed, so the next lookup belongs to another path.
  bool is_target = false;           // Such a lookup had this name too.
};

struct ThreadState {
  void record_file(ResolvedFile file, bool is_symlink);
  // Returns the distinct names, other than `excluded_name`, under which the thread has recently found the node.
  std::vector<EntryName> find_resolved_names(NodeId node_id, const EntryName& excluded_name) const;

  std::optional<RenameLookups> rename_lookups;  // Any other lookup or a GETATTR resets it.
  std::optional<LinkSource> link_source;        // It outlasts a call that ends in the kernel.
  RecentLookups recent_lookups;
  ResolvedFile resolved_file;  // Of the latest lookup that found neither a directory nor a symbolic link.
  ResolvedFile previous_file;  // Of the one before it.
  std::vector<ResolvedFile> resolved_symlinks;  // The latest comes last.
};

// A state lasts until thousands of other threads have sent requests, so an empty one must be safe.
class ThreadHistory {
 public:
  // The reference is valid until the next suspension. The state of thread id 0 is always empty.
  ThreadState& get_state(uint32_t thread_id);
  // All callers with thread id 0 share these lookups.
  RecentLookups& get_recent_lookups(uint32_t thread_id);
  // For a request that ends the path resolution of a system call, at `file_id` if that is known.
  ThreadState take_state(uint32_t thread_id, FileId file_id = {});

  void record_link_source(uint32_t thread_id, LinkSource source);
  // Returns the threads whose link_source is this file, with their calls.
  std::vector<std::pair<uint32_t, SystemCall>> list_linking_threads(FileId file_id);

  // The lookups of files by callers with thread id 0 whose system calls may still be resolving paths.
  void record_anonymous_lookup(FileId file_id, NodeId parent_id, EntryName name, Instant now);
  std::optional<EntryName> find_anonymous_lookup(FileId file_id, const EntryName& excluded_name, Instant now) const;
  void remove_anonymous_lookups(FileId file_id);
  // For a request that holds the lock of the directory `parent_id`. A rename holds it from the lookup of its source on,
  // so no earlier lookup in that directory belongs to a running one.
  void record_directory_lock(NodeId parent_id);

 private:
  struct AnonymousLookup {
    FileId file_id;
    NodeId parent_id = 0;
    EntryName name;
    Instant expiry;
  };

  // By thread id. A full states_ replaces older_states_.
  std::unordered_map<uint32_t, ThreadState> states_;
  std::unordered_map<uint32_t, ThreadState> older_states_;
  std::deque<std::pair<FileId, uint32_t>> link_sources_;  // With their thread ids. The latest comes first.
  RecentLookups shared_lookups_;
  std::deque<AnonymousLookup> anonymous_lookups_;  // The latest comes first.
};

}  // namespace hlfs
