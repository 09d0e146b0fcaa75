#include "client/buffer_list.h"

namespace hlfs {

size_t count_bytes(const BufferList& buffers) {
  size_t byte_count = 0;
  for (const Buffer& buffer : buffers) byte_count += buffer.size();
  return byte_count;
}

size_t copy_bytes(const BufferList& buffers, char* destination) {
  size_t byte_count = 0;
  for (const Buffer& buffer : buffers) byte_count += buffer.get_view().copy(destination + byte_count, buffer.size());
  return byte_count;
}

Buffer concatenate_buffers(const BufferList& buffers) {
  if (buffers.size() == 1) return buffers.front();
  std::string bytes;
  bytes.reserve(count_bytes(buffers));
  for (const Buffer& buffer : buffers) bytes.append(buffer.get_view());
  return Buffer(std::move(bytes));
}

}  // namespace hlfs
