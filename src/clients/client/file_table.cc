#include "client/file_table.h"

#include "client/file_state.h"
#include "routing/methods.h"

namespace hlfs {
namespace {

// Longer than the delay between two attempts of the request that waits for a recall.
constexpr Duration kRecallRetention = 5s;

}  // namespace

FileTable::FileTable(Session& session) : session_(session), contents_(session), fence_(session.get_router()) {
  session.get_pause_detector().set_observer([this](Duration pause) {
    for (const std::shared_ptr<FileState>& file : list_files()) file->handle_pause(pause);
  });
  RpcEndpoint& rpc = session.get_rpc();
  rpc.register_handler(kAnnounceChangeMethod, [this](const proto::FileNotification& request, IncomingCall /*call*/) {
    if (const std::shared_ptr<FileState> file = find_file(FileId{request.file_id()})) file->handle_announcement();
  });
  rpc.register_handler(kFinishClosesMethod, [this](const proto::FileNotification& request, IncomingCall call) {
    background_tasks_.spawn(finish_closes(FileId{request.file_id()}, std::move(call)));
  });
  rpc.register_handler(kRecallHolderMethod, [this](const proto::HolderRecallRequest& request, IncomingCall call) {
    background_tasks_.spawn(answer_recall(request, std::move(call)));
  });
  rpc.register_handler(kGetWriteAgeMethod, [this](const proto::GetWriteAgeRequest& request, IncomingCall call) {
    proto::GetWriteAgeReply reply;
    reply.set_write_time(session_.get_router().correct_write_time(request.write_time(), request.wall_time()));
    const std::shared_ptr<FileState> file = find_file(FileId{request.file_id()});
    if (file && file->has_writes()) {
      reply.set_write_age((session_.get_runtime().get_time() - file->get_last_write_time()).count());
    }
    call.send_reply(reply);
  });
}

void FileTable::set_observer(FileObserver* observer) {
  recall_tasks_.cancel_all();
  observer_ = observer;
}

Task<> FileTable::collect_stores(FileId file_id) {
  if (observer_ != nullptr) co_await observer_->collect_stores(file_id);
}

Task<> FileTable::answer_recall(proto::HolderRecallRequest request, IncomingCall call) {
  const RecallId recall_id{request.waiter_id(), request.waiter_priority(), get_file_id(request.attributes()),
                           request.kind()};
  const auto [recall, is_new] = recalls_.try_emplace(recall_id);
  const Future<bool> is_finished = recall->second;
  if (is_new) recall_tasks_.spawn(run_recall(request, recall_id));
  if (!co_await is_finished.get_value()) co_return call.send_error({ErrorCode::kConflict, "the mount is stopping"});
  proto::HolderRecallReply reply;
  reply.set_is_released(!delegations_.is_active(request.sequence()));
  call.send_reply(reply);
}

Task<> FileTable::run_recall(proto::HolderRecallRequest request, RecallId recall_id) {
  const ScopeGuard on_end([&] { recalls_.extract(recall_id).mapped().set_value(false); });
  const FileId file_id = get_file_id(request.attributes());
  if (const std::shared_ptr<FileState> file = find_file(file_id)) file->record_recall();
  const proto::RemovedRange& range = request.removed_range();
  if (request.kind() == proto::RECALL_KIND_OUTDATED_PAGES) {
    observe_attributes(request.attributes());
    if (observer_ != nullptr && request.has_removed_range()) {
      co_await observer_->collect_removed_stores(file_id, range.begin(), range.end());
    } else if (observer_ != nullptr) {
      co_await observer_->drop_outdated_pages(file_id);
      if (const std::shared_ptr<FileState> file = find_file(file_id)) file->record_known_change(request.attributes());
    }
  } else {
    if (observer_ != nullptr) co_await observer_->collect_held_writes(file_id);
    if (request.kind() == proto::RECALL_KIND_ALL_WRITES) co_await collect_stores(file_id);
    if (observer_ != nullptr && range.begin() < range.end())
      co_await observer_->collect_removed_stores(file_id, range.begin(), range.end());
    if (const std::shared_ptr<FileState> file = find_file(file_id)) co_await file->wait_for_writes_indefinitely();
  }
  recalls_.at(recall_id).set_value(true);
  co_await sleep_for(session_.get_runtime(), kRecallRetention);
}

Task<> FileTable::finish_closes(FileId file_id, IncomingCall call) {
  if (observer_ != nullptr) {
    const Future<bool> is_finished;
    observer_->finish_closes(file_id, [is_finished] { is_finished.set_value(true); });
    co_await is_finished.take_value();
  }
  if (const std::shared_ptr<FileState> file = find_file(file_id)) co_await file->wait_for_unlocks();
  call.send_reply(proto::FileNotification());
}

Task<ShardResult> FileTable::send_attribute_change(FileId file_id, ShardCall& call) {
  proto::SetAttributes& request = *call.request.mutable_set_attributes();
  if (!request.has_size() && !request.has_minimum_size()) {
    ShardResult reply = co_await session_.get_router().call_home(file_id, call);
    if (reply) observe_attributes(reply->attributes());
    co_return reply;
  }
  const std::shared_ptr<FileState> file = find_file(file_id);
  if (!file) {
    ShardResult reply = co_await fence_.call_home(file_id, call);
    if (reply) lost_writes_.observe_change(call.request);
    co_return reply;
  }
  request.set_requires_lock(file->get_locks().holds_lock());
  co_return co_await file->send_change(call);
}

std::shared_ptr<FileState> FileTable::open_file(const Attributes& attributes) {
  std::shared_ptr<FileState> file = find_file(get_file_id(attributes));
  if (!file) return std::make_shared<FileState>(*this, attributes);
  file->observe_attributes(attributes);
  return file;
}

std::shared_ptr<FileState> FileTable::find_file(FileId file_id) const {
  const auto found = files_.find(file_id);
  return found == files_.end() ? nullptr : found->second->shared_from_this();
}

std::vector<std::shared_ptr<FileState>> FileTable::list_files() const {
  std::vector<std::shared_ptr<FileState>> files;
  files.reserve(files_.size());
  for (const auto& [file_id, file] : files_) files.push_back(file->shared_from_this());
  return files;
}

Task<Status> FileTable::flush_file(FileId file_id) {
  const std::shared_ptr<FileState> file = find_file(file_id);
  if (!file) co_return Status();
  uint64_t error_count = file->get_error_count();
  HLFS_CO_TRY(co_await file->wait_for_writes());
  co_return file->take_error_since(error_count);
}

Task<Status> FileTable::wait_for_writes(FileId file_id) {
  const std::shared_ptr<FileState> file = find_file(file_id);
  if (!file) co_return Status();
  co_return co_await file->wait_for_writes();
}

Task<Status> FileTable::flush_files() {
  retains_writes_ = false;
  std::vector<Task<Status>> flushes;
  flushes.reserve(files_.size());
  for (const auto& [file_id, file] : files_) flushes.push_back(flush_file(file_id));
  const std::vector<Status> statuses = co_await wait_for_all(std::move(flushes));
  for (const Status& status : statuses) HLFS_CO_TRY(status);
  co_return Status();
}

ScopeGuard FileTable::suspend_write_limit() {
  is_write_limit_suspended_ = true;
  write_finished_.notify_all();
  for (const std::shared_ptr<FileState>& file : list_files()) file->notify_writers();
  return ScopeGuard([this] { is_write_limit_suspended_ = false; });
}

Task<Status> FileTable::flush_all() {
  const Status status = co_await flush_files();
  co_await write_tasks_.wait_until_empty();
  co_await delegations_.finish_releases();
  co_return status;
}

void FileTable::observe_attributes(const Attributes& attributes) {
  if (const auto found = files_.find(get_file_id(attributes)); found != files_.end()) {
    found->second->observe_attributes(attributes);
  }
}

bool FileTable::has_newer_write(const Attributes& attributes) {
  const FileId file_id = get_file_id(attributes);
  if (const auto found = files_.find(file_id); found != files_.end() && found->second->has_writes()) return true;
  const uint64_t* written_version = written_versions_.find(file_id);
  return written_version != nullptr && *written_version > attributes.data_version();
}

}  // namespace hlfs
