#pragma once

#include <boost/unordered_map.hpp>
#include <functional>
#include <optional>

#include "common/check.h"
#include "common/ids.h"
#include "proto/shard.pb.h"
#include "shard/shard.h"

namespace hlfs {

struct ActiveMove {
  proto::MigrationState state = proto::MIGRATION_STATE_MISPLACED;
  std::optional<ShardId> destination;
  std::function<bool()> delays_writes;  // Set while the file changes faster than it is copied.
};

// The files that are moving from this shard to another. A file has at most one move.
class ActiveMoves {
 public:
  // The file counts as moving until the guard is destroyed.
  ScopeGuard register_move(FileId file_id) {
    const bool is_new = moves_.try_emplace(file_id).second;
    HLFS_CHECK(is_new, "file_id={} is already moving", file_id);
    return ScopeGuard([this, file_id] {
      moves_.erase(file_id);
      report_progress();
    });
  }

  // Returns null if the file may be written now.
  Notifier* find_write_delay(FileId file_id) {
    const auto move = moves_.find(file_id);
    return move != moves_.end() && move->second.delays_writes && move->second.delays_writes() ? &progressed_ : nullptr;
  }
  void report_progress() { progressed_.notify_all(); }

  bool contains(FileId file_id) const { return moves_.contains(file_id); }
  ActiveMove& get_move(FileId file_id) { return moves_.at(file_id); }
  size_t size() const { return moves_.size(); }

 private:
  boost::unordered_map<FileId, ActiveMove> moves_;
  Notifier progressed_;
};

}  // namespace hlfs
