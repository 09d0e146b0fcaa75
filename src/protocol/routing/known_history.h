#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>

#include "common/ids.h"
#include "common/result.h"
#include "proto/shard.pb.h"
#include "runtime/runtime.h"

namespace hlfs {

// The latest state that a client has seen of each shard. If a shard loses it, the client's caches and open files no
// longer describe the cluster. See server/shard/shard_history.h.
class KnownHistory {
 public:
  void set_known_position(proto::ShardRequest& request) const;
  void record_reply(const proto::ShardReply& reply);
  void record_restore();
  // Fails permanently once a shard has reported such a loss, or after record_restore().
  const Status& get_status() const { return status_; }
  // Returns a random shard that has replied.
  std::optional<ShardId> select_shard(Runtime& runtime) const;

 private:
  boost::container::flat_map<ShardId, proto::HistoryPosition> positions_;
  Status status_;
};

}  // namespace hlfs
