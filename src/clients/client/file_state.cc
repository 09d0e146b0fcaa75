#include "client/file_state.h"

#include "common/event_counter.h"
#include "common/log.h"

namespace hlfs {
namespace {

// A foreign change is noticed after at most this long and a round trip. A file that is closed sooner costs no renewal.
constexpr Duration kMinimumRenewalInterval = 500ms;

}  // namespace

FileState::FileState(FileTable& table, const Attributes& attributes)
    : table_(table),
      session_(table.session_),
      file_id_(attributes.file_id()),
      attributes_(attributes),
      changes_(attributes.data_version()),
      renewal_time_(session_.get_runtime().get_time()),
      write_back_timer_(session_.get_runtime()),
      renewal_timer_(session_.get_runtime()) {
  table_.files_.emplace(file_id_, this);
  delegation_.contact_time = session_.get_router().get_clock().generate_timestamp();
  delegation_.known_version = attributes.data_version();
  schedule_renewal();
}

FileState::~FileState() {
  if (returned_error_count_ < error_count_ && last_error_ && path_.empty())
    get_logger().error("buffered writes of file_id={} were lost: {}", file_id_, describe_error(*last_error_));
  table_.files_.erase(file_id_);
}

Attributes FileState::get_cached_attributes() const {
  Attributes attributes = attributes_;
  attributes.set_size(writes_.compute_final_size(attributes.size()));
  return attributes;
}

void FileState::observe_attributes(const Attributes& attributes) {
  if (std::pair(attributes.data_version(), attributes.change_time()) >=
      std::pair(attributes_.data_version(), attributes_.change_time())) {
    attributes_ = attributes;
  }
  changes_.observe_version(attributes.data_version());
  delegation_.reply_time = session_.get_router().get_clock().generate_timestamp();
  report_foreign_changes();
  report_missed_recall();
}

void FileState::report_foreign_changes() {
  if (std::exchange(reported_foreign_count_, changes_.get_foreign_count()) == changes_.get_foreign_count()) return;
  last_foreign_version_ = changes_.get_classified_version();
  if (table_.observer_ != nullptr) table_.observer_->handle_foreign_change(file_id_);
}

uint64_t FileState::add_handle() { return ++table_.last_handle_id_; }

void FileState::remove_handle(uint64_t handle_id) {
  table_.write_tasks_.spawn(close_handle(shared_from_this(), handle_id));
}

Task<> FileState::close_handle(std::shared_ptr<FileState> /*self*/, uint64_t handle_id) {
  send_all_writes();
  delegation_.modes_by_handle.erase(handle_id);
  std::ignore = co_await release_handle_locks(handle_id);
  co_await release_unused_delegation();
}

void FileState::handle_announcement() {
  is_subscribed_ = false;
  if (renewal_timer_.is_running()) schedule_renewal();
}

void FileState::schedule_renewal() {
  Duration interval = session_.get_options().handle_renewal_interval;
  if (!is_subscribed_) interval = std::min(interval, kMinimumRenewalInterval);
  renewal_timer_.start(std::max<Duration>(renewal_time_ + interval - session_.get_runtime().get_time(), 0s),
                       [this] { table_.background_tasks_.spawn(renew_handle(shared_from_this())); });
}

Task<> FileState::renew_handle(std::shared_ptr<FileState> /*self*/) {
  const bool held_lock = locks_.holds_lock();
  const uint64_t unlock_count = locks_.get_unlock_count();
  ShardCall call = session_.make_call();
  call.request.mutable_renew_handle()->set_file_id(file_id_);
  call.request.mutable_renew_handle()->set_subscribes(true);
  // An announcement can overtake the reply.
  is_subscribed_ = true;
  renewal_time_ = session_.get_runtime().get_time();
  const ShardResult reply = co_await call_with_delegation(call, session_.get_router().call_home(file_id_, call));
  is_subscribed_ = is_subscribed_ && reply;
  if (!session_.get_router().check_history()) {
    if (table_.observer_ != nullptr) table_.observer_->handle_foreign_change(file_id_);
    co_return;
  }
  if (reply) observe_attributes(reply->attributes());
  if (reply && held_lock && !reply->renew_handle().holds_lock() && unlock_count == locks_.get_unlock_count())
    mark_locks_lost();
  if (!has_error(reply, ErrorCode::kFileDeleted)) schedule_renewal();
  if (reply && delegation_.has_unregistered_pages && !delegation_.is_requested)
    std::ignore = co_await acquire_delegation();
}

Task<Result<BufferList>> FileState::read(uint64_t offset, size_t length, uint64_t readahead_bytes) {
  if (length == 0 || offset >= kMaximumFileBytes) co_return BufferList();
  HLFS_CO_TRY(session_.get_router().check_history());
  if (has_writes()) HLFS_CO_TRY(co_await wait_for_writes());
  if (offset < attributes_.size()) {
    const uint64_t end = offset + std::min<uint64_t>(length, attributes_.size() - offset);
    HLFS_CO_TRY_ASSIGN(std::optional<BufferList> pieces,
                       co_await table_.contents_.read_range(attributes_, offset, end, readahead_bytes));
    if (pieces) co_return std::move(*pieces);
    count_event<"client.content_outdated">();
  }
  co_return co_await read_uncached(offset, length);
}

Task<Result<BufferList>> FileState::read_uncached(uint64_t offset, size_t length) {
  BufferList pieces;
  while (length > 0) {
    const size_t piece_length = std::min(length, kTransferBlockBytes);
    HLFS_CO_TRY_ASSIGN(FileContent content, co_await fetch_content(session_, file_id_, offset, piece_length));
    observe_attributes(content.attributes);
    pieces.push_back(std::move(content.data));
    if (pieces.back().size() < piece_length) break;
    offset += piece_length;
    length -= piece_length;
  }
  co_return pieces;
}

Task<ShardResult> FileState::send_change(ShardCall& call) {
  const uint64_t sequence = changes_.begin_change();
  std::vector<uint64_t> data_versions;
  std::optional<ScopeGuard> end_change(std::in_place, [&] {
    changes_.end_change(sequence, data_versions);
    change_finished_.notify_all();
  });
  call.request.set_known_data_version(attributes_.data_version());
  ShardResult reply = co_await call_with_delegation(call, table_.fence_.call_home(file_id_, call));
  if (reply && has_foreign_delegation(session_, reply->attributes(), proto::DELEGATION_MODE_MAPPING))
    shared_change_version_ = std::max(shared_change_version_, reply->attributes().data_version());
  if (reply) data_versions.assign(reply->produced_data_versions().begin(), reply->produced_data_versions().end());
  end_change.reset();
  if (!reply) co_return reply;
  table_.lost_writes_.observe_change(call.request);
  observe_attributes(reply->attributes());
  if (!data_versions.empty()) table_.record_own_change(attributes_);
  co_return reply;
}

}  // namespace hlfs
