#include "rpc/rpc_message.h"

#include <boost/endian/buffers.hpp>
#include <cstring>

namespace hlfs {
namespace {

constexpr uint8_t kRpcVersion = 4;
constexpr size_t kMaximumErrorMessageBytes = 16 << 10;

struct WireHeader {
  uint8_t version;
  RpcKind kind;
  boost::endian::little_uint16_buf_t method_id;
  boost::endian::little_uint64_buf_t call_id;
  TrafficClass traffic_class;
  uint8_t flags;
  boost::endian::little_uint32_buf_t byte_count;
  boost::endian::little_uint64_buf_t history_id;
};
static_assert(sizeof(WireHeader) == kRpcHeaderBytes);

struct WireError {
  ErrorCode code;
  uint8_t has_redirect;
  boost::endian::little_uint32_buf_t target;
  boost::endian::little_uint32_buf_t epoch;
};

bool is_known_code(ErrorCode code) {
#define HLFS_MATCH_ERROR_CODE(name, value, error_number) code == ErrorCode::name ||
  return HLFS_ERROR_CODES(HLFS_MATCH_ERROR_CODE) false;
#undef HLFS_MATCH_ERROR_CODE
}

}  // namespace

std::string encode_rpc_header(const RpcHeader& header, size_t content_bytes) {
  WireHeader wire{kRpcVersion, header.kind};
  wire.method_id = header.method_id;
  wire.call_id = header.call_id;
  wire.traffic_class = header.traffic_class;
  wire.flags = header.flags;
  wire.byte_count = header.byte_count;
  wire.history_id = header.history_id;
  std::string body(sizeof(wire) + content_bytes, '\0');
  std::memcpy(body.data(), &wire, sizeof(wire));
  return body;
}

Result<RpcHeader> decode_rpc_header(std::string_view body) {
  WireHeader wire;
  if (body.size() < sizeof(wire)) return make_error(ErrorCode::kCorruption, "RPC message of {} bytes", body.size());
  std::memcpy(&wire, body.data(), sizeof(wire));
  if (wire.version != kRpcVersion) {
    return make_error(ErrorCode::kUnknownVersion, "RPC version {}, expected {}", wire.version, kRpcVersion);
  }
  if (wire.kind < RpcKind::kRequest || wire.kind > RpcKind::kSegmentAcknowledgment) {
    return make_error(ErrorCode::kCorruption, "unknown RPC message kind {}", static_cast<int>(wire.kind));
  }
  if (wire.traffic_class > TrafficClass::kClientData) {
    return make_error(ErrorCode::kCorruption, "unknown traffic class {}", static_cast<int>(wire.traffic_class));
  }
  return RpcHeader{wire.kind,  wire.method_id.value(),  wire.call_id.value(),   wire.traffic_class,
                   wire.flags, wire.byte_count.value(), wire.history_id.value()};
}

std::string encode_rpc_error(uint64_t call_id, const Error& error) {
  WireError wire{error.code, error.redirect.has_value()};
  wire.target = error.redirect.value_or(Redirect{}).target;
  wire.epoch = error.redirect.value_or(Redirect{}).epoch;
  std::string body = encode_rpc_header({.kind = RpcKind::kError, .call_id = call_id}, sizeof(wire));
  std::memcpy(&body[kRpcHeaderBytes], &wire, sizeof(wire));
  body.append(error.message, 0, kMaximumErrorMessageBytes);
  return body;
}

Error decode_rpc_error(std::string_view content) {
  WireError wire;
  if (content.size() < sizeof(wire)) return {ErrorCode::kOutcomeUnknown, "truncated error reply"};
  std::memcpy(&wire, content.data(), sizeof(wire));
  if (!is_known_code(wire.code)) {
    return {ErrorCode::kOutcomeUnknown, fmt::format("reply with unknown error code {}", static_cast<int>(wire.code))};
  }
  Error error{wire.code, std::string(content.substr(sizeof(wire)))};
  if (wire.has_redirect != 0) error.redirect = Redirect{wire.target.value(), wire.epoch.value()};
  return error;
}

}  // namespace hlfs
