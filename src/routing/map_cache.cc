#include "routing/map_cache.h"

#include "routing/methods.h"

namespace hlfs {
namespace {

constexpr Duration kFetchTimeout = 1s;

}  // namespace

MapCache::MapCache(Runtime& runtime, RpcEndpoint& rpc, std::vector<Address> seed_addresses)
    : runtime_(runtime),
      rpc_(rpc),
      seed_addresses_(std::move(seed_addresses)),
      next_address_index_(static_cast<uint32_t>(runtime.generate_random())) {}

const proto::LayoutTable* MapCache::find_table(LayoutEpoch epoch) const {
  return epoch == 0 || epoch > get_newest_epoch() ? nullptr : &map_->tables(static_cast<int>(epoch) - 1);
}

void MapCache::install_map(proto::ClusterMap map) {
  if (map.version() <= map_->version()) return;
  map_ = std::make_shared<const proto::ClusterMap>(std::move(map));
  changed_.notify_all();
}

Address MapCache::select_address() {
  const size_t address_count = seed_addresses_.size() + map_->servers_size();
  if (address_count == 0) return {};
  const size_t index = next_address_index_++ % address_count;
  if (index < seed_addresses_.size()) return seed_addresses_[index];
  return map_->servers(static_cast<int>(index - seed_addresses_.size())).address();
}

Task<> MapCache::fetch_map(Address address) {
  if (address.empty()) {
    last_status_ = make_error(ErrorCode::kUnreachable, "no server address is known");
    co_return;
  }
  proto::GetMapRequest request;
  request.set_known_version(map_->version());
  auto reply = co_await rpc_.call(address, kGetMapMethod, request, {.timeout = kFetchTimeout});
  if (!reply) {
    last_status_ = make_error(reply.error().code, "server {}: {}", address, describe_error(reply.error()));
    co_return;
  }
  last_status_ = {};
  if (reply->has_map()) install_map(std::move(*reply->mutable_map()));
}

void MapCache::start_refresh(std::optional<Address> address) {
  if (fetch_task_.empty()) fetch_task_.spawn(fetch_map(address ? std::move(*address) : select_address()));
}

Task<Status> MapCache::refresh_map(std::optional<Address> address) {
  start_refresh(std::move(address));
  co_await fetch_task_.wait_until_empty();
  co_return last_status_;
}

Task<Status> MapCache::wait_for_map(Duration timeout) {
  const Instant deadline = runtime_.get_time() + timeout;
  Backoff backoff(runtime_, 1ms, 100ms);
  for (size_t attempt_count = 1; map_->tables().empty(); ++attempt_count) {
    const Status status = co_await refresh_map();
    if (!map_->tables().empty()) break;
    const bool has_tried_all = attempt_count >= seed_addresses_.size();
    if (has_error(status, ErrorCode::kUnauthenticated) && has_tried_all) co_return status;
    if (runtime_.get_time() >= deadline) {
      co_return make_error(ErrorCode::kUnreachable, "cluster is unreachable: {}",
                           status ? "the servers have not formed a cluster yet" : describe_error(status.error()));
    }
    if (has_tried_all) co_await backoff.wait();
  }
  co_return Status{};
}

}  // namespace hlfs
