#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>
#include <vector>

#include "common/check.h"
#include "common/time.h"

namespace hlfs {

// Values ordered by deadline, and by insertion among equal deadlines. A binary heap that removes any value in
// logarithmic time and allocates only when it grows.
template <class T>
class TimerQueue {
 public:
  // Never 0, and distinct from the ids of removed values.
  using Id = uint64_t;

  Id insert(Instant deadline, T value) {
    if (free_slots_.empty()) {
      HLFS_CHECK(slots_.size() < kMaximumSlotCount);
      free_slots_.push_back(slots_.size());
      slots_.emplace_back();
    }
    const uint32_t slot_index = free_slots_.back();
    free_slots_.pop_back();
    slots_[slot_index].value = std::move(value);
    heap_.emplace_back();
    restore_order(heap_.size() - 1, {deadline, next_sequence_++, slot_index});
    return make_id(slot_index);
  }

  // Accepts any integer as `id`.
  bool contains(Id id) const {
    const uint32_t slot_index = get_slot_index(id);
    return slot_index < slots_.size() && slots_[slot_index].heap_index != kUnused && make_id(slot_index) == id;
  }
  // Requires contains(id).
  const T& get_value(Id id) const { return slots_[get_slot_index(id)].value; }

  // Requires contains(id).
  T remove(Id id) {
    Slot& slot = slots_[get_slot_index(id)];
    const Node last = heap_.back();
    heap_.pop_back();
    if (slot.heap_index < heap_.size()) restore_order(slot.heap_index, last);
    slot.heap_index = kUnused;
    slot.generation = slot.generation % kMaximumGeneration + 1;
    free_slots_.push_back(get_slot_index(id));
    return std::exchange(slot.value, {});
  }

  // Requires contains(id).
  void set_deadline(Id id, Instant deadline) {
    restore_order(slots_[get_slot_index(id)].heap_index, {deadline, next_sequence_++, get_slot_index(id)});
  }

  size_t size() const { return heap_.size(); }
  bool empty() const { return heap_.empty(); }
  // Returns Instant::max() if the queue is empty.
  Instant get_first_deadline() const { return empty() ? Instant::max() : heap_.front().deadline; }
  Id get_first_id() const { return make_id(heap_.front().slot_index); }

 private:
  static constexpr uint64_t kMaximumSlotCount = 1 << 24;
  static constexpr uint64_t kMaximumGeneration = UINT64_MAX / kMaximumSlotCount;
  static constexpr uint32_t kUnused = UINT32_MAX;

  struct Node {
    Instant deadline;
    uint64_t sequence;
    uint32_t slot_index;

    bool operator<(const Node& other) const {
      return deadline != other.deadline ? deadline < other.deadline : sequence < other.sequence;
    }
  };
  struct Slot {
    T value;
    uint32_t heap_index = kUnused;
    uint64_t generation = 1;
  };

  static uint32_t get_slot_index(Id id) { return id % kMaximumSlotCount; }
  Id make_id(uint32_t slot_index) const { return slots_[slot_index].generation * kMaximumSlotCount + slot_index; }

  void store_node(size_t index, const Node& node) {
    heap_[index] = node;
    slots_[node.slot_index].heap_index = index;
  }

  // Replaces the node at `index` with `node`, and sifts it up or down.
  void restore_order(size_t index, Node node) {
    for (; index > 0 && node < heap_[(index - 1) / 2]; index = (index - 1) / 2) {
      store_node(index, heap_[(index - 1) / 2]);
    }
    for (size_t child = 2 * index + 1; child < heap_.size(); child = 2 * index + 1) {
      if (child + 1 < heap_.size() && heap_[child + 1] < heap_[child]) ++child;
      if (!(heap_[child] < node)) break;
      store_node(std::exchange(index, child), heap_[child]);
    }
    store_node(index, node);
  }

  std::vector<Node> heap_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slots_;
  uint64_t next_sequence_ = 0;
};

}  // namespace hlfs
