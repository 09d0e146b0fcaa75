// Frames over TLS over one socket. Internal to TlsNetwork.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "production/event_loop.h"
#include "production/frame.h"
#include "production/socket_sender.h"
#include "production/tcp_socket.h"
#include "production/tls_session.h"

namespace hlfs {

// Used by one thread at a time: that of the loop to which it is attached.
class TlsStream final : public SocketSend::Owner, public std::enable_shared_from_this<TlsStream> {
 public:
  // The initiator passes its lane, and the acceptor nullopt.
  TlsStream(const TlsContext& context, std::optional<Lane> lane, Address peer_address);

  // An accepted stream detaches itself before it calls on_established, so that it can move to the thread of its lane.
  void set_handlers(Connection::Handlers handlers) { handlers_ = std::move(handlers); }
  // The cryptography of the handshake runs on `handshake_loop`, or on `loop` if that is null.
  void start(EventLoop& loop, EventLoop* handshake_loop, Duration handshake_timeout);
  // Follows start(). A failure is reported from the loop.
  void set_socket(Result<FileDescriptor> socket);
  // Resumes an accepted stream after on_established.
  void attach(EventLoop& loop);

  // `sender` belongs to the stream's loop, and outlives close().
  void set_sender(SocketSender& sender) { sender_ = &sender; }

  void send(Message message);
  void set_reading(bool is_reading);
  // Sends what the socket accepts at once, and calls no handler afterwards. Must precede the destructor.
  void close();

  // Thread-safe.
  size_t get_queued_bytes() const { return queued_bytes_.load(std::memory_order_relaxed); }
  Role get_peer_role() const { return session_.get_peer_role(); }
  Lane get_lane() const { return session_.get_lane(); }

 private:
  void watch_socket();
  void detach();
  void handle_readable();
  void handle_writable();
  void handle_input(std::string_view input);
  void start_handshake_step(std::string_view input);
  Result<bool> run_handshake_step();
  void finish_handshake_step(const Result<bool>& is_authenticated);
  Status receive_messages(std::string_view input);
  Status encrypt_queued_bytes();
  Status flush();
  Status start_offloaded_send();
  void finish_send(std::string unsent_bytes, int error_number) override;
  void set_waiting_for_writable(bool is_waiting);
  void fail(Error cause);

  TlsSession session_;
  Address peer_address_;
  bool is_initiator_;
  bool is_established_ = false;
  bool is_handshake_step_running_ = false;  // The handshake thread owns session_ and unprocessed_input_.
  bool is_send_running_ = false;            // The send thread writes to socket_, which must stay open.
  bool is_closed_ = false;
  bool is_reading_ = true;
  bool is_waiting_for_writable_;
  FrameParser parser_;
  FrameWriter writer_;
  std::atomic<size_t> queued_bytes_ = 0;
  std::string unprocessed_input_;  // For a handshake step, or left over from the last one.
  Connection::Handlers handlers_;
  FileDescriptor socket_;

  EventLoop* loop_ = nullptr;
  EventLoop* handshake_loop_ = nullptr;
  SocketSender* sender_ = nullptr;
  std::unique_ptr<DescriptorWatch> watch_;
  std::optional<Timer> timer_;
  FlushHook flush_hook_;
};

}  // namespace hlfs
