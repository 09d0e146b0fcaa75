#include "namespace/write_fence.h"

#include <bit>
#include <boost/dynamic_bitset.hpp>

#include "common/event_counter.h"
#include "namespace/extents.h"

namespace hlfs {
namespace {

using Ranges = google::protobuf::RepeatedPtrField<proto::ChangedRange>;

Timestamp get_change_time(const proto::ChangedRange& range) {
  return std::max(range.write_time(), range.removal_time());
}

bool can_merge_exactly(const proto::ChangedRange& left, const proto::ChangedRange& right) {
  return left.end() == right.begin() && left.client_id() == right.client_id() && !left.is_approximate() &&
         !right.is_approximate() && left.removal_time() == 0 && right.removal_time() == 0;
}

void merge_range(const proto::ChangedRange& right, proto::ChangedRange& left) {
  left.set_is_approximate(!can_merge_exactly(left, right));
  if (left.client_id() != right.client_id()) left.clear_client_id();
  left.set_end(right.end());
  left.set_write_time(std::max(left.write_time(), right.write_time()));
  left.set_removal_time(std::max(left.removal_time(), right.removal_time()));
}

void append_range(proto::ChangedRange range, uint64_t begin, uint64_t end, Ranges& ranges) {
  if (begin >= end) return;
  range.set_begin(begin);
  range.set_end(end);
  if (!ranges.empty() && can_merge_exactly(*ranges.rbegin(), range)) return merge_range(range, *ranges.rbegin());
  ranges.Add(std::move(range));
}

// The oldest changes concern the fewest writes. The last range stays exact, because it may be that of a truncation.
void merge_oldest_neighbors(Ranges& ranges) {
  const auto get_pair_time = [&](int index) {
    return std::max(get_change_time(ranges[index]), get_change_time(ranges[index + 1]));
  };
  int oldest_index = 0;
  for (int index = 1; index + 2 < ranges.size(); ++index) {
    if (get_pair_time(index) < get_pair_time(oldest_index)) oldest_index = index;
  }
  merge_range(ranges[oldest_index + 1], ranges[oldest_index]);
  ranges.DeleteSubrange(oldest_index + 1, 1);
}

// `begin` and `end` are relative to the payload of `write`.
bool stores_any_byte(const proto::Write& write, uint64_t begin, uint64_t end) {
  if (write.byte_mask().empty()) return true;
  const boost::dynamic_bitset<uint8_t> mask(write.byte_mask().begin(), write.byte_mask().end());
  return (begin == 0 ? mask.find_first() : mask.find_next(begin - 1)) < end;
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

}  // namespace

std::pair<size_t, size_t> find_stored_bytes(const proto::Write& write, size_t length) {
  const std::string& mask = write.byte_mask();
  if (mask.empty()) return {0, length};
  const size_t first = mask.find_first_not_of('\0');
  if (first == std::string::npos) return {0, 0};
  const size_t last = mask.find_last_not_of('\0');
  return {8 * first + std::countr_zero<uint8_t>(mask[first]),
          std::min<size_t>(length, 8 * last + std::bit_width<uint8_t>(mask[last]))};
}

void record_changed_range(const proto::ChangedRange& change, proto::Inode& inode) {
  if (change.begin() >= change.end()) return;
  const auto& delegations = inode.attributes().write_delegations();
  const auto is_foreign = [&](const auto& delegation) { return delegation.client_id() != change.client_id(); };
  if (inode.delegation_expiry_time() == 0 && std::ranges::none_of(delegations, is_foreign)) {
    // The only holder may still have writes that the recorded changes fence.
    if (delegations.empty()) inode.clear_changed_ranges();
    return;
  }
  Ranges ranges;
  for (const proto::ChangedRange& range : inode.changed_ranges())
    append_range(range, range.begin(), std::min(range.end(), change.begin()), ranges);
  append_range(change, change.begin(), change.end(), ranges);
  for (const proto::ChangedRange& range : inode.changed_ranges())
    append_range(range, std::max(range.begin(), change.end()), range.end(), ranges);
  while (ranges.size() > kMaximumChangedRangeCount) merge_oldest_neighbors(ranges);
  inode.mutable_changed_ranges()->Swap(&ranges);
}

Status check_write_fence(Batch& rows, const proto::Inode& inode, const proto::ShardRequest& request, uint64_t offset,
                         size_t length, Timestamp now) {
  const proto::Write& write = request.write();
  const Timestamp buffer_time = write.fence().buffer_time();
  const bool follows_expiry = inode.delegation_expiry_time() >= buffer_time;
  if (!write.has_fence() || (now < write.fence().lapse_time() && !follows_expiry)) return {};
  const FileId file_id{write.file_id()};
  for (const proto::ChangedRange& range : inode.changed_ranges()) {
    const uint64_t begin = std::max(range.begin(), offset);
    const uint64_t end = std::min(range.end(), offset + length);
    if (begin >= end || range.client_id() == request.client_id() || get_change_time(range) < buffer_time) continue;
    if (!stores_any_byte(write, begin - offset, end - offset)) continue;
    // After an outage of the cluster, all writers of interleaved records are late, but no delegation has expired.
    if (range.is_approximate() && !follows_expiry) continue;
    if (range.is_approximate() && range.removal_time() < buffer_time && !has_allocated_byte(rows, file_id, begin, end))
      continue;
    count_event<"delegation.write_fenced">();
    return make_error(ErrorCode::kWriteFenced,
                      "another client changed the bytes [{}, {}) while this mount could not store its earlier write",
                      begin, end);
  }
  return {};
}

}  // namespace hlfs
