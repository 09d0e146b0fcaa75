#include "client/file_table.h"

#include "client/file_state.h"
#include "routing/methods.h"

namespace hlfs {

FileTable::FileTable(Session& session) : session_(session), contents_(session), fence_(session.get_router()) {
  RpcEndpoint& rpc = session.get_rpc();
  rpc.register_handler(kAnnounceChangeMethod, [this](const proto::FileNotification& request, IncomingCall /*call*/) {
    if (const std::shared_ptr<FileState> file = find_file(FileId{request.file_id()})) file->handle_announcement();
  });
  rpc.register_handler(kFinishClosesMethod, [this](const proto::FileNotification& request, IncomingCall call) {
    background_tasks_.spawn(finish_closes(FileId{request.file_id()}, std::move(call)));
  });
  rpc.register_handler(kGetWriteAgeMethod, [this](const proto::GetWriteAgeRequest& request, IncomingCall call) {
    proto::GetWriteAgeReply reply;
    const std::shared_ptr<FileState> file = find_file(FileId{request.file_id()});
    if (file && file->has_writes()) {
      reply.set_write_age((session_.get_runtime().get_time() - file->get_last_write_time()).count());
    }
    call.send_reply(reply);
  });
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
  if (!file) co_return co_await fence_.call_home(file_id, call);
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
  co_await file->wait_for_writes();
  co_return file->take_error_since(error_count);
}

Task<Status> FileTable::flush_files() {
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
