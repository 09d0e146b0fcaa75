// Applies log entries to the rows of one replica.
#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "proto/replication.pb.h"
#include "raft/raft_log.h"
#include "storage/key_value_store.h"

namespace hlfs {

inline constexpr uint32_t kReplicaFormatVersion = 1;
// The key of the proto::ReplicaState row, which precedes every other row.
inline constexpr std::string_view kReplicaStateKey = "\x01";
// Above every key.
inline constexpr std::string_view kRowsEnd = "\xff";

// An ordered form of proto::BlobId.
struct BlobKey {
  Term term = 0;
  uint64_t sequence = 0;

  BlobKey() = default;
  BlobKey(Term blob_term, uint64_t blob_sequence) : term(blob_term), sequence(blob_sequence) {}
  explicit BlobKey(const proto::BlobId& id) : term(id.term()), sequence(id.sequence()) {}
  proto::BlobId to_id() const;
  auto operator<=>(const BlobKey&) const = default;
};

class StateMachine {
 public:
  // Fails with kUnknownVersion or kCorruption if the state row of `store` is not usable.
  static Result<StateMachine> create(std::shared_ptr<KeyValueStore> store);

  // Applies the entry after get_applied(). The result is valid until the next call.
  const proto::Command& apply_entry(const proto::LogEntry& entry);
  // A snapshot with this state has replaced the rows.
  void adopt_state(const proto::ReplicaState& state) { state_ = state; }

  LogPosition get_applied() const { return {state_.applied_term(), store_->get_applied_index()}; }
  const proto::ReplicaState& get_state() const { return state_; }
  BlobKey get_watermark() const { return BlobKey(state_.upload_watermark()); }
  bool has_blob_row(const proto::BlobId& id) const;
  KeyValueStore& get_store() const { return *store_; }
  // Returns a snapshot that shares the ownership of the store.
  std::shared_ptr<const KeyValueReader> pin_rows() const;

 private:
  StateMachine() = default;

  bool update_state(const proto::LogEntry& entry);

  std::shared_ptr<KeyValueStore> store_;
  proto::ReplicaState state_;
  // Reused, so that applying an entry rarely allocates.
  proto::Command command_;
  std::vector<RowChange> changes_;
};

}  // namespace hlfs
