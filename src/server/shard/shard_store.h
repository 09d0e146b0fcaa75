// The leader's view of a shard: the applied rows, overlaid with the writes that it has proposed.
//
// An operation evaluates against this view synchronously and proposes its writes, so operations on one row pipeline
// without latches. In exchange, nothing that it read may leave the server before that is committed: a Batch tracks
// the log index to wait for.
#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/check.h"
#include "replication/leadership.h"
#include "shard/keys.h"
#include "shard/row_cache.h"

namespace hlfs {

inline void parse_row(std::string_view value, google::protobuf::MessageLite& message) {
  HLFS_CHECK(message.ParseFromArray(value.data(), static_cast<int>(value.size())), "row of type {} does not parse",
             message.GetTypeName());
}

template <class Message>
Message parse_row(std::string_view value) {
  Message message;
  parse_row(value, message);
  return message;
}

class Batch;

// A scan blocks its server's event loop, and a leader that is silent for a second is deposed. So no scan may visit more
// rows than this, unless its caller names another limit. Longer work uses Batch::scan_page() and suspends in between.
inline constexpr size_t kScanRowLimit = 4096;
// For the scans that cannot suspend and that no option bounds. Each use says what keeps it short.
inline constexpr size_t kNoScanRowLimit = SIZE_MAX;

// Also gets the keys that only later states have, without a value.
using KeyVisitor = std::function<bool(std::string_view key, const std::optional<std::string>& value)>;

// The rows of a shard at an earlier time.
class RowView {
 public:
  virtual ~RowView() = default;
  virtual std::optional<std::string> get_row(std::string_view key) const = 0;
  virtual void scan_keys(std::string_view begin, std::string_view end, const KeyVisitor& visitor) const = 0;
};

class ShardStore {
 public:
  ShardStore(Leadership& leadership, size_t cache_bytes) : leadership_(leadership), cache_(cache_bytes) {}

  // Returns the cache's memory whenever the shard is idle. Never ends.
  Task<> shrink_idle_cache(Runtime& runtime);
  // Runs while a write is proposed, when a new Batch still reads the former value of `key`.
  using WriteObserver = std::function<void(const std::string& key, const std::optional<std::string>& value)>;
  // Until the guard is destroyed, which `observer` may do, calls it for every written 'E' or 'F' row of `file_id`.
  ScopeGuard observe_file_writes(FileId file_id, WriteObserver observer);
  // Until the guard is destroyed, adds the key of every written 'F' row of `file_id` to `changed_keys`.
  ScopeGuard track_file_writes(FileId file_id, std::set<std::string>& changed_keys);
  // `hook` may add writes to each batch that is proposed.
  void set_proposal_hook(std::function<void(Batch&)> hook) { proposal_hook_ = std::move(hook); }
  // Runs before that one, and may also propose other batches.
  void set_snapshot_hook(std::function<void(Batch&)> hook) { snapshot_hook_ = std::move(hook); }
  // Is notified when an item is added to `queue`.
  Notifier& get_queue_notifier(Queue queue) { return queue_notifiers_.at(static_cast<size_t>(queue)); }
  // See ShardOptions::asserts_scan_limits.
  void set_asserts_scan_limits(bool value) { asserts_scan_limits_ = value; }
  // Measures the processor time of all batches so far: the bytes of the rows that they have read or written, and a
  // constant for each row.
  uint64_t get_work_bytes() const { return work_bytes_; }
  void request_write_out() const { leadership_.get_rows().request_write_out(); }

 private:
  friend class Batch;
  friend class RangeSnapshot;

  void add_pending_write(std::string key, RowVersion version);
  void count_work(size_t value_bytes);

  Leadership& leadership_;
  RowCache cache_;
  std::function<void(Batch&)> proposal_hook_;
  std::function<void(Batch&)> snapshot_hook_;
  std::optional<std::string> uncached_row_;
  google::protobuf::RepeatedPtrField<proto::RowWrite> spare_writes_;  // Cleared messages, which a batch reuses.
  std::multimap<FileId, WriteObserver> write_observers_;
  bool asserts_scan_limits_ = false;
  uint64_t work_bytes_ = 0;
  std::array<Notifier, 16> queue_notifiers_;
};

// The reads and writes of one operation. Writes are collected and proposed without a suspension in between.
class Batch {
 public:
  explicit Batch(ShardStore& store) : store_(store) {}

  // Until it is reset to null, all reads use `view`, add no dependency, and need no locks.
  void set_view(const RowView* view) { view_ = view; }
  bool has_view() const { return view_ != nullptr; }

  // Sees this batch's own writes.
  std::optional<std::string> get_bytes(std::string_view key) { return read_row(key, dependency_); }
  bool contains(std::string_view key) { return read_row(key, dependency_).has_value(); }
  template <class Message>
  std::optional<Message> get(std::string_view key) {
    return parse_optional_row<Message>(read_row(key, dependency_));
  }
  template <class Message>
  Message get_or_default(std::string_view key) {
    Message message;
    if (const std::optional<std::string>& value = read_row(key, dependency_)) parse_row(*value, message);
    return message;
  }
  // Adds no dependency. Only for fields that no uncommitted entry can have changed in a way that might be undone.
  template <class Message>
  std::optional<Message> peek(std::string_view key) {
    LogIndex ignored_dependency = 0;
    return parse_optional_row<Message>(read_row(key, ignored_dependency));
  }
  // Like contains(), without a dependency. For assertions.
  bool peek_presence(std::string_view key) {
    LogIndex ignored_dependency = 0;
    return read_row(key, ignored_dependency).has_value();
  }
  // Does not see this batch's own writes. `visitor` may write to the batch, but not propose it.
  // It must end the scan within `row_limit` rows.
  void scan(std::string_view begin, std::string_view end, const RowVisitor& visitor, size_t row_limit = kScanRowLimit);
  void scan_prefix(std::string_view prefix, const RowVisitor& visitor, size_t row_limit = kScanRowLimit) {
    scan(prefix, make_prefix_end(prefix), visitor, row_limit);
  }
  // Scans from `cursor`, but ends after a bounded number of rows and bytes. Advances `cursor` past the visited rows, or
  // clears it if none is left.
  void scan_page(std::string& cursor, std::string_view end, const RowVisitor& visitor);
  bool contains_prefix(std::string_view prefix);
  std::optional<QueueItem> find_first_item(Queue queue);

  void put_bytes(std::string key, std::string value) { writes_.insert_or_assign(std::move(key), std::move(value)); }
  void put(std::string key, const google::protobuf::MessageLite& value) {
    put_bytes(std::move(key), value.SerializeAsString());
  }
  void erase(std::string key) { writes_.insert_or_assign(std::move(key), std::nullopt); }
  void enqueue(Queue queue, QueueItem item);
  void dequeue(Queue queue, QueueItem item) { erase(make_queue_key(queue, item)); }
  void add_blob(const proto::BlobReference& blob) { *command_.add_added_blobs() = blob; }
  void delete_blob(const proto::BlobId& blob_id) { *command_.add_deleted_blobs() = blob_id; }

  using Writes = std::map<std::string, std::optional<std::string>, std::less<>>;
  const Writes& get_writes() const { return writes_; }
  google::protobuf::RepeatedPtrField<proto::BlobId>& get_deleted_blobs() { return *command_.mutable_deleted_blobs(); }
  bool has_writes() const { return !writes_.empty(); }
  // The index that propose_writes() will assign.
  LogIndex get_next_index() const { return store_.leadership_.get_next_index(); }

  // Proposes the writes, if there are any. The batch then depends on them, and can be used again.
  void propose_writes(Urgency urgency = Urgency::kImmediate) { propose_command(urgency, false); }
  // Proposes writes that any later leader would repeat, such as the resolution of an intent. Their readers wait only
  // for what this batch read.
  void propose_determined_writes() { propose_command(Urgency::kDeferred, true); }
  // Replaces the dependency, for a caller whose reply need not wait for its own determined writes.
  void set_dependency(LogIndex index) { dependency_ = index; }
  // Makes the batch depend on everything that is proposed.
  void depend_on_all_entries() { dependency_ = get_next_index() - 1; }

  LogIndex get_dependency() const { return dependency_; }
  // Waits until everything that the batch has read or written is committed.
  Task<> wait_until_committed(Urgency urgency = Urgency::kImmediate) {
    return store_.leadership_.wait_until_applied(dependency_, urgency);
  }

 private:
  friend class RangeSnapshot;

  template <class Message>
  static std::optional<Message> parse_optional_row(const std::optional<std::string>& value) {
    std::optional<Message> message;
    if (value) parse_row(*value, message.emplace());
    return message;
  }
  // The result is valid until the next read or write.
  const std::optional<std::string>& read_row(std::string_view key, LogIndex& dependency);
  const std::optional<std::string>& find_row(std::string_view key, LogIndex& dependency);
  // Calls visitor(key, optional value). A value is absent only in a view; see KeyVisitor.
  template <class Visitor>
  void scan_keys(std::string_view begin, std::string_view end, size_t row_limit, Visitor visitor);
  void propose_command(Urgency urgency, bool is_determined);

  ShardStore& store_;
  LogIndex dependency_ = 0;
  const RowView* view_ = nullptr;
  Writes writes_;
  proto::Command command_;
};

// The rows of a key range as they are now, for later scans.
class RangeSnapshot {
 public:
  // `rows` gets the dependency on the whole range.
  RangeSnapshot(Batch& rows, std::string_view begin, std::string end);

  void scan_from(std::string_view begin, const RowVisitor& visitor) const;
  size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct PendingRow : RowVersion {
    std::string key;
  };

  std::string end_;
  std::vector<PendingRow> pending_rows_;
  std::unique_ptr<KeyValueReader> applied_rows_;
  size_t memory_bytes_ = 0;
};

}  // namespace hlfs
