#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/time.h"
#include "proto/shard.pb.h"

namespace hlfs {

// See proto::WriteFence.
struct WriteFence {
  Timestamp buffer_time = 0;
  Timestamp lapse_time = 0;
  uint64_t known_version = 0;
  bool lacks_delegation = false;
  bool follows_reply = false;  // Of the file's home, within a renewal interval. Not sent.
};

struct WriteProperties {
  bool requires_lock = false;
  Timestamp time = 0;
  // Unless it is empty, only the bytes that it selects are written (common/byte_mask.h). They lie within one block.
  std::string byte_mask;
  proto::PrivilegeRemoval privilege_removal = proto::PRIVILEGE_REMOVAL_NONE;
  bool is_retained = false;  // It is repeated after each timeout, and its loss is logged.
  WriteFence fence;          // Merged writes keep the earliest one.
};

// Contiguous bytes within one block, or for the end of the file, that become one Write request.
struct PendingWrite {
  enum class State : uint8_t { kOpen, kSealed, kSent };

  uint64_t sequence = 0;
  std::optional<uint64_t> offset;  // Absent for an append.
  WriteProperties properties;
  State state = State::kOpen;
  Buffer data;              // While open, only until a second piece is merged.
  std::string merged_data;  // Only while open.
  std::optional<uint64_t> file_size_at_send;

  size_t get_size() const { return data.size() + merged_data.size(); }
};

// Merges the writes of one file into requests, and decides which of them may be in flight together. Performs no I/O.
class WriteQueue {
 public:
  // Takes as much of `data` as fits one request and returns that length. An absent `offset` appends.
  size_t add_write(std::optional<uint64_t> offset, const Buffer& data, const WriteProperties& properties);
  // Stops merging into the current writes, which makes them sendable.
  void seal_writes();
  // Marks as sent, and returns, the sealed writes that overlap no earlier one. They are valid until remove_write.
  std::vector<const PendingWrite*> take_sendable_writes(uint64_t file_size);
  void replace_fence(uint64_t sequence, const WriteFence& fence);
  void remove_write(uint64_t sequence);

  uint64_t get_last_sequence() const { return last_sequence_; }
  bool has_write_up_to(uint64_t sequence) const { return !writes_.empty() && writes_.front().sequence <= sequence; }
  // Returns the previous write, or null. For a write with a mask, that is the earlier one with the highest end that is
  // above `file_size` and not above `write.offset`.
  const PendingWrite* find_predecessor(const PendingWrite& write, uint64_t file_size) const;
  // Returns the properties of the oldest write, or null.
  const WriteProperties* find_first_properties() const {
    return writes_.empty() ? nullptr : &writes_.front().properties;
  }
  size_t get_write_count() const { return writes_.size(); }
  size_t get_byte_count() const { return byte_count_; }
  // Returns the size that a file of `size` bytes has after the writes. `size` may include those that were sent.
  uint64_t compute_final_size(uint64_t size) const;

 private:
  PendingWrite* find_merge_target(std::optional<uint64_t> offset, size_t length, bool has_mask);

  std::list<PendingWrite> writes_;
  uint64_t last_sequence_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace hlfs
