#include "transfer/snapshot_restore.h"

#include <fmt/format.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <span>

#include "client/tree_removal.h"
#include "transfer/live_comparison.h"

namespace hlfs {
namespace {

constexpr size_t kMaximumEntryCount = 64;  // That are copied at a time. Each holds up to a block of content.
constexpr size_t kMaximumListingCount = 16;
constexpr size_t kMaximumTemporaryStemBytes = 247;

struct RestoredName {
  EntryName entry;
  std::string path;  // After the final rename.
};

struct Difference {
  std::string path;
  std::string description;
};

class TreeRestorer {
 public:
  TreeRestorer(Client& snapshot, Client& live, TransferProgress& progress)
      : snapshot_(snapshot), live_(live), progress_(progress) {}

  // Returns after all its requests have ended.
  Task<Status> restore_tree(FileId file_id, RestoredName target) {
    TaskScope tasks;
    tasks.spawn(run_entry(file_id, std::move(target), {}));
    co_await tasks.wait_until_empty();
    for (const auto& [source_id, names] : deferred_names_) {
      ScopeGuard slot = co_await entry_slots_.acquire();
      tasks.spawn(run_step(restore_link_group(source_id, names), names.front().path, std::move(slot)));
    }
    co_await tasks.wait_until_empty();
    for (const auto& [copy_id, directory] : deferred_directories_) {
      ScopeGuard slot = co_await entry_slots_.acquire();
      tasks.spawn(run_step(restore_mode_and_times(directory.source, copy_id), directory.path, std::move(slot)));
    }
    co_await tasks.wait_until_empty();
    co_return status_;
  }

  const std::vector<Difference>& get_differences() const { return differences_; }

 private:
  struct DeferredDirectory {
    Attributes source;
    std::string path;
  };

  Status check_running() const { return progress_.is_canceled ? make_error(ErrorCode::kCanceled) : status_; }

  Task<> run_step(Task<Status> step, std::string path, ScopeGuard /*slot*/) {
    Status status = check_running();
    if (status) status = co_await step;
    if (!status && status_) status_ = make_error(status.error().code, "{:?}: {}", path, describe_error(status.error()));
  }

  Task<> run_entry(FileId file_id, RestoredName target, ScopeGuard slot) {
    co_await run_step(restore_entry(file_id, target, std::move(slot)), target.path, {});
    ++progress_.name_count;
  }

  Task<Status> restore_entry(FileId file_id, const RestoredName& target, ScopeGuard slot) {
    HLFS_CO_TRY_ASSIGN(const Attributes source, co_await snapshot_.get_attributes(file_id));
    if (is_directory(source)) co_return co_await restore_directory(source, target, std::move(slot));
    if (source.link_count() == 1) co_return (co_await copy_file(source, target.entry)).map([](FileId /*copy_id*/) {});
    const auto [found, is_first] = restored_ids_.try_emplace(file_id);
    const Future<Result<std::optional<FileId>>> restored_id = found->second;
    if (is_first) restored_id.set_value(co_await try_restore_first_name(source, target.entry));
    HLFS_CO_TRY_ASSIGN(const std::optional<FileId> live_id, co_await restored_id.get_value());
    if (!live_id) {
      deferred_names_[file_id].push_back(target);
      deferring_directory_ids_.insert(target.entry.directory_id);
    } else if (!is_first) {
      HLFS_CO_TRY(co_await live_.link(*live_id, target.entry));
    }
    co_return Status();
  }

  // Returns nothing if the live file has changed. The decision then needs all names of the tree.
  Task<Result<std::optional<FileId>>> try_restore_first_name(const Attributes& source, const EntryName& target) {
    HLFS_CO_TRY_ASSIGN(const LiveComparison comparison,
                       co_await compare_with_live_file(snapshot_, live_, source, progress_.is_canceled));
    if (!comparison.live_attributes) co_return co_await copy_file(source, target);
    if (!comparison.has_equal_content || !comparison.metadata_differences.empty()) co_return std::nullopt;
    HLFS_CO_TRY_ASSIGN(const bool is_linked, co_await try_link_file(*comparison.live_attributes, target));
    co_return is_linked ? std::optional(get_file_id(source)) : std::nullopt;
  }

  // Returns false if the file has changed since `compared`. The change time cannot tell, because links advance it.
  Task<Result<bool>> try_link_file(const Attributes& compared, const EntryName& target) {
    const Result<Attributes> linked = co_await live_.link(get_file_id(compared), target);
    if (has_error(linked, ErrorCode::kFileDeleted) || has_error(linked, ErrorCode::kNotFound)) co_return false;
    HLFS_CO_TRY(linked);
    const auto get_state = [](const Attributes& file) {
      return std::tuple(file.data_version(), file.mode(), file.user_id(), file.group_id(), file.modify_time());
    };
    if (get_state(*linked) == get_state(compared)) co_return true;
    HLFS_CO_TRY(co_await live_.unlink(target, get_file_id(compared)));
    co_return false;
  }

  // A copy has the snapshot's metadata, and a link keeps the file's connection to its names outside the tree.
  Task<Status> restore_link_group(FileId file_id, const std::vector<RestoredName>& names) {
    HLFS_CO_TRY_ASSIGN(const Attributes source, co_await snapshot_.get_attributes(file_id));
    const RestoredName& first = names.front();
    bool is_linked = false;
    if (names.size() < source.link_count()) {
      HLFS_CO_TRY_ASSIGN(const LiveComparison comparison,
                         co_await compare_with_live_file(snapshot_, live_, source, progress_.is_canceled));
      if (comparison.has_equal_content) {
        HLFS_CO_TRY_ASSIGN(is_linked, co_await try_link_file(*comparison.live_attributes, first.entry));
      }
      if (!is_linked && comparison.live_attributes) {
        differences_.push_back({first.path, "a copy instead of a hard link, because the live file has changed"});
      } else if (!comparison.metadata_differences.empty()) {
        differences_.push_back({first.path, fmt::format("a hard link to the live file, which differs in its {}",
                                                        fmt::join(comparison.metadata_differences, ", "))});
      }
    }
    if (!is_linked) {
      HLFS_CO_TRY_ASSIGN(file_id, co_await copy_file(source, first.entry));
    }
    for (const RestoredName& name : std::span(names).subspan(1)) {
      HLFS_CO_TRY(check_running());
      HLFS_CO_TRY(co_await live_.link(file_id, name.entry));
    }
    co_return Status();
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

  Task<Status> restore_directory(const Attributes& source, const RestoredName& target, ScopeGuard slot) {
    HLFS_CO_TRY_ASSIGN(const FileId copy_id, co_await create_file(source, target.entry, {}));
    slot = {};  // Its entries need slots too.
    TaskScope children;
    const Status status = co_await start_children(get_file_id(source), copy_id, target.path, children);
    co_await children.wait_until_empty();
    HLFS_CO_TRY(status ? status_ : status);
    if (deferring_directory_ids_.erase(copy_id) == 0) co_return co_await restore_mode_and_times(source, copy_id);
    deferred_directories_[copy_id] = {source, target.path};
    co_return Status();
  }

  Task<Status> start_children(FileId source_id, FileId copy_id, const std::string& path, TaskScope& children) {
    const ScopeGuard listing_slot = co_await listing_slots_.acquire();
    HLFS_CO_TRY_ASSIGN(const std::unique_ptr<DirectoryListing> listing, co_await snapshot_.open_listing(source_id));
    while (true) {
      HLFS_CO_TRY_ASSIGN(std::vector<DirectoryEntry> page, co_await listing->read_interleaved_page());
      if (page.empty()) co_return Status();
      for (DirectoryEntry& entry : page) {
        ScopeGuard slot = co_await entry_slots_.acquire();
        HLFS_CO_TRY(check_running());
        children.spawn(run_entry(entry.file_id, {{copy_id, entry.name}, path + "/" + entry.name}, std::move(slot)));
      }
    }
  }

  Client& snapshot_;
  Client& live_;
  TransferProgress& progress_;
  Status status_;  // The first error, which stops all work.
  Semaphore entry_slots_{kMaximumEntryCount};
  Semaphore listing_slots_{kMaximumListingCount};
  // Of the files with several names. Those without a value are in deferred_names_.
  boost::unordered_flat_map<FileId, Future<Result<std::optional<FileId>>>> restored_ids_;
  std::map<FileId, std::vector<RestoredName>> deferred_names_;
  boost::unordered_flat_set<FileId> deferring_directory_ids_;  // Unfinished copies that have a deferred name.
  std::map<FileId, DeferredDirectory> deferred_directories_;   // The finished ones.
  std::vector<Difference> differences_;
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
                                   std::string target_path, TransferProgress& progress,
                                   DifferenceObserver on_difference) {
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
  Status status = co_await restorer.restore_tree(get_file_id(*source), {temporary, target_path});
  if (status)
    status = (co_await client.rename(temporary, target, RenameMode::kNoReplace)).map([](const Attributes&) {});
  if (status && on_difference) {
    for (const Difference& difference : restorer.get_differences())
      on_difference(difference.path, difference.description);
  }
  if (status) co_return status;
  const Status removal = co_await remove_tree(live, parent_path + temporary.name, progress.name_count);
  if (!removal && !has_error(removal, ErrorCode::kNotFound))
    status.error().message =
        fmt::format("{}; {:?} may remain", describe_error(status.error()), parent_path + temporary.name);
  co_return status;
}

}  // namespace hlfs
