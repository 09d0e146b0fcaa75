#include "namespace/write_fence.h"

#include <boost/dynamic_bitset.hpp>
#include <ranges>

#include "common/event_counter.h"
#include "namespace/extents.h"

namespace hlfs {
namespace {

using Ranges = google::protobuf::RepeatedPtrField<proto::ChangedRange>;

// A write with a byte mask that has more runs is recorded as one approximate range.
constexpr size_t kMaximumRunCount = kMaximumChangedRangeCount / 4;

Timestamp get_change_time(const proto::ChangedRange& range) {
  return std::max(range.write_time(), range.removal_time());
}

Duration compute_time_span(const proto::ChangedRange& left, const proto::ChangedRange& right) {
  return Duration(std::max(get_change_time(left), get_change_time(right)) -
                  std::min(left.first_time(), right.first_time()));
}

void merge_range(const proto::ChangedRange& right, proto::ChangedRange& left) {
  left.set_is_approximate(left.is_approximate() || right.is_approximate() || left.end() != right.begin() ||
                          left.client_id() != right.client_id());
  if (left.client_id() != right.client_id()) left.clear_client_id();
  left.set_end(right.end());
  left.set_first_time(std::min(left.first_time(), right.first_time()));
  left.set_write_time(std::max(left.write_time(), right.write_time()));
  left.set_removal_time(std::max(left.removal_time(), right.removal_time()));
}

void append_range(proto::ChangedRange range, uint64_t begin, uint64_t end, Ranges& ranges) {
  if (begin >= end) return;
  range.set_begin(begin);
  range.set_end(end);
  ranges.Add(std::move(range));
}

// Selects the pair whose time span is the least part of its age, so that old changes do not get the time of a recent
// one. The last range stays exact, because it may be that of a truncation.
void merge_closest_neighbors(Ranges& ranges, Timestamp now) {
  const auto compute_relative_span = [&](int index) {
    const Duration age(now - std::min(ranges[index].first_time(), ranges[index + 1].first_time()));
    return to_seconds(compute_time_span(ranges[index], ranges[index + 1])) / to_seconds(std::max<Duration>(age, 1ns));
  };
  const int index = std::ranges::min(std::views::iota(0, ranges.size() - 2), {}, compute_relative_span);
  merge_range(ranges[index + 1], ranges[index]);
  ranges.DeleteSubrange(index + 1, 1);
}

// Returns the bytes of a payload with `length` that `mask` selects.
boost::dynamic_bitset<uint8_t> decode_mask(std::string_view mask, size_t length) {
  boost::dynamic_bitset<uint8_t> selected(mask.begin(), mask.end());
  selected.resize(length, mask.empty());
  return selected;
}

bool has_expired_since(const proto::Inode& inode, uint64_t client_id, Timestamp time) {
  return inode.delegation_expiry_time() >= time &&
         std::ranges::none_of(inode.attributes().write_delegations(), [&](const proto::WriteDelegation& delegation) {
           return delegation.client_id() == client_id && delegation.grant_time() <= time;
         });
}

bool has_allocated_byte(Batch& rows, FileId file_id, uint64_t begin, uint64_t end) {
  for (uint64_t index = begin / kBlockBytes; index * kBlockBytes < end; ++index) {
    const uint64_t start = index * kBlockBytes;
    const auto block = rows.get_or_default<proto::Block>(make_block_key(file_id, index));
    if (std::ranges::any_of(block.extents(), [&](const proto::Extent& extent) {
          return start + extent.offset() < end && begin < start + get_end(extent);
        })) {
      return true;
    }
  }
  return false;
}

// Returns whether another client than `client_id` may have an earlier write in its buffer.
bool needs_record(uint64_t client_id, proto::Inode& inode) {
  const auto& delegations = inode.attributes().write_delegations();
  if (inode.delegation_expiry_time() != 0) return true;
  // The only holder may still have writes that the recorded changes fence.
  if (delegations.empty()) inode.clear_changed_ranges();
  return std::ranges::any_of(delegations, [=](const auto& delegation) { return delegation.client_id() != client_id; });
}

// Returns the runs of bytes that `mask` selects in `write`.
std::vector<proto::ChangedRange> list_stored_runs(proto::ChangedRange write, std::string_view mask) {
  const boost::dynamic_bitset<uint8_t> selected = decode_mask(mask, write.end() - write.begin());
  const boost::dynamic_bitset<uint8_t> unselected = ~selected;
  std::vector<proto::ChangedRange> runs;
  for (size_t begin = selected.find_first(); begin != selected.npos;) {
    if (runs.size() == kMaximumRunCount) {
      write.set_is_approximate(true);
      return {write};
    }
    const size_t end = std::min(unselected.find_next(begin), selected.size());
    proto::ChangedRange& run = runs.emplace_back(write);
    run.set_begin(write.begin() + begin);
    run.set_end(write.begin() + end);
    begin = selected.find_next(end);
  }
  return runs;
}

void insert_range(proto::ChangedRange change, proto::Inode& inode) {
  // The unchanged bytes of an approximate change keep their earlier changes.
  for (const proto::ChangedRange& range : inode.changed_ranges()) {
    if (!change.is_approximate() || range.end() <= change.begin() || change.end() <= range.begin()) continue;
    if (range.client_id() != change.client_id()) change.clear_client_id();
    change.set_write_time(std::max(change.write_time(), range.write_time()));
    change.set_removal_time(std::max(change.removal_time(), range.removal_time()));
  }
  Ranges ranges;
  for (const proto::ChangedRange& range : inode.changed_ranges())
    append_range(range, range.begin(), std::min(range.end(), change.begin()), ranges);
  append_range(change, change.begin(), change.end(), ranges);
  for (const proto::ChangedRange& range : inode.changed_ranges())
    append_range(range, std::max(range.begin(), change.end()), range.end(), ranges);
  while (ranges.size() > kMaximumChangedRangeCount) merge_closest_neighbors(ranges, change.first_time());
  inode.mutable_changed_ranges()->Swap(&ranges);
}

}  // namespace

void record_changed_range(proto::ChangedRange change, std::string_view byte_mask, proto::Inode& inode) {
  if (change.begin() >= change.end() || !needs_record(change.client_id(), inode)) return;
  change.set_first_time(get_change_time(change));
  if (byte_mask.empty()) return insert_range(std::move(change), inode);
  for (proto::ChangedRange& run : list_stored_runs(std::move(change), byte_mask)) insert_range(std::move(run), inode);
}

Result<std::string> apply_write_fence(Batch& rows, const proto::Inode& inode, const proto::ShardRequest& request,
                                      uint64_t offset, size_t length, Timestamp now) {
  const proto::Write& write = request.write();
  const Timestamp buffer_time = write.fence().buffer_time();
  const bool follows_expiry = has_expired_since(inode, request.client_id(), buffer_time);
  std::string mask;
  if (!write.has_fence() || (now < write.fence().lapse_time() && !follows_expiry)) return mask;
  const FileId file_id{write.file_id()};
  boost::dynamic_bitset<uint8_t> selected = decode_mask(write.byte_mask(), length);
  bool has_superseded_bytes = false;
  for (const proto::ChangedRange& range : inode.changed_ranges()) {
    const uint64_t begin = std::max(range.begin(), offset);
    const uint64_t end = std::min(range.end(), offset + length);
    if (begin >= end || range.client_id() == request.client_id() || get_change_time(range) < buffer_time) continue;
    if ((begin == offset ? selected.find_first() : selected.find_next(begin - offset - 1)) >= end - offset) continue;
    const bool is_certain = !range.is_approximate() && range.first_time() >= buffer_time;
    // After an outage of the cluster, all writers of interleaved records are late, but no delegation has expired.
    if (!is_certain && !follows_expiry) continue;
    if (!is_certain && range.removal_time() < buffer_time && !has_allocated_byte(rows, file_id, begin, end)) continue;
    count_event<"delegation.write_fenced">();
    if (follows_expiry || range.removal_time() != 0 || range.first_time() <= write.write_time()) {
      return make_error(ErrorCode::kWriteFenced,
                        "another client changed the bytes [{}, {}) while this mount could not store its earlier write",
                        begin, end);
    }
    selected.reset(begin - offset, end - begin);
    has_superseded_bytes = true;
  }
  if (has_superseded_bytes) boost::to_block_range(selected, std::back_inserter(mask));
  return mask;
}

}  // namespace hlfs
