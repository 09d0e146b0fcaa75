#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/ids.h"

namespace hlfs {

// The newest placement that the cluster map has given to a replica.
struct RaftPlacement {
  bool is_known = false;
  std::vector<ServerId> members;                    // The first one is the preferred leader.
  std::vector<ServerId> metadata_members;           // A subset of `members`. The others are the blob holders.
  std::vector<ServerId> failed_members;             // The present and leaving members that the map records as failed.
  std::map<ServerId, std::string> failure_domains;  // Of the present and leaving members.
  uint64_t version = 0;
};

}  // namespace hlfs
