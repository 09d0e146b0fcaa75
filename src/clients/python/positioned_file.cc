#include "positioned_file.h"

#include <unistd.h>

namespace hlfs {

PositionedFile::PositionedFile(BlockingFile file, bool appends, bool is_unbuffered)
    : file_(std::move(file)),
      appends_(appends),
      is_unbuffered_(is_unbuffered),
      position_(appends ? *file_.get_cached_size() : 0) {}

Result<BufferList> PositionedFile::read(size_t length) {
  const std::lock_guard lock(*mutex_);
  HLFS_TRY_ASSIGN(BufferList buffers, file_.read_buffers(position_, length));
  position_ += count_bytes(buffers);
  return buffers;
}

Status PositionedFile::write(std::string_view data, bool is_durable) {
  const std::lock_guard lock(*mutex_);
  HLFS_TRY(append_status_);
  if (data.empty()) return {};
  if (!appends_) {
    HLFS_TRY(file_.write(position_, data));
    if (is_durable) HLFS_TRY(record_flush(file_.flush()));
    position_ += data.size();
    return {};
  }
  HLFS_TRY(file_.append(data));
  append_status_ = file_.flush();
  position_ = file_.get_cached_size().value_or(position_);
  return is_durable ? append_status_ : Status{};
}

Result<uint64_t> PositionedFile::seek(int64_t offset, int whence) {
  const std::lock_guard lock(*mutex_);
  uint64_t position = offset;
  if (whence == SEEK_CUR) position += position_;
  if (whence == SEEK_END) {
    HLFS_TRY_ASSIGN(const Attributes attributes, file_.get_attributes());
    position += attributes.size();
  }
  if (static_cast<int64_t>(position) < 0) {
    return make_error(ErrorCode::kInvalidArgument, "offset={} with whence={} is out of range", offset, whence);
  }
  if (whence == SEEK_DATA || whence == SEEK_HOLE) {
    HLFS_TRY_ASSIGN(position, file_.seek(position, whence == SEEK_HOLE ? SeekTarget::kHole : SeekTarget::kData));
  }
  return position_ = position;
}

Status PositionedFile::flush() {
  const std::lock_guard lock(*mutex_);
  Status status = std::exchange(append_status_, {});
  if (status) status = file_.flush();
  return record_flush(std::move(status));
}

Status PositionedFile::record_flush(Status status) {
  if (is_unbuffered_) return status;
  if (flush_status_) flush_status_ = std::move(status);
  return flush_status_;
}

}  // namespace hlfs
