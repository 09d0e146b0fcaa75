#include "daemon/last_map_record.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "cluster_map/map_queries.h"

namespace hlfs {
namespace {

// A cluster with another creation_version was created with format 1.
constexpr uint64_t kNewClusterCreationVersion = 2;

MapIdentity read_record(MapWitness& witness, std::string_view server_name) {
  const Result<MapIdentity> map = witness.read_last_map(server_name);
  if (!map) spdlog::warn("ignoring the record of the last cluster map: {}", describe_error(map.error()));
  return map.value_or(MapIdentity{});
}

}  // namespace

LastMapRecord::LastMapRecord(MapWitness& witness, const std::string& listen_address)
    : witness_(witness), server_names_{listen_address}, map_(read_record(witness, listen_address)) {}

void LastMapRecord::set_server_id(ServerId id, const proto::ClusterMap& stored_map) {
  const MapIdentity copy = read_record(witness_, server_names_.emplace_back(fmt::format("server {}", id)));
  // A server of another cluster with the same keys may have the same id and witness directory.
  if (stored_map.version() > 0 && stored_map.version() < get_minimum_version(copy, stored_map) &&
      (copy.creation_id != map_.creation_id || copy.version > map_.version)) {
    map_ = copy;
  }
  outdated_copy_count_ = server_names_.size();
}

bool LastMapRecord::supersedes(const proto::ClusterMap& stored_map) const {
  return stored_map.version() < map_.version || !may_be_same_cluster(map_, get_map_identity(stored_map));
}

Status LastMapRecord::check_adoption(ServerId id, const proto::ClusterMap& map) {
  const proto::ServerRecord* server = find_server(map, id);
  const bool is_joining = server != nullptr && server->membership() == proto::MEMBERSHIP_JOINING;
  if (is_joining || may_be_same_cluster(map_, get_map_identity(map))) return {};
  // A cluster gets a new creation id whenever it is restored from a backup of format 1.
  if (map_.creation_version != kNewClusterCreationVersion && map.creation_version() != kNewClusterCreationVersion) {
    return {};
  }
  const Failure failure = make_error(
      ErrorCode::kInvalidArgument,
      "cluster {:016x} lists this address as server {}, but this server was last in cluster {:016x}. To join the "
      "former, delete the server's .last-map file in the witness directory and restart it",
      map.creation_id(), id, map_.creation_id);
  if (!std::exchange(has_logged_refusal_, true)) spdlog::warn("{}", describe_error(Status(failure).error()));
  return failure;
}

void LastMapRecord::record_map(const proto::ClusterMap& stored_map) {
  if (stored_map.version() != map_.version || stored_map.creation_id() != map_.creation_id) {
    outdated_copy_count_ = server_names_.size();
  }
  map_ = get_map_identity(stored_map);
  if (outdated_copy_count_ == 0 || map_.creation_id == 0) return;
  // The copies alternate, so that frequent changes of the map starve none.
  if (!witness_.start_last_map_write(server_names_[started_write_count_ % server_names_.size()], map_)) return;
  ++started_write_count_;
  --outdated_copy_count_;
}

}  // namespace hlfs
