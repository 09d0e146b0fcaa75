#include "sample_tree.h"

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <ranges>
#include <utility>
#include <vector>

namespace hlfs::workflow {
namespace {

constexpr size_t kSamplesPerRun = 25;
constexpr size_t kRunsPerStudy = 40;
constexpr const char* kFileName = "metadata.json";

std::string get_study_path(size_t run_index) { return fmt::format("/samples/study-{}", run_index / kRunsPerStudy); }
std::string get_run_path(size_t run_index) { return fmt::format("{}/run-{}", get_study_path(run_index), run_index); }
std::string get_sample_name(size_t sample_index) { return fmt::format("sample-{}", sample_index); }

std::string get_sample_path(size_t sample_index) {
  return fmt::format("{}/{}", get_run_path(sample_index / kSamplesPerRun), get_sample_name(sample_index));
}

std::string get_file_path(size_t sample_index) {
  return fmt::format("{}/{}", get_sample_path(sample_index), kFileName);
}

auto list_sample_indexes(size_t sample_count, size_t run_index) {
  return std::views::iota(run_index * kSamplesPerRun, std::min((run_index + 1) * kSamplesPerRun, sample_count));
}

std::shared_ptr<File> make_file(size_t sample_index) {
  Random random(sample_index);
  return std::make_shared<File>(draw_content(random, SizeProfile::kLarge).substr(0, 1 + draw_below(random, 4096)));
}

void add_file_check(CallQueue& queue, const std::string& root, size_t sample_index, bool reads_content) {
  const std::shared_ptr<File> file = make_file(sample_index);
  queue.add_stat(root + get_file_path(sample_index), file);
  if (reads_content) queue.add_file_read(root + get_file_path(sample_index), file->content);
}

}  // namespace

size_t count_runs(size_t sample_count) { return (sample_count + kSamplesPerRun - 1) / kSamplesPerRun; }

void add_study_creation(CallQueue& queue, const std::string& root, size_t sample_count) {
  if (sample_count > 0) queue.add_mkdir(root + "/samples");
  for (size_t run_index = 0; run_index < count_runs(sample_count); run_index += kRunsPerStudy) {
    queue.add_mkdir(root + get_study_path(run_index));
  }
}

void add_run_creation(CallQueue& queue, const std::string& root, size_t sample_count, size_t run_index) {
  queue.add_mkdir(root + get_run_path(run_index));
  for (const size_t sample_index : list_sample_indexes(sample_count, run_index)) {
    queue.add_mkdir(root + get_sample_path(sample_index));
    queue.add_file_write(root + get_file_path(sample_index), make_file(sample_index), /*calls_fsync=*/false);
  }
}

void add_run_verification(CallQueue& queue, const std::string& root, size_t sample_count, size_t run_index) {
  std::vector<std::string> names;
  for (const size_t sample_index : list_sample_indexes(sample_count, run_index)) {
    names.push_back(get_sample_name(sample_index));
    add_file_check(queue, root, sample_index, /*reads_content=*/true);
  }
  queue.add_listing(root + get_run_path(run_index), std::move(names));
}

void add_sample_read(CallQueue& queue, const std::string& root, size_t sample_index, bool reads_content) {
  queue.add_listing(root + get_sample_path(sample_index), {kFileName});
  add_file_check(queue, root, sample_index, reads_content);
}

}  // namespace hlfs::workflow
