// What the earlier requests of each thread's current system call have established.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fuse/node_table.h"
#include "fuse/system_call.h"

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
  NodeId node_id = 0;
  EntryName name;
  Attributes attributes;
};

struct ResolvedDirectory {
  FileId file_id;
  uint32_t mode = 0;
  uint32_t user_id = 0;
  uint32_t group_id = 0;
};

// A revalidation that RequestGuard could not refuse.
struct DeferredRefusal {
  NodeId parent_id = 0;
  NodeId child_id = 0;
  SystemCall call;
};

struct ThreadState {
  uint32_t thread_id = 0;
  RecentLookups recent_lookups;
  ResolvedFile resolved_file;            // Of the latest lookup that found neither a directory nor a symbolic link.
  ResolvedFile previous_file;            // Of the one before it.
  ResolvedDirectory resolved_directory;  // Of the latest lookup that found a directory.
  NodeId parent_link_directory_id = 0;   // Contains the latest symbolic link whose target has "..".
  std::optional<DeferredRefusal> deferred_refusal;
};

// A direct-mapped table: a collision resets the state, so an empty state must always be safe.
class ThreadHistory {
 public:
  // The reference is valid until the next suspension. The state of thread id 0 is always empty.
  ThreadState& get_state(uint32_t thread_id);
  // All callers with thread id 0 share these lookups.
  RecentLookups& get_recent_lookups(uint32_t thread_id);
  // For a request that ends the path resolution of a system call, at `file_id` if that is known.
  ThreadState take_state(uint32_t thread_id, FileId file_id = {});

  // The lookups of files by callers with thread id 0 whose system calls may still be resolving paths.
  void record_anonymous_lookup(FileId file_id, EntryName name, Instant now);
  std::optional<EntryName> find_anonymous_lookup(FileId file_id, const EntryName& excluded_name, Instant now) const;
  void remove_anonymous_lookups(FileId file_id);

 private:
  struct AnonymousLookup {
    FileId file_id;
    EntryName name;
    Instant expiry;
  };

  std::vector<std::unique_ptr<ThreadState>> states_{1 << 14};
  RecentLookups shared_lookups_;
  std::deque<AnonymousLookup> anonymous_lookups_;  // The latest comes first.
};

}  // namespace hlfs
