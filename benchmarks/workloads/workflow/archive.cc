#include "archive.h"

#include <fmt/format.h>

#include "shared_tree.h"

namespace hlfs::workflow {
namespace {

constexpr size_t kFilesPerDirectory = 8;

std::string get_file_name(size_t index) { return fmt::format("sample-{}.cram", index); }

}  // namespace

std::vector<ArchiveDirectory> plan_archive(Random& random, unsigned process_index, uint64_t byte_count) {
  std::vector<ArchiveDirectory> directories;
  for (uint64_t planned_bytes = 0; planned_bytes < byte_count;) {
    if (directories.empty() || directories.back().files.size() == kFilesPerDirectory) {
      const std::string parent = draw_parent_path(random, draw_below(random, kProjectCount), "archive");
      directories.push_back({fmt::format("{}/batch-{}-{}", parent, process_index, directories.size())});
    }
    directories.back().files.push_back(std::make_shared<File>(draw_content(random, SizeProfile::kLarge)));
    planned_bytes += directories.back().files.back()->content.size();
  }
  return directories;
}

void add_archive_creation(CallQueue& queue, const std::string& root, const ArchiveDirectory& directory) {
  queue.add_mkdir(root + directory.path);
  for (size_t index = 0; index < directory.files.size(); ++index) {
    const std::string path = fmt::format("{}{}/{}", root, directory.path, get_file_name(index));
    queue.add_file_write(path, directory.files[index], /*calls_fsync=*/false);
    queue.add_stat(path, directory.files[index]);
  }
}

void add_archive_verification(CallQueue& queue, const std::string& root, const ArchiveDirectory& directory) {
  std::vector<std::string> names;
  for (size_t index = 0; index < directory.files.size(); ++index) {
    const std::string path = fmt::format("{}{}/{}", root, directory.path, names.emplace_back(get_file_name(index)));
    queue.add_stat(path, directory.files[index]);
    if (index == 0) queue.add_file_read(path, directory.files[index]->content);
  }
  queue.add_listing(root + directory.path, names);
}

}  // namespace hlfs::workflow
