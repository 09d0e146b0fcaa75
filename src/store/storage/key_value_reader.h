#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

namespace hlfs {

// A table is the rows with one first key byte.
inline uint8_t get_table_id(std::string_view key) { return key.empty() ? 0 : key.front(); }

// After a range snapshot with more memory than this, the store writes its buffer, so that the next one needs less.
inline constexpr size_t kSmallRangeSnapshotBytes = 64 << 10;

// Returns false to end the scan. The views are valid during the call only.
using RowVisitor = std::function<bool(std::string_view key, std::string_view value)>;

// Synchronous reads of ordered rows. A read never returns wrong or partial data: a store that detects corruption
// throws (see storage/read_failure.h), and the replica is closed and rebuilt from its peers.
class KeyValueReader {
 public:
  virtual ~KeyValueReader() = default;

  virtual std::optional<std::string> get(std::string_view key) const = 0;
  // True if the row exists, and rarely otherwise. An implementation may answer without reading the disk.
  virtual bool may_contain(std::string_view key) const { return get(key).has_value(); }
  // Visits the rows with begin <= key < end in bytewise order. `visitor` may read this store but not write to it.
  virtual void scan(std::string_view begin, std::string_view end, const RowVisitor& visitor) const = 0;
  // Returns the current rows as a view that later writes do not change. It must not outlive this reader.
  virtual std::unique_ptr<KeyValueReader> create_snapshot() const = 0;

  struct RangeView {
    std::unique_ptr<KeyValueReader> rows;
    size_t memory_bytes = 0;  // Of the rows that it holds in memory.
  };
  // The same for reads of begin <= key < end only. The view holds no other row in memory, however long it lives.
  virtual RangeView create_range_snapshot(std::string_view /*begin*/, std::string_view /*end*/) const {
    return {create_snapshot()};
  }
  // Makes later range snapshots need no memory for the rows that have been applied until now.
  virtual void request_write_out() const {}
};

}  // namespace hlfs
