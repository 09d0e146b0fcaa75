#include "network/bulk_connection.h"

#include "common/event_counter.h"

namespace hlfs {
namespace {

// The I/O thread stops reading while the owner's thread is this far behind.
constexpr size_t kMaximumUndeliveredBytes = 32 << 20;
// An estimate of the memory that a posted message takes besides its content.
constexpr size_t kMessageOverheadBytes = 256;

// Passes the events of a stream from the I/O thread to the owner's thread.
struct EventRelay : std::enable_shared_from_this<EventRelay> {
  EventRelay(EventLoop& owner_loop, EventLoop& stream_loop, const std::shared_ptr<TlsStream>& relayed_stream)
      : loop(owner_loop), io_loop(stream_loop), stream(relayed_stream) {}

  void relay_established() {
    loop.post([self = shared_from_this()] {
      const auto current_handlers = self->handlers;
      if (current_handlers && current_handlers->on_established) current_handlers->on_established();
    });
  }

  void relay_message(Message message) {
    const size_t size = message.get_size() + kMessageOverheadBytes;
    if (undelivered_bytes.fetch_add(size) + size > kMaximumUndeliveredBytes) {
      count_event<"network.bulk_reading_paused">();
      stream.lock()->set_reading(false);
    }
    loop.post([self = shared_from_this(), message = std::move(message), size]() mutable {
      self->deliver_message(std::move(message), size);
    });
  }

  void relay_closed(Error cause) {
    loop.post([self = shared_from_this(), cause = std::move(cause)] {
      if (const auto current_handlers = self->handlers) current_handlers->on_closed(cause);
    });
  }

  void deliver_message(Message message, size_t size) {
    const auto current_handlers = handlers;
    if (!current_handlers) return;
    const size_t previous_bytes = undelivered_bytes.fetch_sub(size);
    if (previous_bytes > kMaximumUndeliveredBytes && previous_bytes - size <= kMaximumUndeliveredBytes) {
      io_loop.post([paused_stream = stream.lock()] { paused_stream->set_reading(true); });
    }
    current_handlers->on_message(std::move(message));
  }

  EventLoop& loop;
  EventLoop& io_loop;
  std::weak_ptr<TlsStream> stream;
  std::shared_ptr<Connection::Handlers> handlers;  // The owner's thread only. Null once the connection is destroyed.
  std::atomic<size_t> undelivered_bytes = 0;
  std::atomic<size_t> posted_bytes = 0;  // Sent, but not yet in the stream's queue.
};

class BulkConnection final : public Connection {
 public:
  BulkConnection(EventLoop& loop, EventLoop& io_loop, std::shared_ptr<TlsStream> stream)
      : stream_(std::move(stream)),
        relay_(std::make_shared<EventRelay>(loop, io_loop, stream_)),
        peer_role_(stream_->get_peer_role()) {
    stream_->set_handlers({
        .on_established = [relay = relay_] { relay->relay_established(); },
        .on_message = [relay = relay_](Message message) { relay->relay_message(std::move(message)); },
        .on_closed = [relay = relay_](Error cause) { relay->relay_closed(std::move(cause)); },
    });
  }
  ~BulkConnection() override {
    relay_->handlers.reset();
    relay_->io_loop.post([stream = std::move(stream_)] { stream->close(); });
  }

  void set_handlers(Handlers handlers) override { relay_->handlers = std::make_shared<Handlers>(std::move(handlers)); }
  void send(Message message) override {
    const size_t size = message.get_size();
    relay_->posted_bytes += size;
    relay_->io_loop.post([stream = stream_, relay = relay_, message = std::move(message), size]() mutable {
      stream->send(std::move(message));
      relay->posted_bytes -= size;
    });
  }
  size_t get_queued_bytes() const override { return relay_->posted_bytes + stream_->get_queued_bytes(); }
  void drop_payloads() override {
    relay_->io_loop.post([stream = stream_] { stream->drop_payloads(); });
  }
  uint64_t get_received_payload_bytes() const override { return stream_->get_received_payload_bytes(); }
  bool is_disconnected() const override { return stream_->is_disconnected(); }
  Role get_peer_role() const override { return peer_role_; }

 private:
  std::shared_ptr<TlsStream> stream_;
  std::shared_ptr<EventRelay> relay_;
  Role peer_role_;
};

}  // namespace

std::unique_ptr<Connection> make_bulk_connection(EventLoop& loop, EventLoop& io_loop, std::shared_ptr<TlsStream> stream,
                                                 Callback start_stream) {
  auto connection = std::make_unique<BulkConnection>(loop, io_loop, std::move(stream));
  io_loop.post(std::move(start_stream));
  return connection;
}

}  // namespace hlfs
