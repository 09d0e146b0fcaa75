// Frames over TLS over one socket. Internal to TlsNetwork.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "event_loop/event_loop.h"
#include "network/frame.h"
#include "network/socket_thread.h"
#include "network/tcp_socket.h"
#include "network/tls_session.h"

namespace hlfs {

// Used by one thread at a time: that of the loop to which it is attached.
class TlsStream : public std::enable_shared_from_this<TlsStream> {
 public:
  // The initiator passes its lane, and the acceptor nullopt.
  TlsStream(const TlsContext& context, std::optional<Lane> lane, Address peer_address);

  // An accepted stream detaches itself before it calls on_established, so that it can move to the thread of its lane.
  void set_handlers(Connection::Handlers handlers) { handlers_ = std::move(handlers); }
  // The cryptography of the handshake runs on `handshake_loop`, or on `loop` if that is null. An error in `socket` is
  // reported from the loop. Does nothing after close().
  void start(EventLoop& loop, EventLoop* handshake_loop, Duration handshake_timeout, Result<FileDescriptor> socket);
  // Resumes an accepted stream after on_established.
  void attach(EventLoop& loop);

  // `thread` belongs to the stream's loop, and outlives close().
  void set_socket_thread(SocketThread& thread) { socket_thread_ = &thread; }

  void send(Message message);
  void drop_payloads();
  void set_reading(bool is_reading);
  // Sends what the socket accepts at once, and calls no handler afterwards. Must precede the destructor.
  void close();
  // Closes the stream and calls on_closed, unless it is closed already.
  void fail(Error cause);
  // During the handshake of an accepted stream: whether the peer's first message is incomplete, or not yet read.
  bool is_awaiting_hello() const { return !has_sent_hello_ && !is_handshake_step_running_; }

  // Thread-safe.
  size_t get_queued_bytes() const { return queued_bytes_.load(std::memory_order_relaxed); }
  Instant get_last_transfer_time() const { return last_transfer_time_.load(std::memory_order_relaxed); }
  // Whether a message was sent after the last received one.
  bool has_answered() const { return has_answered_.load(std::memory_order_relaxed); }
  uint64_t get_received_payload_bytes() const { return parser_.get_total_payload_bytes(); }
  Role get_peer_role() const { return session_.get_peer_role(); }
  Lane get_lane() const { return session_.get_lane(); }
  bool is_disconnected() const;
  bool has_socket() const;

 private:
  // Returns false to end the reading.
  using MessageConsumer = std::function<bool(Message)>;

  void watch_socket();
  void record_transfer() { last_transfer_time_.store(loop_->get_time(), std::memory_order_relaxed); }
  void detach();
  void handle_readable();
  void handle_writable();
  void start_handshake_step(std::string_view input);
  Result<bool> run_handshake_step();
  void finish_handshake_step(const Result<bool>& is_authenticated);
  bool has_jobs() const { return is_write_job_running_ || read_job_count_ > 0; }
  bool should_read_in_job() const { return has_jobs() || (socket_thread_ != nullptr && socket_thread_->should_read()); }
  bool should_write_in_job() const {
    return has_jobs() || (socket_thread_ != nullptr && socket_thread_->should_write());
  }
  void start_read_job();
  bool deliver_message(Message message);
  void finish_write(const Result<bool>& is_complete);
  void update_queued_bytes();
  void set_waiting_for_writable(bool is_waiting);

  // These use only the members of the transfer state, and so may run in a job.
  Result<std::string_view> receive_bytes(size_t maximum_bytes);
  Status read_messages(const MessageConsumer& consumer);
  Status decode_messages(std::string_view input, const MessageConsumer& consumer);
  // Returns false if bytes remain to be sent.
  Result<bool> write_frames();
  // Sends what the socket accepts at once, and closes it.
  void finish_transfers();
  void replace_socket(FileDescriptor socket);

  // The transfer state. It belongs to the handshake thread during a handshake step, and to the socket thread while
  // has_jobs() holds.
  TlsSession session_;
  FileDescriptor socket_;
  std::string unprocessed_input_;  // For a handshake step, or left over from the last one.
  FrameParser parser_;
  Status read_status_;  // After a failure, nothing more is read.
  FrameWriter writer_;
  size_t unsent_ciphertext_bytes_ = 0;

  mutable std::mutex socket_mutex_;  // Orders is_disconnected(), has_socket() and the assignments of socket_.
  const Address peer_address_;
  const bool is_initiator_;
  bool is_established_ = false;
  bool is_handshake_step_running_ = false;
  bool has_sent_hello_ = false;
  bool is_write_job_running_ = false;
  int read_job_count_ = 0;
  bool is_closed_ = false;
  bool is_reading_ = true;
  bool is_waiting_for_writable_;
  FrameWriter queued_frames_;  // They follow those of writer_. After close(), a part of the transfer state.
  std::atomic<size_t> queued_bytes_ = 0;
  std::atomic<Instant> last_transfer_time_;
  std::atomic<bool> has_answered_ = false;
  Connection::Handlers handlers_;

  EventLoop* loop_ = nullptr;
  EventLoop* handshake_loop_ = nullptr;
  SocketThread* socket_thread_ = nullptr;
  std::unique_ptr<DescriptorWatch> watch_;
  std::optional<Timer> timer_;
  FlushHook flush_hook_;
};

}  // namespace hlfs
