#include "daemon/last_map_record.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "cluster_map/map_queries.h"

namespace hlfs {

LastMapRecord::LastMapRecord(MapWitness& witness, std::string server_name)
    : witness_(witness), server_name_(std::move(server_name)) {
  const Result<MapIdentity> map = witness.read_last_map(server_name_);
  if (!map) spdlog::warn("ignoring the record of the last cluster map: {}", describe_error(map.error()));
  map_ = map.value_or(MapIdentity{});
}

bool LastMapRecord::supersedes(const proto::ClusterMap& stored_map) const {
  return stored_map.version() < map_.version || !may_be_same_cluster(map_, get_map_identity(stored_map));
}

Status LastMapRecord::check_adoption(ServerId id, const proto::ClusterMap& map) {
  const proto::ServerRecord* server = find_server(map, id);
  const bool is_joining = server != nullptr && server->membership() == proto::MEMBERSHIP_JOINING;
  if (is_joining || may_be_same_cluster(map_, get_map_identity(map))) return {};
  const Failure failure = make_error(
      ErrorCode::kInvalidArgument,
      "cluster {:016x} lists this address as server {}, but this server was last in cluster {:016x}. To join the "
      "former, delete the server's .last-map file in the witness directory and restart it",
      map.creation_id(), id, map_.creation_id);
  if (!std::exchange(has_logged_refusal_, true)) spdlog::warn("{}", describe_error(Status(failure).error()));
  return failure;
}

void LastMapRecord::record_map(const proto::ClusterMap& stored_map) {
  needs_write_ |= stored_map.version() != map_.version || stored_map.creation_id() != map_.creation_id;
  map_ = get_map_identity(stored_map);
  if (needs_write_ && map_.creation_id != 0) needs_write_ = !witness_.start_last_map_write(server_name_, map_);
}

}  // namespace hlfs
