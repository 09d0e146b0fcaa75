#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/result.h"
#include "fuse/caller/caller.h"
#include "fuse/caller/system_call.h"
#include "fuse/nodes/node_table.h"
#include "runtime/runtime.h"

namespace hlfs {

// A request that was answered with ESTALE, after which the kernel repeats the whole system call, once.
struct Refusal {
  enum class Kind : uint8_t { kLookup, kLink, kRemoval };

  Kind kind = Kind::kLookup;
  EntryName name;  // The name that is looked up, created by the link, or removed or replaced.
  // For kLookup, the former ancestors. For kLink, the source, and with `paths` the results of the later lookups.
  std::vector<NodeId> node_ids;
  EntryName source_name;                          // For kLink.
  std::optional<std::vector<std::string>> paths;  // For kLink: the call's arguments, if they are readable.
  SystemCall call;                                // For kLink.
  bool has_outdated_path = false;                 // For kLink: the source's name has not been checked.
  bool may_have_ended = false;                    // For kLink: the kernel may have denied the repetition.
  Instant expiry;
};

// Recognizes the repetition of a refused system call. The callers with thread id 0 share their refusals.
class RefusedCalls {
 public:
  explicit RefusedCalls(Runtime& runtime) : runtime_(runtime) {}

  // Returns the error for the reply.
  Failure add_refusal(uint32_t thread_id, Refusal refusal);
  std::optional<Refusal> take_refusal(uint32_t thread_id, Refusal::Kind kind, const EntryName& name);
  bool has_refusal(uint32_t thread_id) const { return refusals_.contains(thread_id); }
  bool has_refused_lookup(uint32_t thread_id) const;
  // Returns the thread's refusal if it has `paths`, or null. The pointer is valid until the next suspension.
  Refusal* find_readable_link(uint32_t thread_id);
  // For a request that cannot belong to a repetition.
  void remove_refusals(uint32_t thread_id);
  // For each lookup. Removes the refusals of unreadable links whose repetition may end with its result, because a later
  // link of a descriptor could not be told from it. `was_directory` describes the kernel's entry.
  void record_lookup(uint32_t thread_id, const EntryName& name, bool is_found, bool was_directory);
  // For each reply with the mode of `file`, which has `name`. Sets may_have_ended if that mode can deny a repetition.
  void record_permissions(const Caller& caller, const EntryName& name, const Attributes& file);
  // Whether the repetition must resolve `name` to a private node. `node` is the name's current one, or null.
  bool requires_private_node(uint32_t thread_id, const EntryName& name, const Node* node) const;

 private:
  Runtime& runtime_;
  boost::unordered_flat_map<uint32_t, std::vector<Refusal>> refusals_;  // By thread id.
};

}  // namespace hlfs
