// Messages in a byte stream, without I/O. A frame is a 12-byte header, the body and the payload. The header holds
// three little-endian 32-bit integers: the body size, the payload size, and the CRC32C of body and payload with
// the body size as its initial value. The TLS handshake negotiates the version of this format.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"
#include "runtime/network.h"

namespace hlfs {

inline constexpr size_t kFrameHeaderBytes = 12;

// Empties `bytes`, and frees its memory unless it is small enough to keep on an idle connection.
void clear_and_shrink(std::string& bytes);

// A queue of frames. Consecutive small messages are contiguous; large payloads are not copied.
class FrameWriter {
 public:
  // `message` has at most kMaximumMessageBytes.
  void append(Message message);
  // Returns the next contiguous bytes. Valid until the next call of a non-const function.
  std::string_view get_next_bytes() const;
  // Requires byte_count <= get_next_bytes().size().
  void consume(size_t byte_count);
  size_t get_size() const { return size_; }

 private:
  std::deque<Buffer> chunks_;
  std::string tail_;  // Follows chunks_.
  size_t size_ = 0;
};

class FrameParser {
 public:
  // Removes bytes from the front of `input` up to the end of the next frame. Returns nullopt if `input` ends first.
  // Fails with kTooLarge or kCorruption, after which the parser must not be used.
  Result<std::optional<Message>> parse(std::string_view& input);

 private:
  Status start_frame();
  std::string_view take_bytes(std::string_view& input, size_t maximum_size);

  std::array<char, kFrameHeaderBytes> header_{};
  size_t received_header_bytes_ = 0;
  size_t body_size_ = 0;
  std::string body_;
  size_t payload_size_ = 0;
  size_t received_payload_bytes_ = 0;
  std::shared_ptr<char[]> payload_;
  uint32_t checksum_ = 0;
};

}  // namespace hlfs
