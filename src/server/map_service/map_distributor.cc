#include "map_service/map_distributor.h"

#include <algorithm>

#include "cluster_map/map_queries.h"
#include "cluster_map/methods.h"
#include "common/event_counter.h"
#include "routing/map_identity.h"

namespace hlfs {
namespace {

constexpr size_t kFanOut = 16;

}  // namespace

void MapDistributor::broadcast_map(const std::vector<ServerId>& recipients, uint64_t base_version) {
  const size_t subtree_size = (recipients.size() + kFanOut - 1) / kFanOut;
  for (size_t begin = 0; begin < recipients.size(); begin += subtree_size) {
    const size_t end = std::min(begin + subtree_size, recipients.size());
    tasks_.spawn(send_to_subtree({recipients.begin() + begin, recipients.begin() + end}, base_version));
  }
}

Task<> MapDistributor::send_to_subtree(std::vector<ServerId> recipients, uint64_t base_version) {
  for (size_t index = 0; index < recipients.size(); ++index) {
    if (co_await send_map(recipients[index], std::span(recipients).subspan(index + 1), base_version)) co_return;
  }
}

Task<Result<proto::EmptyReply>> MapDistributor::send_map(ServerId recipient,
                                                         std::span<const ServerId> further_recipients,
                                                         uint64_t base_version) {
  proto::InstallMapRequest request;
  request.set_recipient(recipient);
  *request.mutable_update() = maps_.make_update(base_version);
  request.mutable_further_recipients()->Assign(further_recipients.begin(), further_recipients.end());
  const proto::ServerRecord* server = find_server(*maps_.get_map(), recipient);
  if (server == nullptr) co_return make_error(ErrorCode::kNotFound, "the map has no server {}", recipient);
  auto reply = co_await rpc_.call(server->address(), kInstallMapMethod, request, {.timeout = options_.request_timeout});
  if (base_version == 0 || !has_error(reply, ErrorCode::kConflict)) co_return reply;
  co_return co_await send_map(recipient, further_recipients, 0);
}

Task<Result<proto::ServerStatus>> MapDistributor::synchronize_server(ServerId server, bool includes_reports,
                                                                     std::optional<Duration> adoption_delay) {
  const proto::ServerRecord* record = find_server(*maps_.get_map(), server);
  if (record == nullptr || is_removed(*record)) co_return make_error(ErrorCode::kNotFound);
  const Address address = record->address();
  const uint64_t version = maps_.get_map()->version();
  proto::GetServerStatusRequest request;
  request.set_includes_reports(includes_reports);
  HLFS_CO_TRY_ASSIGN(proto::ServerStatus status, co_await rpc_.call(address, kGetServerStatusMethod, request,
                                                                    {.timeout = options_.request_timeout}));
  if (!adoption_delay && !status.has_server_id()) co_return status;
  for (uint64_t incarnation = 0;
       adoption_delay > 0s && !status.has_server_id() && incarnation != status.incarnation();) {
    incarnation = status.incarnation();
    std::ignore = co_await maps_.wait_for_change(*adoption_delay);
    HLFS_CO_TRY_ASSIGN(
        status, co_await rpc_.call(address, kGetServerStatusMethod, request, {.timeout = options_.request_timeout}));
  }
  if (has_abandoned(status, rpc_.get_history_id())) {
    HLFS_CO_TRY(co_await maps_.refresh_map(address));
    co_return make_error(ErrorCode::kNotFound);
  }
  if ((status.history_id() != 0 || status.map_version() > 0) && has_abandoned(*maps_.get_map(), status.history_id())) {
    // A server without a leader may be the only one that a second restore has left out.
    if (adoption_delay == 0s) {
      HLFS_CO_TRY(
          co_await rpc_.call(address, kAnnounceHistoryMethod, *maps_.get_map(), {.timeout = options_.request_timeout}));
    }
    co_return make_error(ErrorCode::kNotFound);
  }
  if (!may_be_same_history(get_map_identity(*maps_.get_map()), get_map_identity(status))) {
    co_return make_error(ErrorCode::kNotFound);
  }
  // A machine that has joined again under another id tells a removed server of its removal.
  if (status.map_version() > maps_.get_map()->version()) {
    count_event<"cluster.newer_map_fetched">();
    HLFS_CO_TRY(co_await maps_.refresh_map(address));
  }
  if (status.has_server_id() && status.server_id() != server) co_return make_error(ErrorCode::kNotFound);
  if (status.map_version() < version) {
    count_event<"cluster.outdated_map_replaced">();
    HLFS_CO_TRY(co_await send_map(server, {}, status.map_version()));
  }
  co_return status;
}

}  // namespace hlfs
