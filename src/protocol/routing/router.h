// Delivers a request to the shard that can answer it. Clients and servers use the same routing.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "common/hint_cache.h"
#include "layout/bucket_set.h"
#include "proto/shard.pb.h"
#include "routing/hybrid_clock.h"
#include "routing/known_history.h"
#include "routing/leader_tracker.h"
#include "routing/map_cache.h"
#include "routing/request_expiry.h"
#include "routing/write_time_corrector.h"

namespace hlfs {

// A shard keeps a client record at least this long. A later repeat may fail with kRecordsExpired.
inline constexpr Duration kClientRecordLifetime = 20min;

enum class Delivery : uint8_t {
  kIdempotent,   // Repeated until it is answered.
  kExactlyOnce,  // Repeated under one request id until its outcome is known.
  kAtMostOnce,   // An unknown outcome, kConflict and kOverloaded are returned to the caller.
};

// One operation. The router fills in the request's header; the priority stays the same if the call is sent again.
struct ShardCall {
  proto::ShardRequest request;
  Instant deadline;
  Delivery delivery = Delivery::kIdempotent;
  Lane lane = Lane::kControl;  // kBulk for more than about 64 KiB in either direction.
  Buffer payload;
  // Even a small payload waits for transfer budget, so that it starts after the earlier uploads of its connection.
  bool follows_upload = false;
  Buffer reply_payload;
  // Called before a timeout with kOutcomeUnknown. It may set a later `deadline`.
  std::function<void()> extend_deadline;
  Duration retry_delay{};                // From the latest refusal.
  Duration lifetime = kRequestLifetime;  // Of each copy of an exactly-once request. Grows if a copy arrives too late.
  // No copy of an exactly-once request executes after it. The call then returns kRequestExpired instead of retrying.
  std::optional<Instant> expiry_limit;
};

using ShardResult = Result<proto::ShardReply>;

inline ClockSlew decode_clock_slew(const proto::ShardReply& reply) {
  return {Duration(reply.clock_slew_ns()), reply.clock_slew_rate()};
}

// Every call retries refusals until call.deadline. It then fails with kUnreachable if the request certainly had no
// effect, and with kOutcomeUnknown if it may have had one. Other errors are the shard's answer. The time in which a
// request advances in a server's queue, or its payload moves, is added to call.deadline.
class Router {
 public:
  Router(Runtime& runtime, RpcEndpoint& rpc, MapCache& maps);

  Task<ShardResult> call_shard(ShardId shard, ShardCall& call);
  // Follows kMoved to the file's home.
  Task<ShardResult> call_home(FileId file_id, ShardCall& call);
  // Follows kStaleLayout to the holder of `name`, starting at its holder_hint.
  Task<ShardResult> call_holder(const proto::NameReference& name, ShardCall& call);

  // Returns a reference with the best hints that this router has.
  proto::NameReference make_name_reference(FileId directory_id, std::string_view name);
  ShardId guess_home(FileId file_id);
  // Fills in rename.parent_hints from its source and target.
  void add_parent_hints(proto::Rename& rename);
  // Hints are also learned from the `entry` and the `attributes` of every reply.
  void cache_layout(const proto::Attributes& directory);
  void cache_home(FileId file_id, ShardId home);

  // Returns a call that has no operation yet.
  ShardCall make_call(Duration timeout, Delivery delivery = Delivery::kIdempotent) {
    return {.deadline = runtime_.get_time() + timeout, .delivery = delivery};
  }

  void set_reply_observer(LeaderTracker::ReplyObserver observer) { leaders_.set_reply_observer(std::move(observer)); }
  void set_reply_hook(std::function<Task<>()> hook) { leaders_.set_reply_hook(std::move(hook)); }
  // Every call then fails once `history` does, or a restore abandons the map. It must outlive the router.
  void set_known_history(KnownHistory& history) { history_ = &history; }
  Status check_history() const;
  // Every later call reads that snapshot of the file system; 0 stands for none.
  void set_snapshot_id(uint64_t snapshot_id) { snapshot_id_ = snapshot_id; }
  uint64_t get_snapshot_id() const { return snapshot_id_; }
  uint64_t get_client_id() const { return client_id_; }
  // Whether a call still waits for the exactly-once request with this id.
  bool is_request_running(const proto::RequestId& id) const {
    return id.slot() < running_sequences_.size() && running_sequences_[id.slot()] == id.sequence();
  }
  RequestExpiry& get_request_expiry() { return request_expiry_; }
  HybridClock& get_clock() { return clock_; }
  // Returns the corrected stamp of a buffered write, given the `wall_time` that a server has just sent.
  Timestamp correct_write_time(Timestamp write_time, Timestamp wall_time);
  MapCache& get_maps() { return maps_; }
  Runtime& get_runtime() { return runtime_; }

 private:
  struct LayoutHint {
    LayoutEpoch epoch;
    proto::BucketRuns narrow_buckets;
    std::optional<Bucket> anchor_bucket;
  };
  // For RequestId.known_index.
  struct KnownIndex {
    LogIndex index = 0;
    Instant expiry = Instant::min();
  };

  void cache_layout(FileId directory_id, LayoutHint layout);
  ShardId guess_holder(FileId directory_id, std::string_view name);
  Task<> update_layout_hint(FileId directory_id, Redirect redirect, Instant deadline);
  Task<Status> refresh_known_index(ShardId shard, Instant deadline);
  Task<> renew_request(const ShardCall& call, Duration timeout, const Instant& progress_time, Instant& expiry);
  // These fill in the caller's `reply`: each return through a coroutine would move it twice.
  Task<Status> run_attempt(ShardId shard, ShardCall& call, proto::ShardReply& reply);
  Task<Status> run_serial_attempt(ShardId shard, ShardCall& call, proto::ShardReply& reply);
  Task<Status> run_attempts(ShardId shard, ShardCall& call, proto::ShardReply& reply);
  Task<ShardResult> follow_redirects(ShardId shard, FileId file_id, ErrorCode refusal, ShardCall& call);
  ScopeGuard acquire_slot(proto::RequestId& request_id);
  void record_reply_hints(const proto::ShardReply& reply);

  Runtime& runtime_;
  MapCache& maps_;
  HybridClock clock_;
  WriteTimeCorrector write_times_;
  RequestExpiry request_expiry_{runtime_};
  KnownHistory* history_ = nullptr;
  LeaderTracker leaders_;
  Semaphore serial_attempt_slots_{1};
  Instant serial_stall_time_ = Instant::min();  // When an attempt last lost its slot for lack of an answer.
  uint64_t client_id_;
  uint64_t snapshot_id_ = 0;
  uint64_t next_sequence_ = 1;
  std::vector<uint64_t> running_sequences_;  // By slot; 0 for a free one.
  std::vector<uint32_t> free_slots_;
  boost::unordered_flat_map<ShardId, KnownIndex> known_indexes_;
  HintCache<FileId, ShardId> homes_;
  HintCache<FileId, FileId> parent_ids_;
  HintCache<FileId, LayoutHint> layouts_;
  bool has_seen_anchor_ = false;  // Until then, an unknown directory is presumed to be wide.
};

proto::ShardError encode_error(const Error& error);
Error decode_error(const proto::ShardError& error);

}  // namespace hlfs
