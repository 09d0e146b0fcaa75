#include "shared_tree.h"

#include <fmt/format.h>

namespace hlfs::workflow {
namespace {

constexpr size_t kParentsPerArea = 16;

// A task's path is PREFIX/PROJECT/LEVEL.../AREA/PARENT/TASK.
size_t get_level_count(size_t project_index) { return 1 + project_index % 5; }

std::string get_level_path(size_t project_index, size_t level_count) {
  std::string path = fmt::format("/project-{}", project_index);
  for (size_t level = 0; level < level_count; ++level) path += fmt::format("/level-{}", level);
  return path;
}

std::string get_area_path(size_t project_index, std::string_view area) {
  return fmt::format("{}/{}", get_level_path(project_index, get_level_count(project_index)), area);
}

std::string get_parent_path(size_t project_index, std::string_view area, size_t parent_index) {
  return fmt::format("{}/{:02x}", get_area_path(project_index, area), parent_index);
}

}  // namespace

References make_references() {
  Random random;
  References references;
  while (references.size() < kReferenceCount) {
    references.push_back(std::make_shared<File>(draw_content(random, SizeProfile::kLarge)));
  }
  return references;
}

std::string get_reference_path(size_t reference_index) {
  return fmt::format("/references/genome-{}.fa", reference_index);
}

std::string draw_parent_path(Random& random, size_t project_index, std::string_view area) {
  return get_parent_path(project_index, area, draw_below(random, kParentsPerArea));
}

void add_project_creation(CallQueue& queue, const std::string& root, size_t project_index) {
  for (size_t level_count = 0; level_count <= get_level_count(project_index); ++level_count) {
    queue.add_mkdir(root + get_level_path(project_index, level_count));
  }
  for (const char* area : {"work", "results", "archive"}) {
    queue.add_mkdir(root + get_area_path(project_index, area));
    for (size_t index = 0; index < kParentsPerArea; ++index) {
      queue.add_mkdir(root + get_parent_path(project_index, area, index));
    }
  }
}

void add_reference_creation(CallQueue& queue, const std::string& root, const References& references) {
  queue.add_mkdir(root + "/references");
  for (size_t index = 0; index < references.size(); ++index) {
    queue.add_file_write(root + get_reference_path(index), references[index], /*calls_fsync=*/true);
  }
}

}  // namespace hlfs::workflow
