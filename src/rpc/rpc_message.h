// The body of an RPC message: a 12-byte header, then a protobuf message or an error. Integers are little-endian.
//
//   header: version (1 byte), kind (1), method id (2), call id (8)
//   error:  code (1), has redirect (1), redirect target (4), redirect epoch (4), message
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace hlfs {

enum class RpcKind : uint8_t { kRequest = 1, kReply = 2, kError = 3, kPing = 4, kPong = 5 };

struct RpcHeader {
  RpcKind kind = RpcKind::kRequest;
  uint16_t method_id = 0;
  uint64_t call_id = 0;  // 0 in a request that has no reply.
};

inline constexpr size_t kRpcHeaderBytes = 12;

// Returns the header, followed by `content_bytes` bytes for the caller to fill.
std::string encode_rpc_header(const RpcHeader& header, size_t content_bytes = 0);
// Fails with kUnknownVersion or kCorruption.
Result<RpcHeader> decode_rpc_header(std::string_view body);

// Returns a complete body.
std::string encode_rpc_error(uint64_t call_id, const Error& error);
// `content` follows the header. Returns kOutcomeUnknown if it is malformed.
Error decode_rpc_error(std::string_view content);

}  // namespace hlfs
