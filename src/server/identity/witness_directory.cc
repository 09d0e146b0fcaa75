#include "identity/witness_directory.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <fstream>

#include "common/time.h"
#include "config/text_file.h"

namespace hlfs {
namespace {

// Returns no number if the file does not exist.
Result<std::vector<uint64_t>> read_numbers(const std::filesystem::path& path, size_t expected_count,
                                           bool allows_more = false) {
  const Result<std::string> text = read_text_file(path);
  std::vector<uint64_t> numbers;
  if (has_error(text, ErrorCode::kNotFound)) return numbers;
  if (!text) return Failure(text.error());
  const std::vector<TextLine> lines = split_lines(*text);
  for (const TextLine& line : lines) {
    if (const std::optional<uint64_t> number = parse_unsigned(line.text)) numbers.push_back(*number);
  }
  if (allows_more) expected_count = std::max(expected_count, lines.size());
  if (lines.size() == expected_count && numbers.size() == expected_count) return numbers;
  return make_error(ErrorCode::kInvalidArgument, "{} must contain {} lines of one decimal number each", path.string(),
                    expected_count);
}

Result<MapIdentity> read_map_identity(const std::filesystem::path& path) {
  HLFS_TRY_ASSIGN(const std::vector<uint64_t> numbers, read_numbers(path, 3));
  return numbers.empty() ? MapIdentity{} : MapIdentity{numbers[0], numbers[1], numbers[2]};
}

Status write_map_identity(const std::filesystem::path& path, std::string_view comment, const MapIdentity& map) {
  return write_private_file(
      path, fmt::format("# {}\n{}\n# Its history id, and the first map version with an id.\n{}\n{}\n", comment,
                        map.version, map.history_id, map.creation_version));
}

Result<std::optional<LogProgress>> read_progress_file(const std::filesystem::path& path) {
  HLFS_TRY_ASSIGN(const std::vector<uint64_t> numbers, read_numbers(path, 2));
  if (numbers.empty()) return std::nullopt;
  return LogProgress{numbers[0], numbers[1]};
}

std::string format_progress(const LogProgress& progress) {
  return fmt::format("# The history id and the log sequence of an hlfs server.\n{:020}\n{:020}\n", progress.history_id,
                     progress.log_sequence);
}

Status write_progress(const std::filesystem::path& path, const LogProgress& progress) {
  const std::string text = format_progress(progress);
  const std::vector<uint64_t> previous = read_numbers(path, 2).value_or(std::vector<uint64_t>());
  // A sync could delay the log's. The text has a constant size within one sector, so a crash leaves an earlier one.
  if (!previous.empty() && progress.history_id == previous[0] && progress.log_sequence >= previous[1] &&
      progress.log_sequence != UINT64_MAX) {
    if (std::fstream file(path); file << text << std::flush) return {};
  }
  return write_private_file(path, text);
}

Result<ReplacedLog> read_replaced_log_file(const std::filesystem::path& path) {
  HLFS_TRY_ASSIGN(const std::vector<uint64_t> numbers, read_numbers(path, 2, /*allows_more=*/true));
  if (numbers.empty()) return ReplacedLog{};
  ReplacedLog log{{numbers[0], numbers[1]}, {}};
  for (size_t index = 2; index < numbers.size(); ++index) log.current_shards.emplace_back(numbers[index]);
  return log;
}

// The file is replaced instead of deleted, because that is durable. Without space for that, no record is safer than one
// that lists too many shards.
Status write_replaced_log(const std::filesystem::path& path, const ReplacedLog& log) {
  if (const Result<ReplacedLog> stored = read_replaced_log_file(path); stored && *stored == log) return {};
  const Status status = write_private_file(
      path, fmt::format("# The history id and the sequence of a replaced log.\n{}\n{}\n"
                        "# The shards in which that log is still current.\n{}\n",
                        log.progress.history_id, log.progress.log_sequence, fmt::join(log.current_shards, "\n")));
  if (std::error_code ignored; !status) std::filesystem::remove(path, ignored);
  return status;
}

Result<std::set<uint64_t>> read_history_ids(const std::filesystem::path& path) {
  HLFS_TRY_ASSIGN(const std::vector<uint64_t> numbers, read_numbers(path, 0, /*allows_more=*/true));
  return std::set(numbers.begin(), numbers.end());
}

Status add_history_ids(const std::filesystem::path& path, const std::set<uint64_t>& added_ids) {
  if (added_ids.empty()) return {};
  std::set<uint64_t> ids = read_history_ids(path).value_or(std::set<uint64_t>());
  if (std::ranges::includes(ids, added_ids)) return {};
  ids.insert(added_ids.begin(), added_ids.end());
  return write_private_file(path,
                            fmt::format("# The histories that restores have abandoned.\n{}\n", fmt::join(ids, "\n")));
}

Status write_last_map(const std::filesystem::path& path, const MapIdentity& map) {
  if (read_map_identity(path).value_or(MapIdentity{}) == map) return {};
  return write_map_identity(path, "The version of the last cluster map that an hlfs server stored.", map);
}

}  // namespace

std::filesystem::path WitnessDirectory::get_version_path(ServerId server) const {
  return directory_ / fmt::format("{:016x}-{}.witness", cluster_id_, server);
}

std::filesystem::path WitnessDirectory::get_last_map_path(const Address& listen_address) const {
  return directory_ / fmt::format("{:016x}-{:016x}.last-map", cluster_id_,
                                  XXH3_64bits(listen_address.data(), listen_address.size()));
}

std::filesystem::path WitnessDirectory::get_progress_path(uint64_t creation_id, ServerId server) const {
  return directory_ / fmt::format("{:016x}-{:016x}-{}.progress", cluster_id_, creation_id, server);
}

std::filesystem::path WitnessDirectory::get_replaced_log_path(uint64_t creation_id, ServerId server) const {
  return get_progress_path(creation_id, server).replace_extension(".replaced-log");
}

std::filesystem::path WitnessDirectory::get_abandoned_histories_path(uint64_t creation_id, ServerId server) const {
  return get_progress_path(creation_id, server).replace_extension(".abandoned");
}

Result<MapIdentity> WitnessDirectory::read_version(ServerId server) {
  return read_map_identity(get_version_path(server));
}

Status WitnessDirectory::write_version(ServerId server, const MapIdentity& map) {
  return write_map_identity(
      get_version_path(server),
      fmt::format("A data directory of hlfs server {} with a lower map version is outdated.", server), map);
}

Result<std::optional<LogProgress>> WitnessDirectory::read_upgrade(ServerId server) {
  return read_progress_file(get_version_path(server).replace_extension(".upgrade"));
}

Status WitnessDirectory::write_upgrade(ServerId server, const LogProgress& progress) {
  return write_private_file(get_version_path(server).replace_extension(".upgrade"), format_progress(progress));
}

Result<MapIdentity> WitnessDirectory::read_last_map(const Address& listen_address) {
  return read_map_identity(get_last_map_path(listen_address));
}

Result<std::optional<LogProgress>> WitnessDirectory::read_progress(uint64_t creation_id, ServerId server) {
  return read_progress_file(get_progress_path(creation_id, server));
}

Result<ReplacedLog> WitnessDirectory::read_replaced_log(uint64_t creation_id, ServerId server) {
  return read_replaced_log_file(get_replaced_log_path(creation_id, server));
}

Result<std::set<uint64_t>> WitnessDirectory::read_abandoned_histories(uint64_t creation_id, ServerId server) {
  return read_history_ids(get_abandoned_histories_path(creation_id, server));
}

// A sync can take seconds, during which the progress is not recorded. So it syncs only what differs from the files.
// A failed write skips no other one: the progress is overwritten in place, which also succeeds on a full disk.
Status WitnessDirectory::write_update(const WitnessUpdate& update) const {
  for (const Status& status :
       {write_replaced_log(get_replaced_log_path(update.creation_id, update.server), update.replaced_log),
        add_history_ids(get_abandoned_histories_path(update.creation_id, update.server), update.abandoned_history_ids),
        write_progress(get_progress_path(update.creation_id, update.server), update.progress),
        write_last_map(get_last_map_path(update.listen_address), update.last_map)})
    HLFS_TRY(status);
  return {};
}

void WitnessDirectory::start_update(const WitnessUpdate& update) {
  if (running_write_.valid()) {
    if (running_write_.wait_for(0s) != std::future_status::ready) return;
    const Status status = running_write_.get();
    if (!status) last_update_ = {};
    if (std::exchange(is_writable_, status.has_value()).value_or(true) && !status) {
      spdlog::warn("a restored data directory will not be recognized without a writable --witness-directory: {}",
                   describe_error(status.error()));
    }
  }
  if (update == last_update_) return;
  try {
    running_write_ = std::async(std::launch::async, &WitnessDirectory::write_update, this, update);
  } catch (const std::system_error&) {
    return;  // The process is at its limit of threads. The next call tries again.
  }
  last_update_ = update;
}

}  // namespace hlfs
