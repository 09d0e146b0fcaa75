#include "namespace/directory_times.h"

#include "namespace/entries.h"
#include "namespace/inode.h"

namespace hlfs {
namespace {

constexpr Duration kPassInterval = 80ms;
constexpr int kPassesPerDequeue = 8;
constexpr int kMaximumTimesPerRequest = 4096;

}  // namespace

TimePublisher::TimePublisher(Shard& shard) : shard_(shard) {
  Batch(shard.store)
      .scan_prefix(make_queue_prefix(Queue::kUnpublishedTime), [&](std::string_view key, std::string_view /*value*/) {
        shard.directories_with_new_time.insert(parse_queue_key(key).file_id);
        return true;
      });
  tasks_.spawn(run_passes());
}

Task<> TimePublisher::run_passes() {
  for (uint64_t pass_count = 1;; ++pass_count) {
    if (shard_.directories_with_new_time.empty() && busy_homes_.empty() && publications_.empty()) {
      co_await shard_.store.get_queue_notifier(Queue::kUnpublishedTime).wait();
    }
    co_await sleep_for(shard_.runtime, kPassInterval);
    start_requests();
    if (pass_count % kPassesPerDequeue == 0) dequeue_unchanged_directories();
  }
}

void TimePublisher::start_requests() {
  Batch rows(shard_.store);
  std::map<ShardId, proto::PublishTimes> requests;
  erase_if(shard_.directories_with_new_time, [&](FileId directory_id) {
    const auto range = rows.get<proto::Range>(make_range_key(directory_id));
    if (!range || !range->is_time_unpublished()) return true;
    const ShardId home{range->directory_home()};
    if (busy_homes_.contains(home) || requests[home].times_size() == kMaximumTimesPerRequest) return false;
    proto::DirectoryTime& time = *requests[home].add_times();
    time.set_directory_id(directory_id);
    time.set_modified_time(range->modified_time());
    return true;
  });
  for (auto& [home, request] : requests) {
    busy_homes_.insert(home);
    tasks_.spawn(publish_times(home, std::move(request), rows.get_dependency()));
  }
}

void TimePublisher::dequeue_unchanged_directories() {
  Batch rows(shard_.store);
  erase_if(publications_, [&](auto& item) {
    auto& [directory_id, publication] = item;
    if (std::exchange(publication.is_recent, false)) return false;
    auto range = rows.get<proto::Range>(make_range_key(directory_id));
    if (!range || !range->is_time_unpublished()) return true;
    if (range->modified_time() == publication.modified_time) {
      range->set_is_time_unpublished(false);
      rows.dequeue(Queue::kUnpublishedTime, {0, directory_id});
      save_range(rows, directory_id, *range);
    } else {
      shard_.directories_with_new_time.insert(directory_id);
    }
    return true;
  });
  rows.commit_determined();
}

Task<> TimePublisher::publish_times(ShardId home, proto::PublishTimes times, LogIndex dependency) {
  co_await shard_.leadership.wait_until_applied(dependency);
  ShardCall call = shard_.router.make_call(kPeerTimeout);
  *call.request.mutable_publish_times() = std::move(times);
  const ShardResult reply = co_await shard_.router.call_shard(home, call);
  busy_homes_.erase(home);
  Batch rows(shard_.store);
  for (const proto::DirectoryTime& time : reply ? reply->times() : call.request.publish_times().times()) {
    const FileId directory_id{time.directory_id()};
    if (reply && !time.has_next_shard()) {
      publications_.insert_or_assign(directory_id, Publication{time.modified_time()});
      continue;
    }
    shard_.directories_with_new_time.insert(directory_id);
    auto range = rows.get<proto::Range>(make_range_key(directory_id));
    if (!range || !time.has_next_shard()) continue;
    range->set_directory_home(time.next_shard());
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
