#include "production/tls_stream.h"

#include <spdlog/spdlog.h>

#include <cerrno>

#include "common/event_counter.h"

namespace hlfs {
namespace {

// Small enough to stay in the L2 cache between the cipher and the system call.
constexpr size_t kTransferBytes = 256 << 10;
constexpr size_t kRecordBytes = 16 << 10;
// After this many full transfers, the other connections of the thread run.
constexpr int kTransfersPerFlush = 4;

// All streams of a thread share these buffers, so that an idle connection has none.
struct ReceiveBuffers {
  std::array<char, kTransferBytes> ciphertext;
  std::array<char, kRecordBytes> plaintext;
};

ReceiveBuffers& get_receive_buffers() {
  thread_local const auto buffers = std::make_unique_for_overwrite<ReceiveBuffers>();
  return *buffers;
}

}  // namespace

TlsStream::TlsStream(const TlsContext& context, std::optional<Lane> lane, Address peer_address)
    : session_(context, lane),
      peer_address_(std::move(peer_address)),
      is_initiator_(lane.has_value()),
      is_waiting_for_writable_(is_initiator_) {
  flush_hook_.callback = [this] { shared_from_this()->handle_writable(); };
}

void TlsStream::start(EventLoop& loop, EventLoop* handshake_loop, Duration handshake_timeout) {
  loop_ = &loop;
  handshake_loop_ = handshake_loop;
  timer_.emplace(loop).start(handshake_timeout, [this] {
    count_event<"network.handshake_timed_out">();
    shared_from_this()->fail({ErrorCode::kUnreachable, "timeout during the handshake"});
  });
}

void TlsStream::set_socket(Result<FileDescriptor> socket) {
  if (is_closed_) return;
  if (!socket) return timer_->start(0s, [this, cause = socket.error()] { shared_from_this()->fail(cause); });
  socket_ = std::move(*socket);
  watch_socket();
}

void TlsStream::attach(EventLoop& loop) {
  loop_ = &loop;
  watch_socket();
  timer_.emplace(loop).start(0s, [this] { shared_from_this()->handle_readable(); });
}

void TlsStream::send(Message message) {
  if (is_closed_) return;
  writer_.append(std::move(message));
  queued_bytes_.store(writer_.get_size(), std::memory_order_relaxed);
  if (is_established_ && !is_waiting_for_writable_) loop_->schedule_flush(flush_hook_);
}

void TlsStream::set_reading(bool is_reading) {
  is_reading_ = is_reading;
  if (watch_) watch_->set_interest(is_reading_, is_waiting_for_writable_);
}

void TlsStream::close() {
  if (watch_ && !is_handshake_step_running_) std::ignore = flush();
  is_closed_ = true;
  detach();
  if (!is_send_running_) socket_ = {};
}

void TlsStream::watch_socket() {
  watch_ = loop_->watch_descriptor(
      socket_.get_value(), [this] { shared_from_this()->handle_readable(); },
      [this] { shared_from_this()->handle_writable(); });
  watch_->set_interest(is_reading_, is_waiting_for_writable_);
}

void TlsStream::detach() {
  flush_hook_.unlink();
  timer_.reset();
  watch_.reset();
  loop_ = nullptr;
}

void TlsStream::handle_readable() {
  if (!unprocessed_input_.empty()) return handle_input(std::exchange(unprocessed_input_, {}));
  auto& buffer = get_receive_buffers().ciphertext;
  const ssize_t byte_count =
      recv(socket_.get_value(), buffer.data(), is_established_ ? buffer.size() : kRecordBytes, 0);
  if (byte_count > 0) return handle_input({buffer.data(), static_cast<size_t>(byte_count)});
  if (byte_count == 0) return fail({ErrorCode::kInterrupted, "closed by the peer"});
  if (errno != EAGAIN) fail({ErrorCode::kInterrupted, std::generic_category().message(errno)});
}

void TlsStream::handle_writable() {
  if (!is_established_) return start_handshake_step({});
  if (is_send_running_) return;
  const bool is_offloaded = sender_ != nullptr && !is_waiting_for_writable_ && sender_->is_recommended();
  if (const Status status = is_offloaded ? start_offloaded_send() : flush(); !status) fail(status.error());
}

void TlsStream::handle_input(std::string_view input) {
  if (!is_established_) return start_handshake_step(input);
  if (const Status status = receive_messages(input); !status) {
    count_event<"network.malformed_frame_received">();
    spdlog::warn("closing the connection with {}: {}", peer_address_, status.error().message);
    fail(status.error());
  }
}

void TlsStream::start_handshake_step(std::string_view input) {
  unprocessed_input_ = input;
  if (handshake_loop_ == nullptr) return finish_handshake_step(run_handshake_step());
  is_handshake_step_running_ = true;
  watch_->set_interest(false, false);
  handshake_loop_->post([weak_self = weak_from_this(), loop = loop_] {
    if (const auto self = weak_self.lock()) {
      loop->post([self, result = self->run_handshake_step()] { self->finish_handshake_step(result); });
    }
  });
}

Result<bool> TlsStream::run_handshake_step() {
  std::string_view input = unprocessed_input_;
  Result<bool> is_authenticated = session_.continue_handshake(input);
  unprocessed_input_ = std::string(input);
  return is_authenticated;
}

void TlsStream::finish_handshake_step(const Result<bool>& is_authenticated) {
  is_handshake_step_running_ = false;
  if (is_closed_) return;
  if (!is_authenticated) {
    count_event<"network.handshake_failed">();
    return fail(is_authenticated.error());
  }
  if (const Status status = flush(); !status) return fail(status.error());
  if (!*is_authenticated) return;
  is_established_ = true;
  const Callback on_established = std::exchange(handlers_.on_established, {});
  if (!is_initiator_) {
    detach();
    return on_established();
  }
  timer_->cancel();
  loop_->schedule_flush(flush_hook_);
  if (on_established) on_established();
  handle_input(std::exchange(unprocessed_input_, {}));
}

Status TlsStream::receive_messages(std::string_view input) {
  auto& buffer = get_receive_buffers().plaintext;
  while (!is_closed_) {
    HLFS_TRY_ASSIGN(const size_t byte_count, session_.decrypt(input, buffer));
    if (byte_count == 0) break;
    for (std::string_view plaintext(buffer.data(), byte_count); !plaintext.empty() && !is_closed_;) {
      HLFS_TRY_ASSIGN(std::optional<Message> message, parser_.parse(plaintext));
      if (!message) break;
      handlers_.on_message(std::move(*message));
      run_ready_coroutines();
    }
  }
  return {};
}

Status TlsStream::encrypt_queued_bytes() {
  while (is_established_ && writer_.get_size() > 0 && session_.get_output().size() < kTransferBytes / 2) {
    const std::string_view plaintext = writer_.get_next_bytes().substr(0, kTransferBytes);
    HLFS_TRY(session_.encrypt(plaintext));
    writer_.consume(plaintext.size());
  }
  queued_bytes_.store(writer_.get_size(), std::memory_order_relaxed);
  return {};
}

Status TlsStream::flush() {
  std::string& output = session_.get_output();
  for (int transfer_count = 0; transfer_count < kTransfersPerFlush; ++transfer_count) {
    HLFS_TRY(encrypt_queued_bytes());
    if (output.empty() || is_send_running_) break;
    if (const int error_number = send_available_bytes(socket_.get_value(), output)) {
      return make_system_error(error_number, "send");
    }
    if (!output.empty()) break;
  }
  set_waiting_for_writable(!output.empty() || (is_established_ && writer_.get_size() > 0));
  if (!is_waiting_for_writable_) clear_and_shrink(output);
  return {};
}

Status TlsStream::start_offloaded_send() {
  HLFS_TRY(encrypt_queued_bytes());
  if (session_.get_output().empty()) return {};
  is_send_running_ = true;
  sender_->start_send({shared_from_this(), socket_.get_value(), std::exchange(session_.get_output(), {})});
  return {};
}

void TlsStream::finish_send(std::string unsent_bytes, int error_number) {
  is_send_running_ = false;
  const bool is_socket_full = !unsent_bytes.empty();
  std::string& output = session_.get_output();
  output = std::move(unsent_bytes.append(output));
  if (is_closed_) {
    send_available_bytes(socket_.get_value(), output);
    socket_ = {};
  } else if (error_number != 0) {
    fail(make_system_error(error_number, "send").value());
  } else if (is_socket_full) {
    count_event<"network.offloaded_send_incomplete">();
    set_waiting_for_writable(true);
  } else if (!output.empty() || writer_.get_size() > 0) {
    loop_->schedule_flush(flush_hook_);
  } else {
    clear_and_shrink(output);
  }
}

void TlsStream::set_waiting_for_writable(bool is_waiting) {
  is_waiting_for_writable_ = is_waiting;
  watch_->set_interest(is_reading_, is_waiting_for_writable_);
}

void TlsStream::fail(Error cause) {
  if (is_closed_) return;
  close();
  const bool is_rejected = cause.code == ErrorCode::kUnauthenticated || cause.code == ErrorCode::kUnknownVersion;
  if (!is_established_ && !is_rejected) cause.code = ErrorCode::kUnreachable;
  cause.message =
      fmt::format("{} {}: {}", is_established_ ? "connection with" : "cannot connect to", peer_address_, cause.message);
  std::exchange(handlers_.on_closed, {})(std::move(cause));
}

}  // namespace hlfs
