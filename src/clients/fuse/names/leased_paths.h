// Answers the requests of a path resolution from directory leases, and has a server confirm these before the system
// call returns. The kernel sends a GETATTR for the search permission and then a LOOKUP for each component.
//
// A lease may answer a request only if the same call is certain to send another one, which then carries the check.
// If the leases were outdated, that request fails with ESTALE, and the kernel resolves the path again. See
// journal/stopped-client-clocks.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/client.h"
#include "fuse/caller/caller.h"
#include "fuse/caller/path_arguments.h"
#include "fuse/caller/process_inspector.h"
#include "fuse/caller/refused_calls.h"
#include "fuse/names/early_target_lookup.h"
#include "fuse/names/lease_prefetcher.h"
#include "fuse/names/path_monitor.h"
#include "fuse/names/path_step.h"
#include "fuse/names/rename_operands.h"
#include "fuse/names/rename_parents.h"

namespace hlfs {

class LeasedPaths {
 public:
  // A file whose permissions the kernel checks with the next request of `call`, in may_open or may_linkat.
  struct CheckedFile {
    SystemCall call;
    Attributes attributes;
    uint64_t removal_count = 0;  // NodeTable::get_removal_count() before the request for `attributes`.
  };

  LeasedPaths(Client& client, NodeTable& nodes, PathMonitor& monitor, ProcessInspector& processes,
              const RefusedCalls& refused_calls)
      : client_(client), nodes_(nodes), monitor_(monitor), processes_(processes), refused_calls_(refused_calls) {}

  // Serves a LOOKUP.
  Task<Result<Attributes>> lookup(uint32_t thread_id, const Node& parent, EntryName name, LookupOptions options);
  // Serves the GETATTR of a directory. One precedes each "..", so this fails if the kernel may follow a former parent.
  Task<Result<Attributes>> get_directory_attributes(const Caller& caller, Node& directory);
  // Precedes the reply to READLINK.
  void follow_symlink(uint32_t thread_id, const Node& symlink);
  // Precedes the reply to CREATE.
  void expect_permission_check(uint32_t thread_id, CheckedFile file);
  // For the GETATTR of a file: returns what the thread's current call knows of it, if this is that check.
  Task<std::optional<Attributes>> take_checked_file(uint32_t thread_id, FileId file_id);
  // Must precede the change of a name. Its lookup has confirmed the path, or has left the refusal to this.
  Status admit_change(uint32_t thread_id);

  // Both describe the system call of the thread's latest lookup. The paths are empty if they are unreadable.
  SystemCall get_call(uint32_t thread_id);
  Task<std::vector<std::string>> read_call_paths(uint32_t thread_id);
  // Whether the thread's latest lookup is certain to be that of the target of a link.
  bool has_found_link_target(uint32_t thread_id);
  // Returns the mode and owner with which the kernel has checked the thread's current request, if they are known.
  std::optional<Attributes> find_confirmed_directory(uint32_t thread_id, FileId directory_id);
  // Returns the result of the lookup with which the thread's current stat or open has found this file, if any.
  // `is_last_request` tells whether an open ends with this request.
  Task<std::optional<Attributes>> take_resolved_file(uint32_t thread_id, FileId file_id, bool is_last_request);

 private:
  // The path resolutions of one thread's latest system call.
  struct Walk {
    // Discards what only the thread's next request could have used.
    void begin_request();
    void add_confirmed_directory(Attributes directory);
    // These require `paths`, and include the targets of symbolic links.
    std::vector<std::string> list_all_paths() const;
    Occurrences count_occurrences(std::string_view name) const;
    bool may_follow_parent() const;
    bool ends_in_procfs_link() const;

    SystemCall call;
    std::optional<std::vector<std::string>> paths;  // Once they have been read.
    bool has_all_paths = false;
    std::vector<std::string> symlink_targets;
    std::set<NodeId> symlink_directory_ids;
    LeaseUse use;
    std::vector<PathStep> steps;            // Not confirmed yet.
    FileId found_directory_id;              // If the latest request was a lookup of a directory.
    FileId searched_directory_id;           // If the call's next lookup, if any, is in this directory.
    std::vector<std::string> walked_names;  // Of the consecutive lookups that have led there.
    std::vector<Attributes> confirmed_directories;
    std::optional<Attributes> resolved_file;
    std::optional<CheckedFile> checked_file;
    std::optional<CheckedFile> link_source;  // Of the link that has sent `target_lookup`.
    FileId found_symlink_id;                 // If the latest request was its lookup.
    std::vector<NodeId> descent_ids;         // The directories that the consecutive lookups have searched.
    size_t pending_search_count = 0;         // This many of those are searched next, from the last one upward.
    std::shared_ptr<EarlyTargetLookup> target_lookup;  // Only leases have answered a request since it was sent.
    bool is_repetition = false;  // The kernel repeats a call only once, so no step may remain unconfirmed.
    RenameParents rename_parents;
    std::shared_ptr<RenameOperands> rename_operands;  // No GETATTR has followed its lookups.
    bool has_found_link_target = false;
    bool may_have_crossed_mount = false;
    bool is_outdated = false;
    bool has_refused_search = false;  // Since is_outdated was set.
    bool refuses_creation = false;
    std::optional<EntryName> refused_name;  // The kernel repeats a revalidation that has failed as a plain lookup.
    bool expects_creation_check = false;    // may_o_create sends a GETATTR between those two.
    Instant request_time;
  };

  Walk* find_walk(uint32_t thread_id);
  std::shared_ptr<Walk> get_walk(uint32_t thread_id);
  // For a request that may be the first one of a call.
  Task<> identify_call(uint32_t thread_id, Walk& walk);
  Task<> read_paths(uint32_t thread_id, Walk& walk);
  // Whether a lookup in the directory `name` is certain to follow its own.
  Task<bool> is_intermediate_name(uint32_t thread_id, Walk& walk, const std::string& name);
  // Whether the lookup of `name` is certain to be the last one of the call's only path.
  Task<bool> ends_with_name(uint32_t thread_id, Walk& walk, const std::string& name);
  // Whether the lookup of `name` is certain to be that of the name which the call creates.
  Task<bool> is_new_name(uint32_t thread_id, Walk& walk, const std::string& name);
  // For a GETATTR that follows no lookup of `directory`: whether it checks the permission for a lookup in it.
  Task<bool> is_search_check(uint32_t thread_id, Walk& walk, const Node& directory);
  // Returns the directories at which the paths enter the mount, or nothing if one is unknown.
  Task<std::optional<std::set<NodeId>>> find_start_ids(uint32_t thread_id, const Walk& walk);
  bool is_start_directory(uint32_t thread_id, const Walk& walk, NodeId node_id);
  // Whether walk.target_lookup, which it resets, has found `name` missing and has confirmed walk.steps.
  Task<bool> is_missing_target(uint32_t thread_id, Walk& walk, const EntryName& name);
  Task<Result<Attributes>> lookup_with_leases(uint32_t thread_id, Walk& walk, const Node& parent, const EntryName& name,
                                              LookupOptions options);
  // For the GETATTR of `directory` by a rename. Waits for the lookups if the kernel takes its locks next.
  Task<> lookup_rename_operands(Walk& walk, const Node& directory);
  Task<Result<Attributes>> read_confirmed_directory(Walk& walk, FileId directory_id, bool needs_times);
  // Replaces a failed confirmation: asks the servers about each step, and sets walk.is_outdated if one was wrong.
  Task<> verify_steps(Walk& walk);

  Client& client_;
  NodeTable& nodes_;
  PathMonitor& monitor_;
  ProcessInspector& processes_;
  const RefusedCalls& refused_calls_;
  LeasePrefetcher prefetcher_{client_, nodes_};
  boost::unordered_flat_map<uint32_t, std::shared_ptr<Walk>> walks_;  // By thread id.
  Instant next_cleanup_time_;
};

}  // namespace hlfs
