#include "fsck/file_import.h"

#include <algorithm>
#include <array>
#include <set>

#include "admin/restore_plan.h"
#include "cluster_map/inspection_methods.h"
#include "cluster_map/map_queries.h"
#include "fsck/blob_import.h"
#include "fsck/facts.h"
#include "fsck/view_transaction.h"
#include "routing/methods.h"

namespace hlfs::fsck {
namespace {

constexpr size_t kFilesPerBatch = 64;
constexpr Duration kReadTimeout = 1min;
// An older copy has no leader, so a blob that it lacks, as a metadata member does, gives kUnreachable.
constexpr std::array kErrorsOfOneCopy{ErrorCode::kCorruption, ErrorCode::kNotFound, ErrorCode::kIoError,
                                      ErrorCode::kNoSpace, ErrorCode::kUnreachable};

struct OlderCopy {
  ServerId server;
  ShardId shard;
  proto::Inode inode;
  bool is_retained = false;
  bool is_current = false;  // See SearchResult::current_copies.
};

// What the replicas have of one file.
struct FileCopies {
  std::vector<OlderCopy> inodes;
  std::vector<std::pair<ServerId, ShardId>> retaining_replicas;  // They have RetainedBlob rows.
  std::set<ReportedName> saved_names;                            // Names in snapshots.
};

struct SearchResult {
  std::map<ServerId, proto::FindOlderCopiesReply> replies;
  // They have every write from before the first copy. Any other one may be of a server that was down.
  std::set<std::pair<ServerId, ShardId>> current_copies;
};

auto get_version(const OlderCopy& copy) {
  const proto::Attributes& attributes = copy.inode.attributes();
  return std::tuple(copy.inode.generation(), attributes.change_time(), attributes.data_version());
}

// Whether the file was still on the shard of `generation` at the first copy, and `imported`, if that is not null, has
// all of its changes until then. The move and all later changes then follow the first copy.
bool has_version_of_first_copy(const std::vector<OlderCopy>& copies, uint32_t generation, const OlderCopy* imported) {
  return std::ranges::any_of(copies, [&](const OlderCopy& copy) {
    return copy.is_current && !copy.is_retained && copy.inode.generation() == generation &&
           (imported == nullptr || get_version(*imported) >= get_version(copy));
  });
}

// Returns the suspect names, with their files. It omits those that two files claim, since one of them gets the entry.
std::vector<std::pair<ReportedName, uint64_t>> list_uncontested_names(const std::map<uint64_t, SuspectFile>& suspects) {
  std::map<ReportedName, uint64_t> file_ids;
  for (const auto& [file_id, suspect] : suspects) {
    if (!suspect.has_named_inode) continue;
    for (const ReportedName& name : suspect.names) {
      if (const auto [item, is_new] = file_ids.emplace(name, file_id); !is_new) item->second = 0;
    }
  }
  std::erase_if(file_ids, [](const auto& item) { return item.second == 0; });
  return {file_ids.begin(), file_ids.end()};
}

// The lost blobs of one file on one shard. Not empty.
using LostContent = std::vector<LostBlob>;

class FileImporter {
 public:
  FileImporter(AdminClient& admin, std::map<uint64_t, SuspectFile>& suspects,
               const std::function<void(const std::string&)>& report_line)
      : admin_(admin), suspects_(suspects), report_line_(report_line) {}

  Task<Status> import_batch(std::span<const FileId> file_ids) {
    std::map<FileId, FileCopies> copies;
    if (is_restore_) copies = co_await find_copies(file_ids);
    std::vector<Task<Status>> tasks;
    for (const FileId file_id : file_ids) tasks.push_back(import_file(file_id, std::move(copies[file_id].inodes)));
    for (const Status& status : co_await wait_for_all(std::move(tasks))) HLFS_CO_TRY(status);
    co_return Status{};
  }

  Task<Status> import_contents(const ClusterSnapshot& snapshot, const std::vector<LostContent>& contents,
                               ReportedFiles& reported_files) {
    std::vector<FileId> file_ids;
    file_ids.reserve(contents.size());
    for (const LostContent& content : contents) file_ids.emplace_back(content.front().file_id);
    std::map<FileId, FileCopies> copies = co_await find_copies(file_ids);
    std::vector<Task<Status>> tasks;
    tasks.reserve(contents.size());
    for (size_t index = 0; index < contents.size(); ++index)
      tasks.push_back(import_content(snapshot, contents[index], copies[file_ids[index]], reported_files));
    for (const Status& status : co_await wait_for_all(std::move(tasks))) HLFS_CO_TRY(status);
    co_return Status{};
  }

  // A name may have been replaced if a copy has it with another file, or if no current copy lacks it.
  Task<> find_replaced_names(std::span<const std::pair<ReportedName, uint64_t>> names) {
    proto::FindOlderCopiesRequest request;
    for (const auto& [name, file_id] : names) {
      proto::NameReference& reference = *request.add_names();
      reference.set_directory_id(name.directory_id);
      reference.set_name(name.name);
    }
    const SearchResult result = co_await search_servers(std::move(request));
    std::vector<bool> was_absent(names.size());
    std::vector<bool> had_other_file(names.size());
    for (const auto& [server, reply] : result.replies) {
      for (const proto::FindOlderCopiesReply::Entry& entry : reply.entries()) {
        const size_t index = entry.name_index();
        if (entry.file_id() == 0) {
          if (result.current_copies.contains({server, ShardId{entry.shard()}})) was_absent.at(index) = true;
        } else if (entry.file_id() != names[index].second) {
          had_other_file.at(index) = true;
        }
      }
    }
    for (size_t index = 0; index < names.size(); ++index) {
      const auto& [name, file_id] = names[index];
      if (had_other_file[index] || !was_absent[index]) suspects_.at(file_id).replaced_names.insert(name);
    }
  }

  bool is_restore() const { return is_restore_; }

  Status check_completeness() const {
    if (missing_count_ == 0) return {};
    const std::string absence = absent_servers_.empty()
                                    ? ""
                                    : fmt::format(" Servers {} did not answer; start them and repeat the command.",
                                                  fmt::join(absent_servers_, ", "));
    return make_error(
        ErrorCode::kNotFound,
        "{} files are missing or unreadable, because the copies are incomplete or from different times.{} The shards "
        "serve no client yet. To continue without these files: hlfs cluster restore --accept-data-loss",
        missing_count_, absence);
  }

 private:
  Address get_address(ServerId server) const { return find_server(*map_, server)->address(); }

  Task<SearchResult> search_servers(proto::FindOlderCopiesRequest request) {
    std::vector<ServerId> servers;
    std::vector<Task<Result<proto::FindOlderCopiesReply>>> calls;
    for (const proto::ServerRecord& server : map_->servers()) {
      if (is_removed(server) || absent_servers_.contains(ServerId{server.id()})) continue;
      servers.emplace_back(server.id());
      calls.push_back(rpc_.call(server.address(), kFindOlderCopiesMethod, request, {.timeout = kReadTimeout}));
    }
    SearchResult result;
    std::map<ShardId, GroupLogs> logs;
    for (size_t index = 0; auto& reply : co_await wait_for_all(std::move(calls))) {
      const ServerId server = servers[index++];
      if (reply) {
        for (const proto::LogSummary& log : reply->logs()) logs[ShardId{log.shard()}][server] = log;
        result.replies[server] = std::move(*reply);
      } else {
        absent_servers_.insert(server);
      }
    }
    for (const auto& [shard, group_logs] : logs) {
      for (const auto& [server, log] : group_logs) {
        if (!may_predate_backup(log, group_logs)) result.current_copies.emplace(server, shard);
      }
    }
    co_return result;
  }

  Task<std::map<FileId, FileCopies>> find_copies(std::span<const FileId> file_ids) {
    proto::FindOlderCopiesRequest request;
    for (const FileId file_id : file_ids) request.add_file_ids(file_id);
    std::map<FileId, FileCopies> copies;
    const SearchResult result = co_await search_servers(std::move(request));
    for (const auto& [server, reply] : result.replies) {
      for (const proto::FindOlderCopiesReply::Copy& copy : reply.copies()) {
        const ShardId shard{copy.shard()};
        copies[FileId{copy.inode().attributes().file_id()}].inodes.push_back(
            {server, shard, copy.inode(), copy.is_retained(), result.current_copies.contains({server, shard})});
      }
      for (const proto::FindOlderCopiesReply::Retention& retention : reply.retentions()) {
        FileCopies& file = copies[FileId{retention.file_id()}];
        file.retaining_replicas.emplace_back(server, retention.shard());
        for (const proto::NameReference& name : retention.saved_names())
          file.saved_names.insert({name.directory_id(), name.name()});
      }
    }
    co_return copies;
  }

  Task<Status> import_file(FileId file_id, std::vector<OlderCopy> copies) {
    SuspectFile& suspect = suspects_.at(file_id);
    // The scan does not show one instant, because the shards finish their transactions and deletions meanwhile.
    const ShardId birth_shard = get_birth_shard(file_id);
    HLFS_CO_TRY_ASSIGN(const proto::FileView birth, co_await fetch_view(router_, birth_shard, make_query(file_id)));
    // A restored map may lack the shard.
    const bool has_home = birth.has_forward() && std::cmp_less(birth.forward().home(), map_->shards_size());
    const ShardId home = has_home ? ShardId{birth.forward().home()} : birth_shard;
    suspect.copy_shards.insert({birth_shard, home});
    std::ranges::sort(copies, std::greater(),
                      [](const OlderCopy& copy) { return std::pair(get_version(copy), copy.server); });
    bool is_moved = birth.has_forward();
    std::optional<uint32_t> retained_generation;
    std::set<uint32_t> retaining_shards;
    for (const uint32_t shard : suspect.copy_shards) {
      HLFS_CO_TRY_ASSIGN(proto::FileView view, co_await fetch_view(router_, ShardId{shard}, make_query(file_id)));
      const LocatedView located{ShardId{shard}, &view};
      if (located.has_name()) co_return Status{};
      is_moved &= !located.has_inode() && !view.has_tombstone();
      if (!view.is_retained()) continue;
      retained_generation = std::max(retained_generation.value_or(0), located.get_inode().generation());
      retaining_shards.insert(shard);
    }
    if (!is_restore_) {
      // The rows of a serving shard may have changed between the reads.
      if (retained_generation || !map_->shards(home).awaits_rebuild() || (!is_moved && suspect.names.empty()))
        co_return Status{};
      co_return co_await report_missing_file(
          file_id, suspect.names,
          is_moved ? "its shard has lost its arrival, and its source has no copy"
                   : "its shard has lost its creation, or its name's has lost its removal");
    }
    if (is_moved && (retained_generation || copies.empty() || copies.front().inode.attributes().link_count() > 0)) {
      // An import replaces no retained copy, since it can fail. The file moves to its names later.
      ShardId destination = home;
      for (const proto::ShardRecord& shard : map_->shards()) {
        if (retaining_shards.contains(destination) && !shard.needs_bootstrap()) destination = ShardId{shard.id()};
      }
      co_return co_await import_latest_copy(file_id, copies, destination, retained_generation);
    }
    if (suspect.names.empty()) co_return Status{};
    // The file that has replaced it under such a name may be lost too.
    co_return co_await report_missing_file(file_id, suspect.names,
                                           "it was created, deleted or replaced between the copies");
  }

  // `generation` is that of the latest retained copy of the continued logs.
  Task<Status> import_latest_copy(FileId file_id, const std::vector<OlderCopy>& copies, ShardId destination,
                                  std::optional<uint32_t> generation) {
    std::string cause;
    const OlderCopy* imported = nullptr;
    for (const OlderCopy& copy : copies) {
      if (copy.inode.attributes().link_count() == 0) continue;  // From before the link of an anonymous file.
      if (generation && copy.inode.generation() <= *generation) break;
      const Status status = co_await import_copy(file_id, copy, destination);
      if (status) {
        report_line_(fmt::format("import file={:#x} from server={} shard={}: done", file_id, copy.server, copy.shard));
        suspects_.at(file_id).copy_shards.insert(destination);
        generation = copy.inode.generation();
        imported = &copy;
        if (get_version(copy) == get_version(copies.front())) cause.clear();
        break;
      }
      if (std::ranges::count(kErrorsOfOneCopy, status.error().code) == 0) co_return status;
      cause = fmt::format("its import from server {} failed: {}", copy.server, describe_error(status.error()));
    }
    if (cause.empty() && !generation) cause = "it was moved or deleted between the copies, and none has it";
    if (generation && has_version_of_first_copy(copies, *generation, imported)) co_return Status{};
    // It may have changed on its next shard before the backup, and have left that one before its copies.
    if (cause.empty()) cause = "the copies have only its version from before a move, which may predate the backup";
    co_return co_await report_missing_file(file_id, suspects_.at(file_id).names, std::move(cause));
  }

  Task<Status> report_missing_file(FileId file_id, const std::set<ReportedName>& names, std::string cause) {
    ++missing_count_;
    std::string paths;
    for (const ReportedName& name : names) {
      HLFS_CO_TRY_ASSIGN(const std::string path, co_await resolve_path(name));
      paths += " path=" + quote_bytes(path);
    }
    report_line_(fmt::format("missing file={:#x}{}: {}", file_id, paths, cause));
    co_return Status{};
  }

  Task<Status> import_copy(FileId file_id, const OlderCopy& copy, ShardId home) {
    const uint64_t import_id = std::max<uint64_t>(router_.get_runtime().generate_random(), 1);
    proto::ReadOlderCopyRequest request;
    request.set_shard(copy.shard);
    request.set_file_id(file_id);
    do {
      HLFS_CO_TRY_ASSIGN(
          proto::ReadOlderCopyReply page,
          co_await rpc_.call(get_address(copy.server), kReadOlderCopyMethod, request, {.timeout = kReadTimeout}));
      HLFS_CO_TRY_ASSIGN(Buffer content,
                         co_await read_blob_extents(rpc_, get_address(copy.server), copy.shard, page.block()));
      ShardCall call = make_fsck_call(router_, Delivery::kExactlyOnce);
      call.lane = Lane::kBulk;
      call.payload = std::move(content);
      proto::ImportRows& message = *call.request.mutable_import_rows();
      message.set_file_id(file_id);
      message.set_import_id(import_id);
      message.set_is_first(request.begin().empty());
      message.mutable_rows()->Swap(page.mutable_rows());
      if (page.next_key().empty()) *message.mutable_inode() = copy.inode;
      HLFS_CO_TRY(co_await router_.call_shard(home, call));
      request.set_begin(page.next_key());
    } while (!request.begin().empty());
    co_return Status{};
  }

  // Appends the blobs that one replica references in the file's blocks, or else in its RetainedBlob rows.
  Task<> add_origins(FileId file_id, ServerId server, ShardId shard, bool reads_retained_blobs,
                     std::vector<BlobOrigin>& origins) {
    proto::ReadOlderCopyRequest request;
    request.set_shard(shard);
    request.set_file_id(file_id);
    request.set_reads_retained_blobs(reads_retained_blobs);
    do {
      const auto page =
          co_await rpc_.call(get_address(server), kReadOlderCopyMethod, request, {.timeout = kReadTimeout});
      if (!page) break;
      for (const proto::Extent& extent : page->block().extents()) {
        if (extent.has_blob()) origins.push_back({server, shard, extent.blob()});
      }
      for (const proto::RetainedBlob& row : page->retained_blobs()) {
        origins.push_back({server, shard, row.blob()});
        if (row.has_forward()) origins.push_back({std::nullopt, ShardId{row.forward().shard()}, row.forward().blob()});
      }
      request.set_begin(page->next_key());
    } while (!request.begin().empty());
  }

  Task<Status> import_content(const ClusterSnapshot& snapshot, const LostContent& content, const FileCopies& copies,
                              ReportedFiles& reported_files) {
    const FileId file_id{content.front().file_id};
    const ShardId shard{content.front().shard};
    std::vector<BlobOrigin> origins;
    for (const OlderCopy& copy : copies.inodes)
      co_await add_origins(file_id, copy.server, copy.shard, /*reads_retained_blobs=*/false, origins);
    for (const auto& [server, retaining_shard] : copies.retaining_replicas)
      co_await add_origins(file_id, server, retaining_shard, /*reads_retained_blobs=*/true, origins);
    Status live_status;
    Status snapshot_status;
    for (const LostBlob& lost : content) {
      const Status status = co_await import_blob(admin_, snapshot, lost, origins);
      if (status) continue;
      if (!lost.is_only_in_snapshots) live_status = status;
      if (lost.is_only_in_snapshots || lost.may_be_in_snapshots) snapshot_status = status;
    }
    // Without its original, a precopied blob belongs to no file, or to one that is reported on its own shard.
    if (file_id == 0) co_return has_error(live_status, ErrorCode::kNotFound) ? Status() : live_status;
    if (live_status && snapshot_status) {
      report_line_(fmt::format("import file={:#x} content shard={}: done", file_id, shard));
      co_return Status{};
    }
    proto::ViewQuery query = make_query(file_id);
    query.set_includes_content(true);
    HLFS_CO_TRY_ASSIGN(proto::FileView view, co_await fetch_view(router_, shard, query));
    // A retained copy counts once the rebuild has restored it, after which it scans again.
    const bool is_live = !live_status && LocatedView{shard, &view}.has_name();
    if (!is_live && snapshot_status) co_return Status{};
    reported_files.emplace(shard, file_id);
    std::set<ReportedName> names = is_live ? std::set<ReportedName>() : copies.saved_names;
    for (const proto::NameReference& name : view.copy().first_names()) names.insert({name.directory_id(), name.name()});
    const std::string cause = describe_error((is_live ? live_status : snapshot_status).error());
    co_return co_await report_missing_file(
        file_id, names, fmt::format("{} is unreadable: {}", is_live ? "it" : "its version in a snapshot", cause));
  }

  // The result begins with a directory's id if that directory is missing too, or is part of a cycle.
  Task<Result<std::string>> resolve_path(ReportedName name) {
    std::string path = "/" + name.name;
    for (std::set<uint64_t> visited_ids; name.directory_id != kRootId;) {
      ViewTransaction transaction(router_);
      HLFS_CO_TRY_ASSIGN(const LocatedView home,
                         co_await transaction.read_home_view(make_query(FileId{name.directory_id})));
      const auto& names = home.view->copy().first_names();
      if (names.empty() || !visited_ids.insert(name.directory_id).second)
        co_return fmt::format("{:#x}{}", name.directory_id, path);
      name = {names[0].directory_id(), names[0].name()};
      path.insert(0, "/" + name.name);
    }
    co_return path;
  }

  AdminClient& admin_;
  Router& router_ = admin_.get_router();
  RpcEndpoint& rpc_ = admin_.get_rpc();
  const ClusterMapHandle map_ = router_.get_maps().get_map();
  const bool is_restore_ = std::ranges::any_of(map_->shards(), &proto::ShardRecord::keeps_older_copies);
  std::map<uint64_t, SuspectFile>& suspects_;
  const std::function<void(const std::string&)>& report_line_;
  std::set<ServerId> absent_servers_;
  uint64_t missing_count_ = 0;
};

}  // namespace

Task<Status> import_missing_files(AdminClient& admin, FsckReport& report, bool accepts_missing_files,
                                  ReportedFiles& reported_files,
                                  const std::function<void(const std::string&)>& report_line) {
  FileImporter importer(admin, report.suspects, report_line);
  std::map<std::pair<uint64_t, uint32_t>, LostContent> contents_by_file;
  for (LostBlob& lost : report.lost_blobs) contents_by_file[{lost.file_id, lost.shard}].push_back(std::move(lost));
  for (auto next = contents_by_file.begin(); next != contents_by_file.end();) {
    std::vector<LostContent> batch;
    while (next != contents_by_file.end() && batch.size() < kFilesPerBatch) {
      if (!reported_files.contains({next->first.second, next->first.first})) batch.push_back(std::move(next->second));
      ++next;
    }
    HLFS_CO_TRY_ASSIGN(const ClusterSnapshot snapshot, co_await admin.collect_snapshot());
    HLFS_CO_TRY(co_await importer.import_contents(snapshot, batch, reported_files));
  }
  if (std::ranges::none_of(admin.get_maps().get_map()->shards(), &proto::ShardRecord::awaits_rebuild))
    co_return Status();
  std::vector<FileId> file_ids;
  for (const auto& [file_id, suspect] : report.suspects) {
    if (!suspect.has_named_inode) file_ids.emplace_back(file_id);
  }
  for (size_t offset = 0; offset < file_ids.size(); offset += kFilesPerBatch) {
    HLFS_CO_TRY(co_await importer.import_batch(
        std::span(file_ids).subspan(offset, std::min(kFilesPerBatch, file_ids.size() - offset))));
  }
  if (!importer.is_restore()) co_return Status();
  const auto names = list_uncontested_names(report.suspects);
  for (size_t offset = 0; offset < names.size(); offset += kFilesPerBatch) {
    co_await importer.find_replaced_names(
        std::span(names).subspan(offset, std::min(kFilesPerBatch, names.size() - offset)));
  }
  co_return accepts_missing_files ? Status() : importer.check_completeness();
}

}  // namespace hlfs::fsck
