// Finds out early that the client's clocks have been stopped, so that it buffers no write under a delegation that has
// expired meanwhile. Only a reply can show that. See journal/bugs/open-misses-write-after-stopped-clocks.md.
#pragma once

#include <functional>
#include <optional>

#include "routing/router.h"

namespace hlfs {

class PauseDetector {
 public:
  PauseDetector(Router& router, RpcEndpoint& rpc) : router_(router), rpc_(rpc), runtime_(router.get_runtime()) {}

  // `on_pause` gets the time that the clocks have missed, before the reply that shows it returns.
  void set_observer(std::function<void(Duration)> on_pause) { on_pause_ = std::move(on_pause); }
  void record_reply(Instant request_time, const proto::ShardReply& reply);
  // Waits briefly for a server, except during an outage. After a recent reply, that check follows in the background.
  Task<> check_for_pause();
  // The same with a probe of its own, which shows each pause that has preceded this call.
  Task<> probe_for_pause();

 private:
  void start_probe_unless_checked();
  Task<> send_probe();

  Router& router_;
  RpcEndpoint& rpc_;
  Runtime& runtime_;
  std::function<void(Duration)> on_pause_;
  // Of the latest reply.
  Instant request_time_;
  Timestamp wall_time_ = 0;
  // Of the latest one that has proved its term.
  ShardId shard_;
  Instant reply_time_ = Instant::min();
  uint64_t closed_connection_count_ = 0;
  bool has_probe_failed_ = false;          // Since that reply.
  Duration probe_duration_{};              // Of the latest one that was answered.
  std::optional<Instant> unchecked_time_;  // Of the latest check that no request has followed.
  Timer timer_{runtime_};
  TaskScope probe_;
};

}  // namespace hlfs
