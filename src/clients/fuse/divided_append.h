#pragma once

#include <cstdint>
#include <string>

#include "client/buffer_list.h"
#include "fuse/system_call.h"
#include "runtime/synchronization.h"

namespace hlfs {

// The parts of one append that the kernel sends in several requests. They are stored together, because the append of
// another mount could otherwise lie between them.
struct DividedAppend {
  bool is_continued_by(uint32_t next_thread_id, const SystemCall& next_call, uint64_t next_offset) const {
    return !has_ended.is_ready() && next_thread_id == thread_id && next_call == call &&
           next_offset == offset + data.size();
  }

  // Returns once the parts are stored.
  Task<bool> finish_call() const {
    has_ended.set_value(true);
    return is_stored.get_value();
  }

  // Adds the parts to the `content` of a READ that fills pages. They lie beyond the kernel's size until the call ends.
  void extend_read(uint64_t read_offset, size_t read_length, BufferList& content) const {
    const uint64_t end_offset = read_offset + count_bytes(content);
    if (end_offset < offset || end_offset >= offset + data.size()) return;
    content.emplace_back(data.substr(end_offset - offset, read_offset + read_length - end_offset));
  }

  uint32_t thread_id = 0;
  SystemCall call;
  uint64_t offset = 0;  // The one that the kernel assumes.
  uint64_t length = 0;  // Of the whole call.
  std::string data;
  Future<bool> has_ended;
  Future<bool> is_stored;
};

}  // namespace hlfs
