#pragma once

#include <mutex>

#include "library/blocking_client.h"

namespace hlfs {

// A file with a position, like an open file description. Thread-safe.
class PositionedFile {
 public:
  // `is_unbuffered` requires that all writes are durable ones.
  PositionedFile(BlockingFile file, bool appends, bool is_unbuffered);
  PositionedFile(PositionedFile&&) noexcept = default;

  BlockingFile& get_file() { return file_; }
  Result<BufferList> read(size_t length);
  // A failed call keeps the position, so it may be repeated. An append waits for the server, which assigns its
  // position. With `is_durable`, any write does, and so survives the end of the process.
  Status write(std::string_view data, bool is_durable);
  // The parameters are those of lseek.
  Result<uint64_t> seek(int64_t offset, int whence);
  // Unless the file is unbuffered, an error is permanent: the lost write has returned, so its caller cannot repeat it.
  Status flush();

 private:
  Status record_flush(Status status);

  BlockingFile file_;
  bool appends_;
  bool is_unbuffered_;
  std::unique_ptr<std::mutex> mutex_ = std::make_unique<std::mutex>();
  uint64_t position_ = 0;
  // Reported by the next call, because Python's buffered files repeat a failed write, and this one may have an effect.
  Status append_status_;
  Status flush_status_;
};

}  // namespace hlfs
