#pragma once

#include <set>
#include <vector>

#include "shard/request.h"

namespace hlfs {

// Sends the time of each directory's latest entry change on this shard to the directory's home, with one request for
// all directories of a home.
class TimePublisher {
 public:
  explicit TimePublisher(Shard& shard);

 private:
  Task<> run_passes();
  // Returns false if the queue is empty.
  bool start_requests();
  Task<> publish_times(ShardId home, proto::PublishTimes times, LogIndex dependency);

  Shard& shard_;
  std::set<ShardId> busy_homes_;
  TaskScope tasks_;
};

Status handle_publish_times(Shard& shard, Request& request);

}  // namespace hlfs
