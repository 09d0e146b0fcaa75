#include "rebalance/staging_space.h"

#include "cluster_map/methods.h"
#include "cluster_map/status_queries.h"

namespace hlfs {
namespace {

constexpr Duration kQueryInterval = 250ms;
constexpr Duration kQueryTimeout = 1s;
constexpr Duration kResultLifetime = 5s;
// Moves leave this part of a server's capacity, up to the maximum, to the writes of clients.
constexpr uint64_t kHeadroomDivisor = 20;
constexpr uint64_t kMaximumHeadroomBytes = uint64_t{1} << 30;

}  // namespace

Task<> StagingSpace::query_server(ServerId server_id) {
  const ClusterMapHandle map = shard_.router.get_maps().get_map();
  const proto::ServerRecord* server = find_server(*map, server_id);
  if (server == nullptr) co_return;
  const proto::GetServerStatusRequest request;
  const auto status =
      co_await rpc_.call(server->address(), kGetServerStatusMethod, request, {.timeout = kQueryTimeout});
  usable_bytes_.erase(server_id);
  if (!status) co_return;
  const proto::ReplicaStatus* replica = find_replica(&*status, shard_.id);
  if (replica != nullptr && replica->is_serving() && replica->term() == shard_.leadership.get_term()) {
    leader_ = server_id;
    leader_available_bytes_ = status->available_bytes();
  }
  const uint64_t headroom_bytes = std::min(status->capacity_bytes() / kHeadroomDivisor, kMaximumHeadroomBytes);
  usable_bytes_[server_id] = status->available_bytes() - std::min(status->available_bytes(), headroom_bytes);
}

Task<Status> StagingSpace::reserve_space(const proto::StageRows& request) {
  const ClusterMapHandle map = shard_.router.get_maps().get_map();
  const auto& members = map->shards(shard_.id).members();
  const Instant now = shard_.runtime.get_time();
  if (now >= query_time_ + kResultLifetime) usable_bytes_.clear();
  if (queries_.empty() && now >= query_time_ + kQueryInterval) {
    query_time_ = now;
    for (const uint32_t member : members) queries_.spawn(query_server(ServerId{member}));
  }
  if (2 * std::ssize(usable_bytes_) <= members.size()) co_await queries_.wait_until_empty();

  const FileId file_id{request.file_id()};
  // A refusal frees what the move has copied, and its next attempt needs that space again.
  const auto own = reservations_.find(file_id);
  const bool is_continuation = own != reservations_.end() && own->second.move_id == request.move_id();
  const uint64_t total_bytes = std::max(is_continuation ? own->second.total_bytes : 0, request.remaining_bytes());
  const uint64_t copied_bytes = total_bytes - request.remaining_bytes();
  Batch rows(shard_.store);
  std::erase_if(reservations_, [&](const auto& item) {
    return item.first == file_id ||
           rows.get_or_default<proto::Residue>(make_residue_key(item.first)).move_id() != item.second.move_id;
  });
  uint64_t required_bytes = request.remaining_bytes();
  if (request.sequence() == 0) {
    for (const auto& [other_id, reservation] : reservations_) required_bytes += reservation.byte_count;
  }
  required_bytes -= std::min<uint64_t>(required_bytes, shard_.read_state().precopied_bytes());
  const auto lacks_space = [&](uint32_t member) {
    const auto usable = usable_bytes_.find(ServerId{member});
    return usable != usable_bytes_.end() && usable->second < required_bytes;
  };
  if (2 * std::ranges::count_if(members, lacks_space) >= members.size()) {
    co_return make_error(ErrorCode::kFileTooLarge,
                         "the servers of shard {} have no free space for the {} bytes that move there", shard_.id,
                         required_bytes);
  }
  // An upload needs the leader's own copy, and the staged rows do not survive a change of the leader.
  // The leader needs no headroom: the majority has it, and takes over if the leader fills up.
  if (leader_ && usable_bytes_.contains(*leader_) && leader_available_bytes_ < required_bytes) {
    shard_.leadership.require_leader_space(required_bytes + copied_bytes);
    co_return make_error(ErrorCode::kFileTooLarge,
                         "server {}, its leader, has no free space for the {} bytes that move there", *leader_,
                         required_bytes);
  }
  reservations_[file_id] = {request.move_id(), request.remaining_bytes(), total_bytes};
  co_return Status{};
}

}  // namespace hlfs
