#pragma once

#include "shard/queue_worker.h"
#include "shard/request.h"

namespace hlfs {

// Sends the time of each directory's latest entry change on this shard to the directory's home.
class TimePublisher {
 public:
  explicit TimePublisher(Shard& shard);

 private:
  Task<Status> publish_time(FileId directory_id);

  Shard& shard_;
  Semaphore concurrency_{256};
  QueueWorker worker_;
};

Task<Status> handle_publish_time(Shard& shard, Request& request);

}  // namespace hlfs
