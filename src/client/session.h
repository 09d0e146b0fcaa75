#pragma once

#include <vector>

#include "client/read_cache.h"
#include "client/types.h"
#include "routing/router.h"

namespace hlfs {

// The largest payload that travels on the control lane.
inline constexpr size_t kControlPayloadBytes = 64 << 10;

constexpr Lane select_lane(size_t payload_bytes) {
  return payload_bytes > kControlPayloadBytes ? Lane::kBulk : Lane::kControl;
}

// What every part of a client shares: its options and its route to the shards.
class Session {
 public:
  Session(Runtime& runtime, Network& network, std::vector<Address> seed_addresses, ClientOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        rpc_(runtime, network),
        maps_(runtime, rpc_, std::move(seed_addresses)),
        router_(runtime, rpc_, maps_),
        read_cache_(runtime, rpc_, options_.uses_read_leases),
        map_refresh_timer_(runtime) {
    schedule_map_refresh();
  }

  Instant compute_deadline() { return runtime_.get_time() + options_.operation_timeout; }
  ShardCall make_call(Delivery delivery = Delivery::kIdempotent) {
    return {.deadline = compute_deadline(), .delivery = delivery};
  }
  // For a change of these files, or of these directories' entries.
  ShardCall make_change_call(std::initializer_list<FileId> file_ids) {
    ShardCall call = make_call(Delivery::kExactlyOnce);
    read_cache_.release_leases(call.request, file_ids);
    return call;
  }
  // Sends a change of the file to its home. With `renews_lease`, a read lease on the result replaces the current one.
  Task<ShardResult> change_file(FileId file_id, proto::ShardRequest request, bool renews_lease, Buffer payload = {}) {
    ShardCall call = make_call(Delivery::kExactlyOnce);
    call.request = std::move(request);
    call.lane = select_lane(payload.size());
    call.payload = std::move(payload);
    EntryName name = read_cache_.get_last_name(file_id);
    read_cache_.release_leases(call.request, {file_id});
    if (!renews_lease) co_return co_await router_.call_home(file_id, call);
    const ReadLeaseTicket ticket = read_cache_.request_lease(call.request, options_.single_file_lease_duration);
    if (!name.name.empty()) *call.request.mutable_read_lease()->mutable_name() = make_reference(name);
    ShardResult reply = co_await router_.call_home(file_id, call);
    if (!reply) co_return reply;
    if (!reply->has_leased_name()) name = {};
    read_cache_.accept_file(ticket, reply->read_lease_ms(), name, reply->attributes());
    co_return reply;
  }
  // For a request that only releases what would otherwise expire.
  ShardCall make_release_call() { return {.deadline = runtime_.get_time() + 1s}; }
  proto::NameReference make_reference(const EntryName& name) {
    return router_.make_name_reference(name.directory_id, name.name);
  }

  Runtime& get_runtime() { return runtime_; }
  const ClientOptions& get_options() const { return options_; }
  RpcEndpoint& get_rpc() { return rpc_; }
  Router& get_router() { return router_; }
  ReadCache& get_read_cache() { return read_cache_; }
  // For tasks that use nothing but the session.
  TaskScope& get_background_tasks() { return background_tasks_; }

 private:
  // Replies announce a new map, but an idle client gets none, and every server that it knows may be replaced meanwhile.
  void schedule_map_refresh() {
    map_refresh_timer_.start(1min, [this] {
      maps_.start_refresh(std::nullopt);
      schedule_map_refresh();
    });
  }

  Runtime& runtime_;
  ClientOptions options_;
  RpcEndpoint rpc_;
  MapCache maps_;
  Router router_;
  ReadCache read_cache_;
  Timer map_refresh_timer_;
  TaskScope background_tasks_;
};

// Paces the restarts of an operation whose premise, a file id or a snapshot, was outdated.
class RestartLimit {
 public:
  explicit RestartLimit(Session& session)
      : runtime_(session.get_runtime()), deadline_(session.compute_deadline()), backoff_(runtime_, 200us, 100ms) {}

  // The first restart is immediate. Fails with kUnreachable after the operation timeout.
  Task<Status> wait_for_restart(const Error& cause) {
    if (runtime_.get_time() >= deadline_) {
      co_return make_error(ErrorCode::kUnreachable, "operation_timeout elapsed after {} restarts: {}", restart_count_,
                           describe_error(cause));
    }
    if (restart_count_++ > 0) co_await backoff_.wait();
    co_return Status();
  }
  int get_restart_count() const { return restart_count_; }

 private:
  Runtime& runtime_;
  Instant deadline_;
  Backoff backoff_;
  int restart_count_ = 0;
};

}  // namespace hlfs
