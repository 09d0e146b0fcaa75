#include "daemon/upgrade_check.h"

#include <spdlog/spdlog.h>

#include "cluster_map/map_queries.h"
#include "map_service/map_service.h"
#include "routing/map_identity.h"

namespace hlfs {
namespace {

// Returns the newest map that the server has, committed or not.
constexpr Method<proto::GetMapRequest, proto::ClusterMap> kGetLoggedMapMethod{51, Role::kServer,
                                                                              /*allows_other_history=*/true};
constexpr Duration kRequestTimeout = 1s;
// The second voter of a group can lack maps that the first one has committed alone.
constexpr int kMinimumVoterCount = 3;

}  // namespace

UpgradeCheck::UpgradeCheck(Runtime& runtime, RpcEndpoint& rpc, const MapCache& maps, const ReplicaHost& host,
                           ServerId id)
    : runtime_(runtime), rpc_(rpc), id_(id), initial_map_(maps.get_map()) {
  const KeyValueReader* rows = host.find_rows(kMapShard);
  proto::ClusterMap map;
  const auto read_map = [&] { map = read_logged_map(*rows, host.read_unapplied_writes(kMapShard)); };
  if (rows != nullptr && rpc.get_history_id() == 0 && !host.has_damaged_rows(kMapShard) &&
      run_interruptible(read_map)) {
    if (map.version() > logged_map_->version()) logged_map_ = std::make_shared<proto::ClusterMap>(std::move(map));
    is_required_ = initial_map_->version() > 1 && host.get_status(kMapShard)->voters_size() >= kMinimumVoterCount;
  }
  rpc.register_handler(kGetLoggedMapMethod, [this, &maps](const auto& /*request*/, IncomingCall call) {
    const bool is_log_newer = rpc_.get_history_id() == 0 && logged_map_->version() > maps.get_map()->version();
    call.send_reply(is_log_newer ? *logged_map_ : *maps.get_map());
  });
}

Task<> UpgradeCheck::wait_for_confirmation() {
  spdlog::info(
      "waiting for another server that has cluster map {}. Start all servers. If another one is empty or outdated, "
      "this may be the only current copy: run `hlfs cluster restore`. Move this data directory away only if it belongs "
      "to another cluster",
      initial_map_->version());
  Future<bool> confirmation;
  TaskScope polls;
  const proto::ServerRecord* self = find_server(*initial_map_, id_);
  for (const proto::ServerRecord& server : initial_map_->servers()) {
    // A removed server may have had this server's address.
    if (self == nullptr || server.address() != self->address())
      polls.spawn(poll_server(server.address(), confirmation));
  }
  co_await confirmation.get_value();
  spdlog::info("another server has confirmed cluster map {}", initial_map_->version());
}

Task<> UpgradeCheck::poll_server(Address address, Future<bool> confirmation) {
  for (Backoff backoff(runtime_, 10ms, 500ms);; co_await backoff.wait()) {
    const auto map = co_await rpc_.call(address, kGetLoggedMapMethod, {}, {.timeout = kRequestTimeout});
    if (map && map->version() >= initial_map_->version() &&
        may_be_same_history(get_map_identity(*initial_map_), get_map_identity(*map))) {
      co_return confirmation.set_value(true);
    }
  }
}

}  // namespace hlfs
