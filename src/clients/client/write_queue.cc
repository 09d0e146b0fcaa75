#include "client/write_queue.h"

#include <algorithm>

#include "client/types.h"
#include "common/check.h"

namespace hlfs {
namespace {

using State = PendingWrite::State;

// A write that grows beyond this size reserves a whole block, to be copied only once more.
constexpr size_t kStreamingBytes = 256 << 10;

void seal_write(PendingWrite& write) {
  if (write.state != State::kOpen) return;
  write.state = State::kSealed;
  if (!write.merged_data.empty()) write.data = Buffer(std::exchange(write.merged_data, {}));
}

void merge_data(PendingWrite& write, size_t position, std::string_view data) {
  if (position + data.size() > kStreamingBytes) {
    write.merged_data.reserve(kTransferBlockBytes - write.offset.value_or(0) % kTransferBlockBytes);
  }
  write.merged_data.append(std::exchange(write.data, {}).get_view());
  write.merged_data.replace(position, data.size(), data);
}

bool can_merge_at(const PendingWrite& write, uint64_t offset, bool has_mask) {
  if (has_mask == write.properties.byte_mask.empty()) return false;
  const uint64_t end = *write.offset + write.get_size();
  return has_mask ? offset == end && write.get_size() % 8 == 0 : offset >= *write.offset && offset <= end;
}

bool may_overlap(const PendingWrite& left, const PendingWrite& right) {
  if (!left.offset || !right.offset) return true;
  return *left.offset < *right.offset + right.get_size() && *right.offset < *left.offset + left.get_size();
}

}  // namespace

// Seals each open write that must precede the new data and cannot take it.
PendingWrite* WriteQueue::find_merge_target(std::optional<uint64_t> offset, size_t length, bool has_mask) {
  for (PendingWrite& write : writes_) {
    if (write.state != State::kOpen) continue;
    if (offset && write.offset) {
      if (*offset / kTransferBlockBytes != *write.offset / kTransferBlockBytes) continue;
      if (can_merge_at(write, *offset, has_mask)) return &write;
    } else if (!offset && !write.offset && write.get_size() + length <= kTransferBlockBytes) {
      return &write;
    }
    seal_write(write);
  }
  return nullptr;
}

size_t WriteQueue::add_write(std::optional<uint64_t> offset, const Buffer& data, const WriteProperties& properties) {
  const Buffer piece = data.get_slice(0, kTransferBlockBytes - offset.value_or(0) % kTransferBlockBytes);
  const bool has_mask = !properties.byte_mask.empty();
  HLFS_CHECK(!has_mask || (offset && piece.size() == data.size()), "a write with a byte mask exceeds its block");
  PendingWrite* write = find_merge_target(offset, piece.size(), has_mask);
  if (write == nullptr) {
    write = &writes_.emplace_back(PendingWrite{.sequence = ++last_sequence_, .offset = offset, .data = piece});
    write->properties.fence = properties.fence;
  } else {
    byte_count_ -= write->get_size();
    merge_data(*write, offset ? *offset - *write->offset : write->get_size(), piece.get_view());
  }
  byte_count_ += write->get_size();
  write->properties.requires_lock |= properties.requires_lock;
  write->properties.privilege_removal = std::max(write->properties.privilege_removal, properties.privilege_removal);
  write->properties.time = properties.time;
  write->properties.is_retained |= properties.is_retained;
  if (properties.fence.buffer_time < write->properties.fence.buffer_time) write->properties.fence = properties.fence;
  write->properties.byte_mask += properties.byte_mask;
  if ((write->offset.value_or(0) + write->get_size()) % kTransferBlockBytes == 0) seal_write(*write);
  return piece.size();
}

void WriteQueue::seal_writes() {
  for (PendingWrite& write : writes_) seal_write(write);
}

std::vector<const PendingWrite*> WriteQueue::take_sendable_writes(uint64_t file_size) {
  std::vector<const PendingWrite*> sendable_writes;
  for (auto write = writes_.begin(); write != writes_.end(); ++write) {
    if (write->state != State::kSealed) continue;
    if (std::any_of(writes_.begin(), write, [&](const auto& earlier) { return may_overlap(earlier, *write); }))
      continue;
    write->state = State::kSent;
    write->file_size_at_send = file_size;
    sendable_writes.push_back(&*write);
  }
  return sendable_writes;
}

void WriteQueue::replace_fence(uint64_t sequence, const WriteFence& fence) {
  std::ranges::find(writes_, sequence, &PendingWrite::sequence)->properties.fence = fence;
}

void WriteQueue::remove_write(uint64_t sequence) {
  const auto write = std::ranges::find(writes_, sequence, &PendingWrite::sequence);
  byte_count_ -= write->get_size();
  writes_.erase(write);
}

const PendingWrite* WriteQueue::find_predecessor(const PendingWrite& write, uint64_t file_size) const {
  if (write.properties.byte_mask.empty()) {
    const auto found = std::ranges::find(writes_, write.sequence, &PendingWrite::sequence);
    return found == writes_.begin() ? nullptr : &*std::prev(found);
  }
  const PendingWrite* predecessor = nullptr;
  uint64_t highest_end = file_size;
  for (const PendingWrite& other : writes_) {
    if (other.sequence >= write.sequence || !other.offset) continue;
    const uint64_t end = *other.offset + other.get_size();
    if (end <= highest_end || end > write.offset) continue;
    predecessor = &other;
    highest_end = end;
  }
  return predecessor;
}

uint64_t WriteQueue::compute_final_size(uint64_t size) const {
  for (const PendingWrite& write : writes_) {
    const uint64_t append_offset = write.file_size_at_send.value_or(size);
    size = std::max(size, write.offset.value_or(append_offset) + write.get_size());
  }
  return size;
}

}  // namespace hlfs
