#pragma once

#include <atomic>
#include <map>

#include "common/ids.h"
#include "common/time.h"
#include "google/protobuf/repeated_field.h"

namespace hlfs {

// The servers that the requests of this process avoid. A slow server announces itself to the other members of its
// groups, which name it in their replies. These are only hints. All partitions of a server share one object.
class SlowServers {
 public:
  using ServerIds = google::protobuf::RepeatedField<uint32_t>;

  // An announcement is repeated each second.
  void record_announcement(ServerId server, Instant now);
  // Adds the servers whose own announcements are current. A report is never forwarded, so it cannot circulate.
  void add_announced_servers(ServerIds& servers, Instant now) const;
  // For a server that a reply has named, or that has left a request unanswered until another one became the leader.
  void record_report(ServerId server, Instant now);

  // Returns the time until which `server` is or was avoided, or Instant::min() if it has not been for a minute.
  Instant get_expiry(ServerId server, Instant now) const;
  bool is_slow(ServerId server, Instant now) const { return now < get_expiry(server, now); }

 private:
  struct Expiries {
    Instant announcement = Instant::min();
    Instant report = Instant::min();
  };

  std::map<ServerId, Expiries> expiries_;
  std::atomic<Instant> latest_expiry_ = Instant::min();  // Read without the lock.
};

}  // namespace hlfs
