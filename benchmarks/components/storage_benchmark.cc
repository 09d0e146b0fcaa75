// Measures the storage layer on a real disk. journal/write-ahead-log.md, blob-store.md and key-value-store.md have
// the results.
#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <fstream>
#include <map>
#include <numeric>
#include <random>

#include "common/check.h"
#include "common/checksum.h"
#include "disk/posix_disk.h"
#include "disk/rocksdb_database.h"
#include "event_loop/event_loop.h"
#include "storage/blob_store.h"
#include "storage/fixed_layout.h"
#include "storage/key_value_store.h"
#include "storage/write_ahead_log.h"

namespace hlfs {
namespace {

constexpr Duration kRunTime = 3s;
constexpr Duration kAppendInterval = 500us;

class LatencySamples {
 public:
  template <class Function>
  void measure_call(Runtime& runtime, Function function) {
    const Instant start = runtime.get_time();
    function();
    add_sample(runtime.get_time() - start);
  }
  void add_sample(Duration sample) { samples_us_.push_back(to_seconds(sample) * 1e6); }
  void print_summary(std::string_view name) {
    std::ranges::sort(samples_us_);
    const size_t count = samples_us_.size();
    fmt::print("  {}: count={} mean={:.2f} p50={:.2f} p99={:.2f} max={:.0f} us\n", name, count,
               std::accumulate(samples_us_.begin(), samples_us_.end(), 0.0) / count, samples_us_[count / 2],
               samples_us_[count * 99 / 100], samples_us_.back());
  }

 private:
  std::vector<float> samples_us_;
};

void print_memory_usage() {
  std::ifstream status("/proc/self/status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("VmHWM") || line.starts_with("Rss") || line.starts_with("Threads")) fmt::print("  {}\n", line);
  }
}

std::string make_key(std::string_view prefix, uint64_t id, std::string_view suffix = {}) {
  return fmt::format("{}{}{}", prefix, view_bytes(boost::endian::native_to_big(id)), suffix);
}

class Benchmark {
 public:
  explicit Benchmark(const std::filesystem::path& directory)
      : directory_(directory), disk_(open_posix_disk(directory, loop_).value()) {
    std::ranges::generate(random_bytes_, std::ref(random_));
  }

  // Syncs records of 200 bytes on a fixed schedule, while `writer_count` coroutines put blobs of `blob_bytes`.
  void measure_log_and_blobs(int writer_count, size_t blob_bytes) {
    const DiskSet disks(loop_, *disk_);
    const auto blobs = std::make_unique<BlobStore>(disks, "blobs");
    const auto log = loop_.run_task(WriteAheadLog::open(loop_, *disk_, [](LogSequence, std::string_view) {})).value();
    uint64_t blob_count = 0;
    TaskScope writers;
    for (int index = 0; index < writer_count; ++index) writers.spawn(put_blobs(*blobs, blob_bytes, blob_count));
    loop_.run_task(sync_records(*log)).print_summary("log sync");
    fmt::print("  blobs: {:.0f}/s, {:.0f} MB/s\n", blob_count / to_seconds(kRunTime),
               blob_count * blob_bytes / to_seconds(kRunTime) / 1e6);
  }

  // Creates `file_count` files in each of `store_count` stores.
  void measure_stores(int store_count, uint64_t file_count) {
    std::vector<std::unique_ptr<KeyValueStore>> stores(store_count);
    for (int index = 0; index < store_count; ++index) {
      stores[index] = loop_.run_task(KeyValueStore::open(loop_, *disk_, fmt::format("rows{}", index))).value();
    }
    print_memory_usage();
    for (const auto& store : stores) {
      run_file_workload(
          *store, file_count,
          [&](std::span<const RowChange> changes) { store->apply(changes, store->get_applied_index() + 1); },
          [&] {
            loop_.run_task(sleep_for(loop_, 0ms));
            while (store->is_backlogged()) loop_.run_task(sleep_for(loop_, 1ms));
          });
    }
    print_memory_usage();
  }

  // The same workload without the write-back buffer.
  void measure_database(uint64_t file_count) {
    const auto database = open_rocksdb_database(directory_, /*may_create=*/true).value();
    run_file_workload(
        *database, file_count, [&](std::span<const RowChange> changes) { HLFS_CHECK(database->write(changes)); },
        [] {});
  }

 private:
  Task<LatencySamples> sync_records(WriteAheadLog& log) {
    LatencySamples samples;
    TaskScope appends;
    const Instant start = loop_.get_time();
    for (Instant scheduled = start; scheduled < start + kRunTime; scheduled += kAppendInterval) {
      if (const Duration delay = scheduled - loop_.get_time(); delay > 0s) co_await sleep_for(loop_, delay);
      appends.spawn(sync_record(log, scheduled, samples));
    }
    co_await appends.wait_until_empty();
    co_return samples;
  }

  Task<> sync_record(WriteAheadLog& log, Instant scheduled, LatencySamples& samples) {
    const LogSequence sequence = log.append(generate_value(200));
    if (sequence % 1000 == 0) log.release_before(sequence);
    co_await log.wait_until_durable(sequence);
    samples.add_sample(loop_.get_time() - scheduled);
  }

  Task<> put_blobs(BlobStore& blobs, size_t blob_bytes, uint64_t& blob_count) {
    const Buffer content = Buffer(random_bytes_).get_slice(0, blob_bytes);
    proto::BlobReference blob;
    blob.set_size(content.size());
    blob.set_checksum(compute_crc32c(content.get_view()));
    while (true) {
      blob.mutable_id()->set_sequence(++last_blob_sequence_);
      const Status status = co_await blobs.put_blob(blob, content);
      HLFS_CHECK(status, "{}", describe_error(status.error()));
      ++blob_count;
    }
  }

  std::string_view generate_value(size_t size) {
    return std::string_view(random_bytes_).substr(random_() % (random_bytes_.size() - size), size);
  }

  static std::string make_entry_key(uint64_t file_id) {
    return make_key(make_key("E", file_id / 100 * 0x9e3779b97f4a7c15), file_id * 0xc2b2ae3d27d4eb4f, "sample.bam");
  }

  // Six rows stay. An intent lives for 100 operations and a queue item for 20,000; client records are overwritten.
  std::vector<std::pair<std::string, std::optional<std::string_view>>> make_writes(uint64_t file_id) {
    return {{make_entry_key(file_id), generate_value(24)},
            {make_key("F", file_id, "I"), generate_value(80)},
            {make_key("F", file_id, "Ndirectorysample.bam"), ""},
            {make_key("F", file_id, "B"), generate_value(40)},
            {make_key("P", file_id), generate_value(12)},
            {make_key("\x02", file_id), generate_value(20)},
            {make_key("I", file_id), generate_value(200)},
            {make_key("I", file_id - 100), std::nullopt},
            {make_key("Q5", file_id), ""},
            {make_key("Q5", file_id - 20'000), std::nullopt},
            {make_key("X", file_id % 1000), generate_value(60)}};
  }

  template <class Apply, class Yield>
  void run_file_workload(const KeyValueReader& rows, uint64_t file_count, Apply apply, Yield yield) {
    std::map<std::string_view, LatencySamples> samples;
    const auto stop_scan = [](std::string_view, std::string_view) { return false; };
    const auto continue_scan = [](std::string_view, std::string_view) { return true; };
    const Instant start = loop_.get_time();
    for (uint64_t file_id = 1; file_id <= file_count; ++file_id) {
      const auto writes = make_writes(file_id);
      std::vector<RowChange> changes;
      changes.reserve(writes.size());
      for (const auto& [key, value] : writes) changes.push_back({key, value});
      samples["apply 11 rows"].measure_call(loop_, [&] { apply(changes); });
      if (file_id % 16 != 0) continue;
      const uint64_t old_id = 1 + random_() % file_id;
      const std::string missing_key = make_entry_key(old_id) + ".tmp";
      samples["get, miss"].measure_call(loop_, [&] { rows.get(missing_key); });
      samples["get, hit"].measure_call(loop_, [&] { rows.get(make_key("F", old_id, "I")).value(); });
      samples["scan one file"].measure_call(
          loop_, [&] { rows.scan(make_key("F", old_id), make_key("F", old_id + 1), continue_scan); });
      if (file_id % 1024 != 0) continue;
      samples["scan queue head"].measure_call(loop_, [&] { rows.scan("Q5", "Q6", stop_scan); });
      samples["create snapshot"].measure_call(loop_, [&] { rows.create_snapshot(); });
      yield();
    }
    fmt::print("{:.0f} row writes/s\n", 11 * file_count / to_seconds(loop_.get_time() - start));
    for (auto& [name, latencies] : samples) latencies.print_summary(name);
  }

  std::filesystem::path directory_;
  EventLoop loop_;
  std::unique_ptr<Disk> disk_;
  std::mt19937_64 random_;
  std::string random_bytes_ = std::string(BlobStore::kMaximumBytes, '\0');
  uint64_t last_blob_sequence_ = 0;
};

int run_benchmark(const std::vector<std::string>& arguments) {
  if (arguments.size() == 4 && arguments[1] == "log") {
    Benchmark(arguments[0]).measure_log_and_blobs(std::stoi(arguments[2]), std::stoull(arguments[3]));
  } else if (arguments.size() == 4 && arguments[1] == "stores") {
    Benchmark(arguments[0]).measure_stores(std::stoi(arguments[2]), std::stoull(arguments[3]));
  } else if (arguments.size() == 3 && arguments[1] == "database") {
    Benchmark(arguments[0]).measure_database(std::stoull(arguments[2]));
  } else {
    fmt::print(stderr,
               "usage: storage_benchmark NEW_DIRECTORY (log BLOB_WRITERS BLOB_BYTES | stores STORE_COUNT "
               "FILE_COUNT | database FILE_COUNT)\n");
    return 2;
  }
  return 0;
}

}  // namespace
}  // namespace hlfs

// NOLINTNEXTLINE(bugprone-exception-escape): a failed operation ends the benchmark.
int main(int argument_count, char** arguments) {
  return hlfs::run_benchmark({arguments + 1, arguments + argument_count});
}
