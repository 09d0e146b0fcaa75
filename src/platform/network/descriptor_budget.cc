#include "network/descriptor_budget.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

#include "common/event_counter.h"
#include "common/log.h"

namespace hlfs {
namespace {

constexpr Duration kExhaustionReportDuration = 1min;
// A connection that waits for its first request or for a reply is not idle, unless it has waited for this long.
constexpr Duration kAnswerGracePeriod = 5s;

// An operator can change the limit of a running process.
size_t get_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// Listing /proc/self/fd would need a free descriptor.
size_t count_open_descriptors(size_t limit) {
  size_t open_count = 0;
  for (size_t descriptor = 0; descriptor < limit; ++descriptor) {
    if (fcntl(static_cast<int>(descriptor), F_GETFD) >= 0) ++open_count;
  }
  return open_count;
}

// Connections are closed in batches, so that the scan for the idlest ones takes constant time per connection.
size_t subtract_batch(size_t stream_count) { return stream_count * 31 / 32; }

}  // namespace

size_t DescriptorBudget::get_maximum_handshake_count() { return get_descriptor_limit() / 8 + 1; }

void DescriptorBudget::add_client_stream(const std::shared_ptr<TlsStream>& stream, EventLoop& stream_loop,
                                         int descriptor, size_t handshake_count) {
  const size_t limit = get_descriptor_limit();
  // Files may keep the high descriptors while new connections reuse the low ones of evicted connections.
  if (++unchecked_count_ > limit / 64 && is_exhausted()) close_excess_streams(limit, handshake_count);
  // The kernel assigns the lowest free descriptor, so all lower ones were in use.
  if (static_cast<size_t>(descriptor) >= limit / 4 * 3) {
    release_descriptors();
    release_descriptors();  // The first call may only compensate for `stream`.
  } else if (streams_.size() >= std::min(limit / 2, 2 * refreshed_count_)) {
    refresh_streams();
    const size_t remaining_count = subtract_batch(limit / 2);
    if (streams_.size() > remaining_count) close_idlest_streams(remaining_count);
  }
  streams_.push_back({.stream = stream, .loop = &stream_loop});
}

void DescriptorBudget::release_descriptors() {
  refresh_streams();
  close_idlest_streams(subtract_batch(std::min(streams_.size(), get_descriptor_limit() / 2)));
}

size_t DescriptorBudget::count_closing_streams() {
  std::erase_if(closing_streams_, [](const std::weak_ptr<TlsStream>& weak_stream) {
    const auto stream = weak_stream.lock();
    return !stream || !stream->has_socket();
  });
  return closing_streams_.size();
}

bool DescriptorBudget::is_exhausted() const {
  return exhaustion_time_ && loop_.get_time() - *exhaustion_time_ < kExhaustionReportDuration;
}

void DescriptorBudget::refresh_streams() {
  for (ClientStream& client : streams_) {
    if (const auto stream = client.stream.lock()) {
      client.idle_start_time = stream->get_last_transfer_time() + (stream->has_answered() ? 0s : kAnswerGracePeriod);
    }
  }
  std::erase_if(streams_, [](const ClientStream& client) { return client.stream.expired(); });
  refreshed_count_ = streams_.size();
}

void DescriptorBudget::close_excess_streams(size_t limit, size_t handshake_count) {
  unchecked_count_ = 0;
  const size_t allowed_count = limit / 4 * 3 + handshake_count + count_closing_streams();
  const size_t open_count = count_open_descriptors(limit);
  if (open_count <= allowed_count) return;
  refresh_streams();
  close_idlest_streams(streams_.size() - std::min(streams_.size(), open_count - allowed_count));
}

void DescriptorBudget::close_idlest_streams(size_t remaining_count) {
  if (!is_exhausted()) {
    get_logger().warn("RLIMIT_NOFILE={} is too low for {} client connections; closing the idlest ones",
                      get_descriptor_limit(), streams_.size());
  }
  exhaustion_time_ = loop_.get_time();
  std::ranges::nth_element(streams_, streams_.begin() + remaining_count, std::greater(),
                           &ClientStream::idle_start_time);
  for (; streams_.size() > remaining_count; streams_.pop_back()) {
    count_event<"network.client_connection_evicted">();
    closing_streams_.push_back(streams_.back().stream);
    streams_.back().loop->post([weak_stream = streams_.back().stream] {
      if (const auto stream = weak_stream.lock()) stream->fail({ErrorCode::kInterrupted, "too many open files"});
    });
  }
}

}  // namespace hlfs
