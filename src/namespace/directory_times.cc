#include "namespace/directory_times.h"

#include "namespace/entries.h"
#include "namespace/inode.h"

namespace hlfs {

TimePublisher::TimePublisher(Shard& shard)
    : shard_(shard),
      worker_(shard, {.queue = Queue::kUnpublishedTime,
                      .concurrency = concurrency_,
                      .process = [this](QueueItem item) { return publish_time(item.file_id); },
                      .pass_interval = 80ms}) {}

Task<Status> TimePublisher::publish_time(FileId directory_id) {
  Batch rows(shard_.store);
  const auto sent_range = rows.get_or_default<proto::Range>(make_range_key(directory_id));
  co_await rows.wait_until_committed(Urgency::kDeferred);
  ShardCall call = shard_.router.make_call(kPeerTimeout);
  call.request.mutable_publish_time()->set_directory_id(directory_id);
  call.request.mutable_publish_time()->set_modified_time(sent_range.modified_time());
  shard_.router.remember_home(directory_id, ShardId{sent_range.directory_home()});
  const ShardResult reply = co_await shard_.router.call_home(directory_id, call);
  if (!reply && reply.error().code != ErrorCode::kFileDeleted) co_return Failure(reply.error());

  auto range = rows.get<proto::Range>(make_range_key(directory_id));
  if (!range || range->modified_time() != sent_range.modified_time()) co_return Status{};
  range->set_is_time_unpublished(false);
  if (reply) range->set_directory_home(reply->shard());
  save_range(rows, directory_id, *range);
  rows.dequeue(Queue::kUnpublishedTime, {0, directory_id});
  rows.commit_determined();
  co_return Status{};
}

Task<Status> handle_publish_time(Shard& shard, Request& request) {
  const proto::PublishTime& message = request.message.publish_time();
  request.urgency = Urgency::kDeferred;
  HLFS_CO_TRY_ASSIGN(Inode directory,
                     co_await wait_for_writable_inode(shard, request.rows, FileId{message.directory_id()}));
  if (directory.record_entry_change(message.modified_time())) {
    directory.save(request.rows);
    request.rows.commit_determined();
  }
  request.rows.depend_on_all_entries();
  co_return Status{};
}

}  // namespace hlfs
