// Compares BlobStore's thread pool with one thread that drives io_uring: puts, random reads, reopening and removal.
#include <fcntl.h>
#include <liburing.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <random>

#include "common/blob_experiment.h"
#include "common/check.h"
#include "common/checksum.h"
#include "production/event_loop.h"
#include "production/posix_disk.h"
#include "storage/blob_store.h"

namespace hlfs {
namespace {

constexpr size_t kConcurrency = 8;
constexpr size_t kChunkBytes = 516 << 10;
constexpr size_t kReadBytes = 16 << 10;

// The same system calls as BlobStore, asynchronously. Checksums and copies run on the submitting thread.
class RingStore {
 public:
  explicit RingStore(std::string directory) : directory_(std::move(directory)) {
    HLFS_CHECK(io_uring_queue_init(64, &ring_, 0) == 0);
    madvise(buffers_, 8 << 20, MADV_HUGEPAGE);
    const iovec region{buffers_, 8 << 20};
    HLFS_CHECK(io_uring_register_buffers(&ring_, &region, 1) == 0);
    for (size_t index = 0; index < 256; ++index) {
      std::filesystem::create_directories(fmt::format("{}/{:02x}", directory_, index));
    }
    std::filesystem::create_directories(directory_ + "/incoming");
  }

  void run(Task<> task) {
    TaskScope scope;
    scope.spawn(std::move(task));
    for (run_ready_coroutines(); !scope.empty(); run_ready_coroutines()) {
      io_uring_submit_and_wait(&ring_, 1);
      for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&ring_, &entry) == 0; io_uring_cqe_seen(&ring_, entry)) {
        static_cast<Future<int>*>(io_uring_cqe_get_data(entry))->set_value(entry->res);
      }
    }
  }

  Task<> put_blob(size_t slot, uint64_t sequence, std::string_view content) {
    checksum_ ^= compute_crc32c(content);
    for (size_t offset = 0; offset < content.size(); offset += kReadBytes) {
      checksum_ ^= compute_crc32c(content.substr(offset, kReadBytes));
    }
    const std::string path = get_path(sequence);
    const std::string first_path = is_in_place_ ? path : fmt::format("{}/incoming/{}", directory_, sequence);
    const int file =
        co_await call(io_uring_prep_openat, AT_FDCWD, first_path.c_str(), O_CREAT | O_RDWR | O_DIRECT, 0600);
    const uint64_t required_number = next_sync_number_;
    const size_t size = kDiskBlockBytes + round_up_to_block(content.size());
    if (size >= 128 << 10) co_await call(io_uring_prep_fallocate, file, 0, 0, size);
    char* buffer = buffers_ + (slot << 20);
    for (size_t offset = 0; offset < size; offset += kChunkBytes) {
      content.copy(buffer, kChunkBytes, std::min(offset, content.size()));
      co_await call(io_uring_prep_write_fixed, file, buffer, std::min(kChunkBytes, size - offset), offset, 0);
    }
    co_await call(io_uring_prep_fsync, file, IORING_FSYNC_DATASYNC);
    close(file);
    if (!is_in_place_) co_await call(io_uring_prep_renameat, AT_FDCWD, first_path.c_str(), AT_FDCWD, path.c_str(), 0);
    uint64_t& finished_number = finished_sync_number_[sequence / 64 % 256];
    if (is_in_place_ && finished_number >= required_number) co_return;
    const uint64_t number = next_sync_number_++;
    const std::string parent = path.substr(0, path.rfind('/'));
    const int directory = co_await call(io_uring_prep_openat, AT_FDCWD, parent.c_str(), O_RDONLY, 0);
    co_await call(io_uring_prep_fsync, directory, 0);
    finished_number = number;
    close(directory);
  }

  Task<> read_blob(size_t slot, uint64_t sequence, size_t offset) {
    const std::string path = get_path(sequence);
    const int file = co_await call(io_uring_prep_openat, AT_FDCWD, path.c_str(), O_RDONLY, 0);
    char* buffer = buffers_ + (slot << 20);
    co_await call(io_uring_prep_read, file, buffer, kDiskBlockBytes, 0);
    checksum_ ^= compute_crc32c({buffer, kDiskBlockBytes});
    co_await call(io_uring_prep_read, file, buffer, kReadBytes, kDiskBlockBytes + offset);
    checksum_ ^= compute_crc32c({buffer, kReadBytes});
    close(file);
  }

  Task<> remove_blob(uint64_t sequence) {
    const std::string path = get_path(sequence);
    co_await call(io_uring_prep_unlinkat, AT_FDCWD, path.c_str(), 0);
  }

 private:
  template <class Prepare, class... Arguments>
  Task<int> call(Prepare prepare, Arguments... arguments) {
    Future<int> future;
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    prepare(entry, arguments...);
    io_uring_sqe_set_data(entry, &future);
    const int result = co_await future.take_value();
    HLFS_CHECK(result >= 0, "result={}", result);
    co_return result;
  }

  std::string get_path(uint64_t sequence) const {
    return fmt::format("{}/{:02x}/{:033x}", directory_, sequence / 64 % 256, sequence);
  }

  std::string directory_;
  const bool is_in_place_ = read_blob_switch("LAYOUT", 0) == 1;
  io_uring ring_{};
  char* buffers_ = static_cast<char*>(std::aligned_alloc(2 << 20, 8 << 20));
  uint32_t checksum_ = 0;
  uint64_t next_sync_number_ = 1;
  std::array<uint64_t, 256> finished_sync_number_{};
};

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

using Operation = std::function<Task<>(size_t slot, uint64_t index)>;

Task<> run_slot(size_t slot, uint64_t& next_index, uint64_t count, const Operation& operation) {
  while (next_index < count) co_await operation(slot, next_index++);
}

Task<> measure_phase(const char* name, uint64_t count, Operation operation) {
  const auto start_time = std::chrono::steady_clock::now();
  const double start_cpu_seconds = get_cpu_seconds();
  uint64_t next_index = 0;
  TaskScope slots;
  for (size_t slot = 0; slot < kConcurrency; ++slot) slots.spawn(run_slot(slot, next_index, count, operation));
  co_await slots.wait_until_empty();
  fmt::print("{} {:.0f}/{:.0f} ", name, count / to_seconds(std::chrono::steady_clock::now() - start_time),
             (get_cpu_seconds() - start_cpu_seconds) * 1e6 / count);
}

// Prints operations per second and microseconds of CPU time for each phase. Removal is in random order.
void run_benchmark(const std::string& directory, size_t blob_bytes, uint64_t count) {
  std::mt19937_64 random;
  std::string bytes(blob_bytes, '\0');
  std::ranges::generate(bytes, std::ref(random));
  const Buffer content(std::move(bytes));
  std::vector<uint64_t> order(count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::shuffle(order, random);
  EventLoop loop;
  const auto disk = open_posix_disk(directory, [&](Callback callback) { loop.post(std::move(callback)); }).value();
  auto store = loop.run_task(BlobStore::open(*disk, "blobs")).value();
  std::optional<RingStore> ring;
  if (read_blob_switch("RING", 0) == 1) ring.emplace(directory + "/ring");
  const auto run = [&](Task<> task) { ring ? ring->run(std::move(task)) : loop.run_task(std::move(task)); };
  proto::BlobReference reference;
  reference.set_size(blob_bytes);
  reference.set_checksum(compute_crc32c(content.get_view()));
  const auto get_reference = [&](uint64_t sequence) {
    reference.mutable_id()->set_sequence(sequence);
    return reference;
  };
  run(measure_phase("put", count, [&](size_t slot, uint64_t index) -> Task<> {
    if (ring) co_return co_await ring->put_blob(slot, index, content.get_view());
    const Status status = co_await store->put_blob(get_reference(index), content);
    HLFS_CHECK(status);
  }));
  const auto open_time = std::chrono::steady_clock::now();
  store = loop.run_task(BlobStore::open(*disk, "blobs")).value();
  fmt::print("open {:.0f}ms ", 1e3 * to_seconds(std::chrono::steady_clock::now() - open_time));
  for (const char* name : {"cold", "warm"}) {
    run(measure_phase(name, count, [&](size_t slot, uint64_t index) -> Task<> {
      const size_t offset = index % (blob_bytes / kReadBytes) * kReadBytes;
      if (ring) co_return co_await ring->read_blob(slot, order[index], offset);
      const Result<Buffer> read = co_await store->read_blob(get_reference(order[index]).id(), offset, kReadBytes);
      HLFS_CHECK(read && read->get_view() == content.get_view().substr(offset, kReadBytes));
    }));
  }
  run(measure_phase("remove", count, [&](size_t, uint64_t index) -> Task<> {
    if (ring) co_return co_await ring->remove_blob(order[index]);
    const Status status = co_await store->remove_blob(get_reference(order[index]).id());
    HLFS_CHECK(status);
  }));
  fmt::print("\n");
  std::filesystem::remove_all(directory);
}

}  // namespace
}  // namespace hlfs

int main(int argument_count, char** arguments) {
  HLFS_CHECK(argument_count == 4, "usage: blob_benchmark NEW_DIRECTORY BLOB_KIB BLOB_COUNT");
  hlfs::run_benchmark(arguments[1], std::stoull(arguments[2]) << 10, std::stoull(arguments[3]));
}
