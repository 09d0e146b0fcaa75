#include "cli/witness_file.h"

#include "config/text_file.h"

namespace hlfs {

std::filesystem::path WitnessFile::get_path(ServerId server) const {
  return directory_ / fmt::format("{:016x}-{}.witness", cluster_id_, server);
}

Result<MapIdentity> WitnessFile::read_version(ServerId server) {
  const Result<std::string> text = read_text_file(get_path(server));
  if (has_error(text, ErrorCode::kNotFound)) return MapIdentity{};
  if (!text) return Failure(text.error());
  const std::vector<TextLine> lines = split_lines(*text);
  std::vector<uint64_t> numbers;
  for (const TextLine& line : lines) {
    if (const std::optional<uint64_t> number = parse_unsigned(line.text)) numbers.push_back(*number);
  }
  if (lines.size() == 3 && numbers.size() == 3) return MapIdentity{numbers[0], numbers[1], numbers[2]};
  return make_error(ErrorCode::kInvalidArgument, "{} must contain three lines of one decimal number each",
                    get_path(server).string());
}

Status WitnessFile::write_version(ServerId server, const MapIdentity& map) {
  return write_private_file(
      get_path(server),
      fmt::format("# A data directory of hlfs server {} with a lower map version is outdated.\n{}\n"
                  "# The creation id of its cluster, and the first map version with that id.\n{}\n{}\n",
                  server, map.version, map.creation_id, map.creation_version));
}

}  // namespace hlfs
