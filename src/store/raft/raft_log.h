// The in-memory tail of a replica's log.
#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <deque>
#include <map>

#include "common/ids.h"
#include "proto/raft.pb.h"

namespace hlfs {

// Ordered by completeness, as in Raft's election restriction.
struct LogPosition {
  Term term = 0;
  LogIndex index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

inline LogPosition decode_position(const proto::LogPosition& position) { return {position.term(), position.index()}; }
proto::LogPosition encode_position(LogPosition position);

// Holds the entries after a base position. Everything up to the base is committed and applied.
class RaftLog {
 public:
  using Entries = google::protobuf::RepeatedPtrField<proto::LogEntry>;

  RaftLog() : RaftLog({}, {}) {}
  // `configuration` is the one in effect at `base`.
  RaftLog(LogPosition base, const proto::Configuration& configuration);

  LogPosition get_base() const { return base_; }
  LogIndex get_last_index() const { return base_.index + slots_.size(); }
  LogPosition get_last() const { return get_position(get_last_index()); }
  // Requires base <= index <= last.
  LogPosition get_position(LogIndex index) const;
  // Requires base < index <= last.
  const proto::LogEntry& get_entry(LogIndex index) const { return get_slot(index).entry; }
  // Copies the entries in (previous_index, last_index] until they reach `maximum_bytes`; returns the last index copied.
  LogIndex copy_entries(LogIndex previous_index, LogIndex last_index, uint64_t maximum_bytes,
                        Entries& destination) const;
  bool contains(LogPosition position) const;
  // Returns the last index up to `limit.index` whose term is at most `limit.term`, or a value below the base.
  LogIndex find_match_candidate(LogPosition limit) const;

  // Returns the size of all entries up to `index` since an arbitrary origin. Requires base <= index <= last.
  uint64_t get_end_offset(LogIndex index) const;
  uint64_t get_bytes_after(LogIndex index) const { return get_end_offset(get_last_index()) - get_end_offset(index); }

  // Returns the configuration in effect at `index`, which is at least the base. It is empty before the first entry.
  const proto::Configuration& get_configuration(LogIndex index) const;
  const proto::Configuration& get_latest_configuration() const { return configurations_.rbegin()->second; }
  LogIndex get_latest_configuration_index() const { return configurations_.rbegin()->first; }
  // Whether a configuration in effect at or after `index` lists `server` as a metadata member.
  bool lists_metadata_member_from(LogIndex index, ServerId server) const;

  void append(proto::LogEntry entry);
  void truncate_after(LogIndex index);
  // Moves the base forward to `index`.
  void compact(LogIndex index);
  // Moves the base to `base`. Keeps the later entries only if the log contains `base`; returns whether it did.
  bool rebase(LogPosition base, const proto::Configuration& configuration);
  // Repeats a write that was read from disk. Call rebase() after the last one.
  void replay(proto::LogWrite write);

 private:
  struct Slot {
    proto::LogEntry entry;
    uint64_t end_offset = 0;
  };

  const Slot& get_slot(LogIndex index) const;

  LogPosition base_;
  uint64_t base_offset_ = 0;
  std::deque<Slot> slots_;
  std::map<LogIndex, proto::Configuration> configurations_;  // The first key is at most the base.
};

}  // namespace hlfs
