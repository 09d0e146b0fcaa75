#include "cli/witness_file.h"

#include "config/text_file.h"

namespace hlfs {

std::filesystem::path WitnessFile::get_path(ServerId server) const {
  return directory_ / fmt::format("{:016x}-{}.witness", cluster_id_, server);
}

Result<uint64_t> WitnessFile::read_version(ServerId server) {
  const Result<std::string> text = read_text_file(get_path(server));
  if (has_error(text, ErrorCode::kNotFound)) return 0;
  if (!text) return Failure(text.error());
  const std::vector<TextLine> lines = split_lines(*text);
  const std::optional<uint64_t> version = lines.size() == 1 ? parse_unsigned(lines[0].text) : std::nullopt;
  if (version) return *version;
  return make_error(ErrorCode::kInvalidArgument, "{} must contain one decimal map version", get_path(server).string());
}

Status WitnessFile::write_version(ServerId server, uint64_t map_version) {
  return write_private_file(
      get_path(server), fmt::format("# A data directory of hlfs server {} with a lower map version is outdated.\n{}\n",
                                    server, map_version));
}

}  // namespace hlfs
