// The listing protocol of proto/shard.proto.
#include "client/directory_listing.h"

#include <algorithm>
#include <deque>
#include <optional>

#include "client/name_resolver.h"
#include "common/event_counter.h"
#include "layout/name_hash.h"

namespace hlfs {
namespace {

constexpr size_t kPageEntryCount = 1024;
constexpr int kAttemptsWithoutDelay = 2;

struct HashedEntry {
  NameHash hash;
  proto::NamedEntry entry;
};

Task<> close_snapshot(Session& session, ShardId shard, proto::ContinueListing request) {
  ShardCall call = session.make_release_call();
  *call.request.mutable_continue_listing() = std::move(request);
  call.request.mutable_continue_listing()->set_is_closing(true);
  std::ignore = co_await session.get_router().call_shard(shard, call);
}

// Reads one shard's snapshot, one page ahead.
class ShardCursor {
 public:
  ShardCursor(Session& session, FileId directory_id, ShardId shard)
      : session_(session), directory_id_(directory_id), shard_(shard) {}
  ~ShardCursor() {
    if (listing_id_ && (has_more_ || !is_confirmed_)) {
      session_.get_background_tasks().spawn(close_snapshot(session_, shard_, make_continuation()));
    }
  }

  // With `requires_all_buckets`, has_snapshot() stays false unless the shard holds the whole directory.
  Task<Status> begin_snapshot(bool requires_all_buckets) {
    ShardCall call = session_.make_call();
    call.request.mutable_begin_listing()->set_directory_id(directory_id_);
    call.request.mutable_begin_listing()->set_requires_all_buckets(requires_all_buckets);
    HLFS_CO_TRY_ASSIGN(proto::ShardReply reply, co_await session_.get_router().call_shard(shard_, call));
    if (!reply.has_page()) co_return Status();
    is_confirmed_ = requires_all_buckets;
    add_first_page(*reply.mutable_page());
    co_return Status();
  }

  void join_snapshot(proto::ListingPage& page, uint32_t reader_index) {
    is_confirmed_ = true;
    reader_index_ = reader_index;
    add_first_page(page);
    start_fetch();
  }

  Task<ShardResult> confirm_snapshot() {
    ShardCall call = session_.make_call();
    call.request.mutable_confirm_listing()->set_listing_id(*listing_id_);
    ShardResult reply = co_await session_.get_router().call_shard(shard_, call);
    is_confirmed_ = reply.has_value();
    co_return reply;
  }

  bool has_snapshot() const { return listing_id_.has_value(); }
  ShardId get_shard() const { return shard_; }
  bool empty() const { return entries_.empty(); }
  bool has_more() const { return has_more_; }
  const HashedEntry& get_next_entry() const { return entries_.front(); }
  proto::NamedEntry take_next_entry() {
    proto::NamedEntry entry = std::move(entries_.front().entry);
    entries_.pop_front();
    if (entries_.size() < page_size_) start_fetch();
    return entry;
  }

  // Afterwards the cursor is empty only at its end.
  Task<Status> wait_for_entry() {
    while (entries_.empty() && has_more_) {
      HLFS_CO_TRY(fetch_status_);
      start_fetch();
      co_await fetch_task_.wait_until_empty();
    }
    co_return Status();
  }

 private:
  proto::ContinueListing make_continuation() const {
    proto::ContinueListing request;
    request.set_listing_id(*listing_id_);
    request.set_after_name(last_name_);
    request.set_directory_id(directory_id_);
    request.set_entries_version(entries_version_);
    if (reader_index_) request.set_reader_index(*reader_index_);
    return request;
  }

  // The merge may need no page of this shard for hours.
  Task<> renew_snapshot(Duration interval) {
    while (true) {
      co_await sleep_for(session_.get_runtime(), interval);
      if (!has_more_) co_return;
      ShardCall call = session_.make_call();
      *call.request.mutable_continue_listing() = make_continuation();
      call.request.mutable_continue_listing()->set_is_renewal(true);
      std::ignore = co_await session_.get_router().call_shard(shard_, call);
    }
  }

  void add_first_page(proto::ListingPage& page) {
    listing_id_ = page.listing_id();
    entries_version_ = page.entries_version();
    add_page(page);
    if (has_more_) renewal_task_.spawn(renew_snapshot(page.timeout_ms() * 1ms / 4));
  }

  void add_page(proto::ListingPage& page) {
    has_more_ = page.has_more();
    page_size_ = page.entries_size();
    if (!page.entries().empty()) last_name_ = page.entries().rbegin()->name();
    if (!page.skipped_name().empty()) last_name_ = page.skipped_name();
    for (proto::NamedEntry& entry : *page.mutable_entries()) {
      const NameHash hash = hash_name(directory_id_, entry.name());
      entries_.push_back({hash, std::move(entry)});
    }
  }

  void start_fetch() {
    if (has_more_ && fetch_status_ && fetch_task_.empty()) fetch_task_.spawn(fetch_page());
  }

  Task<> fetch_page() {
    ShardCall call = session_.make_call();
    *call.request.mutable_continue_listing() = make_continuation();
    ShardResult reply = co_await session_.get_router().call_shard(shard_, call);
    fetch_status_ = reply.map([this](proto::ShardReply& value) { add_page(*value.mutable_page()); });
  }

  Session& session_;
  FileId directory_id_;
  ShardId shard_;
  std::optional<uint64_t> listing_id_;
  std::optional<uint32_t> reader_index_;
  uint64_t entries_version_ = 0;
  bool is_confirmed_ = false;
  bool has_more_ = false;
  size_t page_size_ = 0;
  std::string last_name_;
  std::deque<HashedEntry> entries_;
  Status fetch_status_;
  TaskScope fetch_task_;
  TaskScope renewal_task_;
};

// Orders a heap of cursors by their next entries, the lowest on top.
bool has_later_entry(const ShardCursor* left, const ShardCursor* right) {
  const HashedEntry& left_entry = left->get_next_entry();
  const HashedEntry& right_entry = right->get_next_entry();
  return std::tie(left_entry.hash, left_entry.entry.name()) > std::tie(right_entry.hash, right_entry.entry.name());
}

Task<ShardResult> fetch_layout(Session& session, FileId directory_id) {
  ShardCall call = session.make_call();
  call.request.mutable_get_layout()->set_directory_id(directory_id);
  ShardResult reply = co_await session.get_router().call_home(directory_id, call);
  if (has_error(reply, ErrorCode::kFileDeleted) || (reply && reply->attributes().link_count() == 0)) {
    co_return make_error(ErrorCode::kNotFound);
  }
  co_return reply;
}

}  // namespace

struct DirectoryListing::State {
  Task<Status> take_snapshot();
  Task<Status> request_shared_snapshot();
  DirectoryEntry take_entry(ShardCursor& cursor) {
    return names.accept_listed_entry(directory_id, cursor.take_next_entry());
  }

  Session& session;
  NameResolver& names;
  FileId directory_id;
  Attributes attributes;
  std::deque<ShardCursor> cursors;
  std::vector<ShardCursor*> heap;           // Cursors that have an entry.
  std::vector<ShardCursor*> empty_cursors;  // Cursors that may need a page before the merge can continue.
};

Task<Status> DirectoryListing::State::request_shared_snapshot() {
  ShardCall call = session.make_call();
  call.request.mutable_take_snapshot()->set_directory_id(directory_id);
  ShardResult reply = co_await session.get_router().call_home(directory_id, call);
  if (has_error(reply, ErrorCode::kFileDeleted) || (reply && reply->snapshot().attributes().link_count() == 0))
    co_return make_error(ErrorCode::kNotFound);
  if (!reply) co_return Failure(std::move(reply.error()));
  proto::SharedSnapshot& snapshot = *reply->mutable_snapshot();
  attributes = snapshot.attributes();
  for (proto::SharedSnapshot::Part& part : *snapshot.mutable_parts()) {
    ShardCursor& cursor = cursors.emplace_back(session, directory_id, ShardId{part.shard()});
    cursor.join_snapshot(*part.mutable_page(), snapshot.reader_index());
    empty_cursors.push_back(&cursor);
  }
  for (ShardCursor& cursor : cursors) HLFS_CO_TRY(co_await cursor.wait_for_entry());
  co_return Status();
}

Task<Status> DirectoryListing::State::take_snapshot() {
  // Most directories have one holder.
  std::optional<Status> ignored_status;
  TaskScope first_page;
  cursors.emplace_back(session, directory_id, ShardId{session.make_reference({directory_id}).holder_hint()});
  first_page.spawn(store_result(cursors.front().begin_snapshot(/*requires_all_buckets=*/true), ignored_status));
  HLFS_CO_TRY_ASSIGN(proto::ShardReply layout, co_await fetch_layout(session, directory_id));
  attributes = layout.attributes();
  const auto& grants = layout.get_layout().grants();
  if (grants.size() == 1 && grants[0].shard() == cursors.front().get_shard()) {
    co_await first_page.wait_until_empty();
    if (cursors.front().has_snapshot()) {
      empty_cursors.push_back(&cursors.front());
      co_return Status();
    }
  }
  first_page.cancel_all();
  cursors.clear();
  if (grants.empty()) co_return Status();

  std::vector<Task<Status>> begins;
  for (const proto::Grant& grant : grants) {
    begins.push_back(cursors.emplace_back(session, directory_id, ShardId{grant.shard()})
                         .begin_snapshot(/*requires_all_buckets=*/false));
  }
  for (const Status& status : co_await wait_for_all(std::move(begins))) HLFS_CO_TRY(status);

  std::vector<Task<ShardResult>> confirmations;
  confirmations.push_back(fetch_layout(session, directory_id));
  for (ShardCursor& cursor : cursors) confirmations.push_back(cursor.confirm_snapshot());
  const std::vector<ShardResult> replies = co_await wait_for_all(std::move(confirmations));
  for (const ShardResult& reply : replies) {
    if (!reply) co_return Failure(reply.error());
  }
  if (replies.front()->get_layout().grant_version() != layout.get_layout().grant_version())
    co_return make_error(ErrorCode::kSnapshotExpired);
  attributes = replies.front()->attributes();
  for (ShardCursor& cursor : cursors) empty_cursors.push_back(&cursor);
  co_return Status();
}

DirectoryListing::DirectoryListing(std::unique_ptr<State> state) : state_(std::move(state)) {}

DirectoryListing::~DirectoryListing() = default;

Task<Result<std::unique_ptr<DirectoryListing>>> DirectoryListing::open(Session& session, NameResolver& names,
                                                                       FileId directory_id) {
  // It starts with the first shared snapshot, which is the only kind that a slow client can complete.
  std::optional<RestartLimit> restarts;
  for (int attempt_count = 0;; ++attempt_count) {
    if (attempt_count == kAttemptsWithoutDelay) restarts.emplace(session);
    auto state = std::make_unique<State>(session, names, directory_id);
    Task<Status> attempt = restarts ? state->request_shared_snapshot() : state->take_snapshot();
    const Status status = co_await attempt;
    if (status) co_return std::unique_ptr<DirectoryListing>(new DirectoryListing(std::move(state)));
    if (status.error().code != ErrorCode::kSnapshotExpired) co_return Failure(status.error());
    count_event<"client.listing_restarted">();
    state.reset();
    if (restarts) HLFS_CO_TRY(co_await restarts->wait_for_restart(status.error()));
  }
}

const Attributes& DirectoryListing::get_attributes() const { return state_->attributes; }

Task<Result<std::vector<DirectoryEntry>>> DirectoryListing::read_page() {
  State& state = *state_;
  for (; !state.empty_cursors.empty(); state.empty_cursors.pop_back()) {
    ShardCursor* cursor = state.empty_cursors.back();
    HLFS_CO_TRY(co_await cursor->wait_for_entry());
    if (cursor->empty()) continue;
    state.heap.push_back(cursor);
    std::ranges::push_heap(state.heap, has_later_entry);
  }
  std::vector<DirectoryEntry> page;
  while (page.size() < kPageEntryCount && !state.heap.empty() && state.empty_cursors.empty()) {
    std::ranges::pop_heap(state.heap, has_later_entry);
    ShardCursor* cursor = state.heap.back();
    page.push_back(state.take_entry(*cursor));
    if (cursor->empty()) {
      state.heap.pop_back();
      if (cursor->has_more()) state.empty_cursors.push_back(cursor);
    } else {
      std::ranges::push_heap(state.heap, has_later_entry);
    }
  }
  co_return page;
}

Task<Result<std::vector<DirectoryEntry>>> DirectoryListing::read_interleaved_page() {
  State& state = *state_;
  for (ShardCursor& cursor : state.cursors) HLFS_CO_TRY(co_await cursor.wait_for_entry());
  std::vector<DirectoryEntry> page;
  for (bool has_entries = true; has_entries && page.size() < kPageEntryCount;) {
    has_entries = false;
    for (ShardCursor& cursor : state.cursors) {
      if (cursor.empty()) continue;
      page.push_back(state.take_entry(cursor));
      has_entries = true;
    }
  }
  co_return page;
}

}  // namespace hlfs
