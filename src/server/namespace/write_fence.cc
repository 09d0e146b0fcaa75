#include "namespace/write_fence.h"

#include <ranges>

#include "common/event_counter.h"
#include "namespace/change_history.h"
#include "namespace/extents.h"

namespace hlfs {
namespace {

// Times that differ by more may be from before and after a step of the cluster's time.
constexpr Duration kMaximumComparableDistance = HybridClock::kMaximumLead / 2;
// A client has heard of the changes that precede the lapse_time of its write by more.
constexpr Duration kMaximumUnknownChangeAge = 20s;

// The cluster's time leads the wall clocks by more only after they have stepped back.
constexpr Duration kMaximumOrderedLead = 5s;

bool precedes_step_back(Timestamp time, Timestamp now) { return Duration(time - now) > kMaximumComparableDistance; }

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

}  // namespace

bool leads_wall_time(HybridClock& clock) {
  return Duration(clock.generate_timestamp() - clock.get_wall_time()) > kMaximumOrderedLead;
}

Result<std::string> apply_write_fence(Batch& rows, const Inode& inode, const proto::ShardRequest& request,
                                      uint64_t offset, size_t length, HybridClock& clock) {
  const Timestamp now = clock.generate_timestamp();
  const proto::Write& write = request.write();
  const Timestamp buffer_time = write.fence().buffer_time();
  // This clock has observed the sender's, so only a step back puts a write into the future.
  const bool precedes_step = Duration(buffer_time - now) > 1s;
  // A change that follows the write may then have got its time before the home had seen the earlier times.
  const bool is_leading = leads_wall_time(clock);
  const bool follows_expiry = has_expired_since(inode.row, request.client_id(), buffer_time);
  std::string mask;
  // The expiry of another holder says nothing about a sender without a delegation.
  const bool is_late =
      precedes_step || now >= write.fence().lapse_time() || (follows_expiry && !write.fence().lacks_delegation());
  if (!write.has_fence() || !is_late) return mask;
  const bool may_be_overtaken = follows_expiry || write.fence().lacks_delegation() || precedes_step || is_leading;
  boost::dynamic_bitset<uint8_t> selected = decode_mask(write.byte_mask(), length);
  bool has_superseded_bytes = false;
  for (const proto::ChangedRange& range :
       list_changed_ranges(rows, inode, offset, offset + length, write.fence().known_version())) {
    const uint64_t begin = range.begin();
    const uint64_t end = range.end();
    if (range.client_id() == request.client_id()) continue;
    if (!precedes_step && precedes_step_back(range.first_time(), now)) continue;
    // The time has stepped back between the write and this change, so it does not show their order.
    const bool is_too_old = Duration(write.fence().lapse_time() - range.first_time()) > kMaximumUnknownChangeAge;
    const bool is_unordered = is_leading || range.has_leading_time() || is_too_old;
    const bool follows_step = precedes_step ? !precedes_step_back(range.first_time(), now)
                                            : may_be_overtaken && is_unordered && !range.is_approximate();
    if (!follows_step && get_change_time(range) < buffer_time) continue;
    // find_next() would scan beyond `end`, for each of the ranges that an earlier call has removed from the mask.
    const auto is_selected = [&](size_t index) { return selected.test(index); };
    if (std::ranges::none_of(std::views::iota(begin - offset, end - offset), is_selected)) continue;
    const bool is_certain = follows_step || (!range.is_approximate() && range.first_time() >= buffer_time);
    // After an outage of the cluster, all writers of interleaved records are late, but no delegation has expired.
    if (!is_certain && !may_be_overtaken) continue;
    if (!is_certain && range.removal_time() < buffer_time && !has_allocated_byte(rows, inode.get_id(), begin, end))
      continue;
    count_event<"delegation.write_fenced">();
    // A library client's write is linearizable with its flush, so it is stored whole or not at all.
    if (may_be_overtaken || range.removal_time() != 0 || range.first_time() <= write.write_time() ||
        std::chrono::abs(Duration(buffer_time - now)) > kMaximumComparableDistance) {
      return make_error(ErrorCode::kWriteFenced,
                        "another client changed the bytes [{}, {}) while this client could not store its earlier write",
                        begin, end);
    }
    selected.reset(begin - offset, end - begin);
    has_superseded_bytes = true;
  }
  if (has_superseded_bytes) boost::to_block_range(selected, std::back_inserter(mask));
  return mask;
}

}  // namespace hlfs
