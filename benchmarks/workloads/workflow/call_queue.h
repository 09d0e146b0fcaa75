#pragma once

#include <sys/stat.h>

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "recorder.h"

namespace hlfs::workflow {

// The expected state of a file. The first call that returns an optional field defines it.
struct File {
  std::string_view content;
  std::optional<ino_t> inode_number;
  std::optional<Timestamp> modify_time;
};

struct LinkCountRange {
  nlink_t minimum = 1;
  nlink_t maximum = minimum;
};

enum class Outcome {
  kSuccess,
  kError,        // The file system refused or failed the call.
  kWrongAnswer,  // The result contradicts an acknowledged call.
  kUnissued,
};

struct CallResult {
  std::string_view type;
  Outcome outcome = Outcome::kSuccess;
  // Whether the calls that depend on this one cannot be issued.
  bool has_failed = false;
  Clock::time_point end_time;
  size_t content_bytes = 0;
  std::string problem;
};

// A sequence of system calls with their expected results. The add_ functions only append calls. At most one file is
// open at a time. Not thread-safe.
class CallQueue {
 public:
  CallQueue() = default;
  CallQueue(const CallQueue&) = delete;
  ~CallQueue() { close_descriptor(); }

  void add_mkdir(const std::string& path);
  // These two add a call for `root` and for each longer prefix of `root + path`. All must exist, and none be a symbolic
  // link. The first are the calls of `mkdir -p`, and the second those of realpath(3).
  void add_existing_mkdirs(const std::string& root, const std::string& path);
  void add_nonlink_readlinks(const std::string& root, const std::string& path);
  void add_rmdir(const std::string& path);
  void add_unlink(const std::string& path);
  void add_link(const std::string& source, const std::string& path);
  void add_symlink(const std::string& target, const std::string& path);
  void add_readlink(const std::string& path, const std::string& expected_target);
  void add_file_rename(const std::string& source, const std::string& target);
  void add_directory_rename(const std::string& source, const std::string& target);
  void add_stat(const std::string& path, std::shared_ptr<File> file, LinkCountRange link_counts = {});
  void add_missing_stat(const std::string& path);
  // Adds create, fstat, a write for each MiB, optionally fsync, and close.
  void add_file_write(const std::string& path, std::shared_ptr<File> file, bool calls_fsync);
  // Adds open, a read for each MiB, and close.
  void add_file_read(const std::string& path, std::string_view expected_content, size_t offset = 0);
  // Adds open, getdents until it returns 0, and close.
  void add_listing(const std::string& path, std::vector<std::string> expected_names);

  size_t get_call_count() const { return calls_.size(); }
  std::string_view get_call_type(size_t index) const { return calls_[index].type; }
  // Issues one system call and checks its result. After a partial transfer, the remainder stays first in the queue.
  CallResult issue_call();
  // Removes the first call without issuing it.
  CallResult discard_call();

 private:
  struct Verdict {
    std::string mismatch;
    bool is_complete = true;
  };
  struct Call {
    std::string_view type;
    std::string path;
    std::function<ssize_t(const char* path)> invoke;
    // Receives a non-negative result of `invoke`.
    std::function<Verdict(size_t result)> check;
    int expected_errno = 0;
    bool transfers_content = false;
  };

  void add_open(std::string_view type, const std::string& path, int flags);
  void add_close(std::string_view type, const std::string& path);
  void add_rename(std::string_view type, const std::string& source, const std::string& target);
  int close_descriptor();
  Verdict check_attributes(File& file, size_t expected_size, LinkCountRange link_counts) const;
  Verdict advance_transfer(size_t byte_count, size_t total_bytes);

  static constexpr size_t kTransferBytes = 1 << 20;

  std::deque<Call> calls_;
  int descriptor_ = -1;
  size_t transferred_bytes_ = 0;
  std::vector<std::string> listed_names_;
  struct stat attributes_ = {};
  std::unique_ptr<char[]> buffer_ = std::make_unique_for_overwrite<char[]>(kTransferBytes);
};

}  // namespace hlfs::workflow
