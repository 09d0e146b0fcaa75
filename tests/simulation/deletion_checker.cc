#include "simulation/deletion_checker.h"

#include <boost/endian/conversion.hpp>
#include <cinttypes>
#include <cstdio>

#include "common/checksum.h"
#include "replication/blob_rows.h"

namespace hlfs {
namespace {

constexpr size_t kRequiredCopyCount = 3;
constexpr Duration kPollInterval = 250ms;
// After this time, a leader that was deposed before a deletion has stepped down.
constexpr Duration kJudgmentDelay = 1500ms;
// Covers a pause and a slow disk between a verification and the deletion that follows it.
constexpr Duration kDamageGracePeriod = 10s;
// In the header of a blob file. See docs/internals/disk-format.md.
constexpr size_t kContentSizeOffset = 4;
constexpr size_t kContentChecksumOffset = 1056;
constexpr size_t kHeaderChecksumOffset = kDiskBlockBytes - 4;

bool has_intact_file(const SimulatedDrive& drive, const std::string& path) {
  const std::optional<std::string> file = drive.read_durable_file(path);
  if (!file || file->size() < kDiskBlockBytes) return false;
  const auto load_field = [&](size_t offset) {
    return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(file->data()) + offset);
  };
  const std::string_view bytes = *file;
  return compute_crc32c(bytes.substr(0, kHeaderChecksumOffset)) == load_field(kHeaderChecksumOffset) &&
         compute_crc32c(bytes.substr(kDiskBlockBytes, load_field(kContentSizeOffset))) ==
             load_field(kContentChecksumOffset);
}

}  // namespace

DeletionChecker::DeletionChecker(SimulatedCluster& cluster) : cluster_(cluster) { tasks_.spawn(poll_cluster()); }

DeletionChecker::~DeletionChecker() {
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    for (SimulatedDrive* drive : list_drives(index)) drive->set_removal_hook({});
  }
}

std::vector<SimulatedDrive*> DeletionChecker::list_drives(size_t server_index) {
  SimulatedDriveSet& drive_set = cluster_.get_server(server_index).get_drives();
  std::vector<SimulatedDrive*> drives{&drive_set.get_primary()};
  for (size_t index = 0; index < drive_set.get_blob_drive_count(); ++index)
    drives.push_back(&drive_set.get_blob_drive(index));
  return drives;
}

std::vector<ReplicaHost*> DeletionChecker::list_hosts() {
  std::vector<ReplicaHost*> hosts;
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    Server* server = cluster_.get_server(index).find_server();
    if (server != nullptr && server->find_replica_host() != nullptr) hosts.push_back(server->find_replica_host());
  }
  return hosts;
}

std::vector<size_t> DeletionChecker::list_copies(const std::string& path) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < cluster_.get_server_count(); ++index) {
    const auto has_copy = [&](const SimulatedDrive* drive) { return has_intact_file(*drive, path); };
    if (!cluster_.is_destroyed(index) && std::ranges::any_of(list_drives(index), has_copy)) indexes.push_back(index);
  }
  return indexes;
}

void DeletionChecker::record_damage(size_t server_index) {
  for (const SimulatedDrive* drive : list_drives(server_index)) {
    for (const std::string& path : drive->list_paths("replicas/")) {
      if (path.find("/blobs/") != std::string::npos && has_intact_file(*drive, path))
        damaged_copies_[path].push_back({server_index, drive, cluster_.get_simulator().get_time()});
    }
  }
}

void DeletionChecker::handle_removal(size_t server_index, const SimulatedDrive& drive, const std::string& path) {
  Deletion deletion{.time = cluster_.get_simulator().get_time()};
  uint64_t term = 0;
  uint64_t sequence = 0;
  // NOLINTNEXTLINE(bugprone-unchecked-string-to-number-conversion): the server has formatted the path.
  if (std::sscanf(path.c_str(), "replicas/%" SCNu32 "/blobs/%*x/%" SCNx64 "-%" SCNx64, &deletion.shard.value, &term,
                  &sequence) != 3 ||
      !has_intact_file(drive, path))
    return;
  const auto has_other_copy = [&](const SimulatedDrive* other) {
    return other != &drive && has_intact_file(*other, path);
  };
  if (std::ranges::any_of(list_drives(server_index), has_other_copy)) return;
  const std::vector<size_t> indexes = list_copies(path);
  std::set<size_t> servers(indexes.begin(), indexes.end());
  for (const DamagedCopy& copy : damaged_copies_[path]) {
    if (deletion.time >= copy.time + kDamageGracePeriod) continue;
    if (copy.server_index == server_index && copy.drive != &drive) return;
    servers.insert(copy.server_index);
  }
  servers.erase(server_index);
  if (servers.size() >= kRequiredCopyCount) return;
  deletion.id.set_term(term);
  deletion.id.set_sequence(sequence);
  for (const ReplicaHost* host : list_hosts()) {
    if (const auto status = host->get_status(deletion.shard))
      deletion.last_index = std::max(deletion.last_index, status->last_index());
  }
  deletion.description =
      fmt::format("at {:.3f} s, server{} deleted {}, of which only servers [{}] had a copy",
                  to_seconds(deletion.time.time_since_epoch()), server_index, path, fmt::join(servers, ", "));
  deletions_.push_back(std::move(deletion));
}

bool DeletionChecker::judge_deletion(const Deletion& deletion) {
  if (cluster_.get_simulator().get_time() < deletion.time + kJudgmentDelay) return false;
  for (ReplicaHost* host : list_hosts()) {
    if (!host->find_service(deletion.shard) || host->has_damaged_rows(deletion.shard)) continue;
    const KeyValueReader& rows = *host->find_rows(deletion.shard);
    if (!rows.get(encode_blob_key(deletion.id))) return true;
    if (host->get_status(deletion.shard)->applied_index() < deletion.last_index) continue;
    if (status_) status_ = make_error(ErrorCode::kCorruption, "{}", deletion.description);
    return true;
  }
  return false;
}

Task<> DeletionChecker::poll_cluster() {
  for (size_t hooked_count = 0;; co_await sleep_for(cluster_.get_simulator(), kPollInterval)) {
    for (; hooked_count < cluster_.get_server_count(); ++hooked_count) {
      for (SimulatedDrive* drive : list_drives(hooked_count)) {
        drive->set_removal_hook(
            [this, index = hooked_count, drive](const std::string& path) { handle_removal(index, *drive, path); });
      }
    }
    std::erase_if(deletions_, [this](const Deletion& deletion) { return judge_deletion(deletion); });
  }
}

}  // namespace hlfs
