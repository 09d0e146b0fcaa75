#include "fuse/names/lookup_moves.h"

namespace hlfs {
namespace {

constexpr Duration kMoveTimeout = 1s;
constexpr Duration kRepetitionTimeout = 60s;

}  // namespace

void LookupMoves::start_move(uint32_t thread_id, const Node& node, NodeId parent_id, std::string name) {
  move_ = {thread_id, node.id, node.file_id, node.name, parent_id, std::move(name)};
  next_move_time_ = runtime_.get_time() + kRepetitionTimeout;
}

void LookupMoves::observe_request(uint32_t thread_id, const Node& node) {
  if (!move_ || move_->thread_id != thread_id) return;
  const Move move = *std::exchange(move_, {});
  if (node.id == move.node_id) {
    next_move_time_ = {};
    Node& moved = nodes_.get_node(move.node_id);
    if (const Node* parent = nodes_.find_node(move.parent_id); parent != nullptr && moved.name == move.former_name) {
      nodes_.move_entry(moved, moved.parent_id, move.former_name.name, *parent, move.name);
      references_.observe_move(moved);
    }
  }
  move_finished_.notify_all();
}

// Without an outcome, the node keeps its former name until the PathMonitor has repaired it.
Task<> LookupMoves::wait_for_move(FileId directory_id) {
  if (!move_ || move_->directory_id != directory_id) co_return;
  if (!co_await wait_with_timeout(runtime_, move_finished_, kMoveTimeout)) move_.reset();
}

}  // namespace hlfs
