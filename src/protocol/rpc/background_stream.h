// Transfers the payloads of TrafficClass::kBackground on one connection. Internal to src/protocol/rpc.
//
// The sender announces a payload. The receiver's LinkScheduler requests it in parts, and the sender's LinkScheduler
// sends each part as one or more segments, which the receiver acknowledges. So either link can limit the rate.
#pragma once

#include <deque>
#include <optional>
#include <string>

#include "rpc/link_scheduler.h"
#include "rpc/rpc_message.h"
#include "runtime/network.h"

namespace hlfs {

class BackgroundStream {
 public:
  // The arguments outlive the stream.
  BackgroundStream(Connection& connection, LinkScheduler& send_scheduler, LinkScheduler& receive_scheduler);

  // `message` has a payload. Such messages arrive in order, but the connection's other messages can overtake them.
  void send_message(Message message);
  // Handles the kinds from kAnnouncement on. Returns the peer's message that `message` completes, if any. Fails with
  // kCorruption if the peer violates the protocol.
  Result<std::optional<Message>> handle_message(const RpcHeader& header, const Message& message);

  size_t get_unsent_bytes() const { return unsent_bytes_; }
  bool is_active() const { return send_flow_.is_active() || receive_flow_.is_active(); }
  // Call at kFlowTickInterval while is_active().
  void run_tick();

 private:
  struct IncomingMessage {
    std::string body;
    size_t payload_bytes;
    std::string payload;
  };

  void send_signal(RpcKind kind, size_t byte_count);
  void send_segment(size_t byte_count);
  bool handle_announcement(std::string body, size_t payload_bytes);
  bool handle_segment_request(size_t byte_count);
  std::optional<Message> append_segment(const Buffer& segment);

  Connection& connection_;
  std::deque<Buffer> unsent_payloads_;
  std::deque<size_t> unrequested_byte_counts_;  // Of the last payloads in unsent_payloads_.
  size_t unsent_bytes_ = 0;
  std::deque<IncomingMessage> incoming_messages_;
  LinkScheduler::Flow send_flow_;
  LinkScheduler::Flow receive_flow_;
};

}  // namespace hlfs
