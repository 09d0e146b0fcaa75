#include "disk/async_writer.h"

#include <sys/uio.h>

#include <cerrno>

#include "common/check.h"
#include "disk/posix_file_system.h"

namespace hlfs {

Result<std::unique_ptr<AsyncWriter>> AsyncWriter::create(EventLoop& loop) {
  io_context_t context = nullptr;
  if (const int result = io_setup(1, &context); result < 0) {
    return make_system_error(-result, "io_setup (limited by the sysctl fs.aio-max-nr)");
  }
  return std::unique_ptr<AsyncWriter>(new AsyncWriter(loop, context));
}

AsyncWriter::AsyncWriter(EventLoop& loop, io_context_t context)
    : context_(context),
      watch_(loop.watch_descriptor(completion_descriptor_.get_value(), [this] { read_completion(); })) {}

AsyncWriter::~AsyncWriter() { io_destroy(context_); }

void AsyncWriter::start_write(int descriptor, uint64_t offset, std::string_view bytes, Completion on_finished) {
  HLFS_CHECK(!on_finished_, "a write is in progress");
  on_finished_ = std::move(on_finished);
  size_ = round_up_to_block(bytes.size());
  blocks_ = allocate_blocks(size_);
  fill_chunk({blocks_.get(), size_}, {&bytes, 1}, 0);
  iocb request{};
  io_prep_pwrite(&request, descriptor, blocks_.get(), size_, static_cast<int64_t>(offset));
  request.aio_rw_flags = RWF_DSYNC | RWF_NOWAIT;
  io_set_eventfd(&request, completion_descriptor_.get_value());
  iocb* requests[] = {&request};
  // A refused submission has written nothing. File systems without non-blocking writes, such as tmpfs, refuse each one.
  if (io_submit(context_, 1, requests) != 1) finish_write(-EAGAIN);
}

void AsyncWriter::read_completion() {
  if (!completion_descriptor_.clear_event()) return;
  io_event event{};
  const int event_count = io_getevents(context_, 1, 1, &event, nullptr);
  HLFS_CHECK(event_count == 1, "io_getevents: {}", event_count);
  finish_write(static_cast<int64_t>(event.res));
}

void AsyncWriter::finish_write(int64_t result) {
  blocks_.reset();
  const Completion on_finished = std::exchange(on_finished_, {});
  if (result == static_cast<int64_t>(size_)) return on_finished(Status());
  if (result >= 0 || result == -EAGAIN || result == -EOPNOTSUPP) return on_finished(std::nullopt);
  // The error may be that of the sync, which a repetition could hide.
  on_finished(make_error(ErrorCode::kIoError, "cannot write the log: {}",
                         std::generic_category().message(static_cast<int>(-result))));
}

}  // namespace hlfs
