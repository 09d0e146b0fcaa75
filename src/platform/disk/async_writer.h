// Writes and syncs through Linux AIO, so that a log write involves no other thread. journal/log-latency.md compares it
// with a thread and with io_uring.
#pragma once

#include <libaio.h>

#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "common/result.h"
#include "event_loop/event_descriptor.h"
#include "event_loop/event_loop.h"

namespace hlfs {

class AsyncWriter {
 public:
  // Receives nothing if the kernel would have had to block, and the caller must repeat the write with blocking calls.
  using Completion = std::function<void(std::optional<Status>)>;

  static Result<std::unique_ptr<AsyncWriter>> create(EventLoop& loop);
  // Waits for the write in progress, and does not call its completion.
  ~AsyncWriter();

  // Writes `bytes`, padded with zeros to whole blocks, and makes them durable. One write at a time.
  void start_write(int descriptor, uint64_t offset, std::string_view bytes, Completion on_finished);

 private:
  AsyncWriter(EventLoop& loop, io_context_t context);

  void read_completion();
  // `result` is a byte count or a negated errno value.
  void finish_write(int64_t result);

  const io_context_t context_;
  const EventDescriptor completion_descriptor_;
  const std::unique_ptr<DescriptorWatch> watch_;
  std::shared_ptr<char> blocks_;
  size_t size_ = 0;
  Completion on_finished_;
};

}  // namespace hlfs
