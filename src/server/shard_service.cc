#include "server/shard_service.h"

#include "common/event_counter.h"
#include "namespace/content.h"
#include "namespace/create.h"
#include "namespace/directory_times.h"
#include "namespace/file_locks.h"
#include "namespace/grants.h"
#include "namespace/listing.h"
#include "namespace/lookup.h"
#include "namespace/name_changes.h"
#include "namespace/read_leases.h"
#include "namespace/writes.h"
#include "namespace/xattrs.h"
#include "rebalance/actions.h"
#include "rebalance/rebalancer.h"
#include "rebalance/repair.h"
#include "rebalance/staging.h"
#include "rebalance/widening.h"
#include "shard/client_records.h"
#include "transaction/participant.h"

namespace hlfs {
namespace {

using Operation = proto::ShardRequest::OperationCase;

bool is_from_server(const proto::ShardRequest& message) { return message.operation_case() >= Operation::kAcquireRange; }

bool is_foreground_request(const Request& request) {
  return request.call.get_role() < Role::kServer && !request.message.has_get_report() && !request.message.has_ping();
}

// Returns 0 for every other request.
FileId get_renamed_or_removed_id(const Request& request) {
  if (request.reply.has_error()) return {};
  return FileId{request.message.has_rename() ? request.message.rename().file_id() : request.message.remove().file_id()};
}

// A request that has failed inside this shard has had no effect, whatever became of the shard's own requests.
Error make_definite_error(Error error) {
  if (is_outcome_unknown(error.code) || error.code == ErrorCode::kUnreachable || error.code == ErrorCode::kNotLeader) {
    return {ErrorCode::kConflict, describe_error(error)};
  }
  return error;
}

Task<Status> make_ready_task(Status status) { co_return status; }

}  // namespace

class ShardService::Implementation {
 public:
  Implementation(Leadership& leadership, RpcEndpoint& rpc, Router& router, const ShardOptions& options,
                 RequestStatistics& statistics)
      : statistics_(statistics), shard_(leadership, rpc, router, options) {
    create_root(shard_);
    requests_.spawn(shard_.store.shrink_idle_cache(shard_.runtime));
  }

  void handle_request(proto::ShardRequest message, IncomingCall call) {
    if (is_from_server(message) && call.get_role() < Role::kServer) {
      return call.send_error({ErrorCode::kUnauthenticated, "this shard operation needs a server's key"});
    }
    if (message.has_request_id() && shard_.leadership.is_overloaded()) {
      count_event<"shard.refused_when_overloaded">();
      statistics_.record_error(ErrorCode::kOverloaded);
      return call.send_error(
          {ErrorCode::kOverloaded, fmt::format("shard {} has too many uncommitted entries", shard_.id)});
    }
    shard_.read_leases.release(message);
    requests_.spawn(serve_request(std::move(message), std::move(call)));
  }

  proto::ShardReport get_report() {
    Batch rows(shard_.store);
    proto::ShardReport report;
    report.set_shard(shard_.id);
    *report.mutable_state() = shard_.read_state();
    report.set_next_index(rows.get_next_index());
    participant_.add_to_report(report);
    coordinator_.add_to_report(report);
    rebalancer_.add_to_report(rows, report);
    for (const Queue queue :
         {Queue::kOrphan, Queue::kResidue, Queue::kTombstone, Queue::kUnpublishedTime, Queue::kTruncated}) {
      if (!report.has_cleanup_work() && rows.find_first_item(queue)) report.set_has_cleanup_work(true);
    }
    if (rows.contains_prefix(kCommitPrefix)) report.set_has_cleanup_work(true);
    return report;
  }

 private:
  Task<> serve_request(proto::ShardRequest message, IncomingCall call) {
    Request request(shard_, std::move(message), std::move(call));
    const bool is_measured = is_metadata_mutation(request.message, request.call, shard_.options);
    const Instant start_time = shard_.runtime.get_time();
    {
      ScopeGuard slot;
      if (request.message.has_request_id()) {
        slot = co_await records_.lock_slot(request.message.client_id(), request.message.request_id().slot());
      }
      if (!request.message.has_request_id() || !records_.answer_from_record(request)) {
        finish_execution(request, co_await dispatch_request(request));
      }
    }
    if (request.rows.get_dependency() > shard_.leadership.get_applied_index()) {
      co_await request.rows.wait_until_committed(request.urgency);
    }
    if (!request.is_recorded && !shard_.leadership.has_lease()) co_await shard_.leadership.wait_for_lease();
    const Duration latency = shard_.runtime.get_time() - start_time;
    RebalanceLimits& limits = rebalancer_.get_limits();
    if (is_measured) limits.record_mutation(latency);
    if (is_foreground_request(request)) limits.monitor.record_request(start_time + latency);
    statistics_.record_latency(request.message.operation_case(), latency);
    if (request.reply.has_error()) statistics_.record_error(static_cast<ErrorCode>(request.reply.error().code()));
    if (const FileId file_id = get_renamed_or_removed_id(request); shard_.leases.has_observers(file_id)) {
      co_await shard_.leases.announce_change(file_id, request.message.client_id());
    }
    request.reply.set_shard(shard_.id);
    request.reply.set_map_version(shard_.router.get_maps().get_map()->version());
    request.reply.set_log_index(shard_.leadership.get_applied_index());
    request.call.send_reply(request.reply, std::move(request.reply_payload));
  }

  static void finish_execution(Request& request, const Status& status) {
    HLFS_CHECK(!request.rows.has_writes(), "operation {} left uncommitted writes",
               request.message.operation_case() + 0);
    if (!status) {
      const Timestamp time = request.get_time();
      request.reply.Clear();
      request.reply.set_time(time);
      *request.reply.mutable_error() = encode_error(make_definite_error(status.error()));
    }
    // An earlier copy may still arrive, and must then get this answer instead of executing.
    if (request.message.request_id().is_repeat() && !request.is_recorded) {
      count_event<"client_record.repeat_without_effect_recorded">();
      request.commit();
    }
  }

  Status handle_get_report(Request& request) {
    if (request.message.get_report().expedites_moves()) rebalancer_.expedite_moves();
    *request.reply.mutable_report() = get_report();
    request.rows.depend_on_all_entries();
    return {};
  }

  Task<Status> dispatch_request(Request& request) {
    switch (request.message.operation_case()) {
      case Operation::kLookup:
        return handle_lookup(shard_, request);
      case Operation::kGetAttributes:
        return handle_get_attributes(shard_, request);
      case Operation::kCreate:
        return handle_create(shard_, request);
      case Operation::kLink:
        return handle_link(coordinator_, request);
      case Operation::kRemove:
        return handle_remove(coordinator_, request);
      case Operation::kRename:
        return handle_rename(coordinator_, request);
      case Operation::kRead:
        return handle_read(shard_, request);
      case Operation::kWrite:
        return handle_write(shard_, compactor_, request);
      case Operation::kSetAttributes:
        return handle_set_attributes(shard_, request);
      case Operation::kPunchHole:
        return handle_punch_hole(shard_, compactor_, request);
      case Operation::kSeek:
        return handle_seek(shard_, request);
      case Operation::kGetXattr:
        return handle_get_xattr(shard_, request);
      case Operation::kSetXattr:
        return handle_set_xattr(shard_, request);
      case Operation::kChangeLock:
        return file_locks_.handle_change_lock(request);
      case Operation::kRenewHandle:
        return file_locks_.handle_renew_handle(request);
      case Operation::kGetLayout:
        return handle_get_layout(shard_, request);
      case Operation::kReleaseLease:
        shard_.leases.release(FileId{request.message.release_lease().directory_id()}, request.message.client_id());
        return make_ready_task({});
      case Operation::kBeginListing:
        return listings_.handle_begin(request);
      case Operation::kConfirmListing:
        return make_ready_task(listings_.handle_confirm(request));
      case Operation::kContinueListing:
        return make_ready_task(listings_.handle_continue(request));
      case Operation::kLeaseEntries:
        return make_ready_task(handle_lease_entries(shard_, request));
      case Operation::kPing:
        return make_ready_task({});
      case Operation::kGetReport:
        return make_ready_task(handle_get_report(request));
      case Operation::kAcquireRange:
        return handle_acquire_range(shard_, request);
      case Operation::kWidenLayout:
        return handle_widen_layout(coordinator_, request);
      case Operation::kPrepare:
        return participant_.handle_prepare(request);
      case Operation::kResolve:
        return make_ready_task(participant_.handle_resolve(request));
      case Operation::kQueryOutcome:
        return make_ready_task(coordinator_.handle_query(request));
      case Operation::kQueryIntent:
        return make_ready_task(Participant::handle_query(request));
      case Operation::kStageRows:
        return handle_stage_rows(shard_, reclaimer_, rebalancer_.get_limits(), request);
      case Operation::kFetchBlob:
        return handle_fetch_blob(shard_, request);
      case Operation::kRepairEntry:
        return handle_repair_entry(shard_, request);
      case Operation::kDropForward:
        return reclaimer_.handle_drop_forward(request);
      case Operation::kPublishTimes:
        return make_ready_task(handle_publish_times(shard_, request));
      case Operation::OPERATION_NOT_SET:
        break;
    }
    return make_ready_task(
        make_error(ErrorCode::kUnknownVersion, "the request has no operation that this server knows"));
  }

  RequestStatistics& statistics_;
  Shard shard_;
  ClientRecords records_{shard_};
  Reclaimer reclaimer_{shard_};
  RebalanceActions actions_{shard_, reclaimer_};
  Participant participant_{shard_, actions_};
  Coordinator coordinator_{shard_, actions_, records_};
  Compactor compactor_{shard_};
  FileLockService file_locks_{shard_};
  ListingService listings_{shard_};
  TimePublisher time_publisher_{shard_};
  Rebalancer rebalancer_{coordinator_};
  TaskScope requests_;
};

ShardService::ShardService(Leadership& leadership, RpcEndpoint& rpc, Router& router, const ShardOptions& options,
                           RequestStatistics& statistics)
    : implementation_(std::make_unique<Implementation>(leadership, rpc, router, options, statistics)) {}

ShardService::~ShardService() = default;

void ShardService::handle_request(proto::ShardRequest request, IncomingCall call) {
  implementation_->handle_request(std::move(request), std::move(call));
}

proto::ShardReport ShardService::get_report() { return implementation_->get_report(); }

}  // namespace hlfs
