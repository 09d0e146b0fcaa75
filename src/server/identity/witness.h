#pragma once

#include <optional>
#include <set>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "routing/map_identity.h"
#include "runtime/network.h"

namespace hlfs {

// A state that a server's write-ahead log has reached durably.
struct LogProgress {
  uint64_t history_id = 0;
  uint64_t log_sequence = 0;

  bool operator==(const LogProgress&) const = default;
};

// A log that a new one has replaced, as after a start with an empty data directory by mistake.
struct ReplacedLog {
  LogProgress progress;
  // The server has taken no part in these groups since, so that log is still current in them. Empty if there is none.
  std::vector<ShardId> current_shards;

  bool operator==(const ReplacedLog&) const = default;
};

struct WitnessUpdate {
  Address listen_address;
  uint64_t creation_id = 0;
  ServerId server;
  MapIdentity last_map;
  LogProgress progress;
  ReplacedLog replaced_log;
  std::set<uint64_t> abandoned_history_ids;  // They are added to those of earlier updates.

  bool operator==(const WitnessUpdate&) const = default;
};

// What a server keeps outside its data directory, so that it outlives a restored or replaced disk.
//
// Invariant: each record is written after the state that it describes is durable. So a record can prove that a data
// directory is old, but never that it is current, and no crash makes a current one look old.
class Witness {
 public:
  virtual ~Witness() = default;

  // A lower bound of the server's stored map; version 0 if none was written. The server waits for this write, which
  // it makes only when it stops being a sole voter, and when it has been removed. Both calls may block.
  virtual Result<MapIdentity> read_version(ServerId server) = 0;
  virtual Status write_version(ServerId server, const MapIdentity& map) = 0;

  // The state of the log when the directory was last raised from a format whose release keeps no records here. Both
  // calls may block.
  virtual Result<std::optional<LogProgress>> read_upgrade(ServerId server) = 0;
  virtual Status write_upgrade(ServerId server, const LogProgress& progress) = 0;

  // The address finds this record while the data directory is empty. Returns version 0 if none was written.
  virtual Result<MapIdentity> read_last_map(const Address& listen_address) = 0;
  virtual Result<std::optional<LogProgress>> read_progress(uint64_t creation_id, ServerId server) = 0;
  virtual Result<ReplacedLog> read_replaced_log(uint64_t creation_id, ServerId server) = 0;
  virtual Result<std::set<uint64_t>> read_abandoned_histories(uint64_t creation_id, ServerId server) = 0;
  // Writes the four records in the background, if they have changed. No effect while an earlier write is in progress.
  virtual void start_update(const WitnessUpdate& update) = 0;
  // Whether the last finished update has succeeded; nullopt before the first one.
  virtual std::optional<bool> is_writable() const = 0;
};

// Returns the version that `witnessed` requires of `map`. It is 0 if they belong to different histories.
inline uint64_t get_minimum_version(const MapIdentity& witnessed, const proto::ClusterMap& map) {
  // Version 1 may be that of a new cluster with the same keys.
  return map.version() != 1 && may_be_same_history(witnessed, get_map_identity(map)) ? witnessed.version : 0;
}

}  // namespace hlfs
