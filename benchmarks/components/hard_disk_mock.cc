// Mounts a file that is as slow as a hard disk, to back a loop device. The content is in BACKING_FILE.
//
//   hard_disk_mock BACKING_FILE MOUNTED_FILE OPERATIONS_PER_SECOND MB_PER_SECOND
//
// Requests run one at a time. Each takes its transfer time, and one operation unless it continues the previous request
// without a flush in between. There is no write cache, and no reordering.
#define FUSE_USE_VERSION 31
#include <fcntl.h>
#include <fuse3/fuse.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <string>
#include <thread>

namespace {

int backing_descriptor = -1;
double operations_per_second = 0;
double bytes_per_second = 0;
off_t next_offset = -1;

auto compute_end_time(size_t size, off_t offset) {
  const double seek_seconds = offset == next_offset ? 0 : 1 / operations_per_second;
  next_offset = offset + static_cast<off_t>(size);
  return std::chrono::steady_clock::now() +
         std::chrono::duration<double>(seek_seconds + static_cast<double>(size) / bytes_per_second);
}

template <auto Transfer, class Bytes>
int run_request(const char* /*path*/, Bytes* bytes, size_t size, off_t offset, fuse_file_info* /*file*/) {
  const auto end_time = compute_end_time(size, offset);
  const ssize_t result = Transfer(backing_descriptor, bytes, size, offset);
  if (result < 0) return -errno;
  std::this_thread::sleep_until(end_time);
  return static_cast<int>(result);
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 5) {
    std::fputs("usage: hard_disk_mock BACKING_FILE MOUNTED_FILE OPERATIONS_PER_SECOND MB_PER_SECOND\n", stderr);
    return 2;
  }
  backing_descriptor = open(arguments[1], O_RDWR);
  if (backing_descriptor < 0) {
    std::perror(arguments[1]);
    return 1;
  }
  operations_per_second = std::stod(arguments[3]);
  bytes_per_second = 1e6 * std::stod(arguments[4]);
  fuse_operations operations{};
  operations.getattr = [](const char*, struct stat* attributes, fuse_file_info*) {
    return fstat(backing_descriptor, attributes) == 0 ? 0 : -errno;
  };
  operations.open = [](const char*, fuse_file_info* file) {
    file->direct_io = 1;
    return 0;
  };
  operations.read = run_request<pread, char>;
  operations.write = run_request<pwrite, const char>;
  operations.fsync = [](const char*, int, fuse_file_info*) {
    next_offset = -1;
    return 0;
  };
  char single_thread_option[] = "-s";
  char* fuse_arguments[] = {arguments[0], single_thread_option, arguments[2]};
  return fuse_main(3, fuse_arguments, &operations, nullptr);
}
