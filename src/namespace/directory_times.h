#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <set>

#include "shard/request.h"

namespace hlfs {

// Sends the time of each directory's latest entry change on this shard to the directory's home, with one request for
// all directories of a home.
//
// The passes follow Shard::directories_with_new_time. The rows of Queue::kUnpublishedTime only let the next leader
// resume, so a row stays until its directory has been unchanged for a while, instead of being rewritten per change.
class TimePublisher {
 public:
  explicit TimePublisher(Shard& shard);

 private:
  struct Publication {
    Timestamp modified_time;
    bool is_recent = true;  // No call of dequeue_unchanged_directories() has passed it.
  };

  Task<> run_passes();
  void start_requests();
  void dequeue_unchanged_directories();
  Task<> publish_times(ShardId home, proto::PublishTimes times, LogIndex dependency);

  Shard& shard_;
  std::set<ShardId> busy_homes_;
  boost::unordered_flat_map<FileId, Publication> publications_;
  TaskScope tasks_;
};

Status handle_publish_times(Shard& shard, Request& request);

}  // namespace hlfs
