#include "rpc/background_stream.h"

#include <utility>

namespace hlfs {

BackgroundStream::BackgroundStream(Connection& connection, LinkScheduler& send_scheduler,
                                   LinkScheduler& receive_scheduler)
    : connection_(connection),
      send_flow_(send_scheduler, [this](size_t byte_count) { send_segment(byte_count); }),
      receive_flow_(receive_scheduler,
                    [this](size_t byte_count) { send_signal(RpcKind::kSegmentRequest, byte_count); }) {}

void BackgroundStream::send_message(Message message) {
  const auto payload_bytes = static_cast<uint32_t>(message.payload.size());
  unsent_bytes_ += payload_bytes;
  unrequested_byte_counts_.push_back(payload_bytes);
  unsent_payloads_.push_back(std::move(message.payload));
  connection_.send({encode_rpc_header({.kind = RpcKind::kAnnouncement, .byte_count = payload_bytes}) + message.body});
}

Result<std::optional<Message>> BackgroundStream::handle_message(const RpcHeader& header, const Message& message) {
  const RpcKind kind = header.kind;
  const size_t byte_count = kind == RpcKind::kSegment ? message.payload.size() : header.byte_count;
  if (kind == RpcKind::kSegment && receive_flow_.complete_bytes(byte_count)) return append_segment(message.payload);
  if ((kind == RpcKind::kAnnouncement && handle_announcement(message.body.substr(kRpcHeaderBytes), byte_count)) ||
      (kind == RpcKind::kSegmentRequest && handle_segment_request(byte_count)) ||
      (kind == RpcKind::kSegmentAcknowledgment && send_flow_.complete_bytes(byte_count))) {
    return std::nullopt;
  }
  return make_error(ErrorCode::kCorruption, "unexpected byte_count={} in an RPC message of kind {}", byte_count,
                    static_cast<int>(kind));
}

void BackgroundStream::run_tick() {
  send_flow_.run_tick();
  receive_flow_.run_tick();
}

void BackgroundStream::send_signal(RpcKind kind, size_t byte_count) {
  connection_.send({encode_rpc_header({.kind = kind, .byte_count = static_cast<uint32_t>(byte_count)})});
}

void BackgroundStream::send_segment(size_t byte_count) {
  Buffer& payload = unsent_payloads_.front();
  connection_.send({encode_rpc_header({RpcKind::kSegment}), payload.get_slice(0, byte_count)});
  unsent_bytes_ -= byte_count;
  payload = payload.get_slice(byte_count);
  if (payload.empty()) unsent_payloads_.pop_front();
}

bool BackgroundStream::handle_announcement(std::string body, size_t payload_bytes) {
  if (payload_bytes == 0 || payload_bytes > kMaximumMessageBytes) return false;
  incoming_messages_.push_back({std::move(body), payload_bytes});
  receive_flow_.enqueue_bytes(payload_bytes);
  return true;
}

bool BackgroundStream::handle_segment_request(size_t byte_count) {
  if (unrequested_byte_counts_.empty() || byte_count == 0 || byte_count > unrequested_byte_counts_.front()) {
    return false;
  }
  unrequested_byte_counts_.front() -= byte_count;
  if (unrequested_byte_counts_.front() == 0) unrequested_byte_counts_.pop_front();
  send_flow_.enqueue_bytes(byte_count);
  return true;
}

std::optional<Message> BackgroundStream::append_segment(const Buffer& segment) {
  send_signal(RpcKind::kSegmentAcknowledgment, segment.size());
  IncomingMessage& incoming = incoming_messages_.front();
  incoming.payload.reserve(incoming.payload_bytes);
  incoming.payload.append(segment.get_view());
  if (incoming.payload.size() < incoming.payload_bytes) return std::nullopt;
  Message message{std::move(incoming.body), Buffer(std::move(incoming.payload))};
  incoming_messages_.pop_front();
  return message;
}

}  // namespace hlfs
