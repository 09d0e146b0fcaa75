#include "bench/workloads.h"

#include <map>

namespace hlfs::bench {
namespace {

constexpr uint64_t kFilesPerDirectory = 1000;

// Creates numbered files in directories of kFilesPerDirectory. Only a file's id is stored; its name, size and content
// follow from its number.
class NumberedFilesWorker : public Worker {
 public:
  using Worker::Worker;

  Task<> verify_files() override {
    for (uint64_t index = 0; index < get_directory_count(); ++index) {
      const ExpectedDirectory directory = describe_directory(index);
      co_await verify_directory(directory);
    }
  }

 protected:
  Task<> set_up() override {
    while (file_ids_.size() < preload_count_ && !is_stopped()) co_await create_next_file();
  }

  // A failure ends this worker's part of the run.
  Task<> create_next_file() {
    const uint64_t number = file_ids_.size();
    bool has_succeeded = true;
    if (number % kFilesPerDirectory == 0) has_succeeded = co_await create_directory(get_directory_path(number));
    ExpectedFile file = describe_numbered_file(number);
    if (has_succeeded) has_succeeded = co_await create_file(file);
    if (has_succeeded) co_return file_ids_.push_back(file.file_id);
    uncertain_paths_.insert(file.path);
    finish_early();
  }

  ExpectedFile describe_numbered_file(uint64_t number) const {
    RandomSource random(file_seed_, number);
    const SizeRange sizes = number < preload_count_ ? options_.preload_size : select_new_file_sizes(random);
    ExpectedFile file = describe_file(fmt::format("{}/file{}", get_directory_path(number), number), sizes, random);
    if (number < file_ids_.size()) file.file_id = file_ids_[number];
    return file;
  }

  ExpectedDirectory describe_directory(uint64_t index) const {
    const uint64_t first_number = index * kFilesPerDirectory;
    ExpectedDirectory directory{get_directory_path(first_number), {}, uncertain_paths_};
    const uint64_t end_number = std::min<uint64_t>(first_number + kFilesPerDirectory, file_ids_.size());
    for (uint64_t number = first_number; number < end_number; ++number) {
      directory.files.push_back(describe_numbered_file(number));
    }
    return directory;
  }

  ExpectedFile select_file() { return describe_numbered_file(random_.generate_below(file_ids_.size())); }
  uint64_t get_directory_count() const { return (file_ids_.size() + kFilesPerDirectory - 1) / kFilesPerDirectory; }

  // Every worker has at least one file.
  const uint64_t preload_count_ = std::max<uint64_t>(1, get_share_of(options_.preload_count));
  std::vector<FileId> file_ids_;

 private:
  std::string get_directory_path(uint64_t file_number) const {
    return fmt::format("{}/directory{}", home_path_, file_number / kFilesPerDirectory);
  }

  std::set<std::string> uncertain_paths_;
  const uint64_t file_seed_ = random_.generate_integer();
};

class CreateWorker final : public NumberedFilesWorker {
 public:
  using NumberedFilesWorker::NumberedFilesWorker;

 private:
  Task<> run_iteration() override { return create_next_file(); }
};

class ReadWorker final : public NumberedFilesWorker {
 public:
  using NumberedFilesWorker::NumberedFilesWorker;

 private:
  Task<> run_iteration() override {
    const ExpectedFile file = select_file();
    co_await read_file(file);
  }
};

class LookupWorker final : public NumberedFilesWorker {
 public:
  using NumberedFilesWorker::NumberedFilesWorker;

 private:
  Task<> run_iteration() override {
    const ExpectedFile file = select_file();
    co_await stat_file(file);
    if (!is_stopped()) co_await stat_missing_file(fmt::format("{}.done{}", file.path, random_.generate_below(1000)));
  }
};

// Deletes the preloaded directories, the last one first.
class DeleteWorker final : public NumberedFilesWorker {
 public:
  using NumberedFilesWorker::NumberedFilesWorker;

  Task<> verify_files() override {
    co_await NumberedFilesWorker::verify_files();
    if (current_directory_) co_await verify_directory(*current_directory_);
  }

 private:
  Task<> run_iteration() override {
    if (file_ids_.empty()) co_return finish_early();
    const uint64_t index = get_directory_count() - 1;
    current_directory_ = describe_directory(index);
    file_ids_.resize(index * kFilesPerDirectory);
    if (co_await delete_directory(*current_directory_)) current_directory_.reset();
  }

  std::optional<ExpectedDirectory> current_directory_;
};

// Links, stats and unlinks one file that has preload_count other links.
class HardLinkWorker final : public Worker {
 public:
  using Worker::Worker;

  Task<> verify_files() override {
    co_await list_directory(directory_);
    for (const ExpectedFile& file : directory_.files) {
      co_await stat_file(file);
      generator_.add_to_counter(&BenchReport::verified_name_count);
    }
  }

 private:
  size_t get_reference_count() const override { return 1; }
  uint64_t get_cycle_length() const override { return 3; }

  Task<> set_up() override {
    for (uint64_t count = get_share_of(options_.preload_count); count > 0; --count) co_await add_link();
  }

  Task<> run_iteration() override {
    const size_t previous_count = directory_.files.size();
    co_await add_link();
    if (directory_.files.size() == previous_count || is_stopped()) co_return;
    co_await stat_file(directory_.files.back());
    if (is_stopped()) co_return;
    if (!co_await unlink_file(directory_.files.back())) directory_.uncertain_paths.insert(directory_.files.back().path);
    directory_.files.pop_back();
  }

  Task<> add_link() { return link_reference(shared_.references[0], directory_, fmt::format("link{}", link_count_++)); }

  ExpectedDirectory directory_{home_path_};
  uint64_t link_count_ = 0;
};

// mkdir, one create, list, unlink and rmdir.
class SmallDirectoryWorker final : public Worker {
 public:
  using Worker::Worker;

  Task<> verify_files() override {
    if (directory_) co_await verify_directory(*directory_);
  }

 private:
  uint64_t get_cycle_length() const override { return 5; }
  Task<> set_up() override { co_return; }

  Task<> run_iteration() override {
    const std::string path = fmt::format("{}/task{}", home_path_, directory_count_++);
    if (!co_await create_directory(path)) co_return;
    ExpectedFile file = describe_file(path + "/output", select_new_file_sizes(random_), random_);
    if (!co_await create_file(file)) co_return;
    directory_ = ExpectedDirectory{path, {file}};
    co_await list_directory(*directory_);
    if (co_await delete_directory(*directory_)) directory_.reset();
  }

  std::optional<ExpectedDirectory> directory_;
  uint64_t directory_count_ = 0;
};

template <class Workload>
std::unique_ptr<Worker> construct_worker(Generator& generator, uint32_t index) {
  return std::make_unique<Workload>(generator, index);
}

const std::map<std::string, std::unique_ptr<Worker> (*)(Generator&, uint32_t)> kWorkloads = {
    {"create", construct_worker<CreateWorker>},       {"delete", construct_worker<DeleteWorker>},
    {"hard-links", construct_worker<HardLinkWorker>}, {"large-directory", create_large_directory_worker},
    {"lookup", construct_worker<LookupWorker>},       {"pipeline", create_pipeline_worker},
    {"read", construct_worker<ReadWorker>},           {"small-directories", construct_worker<SmallDirectoryWorker>},
};

}  // namespace

std::vector<std::string> list_workload_names() {
  std::vector<std::string> names;
  names.reserve(kWorkloads.size());
  for (const auto& [name, constructor] : kWorkloads) names.push_back(name);
  return names;
}

std::unique_ptr<Worker> create_worker(Generator& generator, uint32_t index) {
  return kWorkloads.at(generator.get_shared().options.workload)(generator, index);
}

}  // namespace hlfs::bench
