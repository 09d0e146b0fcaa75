// Messages in a byte stream, without I/O. A frame is a 12-byte header, the body and the payload. The header holds
// three little-endian 32-bit integers: the body size, the payload size, and the CRC32C of body and payload with
// the body size as its initial value. The TLS handshake negotiates the version of this format.
//
// The top bit of the payload size marks a droppable payload. Each of its segments of kPayloadSegmentBytes follows a
// 32-bit marker, the CRC32C of the body alone. The complement of that value instead ends the frame without a payload.
#pragma once

#include <array>
#include <atomic>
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
inline constexpr size_t kPayloadSegmentBytes = 128 << 10;
// The memory of a process for received droppable payloads, from their first byte until their last Buffer is destroyed.
// A server's RecentBlobCache can hold half of it.
inline constexpr size_t kMaximumDroppableBytes = 512 << 20;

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
  // Ends each droppable payload at its next marker.
  void drop_payloads();

 private:
  enum class ChunkKind : uint8_t { kRequired, kMarker, kSegment };
  struct Chunk {
    Buffer bytes;
    ChunkKind kind = ChunkKind::kRequired;
  };

  void append_payload_part(Buffer part);
  void append_segments(const Buffer& payload, uint32_t body_checksum);

  std::deque<Chunk> chunks_;
  std::string tail_;  // Follows chunks_.
  size_t size_ = 0;
};

class FrameParser {
 public:
  // Removes bytes from the front of `input` up to the end of the next frame. Returns nullopt if `input` ends first.
  // Fails with kTooLarge or kCorruption, after which the parser must not be used.
  Result<std::optional<Message>> parse(std::string_view& input);

  // Counts the payload bytes of all frames. Thread-safe.
  uint64_t get_total_payload_bytes() const { return total_payload_bytes_.load(std::memory_order_relaxed); }

 private:
  Status start_frame();
  // Returns false if `input` ends before the payload does.
  Result<bool> parse_payload(std::string_view& input);
  std::string_view take_bytes(std::string_view& input, size_t maximum_size);

  std::array<char, kFrameHeaderBytes> header_{};
  size_t received_header_bytes_ = 0;
  size_t body_size_ = 0;
  std::string body_;
  size_t payload_size_ = 0;
  size_t received_payload_bytes_ = 0;
  std::shared_ptr<char[]> payload_;  // Null if the payload is dropped.
  uint32_t checksum_ = 0;
  uint32_t body_checksum_ = 0;
  uint32_t expected_checksum_ = 0;
  bool is_droppable_ = false;
  size_t segment_end_ = 0;  // The offset in the payload at which the next marker is due.
  std::string marker_;
  std::atomic<uint64_t> total_payload_bytes_ = 0;
};

}  // namespace hlfs
