#include "namespace/directory_times.h"

#include "namespace/entries.h"
#include "namespace/inode.h"

namespace hlfs {
namespace {

constexpr Duration kPassInterval = 80ms;
constexpr int kMaximumTimesPerRequest = 4096;

}  // namespace

TimePublisher::TimePublisher(Shard& shard) : shard_(shard) { tasks_.spawn(run_passes()); }

Task<> TimePublisher::run_passes() {
  while (true) {
    co_await sleep_for(shard_.runtime, kPassInterval);
    if (!start_requests()) co_await shard_.store.get_queue_notifier(Queue::kUnpublishedTime).wait();
  }
}

bool TimePublisher::start_requests() {
  Batch rows(shard_.store);
  std::map<ShardId, proto::PublishTimes> requests;
  rows.scan_prefix(make_queue_prefix(Queue::kUnpublishedTime), [&](std::string_view key, std::string_view /*value*/) {
    const FileId directory_id = parse_queue_key(key).file_id;
    const auto range = rows.get_or_default<proto::Range>(make_range_key(directory_id));
    proto::PublishTimes& request = requests[ShardId{range.directory_home()}];
    if (request.times_size() == kMaximumTimesPerRequest) return true;
    proto::DirectoryTime& time = *request.add_times();
    time.set_directory_id(directory_id);
    time.set_modified_time(range.modified_time());
    return true;
  });
  for (auto& [home, request] : requests) {
    if (busy_homes_.insert(home).second) tasks_.spawn(publish_times(home, std::move(request), rows.get_dependency()));
  }
  return !requests.empty();
}

Task<> TimePublisher::publish_times(ShardId home, proto::PublishTimes times, LogIndex dependency) {
  co_await shard_.leadership.wait_until_applied(dependency);
  ShardCall call = shard_.router.make_call(kPeerTimeout);
  *call.request.mutable_publish_times() = std::move(times);
  const ShardResult reply = co_await shard_.router.call_shard(home, call);
  busy_homes_.erase(home);
  if (!reply) co_return;
  Batch rows(shard_.store);
  for (const proto::DirectoryTime& time : reply->times()) {
    const FileId directory_id{time.directory_id()};
    auto range = rows.get<proto::Range>(make_range_key(directory_id));
    if (!range) continue;
    if (time.has_next_shard()) {
      range->set_directory_home(time.next_shard());
    } else if (range->modified_time() == time.modified_time()) {
      range->set_is_time_unpublished(false);
      rows.dequeue(Queue::kUnpublishedTime, {0, directory_id});
    } else {
      continue;
    }
    save_range(rows, directory_id, *range);
  }
  rows.commit_determined();
}

Status handle_publish_times(Shard& shard, Request& request) {
  request.reply.mutable_times()->Swap(request.message.mutable_publish_times()->mutable_times());
  for (proto::DirectoryTime& time : *request.reply.mutable_times()) {
    const FileId directory_id{time.directory_id()};
    if (!shard.locks.is_writable(make_inode_lock(directory_id))) {
      time.set_next_shard(shard.id);
      continue;
    }
    shard.read_leases.start_recall(directory_id);  // The times may lag, so the update does not wait.
    Result<Inode> directory = locate_inode(shard, request.rows, directory_id);
    if (has_error(directory, ErrorCode::kMoved)) time.set_next_shard(directory.error().redirect->target);
    if (directory && directory->record_entry_change(time.modified_time())) directory->save(request.rows);
  }
  request.rows.commit_determined();
  request.rows.depend_on_all_entries();
  request.urgency = Urgency::kDeferred;
  return {};
}

}  // namespace hlfs
