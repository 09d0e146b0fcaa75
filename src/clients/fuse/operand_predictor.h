// The kernel looks up the names that a call creates, removes or renames before it sends the change. The server checks
// them again when it executes the change, so the mount answers these lookups with the result that it expects, and saves
// their round trip. The change has that result as its precondition, and carries the check of the path's leases.
//
// A prediction requires that the kernel is certain to send the change, and that no permission depends on the name's
// file. See journal/mutation-round-trips.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "client/client.h"
#include "fuse/caller.h"
#include "fuse/path_arguments.h"

namespace hlfs {

// What one thread's current call has resolved. Reset it whenever a call has certainly ended.
struct ResolvedOperands {
  void record_lookup(NodeLookup lookup);

  std::vector<NodeLookup> lookups;            // Includes the one that is being served.
  std::optional<NodeLookup> linkable_source;  // Its latest result was a file that the caller may link.
  std::optional<NodeLookup> pending_target;   // Of a rename whose source was predicted.
  bool has_predicted_file = false;
};

struct OperandPrediction {
  enum class Kind : uint8_t {
    kUnknown,   // A server must answer the lookup.
    kMissing,   // The name is a new one.
    kExisting,  // The name has the file of the kernel's entry.
  };

  Kind kind = Kind::kUnknown;
  // At the source of a link or rename whose target is expected to be missing: the lookups that are still to come.
  std::vector<NodeLookup> target_lookups;
};

class OperandPredictor {
 public:
  // `predicts_unlinks` requires that LinkCounts::correct_count has an effect.
  OperandPredictor(Client& client, NodeTable& nodes, ProcessInspector& processes, bool predicts_unlinks)
      : client_(client), nodes_(nodes), processes_(processes), predicts_unlinks_(predicts_unlinks) {}

  // Predicts the result of the last of resolved.lookups. The result rests on the leases of the operands' parents, which
  // the caller must use before its next suspension.
  Task<OperandPrediction> predict_operand(const Caller& caller, const SystemCall& call,
                                          const ResolvedOperands& resolved);

 private:
  bool is_changeable(const Caller& caller, NodeId parent_id, bool removes_name);
  bool is_expected_missing(const Caller& caller, const NodeLookup& target, bool may_replace);
  bool is_expected_existing(const Caller& caller, const NodeLookup& source);

  Client& client_;
  NodeTable& nodes_;
  ProcessInspector& processes_;
  bool predicts_unlinks_;
};

}  // namespace hlfs
