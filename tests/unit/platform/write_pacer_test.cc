#include "disk/write_pacer.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <optional>
#include <random>
#include <vector>

#include "common/time.h"

namespace hlfs {
namespace {

struct DeviceUsage {
  double utilization = 0;
  double mean_queue_length = 0;  // In small chunks, as an arriving chunk finds it.
};

// Models servers that always have chunks to write on one first-in first-out device, whose service time varies by 50%.
// `service_time` and `mutations_per_chunk` are those of a small chunk. Returns the usage of the second half of the run.
DeviceUsage simulate_device(size_t server_count, Duration service_time, Duration completion_delay,
                            uint64_t mutations_per_chunk) {
  constexpr int kChunkCount = 30000;
  struct Server {
    WritePacer pacer;
    size_t active_count = 0;
  };
  struct Event {
    Server* server;
    size_t chunk_bytes;
    std::optional<Duration> latency;  // Set for a completion, and absent for a submission.
  };
  std::multimap<Duration, Event> events;
  const auto fill_window = [&](Server& server, Duration now) {
    for (; server.active_count < server.pacer.get_window(); ++server.active_count) {
      events.emplace(now + server.pacer.get_delay(), Event{&server, server.pacer.get_chunk_bytes(), {}});
    }
  };
  std::vector<Server> servers(server_count);
  for (Server& server : servers) fill_window(server, 0s);
  std::minstd_rand random(1);
  Duration idle_time = 0s;
  Duration start_time = 0s;
  Duration total_queue_time = 0s;
  Duration busy_time = 0s;
  for (int chunk_count = 0; chunk_count < 2 * kChunkCount;) {
    const auto [now, event] = *events.begin();
    events.erase(events.begin());
    const int scale = static_cast<int>(event.chunk_bytes / WritePacer::kSmallChunkBytes);
    if (event.latency) {
      event.server->pacer.record_chunk(event.chunk_bytes, *event.latency, scale * mutations_per_chunk);
      --event.server->active_count;
      fill_window(*event.server, now);
      continue;
    }
    if (chunk_count >= kChunkCount) {
      total_queue_time += std::max(idle_time, now) - now;
      busy_time += scale * service_time;
    }
    idle_time = std::max(idle_time, now) + scale * service_time * static_cast<int>(75 + random() % 51) / 100;
    events.emplace(idle_time + completion_delay,
                   Event{event.server, event.chunk_bytes, idle_time + completion_delay - now});
    if (++chunk_count == kChunkCount) start_time = idle_time;
  }
  return {to_seconds(busy_time) / to_seconds(idle_time - start_time),
          to_seconds(total_queue_time) / to_seconds(service_time) / kChunkCount};
}

TEST(WritePacerTest, OneServerKeepsAFastOrASlowDeviceBusy) {
  EXPECT_GT(simulate_device(1, 100us, 50us, 0).utilization, 0.95);
  EXPECT_GT(simulate_device(1, 100us, 50us, 100).utilization, 0.95);
  EXPECT_GT(simulate_device(1, 4ms, 0ms, 0).utilization, 0.95);
  EXPECT_GT(simulate_device(1, 500us, 1ms, 0).utilization, 0.95);
}

TEST(WritePacerTest, ServersThatShareADeviceShortenItsQueueForMutations) {
  const DeviceUsage without_mutations = simulate_device(12, 350us, 100us, 0);
  const DeviceUsage with_mutations = simulate_device(12, 350us, 100us, 1);
  EXPECT_GT(without_mutations.utilization, 0.95);
  EXPECT_GT(with_mutations.utilization, 0.95);
  EXPECT_LT(with_mutations.mean_queue_length, 8);  // 47 with the maximum window.
  EXPECT_LT(2 * with_mutations.mean_queue_length, without_mutations.mean_queue_length);
}

TEST(WritePacerTest, ChunksAreLargeOnlyWithoutMutationsAndBelowTheTargetLatency) {
  WritePacer pacer;
  const auto settle_chunk_bytes = [&](Duration latency, uint64_t mutation_count) {
    for (int sample = 0; sample < 200; ++sample) pacer.record_chunk(pacer.get_chunk_bytes(), latency, mutation_count);
    return pacer.get_chunk_bytes();
  };
  EXPECT_EQ(pacer.get_window(), 1);
  EXPECT_EQ(pacer.get_chunk_bytes(), WritePacer::kSmallChunkBytes);
  EXPECT_EQ(settle_chunk_bytes(100us, 0), WritePacer::kLargeChunkBytes);
  EXPECT_EQ(settle_chunk_bytes(50ms, 0), WritePacer::kSmallChunkBytes);
  EXPECT_EQ(settle_chunk_bytes(100us, 4), WritePacer::kSmallChunkBytes);
}

TEST(WritePacerTest, AWriterThatIsNotPacedCausesABoundedDelay) {
  WritePacer pacer;
  for (int sample = 0; sample < 200; ++sample) pacer.record_chunk(WritePacer::kSmallChunkBytes, 1s, 1000);
  EXPECT_EQ(pacer.get_window(), 1);
  EXPECT_GT(pacer.get_delay(), 1ms);
  EXPECT_LT(pacer.get_delay(), 10ms);
  for (int sample = 0; sample < 200; ++sample) pacer.record_chunk(WritePacer::kSmallChunkBytes, 100us, 1000);
  EXPECT_EQ(pacer.get_window(), WritePacer::kMaximumWindow);
  EXPECT_EQ(pacer.get_delay(), 0s);
}

}  // namespace
}  // namespace hlfs
