// Checks at each deletion of a blob file that three other servers have an intact, durable copy, unless the file is
// corrupt or its blob is unreferenced. It reads the drives, and uses nothing that the servers believe about them.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/simulated_cluster.h"

namespace hlfs {

// Needs a cluster of at least three servers. Destroy it before a restore, which references deleted blobs again.
class DeletionChecker {
 public:
  explicit DeletionChecker(SimulatedCluster& cluster);
  DeletionChecker(const DeletionChecker&) = delete;
  DeletionChecker& operator=(const DeletionChecker&) = delete;
  ~DeletionChecker();

  // Call before a fault damages the drives of a server. Its copies count for a while longer, since a move to another
  // server or drive may just have verified them.
  void record_damage(size_t server_index);
  // Names the first deletion of a referenced blob that has left too few copies.
  Status get_status() const { return status_; }
  // Returns the servers with an intact, durable copy of the blob file `path`.
  std::vector<size_t> list_copies(const std::string& path);

 private:
  // A deletion that has left too few copies. It is a violation if a later leader still has the row.
  struct Deletion {
    ShardId shard;
    proto::BlobId id;
    Instant time;
    LogIndex last_index = 0;  // Of all running replicas at `time`.
    std::string description;
  };
  struct DamagedCopy {
    size_t server_index = 0;
    const SimulatedDrive* drive = nullptr;
    Instant time;
  };

  std::vector<SimulatedDrive*> list_drives(size_t server_index);
  std::vector<ReplicaHost*> list_hosts();
  void handle_removal(size_t server_index, const SimulatedDrive& drive, const std::string& path);
  // Returns false if no leader can decide yet.
  bool judge_deletion(const Deletion& deletion);
  Task<> poll_cluster();

  SimulatedCluster& cluster_;
  std::vector<Deletion> deletions_;
  std::map<std::string, std::vector<DamagedCopy>> damaged_copies_;  // By path.
  Status status_;
  TaskScope tasks_;
};

}  // namespace hlfs
