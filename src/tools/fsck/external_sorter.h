#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "event_loop/file_descriptor.h"

namespace hlfs {

struct SortOptions {
  size_t memory_bytes = 128 << 20;
  std::string temporary_directory = "/var/tmp";
};

// Sorts records by key, bytewise. Above `memory_bytes` it writes sorted runs to a nameless temporary file, and then
// needs 64 KiB more for each run.
class ExternalSorter {
 public:
  using Visitor = std::function<void(std::string_view key, std::string_view value)>;

  explicit ExternalSorter(SortOptions options) : options_(std::move(options)) {}

  // A failure to write a run is returned by drain().
  void add_record(std::string_view key, std::string_view value = {});
  // Visits all records in order, once. No record may be added afterwards.
  Status drain(const Visitor& visitor);

 private:
  struct RecordIndex {
    uint64_t key_prefix;
    size_t offset;
  };

  void sort_buffer();
  Status write_run();
  Status merge_runs(const Visitor& visitor);

  SortOptions options_;
  std::string buffer_;
  std::vector<RecordIndex> records_;
  FileDescriptor run_file_;
  std::vector<uint64_t> run_bounds_ = {0};
  Status status_;
};

}  // namespace hlfs
