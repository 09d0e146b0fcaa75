// Answers the lookups of a path from directory leases, and has a server confirm these before the system call returns.
//
// A lease may answer a lookup only if the same call is certain to send another request, which then carries the check.
// If the leases were outdated, that request fails with ESTALE, and the kernel resolves the path again. See
// journal/stopped-client-clocks.md.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/client.h"
#include "fuse/caller.h"
#include "fuse/lease_prefetcher.h"
#include "fuse/operand_predictor.h"
#include "fuse/path_monitor.h"
#include "fuse/process_inspector.h"
#include "fuse/refused_calls.h"

namespace hlfs {

// Whether LeasedPaths::lookup has returned `file` from the node table. Only its id and type are meaningful then.
inline bool is_predicted_file(const Attributes& file) { return file.change_time() == 0; }

class LeasedPaths {
 public:
  LeasedPaths(Client& client, NodeTable& nodes, PathMonitor& monitor, ProcessInspector& processes,
              const RefusedCalls& refused_calls, OperandPredictor& predictor)
      : client_(client),
        nodes_(nodes),
        monitor_(monitor),
        processes_(processes),
        refused_calls_(refused_calls),
        predictor_(predictor) {}

  // Serves a LOOKUP, with the check of the search permission.
  Task<Result<Attributes>> lookup(const Caller& caller, const Node& parent, EntryName name, LookupOptions options);
  // Must precede any other request on a directory, unless a lookup in that directory always does.
  Task<Status> confirm_path(uint32_t thread_id, const Node& directory);
  // Must precede the creation of a name.
  Status check_creation(uint32_t thread_id);
  // Whether the source of the thread's current change is a predicted file other than a directory.
  bool has_predicted_file(uint32_t thread_id);
  // After a lookup: SystemCall::may_hold_without_handle for the thread's call.
  bool may_hold_without_handle(uint32_t thread_id);
  // Every change of a name is sent through this. Calls `change` with a LeaseUse* that it must confirm, and again if
  // that has failed without a cause. Fails with kLeaseUnconfirmed, which is ESTALE, if the path was outdated.
  template <class Change>
  std::invoke_result_t<Change, LeaseUse*> send_change(uint32_t thread_id, Change change) {
    const std::shared_ptr<Walk> walk = get_walk(thread_id);
    walk->operands = {};
    walk->is_repetition = false;
    while (true) {
      auto result = co_await change(&walk->use);
      // The kernel must not repeat a change that may have taken effect.
      if (has_error(result, ErrorCode::kOutcomeUnknown) || has_error(result, ErrorCode::kUnreachable)) walk->use = {};
      const bool is_unconfirmed = has_error(result, ErrorCode::kLeaseUnconfirmed);
      HLFS_CO_TRY(co_await finish_walk(*walk, is_unconfirmed));
      if (!is_unconfirmed) co_return result;
    }
  }

  // Returns the mode and owner that the latest lookup or confirm_path has confirmed, if any.
  std::optional<Attributes> find_confirmed_directory(uint32_t thread_id, FileId directory_id);
  // Returns the result of the lookup with which the thread's current stat or open has found this file, if any.
  // `is_last_request` tells whether an open ends with this request.
  Task<std::optional<Attributes>> take_resolved_file(uint32_t thread_id, FileId file_id, bool is_last_request);
  // For default_permissions: returns the attributes of a directory that the thread is passing through, if they permit
  // it.
  Task<std::optional<Attributes>> find_traversed_directory(uint32_t thread_id, FileId directory_id);
  // After confirm_path: whether the thread's call may return the times of the directory.
  bool may_read_times(uint32_t thread_id);

 private:
  // What a lease has told the kernel.
  struct Step {
    Step(EntryName entry_name, const Attributes& directory);
    bool matches(const Attributes& directory) const;
    bool operator==(const Step&) const = default;

    EntryName name;  // Empty if only the mode and the owner were used.
    FileId directory_id;
    uint32_t mode;
    uint32_t user_id;
    uint32_t group_id;
  };

  // The path resolutions of one thread's latest system call.
  struct Walk {
    void add_confirmed_directory(Attributes directory);

    SystemCall call;
    std::optional<std::vector<std::string>> paths;  // Once they have been read.
    std::vector<std::string> symlink_targets;
    std::vector<NodeReference> start_directories;
    LeaseUse use;
    std::vector<Step> steps;                   // Not confirmed yet.
    std::optional<Attributes> last_directory;  // If the latest request was a lookup that its lease answered.
    std::vector<std::string> leased_names;     // Of the consecutive lookups that have led to last_directory.
    std::vector<Attributes> confirmed_directories;
    std::optional<Attributes> resolved_file;
    ResolvedOperands operands;
    std::vector<Step> target_steps;  // To the target of a link. The lookup of the source has confirmed them.
    bool is_at_last_parent = false;  // last_directory may be the parent of a path's last component.
    bool is_outdated = false;
    bool is_repetition = false;  // Since an ESTALE, until the next change.
    bool refuses_creation = false;
    std::optional<EntryName> refused_name;  // The kernel repeats a revalidation that has failed as a plain lookup.
    Instant request_time;
  };

  Walk* find_walk(uint32_t thread_id);
  std::shared_ptr<Walk> get_walk(uint32_t thread_id);
  // Returns the walk that a request on `directory` belongs to.
  Task<std::shared_ptr<Walk>> continue_walk(uint32_t thread_id, const Node& directory);
  // Whether the thread's current call has just resolved the directory from its lease.
  Task<bool> is_passing_through(uint32_t thread_id, const Walk& walk, FileId directory_id);
  Task<> add_parent_steps(Walk& walk, NodeId start_id, const Node& directory);
  // Whether the call sends another request if `name` is a directory.
  Task<bool> continues_after(const Caller& caller, Walk& walk, const std::string& name);
  // Whether the lookup of `name` is certain to be the last one of the call's only path.
  Task<bool> ends_with_name(uint32_t thread_id, Walk& walk, const std::string& name);
  // Whether the paths have `name` once and no "..". A repetition then begins with another lookup than a refused one.
  Task<bool> is_unique_component(uint32_t thread_id, Walk& walk, const std::string& name);
  Task<> read_paths(uint32_t thread_id, Walk& walk);
  // Whether the lookup of `name` is certain to be that of the name which the call creates.
  Task<bool> is_new_name(uint32_t thread_id, Walk& walk, const std::string& name);
  Task<Result<Attributes>> lookup_with_leases(const Caller& caller, Walk& walk, const EntryName& name,
                                              LookupOptions options);
  // Both add the lease to walk.steps, or return null. The first uses only the mode and the owner.
  const DirectoryLease* add_step(Walk& walk, FileId directory_id);
  const DirectoryLease* add_step(Walk& walk, const EntryName& name);
  Task<OperandPrediction> predict_operand(const Caller& caller, Walk& walk, const std::string& name);
  // Returns nothing if a server must answer the lookup.
  std::optional<Result<Attributes>> apply_prediction(Walk& walk, const EntryName& name,
                                                     const OperandPrediction& prediction);
  Task<Status> authorize_search_at_server(const Caller& caller, FileId directory_id, LeaseUse* use);
  // Replaces a failed confirmation: asks the servers about each step, and sets walk.is_outdated if one was wrong.
  Task<> verify_steps(Walk& walk);
  // Confirms the remaining steps, unless `has_failed_check`, or verifies them. Fails if one was outdated.
  Task<Status> finish_walk(Walk& walk, bool has_failed_check);

  Client& client_;
  NodeTable& nodes_;
  PathMonitor& monitor_;
  ProcessInspector& processes_;
  const RefusedCalls& refused_calls_;
  OperandPredictor& predictor_;
  LeasePrefetcher prefetcher_{client_, nodes_};
  boost::unordered_flat_map<uint32_t, std::shared_ptr<Walk>> walks_;  // By thread id.
  Instant next_cleanup_time_;
};

}  // namespace hlfs
