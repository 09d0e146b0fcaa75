// The files of the write-ahead log: their creation, and the recovery of their order and content.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "storage/disk.h"
#include "storage/log_format.h"
#include "storage/write_ahead_log.h"

namespace hlfs {

// Lists the segments that must exist: without its newest segment, a log would only look shorter. This is also the order
// key of the jobs that create and remove segments.
inline constexpr const char* kLogManifestPath = "log/manifest";
// With this file, an operator accepts that the log is missing.
inline constexpr const char* kLogResetPath = "log/reset";

// The name of a file says nothing about its position in the log, so recycling it changes no directory.
struct LogSegment {
  uint64_t file_number = 0;
  std::shared_ptr<File> file;
  size_t capacity_bytes = 0;
  size_t used_bytes = 0;
  LogSequence first_sequence = 0;
};

struct LogState {
  uint64_t log_id = 0;
  uint64_t last_file_number = 0;
  LogBatchHeader last_batch{.first_sequence = 1, .first_retained_sequence = 1};  // The newest durable one.
  std::deque<LogSegment> retained_segments;                                      // Oldest first.
  std::vector<LogSegment> spare_segments;
};

std::string get_log_segment_path(uint64_t file_number);

// Creates a durable file of zeros, so that a later sync of it writes no file system metadata.
Result<LogSegment> create_log_segment(FileSystem& files, uint64_t file_number, size_t capacity_bytes);
Status remove_log_segment(FileSystem& files, uint64_t file_number);
// Frees the space of one segment that recovery does not need, if there is one. The log must not be open.
Status remove_spare_log_segment(FileSystem& files);

// Replays the log, or creates one with the id `new_log_id`. See WriteAheadLog::open().
Task<Result<LogState>> recover_log(Disk& disk, uint64_t new_log_id, const WriteAheadLog::RecordVisitor& visitor);

// Whether a log can have created the entry `name` of its directory.
bool is_log_file_name(const std::string& name);

}  // namespace hlfs
