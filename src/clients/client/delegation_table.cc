#include "client/delegation_table.h"

namespace hlfs {
namespace {

// Longer than the usual interval between the close of a result and its rename.
constexpr Duration kReleaseDelay = 200ms;

}  // namespace

const proto::WriteDelegation* find_own_delegation(Session& session, const Attributes& attributes) {
  const auto& delegations = attributes.write_delegations();
  const auto found =
      std::ranges::find(delegations, session.get_router().get_client_id(), &proto::WriteDelegation::client_id);
  return found == delegations.end() ? nullptr : &*found;
}

bool has_foreign_delegation(Session& session, const Attributes& attributes, proto::DelegationMode mode) {
  return std::ranges::any_of(attributes.write_delegations(), [&](const proto::WriteDelegation& delegation) {
    return delegation.mode() >= mode && delegation.client_id() != session.get_router().get_client_id();
  });
}

Task<Result<Attributes>> send_recall(Session& session, FileId file_id, proto::RecallKind kind) {
  ShardCall call = session.make_call();
  call.request.mutable_recall()->set_file_id(file_id);
  call.request.mutable_recall()->set_kind(kind);
  HLFS_CO_TRY_ASSIGN(proto::ShardReply reply, co_await session.get_router().call_home(file_id, call));
  co_return std::move(*reply.mutable_attributes());
}

Task<Status> send_page_recall(Session& session, FileId file_id) {
  const Result<Attributes> attributes = co_await send_recall(session, file_id, proto::RECALL_KIND_OUTDATED_PAGES);
  if (!has_error(attributes, ErrorCode::kFileDeleted)) HLFS_CO_TRY(attributes.map_error(mark_partial_effect));
  co_return Status();
}

uint64_t DelegationTable::add_acquisition(proto::ShardRequest& request, proto::DelegationMode mode) {
  request.mutable_delegation_change()->set_sequence(++last_sequence_);
  request.mutable_delegation_change()->set_mode(mode);
  activate_sequence(last_sequence_);
  return last_sequence_;
}

void DelegationTable::schedule_release(FileId file_id, uint64_t sequence) {
  deactivate_sequence(sequence);
  const Instant now = session_.get_runtime().get_time();
  releases_[file_id] = {sequence, now + kReleaseDelay};
  if (!release_timer_.is_running()) send_releases(now);
}

void DelegationTable::add_scheduled_release(FileId file_id, proto::ShardRequest& request) {
  request.clear_delegation_change();
  if (const auto release = releases_.extract(file_id))
    request.mutable_delegation_change()->set_sequence(release.mapped().sequence);
}

Task<> DelegationTable::finish_releases() {
  send_releases(Instant::max());
  co_await release_tasks_.wait_until_empty();
}

void DelegationTable::send_releases(Instant time_limit) {
  for (auto release = releases_.begin(); release != releases_.end();) {
    if (release->second.send_time > time_limit) {
      ++release;
      continue;
    }
    release_tasks_.spawn(send_release(release->first, release->second.sequence));
    release = releases_.erase(release);
  }
  if (releases_.empty()) return;
  release_timer_.start(kReleaseDelay, [this] { send_releases(session_.get_runtime().get_time()); });
}

Task<> DelegationTable::send_release(FileId file_id, uint64_t sequence) {
  ShardCall call = session_.make_release_call();
  call.request.mutable_change_delegation()->set_file_id(file_id);
  call.request.mutable_delegation_change()->set_sequence(sequence);
  std::ignore = co_await session_.get_router().call_home(file_id, call);
}

}  // namespace hlfs
