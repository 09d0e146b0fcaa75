#include "storage/file_system.h"

#include <array>

#include "storage/fixed_layout.h"

namespace hlfs {
namespace {

constexpr uint32_t kStateFileVersion = 1;

struct StateFileHeader {
  uint32_t version;
  uint32_t content_bytes;
  uint32_t content_checksum;
  uint32_t header_checksum;
};

}  // namespace

std::string get_parent_path(const std::string& path) {
  const size_t separator = path.rfind('/');
  return separator == std::string::npos ? "." : path.substr(0, separator);
}

Result<std::vector<std::string>> list_directory_if_exists(FileSystem& files, const std::string& path) {
  Result<std::vector<std::string>> names = files.list_directory(path);
  if (has_error(names, ErrorCode::kNotFound)) names.emplace();
  return names;
}

Status create_directories(FileSystem& files, const std::string& path) {
  if (path == ".") return {};
  const std::string parent = get_parent_path(path);
  HLFS_TRY(create_directories(files, parent));
  HLFS_TRY(files.create_directory(path));
  return files.sync_directory(parent);
}

Status remove_durably(FileSystem& files, const std::string& path) {
  HLFS_TRY(files.remove_path(path));
  const Status status = files.sync_directory(get_parent_path(path));
  return has_error(status, ErrorCode::kNotFound) ? Status() : status;
}

Status write_state_file(FileSystem& files, const std::string& path, std::string_view content) {
  StateFileHeader header{kStateFileVersion, static_cast<uint32_t>(content.size()), compute_crc32c(content)};
  header.header_checksum = compute_header_checksum(header);
  const std::string parent = get_parent_path(path);
  const std::string temporary_path = path + ".new";
  HLFS_TRY(create_directories(files, parent));
  HLFS_TRY_ASSIGN(const auto file, files.open_file(temporary_path, OpenMode::kCreateOrTruncate));
  HLFS_TRY(file->write(0, std::array{view_bytes(header), content}));
  HLFS_TRY(file->sync());
  HLFS_TRY(files.rename_file(temporary_path, path));
  return files.sync_directory(parent);
}

Result<std::string> read_state_file(FileSystem& files, const std::string& path) {
  HLFS_TRY_ASSIGN(const auto file, files.open_file(path, OpenMode::kReadState));
  // A process that crashed after the rename has left a name that a power loss could still revert.
  HLFS_TRY(files.sync_directory(get_parent_path(path)));
  HLFS_TRY_ASSIGN(const uint64_t size, file->get_size());
  HLFS_TRY_ASSIGN(const Buffer bytes, file->read(0, size));
  const auto header = parse_fixed<StateFileHeader>(bytes.get_view());
  if (!header || header->header_checksum != compute_header_checksum(*header)) {
    return make_error(ErrorCode::kCorruption, "{}: header checksum mismatch", path);
  }
  if (header->version != kStateFileVersion) {
    return make_error(ErrorCode::kUnknownVersion, "{}: format version {}, expected {}", path, header->version,
                      kStateFileVersion);
  }
  const std::string_view content = bytes.get_view().substr(sizeof(StateFileHeader), header->content_bytes);
  if (compute_crc32c(content) != header->content_checksum) {
    return make_error(ErrorCode::kCorruption, "{}: content checksum mismatch", path);
  }
  return std::string(content);
}

}  // namespace hlfs
