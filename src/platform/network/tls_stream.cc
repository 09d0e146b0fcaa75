#include "network/tls_stream.h"

#include <poll.h>

#include <cerrno>
#include <vector>

#include "common/event_counter.h"
#include "common/log.h"

namespace hlfs {
namespace {

// Small enough to stay in the L2 cache between the cipher and the system call.
constexpr size_t kTransferBytes = 256 << 10;
constexpr size_t kRecordBytes = 16 << 10;
// After this many full transfers, the other connections of the thread run.
constexpr int kTransfersPerFlush = 4;
// The loop polls before it runs completions, so with one job a busy stream would be read in every other iteration.
constexpr int kMaximumReadJobCount = 2;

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

void TlsStream::start(EventLoop& loop, EventLoop* handshake_loop, Duration handshake_timeout,
                      Result<FileDescriptor> socket) {
  if (is_closed_) return;
  loop_ = &loop;
  handshake_loop_ = handshake_loop;
  timer_.emplace(loop);
  if (!socket) return timer_->start(0s, [this, cause = socket.error()] { shared_from_this()->fail(cause); });
  timer_->start(handshake_timeout, [this] {
    count_event<"network.handshake_timed_out">();
    shared_from_this()->fail({ErrorCode::kUnreachable, "timeout during the handshake"});
  });
  replace_socket(std::move(*socket));
  watch_socket();
}

void TlsStream::attach(EventLoop& loop) {
  loop_ = &loop;
  watch_socket();
  timer_.emplace(loop).start(0s, [this] { shared_from_this()->handle_readable(); });
}

void TlsStream::send(Message message) {
  if (is_closed_) return;
  has_answered_.store(true, std::memory_order_relaxed);
  const size_t queued_bytes = get_queued_bytes() + kFrameHeaderBytes + message.get_size();
  queued_frames_.append(std::move(message));
  queued_bytes_.store(queued_bytes, std::memory_order_relaxed);
  if (is_established_ && !is_waiting_for_writable_) loop_->schedule_flush(flush_hook_);
}

void TlsStream::drop_payloads() {
  if (is_closed_ || has_jobs()) return;
  writer_.drop_payloads();
  queued_frames_.drop_payloads();
  update_queued_bytes();
}

void TlsStream::update_queued_bytes() {
  queued_bytes_.store(unsent_ciphertext_bytes_ + writer_.get_size() + queued_frames_.get_size(),
                      std::memory_order_relaxed);
}

void TlsStream::set_reading(bool is_reading) {
  is_reading_ = is_reading;
  if (watch_) watch_->set_interest(is_reading_, is_waiting_for_writable_);
}

void TlsStream::close() {
  if (std::exchange(is_closed_, true)) return;
  const bool may_write = watch_ && !is_handshake_step_running_;
  detach();
  if (has_jobs()) {
    count_event<"network.closed_during_job">();
    const auto close_socket = [this] {
      finish_transfers();
      return true;
    };
    socket_thread_->run_job(close_socket, [self = shared_from_this()](bool) {});
  } else if (may_write) {
    finish_transfers();
  } else {
    replace_socket({});
  }
}

void TlsStream::replace_socket(FileDescriptor socket) {
  const std::scoped_lock lock(socket_mutex_);
  socket_ = std::move(socket);
}

bool TlsStream::is_disconnected() const {
  const std::scoped_lock lock(socket_mutex_);
  pollfd descriptor{.fd = socket_.get_value(), .events = POLLRDHUP};
  return !socket_.is_open() || poll(&descriptor, 1, 0) > 0;
}

bool TlsStream::has_socket() const {
  const std::scoped_lock lock(socket_mutex_);
  return socket_.is_open();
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
  record_transfer();
  if (!is_established_) {
    const Result<std::string_view> input = receive_bytes(kRecordBytes);
    if (!input) return fail(input.error());
    if (!input->empty()) start_handshake_step(*input);
  } else if (should_read_in_job()) {
    read_job_count_ < kMaximumReadJobCount ? start_read_job() : set_reading(false);
  } else if (const Status status = read_messages(std::bind_front(&TlsStream::deliver_message, this)); !status) {
    fail(status.error());
  }
}

void TlsStream::handle_writable() {
  record_transfer();
  if (!is_established_) return start_handshake_step({});
  if (is_write_job_running_) return;
  // A read job never uses writer_.
  if (writer_.get_size() == 0) std::swap(writer_, queued_frames_);
  if (writer_.get_size() == 0 && !is_waiting_for_writable_) return;
  if (!should_write_in_job()) return finish_write(write_frames());
  count_event<"network.write_job_started">();
  is_write_job_running_ = true;
  set_waiting_for_writable(false);
  socket_thread_->run_job([this] { return write_frames(); },
                          [self = shared_from_this()](const Result<bool>& is_complete) {
                            self->is_write_job_running_ = false;
                            if (!self->is_closed_) self->finish_write(is_complete);
                          });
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
  has_sent_hello_ |= !session_.get_output().empty();
  const Result<bool> is_complete = write_frames();
  if (!is_complete) return fail(is_complete.error());
  set_waiting_for_writable(!*is_complete);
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
  if (!is_closed_ && !unprocessed_input_.empty()) handle_readable();
}

void TlsStream::start_read_job() {
  count_event<"network.read_job_started">();
  ++read_job_count_;
  using Outcome = std::pair<std::vector<Message>, Status>;
  const auto collect_messages = [this] {
    Outcome outcome;
    outcome.second = read_messages([&](Message message) {
      outcome.first.push_back(std::move(message));
      return true;
    });
    return outcome;
  };
  socket_thread_->run_job(collect_messages, [self = shared_from_this()](Outcome outcome) {
    --self->read_job_count_;
    self->set_reading(true);
    for (Message& message : outcome.first) self->deliver_message(std::move(message));
    if (!outcome.second) self->fail(outcome.second.error());
  });
}

// Returns whether the stream is still open.
bool TlsStream::deliver_message(Message message) {
  if (is_closed_) return false;
  has_answered_.store(false, std::memory_order_relaxed);
  handlers_.on_message(std::move(message));
  run_ready_coroutines();
  return !is_closed_;
}

void TlsStream::finish_write(const Result<bool>& is_complete) {
  if (!is_complete) return fail(is_complete.error());
  update_queued_bytes();
  set_waiting_for_writable(!*is_complete);
  if (*is_complete && queued_frames_.get_size() > 0) loop_->schedule_flush(flush_hook_);
}

void TlsStream::set_waiting_for_writable(bool is_waiting) {
  is_waiting_for_writable_ = is_waiting;
  watch_->set_interest(is_reading_, is_waiting_for_writable_);
}

// The result is empty if no byte is available, and valid until the thread's next call.
Result<std::string_view> TlsStream::receive_bytes(size_t maximum_bytes) {
  char* const buffer = get_receive_buffers().ciphertext.data();
  const ssize_t byte_count = recv(socket_.get_value(), buffer, maximum_bytes, 0);
  if (byte_count > 0) return std::string_view(buffer, byte_count);
  if (byte_count == 0) return make_error(ErrorCode::kInterrupted, "closed by the peer");
  if (errno == EAGAIN) return std::string_view();
  return make_error(ErrorCode::kInterrupted, "{}", std::generic_category().message(errno));
}

Status TlsStream::read_messages(const MessageConsumer& consumer) {
  HLFS_TRY(read_status_);
  const std::string earlier_input = std::exchange(unprocessed_input_, {});
  Result<std::string_view> input = earlier_input;
  if (earlier_input.empty()) input = receive_bytes(kTransferBytes);
  if (!input) return read_status_ = Failure(input.error());
  if (Status status = decode_messages(*input, consumer); !status) {
    count_event<"network.malformed_frame_received">();
    get_logger().warn("closing the connection with {}: {}", peer_address_, status.error().message);
    return read_status_ = std::move(status);
  }
  return {};
}

Status TlsStream::decode_messages(std::string_view input, const MessageConsumer& consumer) {
  auto& buffer = get_receive_buffers().plaintext;
  while (true) {
    HLFS_TRY_ASSIGN(const size_t byte_count, session_.decrypt(input, buffer));
    if (byte_count == 0) return {};
    for (std::string_view plaintext(buffer.data(), byte_count); !plaintext.empty();) {
      HLFS_TRY_ASSIGN(std::optional<Message> message, parser_.parse(plaintext));
      if (message && !consumer(std::move(*message))) return {};
    }
  }
}

Result<bool> TlsStream::write_frames() {
  std::string& output = session_.get_output();
  for (int transfer_count = 0; transfer_count < kTransfersPerFlush; ++transfer_count) {
    while (writer_.get_size() > 0 && output.size() < kTransferBytes / 2) {
      const std::string_view plaintext = writer_.get_next_bytes().substr(0, kTransferBytes);
      HLFS_TRY(session_.encrypt(plaintext));
      writer_.consume(plaintext.size());
    }
    if (output.empty()) break;
    const ssize_t byte_count = ::send(socket_.get_value(), output.data(), output.size(), MSG_NOSIGNAL);
    if (byte_count < 0 && errno != EAGAIN) return make_system_error(errno, "send");
    if (byte_count > 0) output.erase(0, byte_count);
    unsent_ciphertext_bytes_ = output.size();
    if (output.empty()) continue;
    count_event<"network.socket_full">();
    return false;
  }
  clear_and_shrink(output);
  return writer_.get_size() == 0;
}

void TlsStream::finish_transfers() {
  if (write_frames().value_or(false) && is_established_) {
    writer_ = std::move(queued_frames_);
    std::ignore = write_frames();
  }
  replace_socket({});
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
