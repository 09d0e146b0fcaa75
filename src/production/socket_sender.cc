#include "production/socket_sender.h"

#include <pthread.h>
#include <sys/socket.h>

#include <cerrno>

#include "common/event_counter.h"

namespace hlfs {

int send_available_bytes(int descriptor, std::string& bytes) {
  const ssize_t byte_count = send(descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (byte_count < 0) return errno == EAGAIN ? 0 : errno;
  bytes.erase(0, byte_count);
  return 0;
}

SocketSender::SocketSender(EventLoop& loop, double minimum_utilization)
    : loop_(loop), minimum_utilization_(minimum_utilization) {
  flush_hook_.callback = [this] { submit_batch(); };
}

void SocketSender::start_send(SocketSend send) {
  batch_.push_back(std::move(send));
  loop_.schedule_flush(flush_hook_);
}

void SocketSender::submit_batch() {
  count_event<"network.send_batch_offloaded">();
  if (!thread_) thread_.emplace().get_loop().post([] { pthread_setname_np(pthread_self(), "hlfs-send"); });
  thread_->get_loop().post([&loop = loop_, batch = std::exchange(batch_, {})]() mutable {
    for (SocketSend& send : batch) send.error_number = send_available_bytes(send.descriptor, send.bytes);
    // The owners move too, so that this thread never destroys one.
    loop.post([batch = std::move(batch)]() mutable {
      for (SocketSend& send : batch) send.owner->finish_send(std::move(send.bytes), send.error_number);
    });
  });
}

}  // namespace hlfs
