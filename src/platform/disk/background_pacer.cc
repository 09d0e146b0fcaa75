#include "disk/background_pacer.h"

#include <algorithm>

#include "disk/write_pacer.h"

namespace hlfs {
namespace {

constexpr size_t kChunkBytes = 512 << 10;
constexpr size_t kClientBytesPerReservedByte = 4;
constexpr Duration kTargetLatency = 3ms;
constexpr double kWindowStep = 0.125;

}  // namespace

bool BackgroundPacer::can_start_chunk(bool has_client_chunks, bool has_recent_mutations) const {
  if (has_client_chunks) return running_count_ == 0 && reserved_bytes_ >= kChunkBytes;
  return running_count_ < (has_recent_mutations ? static_cast<size_t>(window_) : kMaximumWindow);
}

size_t BackgroundPacer::start_chunk(bool has_client_chunks, bool has_recent_mutations) {
  ++running_count_;
  const size_t chunk_bytes = has_client_chunks || has_recent_mutations ? kChunkBytes : WritePacer::kLargeChunkBytes;
  reserved_bytes_ -= std::min(reserved_bytes_, chunk_bytes);
  return chunk_bytes;
}

void BackgroundPacer::record_latency(Duration latency) {
  window_ = std::clamp<double>(window_ + (latency > kTargetLatency ? -kWindowStep : kWindowStep), 1, kMaximumWindow);
}

void BackgroundPacer::record_client_chunk(size_t chunk_bytes) {
  reserved_bytes_ = std::min(reserved_bytes_ + chunk_bytes / kClientBytesPerReservedByte, 2 * kChunkBytes);
}

}  // namespace hlfs
