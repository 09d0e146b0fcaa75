#include "cli/witness_file.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "common/time.h"
#include "config/text_file.h"

namespace hlfs {
namespace {

Result<MapIdentity> read_map_identity(const std::filesystem::path& path) {
  const Result<std::string> text = read_text_file(path);
  if (has_error(text, ErrorCode::kNotFound)) return MapIdentity{};
  if (!text) return Failure(text.error());
  const std::vector<TextLine> lines = split_lines(*text);
  std::vector<uint64_t> numbers;
  for (const TextLine& line : lines) {
    if (const std::optional<uint64_t> number = parse_unsigned(line.text)) numbers.push_back(*number);
  }
  if (lines.size() == 3 && numbers.size() == 3) return MapIdentity{numbers[0], numbers[1], numbers[2]};
  return make_error(ErrorCode::kInvalidArgument, "{} must contain three lines of one decimal number each",
                    path.string());
}

Status write_map_identity(const std::filesystem::path& path, std::string_view comment, const MapIdentity& map) {
  return write_private_file(
      path, fmt::format("# {}\n{}\n# The creation id of its cluster, and the first map version with that id.\n{}\n{}\n",
                        comment, map.version, map.creation_id, map.creation_version));
}

}  // namespace

std::filesystem::path WitnessFile::get_path(ServerId server) const {
  return directory_ / fmt::format("{:016x}-{}.witness", cluster_id_, server);
}

std::filesystem::path WitnessFile::get_last_map_path(std::string_view server_name) const {
  return directory_ /
         fmt::format("{:016x}-{:016x}.last-map", cluster_id_, XXH3_64bits(server_name.data(), server_name.size()));
}

Result<MapIdentity> WitnessFile::read_version(ServerId server) { return read_map_identity(get_path(server)); }

Status WitnessFile::write_version(ServerId server, const MapIdentity& map) {
  return write_map_identity(
      get_path(server), fmt::format("A data directory of hlfs server {} with a lower map version is outdated.", server),
      map);
}

Result<MapIdentity> WitnessFile::read_last_map(std::string_view server_name) {
  return read_map_identity(get_last_map_path(server_name));
}

bool WitnessFile::start_last_map_write(std::string_view server_name, const MapIdentity& map) try {
  if (last_map_write_.valid() && last_map_write_.wait_for(0s) != std::future_status::ready) return false;
  last_map_write_ = std::async(std::launch::async, [this, path = get_last_map_path(server_name), map] {
    const Status status =
        write_map_identity(path, "The version of the last cluster map that an hlfs server stored.", map);
    if (status || std::exchange(has_logged_write_error_, true)) return;
    spdlog::warn("a restored data directory will not be recognized without a writable --witness-directory: {}",
                 describe_error(status.error()));
  });
  return true;
} catch (const std::system_error&) {
  return false;  // The process is at its limit of threads. The caller tries again.
}

}  // namespace hlfs
