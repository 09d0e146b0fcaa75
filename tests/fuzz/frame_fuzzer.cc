// Arbitrary bytes must not crash the frame and RPC parsers, and whatever they accept must encode to the same bytes.
#include <fuzzer/FuzzedDataProvider.h>

#include "common/check.h"
#include "network/frame.h"
#include "rpc/rpc_message.h"

namespace hlfs {
namespace {

std::string take_bytes(FrameWriter& writer) {
  std::string bytes;
  while (writer.get_size() > 0) {
    bytes += writer.get_next_bytes();
    writer.consume(writer.get_next_bytes().size());
  }
  return bytes;
}

void check_rpc_body(std::string_view body) {
  const Result<RpcHeader> header = decode_rpc_header(body);
  if (!header) return;
  HLFS_CHECK(body.starts_with(encode_rpc_header(*header)));
  const Error error = decode_rpc_error(body.substr(kRpcHeaderBytes));
  const std::string encoded_error = encode_rpc_error(header->call_id, error);
  HLFS_CHECK(decode_rpc_error(std::string_view(encoded_error).substr(kRpcHeaderBytes)).code == error.code);
}

// Returns the size of the prefix of `stream` that consists of valid frames.
size_t check_stream(std::string_view stream, size_t chunk_size) {
  FrameParser parser;
  FrameWriter writer;
  for (std::string_view remaining = stream; !remaining.empty();) {
    std::string_view chunk = remaining.substr(0, chunk_size);
    const size_t offered_size = chunk.size();
    Result<std::optional<Message>> message = parser.parse(chunk);
    if (!message) break;
    remaining.remove_prefix(offered_size - chunk.size());
    // The bytes of a dropped payload cannot be encoded again.
    if (*message && (*message)->is_payload_droppable && (*message)->payload.empty()) break;
    if (*message) writer.append(std::move(**message));
  }
  const std::string accepted_bytes = take_bytes(writer);
  HLFS_CHECK(stream.starts_with(accepted_bytes));
  return accepted_bytes.size();
}

}  // namespace
}  // namespace hlfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider provider(data, size);
  const auto chunk_size = provider.ConsumeIntegralInRange<size_t>(1, 200);
  // Valid frames come first, because random bytes rarely have a valid checksum.
  hlfs::FrameWriter writer;
  while (provider.ConsumeBool()) {
    hlfs::Message message{provider.ConsumeRandomLengthString(), hlfs::Buffer(provider.ConsumeRandomLengthString()),
                          provider.ConsumeBool()};
    message.is_payload_droppable &= !message.payload.empty();
    hlfs::check_rpc_body(message.body);
    writer.append(std::move(message));
  }
  const std::string valid_frames = hlfs::take_bytes(writer);
  HLFS_CHECK(hlfs::check_stream(valid_frames + provider.ConsumeRemainingBytesAsString(), chunk_size) >=
             valid_frames.size());
  return 0;
}
