#include "production/frame.h"

#include <boost/endian/conversion.hpp>

#include "common/check.h"
#include "common/checksum.h"

namespace hlfs {
namespace {

constexpr size_t kBodySizeOffset = 0;
constexpr size_t kPayloadSizeOffset = 4;
constexpr size_t kChecksumOffset = 8;
constexpr size_t kMaximumCopiedPayloadBytes = 16 << 10;
constexpr size_t kMaximumTailBytes = 64 << 10;
constexpr size_t kMaximumRetainedBytes = 4 << 10;

using Header = std::array<char, kFrameHeaderBytes>;

void store_field(Header& header, size_t offset, uint32_t value) {
  boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(&header[offset]), value);
}

uint32_t load_field(const Header& header, size_t offset) {
  return boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(&header[offset]));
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
  store_field(header, kPayloadSizeOffset, message.payload.size());
  uint32_t checksum = compute_crc32c(message.body, message.body.size());
  if (!message.payload.empty()) checksum = compute_crc32c(message.payload.get_view(), checksum);
  store_field(header, kChecksumOffset, checksum);

  size_ += header.size() + message.get_size();
  tail_.append(header.data(), header.size()).append(message.body);
  const bool is_payload_copied = message.payload.size() <= kMaximumCopiedPayloadBytes;
  if (is_payload_copied) tail_.append(message.payload.get_view());
  if (!is_payload_copied || tail_.size() > kMaximumTailBytes) chunks_.emplace_back(std::exchange(tail_, {}));
  if (!is_payload_copied) chunks_.push_back(std::move(message.payload));
}

std::string_view FrameWriter::get_next_bytes() const { return chunks_.empty() ? tail_ : chunks_.front().get_view(); }

void FrameWriter::consume(size_t byte_count) {
  size_ -= byte_count;
  if (chunks_.empty()) {
    tail_.erase(0, byte_count);
    if (tail_.empty()) clear_and_shrink(tail_);
  } else if (byte_count == chunks_.front().size()) {
    chunks_.pop_front();
  } else {
    chunks_.front() = chunks_.front().get_slice(byte_count);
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
  const std::string_view payload_bytes = take_bytes(input, payload_size_ - received_payload_bytes_);
  payload_bytes.copy(payload_.get() + received_payload_bytes_, payload_bytes.size());
  received_payload_bytes_ += payload_bytes.size();
  if (body_.size() < body_size_ || received_payload_bytes_ < payload_size_) return std::nullopt;

  if (checksum_ != load_field(header_, kChecksumOffset)) {
    return make_error(ErrorCode::kCorruption, "frame checksum {:08x}, expected {:08x}", checksum_,
                      load_field(header_, kChecksumOffset));
  }
  received_header_bytes_ = received_payload_bytes_ = 0;
  const std::string_view payload_view(payload_.get(), payload_size_);
  return Message{std::exchange(body_, {}), Buffer(std::move(payload_), payload_view)};
}

Status FrameParser::start_frame() {
  body_size_ = load_field(header_, kBodySizeOffset);
  payload_size_ = load_field(header_, kPayloadSizeOffset);
  if (body_size_ + payload_size_ > kMaximumMessageBytes) {
    return make_error(ErrorCode::kTooLarge, "frame of {} bytes exceeds the limit of {}", body_size_ + payload_size_,
                      kMaximumMessageBytes);
  }
  checksum_ = body_size_;
  body_.reserve(body_size_);
  if (payload_size_ > 0) payload_ = std::unique_ptr<char[]>(new char[payload_size_]);
  return {};
}

std::string_view FrameParser::take_bytes(std::string_view& input, size_t maximum_size) {
  const std::string_view bytes = input.substr(0, maximum_size);
  input.remove_prefix(bytes.size());
  if (!bytes.empty()) checksum_ = compute_crc32c(bytes, checksum_);
  return bytes;
}

}  // namespace hlfs
