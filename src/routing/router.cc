#include "routing/router.h"

#include "common/event_counter.h"
#include "layout/layout_table.h"
#include "layout/narrow_layout.h"

namespace hlfs {
namespace {

constexpr size_t kHintGenerationSize = 1 << 16;
constexpr Duration kCopyTimeout = 10s;
constexpr Duration kInitialRetryDelay = 200us;
constexpr Duration kMaximumRetryDelay = 100ms;
constexpr int kUndelayedRetryCount = 3;
constexpr LayoutEpoch kNewestEpoch{std::numeric_limits<uint32_t>::max()};

bool is_transient_refusal(ErrorCode code) {
  return code == ErrorCode::kConflict || code == ErrorCode::kOverloaded || code == ErrorCode::kRecordsExpired;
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
  }
  return encoded;
}

Error decode_error(const proto::ShardError& error) {
  Error decoded{static_cast<ErrorCode>(error.code()), error.message()};
  if (error.has_redirect_target()) {
    decoded.redirect = Redirect{error.redirect_target(), error.redirect_epoch(), error.redirect_narrow_bucket_count()};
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
      layouts_(kHintGenerationSize) {}

ShardId Router::guess_home(FileId file_id) {
  const ShardId* home = homes_.find(file_id);
  return home != nullptr ? *home : get_birth_shard(file_id);
}

void Router::remember_home(FileId file_id, ShardId home) {
  if (home == get_birth_shard(file_id)) {
    homes_.erase(file_id);
  } else {
    homes_.insert(file_id, home);
  }
}

Router::LayoutHint& Router::guess_layout(FileId directory_id) {
  if (LayoutHint* layout = layouts_.find(directory_id)) return *layout;
  // Most directories are small.
  const bool is_narrow =
      directory_id != kRootId && std::cmp_greater(maps_.get_map()->shards_size(), kWideLayoutShardCount);
  return layouts_.insert(directory_id, {kNewestEpoch, BucketSet(0, is_narrow ? kBucketCount : 0).to_proto()});
}

Task<> Router::update_layout_hint(FileId directory_id, Redirect redirect, Instant deadline) {
  LayoutHint& layout = guess_layout(directory_id);
  layout.epoch = LayoutEpoch{redirect.epoch};
  if (BucketSet(layout.narrow_buckets).get_bucket_count() == redirect.narrow_bucket_count) co_return;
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
  const LayoutHint& layout = guess_layout(directory_id);
  if (const auto* table = maps_.find_table(std::min(layout.epoch, maps_.get_newest_epoch()))) {
    const Bucket bucket = get_bucket(hash_name(directory_id, name));
    reference.set_holder_hint(contains_bucket(layout.narrow_buckets, bucket)
                                  ? find_narrow_owner(*table, directory_id, bucket)
                                  : find_owner(*table, bucket));
  }
  return reference;
}

void Router::record_reply_hints(const proto::ShardReply& reply) {
  clock_.observe_timestamp(reply.time());
  LogIndex& known_index = known_indexes_[ShardId{reply.shard()}];
  known_index = std::max(known_index, reply.log_index());
  if (reply.has_entry()) remember_home(FileId{reply.entry().file_id()}, ShardId{reply.entry().home()});
  if (!reply.has_attributes()) return;
  const FileId file_id{reply.attributes().file_id()};
  remember_home(file_id, ShardId{reply.shard()});
  if (reply.attributes().layout_epoch() == 0) return;
  layouts_.insert(file_id, {LayoutEpoch{reply.attributes().layout_epoch()}, reply.attributes().narrow_buckets()});
}

ScopeGuard Router::acquire_slot(proto::RequestId& request_id) {
  if (free_slots_.empty()) free_slots_.push_back(slot_count_++);
  const uint32_t slot = free_slots_.back();
  free_slots_.pop_back();
  request_id.set_slot(slot);
  return ScopeGuard([this, slot] { free_slots_.push_back(slot); });
}

// Sends copies of one attempt until the shard's leader answers one. Only that answer is definite: a server's refusal
// (kNotLeader, say) tells nothing about an earlier copy.
Task<Status> Router::run_attempt(ShardId shard, ShardCall& call, proto::ShardReply& reply) {
  const Instant start_time = runtime_.get_time();
  const Instant repeat_deadline = start_time + kClientRecordLifetime / 2;
  bool may_have_executed = false;
  Duration copy_timeout = kCopyTimeout;
  Backoff backoff(runtime_, 5 * kInitialRetryDelay, kMaximumRetryDelay);
  for (int copy_count = 1;; ++copy_count) {
    call.request.set_time(clock_.generate_timestamp());
    call.request.set_map_version(maps_.get_map()->version());
    Duration timeout = std::max<Duration>(call.deadline - (copy_count == 1 ? start_time : runtime_.get_time()), 1ms);
    if (call.delivery != Delivery::kAtMostOnce) timeout = std::min(timeout, copy_timeout);
    const Status status = co_await leaders_.send_request(
        call.request, reply,
        {.timeout = timeout, .lane = call.lane, .payload = call.payload, .reply_payload = &call.reply_payload});
    if (status) {
      record_reply_hints(reply);
      if (!reply.has_error()) co_return status;
      Error error = decode_error(reply.error());
      // The record of an earlier copy may be among the expired ones only if that much time has passed.
      if (error.code == ErrorCode::kRecordsExpired && may_have_executed && runtime_.get_time() >= repeat_deadline) {
        co_return make_deadline_error(ErrorCode::kOutcomeUnknown, shard, error);
      }
      co_return Failure(std::move(error));
    }
    const Error& error = status.error();
    if (is_permanent(error.code) && !may_have_executed) co_return status;
    may_have_executed |= is_outcome_unknown(error.code);
    if (error.code == ErrorCode::kTimeout) copy_timeout += kCopyTimeout;
    const Instant now = runtime_.get_time();
    if (may_have_executed &&
        (call.delivery == Delivery::kAtMostOnce || now >= std::min(call.deadline, repeat_deadline))) {
      co_return make_deadline_error(ErrorCode::kOutcomeUnknown, shard, error);
    }
    if (now >= call.deadline) co_return make_deadline_error(ErrorCode::kUnreachable, shard, error);
    if (may_have_executed && call.delivery == Delivery::kExactlyOnce)
      call.request.mutable_request_id()->set_is_repeat(true);
    if (copy_count >= kUndelayedRetryCount || error.code == ErrorCode::kOverloaded) co_await backoff.wait();
  }
}

Task<Status> Router::run_attempts(ShardId shard, ShardCall& call, proto::ShardReply& reply) {
  call.request.set_shard(shard);
  call.request.set_client_id(client_id_);
  if (call.request.priority() == 0) call.request.set_priority(clock_.generate_timestamp());
  ScopeGuard slot;
  if (call.delivery == Delivery::kExactlyOnce) slot = acquire_slot(*call.request.mutable_request_id());
  Backoff backoff(runtime_, kInitialRetryDelay, kMaximumRetryDelay);
  while (true) {
    if (call.delivery == Delivery::kExactlyOnce) {
      proto::RequestId& request_id = *call.request.mutable_request_id();
      request_id.set_sequence(next_sequence_++);
      request_id.set_is_repeat(false);
      request_id.set_known_index(known_indexes_[shard]);
    }
    Status status = co_await run_attempt(shard, call, reply);
    if (status || !is_transient_refusal(status.error().code) || call.delivery == Delivery::kAtMostOnce)
      co_return status;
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
      remember_home(file_id, shard);
    } else {
      count_event<"routing.stale_layout_followed">();
      co_await update_layout_hint(file_id, *error.redirect, call.deadline);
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
