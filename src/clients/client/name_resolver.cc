#include "client/name_resolver.h"

#include "common/event_counter.h"
#include "layout/name_hash.h"

namespace hlfs {
namespace {

// Whether a request failed because the name no longer refers to the file that it was sent to.
template <class T>
bool is_file_id_outdated(const Result<T>& result) {
  return has_error(result, ErrorCode::kStaleEntry) || has_error(result, ErrorCode::kFileDeleted);
}

}  // namespace

NameResolver::NameResolver(Session& session, LeaseCache& leases, FileTable& files)
    : session_(session), leases_(leases), files_(files), file_ids_(session.get_options().entry_cache_size / 2) {}

proto::ReadOptions NameResolver::make_read_options(const LookupOptions& options) const {
  proto::ReadOptions read_options;
  read_options.set_requests_lease(leases_.requests_lease());
  leases_.add_renewal_shard(read_options);
  read_options.set_requests_holders(options.needs_directory_times);
  read_options.set_hides_link_count(!options.shows_link_count.value_or(session_.get_options().shows_read_link_counts));
  if (options.expects_read) read_options.set_content_limit(kControlPayloadBytes);
  return read_options;
}

Task<Result<Attributes>> NameResolver::lookup(const EntryName& name, LookupOptions options, LeaseUse* lease_use) {
  HLFS_CO_TRY(validate_name(name.name));
  if (!options.needs_directory_times && options.expects_directory && lease_use != nullptr && leases_.requests_lease()) {
    co_return co_await lookup_directory(name, options, lease_use);
  }
  co_return co_await lookup_uncached(name, options, lease_use);
}

// Only a lease can be shared: any other answer to a request in progress may predate the call that waits for it.
Task<Result<Attributes>> NameResolver::lookup_directory(const EntryName& name, LookupOptions options,
                                                        LeaseUse* lease_use) {
  if (const auto found = directory_lookups_.find(name); found != directory_lookups_.end()) {
    count_event<"client.lookup_shared">();
    co_await found->second->wait();
    if (const DirectoryLease* lease = leases_.use_lease(leases_.find_directory_id(name), *lease_use))
      co_return lease->attributes;
    co_return co_await lookup_uncached(name, options, lease_use);
  }
  directory_lookups_.emplace(name, std::make_shared<Notifier>());
  const ScopeGuard notification([this, name] {
    directory_lookups_.at(name)->notify_all();
    directory_lookups_.erase(name);
  });
  co_return co_await lookup_uncached(name, options, lease_use);
}

Task<Result<Attributes>> NameResolver::lookup_uncached(const EntryName& name, LookupOptions options,
                                                       LeaseUse* lease_use) {
  if (const FileId* cached_id = file_ids_.find(name)) {
    // The holder would answer with a pointer, or with outdated directory times.
    const FileId file_id = *cached_id;
    if (session_.get_router().guess_home(file_id) != session_.make_reference(name).holder_hint() ||
        (options.needs_directory_times && holders_.find(file_id) != nullptr)) {
      Result<Attributes> attributes = co_await query_home(file_id, name, make_read_options(options), lease_use);
      if (!is_file_id_outdated(attributes)) co_return attributes;
      count_event<"client.cached_pointer_outdated">();
      file_ids_.erase(name);
    }
  }
  RestartLimit restarts(session_);
  while (true) {
    Result<Attributes> attributes = co_await query_holder(name, options, lease_use);
    if (!is_file_id_outdated(attributes)) co_return attributes;
    count_event<"client.lookup_restarted">();
    HLFS_CO_TRY(co_await restarts.wait_for_restart(attributes.error()));
  }
}

Task<Result<Attributes>> NameResolver::query_holder(const EntryName& name, LookupOptions options, LeaseUse* lease_use) {
  ShardCall call = session_.make_call();
  proto::Lookup& request = *call.request.mutable_lookup();
  *request.mutable_name() = session_.make_reference(name);
  *request.mutable_options() = make_read_options(options);
  request.set_expects_create(options.expects_create);
  const Instant request_time = session_.get_runtime().get_time();
  ShardResult reply = co_await session_.call_holder(request.name(), call, lease_use);
  if (!reply) {
    file_ids_.erase(name);
    co_return Failure(std::move(reply.error()));
  }
  const FileId file_id{reply->lookup().entry().file_id()};
  file_ids_.insert(name, file_id);
  if (reply->has_attributes()) {
    Attributes attributes = accept_attributes(name, *reply, std::move(call.reply_payload), request_time);
    if (!reply->lookup().holders().empty())
      holders_.insert(file_id, {reply->lookup().holders().begin(), reply->lookup().holders().end()});
    if (reply->lookup().holders().empty() && !files_.has_newer_write(attributes)) co_return attributes;
  }
  co_return co_await query_home(file_id, name, make_read_options(options), lease_use);
}

Task<Result<Attributes>> NameResolver::query_home(FileId file_id, const EntryName& name, proto::ReadOptions options,
                                                  LeaseUse* lease_use) {
  // A write that failed is reported through its handle.
  HLFS_CO_TRY(co_await files_.wait_for_writes(file_id));
  ShardCall call = session_.make_call();
  proto::GetAttributes& request = *call.request.mutable_get_attributes();
  request.set_file_id(file_id);
  if (!name.name.empty()) *request.mutable_name() = session_.make_reference(name);
  *request.mutable_options() = std::move(options);
  if (const std::vector<uint32_t>* holders = holders_.find(file_id);
      holders != nullptr && request.options().requests_holders()) {
    HLFS_CO_TRY(co_await add_entry_changes(request, *holders));
  }
  const Instant request_time = session_.get_runtime().get_time();
  HLFS_CO_TRY_ASSIGN(proto::ShardReply reply, co_await session_.call_home(file_id, call, lease_use));
  std::vector<uint32_t> holders(reply.lookup().holders().begin(), reply.lookup().holders().end());
  if (is_directory(reply.attributes()) && request.options().requests_holders()) holders_.insert(file_id, holders);
  for (const proto::EntryChange& change : request.entry_changes()) std::erase(holders, change.shard());
  // A shard that gets its grant after that reply has only changes that are concurrent with this call.
  if (!holders.empty()) {
    HLFS_CO_TRY(co_await add_entry_changes(request, std::move(holders)));
    request.mutable_options()->clear_requests_holders();  // The home then merges whatever it gets.
    HLFS_CO_TRY_ASSIGN(reply, co_await session_.get_router().call_home(file_id, call));
  }
  co_return accept_attributes(name, reply, std::move(call.reply_payload), request_time);
}

Task<Status> NameResolver::add_entry_changes(proto::GetAttributes& request, std::vector<uint32_t> holders) {
  const auto add_entry_change = [&](ShardId holder) -> Task<Status> {
    ShardCall call = session_.make_call();
    call.request.mutable_get_entry_change()->set_directory_id(request.file_id());
    HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await session_.get_router().call_shard(holder, call));
    *request.add_entry_changes() = reply.entry_change();
    co_return Status();
  };
  std::vector<Task<Status>> requests;
  requests.reserve(holders.size());
  for (const uint32_t holder : holders) requests.push_back(add_entry_change(ShardId{holder}));
  for (const Status& status : co_await wait_for_all(std::move(requests))) HLFS_CO_TRY(status);
  co_return Status();
}

Task<Result<Attributes>> NameResolver::get_attributes(FileId file_id, proto::ReadOptions options, LeaseUse* lease_use) {
  return query_home(file_id, empty_name_, std::move(options), lease_use);
}

Attributes NameResolver::accept_attributes(const EntryName& name, proto::ShardReply& reply, Buffer content,
                                           Instant request_time) {
  leases_.accept_lease(name, reply, request_time);
  files_.observe_attributes(reply.attributes());
  if (reply.lookup().has_content()) files_.get_contents().insert_whole_file(reply.attributes(), std::move(content));
  return std::move(*reply.mutable_attributes());
}

DirectoryEntry NameResolver::accept_listed_entry(FileId directory_id, proto::NamedEntry named) {
  const FileId file_id{named.entry().file_id()};
  file_ids_.insert({directory_id, named.name()}, file_id);
  session_.get_router().cache_home(file_id, ShardId{named.entry().home()});
  return {std::move(*named.mutable_name()), file_id, named.entry().type()};
}

Task<ShardResult> NameResolver::lookup_entry(const EntryName& name, LeaseUse* lease_use) {
  ShardCall call = session_.make_call();
  proto::NameReference& reference = *call.request.mutable_lookup()->mutable_name();
  reference = session_.make_reference(name);
  call.request.mutable_lookup()->mutable_options()->set_hides_link_count(true);
  co_return co_await session_.call_holder(reference, call, lease_use);
}

Task<ShardResult> NameResolver::call_named_file(const EntryName& source, proto::ShardRequest request,
                                                void (*set_file_id)(proto::ShardRequest&, FileId),
                                                std::optional<FileId> expected_id, LeaseUse* lease_use,
                                                std::optional<Instant> expiry_limit) {
  ShardCall call = session_.make_call(Delivery::kExactlyOnce);
  call.expiry_limit = expiry_limit;
  call.request = std::move(request);
  call.request.set_hides_link_count(!session_.get_options().shows_changed_link_counts);
  RestartLimit restarts(session_);
  std::optional<FileId> cached_id = expected_id;
  if (const FileId* found = file_ids_.find(source); found != nullptr && !expected_id) cached_id = *found;
  while (true) {
    FileId file_id = cached_id.value_or(FileId());
    if (!cached_id) {
      HLFS_CO_TRY_ASSIGN(const proto::ShardReply entry_reply, co_await lookup_entry(source, lease_use));
      file_id = FileId{entry_reply.lookup().entry().file_id()};
      if (expected_id && file_id != *expected_id) {
        co_return make_error(ErrorCode::kUnexpectedFile, "the name refers to file id {}, expected {}",
                             uint64_t{file_id}, uint64_t{*expected_id});
      }
    }
    if (!call.request.has_remove()) HLFS_CO_TRY(co_await files_.flush_file(file_id));
    set_file_id(call.request, file_id);
    files_.get_delegations().add_scheduled_release(file_id, call.request);
    call.request.clear_lease_release_time();
    if (leases_.has_lease(file_id)) call.request.set_lease_release_time(co_await leases_.drop_lease(file_id));
    ShardResult reply = co_await session_.call_home(file_id, call, lease_use);
    if (reply) {
      files_.observe_attributes(reply->attributes());
      co_return reply;
    }
    // An error such as kIsDirectory may describe a file that the name no longer refers to.
    const bool may_be_outdated = cached_id && is_permanent(reply.error().code);
    if (!may_be_outdated && !is_file_id_outdated(reply)) co_return reply;
    count_event<"client.mutation_restarted">();
    cached_id.reset();
    file_ids_.erase(source);
    HLFS_CO_TRY(co_await restarts.wait_for_restart(reply.error()));
  }
}

}  // namespace hlfs
