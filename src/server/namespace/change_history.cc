#include "namespace/change_history.h"

#include <boost/icl/interval_set.hpp>
#include <ranges>

namespace hlfs {
namespace {

using Ranges = google::protobuf::RepeatedPtrField<proto::ChangedRange>;

// Bounds Inode.changed_ranges, which each change of a shared file rewrites.
constexpr int kSegmentRangeCount = 32;
// A write with a byte mask that has more runs is recorded as one approximate range.
constexpr size_t kMaximumRunCount = 16;
constexpr uint64_t kMergedSegmentIndex = 0;

Duration compute_time_span(const proto::ChangedRange& left, const proto::ChangedRange& right) {
  return Duration(std::max(get_change_time(left), get_change_time(right)) -
                  std::min(left.first_time(), right.first_time()));
}

void merge_range(const proto::ChangedRange& right, proto::ChangedRange& left) {
  left.set_is_approximate(left.is_approximate() || right.is_approximate() || left.end() != right.begin() ||
                          left.client_id() != right.client_id());
  if (left.client_id() != right.client_id()) left.clear_client_id();
  left.set_has_leading_time(left.has_leading_time() || right.has_leading_time());
  left.set_end(right.end());
  left.set_base_version(std::max(left.base_version(), right.base_version()));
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

// Once a client has changed a file, each change of another client is recorded, so it needs no delegation for that.
bool needs_record(uint64_t client_id, const proto::Inode& inode) {
  if (!inode.changed_ranges().empty() || inode.has_change_history() || inode.delegation_expiry_time() != 0) return true;
  if (inode.writer_id() != 0 && inode.writer_id() != client_id) return true;
  return std::ranges::any_of(inode.attributes().write_delegations(),
                             [=](const auto& delegation) { return delegation.client_id() != client_id; });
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

void insert_range(proto::ChangedRange change, Ranges& old_ranges) {
  // The unchanged bytes of an approximate change keep their earlier changes.
  for (const proto::ChangedRange& range : old_ranges) {
    if (!change.is_approximate() || range.end() <= change.begin() || change.end() <= range.begin()) continue;
    if (range.client_id() != change.client_id()) change.clear_client_id();
    change.set_write_time(std::max(change.write_time(), range.write_time()));
    change.set_removal_time(std::max(change.removal_time(), range.removal_time()));
  }
  Ranges ranges;
  for (const proto::ChangedRange& range : old_ranges)
    append_range(range, range.begin(), std::min(range.end(), change.begin()), ranges);
  append_range(change, change.begin(), change.end(), ranges);
  for (const proto::ChangedRange& range : old_ranges)
    append_range(range, std::max(range.begin(), change.end()), range.end(), ranges);
  old_ranges.Swap(&ranges);
}

void merge_oldest_segment(Batch& rows, Inode& inode) {
  proto::ChangeHistory& history = *inode.row.mutable_change_history();
  history.set_erased_count(history.erased_count() + 1);
  std::string key = make_change_segment_key(inode.get_id(), history.erased_count());
  std::string merged_key = make_change_segment_key(inode.get_id(), kMergedSegmentIndex);
  const auto segment = rows.get_or_default<proto::ChangeSegment>(key);
  auto merged = rows.get_or_default<proto::ChangeSegment>(merged_key);
  for (const proto::ChangedRange& range : segment.ranges()) insert_range(range, *merged.mutable_ranges());
  while (merged.ranges_size() > kMaximumChangedRangeCount)
    merge_closest_neighbors(*merged.mutable_ranges(), history.change_time());
  rows.erase(std::move(key));
  rows.put(std::move(merged_key), merged);
}

void move_ranges_to_segment(const ShardOptions& options, Batch& rows, Inode& inode) {
  proto::ChangeHistory& history = *inode.row.mutable_change_history();
  proto::ChangeSegment segment;
  segment.mutable_ranges()->Swap(inode.row.mutable_changed_ranges());
  segment.set_earlier_change_time(history.change_time());
  for (const proto::ChangedRange& range : segment.ranges())
    history.set_change_time(std::max(history.change_time(), get_change_time(range)));
  history.set_total_count(history.total_count() + 1);
  rows.put(make_change_segment_key(inode.get_id(), history.total_count()), segment);
  if (history.total_count() - history.erased_count() > options.maximum_change_segment_count)
    merge_oldest_segment(rows, inode);
}

// For a change of all bytes, which replaces each segment. One log entry erases a bounded number of them.
void erase_segments(const ShardOptions& options, Batch& rows, Inode& inode) {
  if (!inode.row.has_change_history()) return;
  proto::ChangeHistory& history = *inode.row.mutable_change_history();
  rows.erase(make_change_segment_key(inode.get_id(), kMergedSegmentIndex));
  const uint64_t last_index = std::min(history.total_count(), history.erased_count() + options.batch_row_count);
  for (uint64_t index = history.erased_count() + 1; index <= last_index; ++index)
    rows.erase(make_change_segment_key(inode.get_id(), index));
  history.set_erased_count(last_index);
  if (last_index == history.total_count()) inode.row.clear_change_history();
}

}  // namespace

boost::dynamic_bitset<uint8_t> decode_mask(std::string_view mask, size_t length) {
  boost::dynamic_bitset<uint8_t> selected(mask.begin(), mask.end());
  selected.resize(length, mask.empty());
  return selected;
}

void record_changed_range(const ShardOptions& options, Batch& rows, Inode& inode, proto::ChangedRange change,
                          std::string_view byte_mask) {
  if (change.begin() >= change.end() || !needs_record(change.client_id(), inode.row)) return;
  if (change.begin() == 0 && change.end() == kEndOfFileOffset) {
    erase_segments(options, rows, inode);
  } else if (inode.row.changed_ranges_size() >= kSegmentRangeCount) {
    move_ranges_to_segment(options, rows, inode);
  }
  change.set_first_time(get_change_time(change));
  change.set_base_version(inode.get_attributes().data_version());
  Ranges& ranges = *inode.row.mutable_changed_ranges();
  if (byte_mask.empty()) return insert_range(std::move(change), ranges);
  for (proto::ChangedRange& run : list_stored_runs(std::move(change), byte_mask)) insert_range(std::move(run), ranges);
}

std::vector<proto::ChangedRange> list_changed_ranges(Batch& rows, const Inode& inode, uint64_t begin, uint64_t end,
                                                     uint64_t known_version) {
  using Interval = boost::icl::right_open_interval<uint64_t>;
  std::vector<proto::ChangedRange> changes;
  // The bytes without an exact change among the later ones.
  boost::icl::interval_set<uint64_t, std::less, Interval> remaining(Interval(begin, end));
  bool has_known_change = false;  // The earlier segments then have only known ones.
  const auto add_ranges = [&](const Ranges& ranges) {
    for (const proto::ChangedRange& range : ranges) {
      const bool is_known = range.base_version() < known_version;
      has_known_change |= is_known;
      if (range.end() <= begin || end <= range.begin()) continue;
      const Interval interval(range.begin(), range.end());
      // The intersection operator would copy `remaining`.
      for (auto [part, last] = remaining.equal_range(interval); part != last; ++part) {
        if (is_known) break;
        proto::ChangedRange& change = changes.emplace_back(range);
        change.set_begin(std::max(part->lower(), range.begin()));
        change.set_end(std::min(part->upper(), range.end()));
      }
      if (!range.is_approximate()) remaining -= interval;
    }
  };
  add_ranges(inode.row.changed_ranges());
  const proto::ChangeHistory& history = inode.row.change_history();
  proto::ChangeSegment segment;  // Reused, because its allocations cost more than parsing.
  segment.set_earlier_change_time(history.change_time());
  for (uint64_t index = history.total_count();
       segment.earlier_change_time() != 0 && !has_known_change && !remaining.empty(); --index) {
    const uint64_t row_index = index > history.erased_count() ? index : kMergedSegmentIndex;
    parse_row(rows.get_bytes(make_change_segment_key(inode.get_id(), row_index)).value_or(""), segment);
    add_ranges(segment.ranges());
  }
  return changes;
}

}  // namespace hlfs
