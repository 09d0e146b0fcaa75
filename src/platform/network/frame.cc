#include "network/frame.h"

#include <boost/endian/conversion.hpp>

#include "common/check.h"
#include "common/checksum.h"
#include "common/event_counter.h"

namespace hlfs {
namespace {

constexpr size_t kBodySizeOffset = 0;
constexpr size_t kPayloadSizeOffset = 4;
constexpr size_t kChecksumOffset = 8;
constexpr size_t kMaximumCopiedPayloadBytes = 16 << 10;
constexpr size_t kMaximumTailBytes = 64 << 10;
constexpr size_t kMaximumRetainedBytes = 4 << 10;
constexpr uint32_t kDroppableFlag = 1U << 31;

using Header = std::array<char, kFrameHeaderBytes>;

void store_field(Header& header, size_t offset, uint32_t value) {
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(&header[offset]), value);
}

uint32_t load_field(const Header& header, size_t offset) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(&header[offset]));
}

std::string encode_marker(uint32_t value) {
  std::string marker(sizeof(value), '\0');
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(marker.data()), value);
  return marker;
}

uint32_t decode_marker(std::string_view marker) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(marker.data()));
}

// Returns null if the process would exceed kMaximumDroppableBytes.
std::shared_ptr<char[]> allocate_droppable_payload(size_t size) {
  static std::atomic<size_t> allocated_bytes = 0;
  if (allocated_bytes.fetch_add(size) + size > kMaximumDroppableBytes) {
    allocated_bytes -= size;
    count_event<"network.payload_dropped_for_memory">();
    return nullptr;
  }
  return {new char[size], [size](const char* bytes) {
            delete[] bytes;
            allocated_bytes -= size;
          }};
}

}  // namespace

void clear_and_shrink(std::string& bytes) {
  bytes.clear();
  if (bytes.capacity() > kMaximumRetainedBytes) bytes.shrink_to_fit();
}

void FrameWriter::append(Message message) {
  HLFS_CHECK(message.get_size() <= kMaximumMessageBytes, "message of {} bytes", message.get_size());
  Header header;
  store_field(header, kBodySizeOffset, message.body.size());
  const size_t payload_size = message.get_size() - message.body.size();
  store_field(header, kPayloadSizeOffset, payload_size | (message.is_payload_droppable ? kDroppableFlag : 0));
  const uint32_t body_checksum = compute_crc32c(message.body, message.body.size());
  uint32_t checksum =
      message.payload.empty() ? body_checksum : compute_crc32c(message.payload.get_view(), body_checksum);
  for (const Buffer& part : message.payload_tail) checksum = compute_crc32c(part.get_view(), checksum);
  store_field(header, kChecksumOffset, checksum);

  size_ += header.size() + message.get_size();
  tail_.append(header.data(), header.size()).append(message.body);
  if (message.is_payload_droppable) {
    HLFS_CHECK(message.payload_tail.empty());
    return append_segments(message.payload, body_checksum);
  }
  append_payload_part(std::move(message.payload));
  for (Buffer& part : message.payload_tail) append_payload_part(std::move(part));
}

void FrameWriter::append_payload_part(Buffer part) {
  const bool is_copied = part.size() <= kMaximumCopiedPayloadBytes;
  if (is_copied) tail_.append(part.get_view());
  if (!tail_.empty() && (!is_copied || tail_.size() > kMaximumTailBytes)) {
    chunks_.push_back({Buffer(std::exchange(tail_, {}))});
  }
  if (!is_copied) chunks_.push_back({std::move(part)});
}

void FrameWriter::append_segments(const Buffer& payload, uint32_t body_checksum) {
  chunks_.push_back({Buffer(std::exchange(tail_, {}))});
  const Buffer marker(encode_marker(body_checksum));
  for (size_t offset = 0; offset < payload.size(); offset += kPayloadSegmentBytes) {
    size_ += marker.size();
    chunks_.push_back({marker, ChunkKind::kMarker});
    chunks_.push_back({payload.get_slice(offset, kPayloadSegmentBytes), ChunkKind::kSegment});
  }
}

void FrameWriter::drop_payloads() {
  bool is_dropping = false;
  for (Chunk& chunk : std::exchange(chunks_, {})) {
    if (is_dropping && chunk.kind != ChunkKind::kRequired) {
      size_ -= chunk.bytes.size();
      continue;
    }
    is_dropping = chunk.kind == ChunkKind::kMarker;
    if (is_dropping) chunk = {Buffer(encode_marker(~decode_marker(chunk.bytes.get_view())))};
    chunks_.push_back(std::move(chunk));
  }
}

std::string_view FrameWriter::get_next_bytes() const {
  return chunks_.empty() ? tail_ : chunks_.front().bytes.get_view();
}

void FrameWriter::consume(size_t byte_count) {
  size_ -= byte_count;
  if (chunks_.empty()) {
    tail_.erase(0, byte_count);
    if (tail_.empty()) clear_and_shrink(tail_);
  } else if (byte_count == chunks_.front().bytes.size()) {
    chunks_.pop_front();
  } else {
    chunks_.front() = {chunks_.front().bytes.get_slice(byte_count)};
  }
}

Result<std::optional<Message>> FrameParser::parse(std::string_view& input) {
  if (received_header_bytes_ < header_.size()) {
    const size_t byte_count = input.copy(&header_[received_header_bytes_], header_.size() - received_header_bytes_);
    input.remove_prefix(byte_count);
    received_header_bytes_ += byte_count;
    if (received_header_bytes_ < header_.size()) return std::nullopt;
    HLFS_TRY(start_frame());
  }
  body_.append(take_bytes(input, body_size_ - body_.size()));
  if (body_.size() < body_size_) return std::nullopt;
  HLFS_TRY_ASSIGN(const bool is_complete, parse_payload(input));
  if (!is_complete) return std::nullopt;

  if (checksum_ != expected_checksum_) {
    return make_error(ErrorCode::kCorruption, "frame checksum {:08x}, expected {:08x}", checksum_, expected_checksum_);
  }
  received_header_bytes_ = received_payload_bytes_ = 0;
  const std::string_view payload_view(payload_.get(), payload_ ? payload_size_ : 0);
  return Message{std::exchange(body_, {}), Buffer(std::move(payload_), payload_view), is_droppable_};
}

Result<bool> FrameParser::parse_payload(std::string_view& input) {
  if (received_payload_bytes_ == 0) body_checksum_ = checksum_;
  while (received_payload_bytes_ < payload_size_) {
    if (input.empty()) return false;
    if (received_payload_bytes_ < segment_end_) {
      const std::string_view bytes = take_bytes(input, segment_end_ - received_payload_bytes_);
      if (payload_) bytes.copy(payload_.get() + received_payload_bytes_, bytes.size());
      received_payload_bytes_ += bytes.size();
      total_payload_bytes_.store(get_total_payload_bytes() + bytes.size(), std::memory_order_relaxed);
      continue;
    }
    marker_ += input.front();
    input.remove_prefix(1);
    if (marker_.size() < sizeof(uint32_t)) continue;
    const uint32_t marker = decode_marker(std::exchange(marker_, {}));
    if (marker == body_checksum_) {
      segment_end_ = std::min(segment_end_ + kPayloadSegmentBytes, payload_size_);
    } else if (marker == ~body_checksum_) {
      payload_.reset();
      expected_checksum_ = checksum_;  // The marker has verified the body.
      break;
    } else {
      return make_error(ErrorCode::kCorruption, "segment marker {:08x}, expected {:08x}", marker, body_checksum_);
    }
  }
  return true;
}

Status FrameParser::start_frame() {
  body_size_ = load_field(header_, kBodySizeOffset);
  payload_size_ = load_field(header_, kPayloadSizeOffset) & ~kDroppableFlag;
  is_droppable_ = (load_field(header_, kPayloadSizeOffset) & kDroppableFlag) != 0;
  expected_checksum_ = load_field(header_, kChecksumOffset);
  segment_end_ = is_droppable_ ? 0 : payload_size_;
  if (body_size_ + payload_size_ > kMaximumMessageBytes) {
    return make_error(ErrorCode::kTooLarge, "frame of {} bytes exceeds the limit of {}", body_size_ + payload_size_,
                      kMaximumMessageBytes);
  }
  checksum_ = body_size_;
  body_.reserve(body_size_);
  if (payload_size_ == 0) return {};
  payload_ =
      is_droppable_ ? allocate_droppable_payload(payload_size_) : std::unique_ptr<char[]>(new char[payload_size_]);
  return {};
}

std::string_view FrameParser::take_bytes(std::string_view& input, size_t maximum_size) {
  const std::string_view bytes = input.substr(0, maximum_size);
  input.remove_prefix(bytes.size());
  if (!bytes.empty()) checksum_ = compute_crc32c(bytes, checksum_);
  return bytes;
}

}  // namespace hlfs
