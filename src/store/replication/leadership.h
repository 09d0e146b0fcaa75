// The interface between a Raft group and the service that its leader runs.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "common/buffer.h"
#include "common/ids.h"
#include "common/result.h"
#include "common/time.h"
#include "proto/command.pb.h"
#include "runtime/synchronization.h"
#include "runtime/task.h"
#include "storage/key_value_reader.h"

namespace hlfs {

inline constexpr size_t kMaximumBlobBytes = 4 << 20;
inline constexpr size_t kMaximumCommandBytes = 8 << 20;

enum class Urgency : uint8_t {
  kImmediate,
  // Nothing waits for the entry: it is written and sent with the next immediate entry, or after a short delay.
  kDeferred,
};

// A blob that is durable on a majority of the replicas. While `registration` lives, a command may add it. A blob that
// no command has added by then is deleted from every replica, by applying a later log entry.
struct Upload {
  proto::BlobReference blob;
  ScopeGuard registration;
};

// One term of leadership of one group. It exists only once every entry of earlier terms is applied.
//
// The leader's service is destroyed, with all its coroutines, when the term ends for this replica. That happens only
// from the event loop, never within one of these calls, so none of them reports a loss of leadership.
class Leadership {
 public:
  virtual ~Leadership() = default;

  virtual ShardId get_shard() const = 0;
  virtual Term get_term() const = 0;
  // Whether another member is down, and `member` of the placement is not, can catch up, and lacks its vote or blobs.
  virtual bool is_rebuilding_on(ServerId member) const = 0;
  // Whether every member stores the entries that were committed two heartbeat intervals ago.
  virtual bool are_members_caught_up() const = 0;

  // The rows as of get_applied_index().
  virtual const KeyValueReader& get_rows() const = 0;
  virtual LogIndex get_applied_index() const = 0;
  // This replica has the entries up to this index even if it loses its log.
  virtual LogIndex get_flushed_index() const = 0;
  // Makes this replica flush the applied entries early.
  virtual void request_flush() = 0;

  // The index that propose() assigns if it is called before the next return to the event loop. Always above 1.
  virtual LogIndex get_next_index() const = 0;
  // Appends `command`. Entries commit in order, so a command may depend on earlier ones that are not committed yet.
  virtual LogIndex propose(const proto::Command& command, Urgency urgency) = 0;
  // Waits until `index` is committed and applied. With kImmediate, deferred entries up to it are sent at once.
  virtual Task<> wait_until_applied(LogIndex index, Urgency urgency = Urgency::kImmediate) = 0;

  // Waits until a majority has confirmed that no later leader was elected before this call. The commitment of an entry
  // confirms the same for the time of its proposal. Concurrent calls share one round of heartbeats.
  virtual Task<> confirm_term() = 0;
  // Whether this replica and `confirmed_followers` are a quorum of the voters.
  virtual bool has_quorum_with(std::span<const uint32_t> confirmed_followers) const = 0;
  // Whether no later leader exists, provided that this machine's clock has never stopped. Only a hint.
  virtual bool has_lease() const = 0;

  // The latest time at which this leader sent a message that a majority has answered. A promise that ends at most a
  // duration after it also ends at most that duration after get_predecessor_contact_time() of every later leader.
  virtual Instant get_contact_time() const = 0;
  virtual Instant get_predecessor_contact_time() const = 0;
  // Since when this leader has run and reached a majority without an interruption; the current time during one. A term
  // outlasts a pause of any length if no other member can be elected, so a timeout of a client must not start earlier.
  virtual Instant get_availability_start() const = 0;

  // Whether so many entries are uncommitted that new operations should be refused with kOverloaded.
  virtual bool is_overloaded() const = 0;
  // Whether a majority of the replicas has only its reserved space left. Commands that free space still commit.
  virtual bool is_full() const = 0;
  // Whether the shard is full, and this replica or a majority has only the last quarter of its reserve left.
  virtual bool is_reserve_low() const = 0;
  virtual std::vector<ServerId> list_full_voters() const = 0;
  // Whether this server should not wait for a regular flush to free space. See SpaceTrend.
  virtual bool is_short_of_space() const = 0;
  // Lets another member lead, if one can, until this server has `byte_count` available for blobs.
  virtual void require_leader_space(uint64_t byte_count) = 0;

  // Stores `content` on a majority, and sends it to every responsive blob holder. Fails with kNoSpace or kUnreachable.
  // It is kUnreachable if only this replica is full, which then transfers its leadership.
  // With `is_move`, the caller limits the rate of its uploads, and the disks do not delay them.
  virtual Task<Result<Upload>> upload_blob(Buffer content, bool is_move) = 0;
  // Returns verified bytes. Reads another replica, and repairs the local copy, if that copy is corrupt. Fails with
  // kNotFound if a command has deleted the blob, and with kUnreachable or kCorruption if no good copy is available.
  virtual Task<Result<Buffer>> read_blob(proto::BlobReference blob, uint32_t offset, uint32_t length) = 0;
  // Rotates among this replica, for which it returns nullopt, and the blob holders that are caught up and not slow.
  virtual std::optional<ServerId> select_reading_follower() = 0;
  // Like read_blob() for the whole content, as background work: paced, and without the page cache.
  virtual Task<Result<Buffer>> export_blob(proto::BlobReference blob) = 0;
};

// The base of what a leader runs during its term.
class LeaderService {
 public:
  virtual ~LeaderService() = default;

  // Returns the volatile state for the successor of a planned transfer. The service is destroyed right afterwards.
  virtual std::optional<std::string> export_state() { return std::nullopt; }
  // Receives the state of the preceding term's service, right after the construction, if it has arrived.
  virtual void import_state(const std::string& /*state*/) {}
};

}  // namespace hlfs
