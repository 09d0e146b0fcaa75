#include "disk/background_pacer.h"

#include <gtest/gtest.h>

#include <future>
#include <optional>

#include "disk/chunk_scheduler.h"

namespace hlfs {
namespace {

TEST(BackgroundPacerTest, BackgroundGetsAFifthOfTheBytesBesideContinuousClientChunks) {
  BackgroundPacer pacer;
  size_t background_bytes = 0;
  for (int index = 0; index < 400; ++index) {
    pacer.record_client_chunk(WritePacer::kSmallChunkBytes);
    while (pacer.can_start_chunk(/*has_client_chunks=*/true, /*has_recent_mutations=*/false)) {
      background_bytes += pacer.start_chunk(/*has_client_chunks=*/true, /*has_recent_mutations=*/false);
      pacer.finish_chunk();
    }
  }
  EXPECT_EQ(background_bytes, 100 * WritePacer::kSmallChunkBytes);
}

TEST(BackgroundPacerTest, LongQueueLimitsTheWindowOnlyBesideMutations) {
  const auto measure_window = [](Duration latency, bool has_recent_mutations) {
    BackgroundPacer pacer;
    for (int index = 0; index < 100; ++index) pacer.record_latency(index < 50 ? 100us : latency);
    size_t window = 0;
    for (; pacer.can_start_chunk(/*has_client_chunks=*/false, has_recent_mutations); ++window) {
      pacer.start_chunk(/*has_client_chunks=*/false, has_recent_mutations);
    }
    return window;
  };
  EXPECT_EQ(measure_window(1ms, true), BackgroundPacer::kMaximumWindow);
  EXPECT_EQ(measure_window(10ms, true), 1);
  EXPECT_EQ(measure_window(10ms, false), BackgroundPacer::kMaximumWindow);
}

TEST(ChunkSchedulerTest, ClientChunkDelaysABackgroundChunkButNotConversely) {
  ChunkScheduler scheduler(/*has_log=*/true);
  std::optional<ChunkScheduler::Slot> client_slot;
  {
    const ChunkScheduler::Slot background_slot(scheduler, /*is_background=*/true);
    client_slot.emplace(scheduler);
  }
  const auto background_chunk =
      std::async(std::launch::async, [&] { const ChunkScheduler::Slot slot(scheduler, /*is_background=*/true); });
  EXPECT_EQ(background_chunk.wait_for(50ms), std::future_status::timeout);
  client_slot.reset();
  background_chunk.wait();
}

}  // namespace
}  // namespace hlfs
