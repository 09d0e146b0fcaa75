#include "routing/router.h"

#include <ranges>

#include "common/event_counter.h"
#include "layout/narrow_layout.h"
#include "routing/methods.h"
#include "routing/parent_chains.h"

namespace hlfs {
namespace {

constexpr size_t kHintGenerationSize = 1 << 16;
constexpr size_t kMaximumChainHintCount = 512;  // Bounds the size of a Rename request.
constexpr Duration kCopyTimeout = 10s;
constexpr Duration kRenewalInterval = kRequestLifetime / 4;
constexpr Duration kInitialRetryDelay = 200us;
constexpr Duration kMaximumRetryDelay = 100ms;
// A repeat is certain to get a definite answer for the rest of kClientRecordLifetime.
constexpr Duration kKnownIndexLifetime = kClientRecordLifetime / 4;
// A server refuses only when its queues are full, and frequent retries would then take its processor time.
constexpr Duration kMaximumOverloadDelay = 1s;
constexpr Duration kLostHistoryDelay = 10ms;
constexpr int kUndelayedRetryCount = 3;
constexpr LayoutEpoch kNewestEpoch{std::numeric_limits<uint32_t>::max()};

bool is_transient_refusal(ErrorCode code) {
  return code == ErrorCode::kConflict || code == ErrorCode::kOverloaded || code == ErrorCode::kRecordsExpired ||
         code == ErrorCode::kRequestExpired;
}

// A client's idempotent requests only read, or renew or release what would otherwise expire.
bool may_have_effect(const ShardCall& call) {
  return call.delivery != Delivery::kIdempotent || is_from_server(call.request);
}

uint32_t get_reply_payload_bytes(const proto::ShardRequest& request) {
  if (request.has_read_retained_blob()) return request.read_retained_blob().length();
  return request.has_fetch_blob() ? request.fetch_blob().blob().size() : request.read().length();
}

TrafficClass select_traffic_class(const ShardCall& call) {
  const proto::ShardRequest& request = call.request;
  if (request.has_fetch_blob() || request.has_read_retained_blob()) return TrafficClass::kBackground;
  // A server's request continues work that holds locks, and a late renewal would lose a client's file locks.
  if (is_from_server(request) || request.has_renew_handle() || request.has_ping() || request.has_get_report())
    return TrafficClass::kControl;
  const size_t payload_bytes = call.payload.size() + get_reply_payload_bytes(request);
  const bool needs_budget = payload_bytes > kMetadataPayloadBytes || call.follows_upload;
  return needs_budget ? TrafficClass::kClientData : TrafficClass::kMetadata;
}

Failure make_deadline_error(ErrorCode code, ShardId shard, const Error& last_error) {
  return make_error(code, "shard {} did not complete the request in time{}: {}", shard,
                    code == ErrorCode::kOutcomeUnknown ? ", and its outcome is unknown" : "",
                    describe_error(last_error));
}

}  // namespace

proto::ShardError encode_error(const Error& error) {
  proto::ShardError encoded;
  encoded.set_code(static_cast<uint32_t>(error.code));
  encoded.set_message(error.message);
  if (error.redirect) {
    encoded.set_redirect_target(error.redirect->target);
    encoded.set_redirect_epoch(error.redirect->epoch);
    encoded.set_redirect_narrow_bucket_count(error.redirect->narrow_bucket_count);
    if (error.redirect->anchor_bucket) encoded.set_redirect_anchor_bucket(*error.redirect->anchor_bucket);
  }
  return encoded;
}

Error decode_error(const proto::ShardError& error) {
  Error decoded{static_cast<ErrorCode>(error.code()), error.message()};
  if (error.has_redirect_target()) {
    decoded.redirect = Redirect{error.redirect_target(), error.redirect_epoch(), error.redirect_narrow_bucket_count()};
    if (error.has_redirect_anchor_bucket()) decoded.redirect->anchor_bucket = error.redirect_anchor_bucket();
  }
  return decoded;
}

Router::Router(Runtime& runtime, RpcEndpoint& rpc, MapCache& maps)
    : runtime_(runtime),
      maps_(maps),
      clock_(runtime),
      leaders_(runtime, rpc, maps),
      client_id_(runtime.generate_random()),
      homes_(kHintGenerationSize),
      parent_ids_(kHintGenerationSize),
      layouts_(kHintGenerationSize) {}

ShardId Router::guess_home(FileId file_id) {
  const ShardId* home = homes_.find(file_id);
  return home != nullptr ? *home : get_birth_shard(file_id);
}

void Router::add_parent_hints(proto::Rename& rename) {
  const FileId source_id{rename.source().directory_id()};
  const FileId target_id{rename.target().directory_id()};
  if (source_id == target_id) return;
  const auto guess_parent_id = [this](FileId directory_id) {
    const FileId* parent_id = parent_ids_.find(directory_id);
    return parent_id == nullptr ? FileId() : *parent_id;
  };
  const ParentChains chains = find_parent_chains(source_id, target_id, guess_parent_id);
  for (const std::vector<FileId>* chain : {&chains.source_ids, &chains.target_ids}) {
    for (const FileId directory_id : *chain | std::views::take(kMaximumChainHintCount)) {
      proto::ParentHint& hint = *rename.add_parent_hints();
      hint.set_directory_id(directory_id);
      hint.set_parent_id(guess_parent_id(directory_id));
      hint.set_home(guess_home(directory_id));
    }
  }
}

void Router::cache_home(FileId file_id, ShardId home) {
  if (home == get_birth_shard(file_id)) {
    homes_.erase(file_id);
  } else {
    homes_.insert(file_id, home);
  }
}

void Router::cache_layout(FileId directory_id, LayoutHint layout) {
  has_seen_anchor_ |= layout.anchor_bucket.has_value();
  layouts_.insert(directory_id, std::move(layout));
}

void Router::cache_layout(const proto::Attributes& directory) {
  cache_layout(FileId{directory.file_id()},
               {LayoutEpoch{directory.layout_epoch()}, directory.narrow_buckets(), get_anchor_bucket(directory)});
}

ShardId Router::guess_holder(FileId directory_id, std::string_view name) {
  const LayoutHint wide_layout{kNewestEpoch};
  const LayoutHint* layout = layouts_.find(directory_id);
  if (layout == nullptr && (directory_id == kRootId || !has_seen_anchor_)) layout = &wide_layout;
  // Most directories are narrow, and the shard that created them is their holder or redirects to it.
  if (layout == nullptr) return get_birth_shard(directory_id);
  const proto::LayoutTable* table = maps_.find_table(layout->epoch);
  if (table == nullptr) table = maps_.find_table(maps_.get_newest_epoch());
  if (table == nullptr) return get_birth_shard(directory_id);
  const Bucket bucket = get_bucket(hash_name(directory_id, name));
  return find_bucket_owner(*table, directory_id, layout->narrow_buckets, layout->anchor_bucket, bucket);
}

Task<> Router::update_layout_hint(FileId directory_id, Redirect redirect, Instant deadline) {
  LayoutHint layout{LayoutEpoch{redirect.epoch}, {}, redirect.anchor_bucket};
  if (redirect.narrow_bucket_count == kBucketCount) {
    layout.narrow_buckets = BucketSet(0, kBucketCount).to_proto();
  } else if (const LayoutHint* known = layouts_.find(directory_id);
             known != nullptr && redirect.narrow_bucket_count > 0) {
    layout.narrow_buckets = known->narrow_buckets;
  }
  // The narrow buckets only become fewer, so their count identifies them.
  const bool is_current = BucketSet(layout.narrow_buckets).get_bucket_count() == redirect.narrow_bucket_count;
  cache_layout(directory_id, std::move(layout));
  if (is_current) co_return;
  count_event<"routing.narrow_buckets_fetched">();
  ShardCall call{.deadline = deadline};
  call.request.mutable_get_attributes()->set_file_id(directory_id);
  std::ignore = co_await call_home(directory_id, call);
}

proto::NameReference Router::make_name_reference(FileId directory_id, std::string_view name) {
  proto::NameReference reference;
  reference.set_directory_id(directory_id);
  reference.set_name(name.data(), name.size());
  reference.set_directory_home_hint(guess_home(directory_id));
  reference.set_holder_hint(guess_holder(directory_id, name));
  return reference;
}

Status Router::check_history() const {
  if (history_ == nullptr) return {};
  if (maps_.get_successor_map()) history_->record_restore();
  return history_->get_status();
}

void Router::record_reply_hints(const proto::ShardReply& reply) {
  clock_.observe_timestamp(reply.time());
  request_expiry_.record_reply(reply);
  KnownIndex& known = known_indexes_[ShardId{reply.shard()}];
  known = {std::max(known.index, reply.log_index()), runtime_.get_time() + kKnownIndexLifetime};
  if (reply.lookup().has_entry())
    cache_home(FileId{reply.lookup().entry().file_id()}, ShardId{reply.lookup().entry().home()});
  if (!reply.has_attributes()) return;
  const FileId file_id{reply.attributes().file_id()};
  cache_home(file_id, ShardId{reply.shard()});
  if (reply.attributes().layout_epoch() == 0) return;
  parent_ids_.insert(file_id, FileId{reply.attributes().parent_id()});
  cache_layout(reply.attributes());
}

Timestamp Router::correct_write_time(Timestamp write_time, Timestamp wall_time) {
  if (!write_times_.check_clock(clock_.generate_timestamp(), wall_time)) clock_.observe_timestamp(wall_time);
  return write_times_.correct_time(write_time);
}

ScopeGuard Router::acquire_slot(proto::RequestId& request_id) {
  if (free_slots_.empty()) {
    free_slots_.push_back(running_sequences_.size());
    running_sequences_.push_back(0);
  }
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  request_id.set_slot(slot);
  return ScopeGuard([this, slot] {
    running_sequences_[slot] = 0;
    free_slots_.push_back(slot);
  });
}

// Extends `expiry` until it is canceled, but not beyond the timeout of the copy, which runs from `progress_time`.
Task<> Router::renew_request(const ShardCall& call, Duration timeout, const Instant& progress_time, Instant& expiry) {
  while (true) {
    co_await sleep_for(runtime_, kRenewalInterval);
    expiry = std::max(expiry, std::min(runtime_.get_time() + call.lifetime, progress_time + timeout));
    proto::ShardRequest ping;
    ping.set_shard(call.request.shard());
    ping.set_client_id(client_id_);
    ping.mutable_ping()->set_renewed_sequence(call.request.request_id().sequence());
    request_expiry_.set_expiry(ping, expiry);
    proto::ShardReply reply;
    if (co_await leaders_.send_request(ping, reply, {.timeout = timeout, .traffic_class = TrafficClass::kControl}))
      request_expiry_.record_reply(reply);
  }
}

// Sends copies of one attempt until the shard's leader answers one. Only that answer is definite: a server's refusal
// (kNotLeader, say) tells nothing about an earlier copy.
Task<Status> Router::run_attempt(ShardId shard, ShardCall& call, proto::ShardReply& reply) {
  const Instant start_time = runtime_.get_time();
  bool may_have_executed = false;
  Duration copy_timeout = kCopyTimeout;
  Backoff backoff(runtime_, 5 * kInitialRetryDelay, kMaximumRetryDelay);
  Backoff overload_backoff(runtime_, 5 * kInitialRetryDelay, kMaximumOverloadDelay);
  Instant expiry = Instant::min();  // Of the latest copy, until one is answered.
  const ScopeGuard on_end([this, &expiry] { request_expiry_.record_abandonment(expiry); });
  for (int copy_count = 1;; ++copy_count) {
    if (const Status history = check_history(); !history) {
      // Loops that repeat a failed call must not occupy the event loop.
      co_await sleep_for(runtime_, kLostHistoryDelay);
      const Error& error = history.error();
      co_return Failure(Error{may_have_executed ? ErrorCode::kOutcomeUnknown : error.code, error.message});
    }
    if (history_ != nullptr) history_->set_known_position(call.request);
    call.request.set_time(clock_.generate_request_time());
    if (clock_.is_synchronized()) call.request.set_hybrid_time(clock_.generate_timestamp());
    if (call.request.write().has_write_time())
      call.request.mutable_write()->set_write_time(write_times_.correct_time(call.request.write().write_time()));
    call.request.set_map_version(maps_.get_map()->version());
    const Instant send_time = copy_count == 1 ? start_time : runtime_.get_time();
    if (call.delivery == Delivery::kExactlyOnce) {
      expiry = std::min({send_time + call.lifetime, call.deadline, call.expiry_limit.value_or(Instant::max())});
      request_expiry_.set_expiry(call.request, expiry);
    }
    Instant progress_time = send_time;
    Duration timeout = std::max<Duration>(call.deadline - send_time, 1ms);
    if (call.delivery != Delivery::kAtMostOnce) timeout = std::min(timeout, copy_timeout);
    TaskScope renewal;
    if (call.delivery == Delivery::kExactlyOnce && is_renewable(call.request, call.payload.size()))
      renewal.spawn(renew_request(call, timeout, progress_time, expiry));
    const Status status = co_await leaders_.send_request(call.request, reply,
                                                         {.timeout = timeout,
                                                          .lane = call.lane,
                                                          .payload = call.payload,
                                                          .reply_payload = &call.reply_payload,
                                                          .traffic_class = select_traffic_class(call),
                                                          .reply_payload_bytes = get_reply_payload_bytes(call.request),
                                                          .progress_time = &progress_time,
                                                          .stream_id = call.request.write().file_id()});
    renewal.cancel_all();
    call.deadline += std::min(progress_time - send_time, Instant::max() - call.deadline);
    if (status) {
      expiry = Instant::min();
      if (history_ != nullptr) history_->record_reply(reply);
      if (reply.lacks_known_position()) continue;
      if (reply.wall_time() != 0 && call.request.hybrid_time() != 0)
        write_times_.record_reply(call.request.hybrid_time(), clock_.generate_timestamp(), reply.wall_time());
      if (reply.wall_time() != 0) {
        clock_.observe_wall_time({reply.wall_time(), decode_clock_slew(reply)}, send_time,
                                 HybridClock::kClientReadingLifetime);
      }
      record_reply_hints(reply);
      // One passed check covers the later attempts, also at other shards. kRecordsExpired precedes the check.
      if (const auto code = static_cast<ErrorCode>(reply.error().code());
          code != ErrorCode::kLeaseUnconfirmed && code != ErrorCode::kRecordsExpired) {
        call.request.clear_clock_limit_ns();
      }
      if (!reply.has_error()) co_return status;
      Error error = decode_error(reply.error());
      call.retry_delay = reply.error().retry_delay_ms() * 1ms;
      if (error.code == ErrorCode::kRequestExpired && reply.term() == call.request.expiry_term()) {
        call.lifetime = 2 * std::max(call.lifetime, progress_time - send_time);
      }
      // The record of an earlier copy may be among the expired ones, however little time this clock shows.
      if (error.code == ErrorCode::kRecordsExpired && may_have_executed) {
        co_return make_deadline_error(ErrorCode::kOutcomeUnknown, shard, error);
      }
      co_return Failure(std::move(error));
    }
    const Error& error = status.error();
    if (is_permanent(error.code) && !may_have_executed) co_return status;
    may_have_executed |= is_outcome_unknown(error.code) && may_have_effect(call);
    if (error.code == ErrorCode::kTimeout) copy_timeout += kCopyTimeout;
    const Instant now = runtime_.get_time();
    if (may_have_executed && now >= call.deadline && call.extend_deadline) call.extend_deadline();
    if (may_have_executed && (call.delivery == Delivery::kAtMostOnce || now >= call.deadline)) {
      co_return make_deadline_error(ErrorCode::kOutcomeUnknown, shard, error);
    }
    if (now >= call.deadline) co_return make_deadline_error(ErrorCode::kUnreachable, shard, error);
    if (may_have_executed && call.delivery == Delivery::kExactlyOnce)
      call.request.mutable_request_id()->set_is_repeat(true);
    if (error.code == ErrorCode::kOverloaded) {
      co_await overload_backoff.wait();
    } else if (copy_count >= kUndelayedRetryCount) {
      co_await backoff.wait();
    }
  }
}

// For a change whose confirmation was late. That answer queues behind the sender's other requests, so concurrent
// retries would keep a slow link too full for any of them.
Task<Status> Router::run_serial_attempt(ShardId shard, ShardCall& call, proto::ShardReply& reply) {
  ScopeGuard slot;
  while (true) {
    const Instant start_time = runtime_.get_time();
    slot = co_await serial_attempt_slots_.acquire();
    call.deadline += std::min(runtime_.get_time() - start_time, Instant::max() - call.deadline);
    if (serial_stall_time_ <= start_time) break;
    // Otherwise each attempt at an unavailable shard would extend the deadlines of all later ones.
    slot = {};
    HLFS_CO_TRY(co_await refresh_known_index(shard, call.deadline));
  }
  // An unavailable shard must not stop the retries at the others.
  Timer release_timer(runtime_);
  release_timer.start(kRequestLifetime, [this, &slot] {
    serial_stall_time_ = runtime_.get_time();
    slot = {};
  });
  co_return co_await run_attempt(shard, call, reply);
}

// With an outdated index, the loss of a request's first copy would make its outcome unknown.
Task<Status> Router::refresh_known_index(ShardId shard, Instant deadline) {
  ShardCall call{.deadline = deadline};
  call.request.mutable_ping();
  HLFS_CO_TRY(co_await call_shard(shard, call));
  co_return Status{};
}

Task<Status> Router::run_attempts(ShardId shard, ShardCall& call, proto::ShardReply& reply) {
  call.request.set_shard(shard);
  call.request.set_client_id(client_id_);
  if (snapshot_id_ != 0) call.request.set_snapshot_id(snapshot_id_);
  if (call.request.priority() == 0) call.request.set_priority(clock_.generate_request_time());
  ScopeGuard slot;
  if (call.delivery == Delivery::kExactlyOnce) slot = acquire_slot(*call.request.mutable_request_id());
  Backoff backoff(runtime_, kInitialRetryDelay, kMaximumRetryDelay);
  while (true) {
    if (call.delivery == Delivery::kExactlyOnce) {
      if (runtime_.get_time() >= known_indexes_[shard].expiry) {
        HLFS_CO_TRY(co_await refresh_known_index(shard, call.deadline));
      }
      proto::RequestId& request_id = *call.request.mutable_request_id();
      request_id.set_sequence(next_sequence_++);
      running_sequences_[request_id.slot()] = request_id.sequence();
      request_id.set_is_repeat(false);
      request_id.set_known_index(known_indexes_[shard].index);
    }
    Task<Status> attempt =
        reply.error().is_unconfirmed() ? run_serial_attempt(shard, call, reply) : run_attempt(shard, call, reply);
    const Instant start_time = runtime_.get_time();
    Status status = co_await attempt;
    if (status || call.delivery == Delivery::kAtMostOnce) co_return status;
    if (has_error(status, ErrorCode::kNoSpace) && call.retry_delay > 0s) {
      // An attempt that the deadline interrupts would have an unknown outcome.
      const Duration margin = call.retry_delay + kMaximumRetryDelay + 4 * (runtime_.get_time() - start_time);
      if (call.deadline - runtime_.get_time() <= margin) co_return status;
    } else if (!is_transient_refusal(status.error().code)) {
      co_return status;
    }
    if (call.expiry_limit && has_error(status, ErrorCode::kRequestExpired)) co_return status;
    // With kOverloaded, the delay is a wait in an advancing queue.
    if (has_error(status, ErrorCode::kOverloaded))
      call.deadline += std::min(call.retry_delay, Instant::max() - call.deadline);
    if (const Duration delay = std::min(call.retry_delay, call.deadline - runtime_.get_time()); delay > 0s)
      co_await sleep_for(runtime_, delay);
    if (runtime_.get_time() >= call.deadline)
      co_return make_deadline_error(ErrorCode::kUnreachable, shard, status.error());
    count_event<"routing.refusal_retried">();
    co_await backoff.wait();
  }
}

Task<ShardResult> Router::call_shard(ShardId shard, ShardCall& call) {
  proto::ShardReply reply;
  HLFS_CO_TRY(co_await run_attempts(shard, call, reply));
  co_return reply;
}

Task<ShardResult> Router::follow_redirects(ShardId shard, FileId file_id, ErrorCode refusal, ShardCall& call) {
  Backoff backoff(runtime_, kInitialRetryDelay, kMaximumRetryDelay);
  for (int hop_count = 1;; ++hop_count) {
    proto::ShardReply reply;
    Status status = co_await run_attempts(shard, call, reply);
    if (status) co_return reply;
    Error& error = status.error();
    if (error.code != refusal || !error.redirect) co_return Failure(std::move(error));
    if (runtime_.get_time() >= call.deadline) co_return make_deadline_error(ErrorCode::kUnreachable, shard, error);
    shard = ShardId{error.redirect->target};
    if (refusal == ErrorCode::kMoved) {
      count_event<"routing.moved_file_followed">();
      cache_home(file_id, shard);
    } else {
      count_event<"routing.stale_layout_followed">();
      // The home may refuse all requests but those of fsck.
      if (!call.request.is_from_fsck()) co_await update_layout_hint(file_id, *error.redirect, call.deadline);
    }
    if (hop_count > kUndelayedRetryCount) co_await backoff.wait();
  }
}

Task<ShardResult> Router::call_home(FileId file_id, ShardCall& call) {
  return follow_redirects(guess_home(file_id), file_id, ErrorCode::kMoved, call);
}

Task<ShardResult> Router::call_holder(const proto::NameReference& name, ShardCall& call) {
  return follow_redirects(ShardId{name.holder_hint()}, FileId{name.directory_id()}, ErrorCode::kStaleLayout, call);
}

}  // namespace hlfs
