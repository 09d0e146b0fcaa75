#pragma once

#include <cstdint>
#include <optional>

namespace hlfs {

// What the mount knows about the kernel's size of a regular file. The caller's thread applies a reply at any time after
// it was sent, and FUSE has no acknowledgment of that. Performs no I/O.
class SizeBounds {
 public:
  struct Range {
    bool operator==(const Range&) const = default;

    uint64_t minimum = 0;
    uint64_t maximum = 0;
  };

  SizeBounds() = default;
  explicit SizeBounds(uint64_t size) : possible_{size, size}, expected_{size, size} {}

  Range get_possible_range() const { return possible_; }
  // The range after confirm_reply().
  Range get_expected_range() const { return expected_; }
  std::optional<uint64_t> get_exact_size() const;
  // Whether the unconfirmed reply would undo a change of the size.
  bool has_pending_assignment() const { return has_pending_assignment_; }

  // The kernel may apply or discard a reply with `size`.
  void include_size(uint64_t size);
  // The same for an event that can only lower, or only raise, the size.
  void include_lower_size(uint64_t size);
  void include_higher_size(uint64_t size);
  // The kernel's size is now at least, or at most, `size`.
  void raise_minimum(uint64_t size);
  void lower_maximum(uint64_t size);

  // ---- Replies to callers that hold the inode's lock. Each confirms the previous one ----

  // WRITE and FALLOCATE raise the size to `end_offset`.
  void record_extension(uint32_t thread_id, uint64_t end_offset);
  // LINK and SETATTR assign it.
  void record_assignment(uint32_t thread_id, uint64_t size);
  // The kernel has applied the latest of these replies.
  void confirm_reply();
  // Another request of the same thread proves that.
  void observe_request(uint32_t thread_id);

 private:
  Range possible_;
  Range expected_;
  uint32_t thread_id_ = 0;  // Of the unconfirmed reply.
  bool has_pending_assignment_ = false;
};

}  // namespace hlfs
