#include "raft/raft_log.h"

#include <iterator>
#include <utility>

#include "common/check.h"

namespace hlfs {

proto::LogPosition encode_position(LogPosition position) {
  proto::LogPosition encoded;
  encoded.set_term(position.term);
  encoded.set_index(position.index);
  return encoded;
}

RaftLog::RaftLog(LogPosition base, const proto::Configuration& configuration)
    : base_(base), configurations_{{base.index, configuration}} {}

const RaftLog::Slot& RaftLog::get_slot(LogIndex index) const {
  HLFS_CHECK(index > base_.index && index <= get_last_index(), "index={} is outside ({}, {}]", index, base_.index,
             get_last_index());
  return slots_[index - base_.index - 1];
}

LogPosition RaftLog::get_position(LogIndex index) const {
  return index == base_.index ? base_ : LogPosition{get_entry(index).term(), index};
}

bool RaftLog::contains(LogPosition position) const {
  return position.index >= base_.index && position.index <= get_last_index() &&
         get_position(position.index) == position;
}

LogIndex RaftLog::find_match_candidate(LogPosition limit) const {
  LogIndex index = std::min(limit.index, get_last_index());
  while (index > 0 && index >= base_.index && get_position(index).term > limit.term) --index;
  return index;
}

uint64_t RaftLog::get_end_offset(LogIndex index) const {
  return index == base_.index ? base_offset_ : get_slot(index).end_offset;
}

const proto::Configuration& RaftLog::get_configuration(LogIndex index) const {
  HLFS_CHECK(index >= base_.index, "index={} is below the base {}", index, base_.index);
  return std::prev(configurations_.upper_bound(index))->second;
}

bool RaftLog::lists_metadata_member_from(LogIndex index, ServerId server) const {
  return std::any_of(std::prev(configurations_.upper_bound(std::max(index, base_.index))), configurations_.end(),
                     [server](const auto& item) { return contains_id(item.second.metadata_members(), server); });
}

void RaftLog::append(proto::LogEntry entry) {
  constexpr uint64_t kEntryOverheadBytes = 96;
  HLFS_CHECK(entry.term() >= get_position(get_last_index()).term, "term={} is older than entry {}", entry.term(),
             get_last_index());
  if (entry.has_configuration()) configurations_[get_last_index() + 1] = entry.configuration();
  const uint64_t end_offset = get_end_offset(get_last_index()) + entry.command().size() + kEntryOverheadBytes;
  slots_.push_back({std::move(entry), end_offset});
}

void RaftLog::truncate_after(LogIndex index) {
  HLFS_CHECK(index >= base_.index && index <= get_last_index(), "index={} is outside [{}, {}]", index, base_.index,
             get_last_index());
  slots_.resize(index - base_.index);
  configurations_.erase(configurations_.upper_bound(index), configurations_.end());
}

void RaftLog::compact(LogIndex index) {
  const LogPosition base = get_position(index);
  base_offset_ = get_end_offset(index);
  slots_.erase(slots_.begin(), slots_.begin() + static_cast<ptrdiff_t>(index - base_.index));
  base_ = base;
  configurations_.erase(configurations_.begin(), std::prev(configurations_.upper_bound(index)));
}

bool RaftLog::rebase(LogPosition base, const proto::Configuration& configuration) {
  if (!contains(base)) {
    *this = RaftLog(base, configuration);
    return false;
  }
  compact(base.index);
  configurations_.begin()->second = configuration;
  return true;
}

void RaftLog::replay(proto::LogWrite write) {
  if (!write.has_previous()) return;
  const LogPosition previous = decode_position(write.previous());
  if (!contains(previous)) *this = RaftLog(previous, {});
  LogIndex index = previous.index;
  for (proto::LogEntry& entry : *write.mutable_entries()) {
    if (contains({entry.term(), ++index})) continue;
    truncate_after(index - 1);
    append(std::move(entry));
  }
}

LogIndex RaftLog::copy_entries(LogIndex previous_index, LogIndex last_index, uint64_t maximum_bytes,
                               Entries& destination) const {
  const uint64_t offset_limit = get_end_offset(previous_index) + maximum_bytes;
  LogIndex index = previous_index;
  while (index < last_index && get_end_offset(index) < offset_limit) *destination.Add() = get_entry(++index);
  return index;
}

}  // namespace hlfs
