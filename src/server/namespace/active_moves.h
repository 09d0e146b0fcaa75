#pragma once

#include <boost/unordered_map.hpp>
#include <optional>

#include "common/check.h"
#include "common/ids.h"
#include "proto/shard.pb.h"
#include "shard/shard.h"

namespace hlfs {

struct ActiveMove {
  proto::MigrationState state = proto::MIGRATION_STATE_MISPLACED;
  std::optional<ShardId> destination;
};

// The files that are moving from this shard to another. A file has at most one move.
class ActiveMoves {
 public:
  // The file counts as moving until the guard is destroyed.
  ScopeGuard register_move(FileId file_id) {
    const bool is_new = moves_.try_emplace(file_id).second;
    HLFS_CHECK(is_new, "file_id={} is already moving", file_id);
    return ScopeGuard([this, file_id] { moves_.erase(file_id); });
  }

  bool contains(FileId file_id) const { return moves_.contains(file_id); }
  ActiveMove& get_move(FileId file_id) { return moves_.at(file_id); }
  size_t size() const { return moves_.size(); }

 private:
  boost::unordered_map<FileId, ActiveMove> moves_;
};

}  // namespace hlfs
