#include "client/client.h"

#include "client/file_state.h"
#include "client/name_resolver.h"
#include "client/space_usage.h"
#include "client/xattr_names.h"
#include "cluster_map/snapshot_queries.h"
#include "layout/name_hash.h"
#include "layout/narrow_layout.h"
#include "routing/hidden_xattr.h"
#include "routing/recall_rules.h"
#include "routing/snapshot_catalog.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumSymlinkBytes = 4095;

// Predicts whether a new directory will get several entries, from the client's recent ratio of files to directories.
class DirectorySizePredictor {
 public:
  // Records the creation. Returns the prediction for a directory, and otherwise false.
  bool predict_entries(proto::FileType type) {
    const bool is_directory = type == proto::FILE_TYPE_DIRECTORY;
    const int balance = balance_ + (is_directory ? -kFilesPerDirectory : 1);
    balance_ = std::clamp(balance, 0, kMaximumBalance);
    return is_directory && balance >= 0;
  }

 private:
  static constexpr int kFilesPerDirectory = 3;
  static constexpr int kMaximumBalance = 16 * kFilesPerDirectory;

  int balance_ = 0;
};

Status validate_new_file(const NewFile& file, const Buffer& content) {
  const size_t content_limit = file.type == proto::FILE_TYPE_REGULAR ? kTransferBlockBytes : 0;
  if (content.size() > content_limit) {
    return make_error(ErrorCode::kInvalidArgument, "content has {} bytes, expected at most {}", content.size(),
                      content_limit);
  }
  if (file.type != proto::FILE_TYPE_SYMLINK) return {};
  if (file.symlink_target.empty()) return make_error(ErrorCode::kNotFound, "the symlink target is empty");
  if (file.symlink_target.size() > kMaximumSymlinkBytes) return make_error(ErrorCode::kNameTooLong);
  if (file.symlink_target.find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "the symlink target contains a NUL byte");
  }
  return {};
}

void encode_new_file(NewFile file, proto::Create& request) {
  Attributes& attributes = *request.mutable_attributes();
  attributes.set_type(file.type);
  attributes.set_mode(file.mode & 07777);
  attributes.set_user_id(file.user_id);
  attributes.set_group_id(file.group_id);
  attributes.set_device(file.device);
  attributes.set_symlink_target(std::move(file.symlink_target));
  if (!file.times) return;
  request.set_sets_times(true);
  attributes.set_access_time(file.times->access_time);
  attributes.set_modify_time(file.times->modify_time);
}

void encode_changes(const AttributeChanges& changes, proto::SetAttributes& request) {
  if (changes.mode) request.set_mode(*changes.mode & 07777);
  if (changes.user_id) request.set_user_id(*changes.user_id);
  if (changes.group_id) request.set_group_id(*changes.group_id);
  if (changes.size) request.set_size(*changes.size);
  if (changes.minimum_size) request.set_minimum_size(*changes.minimum_size);
  if (changes.access_time) request.set_access_time(*changes.access_time);
  if (changes.modify_time) request.set_modify_time(*changes.modify_time);
  request.set_sets_access_time_to_now(changes.sets_access_time_to_now);
  request.set_sets_modify_time_to_now(changes.sets_modify_time_to_now);
  request.set_privilege_removal(changes.privilege_removal);
}

Task<Result<std::vector<DirectoryEntry>>> read_all_pages(DirectoryListing& listing) {
  std::vector<DirectoryEntry> entries;
  while (true) {
    HLFS_CO_TRY_ASSIGN(std::vector<DirectoryEntry> page, co_await listing.read_page());
    if (page.empty()) co_return entries;
    std::ranges::move(page, std::back_inserter(entries));
  }
}

}  // namespace

struct Client::State {
  State(Runtime& runtime, Network& network, std::vector<Address> seed_addresses, ClientOptions options)
      : session(runtime, network, std::move(seed_addresses), std::move(options)) {}

  Task<Result<std::vector<std::string>>> read_xattr(FileId file_id, std::optional<std::string> name);
  Task<Status> change_xattr(FileId file_id, std::string name, std::optional<std::string> value, XattrMode mode);

  Session session;
  Router& router = session.get_router();
  LeaseCache leases{session};
  FileTable files{session};
  NameResolver names{session, leases, files};
  SpaceUsageCache space_usage{session};
  DirectorySizePredictor directory_sizes;
};

Client::Client(Runtime& runtime, Network& network, std::vector<Address> seed_addresses, ClientOptions options)
    : state_(std::make_unique<State>(runtime, network, std::move(seed_addresses), std::move(options))) {}

Client::~Client() = default;

void Client::set_seed_source(std::function<std::vector<Address>()> source) {
  state_->router.get_maps().set_seed_source(std::move(source));
}

Task<Status> Client::connect() {
  const ClientOptions& options = state_->session.get_options();
  Router& router = state_->router;
  HLFS_CO_TRY(co_await router.get_maps().wait_for_map(options.connect_timeout));
  if (!options.snapshot_name || router.get_snapshot_id() != 0) co_return Status();
  HLFS_CO_TRY_ASSIGN(const proto::SnapshotCatalog catalog,
                     co_await fetch_snapshot_catalog(state_->session.get_rpc(), router, options.connect_timeout));
  HLFS_CO_TRY_ASSIGN(const uint64_t snapshot_id, find_snapshot_id(catalog, *options.snapshot_name));
  router.set_snapshot_id(snapshot_id);
  co_return Status();
}

Task<Status> Client::shut_down() {
  const Status status = co_await state_->files.flush_all();
  co_await state_->leases.release_all();
  co_await state_->session.get_background_tasks().wait_until_empty();
  co_return status;
}

const DirectoryLease* Client::use_lease(const EntryName& name, LeaseUse& use) {
  return use_lease(state_->leases.find_directory_id(name), use);
}

const DirectoryLease* Client::use_lease(FileId directory_id, LeaseUse& use) {
  return state_->leases.use_lease(directory_id, use);
}

Task<Status> Client::confirm_leases(LeaseUse& use) { return state_->session.get_witnesses().confirm_leases(use); }

std::optional<DirectoryLease> Client::find_lease(const EntryName& name, Instant now) {
  return find_lease(state_->leases.find_directory_id(name), now);
}

std::optional<DirectoryLease> Client::find_lease(FileId directory_id, Instant now) {
  const DirectoryLease* lease = state_->leases.find_lease(directory_id, now);
  return lease == nullptr ? std::nullopt : std::optional(*lease);
}

std::optional<Instant> Client::pin_lease(const EntryName& name, FileId directory_id, std::vector<ScopeGuard>& pins) {
  if (state_->leases.find_directory_id(name) != directory_id) return std::nullopt;
  return state_->leases.pin_lease(directory_id, pins);
}

std::optional<Attributes> Client::find_open_attributes(FileId file_id) {
  const std::shared_ptr<FileState> file = state_->files.find_file(file_id);
  return file ? std::optional(file->get_cached_attributes()) : std::nullopt;
}

void Client::expire_leases() { state_->leases.expire_all(); }

Task<Result<Attributes>> Client::lookup(EntryName name, LookupOptions options, LeaseUse* lease_use) {
  co_return co_await state_->names.lookup(name, options, lease_use);
}

Task<Result<Attributes>> Client::create(EntryName name, NewFile file, Buffer content, LeaseUse* lease_use) {
  HLFS_CO_TRY(validate_name(name.name));
  HLFS_CO_TRY(validate_new_file(file, content));
  ShardCall call = state_->session.make_call(Delivery::kExactlyOnce);
  call.lane = select_lane(content.size());
  call.payload = std::move(content);
  proto::Create& request = *call.request.mutable_create();
  *request.mutable_name() = state_->session.make_reference(name);
  request.set_requests_lease(file.type == proto::FILE_TYPE_DIRECTORY && state_->leases.requests_lease());
  request.set_expects_entries(state_->directory_sizes.predict_entries(file.type));
  DelegationTable& delegations = state_->files.get_delegations();
  if (file.delegation_mode != proto::DELEGATION_MODE_NONE)
    delegations.add_acquisition(call.request, file.delegation_mode);
  const ScopeGuard deactivation([&] { delegations.deactivate_sequence(call.request.delegation_change().sequence()); });
  encode_new_file(std::move(file), request);
  const Instant request_time = get_runtime().get_time();
  HLFS_CO_TRY_ASSIGN(proto::ShardReply reply, co_await state_->session.call_holder(request.name(), call, lease_use));
  state_->leases.accept_lease(name, reply.attributes(), reply.create().lease_ms(), request_time);
  state_->names.cache_entry(name, get_file_id(reply.attributes()));
  if (is_regular_file(reply.attributes())) state_->files.record_own_change(reply.attributes());
  co_return std::move(*reply.mutable_attributes());
}

Task<Result<Attributes>> Client::link(EntryName source, EntryName target, std::optional<FileId> expected_id,
                                      LeaseUse* lease_use) {
  HLFS_CO_TRY(validate_name(source.name));
  HLFS_CO_TRY(validate_name(target.name));
  proto::ShardRequest request;
  *request.mutable_link()->mutable_source() = state_->session.make_reference(source);
  *request.mutable_link()->mutable_target() = state_->session.make_reference(target);
  const auto set_file_id = [](proto::ShardRequest& link, FileId id) { link.mutable_link()->set_file_id(id); };
  HLFS_CO_TRY_ASSIGN(auto reply, co_await state_->names.call_named_file(source, std::move(request), set_file_id,
                                                                        expected_id, lease_use));
  state_->names.cache_entry(source, get_file_id(reply.attributes()));
  state_->names.cache_entry(target, get_file_id(reply.attributes()));
  co_return std::move(*reply.mutable_attributes());
}

Task<Result<Attributes>> Client::link(FileId file_id, EntryName target, LeaseUse* lease_use) {
  HLFS_CO_TRY(validate_name(target.name));
  HLFS_CO_TRY(co_await state_->files.flush_file(file_id));
  ShardCall call = state_->session.make_call(Delivery::kExactlyOnce);
  call.request.mutable_link()->set_file_id(file_id);
  *call.request.mutable_link()->mutable_target() = state_->session.make_reference(target);
  HLFS_CO_TRY_ASSIGN(proto::ShardReply reply, co_await state_->session.call_home(file_id, call, lease_use));
  state_->files.observe_attributes(reply.attributes());
  state_->names.cache_entry(target, get_file_id(reply.attributes()));
  co_return std::move(*reply.mutable_attributes());
}

Task<Result<Attributes>> Client::remove_entry(EntryName name, bool is_directory, std::optional<FileId> expected_id,
                                              LeaseUse* lease_use, std::optional<Instant> expiry_limit, bool is_bulk) {
  HLFS_CO_TRY(validate_name(name.name));
  proto::ShardRequest request;
  *request.mutable_remove()->mutable_name() = state_->session.make_reference(name);
  request.mutable_remove()->set_is_directory(is_directory);
  request.mutable_remove()->set_is_bulk(is_bulk);
  const auto set_file_id = [](proto::ShardRequest& remove, FileId id) { remove.mutable_remove()->set_file_id(id); };
  HLFS_CO_TRY_ASSIGN(auto reply, co_await state_->names.call_named_file(name, std::move(request), set_file_id,
                                                                        expected_id, lease_use, expiry_limit));
  state_->names.forget_entry(name);
  co_return std::move(*reply.mutable_attributes());
}

Task<Status> Client::unlink(EntryName name, std::optional<FileId> expected_id, LeaseUse* lease_use) {
  HLFS_CO_TRY(co_await remove_entry(std::move(name), /*is_directory=*/false, expected_id, lease_use));
  co_return Status();
}

Task<Status> Client::remove_directory(EntryName name, std::optional<FileId> expected_id, LeaseUse* lease_use) {
  HLFS_CO_TRY(co_await remove_entry(std::move(name), /*is_directory=*/true, expected_id, lease_use));
  co_return Status();
}

Task<Result<Attributes>> Client::rename(EntryName source, EntryName target, RenameMode mode,
                                        RenamePreconditions preconditions, LeaseUse* lease_use) {
  HLFS_CO_TRY(validate_name(source.name));
  HLFS_CO_TRY(validate_name(target.name));
  proto::ShardRequest request;
  *request.mutable_rename()->mutable_source() = state_->session.make_reference(source);
  *request.mutable_rename()->mutable_target() = state_->session.make_reference(target);
  state_->router.add_parent_hints(*request.mutable_rename());
  request.mutable_rename()->set_no_replace(mode == RenameMode::kNoReplace);
  if (preconditions.target_id) request.mutable_rename()->set_expected_target_id(*preconditions.target_id);
  const auto set_file_id = [](proto::ShardRequest& rename, FileId id) { rename.mutable_rename()->set_file_id(id); };
  HLFS_CO_TRY_ASSIGN(auto reply, co_await state_->names.call_named_file(source, std::move(request), set_file_id,
                                                                        preconditions.source_id, lease_use));
  if (reply.rename().replaced_file_id() != reply.attributes().file_id()) {
    state_->names.forget_entry(source);
    state_->names.cache_entry(target, get_file_id(reply.attributes()));
  }
  co_return std::move(*reply.mutable_attributes());
}

Task<Result<std::unique_ptr<DirectoryListing>>> Client::open_listing(FileId directory_id) {
  return DirectoryListing::open(state_->session, state_->names, directory_id);
}

Task<Result<std::vector<DirectoryEntry>>> Client::list_directory(FileId directory_id) {
  RestartLimit restarts(state_->session);
  while (true) {
    HLFS_CO_TRY_ASSIGN(const std::unique_ptr<DirectoryListing> listing, co_await open_listing(directory_id));
    Result<std::vector<DirectoryEntry>> entries = co_await read_all_pages(*listing);
    if (!has_error(entries, ErrorCode::kSnapshotExpired)) co_return entries;
    HLFS_CO_TRY(co_await restarts.wait_for_restart(entries.error()));
  }
}

Task<Result<Attributes>> Client::get_attributes(FileId file_id, std::optional<bool> shows_link_count) {
  proto::ReadOptions options;
  options.set_hides_link_count(!shows_link_count.value_or(get_options().shows_read_link_counts));
  options.set_requests_holders(true);
  return state_->names.get_attributes(file_id, std::move(options));
}

Task<Result<Attributes>> Client::get_directory_attributes(FileId directory_id, LeaseUse* lease_use) {
  return state_->names.get_attributes(directory_id, state_->names.make_read_options({}), lease_use);
}

Task<Result<EntryName>> Client::get_directory_name(FileId directory_id) {
  const Instant request_time = get_runtime().get_time();
  ShardCall call = state_->session.make_call();
  proto::GetAttributes& request = *call.request.mutable_get_attributes();
  request.set_file_id(directory_id);
  *request.mutable_options() = state_->names.make_read_options({});
  request.mutable_options()->set_requests_name(true);
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await state_->router.call_home(directory_id, call));
  if (reply.lookup().name().empty()) co_return make_error(ErrorCode::kFileDeleted);
  const EntryName name{FileId{reply.attributes().parent_id()}, reply.lookup().name()};
  state_->leases.accept_lease(name, reply.attributes(), reply.lookup().lease_ms(), request_time);
  co_return name;
}

Task<Result<Attributes>> Client::set_attributes(FileId file_id, AttributeChanges changes) {
  proto::SetAttributes request;
  encode_changes(changes, request);
  const bool changes_size = changes.size || changes.minimum_size;
  const bool sets_modify_time = changes.modify_time || changes.sets_modify_time_to_now;
  // The later writeback of an earlier store would replace the time.
  if (!changes_size && sets_modify_time) co_await state_->files.collect_stores(file_id);
  const std::shared_ptr<FileState> file = state_->files.find_file(file_id);
  if (file && !changes_size && file->has_single_unsent_write()) {
    HLFS_CO_TRY_ASSIGN(Attributes attributes, co_await file->flush_with_changes(request));
    // A write omits changes that need a recall.
    if (!depends_on_earlier_writes(request) || !has_foreign_writer(attributes)) co_return attributes;
  }
  HLFS_CO_TRY(co_await state_->files.flush_file(file_id));
  request.set_file_id(file_id);
  ShardCall call = state_->session.make_call(Delivery::kExactlyOnce);
  *call.request.mutable_set_attributes() = std::move(request);
  ShardResult result = co_await state_->files.send_attribute_change(file_id, call);
  if (has_error(result, ErrorCode::kIsDirectory) && !changes_size) {
    HLFS_CO_TRY(co_await get_attributes(file_id));
    call.request.mutable_set_attributes()->set_has_merged_entry_changes(true);
    result = co_await state_->files.send_attribute_change(file_id, call);
  }
  HLFS_CO_TRY_ASSIGN(proto::ShardReply reply, std::move(result));
  co_return std::move(*reply.mutable_attributes());
}

Task<Result<std::vector<std::string>>> Client::State::read_xattr(FileId file_id, std::optional<std::string> name) {
  ShardCall call = session.make_call();
  call.request.mutable_get_xattr()->set_file_id(file_id);
  if (name) call.request.mutable_get_xattr()->set_name(std::move(*name));
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await router.call_home(file_id, call));
  co_return std::vector<std::string>(reply.get_xattr().values().begin(), reply.get_xattr().values().end());
}

Task<Result<std::string>> Client::get_xattr(FileId file_id, std::string name) {
  HLFS_CO_TRY_ASSIGN(std::vector<std::string> values, co_await state_->read_xattr(file_id, std::move(name)));
  if (values.empty()) co_return make_error(ErrorCode::kNoAttribute);
  co_return std::move(values.front());
}

Task<Result<std::vector<std::string>>> Client::list_xattrs(FileId file_id) {
  HLFS_CO_TRY_ASSIGN(std::vector<std::string> names, co_await state_->read_xattr(file_id, std::nullopt));
  std::erase(names, kSyncOriginXattr);
  co_return names;
}

Task<Status> Client::State::change_xattr(FileId file_id, std::string name, std::optional<std::string> value,
                                         XattrMode mode) {
  ShardCall call = session.make_call(Delivery::kExactlyOnce);
  proto::SetXattr& request = *call.request.mutable_set_xattr();
  request.set_file_id(file_id);
  request.set_name(std::move(name));
  if (value) request.set_value(std::move(*value));
  request.set_must_create(mode == XattrMode::kCreate);
  request.set_must_replace(mode == XattrMode::kReplace);
  HLFS_CO_TRY(co_await router.call_home(file_id, call));
  co_return Status();
}

Task<Status> Client::set_xattr(FileId file_id, std::string name, std::string value, XattrMode mode) {
  HLFS_CO_TRY(check_xattr_namespace(name));
  co_return co_await state_->change_xattr(file_id, std::move(name), std::move(value), mode);
}

Task<Status> Client::remove_xattr(FileId file_id, std::string name) {
  return state_->change_xattr(file_id, std::move(name), std::nullopt, XattrMode::kReplace);
}

Task<Result<std::unique_ptr<OpenFile>>> Client::open_file(FileId file_id, bool expects_read) {
  const proto::ReadOptions options = state_->names.make_read_options({.expects_read = expects_read});
  HLFS_CO_TRY_ASSIGN(const Attributes attributes, co_await state_->names.get_attributes(file_id, options));
  co_return co_await recall_and_open_file(attributes);
}

Task<Result<std::unique_ptr<OpenFile>>> Client::recall_and_open_file(Attributes attributes) {
  if (has_foreign_writer(attributes)) {
    HLFS_CO_TRY_ASSIGN(attributes,
                       co_await send_recall(state_->session, get_file_id(attributes), proto::RECALL_KIND_ALL_WRITES));
  }
  co_return open_file(attributes);
}

Result<std::unique_ptr<OpenFile>> Client::open_file(const Attributes& attributes) {
  if (is_directory(attributes)) return make_error(ErrorCode::kIsDirectory);
  if (!is_regular_file(attributes)) return make_error(ErrorCode::kInvalidArgument, "not a regular file");
  return std::make_unique<OpenFile>(state_->files.open_file(attributes));
}

bool Client::has_foreign_writer(const Attributes& file) {
  return has_foreign_delegation(state_->session, file, proto::DELEGATION_MODE_BUFFERING);
}

Task<Result<Attributes>> Client::recall_buffered_writes(Attributes file) {
  if (!has_foreign_writer(file)) co_return file;
  HLFS_CO_TRY_ASSIGN(file,
                     co_await send_recall(state_->session, get_file_id(file), proto::RECALL_KIND_BUFFERED_WRITES));
  state_->files.observe_attributes(file);
  co_return file;
}

Task<Status> Client::recall_outdated_pages(Attributes file) {
  if (!has_foreign_delegation(state_->session, file, proto::DELEGATION_MODE_MAPPING)) co_return Status();
  co_return co_await send_page_recall(state_->session, get_file_id(file));
}

Task<Status> Client::flush_file(FileId file_id) { return state_->files.flush_file(file_id); }

Task<Status> Client::flush_files() { return state_->files.flush_files(); }

Status Client::check_lost_writes() const { return state_->files.get_lost_writes().get_status(); }

size_t Client::get_free_write_buffer_bytes() const { return state_->files.get_free_write_buffer_bytes(); }

ScopeGuard Client::suspend_write_limit() { return state_->files.suspend_write_limit(); }

void Client::set_file_observer(FileObserver* observer) { state_->files.set_observer(observer); }

Task<Result<SpaceUsage>> Client::get_space_usage() { return state_->space_usage.get_usage(); }

Task<Status> Client::check_available_space(uint64_t byte_count) {
  return state_->space_usage.check_available(byte_count);
}

Task<Result<FileLocation>> Client::locate_file(EntryName name) {
  std::optional<ShardId> holder;
  FileId file_id = name.directory_id;
  if (!name.name.empty()) {
    HLFS_CO_TRY(validate_name(name.name));
    HLFS_CO_TRY_ASSIGN(const proto::ShardReply entry_reply, co_await state_->names.lookup_entry(name));
    holder = ShardId{entry_reply.shard()};
    file_id = FileId{entry_reply.lookup().entry().file_id()};
  }
  ShardCall call = state_->session.make_call();
  call.request.mutable_get_attributes()->set_file_id(file_id);
  call.request.mutable_get_attributes()->mutable_options()->set_requests_migration_state(true);
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await state_->router.call_home(file_id, call));
  const ShardId home{reply.shard()};
  co_return FileLocation{reply.attributes(), holder.value_or(home), home, reply.lookup().migration_state()};
}

Task<Result<DirectoryLayout>> Client::get_layout(FileId directory_id) {
  ShardCall call = state_->session.make_call();
  call.request.mutable_get_layout()->set_directory_id(directory_id);
  HLFS_CO_TRY_ASSIGN(const proto::ShardReply reply, co_await state_->router.call_home(directory_id, call));
  const LayoutEpoch epoch{reply.attributes().layout_epoch()};
  MapCache& maps = state_->router.get_maps();
  RestartLimit restarts(state_->session);
  while (maps.find_table(epoch) == nullptr) {
    HLFS_CO_TRY(co_await restarts.wait_for_restart({ErrorCode::kStaleLayout}));
    std::ignore = co_await maps.refresh_map();
  }
  co_return DirectoryLayout{epoch,
                            make_directory_table(*maps.find_table(epoch), reply.attributes()),
                            {reply.get_layout().grants().begin(), reply.get_layout().grants().end()}};
}

const ClientOptions& Client::get_options() const { return state_->session.get_options(); }

Runtime& Client::get_runtime() { return state_->session.get_runtime(); }

Router& Client::get_router() { return state_->router; }

}  // namespace hlfs
