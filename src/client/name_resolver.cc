#include "client/name_resolver.h"

#include "common/event_counter.h"
#include "layout/name_hash.h"

namespace hlfs {
namespace {

// Random lookups form a scan of this length with a probability of 1 in 24.
constexpr uint32_t kMinimumScanLength = 4;
constexpr uint32_t kMaximumReadaheadCount = 64;

// Whether a request failed because the name no longer refers to the file that it was sent to.
template <class T>
bool is_file_id_outdated(const Result<T>& result) {
  return has_error(result, ErrorCode::kStaleEntry) || has_error(result, ErrorCode::kFileDeleted);
}

}  // namespace

NameResolver::NameResolver(Session& session, LeaseCache& leases, FileTable& files)
    : session_(session),
      leases_(leases),
      files_(files),
      file_ids_(session.get_options().entry_cache_size / 2),
      change_times_(session.get_options().entry_cache_size / 2) {}

proto::ReadOptions NameResolver::make_read_options(const LookupOptions& options) const {
  proto::ReadOptions read_options;
  read_options.set_wants_lease(leases_.wants_lease());
  if (options.expects_read) read_options.set_content_limit(kControlPayloadBytes);
  return read_options;
}

Task<Result<Attributes>> NameResolver::lookup(const EntryName& name, LookupOptions options) {
  HLFS_CO_TRY(validate_name(name.name));
  if (!options.needs_directory_times) {
    if (auto lease = leases_.find_lease(name, session_.get_runtime().get_time()))
      co_return std::move(lease->attributes);
  }
  if (session_.get_options().uses_read_leases) {
    advance_scan(name);
    if (const FileId* file_id = file_ids_.find(name)) {
      if (const Attributes* attributes = find_leased_file(*file_id, name)) co_return *attributes;
    }
  }
  if (!options.needs_directory_times && options.expects_directory && leases_.wants_lease()) {
    co_return co_await lookup_directory(name, options);
  }
  co_return co_await lookup_uncached(name, options);
}

const Attributes* NameResolver::find_leased_file(FileId file_id, const EntryName& name) {
  const Attributes* attributes = session_.get_read_cache().find_file(file_id, name);
  if (attributes == nullptr || files_.has_newer_write(*attributes)) return nullptr;
  if (is_directory(*attributes) && get_change_time(file_id) > attributes->change_time()) return nullptr;
  count_event<"client.attributes_from_read_lease">();
  files_.observe_attributes(*attributes);
  return attributes;
}

void NameResolver::advance_scan(const EntryName& name) {
  Scan* scan = scans_.find(name.directory_id);
  if (scan == nullptr) return;
  const NameHash hash = hash_name(name.directory_id, name.name);
  if (hash != scan->last_hash) *scan = {hash, hash > scan->last_hash ? scan->lookup_count + 1 : 1};
}

uint32_t NameResolver::get_readahead_count(FileId directory_id) {
  const Scan* scan = scans_.find(directory_id);
  if (scan == nullptr || scan->lookup_count < kMinimumScanLength) return 0;
  return std::min(4 * scan->lookup_count, kMaximumReadaheadCount);
}

// Only a lease can be shared: any other answer to a request in progress may predate the call that waits for it.
Task<Result<Attributes>> NameResolver::lookup_directory(const EntryName& name, LookupOptions options) {
  if (const auto found = directory_lookups_.find(name); found != directory_lookups_.end()) {
    count_event<"client.lookup_shared">();
    co_await found->second->wait();
    if (auto lease = leases_.find_lease(name, session_.get_runtime().get_time()))
      co_return std::move(lease->attributes);
    co_return co_await lookup_uncached(name, options);
  }
  directory_lookups_.emplace(name, std::make_shared<Notifier>());
  const ScopeGuard notification([this, name] {
    directory_lookups_.at(name)->notify_all();
    directory_lookups_.erase(name);
  });
  co_return co_await lookup_uncached(name, options);
}

Task<Result<Attributes>> NameResolver::lookup_uncached(const EntryName& name, LookupOptions options) {
  if (const FileId* cached_id = file_ids_.find(name)) {
    // The holder would answer with a pointer, or with directory times that lack this client's changes.
    const FileId file_id = *cached_id;
    if (session_.get_router().guess_home(file_id) != session_.make_reference(name).holder_hint() ||
        (options.needs_directory_times && get_change_time(file_id) != 0)) {
      Result<Attributes> attributes = co_await ask_home(file_id, name, make_read_options(options));
      if (!is_file_id_outdated(attributes)) co_return attributes;
      count_event<"client.cached_pointer_outdated">();
      file_ids_.erase(name);
    }
  }
  RestartLimit restarts(session_);
  while (true) {
    Result<Attributes> attributes = co_await ask_holder(name, options);
    if (!is_file_id_outdated(attributes)) co_return attributes;
    count_event<"client.lookup_restarted">();
    HLFS_CO_TRY(co_await restarts.wait_for_restart(attributes.error()));
  }
}

Task<Result<Attributes>> NameResolver::ask_holder(const EntryName& name, LookupOptions options) {
  ShardCall call = session_.make_call();
  proto::Lookup& request = *call.request.mutable_lookup();
  *request.mutable_name() = session_.make_reference(name);
  *request.mutable_options() = make_read_options(options);
  request.set_expects_create(options.expects_create);
  request.set_readahead_count(get_readahead_count(name.directory_id));
  ReadCache& cache = session_.get_read_cache();
  const ReadLeaseTicket ticket = cache.request_lease(
      call.request,
      request.readahead_count() > 0 ? ReadCache::kLongestDuration : session_.get_options().single_file_lease_duration);
  ShardResult reply = co_await session_.get_router().call_holder(request.name(), call);
  if (!reply) {
    file_ids_.erase(name);
    co_return Failure(std::move(reply.error()));
  }
  const FileId file_id{reply->entry().file_id()};
  file_ids_.insert(name, file_id);
  accept_leased_files(name.directory_id, *reply, ticket);
  if (reply->has_attributes()) {
    Attributes attributes = accept_attributes(name, *reply, std::move(call.reply_payload), ticket);
    const bool lacks_own_change = options.needs_directory_times && get_change_time(file_id) > attributes.change_time();
    if (!lacks_own_change && !files_.has_newer_write(attributes)) co_return attributes;
  }
  co_return co_await ask_home(file_id, name, make_read_options(options));
}

Task<Result<Attributes>> NameResolver::ask_home(FileId file_id, const EntryName& name, proto::ReadOptions options) {
  // A write that failed is reported through its handle.
  std::ignore = co_await files_.flush_file(file_id);
  if (const Attributes* attributes = find_leased_file(file_id, name)) co_return *attributes;
  ShardCall call = session_.make_call();
  proto::GetAttributes& request = *call.request.mutable_get_attributes();
  request.set_file_id(file_id);
  if (!name.name.empty()) *request.mutable_name() = session_.make_reference(name);
  options.set_own_change_time(get_change_time(file_id));
  *request.mutable_options() = std::move(options);
  ReadCache& cache = session_.get_read_cache();
  const ReadLeaseTicket ticket = cache.request_lease(call.request, session_.get_options().single_file_lease_duration);
  HLFS_CO_TRY_ASSIGN(proto::ShardReply reply, co_await session_.get_router().call_home(file_id, call));
  co_return accept_attributes(name, reply, std::move(call.reply_payload), ticket);
}

Task<Result<Attributes>> NameResolver::get_attributes(FileId file_id, proto::ReadOptions options) {
  static const EntryName kNoName;
  return ask_home(file_id, kNoName, std::move(options));
}

Attributes NameResolver::accept_attributes(const EntryName& name, proto::ShardReply& reply, Buffer content,
                                           const ReadLeaseTicket& ticket) {
  leases_.accept_lease(name, reply.attributes(), reply.lease_ms(), ticket.request_time);
  session_.get_read_cache().accept_file(ticket, reply.read_lease_ms(), name, reply.attributes());
  files_.observe_attributes(reply.attributes());
  if (reply.has_content()) files_.get_contents().insert_whole_file(reply.attributes(), std::move(content));
  return std::move(*reply.mutable_attributes());
}

void NameResolver::accept_leased_files(FileId directory_id, const proto::ShardReply& reply,
                                       const ReadLeaseTicket& ticket) {
  for (const proto::LeasedFile& file : reply.leased_files()) {
    const EntryName name{directory_id, file.name()};
    file_ids_.insert(name, get_file_id(file.attributes()));
    session_.get_read_cache().accept_file(ticket, file.read_lease_ms(), name, file.attributes());
    leases_.accept_lease(name, file.attributes(), file.lease_ms(), ticket.request_time);
  }
}

DirectoryEntry NameResolver::accept_listed_entry(FileId directory_id, proto::NamedEntry named) {
  const FileId file_id{named.entry().file_id()};
  file_ids_.insert({directory_id, named.name()}, file_id);
  session_.get_router().remember_home(file_id, ShardId{named.entry().home()});
  return {std::move(*named.mutable_name()), file_id, named.entry().type()};
}

Task<ShardResult> NameResolver::lookup_entry(const EntryName& name) {
  ShardCall call = session_.make_call();
  proto::NameReference& reference = *call.request.mutable_lookup()->mutable_name();
  reference = session_.make_reference(name);
  co_return co_await session_.get_router().call_holder(reference, call);
}

Task<ShardResult> NameResolver::call_named_file(const EntryName& source, proto::ShardRequest request,
                                                void (*set_file_id)(proto::ShardRequest&, FileId),
                                                std::optional<FileId> expected_id) {
  ShardCall call = session_.make_call(Delivery::kExactlyOnce);
  call.request = std::move(request);
  RestartLimit restarts(session_);
  std::optional<FileId> cached_id = expected_id;
  if (const FileId* found = file_ids_.find(source); found != nullptr && !expected_id) cached_id = *found;
  while (true) {
    FileId file_id = cached_id.value_or(FileId());
    if (!cached_id) {
      HLFS_CO_TRY_ASSIGN(const proto::ShardReply entry_reply, co_await lookup_entry(source));
      file_id = FileId{entry_reply.entry().file_id()};
      if (expected_id && file_id != *expected_id) {
        co_return make_error(ErrorCode::kUnexpectedFile, "the name refers to file id {}, expected {}",
                             uint64_t{file_id}, uint64_t{*expected_id});
      }
    }
    if (!call.request.has_remove()) HLFS_CO_TRY(co_await files_.flush_file(file_id));
    set_file_id(call.request, file_id);
    call.request.clear_read_lease();
    session_.get_read_cache().release_leases(call.request, {file_id, source.directory_id});
    ShardResult reply = co_await session_.get_router().call_home(file_id, call);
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

void NameResolver::record_new_entry(const EntryName& name, const proto::ShardReply& reply) {
  file_ids_.insert(name, get_file_id(reply.attributes()));
  record_change_time(name.directory_id, reply.time());
}

void NameResolver::record_removed_entry(const EntryName& name, const proto::ShardReply& reply) {
  file_ids_.erase(name);
  record_change_time(name.directory_id, reply.time());
}

void NameResolver::record_change_time(FileId directory_id, Timestamp time) {
  change_times_.insert(directory_id, std::max(time, get_change_time(directory_id)));
}

Timestamp NameResolver::get_change_time(FileId directory_id) {
  const Timestamp* time = change_times_.find(directory_id);
  return time == nullptr ? 0 : *time;
}

}  // namespace hlfs
