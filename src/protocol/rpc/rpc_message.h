// The body of an RPC message: a 26-byte header, then a protobuf message or an error. Integers are little-endian.
//
//   header: version (1 byte), kind (1), method id (2), call id (8), traffic class (1), flags (1), byte count (4),
//           creation id (8)
//   error:  code (1), has redirect (1), redirect target (4), redirect epoch (4), message
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"
#include "rpc/traffic_class.h"

namespace hlfs {

enum class RpcKind : uint8_t {
  kRequest = 1,
  kReply = 2,
  kError = 3,
  kPing = 4,
  kPong = 5,
  // From the caller of a transfer.
  kPayload = 6,  // The payload of an upload. It is empty if it was unsolicited and the connection has dropped it.
  kRelease = 7,  // The reply's payload has arrived, or the call has ended without a reply.
  // From the receiver of requests.
  kCredit = 8,   // Asks for the payload of an upload.
  kStop = 9,     // Asks to drop the unsolicited payloads of this connection.
  kQueued = 10,  // Requests of this connection wait in a queue that advances. The answer is kPong.
  // From either end: byte_count more payload bytes have arrived.
  kProgress = 11,
  // For a message with a background payload; see background_stream.h.
  kAnnouncement = 12,    // That message's body follows. Its payload has byte_count bytes.
  kSegmentRequest = 13,  // Asks for the next byte_count bytes of the announced payloads.
  kSegment = 14,
  kSegmentAcknowledgment = 15,  // A segment of byte_count bytes has arrived.
};

struct RpcHeader {
  static constexpr uint8_t kUpload = 1;       // Of a request: its payload travels in a kPayload message.
  static constexpr uint8_t kUnsolicited = 2;  // Of a request: that message follows without credit.
  // The contention flags of kReply and kStop: later uploads of that class should await credit.
  static constexpr uint8_t kClientDataContended = 4;
  static constexpr uint8_t kReplicationContended = 8;

  RpcKind kind = RpcKind::kRequest;
  uint16_t method_id = 0;
  uint64_t call_id = 0;  // 0 in a request that has no reply.
  TrafficClass traffic_class = TrafficClass::kControl;
  uint8_t flags = 0;
  uint32_t byte_count = 0;  // Of a transfer: the size of its payload, or else the limit for that of its reply.
  uint64_t history_id = 0;  // Of a request: see RpcEndpoint::set_history_id().

  bool has_flag(uint8_t flag) const { return (flags & flag) != 0; }
};

constexpr uint8_t get_contention_flag(TrafficClass traffic_class) {
  return traffic_class == TrafficClass::kClientData ? RpcHeader::kClientDataContended
                                                    : RpcHeader::kReplicationContended;
}

inline constexpr size_t kRpcHeaderBytes = 26;

// Returns the header, followed by `content_bytes` bytes for the caller to fill.
std::string encode_rpc_header(const RpcHeader& header, size_t content_bytes = 0);
// Fails with kUnknownVersion or kCorruption.
Result<RpcHeader> decode_rpc_header(std::string_view body);

// Returns a complete body.
std::string encode_rpc_error(uint64_t call_id, const Error& error);
// `content` follows the header. Returns kOutcomeUnknown if it is malformed.
Error decode_rpc_error(std::string_view content);

}  // namespace hlfs
