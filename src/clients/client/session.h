#pragma once

#include <vector>

#include "client/clock_witnesses.h"
#include "client/pause_detector.h"
#include "client/types.h"
#include "routing/methods.h"
#include "routing/router.h"

namespace hlfs {

// The largest payload that travels on the control lane.
inline constexpr size_t kControlPayloadBytes = 64 << 10;

constexpr Lane select_lane(size_t payload_bytes) {
  return payload_bytes > kControlPayloadBytes ? Lane::kBulk : Lane::kControl;
}

// For a step of a call whose earlier steps may have taken effect. kUnreachable would promise that none has.
inline Error mark_partial_effect(Error error) {
  if (error.code == ErrorCode::kUnreachable) error.code = ErrorCode::kOutcomeUnknown;
  return error;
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
        map_refresh_timer_(runtime) {
    router_.set_known_history(history_);
    router_.set_reply_observer([this](ServerId server, Instant request_time, const proto::ShardReply& reply) {
      witnesses_.record_reply(server, request_time, reply);
      pauses_.record_reply(request_time, reply);
    });
    maps_.set_older_map_observer([this] {
      if (history_check_.empty()) history_check_.spawn(check_history());
    });
    rpc_.register_handler(kProbeSenderMethod, [this](const proto::SenderProbe& probe, IncomingCall call) {
      if (!probe.has_request_id() || router_.is_request_running(probe.request_id())) return call.send_reply(probe);
      call.send_error({ErrorCode::kCanceled, "no caller waits for the request"});
    });
    schedule_map_refresh();
  }

  Instant compute_deadline() { return runtime_.get_time() + options_.operation_timeout; }
  ShardCall make_call(Delivery delivery = Delivery::kIdempotent) {
    return {.deadline = compute_deadline(), .delivery = delivery};
  }
  // Like the Router's calls, and confirm `lease_use` unless it is null.
  Task<ShardResult> call_home(FileId file_id, ShardCall& call, LeaseUse* lease_use) {
    return witnesses_.call_and_confirm(lease_use, router_.guess_home(file_id), call, router_.call_home(file_id, call));
  }
  Task<ShardResult> call_holder(const proto::NameReference& name, ShardCall& call, LeaseUse* lease_use) {
    return witnesses_.call_and_confirm(lease_use, ShardId{name.holder_hint()}, call, router_.call_holder(name, call));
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
  ClockWitnesses& get_witnesses() { return witnesses_; }
  PauseDetector& get_pause_detector() { return pauses_; }
  // For tasks that use nothing but the session.
  TaskScope& get_background_tasks() { return background_tasks_; }

 private:
  // After a restore, the shards that this client is waiting for may not exist, so another one has to reveal it.
  Task<> check_history() {
    ShardCall call = router_.make_call(1s, Delivery::kAtMostOnce);
    call.request.mutable_ping();
    if (const auto shard = history_.select_shard(runtime_)) std::ignore = co_await router_.call_shard(*shard, call);
  }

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
  KnownHistory history_;
  Router router_;
  ClockWitnesses witnesses_{router_};
  PauseDetector pauses_{router_, rpc_};
  Timer map_refresh_timer_;
  TaskScope background_tasks_;
  TaskScope history_check_;  // Client::shut_down() does not wait for it, because each failed check can start another.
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

 private:
  Runtime& runtime_;
  Instant deadline_;
  Backoff backoff_;
  int restart_count_ = 0;
};

}  // namespace hlfs
