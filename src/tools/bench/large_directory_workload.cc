// All workers create files in one directory, which worker 0 lists repeatedly. Worker W creates "W_0", "W_1" and so on
// in order, so a snapshot holds a prefix of each worker's names.
#include <charconv>

#include "bench/workloads.h"

namespace hlfs::bench {
namespace {

constexpr int kMaximumListingAttempts = 10;

class LargeDirectoryWorker final : public Worker {
 public:
  using Worker::Worker;

  Task<> verify_files() override {
    if (index_ == 0) co_await list_shared_directory();
  }

 private:
  // Which of each worker's names a listing has.
  using NameSets = std::vector<std::vector<bool>>;

  Task<> set_up() override {
    for (uint64_t count = get_share_of(options_.preload_count); count > 0 && !is_stopped(); --count) {
      co_await create_next_file(options_.preload_size);
    }
  }

  Task<> run_iteration() override {
    if (index_ == 0) return list_shared_directory();
    return create_next_file(select_new_file_sizes(random_));
  }

  Task<> create_next_file(SizeRange sizes) {
    std::atomic<uint64_t>& count = shared_.completed_create_counts[index_];
    ExpectedFile file = describe_file(fmt::format("{}/{}_{}", path_, index_, count.load()), sizes, random_);
    if (co_await create_file(file)) {
      ++count;
    } else {
      finish_early();
    }
  }

  Task<> list_shared_directory() {
    co_await begin_operation(kList);
    const auto& counts = shared_.completed_create_counts;
    const std::vector<uint64_t> minimum_counts(counts.begin(), counts.end());
    NameSets names;
    Status status;
    // A leader change ends a listing. The new one counts as part of the same operation.
    for (int attempt = 0; attempt < kMaximumListingAttempts; ++attempt) {
      names = NameSets(options_.worker_count);
      status = co_await read_names(names);
      if (!has_error(status, ErrorCode::kSnapshotExpired)) break;
    }
    if (!finish_operation(path_, status)) co_return;
    for (size_t worker = 0; worker < names.size(); ++worker) {
      const auto prefix_length = std::ranges::find(names[worker], false) - names[worker].begin();
      if (generator_.get_phase() == Phase::kVerification) {
        generator_.add_to_counter(&BenchReport::verified_name_count, prefix_length);
      }
      if (std::cmp_greater_equal(prefix_length, std::max<uint64_t>(minimum_counts[worker], names[worker].size()))) {
        continue;
      }
      generator_.record_wrong_answer("list_missing", fmt::format("{}/{}_{}", path_, worker, prefix_length));
    }
  }

  Task<Status> read_names(NameSets& names) {
    PathClient& reader = select_reader();
    HLFS_CO_TRY_ASSIGN(const FileId directory_id, co_await reader.resolve_directory(path_));
    HLFS_CO_TRY_ASSIGN(const auto listing, co_await reader.get_client().open_listing(directory_id));
    while (true) {
      HLFS_CO_TRY_ASSIGN(const std::vector<DirectoryEntry> page, co_await listing->read_page());
      if (page.empty()) co_return Status{};
      for (const DirectoryEntry& entry : page) {
        if (!add_name(entry.name, names)) generator_.record_wrong_answer("list_unexpected", path_ + "/" + entry.name);
      }
    }
  }

  // Returns false for a duplicate, and for a name whose create has not started.
  bool add_name(const std::string& name, NameSets& names) const {
    uint64_t worker = UINT64_MAX;
    uint64_t sequence = UINT64_MAX;
    const char* end = name.data() + name.size();
    const char* separator = std::from_chars(name.data(), end, worker).ptr;
    if (separator != end) std::from_chars(separator + 1, end, sequence);
    if (worker >= names.size() || sequence > shared_.completed_create_counts[worker]) return false;
    if (sequence >= names[worker].size()) names[worker].resize(sequence + 1);
    const bool is_new = !names[worker][sequence];
    names[worker][sequence] = true;
    return is_new;
  }

  const std::string path_ = options_.prefix + "/shared";
};

}  // namespace

std::unique_ptr<Worker> create_large_directory_worker(Generator& generator, uint32_t index) {
  return std::make_unique<LargeDirectoryWorker>(generator, index);
}

}  // namespace hlfs::bench
