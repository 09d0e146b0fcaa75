#include "transfer/snapshot_restore.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "client/tree_removal.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumEntryCount = 64;  // That are copied at a time. Each holds up to a block of content.
constexpr size_t kMaximumListingCount = 16;
constexpr size_t kMaximumTemporaryStemBytes = 247;

class TreeRestorer {
 public:
  TreeRestorer(Client& snapshot, Client& live, TransferProgress& progress)
      : snapshot_(snapshot), live_(live), progress_(progress) {}

  // Returns after all its requests have ended.
  Task<Status> restore_tree(FileId file_id, EntryName target) {
    TaskScope tasks;
    tasks.spawn(run_entry(file_id, std::move(target), {}));
    co_await tasks.wait_until_empty();
    co_return status_;
  }

 private:
  Status check_running() const { return progress_.is_canceled ? make_error(ErrorCode::kCanceled) : status_; }

  Task<> run_entry(FileId file_id, EntryName target, ScopeGuard slot) {
    const Status status = co_await restore_entry(file_id, target, std::move(slot));
    ++progress_.name_count;
    if (!status && status_)
      status_ = make_error(status.error().code, "{:?}: {}", target.name, describe_error(status.error()));
  }

  Task<Status> restore_entry(FileId file_id, const EntryName& target, ScopeGuard slot) {
    HLFS_CO_TRY_ASSIGN(const Attributes source, co_await snapshot_.get_attributes(file_id));
    if (is_directory(source)) co_return co_await restore_directory(source, target, std::move(slot));
    if (source.link_count() == 1) co_return (co_await copy_file(source, target)).map([](FileId /*copy_id*/) {});
    const auto [found, is_first] = restored_ids_.try_emplace(file_id);
    const Future<Result<FileId>> restored_id = found->second;
    if (is_first) restored_id.set_value(co_await link_or_copy_file(source, target));
    HLFS_CO_TRY_ASSIGN(const FileId live_id, co_await restored_id.get_value());
    if (!is_first) HLFS_CO_TRY(co_await live_.link(live_id, target));
    co_return Status();
  }

  Task<Result<FileId>> link_or_copy_file(const Attributes& source, const EntryName& target) {
    Result<Attributes> current = co_await live_.get_attributes(get_file_id(source));
    // A writer on a mount may have changes that the version does not show yet.
    const bool is_unchanged =
        current && current->data_version() == source.data_version() && current->write_delegations().empty();
    if (is_unchanged) current = co_await live_.link(get_file_id(source), target);
    if (current && is_unchanged) co_return get_file_id(source);
    if (!has_error(current, ErrorCode::kFileDeleted) && !has_error(current, ErrorCode::kNotFound)) HLFS_CO_TRY(current);
    co_return co_await copy_file(source, target);
  }

  Task<Result<FileId>> create_file(const Attributes& source, const EntryName& target, Buffer content) {
    // Nobody but the owner may use a directory until it is complete.
    const NewFile file{.type = source.type(),
                       .mode = is_directory(source) ? 0700 : source.mode(),
                       .user_id = source.user_id(),
                       .group_id = source.group_id(),
                       .device = source.device(),
                       .symlink_target = source.symlink_target(),
                       .times = FileTimes{source.access_time(), source.modify_time()}};
    HLFS_CO_TRY_ASSIGN(const Attributes created, co_await live_.create(target, file, std::move(content)));
    if (source.xattr_count() == 0) co_return get_file_id(created);
    HLFS_CO_TRY_ASSIGN(const std::vector<std::string> names, co_await snapshot_.list_xattrs(get_file_id(source)));
    for (const std::string& name : names) {
      HLFS_CO_TRY_ASSIGN(std::string value, co_await snapshot_.get_xattr(get_file_id(source), name));
      HLFS_CO_TRY(co_await live_.set_xattr(get_file_id(created), name, std::move(value)));
    }
    co_return get_file_id(created);
  }

  Task<Status> restore_mode_and_times(const Attributes& source, FileId copy_id) {
    HLFS_CO_TRY(co_await live_.set_attributes(
        copy_id, {.mode = source.mode(), .access_time = source.access_time(), .modify_time = source.modify_time()}));
    co_return Status();
  }

  Task<Result<FileId>> copy_file(const Attributes& source, const EntryName& target) {
    if (!is_regular_file(source) || source.size() == 0) co_return co_await create_file(source, target, {});
    HLFS_CO_TRY_ASSIGN(const std::unique_ptr<OpenFile> input, snapshot_.open_file(source));
    if (source.size() <= kTransferBlockBytes && source.allocated_bytes() == source.size()) {
      HLFS_CO_TRY_ASSIGN(Buffer content, co_await input->read(0, source.size()));
      progress_.byte_count += content.size();
      co_return co_await create_file(source, target, std::move(content));
    }
    HLFS_CO_TRY_ASSIGN(const FileId copy_id, co_await create_file(source, target, {}));
    HLFS_CO_TRY_ASSIGN(const std::unique_ptr<OpenFile> output,
                       co_await live_.open_file(copy_id, /*expects_read=*/false));
    Status status = co_await copy_extents(*input, *output, source.size());
    if (status) status = co_await output->truncate(source.size());
    const Status close_status = co_await output->close();
    HLFS_CO_TRY(status ? close_status : status);
    HLFS_CO_TRY(co_await restore_mode_and_times(source, copy_id));
    co_return copy_id;
  }

  Task<Status> copy_extents(OpenFile& input, OpenFile& output, uint64_t size) {
    for (uint64_t end = 0; end < size;) {
      const Result<uint64_t> begin = co_await input.seek(end, SeekTarget::kData);
      if (has_error(begin, ErrorCode::kPastEndOfFile)) break;
      HLFS_CO_TRY_ASSIGN(uint64_t offset, begin);
      HLFS_CO_TRY_ASSIGN(end, co_await input.seek(offset, SeekTarget::kHole));
      while (offset < end) {
        HLFS_CO_TRY(check_running());
        const uint64_t length = std::min(end - offset, kTransferBlockBytes - offset % kTransferBlockBytes);
        HLFS_CO_TRY_ASSIGN(Buffer data, co_await input.read(offset, length));
        HLFS_CO_TRY(co_await output.write(offset, std::move(data)));
        offset += length;
        progress_.byte_count += length;
      }
    }
    co_return Status();
  }

  Task<Status> restore_directory(const Attributes& source, const EntryName& target, ScopeGuard slot) {
    HLFS_CO_TRY_ASSIGN(const FileId copy_id, co_await create_file(source, target, {}));
    slot = {};  // Its entries need slots too.
    TaskScope children;
    const Status status = co_await start_children(get_file_id(source), copy_id, children);
    co_await children.wait_until_empty();
    HLFS_CO_TRY(status ? status_ : status);
    co_return co_await restore_mode_and_times(source, copy_id);
  }

  Task<Status> start_children(FileId source_id, FileId copy_id, TaskScope& children) {
    const ScopeGuard listing_slot = co_await listing_slots_.acquire();
    HLFS_CO_TRY_ASSIGN(const std::unique_ptr<DirectoryListing> listing, co_await snapshot_.open_listing(source_id));
    while (true) {
      HLFS_CO_TRY_ASSIGN(std::vector<DirectoryEntry> page, co_await listing->read_interleaved_page());
      if (page.empty()) co_return Status();
      for (DirectoryEntry& entry : page) {
        ScopeGuard slot = co_await entry_slots_.acquire();
        HLFS_CO_TRY(check_running());
        children.spawn(run_entry(entry.file_id, {copy_id, std::move(entry.name)}, std::move(slot)));
      }
    }
  }

  Client& snapshot_;
  Client& live_;
  TransferProgress& progress_;
  Status status_;  // The first error, which stops all work.
  Semaphore entry_slots_{kMaximumEntryCount};
  Semaphore listing_slots_{kMaximumListingCount};
  boost::unordered_flat_map<FileId, Future<Result<FileId>>> restored_ids_;  // Of the files with several names.
};

// Has the form .NAME.XXXXXX, so that the rename to `name` moves no file.
std::string make_temporary_name(Runtime& runtime, const std::string& name) {
  std::string temporary_name = "." + name.substr(0, kMaximumTemporaryStemBytes) + ".";
  for (int index = 0; index < 6; ++index) temporary_name += static_cast<char>('a' + runtime.generate_random() % 26);
  return temporary_name;
}

Failure add_context(std::string_view context, const Error& error) {
  return make_error(error.code, "{}: {}", context, describe_error(error));
}

}  // namespace

Task<Status> restore_from_snapshot(PathClient& snapshot, PathClient& live, std::string source_path,
                                   std::string target_path, TransferProgress& progress) {
  const Result<Attributes> source = co_await snapshot.get_attributes(source_path, FinalSymlink::kNoFollow);
  if (!source) co_return add_context("the source in the snapshot", source.error());
  target_path.erase(std::max<size_t>(target_path.find_last_not_of('/') + 1, std::min<size_t>(target_path.size(), 1)));
  const Result<Attributes> existing = co_await live.get_attributes(target_path, FinalSymlink::kNoFollow);
  if (existing) co_return make_error(ErrorCode::kExists, "the target exists; name another one, or move it away");
  if (!has_error(existing, ErrorCode::kNotFound)) co_return add_context("the target", existing.error());

  const size_t name_offset = target_path.rfind('/') + 1;
  const std::string parent_path = target_path.substr(0, name_offset);
  const Result<FileId> parent_id = co_await live.resolve_directory("/" + parent_path);
  if (!parent_id) co_return add_context("the target's directory", parent_id.error());
  Client& client = live.get_client();
  const EntryName target{*parent_id, target_path.substr(name_offset)};
  const EntryName temporary{*parent_id, make_temporary_name(client.get_runtime(), target.name)};

  TreeRestorer restorer(snapshot.get_client(), client, progress);
  Status status = co_await restorer.restore_tree(get_file_id(*source), temporary);
  if (status)
    status = (co_await client.rename(temporary, target, RenameMode::kNoReplace)).map([](const Attributes&) {});
  if (status) co_return status;
  std::atomic<uint64_t> removed_count = 0;
  const Status removal = co_await remove_tree(live, parent_path + temporary.name, removed_count);
  if (!removal && !has_error(removal, ErrorCode::kNotFound))
    status.error().message =
        fmt::format("{}; {:?} may remain", describe_error(status.error()), parent_path + temporary.name);
  co_return status;
}

}  // namespace hlfs
