#include "identity/server_identity.h"

#include <spdlog/spdlog.h>

#include "cluster_map/map_queries.h"
#include "common/event_counter.h"
#include "replication/replica_context.h"
#include "storage/log_segments.h"

namespace hlfs {
namespace {

constexpr uint32_t kOldestFormatVersion = 1;
constexpr uint32_t kFirstWitnessedFormatVersion = 3;  // Earlier releases do not record their progress.
constexpr const char* kMapPath = "cluster_map";
constexpr uint64_t kSequencesPerMillisecond = 1 << 20;  // More records than a log appends.
constexpr auto kInvalid = ErrorCode::kInvalidArgument;

// Returns nullopt if the file is missing or corrupt: the peers have the same information.
template <class Content>
Task<Result<std::optional<Content>>> read_message(Disk& disk, const char* path) {
  const Result<std::string> bytes = co_await disk.read_state_file(path);
  if (has_error(bytes, ErrorCode::kNotFound)) co_return std::nullopt;
  if (!bytes && bytes.error().code != ErrorCode::kCorruption) co_return Failure(bytes.error());
  Content content;
  if (bytes && content.ParseFromString(*bytes)) co_return content;
  count_event<"server.corrupt_state_file_ignored">();
  spdlog::warn("the state file '{}' is corrupt and will be restored from a peer", path);
  co_return std::nullopt;
}

template <class Record>
Record ignore_read_error(const Result<Record>& record) {
  if (!record) spdlog::warn("ignoring a file of the witness directory: {}", describe_error(record.error()));
  return record.value_or(Record{});
}

}  // namespace

std::optional<ServerId> ServerIdentity::get_server_id() const {
  if (record_.format_version() == 0) return std::nullopt;
  return ServerId{record_.server_id()};
}

// A server that joins with a wildcard address learns its address from the map.
Address ServerIdentity::get_address(const proto::ClusterMap& map) const {
  const proto::ServerRecord* server = find_server(map, record_.server_id());
  return record_.address().empty() && server != nullptr ? server->address() : record_.address();
}

Status ServerIdentity::check_record() const {
  if (record_.format_version() < kOldestFormatVersion || record_.format_version() > kDiskFormatVersion) {
    return make_error(ErrorCode::kUnknownVersion,
                      "the data directory has format version {}; this program reads {} to {}", record_.format_version(),
                      kOldestFormatVersion, kDiskFormatVersion);
  }
  if (record_.disk_id() != 0) return make_error(kInvalid, "the data directory is a blob directory");
  if (record_.cluster_id() != options_.cluster_id) {
    return make_error(kInvalid,
                      "the data directory belongs to another cluster ({:016x}) than the credentials ({:016x})",
                      record_.cluster_id(), options_.cluster_id);
  }
  if (options_.expected_id && *options_.expected_id != record_.server_id()) {
    return make_error(kInvalid, "the data directory belongs to server {}, not to server {}", record_.server_id(),
                      *options_.expected_id);
  }
  return {};
}

// Also takes the ids from the map, if the identity lacks them.
Status ServerIdentity::check_stored_map() {
  const proto::ClusterMap& map = *stored_map_;
  const uint64_t map_history_id = hlfs::get_history_id(map);
  if (get_creation_id() == 0) {
    record_.set_creation_id(map.creation_id());
    // After a restore of disk format 1 that a crash has interrupted, the plan is still pending.
    record_.set_history_id(map.history_id());
  } else if (map_history_id != 0 && map_history_id != get_history_id() && !has_abandoned(map, get_history_id())) {
    return make_error(kInvalid, "the file '{}' belongs to another cluster ({:016x}) than '{}' ({:016x})", kMapPath,
                      map_history_id, kIdentityPath, get_history_id());
  }
  if (!get_server_id() || options_.advertised_address.empty()) return {};
  const Address address = get_address(map);
  if (address.empty() || address == options_.advertised_address) return {};
  return make_error(kInvalid, "the data directory belongs to server {} at {}, not to {}", record_.server_id(), address,
                    options_.advertised_address);
}

Task<Status> ServerIdentity::load_files() {
  last_map_ = ignore_read_error(witness_.read_last_map(options_.listen_address));
  HLFS_CO_TRY_ASSIGN(const auto record, co_await read_message<proto::ServerIdentity>(disk_, kIdentityPath));
  if (record) {
    record_ = *record;
    is_creation_id_stored_ = get_creation_id() != 0;
    HLFS_CO_TRY(check_record());
  }
  HLFS_CO_TRY_ASSIGN(auto map, co_await read_message<proto::ClusterMap>(disk_, kMapPath));
  if (map) stored_map_ = std::make_shared<const proto::ClusterMap>(std::move(*map));
  HLFS_CO_TRY(check_stored_map());
  if (!record) {
    stored_map_ = std::make_shared<proto::ClusterMap>();  // Only a map that a peer sends tells the server its id.
    co_return Status();
  }
  HLFS_CO_TRY_ASSIGN(minimum_map_, witness_.read_version(*get_server_id()));
  if (record_.format_version() == kDiskFormatVersion) co_return Status();
  is_upgraded_from_unwitnessed_format_ = record_.format_version() < kFirstWitnessedFormatVersion;
  // Each version only adds rows and fields. An older program would misread them, so the version is raised first.
  spdlog::info("upgrading the data directory from format version {} to {}", record_.format_version(),
               kDiskFormatVersion);
  const auto raise_version = [](auto& next) { next.set_format_version(kDiskFormatVersion); };
  const Status status = co_await update_record(raise_version);
  if (!has_error(status, ErrorCode::kNoSpace)) co_return status;
  HLFS_CO_TRY(co_await disk_.run_job(DiskQueue::kLog, kLogDirectory, &remove_spare_log_segment));
  co_return co_await update_record(raise_version);
}

Task<Status> ServerIdentity::check_replica_owner() {
  if (get_server_id() || get_creation_id() != 0) co_return Status();
  const Result<std::vector<std::string>> replica_names = co_await disk_.list_directory(kReplicasDirectory);
  if (!has_error(replica_names, ErrorCode::kNotFound)) HLFS_CO_TRY(replica_names);
  if (!replica_names || replica_names->empty()) co_return Status();
  co_return make_error(kInvalid,
                       "the data directory contains '{}' but no intact '{}', so its cluster is unknown. Restore that "
                       "file, or start the server with an empty data directory",
                       kReplicasDirectory, kIdentityPath);
}

Task<Status> ServerIdentity::update_record(std::function<void(proto::ServerIdentity&)> change) {
  const ScopeGuard lock = co_await record_mutex_.acquire();
  proto::ServerIdentity next = record_;
  change(next);
  HLFS_CO_TRY(co_await disk_.write_state_file(kIdentityPath, next.SerializeAsString()));
  record_ = std::move(next);
  is_creation_id_stored_ = get_creation_id() != 0;
  co_return Status();
}

Status ServerIdentity::check_adoption(ServerId id, const proto::ClusterMap& map) {
  const proto::ServerRecord* server = find_server(map, id);
  const bool is_joining = server != nullptr && server->membership() == proto::MEMBERSHIP_JOINING;
  if (!is_joining && !may_be_same_history(last_map_, get_map_identity(map)) &&
      !has_abandoned(map, last_map_.history_id)) {
    const Status status = make_error(
        kInvalid,
        "history {:016x} lists this address as server {}, but this server was last in history {:016x}. To join the "
        "former, delete the server's .last-map file in the witness directory and restart it",
        hlfs::get_history_id(map), id, last_map_.history_id);
    if (!std::exchange(has_logged_refusal_, true)) spdlog::warn("{}", describe_error(status.error()));
    return Failure(status.error());
  }
  HLFS_TRY_ASSIGN(const MapIdentity minimum_map, witness_.read_version(id));
  if (map.version() >= get_minimum_version(minimum_map, map)) return {};
  adoption_map_version_ = minimum_map.version;
  return make_error(kInvalid, "cluster map {} is older than version {} of the witness file", map.version(),
                    minimum_map.version);
}

Task<Status> ServerIdentity::adopt_server_id(ServerId id) {
  HLFS_CO_TRY_ASSIGN(minimum_map_, witness_.read_version(id));
  co_return co_await update_record([this, id](auto& next) {
    next.set_format_version(kDiskFormatVersion);
    next.set_cluster_id(options_.cluster_id);
    next.set_server_id(id);
    next.set_address(options_.advertised_address);
  });
}

Task<Status> ServerIdentity::store_map(ClusterMapHandle map) {
  HLFS_CO_TRY(co_await disk_.write_state_file(kMapPath, map->SerializeAsString()));
  stored_map_ = std::move(map);
  co_return Status();
}

Task<Status> ServerIdentity::store_creation_id() {
  if (stored_map_->creation_id() == 0) co_return Status();
  if (is_creation_id_stored_ && record_.address() == get_address(*stored_map_)) co_return Status();
  co_return co_await update_record([this](auto& next) {
    next.set_address(get_address(*stored_map_));
    if (is_creation_id_stored_) return;
    next.set_creation_id(stored_map_->creation_id());
    next.set_history_id(stored_map_->history_id());
  });
}

uint64_t ServerIdentity::get_awaited_version(const proto::ClusterMap& map) const {
  if (!get_server_id()) return adoption_map_version_;
  return map.version() < get_witnessed_version(map) ? get_witnessed_version(map) : 0;
}

Status ServerIdentity::witness_stored_map() {
  HLFS_TRY(witness_.write_version(*get_server_id(), get_map_identity(*stored_map_)));
  minimum_map_ = get_map_identity(*stored_map_);
  return {};
}

Status ServerIdentity::check_witness_writable() { return witness_.write_version(*get_server_id(), minimum_map_); }

// A copy from before an upgrade has at most the log of that upgrade. Only the former release can have extended it.
bool ServerIdentity::has_run_since_rollback(uint64_t log_sequence) {
  const auto upgrade = ignore_read_error(witness_.read_upgrade(*get_server_id()));
  return upgrade && upgrade->history_id == get_history_id() && log_sequence > upgrade->log_sequence;
}

void ServerIdentity::compare_with_witness(uint64_t log_sequence) {
  needs_sequence_offset_ = log_sequence == 0;
  is_log_unused_ = log_sequence == 0 || (record_.log_sequence_offset() != 0 && !record_.has_witness());
  // The replicas know by themselves that they have no log, or the operator has accepted that with "log/reset".
  if (log_sequence == 0) return;
  const MapIdentity stored = get_map_identity(*stored_map_);
  const auto progress = ignore_read_error(witness_.read_progress(get_creation_id(), *get_server_id()));
  // The witness follows a change of the history with a delay.
  const bool has_progress = progress && !has_abandoned(*stored_map_, progress->history_id);
  witnessed_history_id_ = has_progress ? progress->history_id : get_history_id();
  const ReplacedLog replaced_log = ignore_read_error(witness_.read_replaced_log(get_creation_id(), *get_server_id()));
  if (progress && progress->history_id == get_history_id() && replaced_log.progress.history_id == get_history_id() &&
      replaced_log.progress.log_sequence <= record_.log_sequence_offset() + log_sequence) {
    replaced_log_ = replaced_log;
  }
  const char* evidence = nullptr;
  if (witnessed_history_id_ != get_history_id()) {
    evidence = "names another history";
  } else if (has_progress && progress->log_sequence > record_.log_sequence_offset() + log_sequence) {
    evidence = "records a longer log";
  } else if (!progress && record_.has_witness()) {
    evidence = "lacks the .progress file that this server has written";
  } else if (stored.history_id == 0 ? stored.version > 1 && last_map_.history_id != 0
                                    : stored.history_id == last_map_.history_id && stored.version < last_map_.version) {
    evidence = "records a later cluster map";  // Copies of disk formats 1 and 2 may have no other evidence.
  }
  if (is_upgraded_from_unwitnessed_format_ && (evidence == nullptr || has_run_since_rollback(log_sequence))) {
    // The witness may describe an abandoned upgrade, whose directories must look older than this one.
    needs_sequence_offset_ = has_run_since_rollback(log_sequence);
    if (const Status status = witness_.write_upgrade(*get_server_id(), {get_history_id(), log_sequence}); !status)
      spdlog::warn("cannot record the upgrade in the witness directory: {}", describe_error(status.error()));
    return;
  }
  if (evidence == nullptr) return;
  is_restored_ = true;
  count_event<"server.restored_directory_detected">();
  spdlog::warn(
      "the data directory is a restored copy: the witness directory {}. Its replicas wait for current peers, or for "
      "`hlfs cluster restore`",
      evidence);
}

void ServerIdentity::record_abandonment(uint64_t history_id) {
  is_restored_ = true;
  witnessed_history_id_ = history_id;
  replaced_log_ = {};
}

// A later backup of the log from before the restore must not look current.
void ServerIdentity::record_leader_contact(std::vector<ShardId> unused_shards) {
  if (is_log_unused_ && !is_restored_) {
    // After several new logs in a row, only the log before the first one has entries of these groups.
    const uint64_t creation_id = stored_map_->creation_id();
    replaced_log_ = ignore_read_error(witness_.read_replaced_log(creation_id, *get_server_id()));
    const auto progress = ignore_read_error(witness_.read_progress(creation_id, *get_server_id()));
    if (!progress) {
      replaced_log_ = {};
    } else if (replaced_log_.current_shards.empty()) {
      replaced_log_ = {*progress, unused_shards};
    }
  }
  std::erase_if(replaced_log_.current_shards, [&](ShardId shard) { return !contains_id(unused_shards, shard); });
  if (replaced_log_.current_shards.empty()) replaced_log_ = {};
  needs_sequence_offset_ |= std::exchange(is_restored_, false);
  is_log_unused_ = false;
}

Task<> ServerIdentity::update_witness(uint64_t durable_log_sequence, Timestamp wall_time) {
  if (needs_sequence_offset_) {
    const uint64_t offset = std::max(record_.log_sequence_offset() + durable_log_sequence,
                                     static_cast<uint64_t>(Duration(wall_time) / 1ms) * kSequencesPerMillisecond);
    const auto set_offset = [this, offset](auto& next) {
      next.set_log_sequence_offset(offset);
      if (is_log_unused_) next.clear_has_witness();
    };
    if (!co_await update_record(set_offset)) co_return;  // The next call repeats it.
    needs_sequence_offset_ = false;
  }
  if (is_log_unused_ && !is_restored_) co_return;
  if (!is_creation_id_stored_ || hlfs::get_history_id(*stored_map_) != get_history_id()) co_return;
  if (!is_restored_) {
    last_map_ = get_map_identity(*stored_map_);
    witnessed_history_id_ = get_history_id();
  }
  // The log of a restored directory grows too, so only a sequence that it never reaches preserves the evidence.
  const uint64_t sequence = is_restored_ ? UINT64_MAX : record_.log_sequence_offset() + durable_log_sequence;
  const LogProgress progress{witnessed_history_id_, sequence};
  const auto& abandoned_ids = stored_map_->abandoned_history_ids();
  witness_.start_update({options_.listen_address, get_creation_id(), *get_server_id(), last_map_, progress,
                         replaced_log_, std::set(abandoned_ids.begin(), abandoned_ids.end())});
  const bool has_witness = witness_.is_writable().value_or(record_.has_witness());
  if (has_witness == record_.has_witness()) co_return;
  // The next call repeats a write that has failed.
  std::ignore = co_await update_record([has_witness](auto& next) { next.set_has_witness(has_witness); });
}

std::vector<uint64_t> ServerIdentity::list_known_histories(uint64_t creation_id, ServerId id) {
  const auto progress = ignore_read_error(witness_.read_progress(creation_id, id));
  std::vector<uint64_t> ids{progress.value_or(LogProgress{}).history_id, get_restore_plan().history_id()};
  // A copy of disk format 1 has no creation id, so only the address finds the history that it had after its upgrade.
  // A restore of such a copy makes its history id the creation id.
  const bool lacks_creation_id = is_restored_ && get_creation_id() == 0;
  if (lacks_creation_id) ids.push_back(last_map_.history_id);
  const std::set<uint64_t> abandoned_ids =
      ignore_read_error(witness_.read_abandoned_histories(lacks_creation_id ? last_map_.history_id : creation_id, id));
  ids.insert(ids.end(), abandoned_ids.begin(), abandoned_ids.end());
  std::erase(ids, 0);
  return ids;
}

Task<Status> ServerIdentity::store_pending_history_id(uint64_t history_id) {
  return update_record([history_id](auto& next) { next.set_pending_history_id(history_id); });
}

Task<Status> ServerIdentity::store_restore_plan(proto::RestorePlan plan) {
  return update_record([plan = std::move(plan)](auto& next) { *next.mutable_restore_plan() = plan; });
}

Task<Status> ServerIdentity::finish_history_change() {
  HLFS_CO_TRY(co_await update_record([this](auto& next) {
    next.set_creation_id(stored_map_->creation_id());
    next.set_history_id(stored_map_->history_id());
    next.clear_pending_history_id();
    next.clear_restore_plan();
    next.clear_has_witness();
  }));
  needs_sequence_offset_ |= std::exchange(is_restored_, false);
  replaced_log_ = {};
  co_return Status();
}

}  // namespace hlfs
