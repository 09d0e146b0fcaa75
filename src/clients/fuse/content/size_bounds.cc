#include "fuse/content/size_bounds.h"

#include <algorithm>

namespace hlfs {

std::optional<uint64_t> SizeBounds::get_exact_size() const {
  if (possible_.minimum != possible_.maximum) return std::nullopt;
  return possible_.minimum;
}

void SizeBounds::include_size(uint64_t size) {
  include_lower_size(size);
  include_higher_size(size);
}

void SizeBounds::include_higher_size(uint64_t size) {
  for (Range* range : {&possible_, &expected_}) range->maximum = std::max(range->maximum, size);
}

void SizeBounds::include_lower_size(uint64_t size) {
  for (Range* range : {&possible_, &expected_}) range->minimum = std::min(range->minimum, size);
}

void SizeBounds::raise_minimum(uint64_t size) {
  for (Range* range : {&possible_, &expected_})
    *range = {std::max(range->minimum, size), std::max(range->maximum, size)};
}

void SizeBounds::lower_maximum(uint64_t size) {
  for (Range* range : {&possible_, &expected_})
    *range = {std::min(range->minimum, size), std::min(range->maximum, size)};
}

void SizeBounds::record_extension(uint32_t thread_id, uint64_t end_offset) {
  // The parts of a divided write(2) are applied together, so one does not confirm the other.
  if (has_pending_assignment_) confirm_reply();
  expected_ = {std::max(expected_.minimum, end_offset), std::max(expected_.maximum, end_offset)};
  possible_.maximum = std::max(possible_.maximum, end_offset);
  thread_id_ = thread_id;
}

void SizeBounds::record_assignment(uint32_t thread_id, uint64_t size) {
  confirm_reply();
  include_size(size);
  expected_ = {size, size};
  thread_id_ = thread_id;
  has_pending_assignment_ = true;
}

void SizeBounds::confirm_reply() {
  possible_ = expected_;
  has_pending_assignment_ = false;
}

void SizeBounds::observe_request(uint32_t thread_id) {
  if (thread_id != 0 && thread_id == thread_id_) confirm_reply();
}

}  // namespace hlfs
