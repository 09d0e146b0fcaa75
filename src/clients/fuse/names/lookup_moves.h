// A lookup that returns a held directory node under another parent makes the kernel move its entry, so that no second
// node is needed. __d_unalias only tries its locks, and the kernel repeats the call after a failure. The thread's next
// request shows the outcome. See journal/bugs/getcwd-in-a-second-node.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "fuse/nodes/node_references.h"

namespace hlfs {

class LookupMoves {
 public:
  LookupMoves(Runtime& runtime, NodeTable& nodes, NodeReferences& references)
      : runtime_(runtime), nodes_(nodes), references_(references) {}

  // False during a move, and while the kernel may repeat the call of a failed one.
  bool may_start_move() const { return runtime_.get_time() >= next_move_time_; }
  // Precedes the reply with `node`. Requires that the thread's next request is for `node` only if the move succeeds.
  void start_move(uint32_t thread_id, const Node& node, NodeId parent_id, std::string name);
  void observe_request(uint32_t thread_id, const Node& node);
  // For a lookup that has found a directory. Waits until the node table has the outcome of its move.
  Task<> wait_for_move(FileId directory_id);

 private:
  struct Move {
    uint32_t thread_id = 0;
    NodeId node_id = 0;
    FileId directory_id;
    EntryName former_name;
    NodeId parent_id = 0;
    std::string name;
  };

  Runtime& runtime_;
  NodeTable& nodes_;
  NodeReferences& references_;
  std::optional<Move> move_;
  Instant next_move_time_;
  Notifier move_finished_;
};

}  // namespace hlfs
