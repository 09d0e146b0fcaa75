#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "client/buffer_list.h"
#include "fuse/caller/system_call.h"
#include "runtime/synchronization.h"

namespace hlfs {

// The parts of one append or other write that the kernel sends in several requests. They are stored together, because
// another mount could otherwise see a part of them, or append between them.
struct DividedAppend {
  bool is_continued_by(uint32_t next_thread_id, const SystemCall& next_call, uint64_t next_offset) const {
    return !has_ended.is_ready() && next_thread_id == thread_id && next_call == call &&
           next_offset == offset + data.size();
  }

  // Returns nothing if the call waits for its last part. Any other call may have returned before its parts are stored.
  std::optional<Timestamp> get_write_time() const {
    return data.size() < length ? std::optional(last_part_time) : std::nullopt;
  }

  // Returns a copy of `data`, and releases `call_data`. With `adds_parts`, the remainder of that follows.
  Buffer take_content(bool adds_parts) {
    std::string content = std::exchange(call_data, {});
    content.replace(0, adds_parts ? data.size() : content.size(), data);
    return Buffer(std::move(content));
  }

  // Returns once the parts are stored.
  Task<bool> finish_call() const {
    has_ended.set_value(true);
    return is_stored.get_value();
  }

  // Adds the parts to the `content` of a READ that fills pages. They lie beyond the kernel's size until the call ends.
  void extend_read(uint64_t read_offset, size_t read_length, BufferList& content) {
    if (!is_append) return overwrite_read(read_offset, read_length, content);
    const uint64_t end_offset = read_offset + count_bytes(content);
    if (end_offset < offset || end_offset >= offset + data.size()) return;
    content.emplace_back(data.substr(end_offset - offset, read_offset + read_length - end_offset));
  }

  void overwrite_read(uint64_t read_offset, size_t read_length, BufferList& content) {
    const uint64_t begin = std::max(offset, read_offset);
    const uint64_t end = std::min(offset + data.size(), read_offset + read_length);
    if (begin >= end) return;
    std::string bytes(concatenate_buffers(content).get_view());
    bytes.resize(std::max(bytes.size(), end - read_offset));
    bytes.replace(begin - read_offset, end - begin, data, begin - offset, end - begin);
    content = {Buffer(std::move(bytes))};
    was_read = true;
  }

  uint32_t thread_id = 0;
  SystemCall call;
  uint64_t offset = 0;  // The one that the kernel assumes.
  uint64_t length = 0;  // At which `data` is complete.
  bool is_append = false;
  bool is_overwrite = false;        // The call ends within the kernel's size.
  bool has_unknown_length = false;  // `length` is then only a limit, and the call may have returned.
  bool was_read = false;
  std::string data;
  std::string call_data;  // The caller's buffer, if the remaining parts must be stored after a kill.
  Timestamp last_part_time = 0;
  Status status;
  Future<bool> has_ended;
  Future<bool> is_stored;
  Notifier store_ended;  // Also if `data` has lost its last part, so that the store must start again.
};

}  // namespace hlfs
