#include "daemon/shard_service.h"

#include "common/event_counter.h"
#include "daemon/clock_synchronization.h"
#include "daemon/shard_actions.h"
#include "namespace/content.h"
#include "namespace/create.h"
#include "namespace/directory_times.h"
#include "namespace/file_locks.h"
#include "namespace/file_views.h"
#include "namespace/grants.h"
#include "namespace/listing.h"
#include "namespace/listing_coordinator.h"
#include "namespace/lookup.h"
#include "namespace/name_changes.h"
#include "namespace/orphan_relay.h"
#include "namespace/owner_change.h"
#include "namespace/renewal_service.h"
#include "namespace/retained_copies.h"
#include "namespace/sender_confirmation.h"
#include "namespace/write_delegations.h"
#include "namespace/writes.h"
#include "namespace/xattrs.h"
#include "raft/raft_options.h"
#include "rebalance/handoff.h"
#include "rebalance/rebalancer.h"
#include "rebalance/repair.h"
#include "rebalance/staging.h"
#include "rebalance/widening.h"
#include "routing/methods.h"
#include "shard/client_records.h"
#include "shard/request_pacer.h"
#include "shard/retry_schedule.h"
#include "shard/shard_history.h"
#include "snapshot/reserve_check.h"
#include "snapshot/retained_blob_import.h"
#include "snapshot/snapshot_service.h"
#include "transaction/participant.h"

namespace hlfs {
namespace {

using Operation = proto::ShardRequest::OperationCase;

// Each replica measures its free space once per tick.
constexpr Duration kSpaceMeasurementDelay = 2 * RaftOptions().tick_interval;

// A removal that waited longer would expire with its client's leases. The client reduces its concurrency instead.
constexpr Duration kRemovalAdmissionTimeout = 500ms;

bool is_foreground_request(const Request& request) {
  return request.call.get_role() < Role::kServer && !request.message.has_get_report() && !request.message.has_ping() &&
         !request.message.has_poll_orphans() && !request.message.has_renew_leases() &&
         !request.message.remove().is_bulk();
}

// Whether a shard with ShardRecord.awaits_rebuild executes the request: it reveals and changes no file, finishes an
// earlier transaction, or is one that fsck's own requests cause.
bool is_allowed_before_rebuild(const proto::ShardRequest& message, Role role) {
  switch (message.operation_case()) {
    case Operation::kPing:
    case Operation::kGetReport:
    case Operation::kReleaseLease:
    case Operation::kRecallLeases:
    case Operation::kPollOrphans:
    case Operation::kListOrphans:
    case Operation::kResolve:
    case Operation::kQueryOutcome:
    case Operation::kQueryIntent:
    case Operation::kDropForward:
    case Operation::kRepairEntry:
    case Operation::kAcquireRange:
    case Operation::kWidenLayout:
      return true;
    case Operation::kPrepare: {
      const proto::Action& action = message.prepare().intent().action();
      return action.has_rewrite_view() || action.release_buckets().keeps_entries();
    }
    default:
      return message.is_from_fsck() && role >= Role::kAdministrator;
  }
}

// The client of a snapshot sets snapshot_id in all requests.
bool reads_snapshot(const proto::ShardRequest& message) {
  return message.snapshot_id() != 0 && !message.has_ping() && !message.has_get_report() && !message.has_release_lease();
}

// Returns 0 for every other request.
FileId get_renamed_or_removed_id(const Request& request) {
  if (request.reply.has_error()) return {};
  return FileId{request.message.has_rename() ? request.message.rename().file_id() : request.message.remove().file_id()};
}

bool has_renamed_or_removed_directory(const Request& request) {
  return get_renamed_or_removed_id(request) != 0 &&
         (request.message.remove().is_directory() || request.reply.attributes().type() == proto::FILE_TYPE_DIRECTORY);
}

// A request that has failed inside this shard has had no effect, whatever became of the shard's own requests.
Error make_definite_error(Error error) {
  if (is_outcome_unknown(error.code) || error.code == ErrorCode::kUnreachable || error.code == ErrorCode::kNotLeader) {
    return {ErrorCode::kConflict, describe_error(error)};
  }
  return error;
}

// What a reply still needs as proof that no later leader existed when its request was sent.
enum class TermProof : uint8_t { kNone, kAttestation, kHeartbeatRound };

// Whether a deposed leader's reply does no harm: it only causes another attempt, has no content, or stays true.
bool may_be_outdated(const Request& request) {
  // Any reply confirms the sender's leases, and the clock of a deposed leader may have stopped with the sender's.
  if (request.message.has_clock_limit_ns()) return false;
  const auto code = static_cast<ErrorCode>(request.reply.error().code());
  if (request.reply.has_error()) {
    return request.reply.error().has_redirect_target() || code == ErrorCode::kConflict ||
           code == ErrorCode::kOverloaded;
  }
  if (request.message.has_ping()) return !request.message.ping().confirms_term();
  // A marker proves that the provisional record has committed. Every leader since then has that record, or runs the
  // transaction, until the decision is durable.
  if (request.message.has_query_outcome()) return request.message.query_outcome().has_only_marker();
  // The next page continues at the applied index of this one, and so includes what a successor has added.
  if (request.message.has_list_orphans()) return true;
  if (request.message.has_cut_snapshot())
    return request.message.cut_snapshot().step() != proto::CutSnapshot::STEP_RELEASE;
  return request.message.has_release_lease() || request.message.has_fetch_blob() ||
         request.message.has_read_retained_blob();
}

}  // namespace

class ShardService::Implementation {
 public:
  Implementation(Leadership& leadership, RpcEndpoint& rpc, ClientChannels& channels, Router& router,
                 const ShardOptions& options, RequestStatistics& statistics, ServerLimits& server_limits)
      : rpc_(rpc),
        statistics_(statistics),
        shard_(leadership, rpc, channels, router, options),
        rebalancer_(shard_, coordinator_, server_limits) {
    create_root(shard_);
    requests_.spawn(shard_.store.shrink_idle_cache(shard_.runtime));
  }

  void handle_request(proto::ShardRequest message, IncomingCall call) {
    if (is_from_server(message) && call.get_role() < Role::kServer) {
      return call.send_error({ErrorCode::kUnauthenticated, "this shard operation needs a server's key"});
    }
    if (!history_.contains_position(message.known_position()))
      return requests_.spawn(report_missing_position(std::move(call)));
    if (shard_.awaits_rebuild() && !is_allowed_before_rebuild(message, call.get_role())) {
      count_event<"shard.refused_before_rebuild">();
      return call.send_error(
          {ErrorCode::kOverloaded, fmt::format("shard {} waits for `hlfs fsck --repair-names`", shard_.id)});
    }
    if (message.snapshot_id() != 0) message.clear_request_id();  // It changes nothing.
    if (message.has_request_id() && shard_.leadership.is_overloaded()) {
      count_event<"shard.refused_when_overloaded">();
      statistics_.record_error(ErrorCode::kOverloaded);
      return call.send_error(
          {ErrorCode::kOverloaded, fmt::format("shard {} has too many uncommitted entries", shard_.id)});
    }
    pacer_.start_request(std::move(message), std::move(call));
  }

  LeaseTable& get_leases() { return shard_.leases; }

  proto::ShardReport get_report() {
    Batch rows(shard_.store);
    proto::ShardReport report;
    report.set_shard(shard_.id);
    *report.mutable_state() = shard_.read_state();
    report.set_next_index(rows.get_next_index());
    participant_.add_to_report(report);
    coordinator_.add_to_report(report);
    rebalancer_.add_to_report(rows, report);
    snapshots_.add_to_report(rows, report);
    for (const Queue queue : {Queue::kOrphan, Queue::kResidue, Queue::kTombstone, Queue::kTruncated}) {
      if (!report.has_cleanup_work() && rows.find_first_item(queue)) report.set_has_cleanup_work(true);
    }
    if (rows.contains_prefix(kCommitPrefix)) report.set_has_cleanup_work(true);
    return report;
  }

 private:
  Task<> report_missing_position(IncomingCall call) {
    co_await shard_.leadership.confirm_term();
    proto::ShardReply reply;
    reply.set_shard(shard_.id);
    reply.set_lacks_known_position(true);
    call.send_reply(reply);
  }

  Task<> serve_request(proto::ShardRequest message, IncomingCall call) {
    Request request(shard_, std::move(message), std::move(call));
    RebalanceLimits& limits = rebalancer_.get_limits();
    const bool is_bulk = request.message.remove().is_bulk();
    std::optional<ScopeGuard> admission;
    if (is_bulk) {
      admission = co_await run_with_timeout(shard_.runtime, kRemovalAdmissionTimeout, limits.admit_removal());
      if (!admission) count_event<"removal.admission_timed_out">();
    }
    const bool is_measured = !is_bulk && is_metadata_mutation(request.message, request.call, shard_.options);
    const Instant start_time = shard_.runtime.get_time();
    const LogIndex arrival_index = shard_.leadership.get_next_index();
    {
      ScopeGuard slot;
      if (request.message.has_request_id()) {
        slot = co_await records_.lock_slot(request.message);
      }
      if (!request.message.has_request_id() || !records_.answer_from_record(request)) {
        Status status = co_await dispatch_request(request);
        if (has_error(status, ErrorCode::kNoSpace) && request.message.has_request_id()) {
          status = co_await confirm_lack_of_space(std::move(status));
        } else if (has_error(status, ErrorCode::kUnreachable) && is_upload_blocked_by_space(request)) {
          request.retry_delay = kSpaceMeasurementDelay;
          status = make_error(ErrorCode::kNoSpace, "shard {} has a full member, and another one is down", shard_.id);
        }
        finish_execution(request, status);
      }
    }
    if (request.rows.get_dependency() > shard_.leadership.get_applied_index()) {
      co_await request.rows.wait_until_committed(request.urgency);
    }
    const TermProof proof = select_term_proof(request, arrival_index);
    if (proof == TermProof::kHeartbeatRound) co_await shard_.leadership.confirm_term();
    if (snapshots_.get_cut().withholds_replies() && !request.message.has_cut_snapshot())
      co_await snapshots_.get_cut().wait_until_resumed();
    request.reply.set_needs_attestation(proof == TermProof::kAttestation);
    request.reply.set_may_be_outdated(proof == TermProof::kNone && may_be_outdated(request));
    request.reply.set_term(shard_.leadership.get_term());
    const Duration latency = shard_.runtime.get_time() - start_time;
    admission.reset();
    if (rpc_.is_overloaded()) limits.scheduler.record_overload();
    if (is_measured) limits.record_mutation(latency);
    if (is_foreground_request(request)) limits.record_request(start_time + latency);
    statistics_.record_latency(request.message.operation_case(), latency);
    if (request.reply.has_error()) statistics_.record_error(static_cast<ErrorCode>(request.reply.error().code()));
    if (request.message.set_attributes().has_size() && !request.reply.attributes().write_delegations().empty())
      co_await recall_truncated_pages(shard_, request);
    if (has_changed_owner(request)) co_await announce_owner_change(shard_, request);
    if (has_renamed_or_removed_directory(request))
      co_await shard_.leases.wait_for_former_observers(request.message.request_id().is_repeat());
    if (const FileId file_id = get_renamed_or_removed_id(request); shard_.leases.has_observers(file_id)) {
      co_await shard_.leases.announce_change(file_id, request.message.client_id());
    }
    request.reply.set_shard(shard_.id);
    request.reply.set_clock_ns(start_time.time_since_epoch().count() + latency.count());
    request.reply.set_machine_id(shard_.runtime.get_machine_id());
    if (request.call.get_role() != Role::kServer) report_wall_time(shard_.router, request.reply);
    request.reply.set_map_version(shard_.router.get_maps().get_map()->version());
    if (!is_from_server(request.message)) *request.reply.mutable_position() = history_.get_applied_position();
    request.reply.set_log_index(shard_.leadership.get_applied_index());
    request.call.send_reply(request.reply, std::move(request.reply_payload), std::move(request.reply_payload_tail));
  }

  // The leader learns of freed space only from the replicas' next measurement and heartbeat. If `refusal` stems from an
  // outdated report, returns kConflict, so that the client repeats its request.
  Task<Status> confirm_lack_of_space(Status refusal) {
    if (!shard_.leadership.is_full()) co_return refusal;
    const LayoutEpoch epoch = shard_.router.get_maps().get_newest_epoch();
    co_await sleep_for(shard_.runtime, kSpaceMeasurementDelay);
    co_await shard_.leadership.confirm_term();
    // A new table may offer an interim holder.
    if (shard_.leadership.is_full() && shard_.router.get_maps().get_newest_epoch() == epoch) co_return refusal;
    count_event<"shard.outdated_space_report_detected">();
    co_return make_error(ErrorCode::kConflict, "shard {} has free space again", shard_.id);
  }

  // Whether the write can succeed once a member returns, or a full one has space. See ShardError.retry_delay_ms.
  bool is_upload_blocked_by_space(const Request& request) const {
    return request.message.has_request_id() && request.call.get_payload().size() > shard_.options.inline_write_bytes &&
           !shard_.leadership.list_full_voters().empty() && !shard_.leadership.are_members_caught_up();
  }

  // `arrival_index` was the next log index when `request` arrived.
  TermProof select_term_proof(const Request& request, LogIndex arrival_index) const {
    const Leadership& leadership = shard_.leadership;
    // An unlogged outcome may combine local rows with another shard's answer from after that entry's commitment.
    const bool is_unlogged = !request.is_recorded && (request.reply.has_error() || request.message.has_request_id());
    if (!is_unlogged && leadership.get_applied_index() >= arrival_index) return TermProof::kNone;
    // The silence of a leader that has lost its followers makes the sender look for another.
    if (!leadership.has_lease()) return TermProof::kHeartbeatRound;
    if (may_be_outdated(request)) return TermProof::kNone;
    const auto& followers = request.message.attesting_followers();
    const bool is_attested =
        !followers.empty() && leadership.has_quorum_with({followers.data(), followers.data() + followers.size()});
    return is_attested ? TermProof::kAttestation : TermProof::kHeartbeatRound;
  }

  void finish_execution(Request& request, const Status& status) {
    HLFS_CHECK(!request.rows.has_writes(), "operation {} left uncommitted writes",
               request.message.operation_case() + 0);
    request.reservation.reset();
    request.observation = {};
    if (!status) {
      const Timestamp time = request.get_time();
      request.reply.Clear();
      request.reply.set_time(time);
      *request.reply.mutable_error() = encode_error(make_definite_error(status.error()));
      if (has_error(status, ErrorCode::kConflict) && request.retry_delay == 0s &&
          retries_.schedule_retry(request, shard_.runtime.get_time())) {
        // See Router::run_attempts.
        request.reply.mutable_error()->set_code(static_cast<uint32_t>(ErrorCode::kOverloaded));
      }
      request.reply.mutable_error()->set_retry_delay_ms(request.retry_delay / 1ms);
      request.reply.mutable_error()->set_is_unconfirmed(request.is_unconfirmed);
    }
    // An earlier copy may still arrive, and must then get this answer instead of executing.
    if (request.message.request_id().is_repeat() && !request.is_recorded) {
      count_event<"client_record.repeat_without_effect_recorded">();
      request.propose_outcome();
    }
  }

  Status handle_get_report(Request& request) {
    if (request.message.get_report().expedites_moves()) rebalancer_.expedite_moves();
    *request.reply.mutable_report() = get_report();
    request.rows.depend_on_all_entries();
    return {};
  }

  // See client/clock_witnesses.h.
  bool is_within_clock_limit(const proto::ShardRequest& message) const {
    return message.clock_limit_term() == shard_.leadership.get_term() &&
           shard_.runtime.get_time() < Instant(Duration(message.clock_limit_ns()));
  }

  Task<Status> dispatch_request(Request& request) {
    if (request.message.has_clock_limit_ns() && !is_within_clock_limit(request.message)) {
      return make_ready_task<Status>(make_error(ErrorCode::kLeaseUnconfirmed));
    }
    // See ActionResult.is_late.
    if (!request.message.has_prepare() && has_expired(shard_, request.message)) {
      return make_ready_task<Status>(make_error(ErrorCode::kRequestExpired));
    }
    if (reads_snapshot(request.message)) return snapshots_.handle_request(request);
    if (Status status = reserve_check_.check_request(request.message); !status)
      return make_ready_task(std::move(status));
    const AccessSubjects subjects = list_accessed_subjects(request.message);
    const bool is_reserved = !begin_access(shard_, request, subjects);
    const std::optional<LinkCountOrder::Ticket> ticket =
        enter_link_count_order(shard_, request, get_accessed_file_id(request.message));
    if (!is_reserved && !ticket && !is_locked_read(request)) return call_handler(request);
    return call_handler_later(request, is_reserved ? subjects : AccessSubjects(), ticket);
  }

  bool is_locked_read(const Request& request) {
    return request.message.has_read() &&
           !shard_.locks.is_readable(make_inode_lock(FileId{request.message.read().file_id()}));
  }

  Task<Status> call_handler_later(Request& request, AccessSubjects reserved_subjects,
                                  std::optional<LinkCountOrder::Ticket> ticket) {
    const FileId file_id = get_accessed_file_id(request.message);
    // These waits may be for a paused client or server, which must not stop the reads of other files.
    if (request.message.has_read()) request.call.release_budget();
    if (!reserved_subjects.empty()) {
      const proto::Prepare* prepare = request.message.has_prepare() ? &request.message.prepare() : nullptr;
      HLFS_CO_TRY(co_await wait_for_reservations(shard_, std::move(reserved_subjects), prepare));
    }
    if (ticket) HLFS_CO_TRY(co_await wait_for_name_changes(shard_, request, file_id, *ticket));
    if (is_locked_read(request)) HLFS_CO_TRY(co_await shard_.locks.wait_until_readable(make_inode_lock(file_id)));
    if (request.message.has_read()) co_await request.call.reacquire_budget();
    co_return co_await call_handler(request);
  }

  // The snapshot that is being cut may still have the inode, whose deletion the sender has logged after its marker.
  Task<Status> drop_forward_after_cut(Request& request) {
    co_await snapshots_.get_cut().wait_until_resumed();
    co_return co_await reclaimer_.handle_drop_forward(request);
  }

  Task<Status> call_handler(Request& request) {
    switch (request.message.operation_case()) {
      case Operation::kLookup:
        return handle_lookup(shard_, request);
      case Operation::kGetAttributes:
        return handle_get_attributes(shard_, request);
      case Operation::kCreate:
        return handle_create(shard_, request);
      case Operation::kLink:
        return handle_link(shard_, coordinator_, request);
      case Operation::kRemove:
        return handle_remove(shard_, coordinator_, request);
      case Operation::kRename:
        return handle_rename(shard_, coordinator_, request);
      case Operation::kRead:
        return handle_read(shard_, request, rpc_.has_read_backlog());
      case Operation::kWrite:
        return handle_write(shard_, compactor_, request);
      case Operation::kSetAttributes:
        return handle_set_attributes(shard_, request);
      case Operation::kPunchHole:
        return handle_punch_hole(shard_, compactor_, request);
      case Operation::kSeek:
        return recall_and_seek(shard_, request);
      case Operation::kGetXattr:
        return handle_get_xattr(shard_, request);
      case Operation::kSetXattr:
        return handle_set_xattr(shard_, request);
      case Operation::kChangeLock:
        return file_locks_.handle_change_lock(request);
      case Operation::kRenewHandle:
        return file_locks_.handle_renew_handle(request);
      case Operation::kChangeDelegation:
        return handle_change_delegation(shard_, request);
      case Operation::kRecall:
        return handle_recall(shard_, request);
      case Operation::kPollOrphans:
        return make_ready_task<Status>(orphan_relay_.handle_poll_orphans(request));
      case Operation::kRenewOrphans:
        return make_ready_task<Status>(handle_renew_orphans(shard_, request));
      case Operation::kListOrphans:
        return make_ready_task<Status>(handle_list_orphans(shard_, request));
      case Operation::kGetLayout:
        return handle_get_layout(shard_, request);
      case Operation::kReleaseLease:
        shard_.leases.release(FileId{request.message.release_lease().directory_id()}, request.message.client_id(),
                              std::numeric_limits<Timestamp>::max());
        return make_ready_task<Status>({});
      case Operation::kRenewLeases:
        return make_ready_task<Status>(renewal_service_.handle_renew_leases(request));
      case Operation::kRecallLeases:
        return renewal_service_.handle_recall_leases(request);
      case Operation::kBeginListing:
        return listings_.handle_begin(request);
      case Operation::kConfirmListing:
        return make_ready_task<Status>(listings_.handle_confirm(request));
      case Operation::kContinueListing:
        return make_ready_task<Status>(listings_.handle_continue(request));
      case Operation::kTakeSnapshot:
        return listing_coordinator_.handle_take_snapshot(request);
      case Operation::kPing:
        if (request.message.ping().renewed_sequence() != 0)
          shard_.renewals.record_renewal(request.message, shard_.runtime.get_time());
        if (request.message.ping().requests_wall_clock()) report_reference_clock(shard_.router, request.reply);
        return make_ready_task<Status>({});
      case Operation::kGetReport:
        return make_ready_task<Status>(handle_get_report(request));
      case Operation::kReadView:
        return handle_read_view(shard_, request);
      case Operation::kRewriteViews:
        return handle_rewrite_views(coordinator_, request);
      case Operation::kQueryArrival:
        return handle_query_arrival(shard_, request);
      case Operation::kAcquireRange:
        return handle_acquire_range(shard_, request);
      case Operation::kWidenLayout:
        if (request.message.widen_layout().moves_entries()) return hand_off_narrow_buckets(coordinator_, request);
        return handle_widen_layout(coordinator_, request);
      case Operation::kPrepare:
        return participant_.handle_prepare(request);
      case Operation::kResolve:
        return make_ready_task<Status>(participant_.handle_resolve(request));
      case Operation::kQueryOutcome:
        return make_ready_task<Status>(coordinator_.handle_query(request));
      case Operation::kQueryIntent:
        return make_ready_task<Status>(Participant::handle_query(request));
      case Operation::kStageRows:
        return handle_stage_rows(shard_, reclaimer_, rebalancer_.get_limits(), staging_space_, request);
      case Operation::kImportRows:
        if (is_retained_blob_import(request.message.import_rows())) return handle_retained_blob_import(shard_, request);
        return handle_import_rows(shard_, reclaimer_, request);
      case Operation::kPrecopyBlobs:
        return handle_precopy_blobs(shard_, rebalancer_.get_limits(), request);
      case Operation::kFetchBlob:
        return handle_fetch_blob(shard_, request);
      case Operation::kRepairEntry:
        return handle_repair_entry(shard_, request);
      case Operation::kDropForward:
        return drop_forward_after_cut(request);
      case Operation::kCutSnapshot:
      case Operation::kAdoptBlobs:
      case Operation::kReadRetainedBlob:
        return snapshots_.handle_request(request);
      case Operation::kGetEntryChange:
        return handle_get_entry_change(shard_, request);
      case Operation::OPERATION_NOT_SET:
        break;
    }
    return make_ready_task<Status>(
        make_error(ErrorCode::kUnknownVersion, "the request has no operation that this server knows"));
  }

  RpcEndpoint& rpc_;
  RequestStatistics& statistics_;
  NamespaceShard shard_;
  ShardHistory history_{shard_};
  SnapshotService::Preserver snapshot_preserver_{shard_};
  ReserveCheck reserve_check_{shard_};
  ClientRecords records_{shard_};
  RetrySchedule retries_;
  Reclaimer reclaimer_{shard_};
  RetentionWorker retention_worker_{shard_};
  ShardActions actions_{shard_, reclaimer_};
  Participant participant_{shard_, actions_, shard_.entry_watchers};
  Coordinator coordinator_{shard_, actions_, records_};
  Compactor compactor_{shard_};
  FileLockService file_locks_{shard_};
  OrphanRelay orphan_relay_{shard_};
  RenewalService renewal_service_{shard_};
  ListingService listings_{shard_};
  ListingCoordinator listing_coordinator_{shard_};
  StagingSpace staging_space_{shard_, rpc_};
  Rebalancer rebalancer_;
  SnapshotService snapshots_{shard_, snapshot_preserver_, coordinator_.get_decision_gate(), rebalancer_.get_limits()};
  TaskScope requests_;
  RequestPacer pacer_{shard_.runtime, shard_.store, shard_.options,
                      [this](proto::ShardRequest&& message, IncomingCall&& call) {
                        requests_.spawn(serve_request(std::move(message), std::move(call)));
                      }};
};

ShardService::ShardService(Leadership& leadership, RpcEndpoint& rpc, ClientChannels& channels, Router& router,
                           const ShardOptions& options, RequestStatistics& statistics, ServerLimits& server_limits)
    : implementation_(
          std::make_unique<Implementation>(leadership, rpc, channels, router, options, statistics, server_limits)) {}

ShardService::~ShardService() = default;

void ShardService::handle_request(proto::ShardRequest request, IncomingCall call) {
  implementation_->handle_request(std::move(request), std::move(call));
}

proto::ShardReport ShardService::get_report() { return implementation_->get_report(); }
LeaseTable& ShardService::get_leases() { return implementation_->get_leases(); }

}  // namespace hlfs
